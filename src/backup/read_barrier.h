#pragma once

#include <optional>
#include <span>

#include "base/result.h"
#include "protocol/types/replica_status.h"

namespace cidrel {

struct ReplicaProgress {
  ReplicaStatus status;    // The default stands for an unreachable replica.
  LogIndex applied_index;  // `status.commit_position` is the position after this entry.
  bool is_ready = false;
};

// Finds a committed position that includes every write acknowledged before its construction.
//
// A proxy knows of a commit before any replica does, so no replica's commit position suffices. But
// every acknowledged write is in the log of a leader whose view a majority still has. The barrier
// notes the end of that log, and waits for it to commit.
class ReadBarrier {
 public:
  // `replicas` has an element for each replica, requested after the construction. An Error says
  // what the barrier waits for; the call is then repeated with newer reports.
  Result<Position> find_position(std::span<const ReplicaProgress> replicas);

 private:
  std::optional<View> view_;
  LogIndex read_index_;
};

}  // namespace cidrel
