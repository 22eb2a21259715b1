#include "proxy/flow_controller.h"

#include <gtest/gtest.h>

#include "support/metric_table.h"

namespace cidrel {
namespace {

class FlowControllerTest : public testing::Test {
 protected:
  static constexpr uint64_t kMaxWindowBytes = 1 << 20;

  // Commits two batches of `latency`, which complete one sample.
  void commit_sample(Duration latency, uint64_t pending_bytes,
                     uint64_t cluster_write_count = 1000) {
    for (int count = 0; count < 2; ++count) {
      now_ += latency + 100ms;
      position_ = position_ + cluster_write_count;
      flow_.update_state(now_, {.known_position = position_}, {});
      flow_.record_commit(now_, now_ - latency, 0, pending_bytes);
    }
  }
  void add_queue_sample(Duration delay, uint64_t backlog_bytes, bool has_retries = true) {
    now_ += 100ms;
    flow_.record_write(position_ + (has_retries ? 1 : 2), position_ + 1);
    flow_.record_commit(now_, now_ - 1ms, 0, 0);
    flow_.record_queue_delay(delay);
    flow_.update_state(now_, {backlog_bytes, 1}, {.has_leader = true});
  }

  FlowController flow_{kMaxWindowBytes, ProxyOptions()};
  MonotonicTime now_{1s};
  Position position_;
};

TEST_F(FlowControllerTest, StandingLatencyReducesTheWindowToWhatCommitsInTheTargetDelay) {
  commit_sample(100ms, 800 << 10);
  EXPECT_EQ(flow_.get_window_bytes(), kMaxWindowBytes);
  commit_sample(120ms, 800 << 10);
  EXPECT_NEAR(flow_.get_window_bytes(), 104 << 10, 1);
}

TEST_F(FlowControllerTest, LatencyBesideRandomLossesReducesTheWindowOnlyIfItLasts) {
  for (int count = 1; count <= 4; ++count) {
    flow_.record_loss(now_ + 400ms, now_, 0, 1);
    commit_sample(110ms, 800 << 10);
    EXPECT_EQ(flow_.get_window_bytes() < (128u << 10), count == 4) << count;
  }
}

TEST_F(FlowControllerTest, FixedHoldLeavesTheWindow) {
  FlowController flow(kMaxWindowBytes, ProxyOptions(), 1s);
  for (int count = 0; count < 300; ++count) {
    now_ += 10ms;
    flow.update_state(now_, {}, {});
    flow.record_commit(now_, now_ - 1002ms, 0, 800 << 10);
    ASSERT_EQ(flow.get_window_bytes(), kMaxWindowBytes);
  }
}

TEST_F(FlowControllerTest, StallLeavesTheWindow) {
  for (const Duration delay : {0ms, 100ms, 200ms}) {
    flow_.update_state(now_ + delay, {}, {});
    flow_.record_commit(now_ + delay, now_ - 500ms, 1000, 1000);
  }
  now_ += 200ms;
  commit_sample(2ms, 1000);
  EXPECT_EQ(flow_.get_window_bytes(), kMaxWindowBytes);
}

TEST_F(FlowControllerTest, StallsOfItsOwnThreadLeaveTheWindowAndAgeNoCommand) {
  for (int count = 0; count < 6; ++count) {
    flow_.update_state(now_, {}, {});
    flow_.record_commit(now_ + 80ms, now_, 0, 1000);
    now_ += 80ms;
  }
  EXPECT_EQ(flow_.get_window_bytes(), kMaxWindowBytes);
  flow_.update_state(now_, {}, {});
  EXPECT_EQ(flow_.get_delay_end_time(), now_ - 70ms);
}

TEST_F(FlowControllerTest, LatencyThatNoReductionLowersBecomesTheTargetUntilItFalls) {
  commit_sample(110ms, 100 << 10);
  commit_sample(110ms, 10 << 10, 100);
  EXPECT_EQ(flow_.get_window_bytes(), 100 << 10);
  EXPECT_EQ(flow_.get_target_delay(), 110ms);
  for (int count = 0; count < 4; ++count) commit_sample(1ms, 1000);
  EXPECT_EQ(flow_.get_target_delay(), 20ms);
}

TEST_F(FlowControllerTest, QueueOfOtherProxiesRaisesTheTargetOnlyLateAndToItsMinimum) {
  for (const Duration latency : {110ms, 90ms, 90ms, 45ms, 60ms, 80ms, 90ms})
    commit_sample(latency, 1000);
  EXPECT_EQ(flow_.get_target_delay(), 20ms);
  commit_sample(90ms, 1000);
  EXPECT_EQ(flow_.get_target_delay(), 45ms);
}

TEST_F(FlowControllerTest, OnlyHeavyLossReducesTheWindowAndTheBatchesToOneDatagram) {
  for (int count = 0; count < 10'000; ++count) {
    if (count % 10 == 0) flow_.record_loss(now_, now_, 1000, 2);
    flow_.record_commit(now_, now_ - 1ms, 1000, 1000);
  }
  EXPECT_GT(flow_.get_window_bytes(), 120u << 10);
  for (int count = 0; count < 500; ++count) flow_.record_loss(now_ + 1ms, now_, 1000, 2);
  EXPECT_EQ(flow_.get_window_bytes(), 64u << 10);
  for (int count = 0; count < 100; ++count) flow_.record_loss(now_ + 1ms, now_ + 1ms, 1000, 2);
  EXPECT_EQ(flow_.get_window_bytes(), 1024u);
  EXPECT_EQ(flow_.get_target_batch_bytes(), 1024u);
}

TEST_F(FlowControllerTest, HeavyLossOfFirstCopiesReducesTheWindowToOneDatagramToo) {
  for (int count = 0; count < 10'000; ++count) {
    now_ += 1ms;
    flow_.record_loss(now_, now_ - 1ms, 1000, 1);
  }
  EXPECT_EQ(flow_.get_window_bytes(), 1024u);
  EXPECT_EQ(flow_.get_target_batch_bytes(), 1024u);
}

TEST_F(FlowControllerTest, LongPathKeepsALargeWindowThroughLosses) {
  for (int count = 0; count < 500; ++count) flow_.record_loss(now_, now_, 1000, 2);
  flow_.update_state(now_, {}, {.min_round_trip = 20ms});
  EXPECT_EQ(flow_.get_window_bytes(), 1024u);
  flow_.update_state(now_, {}, {.min_round_trip = 60ms});
  EXPECT_EQ(flow_.get_window_bytes(), 128u << 10);
  EXPECT_EQ(flow_.get_target_batch_bytes(), 32u << 10);
}

TEST_F(FlowControllerTest, OverloadBeginsWithAQueueThatDoesNotShrinkAndEndsWithTheRefusals) {
  for (uint64_t count = 2000; count > 0; count -= 100) add_queue_sample(1s, count);
  EXPECT_FALSE(flow_.is_overloaded());
  for (int count = 0; count < 4; ++count) add_queue_sample(50ms, 500);
  for (int count = 0; count < 20; ++count) {
    flow_.record_refusal(now_);
    add_queue_sample(15ms, 100);
    EXPECT_TRUE(flow_.is_overloaded());
  }
  for (int count = 0; count < 5; ++count) add_queue_sample(1ms, 0);
  EXPECT_FALSE(flow_.is_overloaded());
}

TEST_F(FlowControllerTest, QueueOfClientsThatObeyBackpressureIsNoOverload) {
  std::array<MonotonicTime, 16> counted_times{};
  const auto add_samples = [&](size_t open_loop_count) {
    for (int count = 0; count < 10; ++count) {
      for (size_t index = 0; index < open_loop_count; ++index)
        flow_.record_open_loop_wait(counted_times[index]);
      add_queue_sample(1s, 500, /*has_retries=*/false);
    }
  };
  add_samples(15);
  EXPECT_FALSE(flow_.is_overloaded());
  add_samples(16);
  EXPECT_TRUE(flow_.is_overloaded());
}

TEST_F(FlowControllerTest, QueueWhoseClientsGiveUpIsAnOverload) {
  for (const Duration age : {1ms, 1000ms}) {
    for (int count = 0; count < 10; ++count) {
      flow_.record_abandonment(age);
      add_queue_sample(1s, 500, /*has_retries=*/false);
    }
    EXPECT_EQ(flow_.is_overloaded(), age == 1s);
  }
}

TEST_F(FlowControllerTest, DuplicatesOfWritesFromBeforeTheBacklogAreNoRetries) {
  flow_.update_state(now_, {.known_position = Position{1000}}, {});
  for (int count = 0; count < 20; ++count) {
    now_ += 100ms;
    flow_.record_commit(now_, now_ - 1ms, 0, 0);
    flow_.record_queue_delay(count < 3 ? 0s : 1s);
    if (count >= 3) flow_.record_write(Position{900}, Position{1000});
    flow_.update_state(now_, {500, 1, Position{1000}}, {.has_leader = true});
    EXPECT_FALSE(flow_.is_overloaded());
  }
}

TEST_F(FlowControllerTest, RefusalsAloneEndAndRetriesThenRestoreTheOverloadSooner) {
  for (int count = 0; count < 4; ++count) add_queue_sample(50ms, 500);
  int sample_count = 0;
  for (; flow_.is_overloaded() && sample_count < 30; ++sample_count) {
    flow_.record_refusal(now_);
    add_queue_sample(15ms, 500, /*has_retries=*/false);
  }
  EXPECT_GE(sample_count, 20);
  EXPECT_LT(sample_count, 30);
  for (int count = 0; count < 3; ++count) add_queue_sample(50ms, 500);
  EXPECT_TRUE(flow_.is_overloaded());
}

TEST_F(FlowControllerTest, FirstLossesWithoutAQueueKeepTheWindowOfLargeBatches) {
  for (int count = 0; count < 1000; ++count) {
    flow_.record_loss(now_, now_, 64 << 10, 1);
    flow_.record_resent_commit(now_, 64 << 10);
  }
  EXPECT_GE(flow_.get_window_bytes(), 128u << 10);
}

TEST_F(FlowControllerTest, BlockedTimeIsCountedByCause) {
  flow_.update_state(now_, {1, 1}, {.has_leader = false});
  flow_.record_loss(now_, now_, 1000, 2);
  flow_.update_state(now_ + 2s, {1, 1}, {.has_leader = true, .pending_bytes = kMaxWindowBytes});
  flow_.update_state(now_ + 3s, {}, {.has_leader = true});
  flow_.update_state(now_ + 9s, {}, {.has_leader = true});
  const auto metrics = collect_metric_table(flow_);
  EXPECT_EQ(metrics.at(R"(admission_blocked_seconds_total{cause="no_leader"})"), 2);
  EXPECT_EQ(metrics.at(R"(admission_blocked_seconds_total{cause="loss"})"), 1);
}

TEST_F(FlowControllerTest, WindowDoublesInARoundTripWithoutLossOrQueues) {
  commit_sample(110ms, 40 << 10);
  const uint64_t window_bytes = flow_.get_window_bytes();
  ASSERT_LT(window_bytes, 16u << 10);
  flow_.record_commit(now_, now_ - 2ms, window_bytes, window_bytes);
  EXPECT_EQ(flow_.get_window_bytes(), 2 * window_bytes);
}

TEST_F(FlowControllerTest, BatchesAreSpacedOnlyByQueueingOrLateCommits) {
  const auto measure_spacing = [&](Duration queueing_delay, Duration commit_wait,
                                   bool is_batch_full = false) {
    const SubmitLoad load{true, 0, 32, queueing_delay, now_};
    flow_.update_state(now_, {}, load);
    flow_.record_submission(is_batch_full, commit_wait);
    return flow_.get_spacing_end_time(load) - now_;
  };
  EXPECT_EQ(measure_spacing(35us, 3ms), 0ns);
  EXPECT_EQ(measure_spacing(135us, 3ms), 300us);
  EXPECT_EQ(measure_spacing(1035us, 3ms), 1300us);
  EXPECT_EQ(measure_spacing(35us, 11ms), 2ms);
  EXPECT_EQ(measure_spacing(35us, 1s), 5ms);
  EXPECT_EQ(measure_spacing(1035us, 1s, /*is_batch_full=*/true), 0ns);
  EXPECT_EQ(flow_.get_next_submit_time({.has_leader = false}, 1), kNever);
}

class BatchThresholdTest : public FlowControllerTest {
 protected:
  static constexpr Duration kSpacing = 300us;

