#pragma once

#include <mutex>

#include "base/peer_order.h"
#include "base/peer_rpc.h"
#include "base/task_runner.h"
#include "protocol/replica.h"

namespace cidrel {

// Fills the holes of a damaged write-ahead log from the intact records of other damaged logs. With
// a leader, recovery is faster. Without one, this leaves an accepted loss only what no disk holds.
// For the ordering thread.
class LogRepairer {
 public:
  // `peers` takes the indexes of `peer_list`.
  LogRepairer(LogFragments fragments, PeerList peer_list, PeerRpcClient& peers,
              TaskRunnerFactory& runner_factory);

  void register_methods(RpcRegistry& registry);
  // Extends the log of `replica` while that is recovering. Call it at least every 100 ms.
  void poll(MonotonicTime now, Replica& replica);
  // Returns this disk's own fragments, or null once the recovery has ended. Thread-safe.
  std::shared_ptr<const LogFragments> get_fragments() const;

 private:
  const PeerList peer_list_;
  PeerRpcClient& peers_;
  MonotonicTime next_attempt_time_;  // kNever while an attempt runs, and after the last one.
  bool is_finished_ = false;

  mutable std::mutex mutex_;
  std::shared_ptr<const LogFragments> fragments_;  // As found on the disk. Peers read them.

  // The running attempt owns these two.
  LogFragments merged_;
  LogIndex readable_index_;
  bool has_attempt_ended_ = false;
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
