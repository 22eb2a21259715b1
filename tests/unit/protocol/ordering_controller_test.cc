#include "protocol/ordering_controller.h"

#include <gtest/gtest.h>

#include <random>

namespace cidrel {
namespace {

// Proxies that obey the policy, on a network whose latencies the test sets.
class OrderingControllerTest : public ::testing::Test {
 protected:
  // Returns the share of the time with deadlines.
  double run_for(Duration duration) {
    constexpr Duration kTick = 2ms;
    int deadline_tick_count = 0;
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += kTick) {
      const SubmitPolicy policy = controller_.get_policy();
      deadline_tick_count += policy.uses_deadlines;
      const double latency_us = (policy.uses_deadlines ? deadline_us_ : leader_us_) * draw_noise();
      for (due_count_ += get_batch_rate() * 0.002; due_count_ >= 1; --due_count_) {
        Submit submit{.sample = CommitSample{static_cast<uint32_t>(latency_us * draw_noise()),
                                             queueing_us_, policy.uses_deadlines,
                                             policy.uses_deadlines && has_fast_commits_}};
        if (policy.uses_deadlines) submit.deadline = ClusterTime{};
        controller_.note_batch(now_, submit);
      }
      controller_.update(now_, health_);
    }
    return static_cast<double>(deadline_tick_count) / static_cast<double>(duration / kTick);
  }
  double get_batch_rate() const {
    return std::min(command_rate_, 40 * 1e6 / (controller_.get_policy().spacing_us + 1));
  }
  double draw_noise() { return std::lognormal_distribution(0.0, 0.1)(random_); }

  double command_rate_ = 300'000;
  double deadline_us_ = 2000;
  double leader_us_ = 2000;
  bool has_fast_commits_ = true;
  uint32_t queueing_us_ = 0;
  FollowerHealth health_;

  std::mt19937_64 random_{1};
  double due_count_ = 0;
  ProtocolOptions options_;
  MonotonicTime now_{1h};
  OrderingController controller_{options_, now_, {}};
};

TEST_F(OrderingControllerTest, FollowsTheFasterModeWithRareTrials) {
  leader_us_ = 1700;
  run_for(10s);
  EXPECT_LT(run_for(30s), 0.01);
  deadline_us_ = 1400;
  run_for(10s);
  EXPECT_GT(run_for(30s), 0.98);
}

TEST_F(OrderingControllerTest, LeavesAFailingFastPathAndReturnsOnceItWorks) {
  deadline_us_ = 1500;
  has_fast_commits_ = false;
  run_for(200ms);
  EXPECT_LT(run_for(30s), 0.01);
  has_fast_commits_ = true;
  run_for(9s);
  EXPECT_GT(run_for(10s), 0.98);
}

TEST_F(OrderingControllerTest, UsesDeadlinesAtLowLoadWhileAFastQuorumIsUp) {
  leader_us_ = 1000;
  run_for(2s);
  command_rate_ = 1000;
  run_for(600ms);
  EXPECT_EQ(run_for(1s), 1);
  health_.has_fast_quorum = false;
  EXPECT_LT(run_for(1s), 0.01);
}

TEST_F(OrderingControllerTest, ForwardsAtHighLoadWithoutTrials) {
  health_.can_forward = true;
  run_for(100ms);
  EXPECT_EQ(run_for(10s), 0);
  EXPECT_TRUE(controller_.get_policy().uses_forwarding);
}

TEST_F(OrderingControllerTest, KeepsFasterDeadlinesAtHighLoadWhileVotesWaitForFlushes) {
  health_.can_forward = health_.is_flush_awaited = true;
  deadline_us_ = 1500;
  run_for(10s);
  EXPECT_GT(run_for(30s), 0.98);
}

TEST_F(OrderingControllerTest, SpacingFollowsTheQueueingDelayBetweenTheRateBounds) {
  for (const auto& [queueing_us, expected_rate] :
       {std::pair{0u, 40'000}, {2'050u, 20'000}, {50'000u, 8'000}, {0u, 40'000}}) {
    queueing_us_ = queueing_us;
    run_for(1s);
    EXPECT_NEAR(get_batch_rate(), expected_rate, expected_rate * 0.1) << queueing_us;
  }
  command_rate_ = 5000;
  queueing_us_ = 50'000;
  run_for(1s);
  EXPECT_EQ(controller_.get_policy().spacing_us, 0u);
}

TEST_F(OrderingControllerTest, SlowsDownForTwoLaggingFollowersButNotForOne) {
  for (const auto& [lagging_count, expected_rate] : {std::pair{1u, 40'000}, {2u, 8'000}}) {
    health_.lagging_count = lagging_count;
    run_for(1s);
    EXPECT_NEAR(get_batch_rate(), expected_rate, expected_rate * 0.1) << lagging_count;
  }
}

TEST_F(OrderingControllerTest, MarginRisesWithMissesAndFallsWithoutThem) {
  options_.ordering = Ordering::kDeadline;
  for (int count = 0; count < 100; ++count) {
    for (int miss = 0; miss < 4; ++miss) controller_.note_miss();
    run_for(2ms);
  }
  EXPECT_EQ(controller_.get_policy().margin_us * 1us, kMaxMargin);
  run_for(1s);
  EXPECT_LT(controller_.get_policy().margin_us, 10u);
}

}  // namespace
}  // namespace cidrel
