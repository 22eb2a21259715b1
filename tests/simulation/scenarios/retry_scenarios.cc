// Retries, reads and refusals across leader changes.

#include <algorithm>

#include "check/resp.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

TEST_P(Scenario, S01_RetryAfterLostReplyAndLeaderCrashDebitsOnce) {
  start_cluster();
  call_command(0, {"LEDGER.CREDIT", "fund", "alice", "100"});
  get_network().add_rule({.destinations = get_proxy_mask(0)});
  const Attempt& first = send_command(0, {"LEDGER.DEBIT", "x", "alice", "30"});
  wait_until("the debit to commit",
             [&] { return get_replica(0).get_status().commit_position == Position{2}; });
  ASSERT_FALSE(first.is_finished);
  get_replica(0).crash();

  const LedgerReply retry = call_command(1, {"LEDGER.DEBIT", "x", "alice", "30"});
  EXPECT_EQ(retry.position, 2);
  EXPECT_EQ(retry.balance, 70);
  EXPECT_EQ(call_command(2, {"LEDGER.BALANCE", "alice"}).balance, 70);
}

TEST_P(Scenario, OldRetryDelaysNoOtherCommandAndOnlyTheLeaderReads) {
  options_.replica.dedup.collision_prefix_bits = options_.replica.dedup.last_tier_prefix_bits = 44;
  start_cluster();
  call_command(0, {"LEDGER.CREDIT", "old", "alice", "1"});
  commit_credits(1, "bob", 300);
  wait_for_convergence();

  get_replica(0).get_disk().set_read_time_per_byte(10us);
  const Attempt& retry = send_command(0, {"LEDGER.CREDIT", "old", "alice", "1"});
  commit_credits(0, "bob", 3);
  EXPECT_FALSE(retry.is_finished);
  EXPECT_EQ(parse_reply(wait_for_reply(retry)).position, 1);
  get_replica(0).get_disk().set_read_time_per_byte({});
  wait_for_convergence();
  for (ReplicaHost& replica : cluster_->get_replicas()) {
    EXPECT_EQ(replica.collect_metrics().at(R"(dedup_disk_lookups_total{result="hit"})"),
              replica.get_index() == 0 ? 1 : 0);
  }
}

TEST_P(Scenario, MoreOldRetriesThanTheLookupCacheHoldsAreReadOnceAndOnlyByTheLeader) {
  constexpr uint64_t kRetryCount = 150;
  options_.replica.dedup.collision_prefix_bits = options_.replica.dedup.last_tier_prefix_bits = 44;
  options_.proxy.request_timeout = 60s;
  ASSERT_GT(kRetryCount, 10 * options_.replica.dedup.max_cached_lookups);
  start_cluster();
  for (uint64_t index = 0; index < kRetryCount; ++index) {
    call_command(0, {"LEDGER.CREDIT", std::to_string(index), "alice", "1"});
  }
  commit_credits(1, "bob", 300);
  wait_for_convergence();

  std::vector<const Attempt*> retries;
  retries.reserve(kRetryCount);
  for (uint64_t index = 0; index < kRetryCount; ++index) {
    retries.push_back(&send_command(0, {"LEDGER.CREDIT", std::to_string(index), "alice", "1"}));
  }
  commit_credits(1, "bob", 100);
  for (uint64_t index = 0; index < kRetryCount; ++index) {
    EXPECT_EQ(parse_reply(wait_for_reply(*retries[index])).position, index + 1);
  }
  wait_for_convergence();
  for (ReplicaHost& replica : cluster_->get_replicas()) {
    EXPECT_EQ(replica.collect_metrics().at(R"(dedup_disk_lookups_total{result="hit"})"),
              replica.get_index() == 0 ? kRetryCount : 0);
  }
}

