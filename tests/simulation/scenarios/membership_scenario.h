#pragma once

#include "simulation/membership_operator.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {

// Replicas 0 to 2 found the cluster, by default.
class MembershipScenario : public Scenario {
 protected:
  void start_with_learners(uint32_t learner_count, uint32_t founder_count = 3) {
    options_.replica_count = founder_count;
    options_.spare_replica_count = learner_count;
    start_cluster();
    operator_.emplace(*cluster_);
    commit_credits(0, "account", 3);
    for (HostIndex host = founder_count; host < founder_count + learner_count; ++host)
      commit_change(*operator_->plan_addition(get_replica(host)));
    wait_for_convergence();
  }

  void commit_change(const Membership& next) {
    wait_until("the leader to accept the seal", [&] { return operator_->propose_change(next); });
    wait_for_leader_after(next.first_view);
  }

  uint32_t get_generation_of(HostIndex host) {
    return get_generation(get_replica(host).get_status().view);
  }

  void wait_for_state(HostIndex host, ReplicaState state) {
    wait_until("a state", [&] { return get_replica(host).get_status().state == state; });
  }

  std::optional<MembershipOperator> operator_;
};

}  // namespace cidrel::simulation
