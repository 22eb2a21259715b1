#include "backup/untagged_history.h"

#include "history/history_tools.h"
#include "state/logged_write.h"
#include "state/request_record.h"
#include "storage/write_digest.h"

namespace cidrel {

Status check_untagged_history(FileSystem& file_system, const std::string& checkpoint_directory,
                              const Manifest& manifest, const HistorySource& history,
                              Position first_position, const StateMachine& state_machine,
                              const KeyHasher& hasher) {
  if (manifest.branches.find_branch(first_position).log_tag != 0) return {};
  WriteDigest expected{.range = {{1}, manifest.summary.position},
                       .hash = manifest.summary.request_hash};
  if (first_position > Position{1}) {
    CIDREL_ASSIGN_OR_RETURN(expected,
                            hash_dedup_records(file_system, checkpoint_directory, manifest,
                                               {first_position, manifest.summary.position}));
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
  return make_error(
      "the history belongs to another log than {}: their writes differ within positions {} to {}",
      checkpoint_directory, expected.range.first, expected.range.last);
}

}  // namespace cidrel
