#include "backup/read_barrier.h"

#include <algorithm>

namespace cidrel {
namespace {

bool is_normal_in(const ReplicaProgress& replica, View view) {
  return replica.status.state == ReplicaState::kNormal && replica.status.view == view;
}

const ReplicaStatus* find_confirmed_leader(std::span<const ReplicaProgress> replicas) {
  for (const ReplicaProgress& leader : replicas) {
    const auto has_view = [&](const ReplicaProgress& replica) {
      return is_normal_in(replica, leader.status.view);
    };
    if (leader.status.is_leader && has_view(leader) &&
        2 * std::ranges::count_if(replicas, has_view) > std::ssize(replicas)) {
      return &leader.status;
    }
  }
  return nullptr;
}

}  // namespace

Result<Position> ReadBarrier::find_position(std::span<const ReplicaProgress> replicas) {
  const ReplicaStatus* leader = find_confirmed_leader(replicas);
  if (leader == nullptr) {
    return make_error("the leader and a majority of the {} replicas must be reachable and normal",
                      replicas.size());
  }
  // A view change may have dropped the uncommitted end of the earlier log.
  if (std::exchange(view_, leader->view) != leader->view) read_index_ = leader->last_index;
  for (const ReplicaProgress& replica : replicas) {
    if (is_normal_in(replica, leader->view) && replica.applied_index >= read_index_)
      return replica.status.commit_position;
  }
  return make_error("no replica has committed index {} of view {}", read_index_, leader->view);
}

}  // namespace cidrel
