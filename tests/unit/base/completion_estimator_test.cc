#include "base/completion_estimator.h"

#include <gtest/gtest.h>

namespace cidrel {
namespace {

std::string record_and_format(CompletionEstimator& estimator, Duration time, uint64_t amount) {
  estimator.record_amount(MonotonicTime() + time, amount);
  return format_remaining_time(estimator.estimate_remaining_time());
}

TEST(CompletionEstimatorTest, FollowsTheRecentRate) {
  CompletionEstimator estimator;
  EXPECT_EQ(record_and_format(estimator, 100s, 1'000'000), "");
  EXPECT_EQ(record_and_format(estimator, 100500ms, 900'000), "");
  EXPECT_EQ(record_and_format(estimator, 105s, 500'000), ", about 5 s left");
  EXPECT_EQ(record_and_format(estimator, 110s, 495'000), ", about 8 min left");
  EXPECT_EQ(record_and_format(estimator, 115s, 494'950), ", about 14 h left");
  EXPECT_EQ(record_and_format(estimator, 120s, 494'950), "");
}

TEST(CompletionEstimatorTest, RestartsWhenTheAmountGrows) {
  CompletionEstimator estimator;
  EXPECT_EQ(record_and_format(estimator, 0s, 100), "");
  EXPECT_EQ(record_and_format(estimator, 2s, 50), ", about 2 s left");
  EXPECT_EQ(record_and_format(estimator, 3s, 1000), "");
  EXPECT_EQ(record_and_format(estimator, 5s, 800), ", about 8 s left");
  EXPECT_EQ(record_and_format(estimator, 6s, 0), "");
}

}  // namespace
}  // namespace cidrel
