// Open-loop clients that retry on another proxy without closing their connections.

#include <deque>
#include <functional>

#include "check/resp.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class RetryStormScenario : public Scenario {
 protected:
  static constexpr int kMaxPendingAttempts = 4;
  static constexpr size_t kConnectionCount = 60;

  struct Command {
    Bytes bytes;
    size_t connection_index = 0;
    int pending_count = 0;
    bool is_acknowledged = false;
    bool has_retry_timer = false;
  };
  struct Outcomes {
    int64_t acknowledged_count = 0;
    int64_t retry_count = 0;
    int64_t error_count = 0;
  };

  RetryStormScenario() {
    options_.replica_count = 3;
    options_.replica = {
        .wal = {.flushes_in_flight = 1, .segment_bytes = 4 << 20, .flush_bytes = 4 << 10}};
  }

  // The disks limit the throughput to about 1,200 commands/s.
  void start_cluster_on_slow_disks() {
    start_cluster();
    for (ReplicaHost& replica : cluster_->get_replicas()) replica.get_disk().set_latency(6ms, 5us);
    for (size_t index = 0; index < kConnectionCount; ++index) {
      connections_.push_back(cluster_->open_connection(get_proxy_of(index)));
      connections_.back()->handle_finish = [this](const Attempt& attempt) {
        record_reply(attempt);
      };
    }
  }
  void TearDown() override {
    is_stopped_ = true;
    cluster_->require("the pending replies", [&] { return commands_by_attempt_.empty(); });
    Scenario::TearDown();
  }

  // Sends `rate` new commands a second. A write has 1 KB.
  Outcomes offer_load(int rate, Duration duration) {
    outcomes_ = {};
    for (const MonotonicTime end_time = world_.get_time() + duration;
         world_.get_time() < end_time;) {
      send_attempt(is_reading_ ? add_read() : add_write(1000));
      if (retry_timeout_) schedule_retry(commands_.back(), *retry_timeout_);
      world_.run_for(Duration(1s) / rate);
    }
    return outcomes_;
  }
  // Sends `write_count` writes at once, with a copy of each on each of `connection_indexes`.
  void send_pipeline(int write_count, size_t data_bytes,
                     const std::vector<size_t>& connection_indexes) {
    for (int write_index = 0; write_index < write_count; ++write_index) {
      Command& command = add_write(data_bytes);
      for (const size_t connection_index : connection_indexes) {
        command.connection_index = connection_index;
        send_attempt(command);
      }
    }
  }
  void wait_for_replies() {
    wait_until("all replies", [&] { return commands_by_attempt_.empty(); }, 10s);
  }
  // The clients stop retrying the commands that they have sent so far.
  void abandon_commands() {
    for (Command& command : commands_) command.is_acknowledged = true;
  }
  void expect_no_refusal_after_duplicates(int write_count,
                                          const std::vector<size_t>& connection_indexes) {
    retry_timeout_.reset();
    options_.replica.protocol.max_in_flight_bytes = 32 << 10;
    start_cluster_on_slow_disks();
    for (int pipeline_index = 0; pipeline_index < 60; ++pipeline_index) {
      send_pipeline(write_count, 1, connection_indexes);
      world_.run_for(50ms);
    }
    EXPECT_EQ(offer_load(10'000, 100ms).error_count, 0);
    EXPECT_EQ(offer_load(10, 2s).error_count, 0);
  }
  void expect_no_refusal_of_deep_pipelines(const std::vector<size_t>& connection_indexes) {
    options_.replica.protocol.max_in_flight_bytes = 32 << 10;
    options_.proxy.max_pipelined_commands = 256;
    start_cluster_on_slow_disks();
    for (int pipeline_index = 0; pipeline_index < 3; ++pipeline_index) {
      send_pipeline(800, 1000, connection_indexes);
      wait_for_replies();
    }
    EXPECT_EQ(outcomes_.error_count, 0);
    EXPECT_EQ(outcomes_.acknowledged_count, 2400);
  }
  void expect_recovery_after_peak() {
    start_cluster_on_slow_disks();
    ASSERT_EQ(offer_load(800, 1s).retry_count, 0);
    offer_load(2400, 2s);
    // The backlog has about 2,400 commands, and 400/s of the capacity are spare.
    offer_load(800, 8s);
    EXPECT_LT(std::ranges::count(commands_, false, &Command::is_acknowledged), 200);
    offer_load(800, 12s);
    const Outcomes outcomes = offer_load(800, 1s);
    EXPECT_EQ(outcomes.retry_count, 0);
    EXPECT_EQ(outcomes.error_count, 0);
    EXPECT_TRUE(
        std::ranges::all_of(commands_.begin(), commands_.end() - 100, &Command::is_acknowledged));
  }
  void expect_no_lasting_backlog(Duration retry_timeout,
                                 const std::function<void()>& offer_peak_and_base_load) {
    retry_timeout_.reset();
    offer_peak_and_base_load();
    ASSERT_LT(std::ranges::count(commands_, false, &Command::is_acknowledged), 200);
    retry_timeout_ = retry_timeout;
    offer_peak_and_base_load();
    const int64_t backlog_count = std::ranges::count(commands_, false, &Command::is_acknowledged);
    EXPECT_LT(backlog_count, 200);
  }

  std::optional<Duration> retry_timeout_ = 150ms;
  bool is_reading_ = false;
  bool is_stopped_ = false;
  Outcomes outcomes_;

 private:
  ProxyHost& get_proxy_of(size_t connection_index) {
    return cluster_->get_proxy(connection_index % options_.proxy_count);
  }
  Bytes draw_bytes(size_t min_size) {
    Bytes data;
    while (data.size() < min_size) data += encode_values(world_.get_random().draw_bits());
    return data;
  }
  Command& add_read() {
    commands_.push_back({check::encode_command({"REQUEST.GET", draw_bytes(64)}), commands_.size()});
    return commands_.back();
  }
  Command& add_write(size_t data_bytes) {
    const Bytes data = draw_bytes(data_bytes);
    const std::string id = std::to_string(commands_.size());
    commands_.push_back({check::encode_command({"LOG.APPEND", id, data}), commands_.size()});
    return commands_.back();
  }
  void send_attempt(Command& command) {
    const size_t index = command.connection_index++ % kConnectionCount;
    ++command.pending_count;
    commands_by_attempt_[&cluster_->send_command(get_proxy_of(index), *connections_[index],
                                                 command.bytes)] = &command;
  }
  void schedule_retry(Command& command, Duration delay) {
    command.has_retry_timer = true;
    const Duration jitter = delay * world_.get_random().draw_between(0, 25) / 100;
    world_.get_scheduler().schedule_after(delay + jitter, [this, &command, delay] {
      if (command.is_acknowledged || is_stopped_) return;
      ++outcomes_.retry_count;
      if (command.pending_count < kMaxPendingAttempts) send_attempt(command);
      schedule_retry(command, std::min<Duration>(2 * delay, 2s));
    });
  }
  void record_reply(const Attempt& attempt) {
    Command& command = *commands_by_attempt_.extract(&attempt).mapped();
    --command.pending_count;
    if (!check::get_error_code(attempt.reply).empty()) {
      ++outcomes_.error_count;
      // A client without a timeout still retries after an error, as docs/commands.md requires.
      if (!command.has_retry_timer) schedule_retry(command, 150ms);
    } else if (!std::exchange(command.is_acknowledged, true)) {
      ++outcomes_.acknowledged_count;
    }
  }

  std::vector<std::shared_ptr<Connection>> connections_;
  std::map<const Attempt*, Command*> commands_by_attempt_;
  std::deque<Command> commands_;
};
INSTANTIATE_TEST_SUITE_P(, RetryStormScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(RetryStormScenario, QueuesInTheProxiesEndAfterThePeak) {
  options_.replica.protocol.max_in_flight_bytes = 32 << 10;
  expect_recovery_after_peak();
}

TEST_P(RetryStormScenario, QueuesInTheReplicasEndAfterThePeak) {
  // All windows together take 650 ms to commit.
  options_.replica.protocol.max_in_flight_bytes = 256 << 10;
  expect_recovery_after_peak();
}

TEST_P(RetryStormScenario, RetriesOfReadsDoNotProlongAnOverload) {
  is_reading_ = true;
  options_.replica.protocol.max_in_flight_bytes = 32 << 10;
  start_cluster_on_slow_disks();
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.get_disk().set_latency(40ms, 5us);
  expect_no_lasting_backlog(500ms, [&] {
    offer_load(4000, 2s);
    offer_load(800, 10s);
  });
}

TEST_P(RetryStormScenario, BacklogEndsAfterAPeakNearTheCapacity) {
  options_.replica.protocol.max_in_flight_bytes = 32 << 10;
  start_cluster_on_slow_disks();
  expect_no_lasting_backlog(150ms, [&] {
    offer_load(2400, 1s);
    offer_load(1000, 6s);
  });
}

TEST_P(RetryStormScenario, RetriesInFullPipelinesDoNotProlongAnOverload) {
  options_.replica.protocol.max_in_flight_bytes = 32 << 10;
  options_.proxy.max_pipelined_commands = 8;
  start_cluster_on_slow_disks();
  // With the default limit on pipelines, this backlog ends.
  expect_no_lasting_backlog(150ms, [&] {
    offer_load(2400, 1s);
    offer_load(800, 7s);
  });
  is_stopped_ = true;
  world_.run_for(20s);
}

TEST_P(RetryStormScenario, TwiceTheCapacityCommitsNineTenthsOfItAndLeavesNoQueue) {
  start_cluster_on_slow_disks();
  send_pipeline(1500, 1000, {0});
  const MonotonicTime start_time = world_.get_time();
  wait_for_replies();
  ASSERT_EQ(outcomes_.error_count, 0);
  const auto capacity = static_cast<int>(1500s / (world_.get_time() - start_time));

  EXPECT_GT(offer_load(2 * capacity, 5s).acknowledged_count, 5 * capacity * 9 / 10);
  abandon_commands();
  offer_load(capacity / 2, 1s);
  const Outcomes outcomes = offer_load(capacity / 2, 1s);
  EXPECT_EQ(outcomes.retry_count, 0);
  EXPECT_EQ(outcomes.error_count, 0);
}

TEST_P(RetryStormScenario, BacklogThatShrinksIsNotRefused) {
  retry_timeout_.reset();
  start_cluster_on_slow_disks();
  offer_load(700, 1s);
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.pause_for(900ms);
  const Outcomes outcomes = offer_load(700, 4s);
  EXPECT_EQ(outcomes.error_count, 0);
  EXPECT_GT(outcomes.acknowledged_count, 2750);
}

TEST_P(RetryStormScenario, LoadAtNinetyPercentOfTheCapacityIsNotRefused) {
  retry_timeout_.reset();
  start_cluster_on_slow_disks();
  const Outcomes outcomes = offer_load(1080, 8s);
  EXPECT_EQ(outcomes.error_count, 0);
  EXPECT_GT(outcomes.acknowledged_count, 8400);
}

TEST_P(RetryStormScenario, DuplicatesInSmallPipelinesCauseNoRefusalOfOtherClients) {
  expect_no_refusal_after_duplicates(8, {0, 0});
}

TEST_P(RetryStormScenario, SimultaneousCopiesOnAnIdleProxyCauseNoRefusalOfOtherClients) {
  expect_no_refusal_after_duplicates(1,
                                     {0, options_.proxy_count, size_t{2} * options_.proxy_count});
}

TEST_P(RetryStormScenario, DeepPipelineWithItsOwnDuplicatesIsNotRefused) {
  expect_no_refusal_of_deep_pipelines({0, 0});
}

TEST_P(RetryStormScenario, EqualDeepPipelinesOfTwoClientsAreNotRefused) {
  expect_no_refusal_of_deep_pipelines({0, options_.proxy_count});
}

TEST_P(RetryStormScenario, RetriesOfAShortOutageAreNotRefused) {
  start_cluster_on_slow_disks();
  offer_load(400, 1s);
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.pause_for(400ms);
  const Outcomes outcomes = offer_load(400, 2s);
  EXPECT_GT(outcomes.retry_count, 100);
  EXPECT_EQ(outcomes.error_count, 0);
}

// As on a host whose processes wait for a core. No window lowers such a latency.
TEST_P(RetryStormScenario, FluctuatingLatencyBelowTheCapacityIsNoOverload) {
  retry_timeout_.reset();
  options_.replica = {};
  start_cluster_on_slow_disks();
  int64_t error_count = 0;
  for (int count = 0; count < 30; ++count) {
    const RuleId rule =
        get_network().add_rule({.sources = kAllProxies,
                                .action = LinkRule::Action::kDelay,
                                .delay = world_.get_random().draw_log_uniform(10ms, 90ms)});
    error_count += offer_load(2000, 200ms).error_count;
    get_network().remove_rule(rule);
  }
  EXPECT_EQ(error_count, 0);
}

TEST_P(RetryStormScenario, LatencyAboveTheRetryTimeoutDoesNotReduceTheThroughput) {
  start_cluster_on_slow_disks();
  offer_load(300, 1s);
  get_network().add_rule(
      {.sources = kAllProxies, .action = LinkRule::Action::kDelay, .delay = 200ms});
  offer_load(300, 8s);
  EXPECT_GT(offer_load(300, 2s).acknowledged_count, 550);
}

}  // namespace
}  // namespace cidrel::simulation
