#pragma once

#include "backup/restore.h"
#include "storage/repair/run_repair.h"

// The checkpoint of a restore's source. The functions block, and change no file of the source.

namespace cidrel {

// A checkpoint from which a replay starts.
struct ReplayBase {
  std::string directory;
  Manifest manifest;
  LostKeys lost_keys;  // Of the records that the source's checkpoint had, and that this one lacks.
};

class SourceCheckpoint {
 public:
  SourceCheckpoint(FileSystem& file_system, const RestoreSource& source,
                   const RestoreTarget& target)
      : file_system_(file_system), source_(source), target_(target) {}

  // Returns nothing if the source has no checkpoint, or a damaged one.
  Result<std::optional<ReplayBase>> find_intact_base();
  // Returns the manifest, or else its copy, whatever the condition of the files that it names.
  std::optional<Manifest> find_manifest() const;
  // Returns the intact checkpoint, or else a temporary copy whose damaged files are rebuilt from
  // `history` or repaired. Returns nothing if its state cannot be rebuilt.
  Result<std::optional<ReplayBase>> recover_base(const HistorySource& history);

 private:
  Result<ReplayBase> repair_files(Manifest manifest, const HistorySource& history);

  FileSystem& file_system_;
  const RestoreSource& source_;
  const RestoreTarget& target_;
  bool is_inspected_ = false;
  std::optional<ReplayBase> intact_base_;
  std::optional<ReplayBase> repaired_base_;  // Never set together with `intact_base_`.
};

Status copy_checkpoint(FileSystem& file_system, const ReplayBase& base, const std::string& to);

// Returns `target` with the temporary storage `name`, which starts from `base` without entries.
Result<RestoreTarget> create_temporary_storage(FileSystem& file_system, RestoreTarget target,
                                               std::string_view name,
                                               const std::optional<ReplayBase>& base);

}  // namespace cidrel
