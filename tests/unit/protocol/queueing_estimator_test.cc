#include "protocol/client/queueing_estimator.h"

#include <gtest/gtest.h>

namespace cidrel {
namespace {

class QueueingEstimatorTest : public ::testing::Test {
 protected:
  // Returns the estimate after a sample of `round_trip` in each 10 ms of `duration`.
  Duration measure_for(Duration duration, Duration round_trip) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      estimator_.add_round_trip(now_, round_trip);
    }
    return estimator_.get_delay();
  }

 private:
  MonotonicTime now_{1s};
  QueueingEstimator estimator_;
};

TEST_F(QueueingEstimatorTest, FollowsAQueueAndIgnoresDistance) {
  EXPECT_EQ(measure_for(1s, 20ms), 0ns);
  EXPECT_GT(measure_for(800ms, 21ms), 900us);
  EXPECT_LT(measure_for(800ms, 20ms), 10us);
}

TEST_F(QueueingEstimatorTest, IgnoresAStall) {
  measure_for(1s, 400us);
  EXPECT_LT(measure_for(30ms, 50ms), 50us);
}

TEST_F(QueueingEstimatorTest, AcceptsALongerPath) {
  measure_for(1s, 400us);
  EXPECT_LT(measure_for(3s, 2ms), 10us);
}

}  // namespace
}  // namespace cidrel
