#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "base/peer_order.h"
#include "storage/transfer/checkpoint_download.h"

namespace cidrel {

// Slowly verifies the published checkpoint, and replaces a damaged file by a peer's file with the
// same digest. Readers verify every block themselves, so damage is never read as data in between.
// Not thread-safe.
class Scrubber {
 public:
  // `environment.staging_directory` is not shared with a transfer.
  Scrubber(DownloadEnvironment environment, PeerList peers, TaskRunnerFactory& runner_factory);

  // Has `file` verified at once, if the published checkpoint names it.
  void report_suspected_damage(const CheckpointFile& file);
  // The same for a file of the live state, which no published checkpoint may name yet.
  void report_live_damage(const CheckpointFile& file);
  // Call it when the live state has been replaced.
  void drop_unpublished_files();
  // Call it when damaged files have been repaired by other means.
  void recheck_damaged_files();
  // Call it periodically.
  void start_due_work(MonotonicTime now);

  // The files of the published checkpoint that are, or may be, damaged.
  std::set<std::string> list_damaged_names() const;
  // Whether no reachable peer had a copy of a damaged file. The repair is still retried.
  bool has_unrepairable_file() const;
  void report_metrics(MetricSink& sink) const;

 private:
  enum class Condition { kIntact, kSuspected, kUnrepairable };
  enum class RepairOutcome { kIntact, kRepaired, kFailed };

  struct FileRecord {
    CheckpointFile file;
    Condition condition = Condition::kIntact;
    MonotonicTime due_time;  // Of the next verification or repair.
    bool is_published = true;
  };

  void track_published_files();
  void start_verification(const FileRecord& record);
  void start_manifest_verification();
  void start_repair(const FileRecord& record);
  // These run in the background.
  Status verify_file(const CheckpointFile& file) const;
  RepairOutcome repair_file(const CheckpointFile& file, bool is_damage_confirmed) const;

  const DownloadEnvironment environment_;
  const PeerList peers_;
  MonotonicTime now_;
  std::weak_ptr<const Manifest> tracked_manifest_;
  std::map<std::string, FileRecord> files_;
  MonotonicTime manifest_due_time_;
  bool is_verifying_ = false;
  bool is_repairing_ = false;
  bool is_repair_outdated_ = false;  // The running repair began before recheck_damaged_files().
  uint64_t verified_bytes_ = 0;
  uint64_t repaired_count_ = 0;
  // Verifying a large file takes hours, and a repair must not wait for it.
  std::unique_ptr<TaskRunner> verification_runner_;
  std::unique_ptr<TaskRunner> repair_runner_;
};

}  // namespace cidrel
