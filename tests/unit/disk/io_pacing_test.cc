#include <gtest/gtest.h>

#include "disk/file_util.h"
#include "support/simulated_file_system.h"

namespace cidrel {
namespace {

struct RecordingRunner : TaskRunner {
  void submit(std::function<void()> /*work*/, std::function<void()> /*completion*/) override {}
  bool pause_for(Duration duration) override {
    pauses.push_back(duration);
    return true;
  }

  std::vector<Duration> pauses;
};

TEST(IoPacingTest, ABacklogShortensThePausesAndThenEndsThem) {
  RecordingRunner runner;
  for (uint64_t backlog_count = 0; backlog_count < 6; ++backlog_count) {
    ASSERT_TRUE(pace_by_backlog(runner, 1000, backlog_count).pause_after(64'000));
  }
  EXPECT_EQ(runner.pauses, (std::vector<Duration>{64s, 16s, 4s, 1s}));
}

TEST(IoPacingTest, TheRateFactorAppliesToEachLaterPause) {
  RecordingRunner runner;
  std::atomic<uint64_t> factor = 1;
  const IoPacing pacing{.runner = &runner, .bytes_per_second = 1000, .rate_factor = &factor};
  ASSERT_TRUE(pacing.pause_after(4000));
  factor = 4;
  ASSERT_TRUE(pacing.pause_after(4000));
  EXPECT_EQ(runner.pauses, (std::vector<Duration>{4s, 1s}));
}

TEST(IoPacingTest, ASlowRemovalTakesSmallSteps) {
  simulation::Scheduler scheduler;
  simulation::SimulatedFileSystem file_system(scheduler);
  ASSERT_TRUE(file_system.create_directories("/data"));
  ASSERT_TRUE(replace_file_atomically(file_system, "/data/file", Bytes(1 << 20, 'x')));
  RecordingRunner runner;
  ASSERT_TRUE(remove_file_gradually(file_system, "/data/file", {&runner, 8 << 20}));
  EXPECT_GE(runner.pauses.size(), 12);
  EXPECT_TRUE(file_system.list_files().empty());
}

}  // namespace
}  // namespace cidrel
