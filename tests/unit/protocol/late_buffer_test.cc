#include "protocol/log/late_buffer.h"

#include <gtest/gtest.h>

namespace cidrel {
namespace {

TEST(LateBufferTest, AdditionFreesOnlyAFewOfTheBatchesBehindAnExpiredOne) {
  constexpr uint64_t kBatchCount = 2000;
  BatchPool pool;
  LateBuffer buffer(uint64_t{128} << 20);
  const MonotonicTime start_time{1s};
  for (uint64_t sequence = 0; sequence < kBatchCount; ++sequence) {
    const BatchPointer batch = pool.intern({1, sequence}, "payload");
    buffer.add(batch, start_time);
    batch->was_synced = sequence > 0;
  }
  ASSERT_NE(pool.find({1, 1}), nullptr);

  buffer.add(pool.intern({1, kBatchCount}, "payload"), start_time + 1min);
  EXPECT_EQ(pool.find({1, 0}), nullptr);
  EXPECT_NE(pool.find({1, 8}), nullptr);

  for (int tick = 0; tick < 10; ++tick) buffer.drop_unneeded(start_time + 1min);
  EXPECT_EQ(pool.find({1, kBatchCount - 1}), nullptr);
  EXPECT_NE(pool.find({1, kBatchCount}), nullptr);
}

TEST(LateBufferTest, KeepsAnOvertakenBatchWhileItsProxyMayResendIt) {
  BatchPool pool;
  LateBuffer buffer(uint64_t{128} << 20);
  buffer.set_pending_test([](BatchId id) { return id.proxy_incarnation == 1; });
  const MonotonicTime start_time{1s};
  const auto add_synced_batch = [&](uint64_t sequence, Duration delay) {
    const BatchPointer batch = pool.intern({3, sequence}, "payload");
    buffer.add(batch, start_time + delay);
    batch->was_synced = true;
  };
  buffer.add(pool.intern({2, 1}, "abandoned"), start_time);
  buffer.add(pool.intern({1, 1}, "pending"), start_time);
  add_synced_batch(1, 0s);
  buffer.drop_unneeded(start_time + 1s);
  EXPECT_NE(pool.find({1, 1}), nullptr);
  EXPECT_EQ(pool.find({2, 1}), nullptr);
  EXPECT_EQ(pool.find({3, 1}), nullptr);

  buffer.drop_unneeded(start_time + 11s);
  EXPECT_EQ(pool.find({1, 1}), nullptr);
}

}  // namespace
}  // namespace cidrel
