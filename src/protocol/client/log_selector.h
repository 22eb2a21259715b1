#pragma once

#include <algorithm>
#include <set>

#include "protocol/types/messages.h"

namespace cidrel {

// Chooses the log that a proxy uses: the last one that a majority of replicas has served, unless it
// is known to be replaced.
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
    if (replaced_ids_.contains(log_id)) return false;
    log_id_ = log_id;
    return true;
  }
  void add_replaced_log(LogId id) { replaced_ids_.insert(id); }
  bool is_replaced_log_served(const Quorums& quorums) const {
    return std::ranges::any_of(replaced_ids_, [&](LogId id) {
      return id != log_id_ && std::ranges::count(served_ids_, id) >= quorums.get_majority();
    });
  }
  void forget_replicas() {
    served_ids_ = {};
    answered_times_ = {};
  }

 private:
  LogId log_id_;
  std::set<LogId> replaced_ids_;
  PerReplica<LogId> served_ids_{};
  PerReplica<MonotonicTime> answered_times_{};  // To ignore a delayed reply.
};

}  // namespace cidrel
