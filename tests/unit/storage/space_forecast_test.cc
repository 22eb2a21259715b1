#include "storage/space_forecast.h"

#include <gmock/gmock.h>

#include "unit/storage/storage_harness.h"

namespace cidrel::testing_support {
namespace {

constexpr uint64_t kGigabyte = 1'000'000'000;

class SpaceForecastTest : public testing::Test, public StorageHarness {
 protected:
  void SetUp() override {
    options.storage.disk_reserve_bytes = kGigabyte;
    ASSERT_TRUE(open_storage());
  }

  void consume_space(uint64_t bytes_per_second, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      available_bytes_ -= bytes_per_second;
      file_system.set_capacity(file_system.get_used_bytes() + available_bytes_);
      poll_storage();
      scheduler.run_for(1s);
    }
  }

  uint64_t available_bytes_ = 1000 * kGigabyte;
};

TEST_F(SpaceForecastTest, WarnsHoursAheadAndClearsWhenGrowthEnds) {
  consume_space(100'000'000, 3min);
  // 981 GB remain above the reserve.
  EXPECT_EQ(storage->describe_shortage(), "at the current rate the disk is full in 163 min");
  EXPECT_TRUE(storage->has_space());
  consume_space(0, 5min);
  EXPECT_EQ(storage->describe_shortage(), "");
}

TEST_F(SpaceForecastTest, IgnoresSlowGrowthAndASingleLargeAllocation) {
  for (int minute = 0; minute < 20; ++minute) {
    if (minute == 5) available_bytes_ -= 300 * kGigabyte;
    consume_space(10'000'000, 1min);
    ASSERT_EQ(storage->describe_shortage(), "") << "minute " << minute;
  }
}

}  // namespace
}  // namespace cidrel::testing_support
