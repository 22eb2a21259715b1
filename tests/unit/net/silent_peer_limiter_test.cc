#include "net/silent_peer_limiter.h"

#include <gtest/gtest.h>

namespace cidrel {
namespace {

constexpr MonotonicTime kStartTime{1h};
constexpr PeerId kReplica{1};
constexpr PeerId kProxy = kFirstProxyPeer;

TEST(SilentPeerLimiterTest, FullBufferDoesNotLimitAnActivePeer) {
  SilentPeerLimiter limiter([] { return -1; });
  for (int count = 0; count < 10; ++count)
    EXPECT_TRUE(limiter.admit_message(kStartTime, kReplica, kStartTime - 1s, 60'000));
}

TEST(SilentPeerLimiterTest, SilentPeersShareTheAllowanceOfEachSample) {
  SilentPeerLimiter limiter([] { return 10'000; });
  for (const MonotonicTime now : {kStartTime, kStartTime + SilentPeerLimiter::kSampleInterval}) {
    EXPECT_TRUE(limiter.admit_message(now, kReplica, {}, 6000));
    EXPECT_TRUE(limiter.admit_message(now, kProxy, {}, 6000));
    EXPECT_FALSE(limiter.admit_message(now, kReplica, {}, 6000));
  }
  EXPECT_EQ(limiter.get_drop_count(), 2U);
}

TEST(SilentPeerLimiterTest, FullBufferLeavesOneSmallMessagePerReplicaAndInterval) {
  SilentPeerLimiter limiter([] { return 0; });
  for (const MonotonicTime now : {kStartTime, kStartTime + SilentPeerLimiter::kProbeInterval}) {
    EXPECT_FALSE(limiter.admit_message(now, kReplica, {}, 6000));
    EXPECT_TRUE(limiter.admit_message(now, kReplica, {}, 100));
    EXPECT_FALSE(limiter.admit_message(now, kReplica, {}, 100));
    EXPECT_TRUE(limiter.admit_message(now, PeerId{2}, {}, 100));
    EXPECT_FALSE(limiter.admit_message(now, kProxy, {}, 100));
  }
}

}  // namespace
}  // namespace cidrel
