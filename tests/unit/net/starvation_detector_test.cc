#include "net/starvation_detector.h"

#include <gtest/gtest.h>

namespace cidrel {
namespace {

constexpr MonotonicTime kFirstSampleTime{100s};

TEST(StarvationDetectorTest, DetectsOneWaitingThreadUntilTheHoldDurationEnds) {
  StarvationDetector detector;
  detector.record_sample(kFirstSampleTime, {{1, 5s}, {2, 5s}});
  const MonotonicTime now = kFirstSampleTime + 1s;
  detector.record_sample(now, {{1, 5s}, {2, 5501ms}});
  detector.record_sample(now + 1s, {{1, 5s}, {2, 5501ms}});
  EXPECT_TRUE(detector.is_starved(now + 1s));
  EXPECT_FALSE(detector.is_starved(now + StarvationDetector::kHoldDuration));
}

TEST(StarvationDetectorTest, IgnoresNewThreadsShortWaitsAndShortIntervals) {
  StarvationDetector detector;
  detector.record_sample(kFirstSampleTime, {{1, 5s}});
  detector.record_sample(kFirstSampleTime + 10ms, {{1, 5009ms}});
  detector.record_sample(kFirstSampleTime + 1s, {{1, 5500ms}, {2, 60s}});
  EXPECT_FALSE(detector.is_starved(kFirstSampleTime + 1s));
}

}  // namespace
}  // namespace cidrel
