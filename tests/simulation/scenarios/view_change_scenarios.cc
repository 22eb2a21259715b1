// Stray messages of lost incarnations, and view changes with long uncommitted logs.

#include <algorithm>

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

constexpr int kOutstandingCount = 3000;
constexpr LinkRule::Action kHold = LinkRule::Action::kHoldUntilRemoval;

TEST_P(Scenario, S09_StrayVoteOfAWipedReplicaCompletesNoQuorum) {
  options_.replica.protocol.ordering = Ordering::kDeadline;
  options_.replica.protocol.leader_timeout = 1s;
  start_cluster();
  commit_credits(0, "alice", 3);
  wait_for_convergence();

  // Replicas 1, 2 and 3 vote for X, which the leader gets only after replica 3 has recovered.
  Network& network = get_network();
  const RuleId late_submit = network.add_rule(
      {.destinations = get_replica_mask(0), .types = kMessageTypes<Submit>, .action = kHold});
  network.add_rule({.destinations = get_replica_mask(4), .types = kMessageTypes<Submit>});
  const RuleId stray_vote = network.add_rule(
      {.sources = get_replica_mask(3),
       .types = kMessageTypes<Reply>,
       .action = kHold,
       .predicate = [](const Message& reply) { return !std::get<Reply>(reply).votes.empty(); }});
  const Attempt& attempt = send_command(0, {"LEDGER.CREDIT", "x", "alice", "10"});
  wait_until("replica 3's vote", [&] { return network.get_match_count(stray_vote) > 0; });
  network.add_rule({.destinations = get_replica_mask(3), .types = kMessageTypes<Submit>});
  get_replica(3).wipe_disk();
  get_replica(3).start();
  wait_until("replica 3 to recover", [&] { return get_replica(3).is_normal(); });

  network.add_rule({.sources = get_replica_mask(0), .types = kMessageTypes<Sync>});
  network.remove_rule(stray_vote);
  network.remove_rule(late_submit);
  world_.run_for(50ms);
  const auto get_last_point = [&](ReplicaIndex index) {
    const ReplicaLog& log = get_replica(index).get_node()->get_replica().get_log();
    return log.get_point(log.get_last_index());
  };
  ASSERT_EQ(get_last_point(0), get_last_point(1));
  ASSERT_EQ(get_last_point(0), get_last_point(2));
  ASSERT_LT(get_last_point(3).index, get_last_point(0).index);
  EXPECT_FALSE(attempt.is_finished);

  // Of the remaining majority, only replica 2 holds X.
  cluster_->get_proxy(0).crash();
  get_replica(0).crash();
  get_replica(1).crash();
  network.remove_all_rules();
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 3);
}

TEST_P(Scenario, S09_StrayViewChangeLogOfAWipedReplicaCompletesNoQuorum) {
  start_cluster();
  Network& network = get_network();

  // Replicas 1 and 3 begin view 1, of which the others learn nothing.
  const auto is_from_view_1 = [](const Message& heartbeat) {
    return std::get<Heartbeat>(heartbeat).view > View{0};
  };
  const RuleId concealment = network.add_rule({.destinations = get_replica_mask(0, 2, 4),
                                               .types = kMessageTypes<Heartbeat>,
                                               .predicate = is_from_view_1});
  const RuleId stray_log = network.add_rule(
      {.sources = get_replica_mask(3), .types = kMessageTypes<ViewChangeLog>, .action = kHold});
  const RuleId cut = network.add_rule({get_replica_mask(0), get_replica_mask(1, 2, 3)});
  const Attempt& trigger = send_command(0, {"LOG.TAIL"});
  wait_until("replica 3's log", [&] { return network.get_match_count(stray_log) > 0; });
  network.remove_rule(cut);
  const RuleId isolation = network.isolate_hosts(get_replica_mask(1));
  get_replica(3).wipe_disk();
  world_.run_for(5ms);
  get_replica(3).start();
  wait_until("replica 3 to recover", [&] { return get_replica(3).is_normal(); });
  ASSERT_EQ(get_replica(3).get_status().view, View{0});
  wait_for_reply(trigger);

  // X commits on replicas 0, 3 and 4, which then disappear.
  network.add_rule({.destinations = get_replica_mask(2),
                    .types = kMessageTypes<Submit, Sync>,
                    .predicate = [&](const Message&) { return get_replica(0).is_running(); }});
  ASSERT_EQ(call_command(0, {"LEDGER.CREDIT", "x", "alice", "10"}).status, "ok");
  get_replica(0).crash();
  const RuleId absence = network.isolate_hosts(get_replica_mask(3, 4));
  for (const RuleId rule : {stray_log, isolation, concealment}) network.remove_rule(rule);
  world_.run_for(200ms);
  EXPECT_EQ(cluster_->find_leader(), nullptr);
  EXPECT_GT(count_probe_hits("protocol.stray_view_change_log"), 0u);

  network.remove_rule(absence);
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 10);
}

