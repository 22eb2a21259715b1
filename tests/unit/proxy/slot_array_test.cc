#include "proxy/slot_array.h"

#include <gmock/gmock.h>

namespace cidrel {
namespace {

TEST(SlotArrayTest, KeepsAddressesWhileItGrows) {
  SlotArray<int> slots;
  const int* first = &slots.create_object(63, 1);
  slots.create_object(1000, 3);
  slots.create_object(64, 2);
  EXPECT_EQ(slots.find_object(63), first);
  for (const size_t index : {0, 62, 500, 1001, 100'000})
    EXPECT_EQ(slots.find_object(index), nullptr) << index;
  std::vector<int> values;
  slots.visit_objects([&](int value) { values.push_back(value); });
  EXPECT_THAT(values, testing::ElementsAre(1, 2, 3));
}

TEST(SlotArrayTest, DestroysEachObjectOnce) {
  const auto value = std::make_shared<int>();
  {
    SlotArray<std::shared_ptr<int>> slots;
    slots.create_object(5, value);
    slots.create_object(6, value);
    slots.destroy_object(5);
    EXPECT_EQ(slots.find_object(5), nullptr);
    EXPECT_EQ(value.use_count(), 2);
    EXPECT_EQ(slots.create_object(5), nullptr);
  }
  EXPECT_EQ(value.use_count(), 1);
}

}  // namespace
}  // namespace cidrel
