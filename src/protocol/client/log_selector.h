#pragma once

#include "protocol/types/messages.h"

namespace cidrel {

// Chooses the log that a proxy uses: the last one that a majority of replicas has served.
class LogSelector {
 public:
  // 0 until a majority has answered.
  LogId get_log_id() const { return log_id_; }

  // Returns whether the choice has changed.
  bool record_reply(const Quorums& quorums, const Reply& reply, LogId log_id) {
    if (reply.newest_sent < answered_times_[reply.replica]) return false;
    answered_times_[reply.replica] = reply.newest_sent;
    const bool is_participating =
        reply.state == ReplicaState::kNormal || reply.state == ReplicaState::kViewChange;
    served_ids_[reply.replica] = is_participating ? log_id : LogId{};
    if (log_id == log_id_ || log_id == LogId{} ||
        std::ranges::count(served_ids_, log_id) < quorums.get_majority()) {
      return false;
    }
    log_id_ = log_id;
    return true;
  }
  void forget_replicas() {
    served_ids_ = {};
    answered_times_ = {};
  }

 private:
  LogId log_id_;
  PerReplica<LogId> served_ids_{};
  PerReplica<MonotonicTime> answered_times_{};  // To ignore a delayed reply.
};

}  // namespace cidrel
