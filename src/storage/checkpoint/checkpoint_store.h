#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "disk/io_scheduler.h"
#include "disk/spare_file_pool.h"
#include "storage/checkpoint/manifest.h"

namespace cidrel {

// No file of a manifest is removed or overwritten while a pin of it exists.
using CheckpointPin = std::shared_ptr<const Manifest>;

// The checkpoint directory: one manifest and immutable files. It decides when a file is removed.
// Thread-safe. Only the functions marked so block on the disk.
class CheckpointStore {
 public:
  // `directory` exists. `unique_seed` is random per process start. `copy_directory`, unless it is
  // empty, holds a copy of the manifest.
  CheckpointStore(FileSystem& file_system, std::string directory, uint64_t unique_seed,
                  std::string copy_directory = {});

  FileSystem& get_file_system() const { return file_system_; }
  const std::string& get_directory() const { return directory_; }
  std::string get_path(std::string_view name) const { return join_path(directory_, name); }
  SpareFilePool& get_spare_files() { return spare_files_; }
  // Returns a name that no replica has used: "<prefix>-<seed>-<counter>".
  std::string generate_file_name(std::string_view prefix);

  // Returns the published manifest, or null.
  CheckpointPin pin_published() const;
  // Protects the files of a manifest that is not published, whether or not they exist yet.
  CheckpointPin pin_manifest(Manifest manifest);

  // Blocks. Durably replaces the published manifest, unless that has a greater index. The files
  // must be durable. It does not retire the files of the replaced manifest. It does nothing if
  // unpublish() was called since `generation` was read.
  Status publish(const CheckpointPin& manifest, uint64_t generation = 0);
  // For a failed publish() that will not be retried. The manifest's copy may name its files.
  void abandon_publication();
  uint64_t get_generation() const { return generation_; }
  // Blocks. Durably withdraws the published manifest. Its files may be the last intact copy of a
  // part of the next checkpoint, so they stay as the *replaced* checkpoint until the next
  // publish().
  Status unpublish();
  // Returns the replaced checkpoint, or null.
  CheckpointPin pin_replaced() const;
  // Gives up the replaced checkpoint early, for a disk that has no room for it.
  void release_replaced();
  // Blocks. Reads the manifest, or else its copy. Fails with ENOENT if there is neither. It also
  // fails if the copy shows that the manifest is foreign.
  Result<Manifest> read_stored_manifest() const;
  // Blocks. For start-up: `manifest` is the one on disk. Removes every other file. If `manifest` is
  // null, it may have been lost, so the complete files stay until the next publish().
  Status remove_all_except(const CheckpointPin& manifest);

  // Declares that the live state no longer uses `files`.
  void retire_files(const std::vector<CheckpointFile>& files);
  // Cancels the retirement of `files`, which have become part of the live state.
  void reinstate_files(const std::vector<CheckpointFile>& files);
  // Limits the spare files to `max_bytes`, and to the size of the published checkpoint.
  void limit_spare_files(uint64_t max_bytes);
  uint64_t count_retired_bytes() const;
  // The size of the retired files that the published manifest still names.
  uint64_t count_obsolete_published_bytes() const;
  // Spare files beyond their limit count as retired.
  bool has_retired_files() const;
  // Blocks. Makes spare files of the retired files that no pin protects, and removes those beyond
  // the limit, with pauses unless `runner` is null.
  Status remove_retired_files();

 private:
  Status write_manifests(const Manifest& manifest);
  void retire_unlisted_files();  // Requires `mutex_`.
  // Returns an unprotected retired name and forgets it, or returns an empty name.
  std::string take_removable_name();

  FileSystem& file_system_;
  const std::string directory_;
  const std::string copy_directory_;
  const uint64_t unique_seed_;
  SpareFilePool spare_files_;

  std::mutex publication_mutex_;  // Held during I/O, so only background threads take it.
  bool is_copy_ahead_ = false;    // Of the manifest. Guarded by `publication_mutex_`.
  std::atomic<uint64_t> generation_ = 0;
  mutable std::mutex mutex_;
  uint64_t name_count_ = 0;
  CheckpointPin published_;
  CheckpointPin replaced_;
  std::vector<std::weak_ptr<const Manifest>> pins_;
  std::map<std::string, uint64_t> retired_sizes_;  // By name.
  std::vector<std::string> unlisted_names_;        // Retired by the next publish().
};

}  // namespace cidrel
