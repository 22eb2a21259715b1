// The logs and histories of learners. Replicas 0 to 2 found the cluster.

#include "simulation/membership_operator.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class LearnerHistoryScenario : public Scenario {
 protected:
  void start_with_learners(uint32_t learner_count) {
    options_.replica_count = 3;
    options_.spare_replica_count = learner_count;
    options_.replica.history.always_compress = true;
    start_cluster();
    operator_.emplace(*cluster_);
    commit_credits(0, "account", 3);
    for (HostIndex host = 3; host < 3 + learner_count; ++host) {
      const Membership next = *operator_->plan_addition(get_replica(host));
      wait_until("the leader to accept the seal", [&] { return operator_->propose_change(next); });
      wait_for_leader_after(next.first_view);
    }
    wait_for_convergence();
  }

  // Afterwards only the learner has position 1, and the voters are down.
  void delete_first_segment_of_the_voters() {
    start_with_learners(1);
    commit_credits(0, "account", 400);
    wait_for_convergence();
    world_.run_for(200ms);
    for (const HostIndex host : {0U, 1U, 2U}) get_replica(host).stop_cleanly();
    for (const HostIndex host : {0U, 1U, 2U}) {
      for (const std::string& path : get_replica(host).get_disk().list_files()) {
        if (path.ends_with("-00000000000000000001.segment")) get_replica(host).delete_file(path);
      }
    }
  }

  History& get_history(HostIndex host) { return get_replica(host).get_node()->get_history(); }
  void wait_for_complete_voters() {
    wait_until(
        "complete histories",
        [&] {
          return std::ranges::all_of(std::array{0U, 1U, 2U}, [&](HostIndex host) {
            return get_replica(host).is_normal() && get_history(host).get_missing_count() == 0;
          });
        },
        60s);
  }

  std::optional<MembershipOperator> operator_;
};

INSTANTIATE_TEST_SUITE_P(, LearnerHistoryScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(LearnerHistoryScenario, VotersCopyWhatOnlyALearnerHas) {
  delete_first_segment_of_the_voters();
  cluster_->start_all();
  wait_for_complete_voters();
}

TEST_P(LearnerHistoryScenario, UnreachableLearnerDelaysTheLossButNotTheReadiness) {
  delete_first_segment_of_the_voters();
  get_replica(3).crash();
  for (const HostIndex host : {0U, 1U, 2U}) get_replica(host).start();
  wait_until("the readiness", [&] {
    return get_replica(0).is_normal() && get_history(0).get_missing_count() > 0 &&
           get_history(0).get_missing_count() == get_history(0).get_lost_count();
  });
  world_.run_for(10s);
  EXPECT_FALSE(get_history(0).is_lost({1}));
  get_replica(3).start();
  wait_for_complete_voters();
}

TEST_P(LearnerHistoryScenario, FormerVoterWithALongerLogIsNotReadyBeforeItHasTheNewOne) {
  start_with_learners(3);
  get_network().isolate_hosts(get_replica_mask(0, 1, 2) | get_proxy_mask(0));
  const size_t first_lost_attempt = cluster_->get_history().size();
  commit_credits(0, "account", 300);
  cluster_->exclude_attempts(first_lost_attempt, cluster_->get_history().size());
  ASSERT_TRUE(operator_->force_voters({3, 4, 5}));
  const LogId log_id = wait_for_leader_after(make_first_view(1, 0)).get_status().lineage.id;
  wait_until("a proxy to follow", [&] {
    const ProxyStatus status = cluster_->get_proxy(1).get_status();
    return status.is_ready && status.log_id == format_log_id(log_id);
  });
  commit_credits(1, "account", 100);
  world_.run_for(2s);

  cluster_->heal();
  wait_until("a ready learner", [&] {
    const ReplicaStatus status = get_replica(0).get_status();
    return status.state == ReplicaState::kLearning && status.reason.empty();
  });
  EXPECT_EQ(get_replica(0).get_status().commit_position, Position{103});
}

}  // namespace
}  // namespace cidrel::simulation
