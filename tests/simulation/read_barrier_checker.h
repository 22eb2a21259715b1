#pragma once

#include "backup/read_barrier.h"
#include "simulation/cluster.h"

namespace cidrel::simulation {

// Runs one ReadBarrier after another, as `cidrel backup` does, on statuses taken at different
// times. Each result must include the writes that were acknowledged before its barrier began.
class ReadBarrierChecker {
 public:
  // The cluster must accept no loss before stop().
  explicit ReadBarrierChecker(Cluster& cluster);

  void stop() { is_running_ = false; }

 private:
  void begin_barrier();
  void sample_next_replica();

  Cluster& cluster_;
  ReadBarrier barrier_;
  Position acknowledged_position_;
  std::vector<MemberSlot> voters_;  // When the first of `samples_` was taken.
  std::vector<ReplicaProgress> samples_;
  bool is_running_ = true;
};

}  // namespace cidrel::simulation
