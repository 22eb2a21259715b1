#include "net/pool_plan.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace cidrel {
namespace {

constexpr size_t kMemberCount = 40;
constexpr CorePool kProxyPool{.member_count = kMemberCount, .background_core_count = 5};

std::vector<int> assign_cores(const MemberReports& reports, size_t core_count) {
  std::vector<int> cores(core_count);
  std::iota(cores.begin(), cores.end(), 0);
  return assign_pool_cores(reports, cores);
}

// The loads rise evenly from `lowest_load` to twice that.
MemberReports make_reports(uint32_t lowest_load, uint32_t core_count) {
  MemberReports reports;
  for (uint32_t member = 0; member < kMemberCount; ++member) {
    reports.emplace_back(
        MemberReport{static_cast<int>(member % core_count),
                     lowest_load + lowest_load * member / uint32_t{kMemberCount - 1}});
  }
  return reports;
}

std::vector<uint32_t> compute_core_loads(const MemberReports& reports, size_t core_count) {
  std::vector<uint32_t> loads(core_count);
  const std::vector<int> cores = assign_cores(reports, core_count);
  for (size_t member = 0; member < reports.size(); ++member)
    loads.at(cores[member]) += reports[member].value().load;
  return loads;
}

TEST(PoolPlanTest, MembersWithoutReportsSpreadEvenly) {
  EXPECT_THAT(assign_cores(MemberReports(5), 3), testing::ElementsAre(0, 1, 2, 0, 1));
  MemberReports reports(6);
  reports[0] = {0, 300};
  EXPECT_THAT(assign_cores(reports, 3), testing::ElementsAre(0, 1, 2, 0, 1, 2));
}

TEST(PoolPlanTest, NoCoreHasMuchMoreThanTheMeanLoadAfterThePoolGrowsOrShrinks) {
  for (const size_t core_count : {9, 10, 11, 12, 13}) {
    const uint32_t mean_load = kMemberCount * 210 / core_count;
    EXPECT_THAT(compute_core_loads(make_reports(140, 10), core_count),
                testing::Each(testing::Le(mean_load + 40)))
        << core_count;
  }
}

TEST(PoolPlanTest, OnlyItsOwnMemberLeavesACoreThatIsReserved) {
  const MemberReports reports{MemberReport{9, 100}, MemberReport{8, 100}, MemberReport{7, 100}};
  EXPECT_THAT(assign_pool_cores(reports, std::array{8, 7}), testing::ElementsAre(8, 8, 7));
}

TEST(PoolPlanTest, ASaturatedMemberGetsACoreOfItsOwn) {
  MemberReports reports = make_reports(40, 10);
  reports[0] = {0, 900};
  const std::vector<int> cores = assign_cores(reports, 10);
  EXPECT_EQ(std::ranges::count(cores, cores[0]), 1);
}

TEST(PoolPlanTest, NoiseInTheReportsMovesFewMembers) {
  std::minstd_rand random(1);
  std::vector<int> cores = assign_cores(make_reports(140, 10), 11);
  size_t move_count = 0;
  constexpr size_t kPeriodCount = 100;
  for (size_t period = 0; period < kPeriodCount; ++period) {
    MemberReports reports = make_reports(140, 10);
    for (size_t member = 0; member < kMemberCount; ++member) {
      reports[member].value().core = cores[member];
      reports[member].value().load += random() % 10;
    }
    const std::vector<int> previous_cores = std::exchange(cores, assign_cores(reports, 11));
    for (size_t member = 0; member < kMemberCount; ++member)
      move_count += cores[member] != previous_cores[member] ? 1 : 0;
  }
  EXPECT_LT(move_count, kPeriodCount);
}

size_t choose_size(uint32_t lowest_load, uint32_t background_load, size_t unreserved_count) {
  MemberReports reports = make_reports(lowest_load, 10);
  reports[0].value().background_load = background_load;
  return choose_pool_size(kProxyPool, reports, unreserved_count, unreserved_count - 2);
}

TEST(PoolPlanTest, OtherThreadsGetTheCoresThatThePoolCanSpare) {
  EXPECT_EQ(choose_size(100, 1000, 23), 18);
  EXPECT_EQ(choose_size(100, 6000, 23), 15);
  EXPECT_EQ(choose_size(130, 20000, 23), 12);
  EXPECT_EQ(choose_size(10, 20000, 23), 10);
  EXPECT_EQ(choose_size(400, 20000, 23), 18);
  EXPECT_EQ(choose_size(100, 1000, 9), 0);
}

TEST(PoolPlanTest, ABusyPoolTakesOnlyTheSharedCoresThatAreKnownToBeIdle) {
  EXPECT_EQ(choose_size(140, 0, 15), 10);
  EXPECT_EQ(choose_size(140, 3500, 15), 10);
  EXPECT_EQ(choose_size(140, 2900, 15), 11);
  EXPECT_EQ(choose_size(140, 100, 15), 12);
  EXPECT_EQ(choose_size(50, 100, 15), 10);
}

}  // namespace
}  // namespace cidrel
