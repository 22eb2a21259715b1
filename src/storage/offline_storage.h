#pragma once

#include "storage/offline_peers.h"
#include "storage/repair/queued_task_runner.h"
#include "storage/storage_engine.h"

namespace cidrel {

// Executes the writes of a history again, without the protocol, in simulated time.
// Every call blocks.
class OfflineStorage {
 public:
  struct Parameters {
    FileSystem& file_system;
    const StateMachine& state_machine;
    std::string directory;
    std::string cluster_id;
    Bytes request_id_key;
    uint64_t unique_seed = 0;
    StorageOptions storage_options;
    DedupOptions dedup_options;
    HistoryOptions history_options;                  // Its archive is ignored.
    OfflineRunnerFactory* runner_factory = nullptr;  // Without one, no thread is started.
  };

  Status open(Parameters parameters);
  // For commit_entry() instead of a history: the storage deduplicates, as a replica's does.
  Status open_for_log(Parameters parameters);
  const StorageEngine& get_storage() const { return *storage_; }

  Status set_dedup_retention(const DedupRetention& retention, FirstExpiry first_expiry);
  // Executes the writes through `last_position`, and fails unless each gets its recorded reply.
  Status replay_through(const HistorySource& history, Position last_position);
  // Executes the log entry at `point`, which follows the previous one.
  Status commit_entry(const LogPoint& point, const SharedBytes& payload, View view);
  Status publish_checkpoint();

 private:
  Status replay_page(const HistoryPage& page);
  BatchHeader make_header(Position position, const HistoryEntry& entry) const;
  Status commit_payload(Bytes payload);
  Status run_until(const std::function<bool()>& condition);

  QueuedTaskRunnerFactory queued_runner_factory_;
  OfflineRunnerFactory* runner_factory_ = &queued_runner_factory_;
  OfflinePeers peers_;
  std::unique_ptr<StorageEngine> storage_;
  MonotonicTime now_;
  Duration time_step_{};
  LogIndex index_;
  uint64_t unpolled_count_ = 0;  // Entries and writes since the last poll.
  Bytes results_;
};

// Builds the state of `manifest` from position 1 of `history`, in the temporary directory
// `parameters.directory`. Returns `manifest` with new files, which are durable in `store` and have
// the manifest's hashes. If must_keep_runs(), only the state files are new.
Result<Manifest> rebuild_checkpoint(const OfflineStorage::Parameters& parameters,
                                    const HistorySource& history, Manifest manifest,
                                    CheckpointStore& store);

}  // namespace cidrel
