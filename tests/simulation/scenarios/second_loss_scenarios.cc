// An accepted loss in a cluster that has had one before.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class SecondLossScenario : public Scenario {
 protected:
  void restart_and_accept_loss() {
    cluster_->start_all();
    world_.run_for(1s);
    ASSERT_TRUE(cluster_->accept_loss());
    world_.run_for(1s);
    wait_for_convergence();
  }

  // Replica 1 lags, and has staged the checkpoint of replica 0.
  void lose_source_after_discard() {
    verifies_history_ = false;
    options_.replica_count = 5;
    options_.replica.wal.catch_up_bytes = 0;
    options_.replica.history.retention_bytes = 1;
    start_cluster();
    commit_credits(0, "alice", 200);
    wait_for_convergence();
    world_.run_for(300ms);
    get_replica(1).stop_cleanly();
    const size_t first_lost_attempt = cluster_->get_history().size();
    commit_credits(0, "alice", 600);
    world_.run_for(300ms);
    for (const ReplicaIndex index : {2, 3, 4}) get_replica(index).wipe_disk();
    // No empty disk may copy the checkpoint first.
    get_network().add_rule({.sources = get_replica_mask(2), .types = 0, .drops_calls = true});
    for (const ReplicaIndex index : {1, 2}) get_replica(index).start();
    world_.run_for(1s);
    ASSERT_TRUE(cluster_->accept_loss());
    wait_until("the discard", [&] { return count_probe_hits("storage.state_discarded") > 0; });

    cluster_->exclude_attempts(first_lost_attempt, cluster_->get_history().size());
    get_replica(0).wipe_disk();
    get_network().remove_all_rules();
  }
};
INSTANTIATE_TEST_SUITE_P(, SecondLossScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(SecondLossScenario, ResumesFromACheckpointWithoutALogThatIsAheadOfTheOtherLogs) {
  verifies_history_ = false;
  options_.replica_count = 3;
  start_cluster();
  commit_credits(0, "alice", 10);
  wait_for_convergence();
  for (const ReplicaIndex index : {1, 2}) get_replica(index).wipe_disk();
  restart_and_accept_loss();
  commit_credits(0, "alice", 10);
  world_.run_for(300ms);
  get_replica(1).crash();
  commit_credits(0, "alice", 400);
  world_.run_for(300ms);

  get_replica(2).wipe_disk();
  get_replica(0).crash();
  for (const std::string& path : get_replica(0).get_disk().list_files()) {
    if (path.starts_with("/data/wal/")) get_replica(0).delete_file(path);
  }
  cluster_->start_all();
  world_.run_for(1s);
  const Position checkpoint_position = get_replica(0).get_status().commit_position;
  ASSERT_GT(checkpoint_position, Position{20});
  restart_and_accept_loss();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "alice"}).balance,
            static_cast<int64_t>(checkpoint_position.value));
}

TEST_P(SecondLossScenario, LaggingReplicaKeepsItsStateUntilItHasTheSourcesCheckpoint) {
  verifies_history_ = false;
  options_.replica_count = 5;
  options_.replica.wal.catch_up_bytes = 0;
  options_.replica.history.retention_bytes = 1;
  options_.replica.storage.transfer.bytes_per_second = 4000;
  start_cluster();
  commit_credits(0, "alice", 200);
  wait_for_convergence();
  world_.run_for(300ms);
  get_replica(1).stop_cleanly();
  const size_t first_lost_attempt = cluster_->get_history().size();
  commit_credits(0, "alice", 600);
  world_.run_for(300ms);
  for (const ReplicaIndex index : {2, 3, 4}) get_replica(index).wipe_disk();
  cluster_->start_all();
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss());
  world_.run_for(500ms);

  cluster_->exclude_attempts(first_lost_attempt, cluster_->get_history().size());
  get_replica(0).wipe_disk();
  cluster_->start_all();
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss());
  wait_until("a leader", [&] { return cluster_->find_leader() != nullptr; }, 60s);
  EXPECT_EQ(cluster_->find_leader()->get_status().commit_position, Position{200});
  wait_for_convergence();
}

