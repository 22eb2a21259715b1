#include "protocol/commit/ordering_controller.h"

#include <gtest/gtest.h>

namespace cidrel {
namespace {

class OrderingControllerTest : public ::testing::Test {
 protected:
  void run_for(Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      Submit submit{.follows_slow_commit = !has_fast_commits_, .payload = payload_};
      if (get_policy().uses_deadlines) submit.deadline = ClusterTime{};
      for (int count = 0; count < batch_rate_ / 500; ++count) controller_.record_batch(submit);
      controller_.update(now_ += 2ms, has_fast_quorum_, flush_time_);
    }
  }
  const SubmitPolicy& get_policy() const { return controller_.get_policy(); }

  ProtocolOptions options_;
  MonotonicTime now_{1s};
  OrderingController controller_{options_, now_, {}, 0};
  int batch_rate_ = 10'000;
  Bytes payload_;
  bool has_fast_commits_ = true;
  bool has_fast_quorum_ = true;
  Duration flush_time_{};
};

TEST_F(OrderingControllerTest, ForwardsAtHighLoadAndThroughAStall) {
  run_for(100ms);
  EXPECT_TRUE(get_policy().uses_deadlines);
  EXPECT_FALSE(get_policy().uses_forwarding);
  batch_rate_ = 30'000;
  run_for(20ms);
  batch_rate_ = 0;
  run_for(400ms);
  EXPECT_FALSE(get_policy().uses_deadlines);
  EXPECT_TRUE(get_policy().uses_forwarding);
  run_for(200ms);
  EXPECT_TRUE(get_policy().uses_deadlines);
}

TEST_F(OrderingControllerTest, CountsTheDatagramsOfLargeBatches) {
  batch_rate_ = 1000;
  payload_.resize(64 << 10);
  run_for(20ms);
  EXPECT_FALSE(get_policy().uses_deadlines);
}

TEST_F(OrderingControllerTest, SuspendsDeadlinesWhileTheyCannotCommitFast) {
  has_fast_quorum_ = false;
  run_for(2ms);
  EXPECT_FALSE(get_policy().uses_deadlines);
  has_fast_quorum_ = true;
  has_fast_commits_ = false;
  run_for(1s);
  EXPECT_FALSE(get_policy().uses_deadlines);
  EXPECT_FALSE(get_policy().uses_forwarding);
  has_fast_commits_ = true;
  run_for(5s);
  EXPECT_TRUE(get_policy().uses_deadlines);
}

TEST_F(OrderingControllerTest, ForcedDeadlinesNeverForward) {
  options_.ordering = Ordering::kDeadline;
  batch_rate_ = 300'000;
  has_fast_commits_ = false;
  run_for(100ms);
  EXPECT_TRUE(get_policy().uses_deadlines);
  EXPECT_FALSE(get_policy().uses_forwarding);
}

TEST_F(OrderingControllerTest, MarginRisesWithMissesAndFallsWithoutThem) {
  options_.ordering = Ordering::kDeadline;
  batch_rate_ = 40'000;
  for (int count = 0; count < 100; ++count) {
    for (int miss = 0; miss < 4; ++miss) controller_.record_miss();
    run_for(2ms);
  }
  EXPECT_EQ(get_policy().margin_us * 1us, kMaxMargin);
  run_for(1s);
  EXPECT_LT(get_policy().margin_us, 10u);
  flush_time_ = 200us;
  run_for(2ms);
  EXPECT_EQ(get_policy().margin_us, 100u);
}

}  // namespace
}  // namespace cidrel
