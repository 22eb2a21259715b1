// Links and disks that are slower than every initial timeout.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class LongDelayScenario : public Scenario {
 protected:
  LongDelayScenario() { options_.proxy.request_timeout = 10min; }

  // The seed also selects the delay.
  Duration get_delay() const { return std::array{1500ms, 900ms, 450ms}.at(GetParam() - 1); }
  RuleId delay_all_links() {
    return get_network().add_rule(
        {.action = LinkRule::Action::kDelay, .delay = get_delay(), .delays_calls = true});
  }
  void expect_commit_within(Duration timeout) {
    const Attempt& attempt =
        send_command(0, {"LEDGER.CREDIT", fmt::format("{}", ++command_count_), "bob", "1"});
    wait_until("a commit", [&] { return attempt.is_finished; }, timeout);
    EXPECT_EQ(parse_reply(attempt).balance, command_count_);
  }
  // The first delayed message leaves a silence, which may itself change the view.
  void start_on_slow_links() {
    start_cluster();
    delay_all_links();
    world_.run_for(20 * get_delay());
    expect_commit_within(10 * get_delay());
  }

  ReplicaHost& get_leaders_predecessor() {
    return get_replica((cluster_->find_leader()->get_index() + 4) % 5);
  }

  int command_count_ = 0;
};
INSTANTIATE_TEST_SUITE_P(, LongDelayScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(LongDelayScenario, S29_OneViewChangeReplacesADeadLeader) {
  start_on_slow_links();
  const ReplicaHost& follower = get_leaders_predecessor();
  const uint64_t view_change_count = follower.get_status().view_change_count;
  cluster_->find_leader()->crash();
  expect_commit_within(16 * get_delay());
  EXPECT_EQ(follower.get_status().view_change_count, view_change_count + 1);
}

// No replica has measured the delay yet, and the candidate must fetch keys and payloads.
TEST_P(LongDelayScenario, S29_DelayBeginsWithTheFailureAndTheCandidateLags) {
  start_cluster();
  const RuleId loss =
      get_network().add_rule({.destinations = get_replica_mask(1, 2),
                              .types = kAllMessageTypes & ~kMessageTypes<Heartbeat>});
  commit_credits(0, "alice", 5);
  for (const ReplicaIndex index : {0, 4}) get_replica(index).crash();
  get_network().remove_rule(loss);
  delay_all_links();
  expect_commit_within(40 * get_delay());
}

TEST_P(LongDelayScenario, HandoverReachesTheChosenSuccessor) {
  start_on_slow_links();
  const ReplicaHost& successor = get_leaders_predecessor();
  move_leadership_to(successor.get_index());
  expect_commit_within(16 * get_delay());
  EXPECT_EQ(cluster_->find_leader(), &successor);
}

TEST_P(LongDelayScenario, ClusterRestarts) {
  start_on_slow_links();
  for (Host* host : cluster_->get_hosts()) host->crash();
  cluster_->start_all();
  expect_commit_within(24 * get_delay());
}

TEST_P(LongDelayScenario, EmptyReplicaRecoversByStateTransfer) {
  options_.replica.storage.transfer = {};
  start_cluster();
  commit_credits(0, "alice", 300);
  delay_all_links();
  get_replica(3).wipe_disk();
  get_replica(3).start();
  wait_until("the recovery", [&] { return get_replica(3).is_normal(); }, 200 * get_delay());
  EXPECT_GT(count_probe_hits("protocol.checkpoint_adopted"), 0u);
}

TEST_P(LongDelayScenario, FailoverIsFastAgainAfterTheDelay) {
  start_on_slow_links();
  get_network().remove_all_rules();
  world_.run_for(15s);
  cluster_->find_leader()->crash();
  expect_commit_within(100ms);
}

// No round trip shows this delay.
TEST_P(LongDelayScenario, ViewChangeCompletesOnSlowDisks) {
  start_cluster();
  for (ReplicaHost& replica : cluster_->get_replicas()) {
    replica.get_disk().set_latency(3 * get_delay(), 1ms);
  }
  get_replica(0).crash();
  expect_commit_within(100 * get_delay());
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.get_disk().set_latency(50us, 10us);
}

// As when bulk messages wait behind a rate limit that heartbeats pass.
TEST_P(LongDelayScenario, ViewChangeCompletesIfOnlyHeartbeatsAreFast) {
  start_cluster();
  get_network().add_rule({.types = kAllMessageTypes & ~kMessageTypes<Heartbeat>,
                          .action = LinkRule::Action::kDelay,
                          .delay = 3 * get_delay()});
  get_replica(0).crash();
  expect_commit_within(100 * get_delay());
}

}  // namespace
}  // namespace cidrel::simulation