TEST_P(Scenario, LongerLogOfAnEarlierViewLosesToAShorterOne) {
  start_cluster();
  Network& network = get_network();
  const RuleId partition = network.isolate_hosts(get_replica_mask(0) | get_proxy_mask(0));
  for (int index = 0; index < 20; ++index) {
    send_command(0, {"LEDGER.CREDIT", fmt::format("uncommitted-{}", index), "bob", "1"});
    world_.run_for(1ms);
  }
  cluster_->get_proxy(0).crash();
  ASSERT_EQ(call_command(1, {"LEDGER.CREDIT", "x", "alice", "10"}).status, "ok");
  const ReplicaIndex successor = cluster_->find_leader()->get_index();
  ASSERT_GT(get_replica(0).get_status().sync_point, get_replica(successor).get_status().last_index);

  // The next majority must include the first leader, which has not installed the second view.
  get_replica(successor).crash();
  get_replica(successor == 4 ? 3 : 4).crash();
  world_.run_for(1ms);
  network.remove_rule(partition);
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 10);
}

class LongLogScenario : public Scenario {
 protected:
  LongLogScenario() {
    options_.replica.protocol.ordering = Ordering::kDeadline;
    options_.replica.protocol.fixed_release_delay = 1ms;
    options_.replica.protocol.leader_timeout = 4s;
    options_.proxy.request_timeout = 60s;
    if (!has_batch_spacing()) options_.proxy.max_batch_spacing = 0ns;
    // With the tiny prefixes, some of the counted credits would be deferred.
    options_.replica.dedup.collision_prefix_bits = DedupOptions().collision_prefix_bits;
    options_.replica.dedup.last_tier_prefix_bits = DedupOptions().last_tier_prefix_bits;
  }

  static bool has_batch_spacing() { return GetParam() == 2; }
  // Of the log of execute_without_quorum(). With spacing, commands share entries.
  static uint64_t get_min_entry_count() { return has_batch_spacing() ? 80 : 200; }

  // Without batch spacing, each is a batch of its own. Odd ones go through proxy 1, and even ones
  // through proxy 0.
  void send_credits(Duration spacing, int count = kOutstandingCount) {
    for (int index = 0; index < count; ++index) {
      attempts_.push_back(&send_credit(index % 2, index));
      world_.run_for(spacing);
    }
    world_.run_for(10ms);
  }

  const Attempt& send_credit(uint32_t proxy_index, int index) {
    return send_command(proxy_index, {"LEDGER.CREDIT", fmt::format("c{}", index), "alice", "1"});
  }

  // Returns the rule that keeps the leader from replicas 1 and 2.
  RuleId execute_without_quorum() {
    start_cluster();
    const RuleId cut = get_network().partition_hosts(get_replica_mask(0) | get_proxy_mask(1),
                                                     get_replica_mask(1, 2, 3, 4));
    const RuleId isolation = get_network().isolate_hosts(get_replica_mask(3, 4));
    send_credits(100us);
    EXPECT_EQ(get_replica(0).collect_metrics().at("state_speculative_writes"), kOutstandingCount);
    EXPECT_TRUE(std::ranges::none_of(attempts_, &Attempt::is_finished));
    get_network().remove_rule(isolation);
    return cut;
  }