  SubmitLoad get_load() const { return {true, 0, 1, 135us, submit_time_}; }
  // Submits a batch as early as `ready_count` connections may, and returns the wait for that.
  Duration submit_batch(size_t ready_count) {
    const MonotonicTime start_time = now_;
    now_ = std::max(now_, flow_.get_next_submit_time(get_load(), ready_count));
    flow_.update_state(now_, {}, get_load());
    flow_.record_submission(/*is_batch_full=*/false, 0ns);
    submit_time_ = now_;
    return now_ - start_time;
  }

  MonotonicTime submit_time_;
};

TEST_F(BatchThresholdTest, EarlyBatchIsRepaidByTheNext) {
  EXPECT_EQ(submit_batch(1), 0ns);
  EXPECT_EQ(submit_batch(1), kSpacing);
  EXPECT_EQ(submit_batch(2), 0ns);
  EXPECT_EQ(submit_batch(2), kSpacing);
  EXPECT_EQ(submit_batch(1), 2 * kSpacing);
  EXPECT_EQ(submit_batch(1), kSpacing);
}

TEST_F(BatchThresholdTest, BurstKeepsTheMeanSpacingAndBoundsTheNextWait) {
  submit_batch(1);
  Duration total_wait{};
  for (int index = 0; index < 100; ++index) total_wait += submit_batch(1000);
  EXPECT_EQ(total_wait, 96 * kSpacing);
  EXPECT_EQ(submit_batch(1), 5 * kSpacing);
}

}  // namespace
}  // namespace cidrel
