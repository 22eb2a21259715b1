#include "protocol/election/adaptive_timeout.h"

#include <gtest/gtest.h>

namespace cidrel {
namespace {

class AdaptiveTimeoutTest : public testing::Test {
 protected:
  void advance_time(Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
      now_ += 50ms;
      timeout_.expire_records(now_);
    }
  }
  void record_silences(std::initializer_list<Duration> silences, Duration interval) {
    for (const Duration silence : silences) {
      timeout_.record_silence(now_, silence);
      advance_time(interval);
    }
    advance_time(15s);
  }

  MonotonicTime now_{1s};
  AdaptiveTimeout timeout_{25ms, now_};
};

TEST_F(AdaptiveTimeoutTest, SingleIncidentRaisesTheTimeoutOnlyForSeconds) {
  timeout_.record_silence(now_, 80ms);
  EXPECT_EQ(timeout_.get_timeout(), 160ms);
  record_silences({70ms, 60ms}, 100ms);
  EXPECT_EQ(timeout_.get_timeout(), 25ms);
}

TEST_F(AdaptiveTimeoutTest, SecondLongestSilenceSetsTheTimeoutForTenMinutes) {
  record_silences({30ms, 150ms, 40ms}, 5s);
  advance_time(9min);
  EXPECT_EQ(timeout_.get_timeout(), 80ms);
  advance_time(1min);
  EXPECT_EQ(timeout_.get_timeout(), 25ms);
}

TEST_F(AdaptiveTimeoutTest, LastingTimeoutIsBounded) {
  record_silences({190ms, 190ms}, 5s);
  EXPECT_EQ(timeout_.get_timeout(), kMaxAdaptedDelay);
}

TEST_F(AdaptiveTimeoutTest, OutagesAndSilencesBelowTheMinimumHaveNoLastingEffect) {
  record_silences({1s, 1s, 24ms, 24ms}, 5s);
  EXPECT_EQ(timeout_.get_timeout(), 25ms);
}

}  // namespace
}  // namespace cidrel