  void expect_each_credit_once() {
    for (const Attempt* attempt : attempts_) {
      ASSERT_EQ(parse_reply(wait_for_reply(*attempt)).status, "ok");
    }
    EXPECT_EQ(call_command(2, {"LEDGER.BALANCE", "alice"}).balance, kOutstandingCount);
  }

  std::vector<const Attempt*> attempts_;
};
INSTANTIATE_TEST_SUITE_P(, LongLogScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(LongLogScenario, S18_UncommittedCommandsOfACrashedLeaderTakeEffectOnce) {
  const RuleId cut = execute_without_quorum();
  get_replica(0).crash();
  wait_for_leader_after(View{0});
  get_network().remove_rule(cut);
  expect_each_credit_once();
}

TEST_P(LongLogScenario, FourthLogRulesOutASuffixThatTwoFollowersHold) {
  // The candidate would have fetched a suffix of fewer entries before the fourth log arrives.
  options_.proxy.max_batch_spacing = 0ns;
  const RuleId cut = execute_without_quorum();
  for (const ReplicaIndex index : {1, 2}) {
    ASSERT_GE(get_replica(index).get_status().last_index.value, get_min_entry_count());
  }
  get_replica(0).crash();
  get_network().add_rule({.sources = get_replica_mask(4),
                          .types = kMessageTypes<ViewChangeLog>,
                          .action = LinkRule::Action::kDelay,
                          .delay = 1ms});
  const RuleId resends = get_network().add_rule({.types = kMessageTypes<Submit>});
  EXPECT_LT(wait_for_leader_after(View{0}).get_status().last_index.value, 10u);
  EXPECT_EQ(count_probe_hits("protocol.rollback"), 0u);
  get_network().remove_rule(resends);
  get_network().remove_rule(cut);
  expect_each_credit_once();
}

TEST_P(LongLogScenario, SuffixThatTwoOfThreeLogsHoldIsKept) {
  const RuleId cut = execute_without_quorum();
  get_replica(0).crash();
  get_replica(4).crash();
  const RuleId resends = get_network().add_rule({.types = kMessageTypes<Submit>});
  EXPECT_GE(wait_for_leader_after(View{0}).get_status().last_index.value, get_min_entry_count());
  get_network().remove_rule(resends);
  get_network().remove_rule(cut);
  expect_each_credit_once();
}

TEST_P(LongLogScenario, S18_DeposedLeaderRollsBackWithoutARestart) {
  const RuleId cut = execute_without_quorum();
  wait_for_leader_after(View{0});
  get_network().remove_rule(cut);
  expect_each_credit_once();
  wait_for_convergence();
  EXPECT_EQ(get_replica(0).get_start_count(), 1u);
  EXPECT_EQ(get_replica(0).collect_metrics().at("state_speculative_writes"), 0);
  EXPECT_GT(count_probe_hits("protocol.rollback") + count_probe_hits("protocol.checkpoint_adopted"),
            0u);
}

TEST_P(LongLogScenario, FollowerCatchesUpOverASlowLossyLink) {
  options_.replica.protocol.log_memory_bytes = 64 << 20;
  start_cluster();
  const RuleId isolation = get_network().isolate_hosts(get_replica_mask(4));
  send_credits(100us);
  get_network().remove_rule(isolation);
  get_network().set_conditions({.delay = 20ms, .loss_probability = 0.2});
  const MonotonicTime start_time = world_.get_time();
  ASSERT_EQ(get_replica(0).get_status().commit_position.value, uint64_t{kOutstandingCount});
  const LogIndex last_index = get_replica(0).get_status().last_index;
  wait_until("the follower to catch up",
             [&] { return get_replica(4).get_status().sync_point >= last_index; });
  EXPECT_LT(world_.get_time() - start_time, 2500ms);
  EXPECT_EQ(count_probe_hits("protocol.checkpoint_adopted"), 0u);
  get_network().set_conditions({});
}

TEST_P(LongLogScenario, FollowerThatCommitsWaitForFillsALongLossyPath) {
  constexpr int kMissedCount = 30'000;
  options_.replica.protocol.log_memory_bytes = 64 << 20;
  options_.replica.protocol.max_uncommitted_bytes = ProtocolOptions().max_uncommitted_bytes;
  start_cluster();
  const RuleId isolation = get_network().isolate_hosts(get_replica_mask(4));
  send_credits(100us, kMissedCount);
  const LogIndex last_index = get_replica(0).get_status().last_index;
  get_replica(2).crash();
  get_replica(3).crash();
  get_network().remove_rule(isolation);
  get_network().set_conditions({.delay = 20ms, .loss_probability = 0.2});
  const MonotonicTime start_time = world_.get_time();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "alice"}).balance, kMissedCount);
  EXPECT_LT(world_.get_time() - start_time, 2500ms);
  EXPECT_GE(get_replica(4).get_status().sync_point, last_index);
  EXPECT_EQ(count_probe_hits("protocol.checkpoint_adopted"), 0u);
  get_network().set_conditions({});
}

