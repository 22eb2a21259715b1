#include "proxy/flow_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

namespace cidrel {
namespace {

class FlowControllerTest : public testing::Test {
 protected:
  static constexpr uint64_t kMaxWindowBytes = 1 << 20;

  // Returns the least pending bytes at which no batch may be submitted.
  uint64_t measure_window() const {
    return *std::ranges::partition_point(std::views::iota(0u, 1u << 30), [&](uint32_t bytes) {
      return flow_.get_next_submit_time({.has_leader = true, .pending_bytes = bytes}) != kNever;
    });
  }

  // Submits `count` commands, whose clients leave after `timeout`.
  void time_out_commands(int count, Duration timeout = 100ms) {
    const MonotonicTime submit_time = now_ + 1ms;
    now_ = submit_time + timeout;
    for (int index = 0; index < count; ++index)
      flow_.record_timeout(now_, submit_time, submit_time);
  }

  FlowController flow_{kMaxWindowBytes};
  MonotonicTime now_{1s};
};

TEST_F(FlowControllerTest, RareTimeoutsAndImmediateClosesLeaveTheWindow) {
  for (int round = 0; round < 100; ++round) {
    time_out_commands(1);
    for (int count = 0; count < 9; ++count) flow_.record_reply();
  }
  time_out_commands(100, 1ms);
  EXPECT_FALSE(flow_.prefers_newest_commands());
}

TEST_F(FlowControllerTest, WindowGrowsQuicklyOnlyWhileCommitsAreFast) {
  time_out_commands(10);
  EXPECT_EQ(measure_window(), 4096u);
  flow_.record_commit(1600, 10ms);
  EXPECT_EQ(measure_window(), 5696u);
  flow_.record_commit(1600, 50ms);
  EXPECT_EQ(measure_window(), 5896u);
}

TEST_F(FlowControllerTest, OnlyCommandsSubmittedAfterAReductionRepeatIt) {
  time_out_commands(10);
  flow_.record_commit(1000, 1ms);
  flow_.record_timeout(now_ + 50ms, now_ - 50ms, now_ - 50ms);
  EXPECT_EQ(measure_window(), 5096u);
  time_out_commands(1);
  EXPECT_EQ(measure_window(), 4096u);
}

TEST_F(FlowControllerTest, TimeoutsReduceTheBatchesOfAWindowThatCannotShrink) {
  FlowController flow(2048);
  EXPECT_EQ(flow.get_target_batch_bytes(), kMaxPayloadBytes);
  for (int count = 0; count < 10; ++count) flow.record_timeout(now_ + 100ms, now_, now_);
  EXPECT_EQ(flow.get_target_batch_bytes(), 512u);
}

TEST_F(FlowControllerTest, WindowIsRestoredOnceItDelaysNoCommand) {
  time_out_commands(10);
  flow_.update_window(now_ + 900ms, true, {.pending_bytes = 5000});
  flow_.update_window(now_ + 1800ms, true, {.pending_bytes = 100});
  EXPECT_TRUE(flow_.prefers_newest_commands());
  flow_.update_window(now_ + 2s, false, {.pending_bytes = 5000});
  EXPECT_FALSE(flow_.prefers_newest_commands());
  EXPECT_EQ(measure_window(), kMaxWindowBytes);
}

TEST_F(FlowControllerTest, LossesHalveTheWindowOnceInARoundTripAndNeverRaiseIt) {
  flow_.record_loss(now_ + 2ms, now_, 800 << 10);
  flow_.record_loss(now_ + 3ms, now_ + 1ms, 800 << 10);
  EXPECT_EQ(measure_window(), 400 << 10);
  EXPECT_EQ(flow_.get_target_batch_bytes(), 100 << 10);
  flow_.record_loss(now_ + 5ms, now_ + 3ms, 1000);
  EXPECT_EQ(measure_window(), 128 << 10);
  EXPECT_FALSE(flow_.prefers_newest_commands());
  time_out_commands(10);
  flow_.record_loss(now_, now_, 1000);
  EXPECT_EQ(measure_window(), 4 << 10);
}

TEST_F(FlowControllerTest, BatchesAreSpacedOnlyByQueueingOrABacklog) {
  SubmitLoad load{true, 0, 32, 35us, now_};
  EXPECT_EQ(flow_.get_next_submit_time(load), now_);
  load.queueing_delay = 1035us;
  EXPECT_EQ(flow_.get_next_submit_time(load), now_ + 1300us);
  load.queueing_delay = 135us;
  EXPECT_EQ(flow_.get_next_submit_time(load), now_ + 300us);
  load.pending_count = 42;
  EXPECT_EQ(flow_.get_next_submit_time(load), now_ + 340us);
  load.has_leader = false;
  EXPECT_EQ(flow_.get_next_submit_time(load), kNever);
}

}  // namespace
}  // namespace cidrel