TEST_P(SecondLossScenario, StagedCheckpointIsInstalledWithoutItsSource) {
  ASSERT_NO_FATAL_FAILURE(lose_source_after_discard());
  cluster_->start_all();
  world_.run_for(10s);
  ASSERT_TRUE(cluster_->accept_loss());
  const std::string log_id = format_log_id(get_replica(1).get_status().lineage.id);
  wait_until("proxy 0 to follow the new log", [&] {
    const ProxyStatus status = cluster_->get_proxy(0).get_status();
    return status.is_ready && status.log_id == log_id;
  });
  const auto reply = call_command(0, {"LEDGER.BALANCE", "alice"});
  EXPECT_EQ(reply.balance, 800) << reply.status;
}

TEST_P(SecondLossScenario, KnownIssueRestartForgetsTheStagedCheckpoint) {
  ASSERT_NO_FATAL_FAILURE(lose_source_after_discard());
  get_replica(1).crash();
  cluster_->start_all();
  world_.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(get_replica(1).get_status().commit_position, Position{200}),
                          "commit_position");
}

TEST_P(SecondLossScenario, SourceStopsFetchingTheCheckpointOfTheLogBefore) {
  verifies_history_ = false;
  options_.replica_count = 5;
  options_.replica.wal.catch_up_bytes = 0;
  options_.replica.history.retention_bytes = 1;
  options_.replica.storage.transfer.bytes_per_second = 4000;
  start_cluster();
  commit_credits(0, "alice", 200);
  wait_for_convergence();
  world_.run_for(300ms);
  get_replica(1).stop_cleanly();
  const size_t first_lost_attempt = cluster_->get_history().size();
  commit_credits(0, "alice", 600);
  world_.run_for(300ms);
  for (const ReplicaIndex index : {2, 3, 4}) get_replica(index).wipe_disk();
  cluster_->start_all();
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss());
  world_.run_for(500ms);
  ASSERT_THAT(get_replica(1).get_status().reason, testing::HasSubstr("is being fetched"));

  cluster_->exclude_attempts(first_lost_attempt, cluster_->get_history().size());
  get_replica(0).wipe_disk();
  cluster_->start_all();
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss());
  wait_until("a leader", [&] { return cluster_->find_leader() != nullptr; }, 60s);
  EXPECT_THAT(get_replica(1).get_status().reason,
              testing::Not(testing::HasSubstr("is being fetched")));
  wait_for_convergence();
}

TEST_P(SecondLossScenario, KnownIssueEmptyReplicasWaitForTheCheckpointOfAFullSource) {
  options_.replica_count = 3;
  start_cluster();
  commit_credits(0, "alice", 500);
  wait_for_convergence();
  world_.run_for(300ms);
  // No checkpoint can use the space that a deletion frees.
  const auto is_disk_full = std::make_shared<bool>(true);
  get_replica(0).add_poll_observer([this, is_disk_full] {
    if (*is_disk_full) get_replica(0).limit_free_space(0);
  });
  // Reads lengthen the log until entries after the checkpoint have left memory.
  ReplicaNode& source = *get_replica(0).get_node();
  const auto is_checkpoint_outdated = [&] {
    return source.get_replica().get_log().get_base_index() >
           source.get_application().get_checkpoint().point.index;
  };
  for (int count = 0; count < 2000 && !is_checkpoint_outdated(); ++count)
    call_command(0, {"LEDGER.BALANCE", "alice"});
  for (const ReplicaIndex index : {1, 2}) get_replica(index).wipe_disk();
  cluster_->start_all();
  world_.run_for(1s);
  EXPECT_TRUE(cluster_->accept_loss());
  world_.run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_replica(1).is_normal()), "is_normal");
  *is_disk_full = false;
}

}  // namespace
}  // namespace cidrel::simulation
