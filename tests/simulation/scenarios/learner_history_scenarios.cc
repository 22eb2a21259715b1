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
    for (HostIndex host = 3; host < 3 + learner_count; ++host)
      commit_change(*operator_->plan_addition(get_replica(host)));
    wait_for_convergence();
  }

  void commit_change(const Membership& next) {
    wait_until("the leader to accept the seal", [&] { return operator_->propose_change(next); });
    wait_for_leader_after(next.first_view);
  }

  // It does not compress.
  Bytes draw_payload() {
    Bytes payload;
    while (payload.size() < 8000) payload += encode_values(world_.get_random().draw_bits());
    return payload;
  }

  int64_t count_wal_files(HostIndex host) {
    return std::ranges::count_if(get_replica(host).get_disk().list_files(),
                                 [](const auto& path) { return path.starts_with("/data/wal/"); });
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

TEST_P(LearnerHistoryScenario, LearnerReleasesItsLogWhileTheVotersAreCurrent) {
  options_.replica.wal.catch_up_bytes = uint64_t{1} << 30;
  start_with_learners(1);
  for (int number = 0; number < 400; ++number)
    ASSERT_EQ(call_command(0, {"LOG.APPEND", std::to_string(number), draw_payload()}).status, "ok");
  wait_for_convergence();
  world_.run_for(1s);
  EXPECT_LE(count_wal_files(3), 2 * count_wal_files(1));
}

TEST_P(LearnerHistoryScenario, RestartingVoterTakesACheckpointForAnEmptyPendingVoter) {
  options_.replica.storage.checkpoint_interval_bytes = 64 << 20;
  options_.replica_count = 3;
  options_.spare_replica_count = 1;
  start_cluster();
  operator_.emplace(*cluster_);
  commit_credits(0, "account", 3);
  get_network().isolate_hosts(get_replica_mask(3));
  commit_change(*operator_->plan_addition(get_replica(3)));
  wait_until("the learner to start", [&] { return get_replica(3).get_node() != nullptr; });
  commit_change(*operator_->plan_voters({1, 2, 3}));
  commit_credits(0, "account", 3);
  world_.run_for(200ms);
  get_replica(0).crash();
  get_replica(1).wipe_disk();
  get_replica(2).crash();
  get_network().remove_all_rules();
  get_replica(2).start();
  get_replica(1).start();
  wait_until("a leader", [&] { return cluster_->find_leader() != nullptr; });
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "account"}).balance, 6);
}

TEST_P(LearnerHistoryScenario, LearnerStopsAndKeepsALogThatTheVotersDoNotContinue) {
  start_with_learners(1);
  get_network().isolate_hosts(get_replica_mask(3));
  const Membership membership = cluster_->get_membership();
  for (const HostIndex host : {0U, 1U, 2U}) get_replica(host).wipe_disk();
  for (const HostIndex host : {0U, 1U, 2U}) {
    get_replica(host).start();
    world_.run_for(1ms);
    get_replica(host).get_node()->get_generations().handle_announcement({membership});
  }
  world_.run_for(600ms);
  cluster_->exclude_attempts(0, cluster_->get_history().size());
  ASSERT_TRUE(cluster_->accept_loss({}));
  wait_for_leader_after(make_first_view(1, 0));
  cluster_->heal();
  world_.run_for(2s);
  const ReplicaStatus status = get_replica(3).get_status();
  EXPECT_EQ(status.state, ReplicaState::kDiverged);
  EXPECT_EQ(status.commit_position, Position{3});
  get_replica(3).wipe_disk();
  get_replica(3).start();
}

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
