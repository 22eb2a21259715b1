#include "state/reply.h"

#include <gtest/gtest.h>

namespace cidrel {
namespace {

TEST(ReplyTest, DecodesAsManyElementsAsAStateMachineHasWritten) {
  DecodedReply reply;
  for (const int64_t element_count : {100, 9, 0}) {
    AppendBuffer encoded;
    ReplyWriter writer(encoded);
    writer.begin_array(Position{1});
    for (int64_t index = 0; index < element_count; ++index) writer.add_integer(index);
    ASSERT_TRUE(decode_reply(encoded.get_view(), {}, reply));
    ASSERT_EQ(std::ssize(reply.get_elements()), element_count);
    for (int64_t index = 0; index < element_count; ++index) {
      EXPECT_EQ(reply.get_elements()[index].integer, index);
    }
  }
}

}  // namespace
}  // namespace cidrel