TEST_P(LongLogScenario, FollowerFillsTwoDistantGapsAfterItsRequestsWereLost) {
  options_.replica.protocol.ordering = Ordering::kLeader;
  options_.replica.protocol.log_memory_bytes = 64 << 20;
  start_cluster();
  const LogIndex first_gap = get_replica(0).get_status().last_index + 10;
  const LogIndex second_gap = first_gap + 400;
  const auto covers_gap = [=](const Message& message) {
    const Sync& sync = std::get<Sync>(message);
    return std::ranges::any_of(std::array{first_gap, second_gap}, [&](LogIndex index) {
      return sync.first_index <= index && index < sync.first_index + sync.keys.size();
    });
  };
  get_network().add_rule(
      {.destinations = get_replica_mask(4), .types = kMessageTypes<Sync>, .predicate = covers_gap});
  get_network().add_rule({.sources = get_replica_mask(4), .types = kMessageTypes<KeyRequest>});
  send_credits(1ms, 500);
  ASSERT_LT(get_replica(4).get_status().sync_point, first_gap);

  // The answer to the follower's probe overlaps the short ranges before the second gap.
  get_network().remove_all_rules();
  wait_until(
      "the follower to catch up",
      [&] { return get_replica(4).get_status().sync_point > second_gap; }, 1s);
  EXPECT_EQ(count_probe_hits("protocol.checkpoint_adopted"), 0u);
}

TEST_P(LongLogScenario, S19_ViewChangeRebuildsFastCommitsFromUnsyncedLogs) {
  options_.replica.protocol.max_uncommitted_bytes = 16 << 20;
  start_cluster();
  get_network().add_rule({get_replica_mask(0), kAllReplicas});
  send_credits(100us);
  ASSERT_EQ(cluster_->count_fast_commits(), uint64_t{kOutstandingCount});
  for (const ReplicaIndex index : {1, 2, 3, 4}) {
    const ReplicaStatus status = get_replica(index).get_status();
    ASSERT_EQ(status.last_index - status.sync_point, uint64_t{kOutstandingCount});
  }
  get_replica(0).crash();
  // The successor has executed the entries while the leader was silent.
  const ReplicaHost& successor = wait_for_leader_after(View{0});
  EXPECT_GE(successor.get_status().executed_index.value, uint64_t{kOutstandingCount});
  for (int index = 0; index < kOutstandingCount; ++index) {
    ASSERT_EQ(wait_for_reply(send_credit(2, index)).reply, attempts_[index]->reply);
  }
  expect_each_credit_once();
}

}  // namespace
}  // namespace cidrel::simulation
