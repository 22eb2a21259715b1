#include "storage/checkpoint/untagged_history.h"

#include "disk/data_layout.h"
#include "history/history_tools.h"
#include "history/segment/segment_catalog.h"
#include "state/logged_write.h"
#include "state/request_record.h"
#include "storage/checkpoint/state_file.h"
#include "storage/checkpoint/storage_environment.h"
#include "storage/checkpoint/write_digest.h"

namespace cidrel {
namespace {

constexpr int kForeignHistoryError = EXDEV;

Status check_untagged_range(FileSystem& file_system, const std::string& checkpoint_directory,
                            const Manifest& manifest, const HistorySource& history,
                            PositionRange range, const HashPoint& anchor,
                            const StateMachine& state_machine, const KeyHasher& hasher) {
  if (manifest.branches.find_branch(range.first).log_tag != 0) return {};
  WriteDigest expected{.range = {{1}, anchor.position}, .hash = anchor.hash};
  if (range != expected.range) {
    CIDREL_ASSIGN_OR_RETURN(expected,
                            hash_dedup_records(file_system, checkpoint_directory, manifest, range));
  }
  const CommandTable commands(state_machine);
  BatchPreparer preparer(commands, hasher);
  PreparedBatch batch;
  Hash128 actual_hash;
  const auto add_entry = [&](Position position, const HistoryEntry& entry) -> Status {
    if (!expected.is_included.empty() && !expected.is_included[position - expected.range.first])
      return {};
    CIDREL_RETURN_IF_ERROR(prepare_logged_write(preparer, position, entry.command, batch));
    actual_hash =
        actual_hash + hash_write(batch.request_keys[0], batch.fingerprints[0], entry.reply);
    return {};
  };
  CIDREL_RETURN_IF_ERROR(visit_history(history, expected.range, add_entry));
  if (actual_hash == expected.hash) return {};
  return Error{fmt::format("the history belongs to another log than {}: their writes differ within "
                           "positions {} to {}",
                           checkpoint_directory, expected.range.first, expected.range.last),
               kForeignHistoryError};
}

// Returns the maximal ranges of intact segments through `anchor`. It lowers that to the end of the
// first segment that has a branch and a hash, since later ones need no comparison.
Result<std::vector<PositionRange>> list_intact_ranges(SegmentCatalog& catalog, HashPoint& anchor) {
  std::vector<PositionRange> ranges;
  for (auto segment = catalog.find_at_or_after(Position{1});
       segment && segment->range.first <= anchor.position;
       segment = catalog.find_at_or_after(segment->range.last + 1)) {
    if (const Status status = catalog.verify_segment(segment->range); !status) {
      const auto failed = catalog.find_at_or_after(segment->range.last);
      if (failed && failed->is_damaged) continue;
      return status.get_error();
    }
    if (ranges.empty() || ranges.back().last + 1 != segment->range.first)
      ranges.push_back(segment->range);
    const Position last = ranges.back().last = std::min(segment->range.last, anchor.position);
    const std::optional<Hash128> hash = catalog.find_at_or_after(last)->last_hash;
    if (hash && last < anchor.position &&
        catalog.get_branches({last, last}).find_branch(last).log_tag != 0) {
      anchor = {last, *hash};
    }
  }
  return ranges;
}

}  // namespace

Status check_untagged_history(FileSystem& file_system, const std::string& checkpoint_directory,
                              const Manifest& manifest, const HistorySource& history,
                              Position first_position, const StateMachine& state_machine,
                              const KeyHasher& hasher) {
  const HashPoint anchor{manifest.summary.position, manifest.summary.request_hash};
  Status status =
      check_untagged_range(file_system, checkpoint_directory, manifest, history,
                           {first_position, anchor.position}, anchor, state_machine, hasher);
  if (status || status.get_error().error_number != kForeignHistoryError) return status;
  return Error{status.get_error().message};
}

Result<bool> compare_untagged_segments(const StorageEnvironment& environment,
                                       const Manifest& manifest, const SegmentChecksums& listed) {
  SegmentCatalog catalog(environment.file_system,
                         join_path(environment.directory, kHistoryDirectoryName),
                         environment.cluster_id, environment.stored_log, listed);
  catalog.set_log_prefix({manifest.branches, manifest.summary.position});
  CIDREL_RETURN_IF_ERROR(catalog.load(/*is_strict=*/false));
  if (manifest.branches.find_branch(catalog.get_first_position()).log_tag != 0) return true;
  HashPoint anchor{manifest.summary.position, manifest.summary.request_hash};
  CIDREL_ASSIGN_OR_RETURN(const auto ranges, list_intact_ranges(catalog, anchor));
  bool is_compared = true;
  for (const PositionRange& range : ranges) {
    const Status status = check_untagged_range(
        environment.file_system, join_path(environment.directory, kCheckpointDirectoryName),
        manifest, std::bind_front(&SegmentCatalog::read, &catalog), range, anchor,
        environment.state_machine, KeyHasher(environment.request_id_key));
    if (status) continue;
    const Error& error = status.get_error();
    // A later program may no longer parse a command, which must not prevent its start.
    if (error.error_number == 0 && listed) continue;
    if (error.error_number == 0 || error.error_number == kForeignHistoryError) {
      return make_error(
          "{}; if secrets.request_id_key_file is the original one, put this log's segments back "
          "into {}, or move those positions' segments away so that the replica fetches them from "
          "its peers",
          error.message, catalog.get_directory());
    }
    if (!indicates_damage(error)) return error;
    is_compared = false;
  }
  return is_compared;
}

}  // namespace cidrel
