#pragma once

#include <algorithm>
#include <functional>

#include "protocol/types/quorum.h"

namespace cidrel {

// The durable sync points that the replicas have acknowledged in one view.
class AcknowledgementTable {
 public:
  explicit AcknowledgementTable(const Quorums& quorums) : fault_limit_(quorums.get_fault_limit()) {}

  void record(ReplicaIndex replica, LogIndex durable_sync_point) {
    if (durable_sync_point <= indexes_[replica]) return;
    indexes_[replica] = durable_sync_point;
    PerReplica<LogIndex> sorted = indexes_;
    std::ranges::sort(sorted, std::greater<>());
    majority_index_ = sorted[fault_limit_];
  }

  LogIndex operator[](ReplicaIndex replica) const { return indexes_[replica]; }
  // The leader's log is committed through this index.
  LogIndex get_majority_index() const { return majority_index_; }

 private:
  uint32_t fault_limit_;
  PerReplica<LogIndex> indexes_{};
  LogIndex majority_index_;
};

}  // namespace cidrel
