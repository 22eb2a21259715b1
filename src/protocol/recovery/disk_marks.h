#pragma once

#include <string>

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// Detects an old disk, which looks complete. Replicas tell each other how far their write-ahead
// logs are flushed, and record that durably. A restarted replica compares its disk with those
// records. They may lag, so a disk that is known to be a copy does not rely on them.
class DiskMarks {
 public:
  enum class DiskClassification {
    kPending,
    kCurrent,
    kOld,
    kUnneededCopy,  // It may be old, and a majority runs without it.
    kNeededCopy,    // It may be old, but the view change of a pending renewal needs its log.
    kNeedsRenewal,  // It may resume under a new LogId, which this replica must draw.
  };

  explicit DiskMarks(ReplicaContext& context);

  // What heartbeats advertise.
  DiskMark get_own_mark() const { return own_mark_; }
  void record_peer_mark(ReplicaIndex peer, DiskMark mark);
  // Takes a proxy's record of this replica's mark, which matters only until the disk is classified.
  void record_proxy_mark(DiskMark mark) { proxy_mark_ = std::max(proxy_mark_, mark); }
  // The witnesses that have answered this replica since `restarted_peer` started. This replica's
  // heartbeats include their marks and incarnations, and so stand for their answers to that peer.
  ReplicaMask find_witnesses_for(ReplicaIndex restarted_peer) const;
  // Call every few milliseconds once the disk has been classified.
  void update();

  // Judges the disk as it was at the start, from the peers that have answered.
  DiskClassification classify_own_disk();
  bool is_unverified_copy() const { return context_.get_disk_state() == DiskState::kCopied; }
  std::string describe_wait() const;

  // Call every few milliseconds. Returns whether the leader's log ends before entries that this
  // replica has committed, which only an undetected old disk can cause.
  bool is_leader_missing_commits();

 private:
  struct CommitObservation {
    MonotonicTime time;
    View view;
    LogIndex commit_point;
  };

  ReplicaMask get_live_peers() const;
  // The peers whose answers, direct or relayed, confirm this disk.
  ReplicaMask get_witnesses() const;
  DiskClassification classify_copy() const;

  ReplicaContext& context_;
  DiskMark start_mark_;
  DiskMark own_mark_;
  DiskMark proxy_mark_;
  MonotonicTime probe_deadline_;  // After a reboot, a proxy may expose an old disk until then.
  MonotonicTime answer_deadline_ = kNever;  // Until then, further peers may expose an old disk.
  // Records of peers' marks are not advertised, or an idle cluster would write them forever.
  WalSequence last_significant_sequence_;
  WalSequence last_periodic_sequence_;
  MonotonicTime next_persist_time_;
  CommitObservation observation_;
};

}  // namespace cidrel
