#include "protocol/types/view_history.h"

#include <gtest/gtest.h>

#include "protocol/types/messages.h"

namespace cidrel {
namespace {

// Each view has ordered 10 entries, and its leader's boot nonce is 100 plus the view.
ViewHistory make_history(uint64_t view_count) {
  ViewHistory history;
  for (uint64_t view = 0; view < view_count; ++view)
    history.add_start({{view}, 100 + view, {10 * view}, {view == 0 ? 0 : view - 1}});
  return history;
}

TEST(ViewHistoryTest, ExtentEndsWhereTheNextViewBegins) {
  const ViewExtent extent = make_history(4).find_extent({1});
  EXPECT_EQ(extent.boot_nonce, 101u);
  EXPECT_EQ(extent.last_index, LogIndex{20});
}

TEST(ViewHistoryTest, ViewsWithoutEntriesEvictNothing) {
  ViewHistory history = make_history(2);
  for (uint64_t view = 2; view < 3 * kMaxViewStarts; ++view)
    history.add_start({{view}, 1, {20}, {1}});
  EXPECT_EQ(history.find_extent({0}).last_index, LogIndex{10});
  EXPECT_EQ(history.find_extent({1}).last_index, LogIndex{20});
  EXPECT_EQ(history.find_extent({2}).last_index, LogIndex{0});
}

TEST(ViewHistoryTest, EvictedViewIsUnknown) {
  const ViewHistory history = make_history(kMaxViewStarts + 2);
  EXPECT_FALSE(history.find_extent({0}).last_index);
  EXPECT_FALSE(history.find_extent({1}).boot_nonce);
  EXPECT_EQ(history.find_extent({1}).last_index, LogIndex{20});
}

TEST(ViewHistoryTest, MissingStartLeavesOnlyItsOwnValuesUnknown) {
  ViewHistory history = make_history(2);
  history.add_start({{3}, 103, {30}, {2}});
  EXPECT_EQ(history.find_extent({0}).last_index, LogIndex{10});
  EXPECT_FALSE(history.find_extent({1}).last_index);
  EXPECT_FALSE(history.find_extent({2}).boot_nonce);
  EXPECT_EQ(history.find_extent({2}).last_index, LogIndex{30});
}

TEST(ViewHistoryTest, ViewChangeLogFitsInOneDatagram) {
  const ViewChangeLog log{.view_history = make_history(2 * kMaxViewStarts)};
  const Sync sync{.keys = std::vector<OrderKey>(kMaxKeysPerDatagram)};
  EXPECT_LE(encode_values(log).size(), encode_values(sync).size());
}

}  // namespace
}  // namespace cidrel
