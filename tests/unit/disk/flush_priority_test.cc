#include "disk/flush_priority.h"

#include <gtest/gtest.h>

namespace cidrel {
namespace {

class FlushPriorityTest : public testing::Test {
 protected:
  // Returns the time for which bulk I/O was suspended during `count` consecutive flushes.
  Duration run_flushes(int count, Duration duration) {
    Duration suspended_time{};
    for (int index = 0; index < count; ++index) {
      suspended_time += std::clamp(priority_.get_suspension_end() - now_, 0ns, duration);
      priority_.record_flush(now_, now_ + duration);
      now_ += duration;
    }
    return suspended_time;
  }

  FlushPriority priority_;
  MonotonicTime now_{1s};
};

TEST_F(FlushPriorityTest, SuspendsBulkIoOnlyWhileFlushesAreUnusuallySlow) {
  EXPECT_EQ(run_flushes(1000, 400us), 0ns);
  EXPECT_EQ(run_flushes(5, 3ms), 4 * 3ms);
  EXPECT_EQ(run_flushes(1000, 400us), 2 * 3ms);
}

TEST_F(FlushPriorityTest, AdaptsToADiskThatStaysSlow) {
  run_flushes(1000, 400us);
  EXPECT_GT(run_flushes(1000, 4ms), 0ns);
  EXPECT_EQ(run_flushes(1000, 4ms), 0ns);
}

TEST_F(FlushPriorityTest, LeavesMostOfTheTimeToBulkIoOnAnErraticDisk) {
  Duration suspended_time{};
  const MonotonicTime start_time = now_;
  for (int round = 0; round < 1000; ++round) {
    suspended_time += run_flushes(20, 400us) + run_flushes(1, 10ms);
  }
  EXPECT_GT(suspended_time, (now_ - start_time) / 5);
  EXPECT_LE(suspended_time, (now_ - start_time) / 4 + 50ms);
}

}  // namespace
}  // namespace cidrel
