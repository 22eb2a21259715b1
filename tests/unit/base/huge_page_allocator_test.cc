#include "base/huge_page_allocator.h"

#include <gtest/gtest.h>

#include <array>

namespace cidrel {
namespace {

// A new mapping would contain zeros.
TEST(HugePageAllocatorTest, ReusesTheBlocksOfACheckpointForSlightlyLargerOnes) {
  constexpr size_t kFirstBytes = size_t{17} << 20;
  constexpr size_t kSecondBytes = size_t{19} << 20;
  std::array<char*, 8> blocks{};
  for (char*& block : blocks) {
    block = static_cast<char*>(allocate_huge_block(kFirstBytes));
    *block = 1;
  }
  for (char* block : blocks) free_huge_block(block, kFirstBytes);
  for (char*& block : blocks) {
    block = static_cast<char*>(allocate_huge_block(kSecondBytes));
    EXPECT_EQ(*block, 1);
    block[kSecondBytes - 1] = 1;
  }
  for (char* block : blocks) free_huge_block(block, kSecondBytes);
}

}  // namespace
}  // namespace cidrel
