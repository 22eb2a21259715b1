#include "backup/history_replay.h"

#include "storage/offline_storage.h"

namespace cidrel {

Status replay_history(FileSystem& file_system, const HistorySource& history, Position last_position,
                      const RestoreTarget& target) {
  // The new cluster applies its own retention once it runs.
  HistoryOptions history_options = target.options.history;
  history_options.retention_bytes = 0;
  OfflineStorage storage;
  CIDREL_RETURN_IF_ERROR(
      storage.open({file_system, target.state_machine, target.directory, target.identity.cluster_id,
                    target.request_id_key, target.unique_seed, target.options.storage,
                    target.options.dedup, history_options}));
  // A repetition resumes from the checkpoint, which must not hold a write with a wrong reply.
  bool has_source_failed = false;
  Status status = storage.replay_through(
      [&](const HistoryReadRequest& request) {
        Result<HistoryPage> page = history(request);
        has_source_failed = !page;
        return page;
      },
      last_position);
  if (status || has_source_failed) CIDREL_RETURN_IF_ERROR(storage.publish_checkpoint());
  return status;
}

}  // namespace cidrel