TEST_P(Scenario, RetriesThatWaitForSlowDiskReadsCauseNoViewChange) {
  constexpr int kRetryCount = 300;
  start_cluster();
  const auto send_credits = [&] {
    const auto connection = cluster_->open_connection(cluster_->get_proxy(0));
    const Attempt* last = nullptr;
    for (int index = 0; index < kRetryCount; ++index) {
      last = &cluster_->send_command(
          cluster_->get_proxy(0), *connection,
          check::encode_command({"LEDGER.CREDIT", std::to_string(index), "alice", "1"}));
    }
    return parse_reply(wait_for_reply(*last)).balance;
  };
  ASSERT_EQ(send_credits(), kRetryCount);
  commit_credits(1, "bob", 200);
  wait_for_convergence();

  for (ReplicaHost& replica : cluster_->get_replicas()) replica.set_scheduling_delays(2us, 20ms);
  const MonotonicTime start_time = world_.get_time();
  EXPECT_EQ(send_credits(), kRetryCount);
  EXPECT_GT(world_.get_time() - start_time, 2 * options_.replica.protocol.disk_stall_timeout);
  EXPECT_EQ(cluster_->get_view_count(), 1u);
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.set_scheduling_delays(2us, 20us);
}

TEST_P(Scenario, S02_RolledBackIdIsNotRemembered) {
  start_cluster();
  call_command(0, {"LEDGER.CREDIT", "fund", "alice", "100"});
  wait_for_convergence();
  const RuleId partition = get_network().isolate_hosts(get_replica_mask(0) | get_proxy_mask(0));
  send_command(0, {"LEDGER.DEBIT", "x", "alice", "30"});
  wait_until("the cut-off leader to execute the debit",
             [&] { return get_replica(0).collect_metrics().at("state_speculative_writes") == 1; });
  cluster_->get_proxy(0).crash();
  EXPECT_EQ(call_command(1, {"LEDGER.CREDIT", "other", "alice", "5"}).position, 2);
  get_network().remove_rule(partition);
  move_leadership_to(0);
  ASSERT_GT(get_replica(0).collect_metrics().at("replica_rolled_back_entries_total"), 0);

  EXPECT_TRUE(check::is_null_reply(wait_for_reply(send_command(1, {"REQUEST.GET", "x"})).reply));
  for (const uint32_t proxy_index : {1, 2}) {
    const LedgerReply reply = call_command(proxy_index, {"LEDGER.DEBIT", "x", "alice", "30"});
    EXPECT_EQ(reply.position, 3);
    EXPECT_EQ(reply.balance, 75);
  }
}

TEST_P(Scenario, S03_FollowerThatMissedTheDedupWindowLeadsWithTheSameState) {
  options_.replica.storage.dedup_retention = {20, 100};
  start_cluster();
  get_replica(1).crash();
  EXPECT_EQ(call_command(0, {"LEDGER.CREDIT", "x", "alice", "7"}).position, 1);
  EXPECT_EQ(call_command(1, {"LEDGER.CREDIT", "x", "alice", "7"}).position, 1);
  commit_credits(0, "bob", 200);
  ASSERT_TRUE(check::is_null_reply(wait_for_reply(send_command(0, {"REQUEST.GET", "x"})).reply));

  get_replica(1).start();
  wait_for_convergence();
  move_leadership_to(1);
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "alice"}).balance, 7);
  EXPECT_EQ(call_command(0, {"LEDGER.CREDIT", "x", "alice", "7"}).position, 202);
}

