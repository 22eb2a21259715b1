#include "dedup/block_index.h"

#include <gtest/gtest.h>

namespace cidrel {
namespace {

TEST(BlockIndexTest, HasTheEncodingOfAVectorOnTheHeapAndInAMapping) {
  for (const uint32_t block_count : {0, 10, 100'000}) {
    std::vector<RunBlock> blocks(block_count);
    for (uint32_t index = 0; index < block_count; ++index)
      blocks[index] = {index, index + 1, index + 2};
    const Bytes expected = encode_values(blocks);
    ByteReader input(expected);
    Bytes actual;
    ByteWriter output(actual);
    write_block_index(output, read_block_index(input));
    EXPECT_TRUE(input.is_ok() && actual == expected) << block_count;
  }
}

TEST(BlockIndexTest, RejectsACountBeyondTheInput) {
  Bytes encoding;
  ByteWriter(encoding).write_varint(uint64_t{1} << 60);
  ByteReader input(encoding);
  EXPECT_TRUE(read_block_index(input).empty());
  EXPECT_FALSE(input.is_ok());
}

}  // namespace
}  // namespace cidrel
