#include "proxy/admission_window.h"

#include <gtest/gtest.h>

namespace cidrel {
namespace {

class AdmissionWindowTest : public testing::Test {
 protected:
  // Submits `count` commands, whose clients leave after `timeout`.
  void time_out_commands(int count, Duration timeout = 100ms) {
    const MonotonicTime submit_time = now_ + 1ms;
    now_ = submit_time + timeout;
    for (int index = 0; index < count; ++index)
      window_.note_timeout(now_, submit_time, submit_time);
  }

  AdmissionWindow window_;
  MonotonicTime now_{1s};
};

TEST_F(AdmissionWindowTest, RareTimeoutsAndImmediateClosesSetNoLimit) {
  for (int round = 0; round < 100; ++round) {
    time_out_commands(1);
    for (int count = 0; count < 9; ++count) window_.note_reply();
  }
  time_out_commands(100, 1ms);
  EXPECT_FALSE(window_.is_limited());
}

TEST_F(AdmissionWindowTest, LimitGrowsQuicklyOnlyWhileCommitsAreFast) {
  time_out_commands(10);
  EXPECT_EQ(window_.get_free_bytes(96), 4000u);
  EXPECT_EQ(window_.get_free_bytes(5000), 0u);
  window_.note_commit(1600, 10ms);
  EXPECT_EQ(window_.get_free_bytes(96), 5600u);
  window_.note_commit(1600, 50ms);
  EXPECT_EQ(window_.get_free_bytes(96), 5700u);
}

TEST_F(AdmissionWindowTest, OnlyCommandsSubmittedUnderTheLimitResetIt) {
  time_out_commands(10);
  window_.note_commit(1000, 1ms);
  window_.note_timeout(now_ + 50ms, now_ - 50ms, now_ - 50ms);
  EXPECT_EQ(window_.get_free_bytes(96), 5000u);
  time_out_commands(1);
  EXPECT_EQ(window_.get_free_bytes(96), 4000u);
}

TEST_F(AdmissionWindowTest, LimitEndsOnceItDelaysNoCommand) {
  time_out_commands(10);
  window_.update(now_ + 900ms, true, 5000);
  window_.update(now_ + 1800ms, true, 100);
  EXPECT_TRUE(window_.is_limited());
  window_.update(now_ + 2s, false, 5000);
  EXPECT_FALSE(window_.is_limited());
}

}  // namespace
}  // namespace cidrel
