#include <gmock/gmock.h>

#include "unit/history/history_harness.h"

namespace cidrel {
namespace {

using testing::HasSubstr;

// The logs share the positions 1 to 299.
const LogBranches kOwnBranches{{{{1}, 1, 1}, {{300}, 3, 3}}};
const LogBranches kOtherBranches{{{{1}, 1, 1}}};

TEST(LogBranchesTest, FindsTheFirstDifferentPosition) {
  EXPECT_EQ(kOwnBranches.find_conflict(kOtherBranches, {{1}, {299}}), std::nullopt);
  EXPECT_EQ(kOwnBranches.find_conflict(kOtherBranches, {{1}, {900}}), Position{300});
  EXPECT_EQ(kOtherBranches.find_conflict(kOwnBranches, {{400}, {900}}), Position{400});
  EXPECT_EQ(kOtherBranches.find_conflict({{{{1}, 1, 1}, {{7}, 1, 5}}}, {{1}, {9}}), Position{7});
  EXPECT_EQ(kOwnBranches.find_conflict({}, {{1}, {9}}), Position{1});
}

TEST(LogBranchesTest, LongListKeepsEveryLogAndTheNewestViews) {
  LogBranches branches;
  for (uint64_t tag = 1; tag <= 3000; ++tag)
    branches.append_branches({{{{tag}, tag < 10 ? 1U : 2U, tag}}});
  EXPECT_EQ(branches.elements.size(), LogBranches::kMaxCount);
  EXPECT_FALSE(branches.find_conflict({{{{9}, 1, 9}, {{10}, 2, 10}}}, {{9}, {10}}));
  EXPECT_EQ(branches.find_conflict({{{{9}, 1, 9}}}, {{9}, {10}}), Position{10});
  EXPECT_EQ(branches.find_conflict({{{{2500}, 2, 2500}}}, {{2500}, {2501}}), Position{2501});
}

// Replica 0 has the branches above, and the disk of replica 1 holds the other log.
class ForeignFileTest : public testing::Test, protected HistoryHarness {
 protected:
  ForeignFileTest() : HistoryHarness(2) {}

  void write_logs() {
    replicas[0].branches = kOwnBranches;
    replicas[1].branches = kOtherBranches;
    ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 299) && commit_checkpoint(0, 1000));
    ASSERT_TRUE(open_replica(1) && commit_checkpoint(1, 299) &&
                commit_checkpoint(1, 1000, /*log_id=*/1));
    stop_replica(1);
    replicas[1].disk.restart();
  }
  void copy_file(const std::string& path) {
    ASSERT_TRUE(
        replace_file_atomically(replicas[0].disk, path, *read_whole_file(replicas[1].disk, path)));
  }
};

TEST_F(ForeignFileTest, OverlappingSegmentsDisplaceNone) {
  write_logs();
  const std::vector<std::string> own_paths = list_segments(replicas[0].disk);
  for (const std::string& path : list_segments(replicas[1].disk)) {
    if (std::ranges::count(own_paths, path) == 0) copy_file(path);
  }
  ASSERT_GT(list_segments(replicas[0].disk).size(), own_paths.size());
  ASSERT_TRUE(open_replica(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {1000}}));
}

// accept-loss has kept positions 300 to 309, which were uncommitted, in the replaced log's branch.
TEST_F(ForeignFileTest, SegmentOfAReplacedLogDoesNotDisplaceOneThatReachesTheNewLog) {
  replicas[0].branches = {{{{1}, 1, 1}, {{310}, 3, 3}}};
  replicas[1].branches.elements = {replicas[0].branches.elements.front()};
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 299) && commit_checkpoint(0, 320));
  ASSERT_TRUE(open_replica(1) && commit_checkpoint(1, 299) &&
              commit_checkpoint(1, 305, /*log_id=*/1));
  copy_file(std::ranges::max(list_segments(replicas[1].disk)));
  stop_replica(1);
  ASSERT_TRUE(open_replica(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {320}}));
}

TEST_F(ForeignFileTest, OnlyTheSharedPrefixIsServed) {
  write_logs();
  for (const std::string& path : list_segments(replicas[0].disk))
    ASSERT_TRUE(replicas[0].disk.remove_file(path));
  for (const std::string& path : list_segments(replicas[1].disk)) copy_file(path);
  ASSERT_TRUE(open_replica(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {299}}));
  EXPECT_THAT(get_source(0)({Position{300}}).get_error().message, HasSubstr("another log"));
  EXPECT_EQ(replicas[0].history->get_missing_count(), 701);
}

TEST_F(ForeignFileTest, BoundsTrimNothing) {
  write_logs();
  options.retention_bytes = 20 << 10;
  ASSERT_TRUE(open_replica(1));
  ASSERT_TRUE(wait_until([&] { return get_first_local_position(1) > 600; }));
  copy_file("/history/bounds");
  options.retention_bytes = 0;
  ASSERT_TRUE(open_replica(0));
  EXPECT_TRUE(check_entries(get_source(0), {{1}, {1000}}));
}

}  // namespace
}  // namespace cidrel
