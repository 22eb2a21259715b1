#include "clock/cluster_clock.h"

#include <gtest/gtest.h>

#include "protocol/types/messages.h"

namespace cidrel {
namespace {

template <typename T>
bool is_decodable(const T& message) {
  Bytes buffer;
  return decode_message(encode_message(message, {}, buffer)).has_value();
}

class ClusterClockTest : public ::testing::Test {
 protected:
  ClockReading read_clock() const { return {MonotonicTime(now_), LocalTime(now_ + local_error_)}; }
  Duration get_error() const { return clock_.get_time(read_clock()).time_since_epoch() - now_; }

  // The leader's clock is exact.
  void exchange_timestamps(Duration outbound_delay, Duration return_delay) {
    const ClockEcho echo{MonotonicTime(now_), 0ns, ClusterTime(now_ + outbound_delay)};
    now_ += outbound_delay + return_delay;
    clock_.add_leader_echo(read_clock(), echo);
  }

  Duration now_ = 10h;
  Duration local_error_ = 3s;
  ClusterClock clock_;
};

TEST_F(ClusterClockTest, FiltersQueueingInEachDirection) {
  exchange_timestamps(900us, 50us);
  exchange_timestamps(50us, 700us);
  EXPECT_EQ(get_error(), 0us);
}

TEST_F(ClusterClockTest, FollowsALargeJumpAtOnceAndASmallOneWithinTwoGenerations) {
  exchange_timestamps(200us, 200us);
  local_error_ -= 1h;
  exchange_timestamps(200us, 200us);
  EXPECT_EQ(get_error(), 0us);
  local_error_ += 100us;
  for (int count = 0; count < 600; ++count) exchange_timestamps(200us, 200us);
  EXPECT_EQ(get_error(), 0us);
}

TEST_F(ClusterClockTest, LeaderTimeIgnoresJumpsInBothDirections) {
  clock_.update_reference(read_clock());
  for (int count = 0; count < 20; ++count) {
    const ClusterTime before = clock_.get_time(read_clock());
    local_error_ = (count % 2 == 0 ? -30 : 30) * 365 * 24h;
    now_ += 1ms;
    clock_.update_reference(read_clock());
    EXPECT_EQ(clock_.get_time(read_clock()) - before, 1ms);
  }
}

TEST_F(ClusterClockTest, LeaderTimeFollowsDriftButNeverStops) {
  clock_.update_reference(read_clock());
  const ClusterTime start = clock_.get_time(read_clock());
  now_ += 1s;
  local_error_ += 200ms;
  clock_.update_reference(read_clock());
  EXPECT_EQ(clock_.get_time(read_clock()) - start, 1200ms);
  now_ += 1s;
  local_error_ -= 1s;
  EXPECT_EQ(clock_.get_time(read_clock()) - start, 2200ms);
}

TEST_F(ClusterClockTest, WallClockInTheYear2200YieldsAValidTime) {
  local_error_ = 230 * 365 * 24h;
  EXPECT_TRUE(is_decodable(Sync{.first_index{1}, .sent = clock_.get_time(read_clock())}));
}

TEST_F(ClusterClockTest, StoredKeyWithAnOverflowedDeadlineIsDecodedExceptInARestamp) {
  const OrderKey key{View{1}, ClusterTime::max() - 1s, {}};
  EXPECT_TRUE(is_decodable(Sync{.first_index{1}, .keys = {key}, .last_index{1}}));
  EXPECT_TRUE(is_decodable(PayloadRequest{{key}}));
  EXPECT_FALSE(is_decodable(Restamp{key}));
}

}  // namespace
}  // namespace cidrel
