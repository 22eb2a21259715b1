#pragma once

#include <deque>

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// The role of a member that does not vote. It asks its sources how much they have stored, and
// enters the answers in the peer table, from which CatchUp streams the committed entries. The
// sources keep no state about it, so it counts in no quorum and slows no commit.
class Learner {
 public:
  // A pending voter asks more often, because commits may be waiting for it.
  Learner(ReplicaContext& context, PeerTable& peers, bool is_pending_voter)
      : context_(context), peers_(peers), is_pending_voter_(is_pending_voter) {}

  void handle_reply(ReplicaIndex source, const LearnerReply& reply);
  // Returns the time of the next call.
  MonotonicTime tick(LogIndex final_index);
  // Forgets the indexes of the sources and of this member, which may belong to different logs.
  void reset_progress();

  // Returns, once, the reply of a source whose log replaces this member's.
  std::optional<LearnerReply> take_successor_log() { return std::exchange(successor_log_, {}); }
  // Returns a log that a majority of the sources serves, and that is unrelated to this member's.
  std::optional<LogId> find_unrelated_served_log() const;
  // Whether a live source has committed entries that this member lacks.
  bool has_source() const;
  // Whether it has executed what a voter had stored a second ago.
  bool is_current() const;

 private:
  struct Sample {
    MonotonicTime time;
    LogIndex stored_index;
  };

  struct UnrelatedLog {
    LogId id;
    MonotonicTime expiry_time;
  };

  ReplicaContext& context_;
  PeerTable& peers_;
  const bool is_pending_voter_;
  std::optional<LearnerReply> successor_log_;
  PerReplica<UnrelatedLog> unrelated_logs_{};  // By source.
  std::deque<Sample> samples_;                 // Of the last second, and not yet executed.
  std::optional<MonotonicTime> current_time_;
  LogIndex highest_stored_index_;
  MonotonicTime busy_until_;
};

}  // namespace cidrel
