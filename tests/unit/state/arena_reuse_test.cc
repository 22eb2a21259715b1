#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <string_view>

#include "base/random.h"
#include "state/arena.h"

namespace cidrel {
namespace {

struct Block {
  Arena::Reference reference;
  size_t size;
  char fill;
};

class ArenaReuseTest : public testing::Test {
 protected:
  void allocate_block(size_t size) {
    const Block& block = blocks_.emplace_back(
        Block{arena_.allocate(size), size, static_cast<char>(random_.draw_bits())});
    char* data = arena_.resolve(block.reference);
    std::memset(data, block.fill, size);
    EXPECT_TRUE(size <= 1024 || reinterpret_cast<uintptr_t>(data) % 64 == 0);
  }

  void free_random_block() {
    std::swap(blocks_[random_.draw_below(blocks_.size())], blocks_.back());
    const Block block = blocks_.back();
    blocks_.pop_back();
    const std::string_view bytes(arena_.resolve(block.reference), block.size);
    ASSERT_EQ(bytes.find_first_not_of(block.fill), std::string_view::npos);
    arena_.free(block.reference, block.size);
  }

  Random random_{1};
  Arena arena_;
  std::vector<Block> blocks_;
};

// The total spans two chunks.
TEST_F(ArenaReuseTest, FreedMemoryServesSmallerAndLargerBlocks) {
  constexpr size_t kTotalBytes = 40 << 20;
  for (const size_t size : {320, 256, 1024, 4096, 512}) {
    for (size_t count = 0; count < kTotalBytes / size; ++count) allocate_block(size);
    EXPECT_LT(arena_.get_footprint_bytes(), kTotalBytes * 9 / 8) << size;
    while (!blocks_.empty()) free_random_block();
  }
}

TEST_F(ArenaReuseTest, ReleasesOnlyTheFreePages) {
  constexpr size_t kBlockCount = 40'000;
  std::vector<Arena::Reference> references;
  for (size_t count = 0; count < kBlockCount; ++count) {
    references.push_back(arena_.allocate(400));
    std::memset(arena_.resolve(references.back()), 1, 400);
    if (count % 1000 == 0) allocate_block(100);
  }
  for (const Arena::Reference reference : references) arena_.free(reference, 400);
  for (int call = 0; call < 2; ++call) arena_.release_free_pages();

  std::vector<unsigned char> pages(kBlockCount * 400 / 4096);
  ASSERT_EQ(mincore(arena_.resolve(0), pages.size() * 4096, pages.data()), 0);
  EXPECT_LT(std::ranges::count_if(pages, [](unsigned char page) { return (page & 1) != 0; }),
            pages.size() / 4);
  for (size_t count = 0; count < 1000; ++count) allocate_block(400);
  while (!blocks_.empty()) free_random_block();
}

TEST_F(ArenaReuseTest, BlocksOfRandomSizesNeverOverlap) {
  for (int round = 0; round < 40; ++round) {
    const uint64_t max_size = random_.draw_log_uniform(16, 20'000);
    for (int count = 0; count < 2000; ++count) allocate_block(random_.draw_between(1, max_size));
    for (size_t count = random_.draw_below(blocks_.size()); count > 0; --count) free_random_block();
  }
  while (!blocks_.empty()) free_random_block();
  EXPECT_EQ(arena_.get_live_bytes(), 0u);
}

}  // namespace
}  // namespace cidrel
