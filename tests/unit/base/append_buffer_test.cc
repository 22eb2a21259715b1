#include "base/append_buffer.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/codec.h"

namespace cidrel {
namespace {

TEST(AppendBufferTest, EncodesVarintsLikeByteWriter) {
  AppendBuffer buffer;
  Bytes expected;
  for (int shift = 0; shift < 64; ++shift) {
    const uint64_t power = uint64_t{1} << shift;
    for (const uint64_t value :
         {power - 1, power, power + 1, UINT64_MAX >> shift, 0x9e3779b97f4a7c15 >> shift}) {
      buffer.append_varint(value);
      ByteWriter(expected).write_varint(value);
      ASSERT_EQ(buffer.get_view(), expected) << value;
    }
  }
}

TEST(AppendBufferTest, AppendsAndComparesEverySize) {
  AppendBuffer buffer;
  Bytes expected;
  for (size_t size = 0; size < 200; ++size) {
    Bytes bytes(size, '\0');
    std::iota(bytes.begin(), bytes.end(), static_cast<char>(size));
    buffer.append_with_length(bytes);
    ByteWriter(expected).write(bytes);
    ASSERT_EQ(buffer.get_view(), expected) << size;

    EXPECT_TRUE(are_short_bytes_equal(bytes, Bytes(bytes)));
    EXPECT_FALSE(are_short_bytes_equal(bytes, bytes + '\0'));
    for (size_t index = 0; index < size; ++index) {
      Bytes changed = bytes;
      changed[index] ^= 1;
      ASSERT_FALSE(are_short_bytes_equal(bytes, changed)) << size << " " << index;
    }
  }
}

}  // namespace
}  // namespace cidrel
