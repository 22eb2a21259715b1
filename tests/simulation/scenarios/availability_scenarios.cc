// Clocks, partial partitions, stalled disks and dead replicas under load.

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "replica/replica_status_json.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

// Of the attempts from `first_index` on that have a reply.
Duration get_p99_latency(const std::deque<Attempt>& history, size_t first_index) {
  std::vector<Duration> latencies;
  for (size_t index = first_index; index < history.size(); ++index) {
    const Attempt& attempt = history[index];
    if (attempt.is_finished) latencies.push_back(attempt.receive_time - attempt.send_time);
  }
  std::ranges::sort(latencies);
  return latencies.at(latencies.size() * 99 / 100);
}

TEST_P(Scenario, S06_FastPathReturnsAfterClockJumpsOfAnHour) {
  start_cluster();
  start_load_without_log_reads();
  Host& proxy = cluster_->get_proxy(0);
  Host& leader = get_replica(0);
  const std::pair<Host*, Duration> jumps[] = {
      {&proxy, 1h}, {&leader, -1h}, {&leader, 1h}, {&leader, 0h}};
  for (const auto& [host, offset] : jumps) {
    SCOPED_TRACE(fmt::format("{} at {} s", host->get_name(), offset / 1s));
    const size_t first_index = cluster_->get_history().size();
    host->set_clock_error(offset, 0);
    EXPECT_LT(workload_->measure_longest_gap(800ms), 50ms);
    EXPECT_LT(get_p99_latency(cluster_->get_history(), first_index), 20ms);
    const uint64_t fast_count = cluster_->count_fast_commits();
    const uint64_t total_count = workload_->get_acknowledged_count();
    world_.run_for(200ms);
    EXPECT_GT(cluster_->count_fast_commits() - fast_count,
              (workload_->get_acknowledged_count() - total_count) * 8 / 10);
  }
  EXPECT_GT(count_probe_hits("clock.jump_ignored"), 0u);
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

TEST_P(Scenario, S07_ClockStepsAndLeaderCrashChangeNoReply) {
  start_cluster();
  start_load({.mix = {.repeat_probability = 0.4}});
  for (const ReplicaIndex index : {1, 2, 3}) get_replica(index).set_clock_error(-1s, 0);
  workload_->require_progress(5);
  get_replica(0).crash();
  const ReplicaIndex successor = wait_for_leader_after(View{0}).get_index();
  EXPECT_THAT(successor, testing::AnyOf(1, 2, 3));
  EXPECT_TRUE(workload_->require_progress(500, 900ms));
}

TEST_P(Scenario, S14_CommitsContinueWhileTheLeadersDiskStalls) {
  start_cluster();
  start_load();
  get_replica(0).get_disk().stall_until(world_.get_time() + 3s);
  EXPECT_LT(workload_->measure_longest_gap(2s), 1s);
  EXPECT_FALSE(get_replica(0).get_status().is_leader);
}

TEST_P(Scenario, S15_PartialPartitionsStopNeitherCommitsNorSettlingOfTheView) {
  start_cluster();
  start_load();
  for (int cut = 0; cut < 4; ++cut) {
    SCOPED_TRACE(fmt::format("cut {}", cut));
    const ReplicaIndex leader = cluster_->find_leader()->get_index();
    const HostMask follower = get_mask((leader + 1) % options_.replica_count);
    const LinkRule rules[] = {
        {.sources = get_mask(leader), .destinations = follower},
        {.sources = follower, .destinations = get_mask(leader)},
        {.sources = get_mask(leader), .destinations = kAllProxies, .is_bidirectional = true},
        {.sources = get_mask(leader), .destinations = get_proxy_mask(0), .is_bidirectional = true}};
    const RuleId rule = get_network().add_rule(rules[cut]);
    if (cut == 3) workload_->restrict_proxies(get_proxy_mask(0));
    EXPECT_LT(workload_->measure_longest_gap(1s), 100ms);
    EXPECT_GT(get_network().get_match_count(rule), 0u);
    get_network().remove_rule(rule);
    world_.run_for(100ms);
  }
  EXPECT_EQ(cluster_->get_view_count(), 1u);
  EXPECT_GT(count_probe_hits("protocol.reply_relayed"), 0u);
}

TEST_P(Scenario, ProxyCommitsWithoutHearingTheLeadersMajority) {
  start_cluster();
  get_network().add_rule({get_replica_mask(0), get_replica_mask(1, 2)});
  get_network().add_rule({get_replica_mask(3, 4), get_proxy_mask(0)});
  commit_credits(0, "alice", 20);
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

TEST_P(Scenario, LeaderWhoseMajorityIncludesAStalledDiskIsReplaced) {
  start_cluster();
  // The leader hears replicas 1 and 2, and replicas 2, 3 and 4 could commit without it.
  get_replica(1).get_disk().stall_until(world_.get_time() + 10s);
  get_network().partition_hosts(get_replica_mask(0, 1), get_replica_mask(3, 4));
  get_network().partition_hosts(get_proxy_mask(0), get_replica_mask(3));
  send_command(0, {"LEDGER.CREDIT", "x", "alice", "1"});
  wait_until("a new leader", [&] { return cluster_->get_view_count() > 1; }, 3s);
  EXPECT_EQ(call_command(1, {"LEDGER.CREDIT", "x", "alice", "1"}).balance, 1);
}

TEST_P(Scenario, LeaderThatCannotCommitIsReplacedAlthoughFewerThanFReplicasAreCutOff) {
  options_.replica_count = 7;
  start_cluster();
  // The leader hears replicas 1, 2 and 3, and replicas 2 to 5 could commit without it.
  get_replica(6).crash();
  get_replica(1).get_disk().stall_until(world_.get_time() + 10s);
  get_network().partition_hosts(get_replica_mask(0, 1), get_replica_mask(4, 5));
  send_command(0, {"LEDGER.CREDIT", "x", "alice", "1"});
  wait_until("a new leader", [&] { return cluster_->get_view_count() > 1; }, 3s);
  EXPECT_EQ(call_command(1, {"LEDGER.CREDIT", "x", "alice", "1"}).balance, 1);
}

TEST_P(Scenario, LeaderThatCannotCommitIsReplacedByFollowersThatStillHearIt) {
  options_.replica.protocol.ordering = Ordering::kLeader;
  start_cluster();
  get_replica(1).get_disk().stall_until(world_.get_time() + 10s);
  // Replicas 3 and 4 miss the entry's key, and their requests for it do not reach the leader.
  get_network().add_rule({get_replica_mask(3, 4), get_replica_mask(0)});
  const RuleId loss = get_network().add_rule({.destinations = get_replica_mask(3, 4)});
  send_command(0, {"LEDGER.CREDIT", "x", "alice", "1"});
  world_.run_for(10ms);
  get_network().remove_rule(loss);
  wait_until("a new leader", [&] { return cluster_->get_view_count() > 1; }, 3s);
  EXPECT_EQ(call_command(1, {"LEDGER.CREDIT", "x", "alice", "1"}).balance, 1);
}

TEST_P(Scenario, FollowersKeepThePayloadsOfRestampedBatches) {
  options_.replica.protocol.ordering = Ordering::kDeadline;
  options_.replica.protocol.fixed_release_delay = 200us;
  start_cluster();
  // Some batches are late on the leader only, and the followers miss their new keys.
  get_network().add_rule({.destinations = get_replica_mask(0),
                          .types = kMessageTypes<Submit>,
                          .action = LinkRule::Action::kDelay,
                          .probability = 0.2,
                          .delay = 3ms});
  get_network().add_rule({.types = kMessageTypes<Restamp>});
  start_load_without_log_reads();
  world_.run_for(200ms);
  EXPECT_GT(get_replica(0).collect_metrics().at("replica_late_batches_total"), 20);
  EXPECT_EQ(get_replica(1).collect_metrics().at("replica_fetched_payloads_total"), 0);
}

TEST_P(Scenario, RecoveredReplicaIsNotReadyBeforeItsLogIsDurable) {
  start_cluster();
  commit_credits(0, "alice", 5);
  ReplicaHost& replica = get_replica(4);
  replica.wipe_disk();
  replica.start();
  wait_until("the replica to be normal", [&] { return replica.is_normal(); });
  EXPECT_THAT(replica.get_status().reason, testing::HasSubstr("not yet durable"));
  const auto get_reported_state = [&] {
    nlohmann::json fields;
    add_replica_status_fields(replica.get_status(), fields);
    return fields.at("state").get<std::string>();
  };
  EXPECT_EQ(get_reported_state(), "recovering");
  wait_until("the replica to be ready", [&] { return replica.get_status().reason.empty(); });
  EXPECT_EQ(get_reported_state(), "normal");
}

TEST_P(Scenario, S16_RateAndLatencyHoldWhileFollowersAreDeadAndCatchUp) {
  const bool is_log_trimmed = GetParam() % 2 == 1;
  if (is_log_trimmed) options_.replica.wal.catch_up_bytes = 0;
  start_cluster();
  start_load_without_log_reads();
  const auto measure_phase = [&] {
    const size_t first_index = cluster_->get_history().size();
    const uint64_t first_count = workload_->get_acknowledged_count();
    world_.run_for(1s);
    return std::pair(workload_->get_acknowledged_count() - first_count,
                     get_p99_latency(cluster_->get_history(), first_index));
  };
  const auto [normal_rate, normal_latency] = measure_phase();
  const std::function<void()> phases[] = {[&] { get_replica(3).crash(); },
                                          [&] { get_replica(4).crash(); },
                                          [&] { cluster_->start_all(); }};
  for (const auto& begin_phase : phases) {
    begin_phase();
    const auto [rate, latency] = measure_phase();
    EXPECT_GT(rate, normal_rate * 8 / 10);
    EXPECT_LT(latency, 2 * normal_latency);
  }
  EXPECT_GE(count_probe_hits(is_log_trimmed ? "protocol.checkpoint_adopted"
                                            : "protocol.log_page_streamed"),
            2u);
  for (const ReplicaIndex index : {3, 4})
    EXPECT_LT(get_replica(index).get_status().lag_commands, 100);
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

TEST_P(Scenario, S17_LeaderAndNextCandidateDieTogether) {
  start_cluster();
  start_load();
  std::set<ReplicaIndex> leaders;
  for (uint32_t round = 0; round < options_.replica_count; ++round) {
    const ReplicaIndex leader = cluster_->find_leader()->get_index();
    leaders.insert(leader);
    get_replica(leader).crash();
    get_replica((leader + 1) % options_.replica_count).crash();
    EXPECT_LT(workload_->measure_longest_gap(200ms), 100ms);
    EXPECT_EQ(cluster_->get_view_count(), round + 2);
    cluster_->start_all();
    world_.run_for(500ms);
  }
  EXPECT_EQ(leaders.size(), options_.replica_count);
}

}  // namespace
}  // namespace cidrel::simulation
