// An overload ends with its cause: retries, resends and fetches do not sustain it.

#include <set>

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class OverloadScenario : public Scenario {
 protected:
  // Only the disk or the processor that a test slows down limits the throughput.
  OverloadScenario() {
    ReplicaNodeOptions& replica = options_.replica;
    replica.protocol = {};
    replica.wal.segment_bytes = 4 << 20;
    replica.wal.buffer_bytes = 64 << 20;
    replica.storage.checkpoint_interval_bytes = 1 << 30;
    replica.dedup = {.table_record_count = 4096};
    replica.history.segment_bytes = 1 << 20;
    replica.history.block_bytes = 64 << 10;
  }

  // Each client sends a command of about 660 bytes a second after its last reply, and retries at
  // once after `client_timeout`. So most clients are idle, until an outage makes all of them wait.
  void start_clients(uint32_t client_count, Duration client_timeout) {
    get_network().add_observer([this](HostIndex, HostMask, const Message& message) {
      if (const auto* submit = std::get_if<Submit>(&message)) {
        submitted_bytes_ += submit->payload.size();
        const BatchId id{submit->header.incarnation, submit->sequence};
        if (batch_ids_.insert(id).second) distinct_bytes_ += submit->payload.size();
      } else if (const auto* reply = std::get_if<PayloadReply>(&message)) {
        fetched_bytes_ += reply->payload.size();
      }
    });
    const WorkloadOptions options{
        .client_count = client_count,
        .max_pipeline_depth = 1,
        .think_time = 1s,
        .burst_length = 1s,
        .burst_period = 1s,
        .client_timeout = client_timeout,
        .abandon_probability = 0,
        .mix = {.max_payload_bytes = 30'000, .read_probability = 0, .repeat_probability = 0}};
    workload_.emplace(*cluster_, options).start();
    world_.run_for(300ms);
  }
  void set_time_per_byte(Duration time_per_byte) {
    for (ReplicaHost& replica : cluster_->get_replicas()) replica.set_time_per_byte(time_per_byte);
  }
  // The disks write about 1.3 MB/s, and the clients offer 1 MB/s.
  void start_clients_on_slow_disks(Duration client_timeout) {
    options_.replica.wal.flushes_in_flight = 1;
    options_.replica.wal.flush_bytes = 4 << 10;
    start_cluster();
    for (ReplicaHost& replica : cluster_->get_replicas()) replica.get_disk().set_latency(3ms, 5us);
    start_clients(1500, client_timeout);
  }
  void stall_disks_for(Duration duration) {
    for (ReplicaHost& replica : cluster_->get_replicas()) {
      replica.get_disk().stall_until(world_.get_time() + duration);
    }
    world_.run_for(duration);
  }
  uint64_t count_replies_during(Duration duration) {
    const uint64_t first_count = workload_->get_acknowledged_count();
    world_.run_for(duration);
    return workload_->get_acknowledged_count() - first_count;
  }
  // The leader crashes `crash_delay` after the followers return. `max_outage_percent` is relative
  // to the time that one of them needs to receive its gap.
  void expect_short_failover_with_two_lagging_followers(Duration crash_delay,
                                                        int max_outage_percent) {
    constexpr Duration kTimePerByte = 60ns;
    start_cluster();
    set_time_per_byte(kTimePerByte);
    start_clients(4000, 10s);
    const RuleId isolation = get_network().isolate_hosts(get_replica_mask(3, 4));
    distinct_bytes_ = 0;
    world_.run_for(2s);
    const auto gap_bytes = static_cast<int64_t>(distinct_bytes_);
    get_network().remove_rule(isolation);
    fetched_bytes_ = 0;
    world_.run_for(crash_delay);
    get_replica(0).crash();
    const Duration outage = workload_->measure_longest_gap(1500ms);
    EXPECT_LT(outage, gap_bytes * kTimePerByte * max_outage_percent / 100);
    EXPECT_LT(fetched_bytes_, 2 * gap_bytes * 9 / 8);
  }

  // Observers run until the end of TearDown(), so their state lives here.
  std::set<BatchId> batch_ids_;
  uint64_t submitted_bytes_ = 0;
  uint64_t distinct_bytes_ = 0;
  uint64_t fetched_bytes_ = 0;
};
INSTANTIATE_TEST_SUITE_P(, OverloadScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(OverloadScenario, RetriesAfterAnOutageDoNotSustainIt) {
  start_clients_on_slow_disks(100ms);
  stall_disks_for(1s);
  EXPECT_GT(count_replies_during(2s), 1500u);
  EXPECT_GT(count_replies_during(1s), 1200u);
  EXPECT_GT(count_probe_hits("proxy.retry_coalesced"), 0u);
}

TEST_P(OverloadScenario, RequestTimeoutsAfterAnOutageDoNotSustainIt) {
  options_.proxy.request_timeout = 100ms;
  start_clients_on_slow_disks(10s);
  stall_disks_for(1s);
  EXPECT_GT(count_replies_during(2s), 1500u);
  EXPECT_GT(count_replies_during(1s), 1200u);
}

TEST_P(OverloadScenario, StarvedReplicasGetNoDuplicatesAndRecoverWithTheirProcessors) {
  options_.proxy_count = 8;
  start_cluster();
  set_time_per_byte(120ns);
  start_clients(4000, 10s);
  set_time_per_byte(480ns);
  for (int count = 0; count < 4; ++count) {
    if (ReplicaHost* leader = cluster_->find_leader()) leader->pause_for(300ms);
    world_.run_for(500ms);
  }
  // Each view change resends the uncommitted batches.
  EXPECT_LT(submitted_bytes_, distinct_bytes_ * (2 * cluster_->get_view_count() + 1) / 2);
  set_time_per_byte(120ns);
  EXPECT_GT(count_replies_during(750ms), 3000u);
}

// The leader orders later batches meanwhile, and the resend that succeeds goes to it alone.
TEST_P(OverloadScenario, FollowersKeepABatchThatTheLeaderHasLost) {
  options_.replica.protocol.ordering = Ordering::kLeader;
  start_cluster();
  start_load_without_log_reads(2);
  const Bytes payload(30'000, 'x');
  const auto is_large_batch = [](const Message& message) {
    const auto* submit = std::get_if<Submit>(&message);
    return submit != nullptr && submit->payload.size() >= 30'000;
  };
  const RuleId loss =
      get_network().add_rule({.destinations = get_replica_mask(0), .predicate = is_large_batch});
  get_network().add_observer([this](HostIndex, HostMask, const Message& message) {
    if (const auto* reply = std::get_if<PayloadReply>(&message))
      fetched_bytes_ += reply->payload.size();
  });
  const Attempt& attempt = send_command(0, {"LOG.APPEND", "large", payload});
  world_.run_for(1s);
  ASSERT_FALSE(attempt.is_finished);
  get_network().remove_rule(loss);
  EXPECT_EQ(parse_reply(wait_for_reply(attempt)).status, "ok");
  EXPECT_LT(fetched_bytes_, payload.size());
}

TEST_P(OverloadScenario, FailoverWithTwoLaggingFollowersCopiesTheirGapsAboutOnce) {
  // Keys, requests and the new batches take the followers' time too.
  expect_short_failover_with_two_lagging_followers(50ms, 225);
}

TEST_P(OverloadScenario, FailoverDuringTheFetchOfTwoGapsKeepsItsProgress) {
  expect_short_failover_with_two_lagging_followers(100ms, 150);
}

}  // namespace
}  // namespace cidrel::simulation
