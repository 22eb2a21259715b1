#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/log_point.h"
#include "dedup/dedup_index.h"
#include "disk/block_file.h"
#include "history/types/log_branches.h"
#include "state/argument_layout.h"
#include "state/batch.h"
#include "state/closed_pins.h"
#include "state/state_summary.h"
#include "state/stream_table.h"

namespace cidrel {

// The name and digest of an immutable block file in the checkpoint directory. A name is unique
// across replicas and restarts, and carries no meaning.
using CheckpointFile = DedupFile;

// The replicated state after one committed log entry. Any replica can adopt it.
struct Manifest {
  std::string state_machine_name;
  uint64_t key_fingerprint = 0;  // Of the request ID key.
  StateSummary summary;
  View view;                                // In which the entry was known to be committed.
  std::vector<CheckpointFile> state_files;  // Oldest first.
  std::vector<CheckpointFile> dedup_files;
  // These two are the parts of the state that the history lacks. Version 1 has neither.
  Bytes dedup_window;  // The value of kDedupWindowKey, or empty.
  std::vector<StreamRecord> streams;
  uint64_t log_id = 0;   // Of the log in which it was taken, if that was known. Not in version 1.
  LogBranches branches;  // Through `summary.position`. The rest is not in version 2.
  std::optional<View> branch_view;   // Of the last branch, unless a restore has ended that.
  InheritedRanges inherited_ranges;  // They differ between replicas.
  ClosedPins closed_pins;            // Likewise.
  // Of the program that took the checkpoint.
  std::vector<ArgumentLayout> argument_layouts;
  // How often request IDs of this state were discarded. Not in version 3.
  uint32_t id_loss_count = 0;
  // From a manifest before version 5, until count_earlier_id_loss() has read its runs.
  bool may_have_uncounted_id_loss = false;
  // No request ID after this position was discarded. From before version 5, it is
  // kUnknownIdLossPosition until a batch with BatchAttributes::has_exact_since has committed.
  Position id_loss_position;
  IdPeriods id_periods;  // The history lacks them. Not before version 5.
  CIDREL_FIELDS(state_machine_name, key_fingerprint, summary, view, state_files, dedup_files,
                dedup_window, streams, log_id, branches, branch_view, inherited_ranges, closed_pins,
                argument_layouts, id_loss_count, may_have_uncounted_id_loss, id_loss_position,
                id_periods)

  LogIndex get_index() const { return summary.point.index; }
  CheckpointPoint get_checkpoint() const { return {summary.point, view}; }
  LogPrefix get_log_prefix() const {
    return {
        branches, summary.position, inherited_ranges, {{summary.position, summary.request_hash}}};
  }
  std::vector<CheckpointFile> list_files() const;
  // For the first entry of a restored log. Unlike the state hash, it covers `id_periods`.
  Hash128 compute_origin_hash() const;
};

inline constexpr BlockFormat kManifestFormat{"manifest", 1};
inline constexpr uint32_t kManifestVersion = 5;  // Of the encoding in the file.
inline constexpr std::string_view kManifestFileName = "manifest";
// In the data directory. No peer has the manifest, and without it no file can be repaired.
inline constexpr std::string_view kManifestCopyName = "manifest-copy";

// For the wire. The encoding starts with the format's version. Decoding fails with EPROTO for
// another version, and with EBADMSG for malformed input, including a file name that is not a plain
// name within the directory.
Bytes encode_manifest(const Manifest& manifest);
Result<Manifest> decode_manifest(ByteView encoded);

// The manifest of a checkpoint directory. The write is atomic and durable.
Result<Manifest> read_manifest(FileSystem& file_system, const std::string& directory,
                               std::string_view name = kManifestFileName);
Status write_manifest(FileSystem& file_system, const std::string& directory,
                      const Manifest& manifest, std::string_view name = kManifestFileName);

uint64_t sum_file_sizes(std::span<const CheckpointFile> files);

// The runs of a replay would also have the request IDs that the cluster has discarded, and the log
// may hold acknowledged writes that use them again.
inline bool must_keep_runs(const Manifest& manifest) { return manifest.id_loss_count > 0; }

}  // namespace cidrel
