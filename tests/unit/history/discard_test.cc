// A discard beside the history's other work.

#include "history/segment/segment_catalog.h"
#include "unit/history/history_harness.h"

namespace cidrel {
namespace {

class DiscardTest : public testing::Test, protected HistoryHarness {
 protected:
  DiscardTest() : HistoryHarness(1) {}

  bool prepare_discard() {
    return wait_until([&] { return replicas[0].history->prepare_discard(); });
  }
  bool discard_history() {
    replicas[0].history->discard([this] { is_discarded = true; });
    return wait_until([&] { return is_discarded; });
  }

  bool is_discarded = false;
};

// Runs `after_open` once, in the next open_file().
class InterruptedFileSystem final : public simulation::SimulatedFileSystem {
 public:
  using SimulatedFileSystem::SimulatedFileSystem;

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode,
                                          Caching caching) override {
    auto file = SimulatedFileSystem::open_file(path, mode, caching);
    if (after_open) std::exchange(after_open, nullptr)();
    return file;
  }

  std::function<void()> after_open;
};

TEST_F(DiscardTest, SlowScrubOfADiscardedSegmentReportsNoDamage) {
  constexpr PositionRange kRange{{1}, {10}};
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, kRange.last.value));
  InterruptedFileSystem disk(scheduler);
  ASSERT_TRUE(copy_history(get_source(0), kRange, disk, "/history", "cluster"));
  SegmentCatalog catalog(disk, "/history", "cluster");
  ASSERT_TRUE(catalog.load(/*is_strict=*/false));
  disk.after_open = [&] {
    disk.truncate_file(list_segments(disk).front(), 0);  // As the removal of a large file does.
    ASSERT_TRUE(catalog.clear());
    const auto segment = copy_to_segment(get_source(0), kRange, disk, "/history",
                                         {.block_bytes = options.block_bytes});
    ASSERT_TRUE(segment && catalog.add_segment(*segment));
  };
  EXPECT_FALSE(catalog.verify_segment(kRange));
  EXPECT_EQ(catalog.get_summary().count_missing(kRange.last), 0);
}

TEST_F(DiscardTest, SecondPreparationKeepsTheEntriesAfterAnAbandonedOne) {
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 10) && prepare_discard());
  append_through(0, 20);
  ASSERT_TRUE(prepare_discard() && discard_history());
  EXPECT_EQ(replicas[0].history->get_orphaned_position(), Position{20});
}

}  // namespace
}  // namespace cidrel
