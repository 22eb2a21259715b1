#include "disk/io_scheduler.h"

#include <gtest/gtest.h>

#include "base/task_context.h"
#include "disk/file_util.h"
#include "disk/posix_file_system.h"
#include "support/temporary_directory.h"

namespace cidrel {
namespace {

using enum TaskPriority;

class IoSchedulerTest : public testing::Test, public TaskRunner {
 public:
  void submit(std::function<void()> work, std::function<void()> /*completion*/) override { work(); }
  bool pause_for(Duration duration) override {
    now_ += duration;
    return !is_stopping_;
  }

 protected:
  static constexpr uint64_t kLaggingBytes = 8 << 20;

  void run_request(TaskPriority priority, Duration duration) {
    if (unflushed_bytes_) scheduler_.record_log_write(now_, *unflushed_bytes_);
    const TaskContext context(*this, priority);
    ASSERT_TRUE(scheduler_.run_request(128 << 10, [&] {
      now_ += duration;
      return Status();
    }));
  }
  // Returns the fraction of the time for which back-to-back requests occupy the disk.
  double measure_share(TaskPriority priority, Duration duration = 200us) {
    constexpr int kRequestCount = 1000;
    now_ += 1s;
    const MonotonicTime start = now_;
    for (int count = 0; count < kRequestCount; ++count) run_request(priority, duration);
    return convert_to_seconds(kRequestCount * duration) / convert_to_seconds(now_ - start);
  }

  MonotonicTime now_{1000s};
  bool is_stopping_ = false;
  std::optional<uint64_t> unflushed_bytes_ = 0;  // Nothing while the log is idle.
  IoScheduler scheduler_{[this] { return now_; }, [this](Duration duration) { now_ += duration; }};
};

TEST_F(IoSchedulerTest, AnIdleDiskDelaysOnlyTheScrub) {
  unflushed_bytes_.reset();
  for (const TaskPriority priority : {kCheckpoint, kMerge, kArchive}) {
    EXPECT_EQ(measure_share(priority), 1);
  }
  EXPECT_LT(measure_share(kScrub), 0.02);
}

TEST_F(IoSchedulerTest, SharesFollowThePrioritiesAndClientsWaitOnlyForALaggingLog) {
  EXPECT_EQ(measure_share(kCatchUp), 1);
  EXPECT_EQ(measure_share(kLookup), 1);
  unflushed_bytes_ = kLaggingBytes;
  double previous_share = measure_share(kLatencySensitive);
  EXPECT_EQ(previous_share, 1);
  for (const TaskPriority priority : {kCatchUp, kLookup, kCheckpoint, kMerge, kArchive, kScrub}) {
    const double share = measure_share(priority);
    EXPECT_LT(share, std::exchange(previous_share, share));
  }
}

TEST_F(IoSchedulerTest, TheRateFollowsTheDeviceSoItsShareIsConstant) {
  for (const Duration duration : {50us, 500us, 5000us}) {
    EXPECT_NEAR(measure_share(kCheckpoint, duration), 1.0 / 24, 0.001);
  }
}

TEST_F(IoSchedulerTest, TheLargestBacklogRaisesOnlyItsOwnPriority) {
  const IoBacklog empty(scheduler_, kMerge);
  {
    IoBacklog backlog(scheduler_, kMerge);
    backlog.set_amount(3, 5);
    EXPECT_NEAR(measure_share(kMerge), 0.25, 0.01);
    backlog.set_amount(6, 5);
    EXPECT_EQ(measure_share(kMerge), 1);
    EXPECT_LT(measure_share(kArchive), 0.05);
  }
  EXPECT_LT(measure_share(kMerge), 0.05);
}

TEST_F(IoSchedulerTest, ALaggingLogOverridesABacklogExceptInTheCommittingMajority) {
  IoBacklog backlog(scheduler_, kCheckpoint);
  backlog.set_amount(1, 1);
  unflushed_bytes_ = kLaggingBytes;
  EXPECT_LT(measure_share(kCheckpoint), 0.05);
  scheduler_.set_in_majority(true);
  EXPECT_EQ(measure_share(kCheckpoint), 1);
}

TEST_F(IoSchedulerTest, AMergeYieldsToACatchUpWhileTheLogIsIdle) {
  unflushed_bytes_.reset();
  run_request(kCatchUp, 1ms);
  const MonotonicTime start = now_;
  run_request(kMerge, 1ms);
  run_request(kMerge, 1ms);
  EXPECT_GT(now_ - start, 20ms);
}

TEST_F(IoSchedulerTest, AStalledRequestCausesOnlyAShortPause) {
  run_request(kMerge, 10s);
  const MonotonicTime start = now_;
  for (int count = 0; count < 10; ++count) run_request(kMerge, 100us);
  EXPECT_LT(now_ - start, 300ms);
}

TEST_F(IoSchedulerTest, ShutdownCancelsARealFileButNotTheLog) {
  const TemporaryDirectory directory;
  const auto file_system = create_posix_file_system();
  const auto write_file = [&](TaskPriority priority) {
    const TaskContext context(*this, priority);
    return replace_file_atomically(*file_system, join_path(directory.get_path(), "file"),
                                   "content");
  };
  is_stopping_ = true;
  EXPECT_EQ(write_file(kMerge).get_error().error_number, ECANCELED);
  EXPECT_TRUE(write_file(kLatencySensitive));
}

}  // namespace
}  // namespace cidrel