TEST_P(Scenario, SecondCopyOfABatchDoesNotAnswerWithAReusedId) {
  options_.replica.storage.dedup_retention = {5, 100};
  options_.replica.dedup.collision_prefix_bits = options_.replica.dedup.last_tier_prefix_bits = 44;
  start_cluster();
  call_command(0, {"LEDGER.CREDIT", "old", "alice", "1"});
  commit_credits(0, "bob", 4);
  world_.run_for(300ms);

  // The batch commits with the last window that holds "old", and its proxy does not learn of that.
  const RuleId replies = get_network().add_rule({.destinations = get_proxy_mask(0)});
  ProxyHost& proxy = cluster_->get_proxy(0);
  const auto connection = cluster_->open_connection(proxy);
  const auto send_credit = [&](ByteView id) -> const Attempt& {
    return cluster_->send_command(proxy, *connection,
                                  check::encode_command({"LEDGER.CREDIT", id, "alice", "1"}));
  };
  connection->may_split_input = false;  // Both commands must be in one batch.
  const Attempt& retry = send_credit("old");
  const Attempt& new_write = send_credit("new");
  world_.run_for(300ms);
  ASSERT_EQ(call_command(1, {"LEDGER.CREDIT", "old", "alice", "1"}).position, 7);

  move_leadership_to(1);
  get_network().remove_rule(replies);
  EXPECT_EQ(check::get_error_code(wait_for_reply(retry).reply), "TIMEOUT");
  EXPECT_EQ(parse_reply(wait_for_reply(new_write)).position, 6);
  EXPECT_GT(count_probe_hits("state.ambiguous_record"), 0u);
}

TEST_P(Scenario, S04_RefusedCommandsHaveNoEffectWhileLeadersCrash) {
  options_.proxy.request_timeout = 10ms;
  // Only a command that waits in the proxy can be refused, and a pipelined one does not wait.
  options_.replica.protocol.max_in_flight_bytes = 1;
  start_cluster();
  // No refused command is retried, so the history check fails if one is in the log.
  start_load({.client_count = 12, .max_pipeline_depth = 8, .abandon_probability = 1});
  for (int round = 0; round < 5; ++round) {
    ReplicaHost& leader = *cluster_->find_leader();
    const View view = leader.get_status().view;
    leader.crash();
    wait_for_leader_after(view);
    leader.start();
    workload_->require_progress(200);
  }
  EXPECT_TRUE(std::ranges::any_of(cluster_->get_history(), [](const Attempt& attempt) {
    return check::get_error_code(attempt.reply) == "OVERLOADED";
  }));
}

TEST_P(Scenario, S05_ReadAfterLeaderCrashSeesSlowPathWrite) {
  start_cluster();
  const RuleId rule = get_network().add_rule(
      {.destinations = get_replica_mask(1, 2, 3, 4), .types = kMessageTypes<Submit>});
  EXPECT_EQ(call_command(0, {"LEDGER.CREDIT", "x", "alice", "9"}).status, "ok");
  get_replica(0).crash();
  ASSERT_GT(get_network().get_match_count(rule), 0u);
  ASSERT_EQ(cluster_->count_fast_commits(), 0u);
  get_network().remove_rule(rule);
  ASSERT_EQ(get_replica(1).get_status().commit_position, Position{0});
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 9);
}

TEST_P(Scenario, S08_ResumedLeaderServesNoStaleRead) {
  start_cluster();
  call_command(0, {"LEDGER.CREDIT", "old", "alice", "1"});
  wait_for_convergence();
  // The partition keeps the leader and its proxy from learning of the successor.
  const RuleId partition = get_network().isolate_hosts(get_replica_mask(0) | get_proxy_mask(0));
  const LogIndex executed_index = get_replica(0).get_status().executed_index;
  get_replica(0).pause_for(200ms);
  const Attempt& early_read = send_command(0, {"LEDGER.BALANCE", "alice"});
  EXPECT_EQ(call_command(1, {"LEDGER.CREDIT", "new", "alice", "1"}).balance, 2);
  ASSERT_TRUE(get_replica(0).is_paused());
  const Attempt& late_read = send_command(0, {"LEDGER.BALANCE", "alice"});
  wait_until("the deposed leader to execute both reads",
             [&] { return get_replica(0).get_status().executed_index >= executed_index + 2; });
  world_.run_for(50ms);
  EXPECT_FALSE(early_read.is_finished || late_read.is_finished);

  get_network().remove_rule(partition);
  EXPECT_EQ(parse_reply(wait_for_reply(late_read)).balance, 2);
}

}  // namespace
}  // namespace cidrel::simulation
