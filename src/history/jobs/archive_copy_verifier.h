#pragma once

#include <atomic>
#include <mutex>

#include "base/peer_order.h"
#include "base/peer_rpc.h"
#include "history/archive/archive_checker.h"
#include "history/jobs/background_job.h"

namespace cidrel {

// Its response is the location of the replica's archive, or empty.
inline constexpr std::string_view kArchiveLocationMethod = "history.archive_location";

// After a move of the archive, downloads the objects whose entries this replica has trimmed, since
// the old archive may have their only intact copy. It resumes after a restart.
class ArchiveCopyVerifier {
 public:
  enum class Stage : uint8_t {
    kVerified,
    kAskingPeers,  // An empty directory has no record of a move.
    kAwaitingBackfill,
    kVerifying,
  };

  struct Parameters {
    const HistoryArchive& archive;
    const SegmentCatalog& catalog;
    PeerRpcClient& client;
    PeerList peers;
    const HistoryOptions& options;
    TaskRunnerFactory& runner_factory;
  };

  // Stores the range of a move that this start has detected, or else loads the progress of an
  // earlier start. It precedes SegmentCatalog::truncate(). Returns null at kVerified. Blocks.
  static Result<std::unique_ptr<ArchiveCopyVerifier>> open(const Parameters& parameters,
                                                           const std::optional<ArchiveCopy>& moved);
  // Answers kArchiveLocationMethod. `verifier` may be null. Thread-safe.
  static Bytes encode_location(const HistoryArchive& archive, const ArchiveCopyVerifier* verifier,
                               ByteView request);
  ArchiveCopyVerifier(const Parameters& parameters, Stage stage, ArchiveCopy copy);

  // Returns the time of the next call. `is_backfilled` tells whether the history has entries, and
  // lacks none that a source has.
  MonotonicTime poll(MonotonicTime now, const std::function<bool()>& is_backfilled);
  // Empty once every object is intact, declared absent or in cold storage. Thread-safe.
  std::string describe_progress() const;
  // Whether the next position has no intact object. An outage does not change it. Thread-safe.
  bool has_found_damage() const { return has_found_damage_; }

 private:
  ArchiveCopy get_copy() const;
  // These three block. The first returns the next stage.
  Stage ask_peers() const;
  // Returns the next position to verify. Fails with EBADMSG if the start of `copy.range` has no
  // intact object.
  Result<Position> verify_next_objects(const ArchiveCopy& copy, TaskRunner& runner) const;
  Status run_step(TaskRunner& runner);

  const HistoryArchive& archive_;
  const SegmentCatalog& catalog_;
  PeerRpcClient& client_;
  const PeerList peers_;
  TaskRunnerFactory& runner_factory_;
  const bool has_expiry_;
  std::atomic<Stage> stage_;
  std::atomic<bool> has_found_damage_ = false;
  mutable std::mutex mutex_;
  ArchiveCopy copy_;
  std::string failure_;  // Of the last step.
  BackgroundJob job_;
};

}  // namespace cidrel
