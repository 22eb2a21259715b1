#include "net/path_prober.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <utility>

#include "base/random.h"

namespace cidrel {
namespace {

constexpr size_t kMaxSize = 8900;

class PathProberTest : public testing::Test {
 protected:
  // Each peer of `max_sizes_` sends a datagram, and echoes the probes that pass.
  void run_interval() {
    now_ += PathProber::kProbeInterval;
    for (const auto& [peer, max_size] : max_sizes_) prober_.record_datagram(now_, peer);
    while (!probes_.empty()) {
      const auto [peer, size] = probes_.front();
      probes_.pop_front();
      ++probe_count_;
      if (size <= max_sizes_.at(peer) && !is_lost_()) prober_.record_echo(peer, size);
    }
  }

  MonotonicTime now_;
  std::map<PeerId, size_t> max_sizes_{{PeerId{0}, kMaxSize}, {PeerId{1}, kMaxSize}};
  std::function<bool()> is_lost_ = [] { return false; };
  std::deque<std::pair<PeerId, size_t>> probes_;
  size_t probe_count_ = 0;
  PathProber prober_{kMaxSize,
                     [this](PeerId peer, size_t size) { probes_.emplace_back(peer, size); }};
};

TEST_F(PathProberTest, FollowsTheSmallestPathWithinOneInterval) {
  run_interval();
  run_interval();
  EXPECT_EQ(probe_count_, 4U);
  for (const auto& [path_size, expected_size] : std::vector<std::pair<size_t, size_t>>{
           {1472, 1350}, {1200, 1024}, {600, 512}, {1300, 1232}, {kMaxSize, kMaxSize}}) {
    max_sizes_[PeerId{1}] = path_size;
    run_interval();
    EXPECT_EQ(prober_.get_datagram_size(), expected_size);
    EXPECT_EQ(prober_.get_limiting_peer(), PeerId{1});
  }
}

// A command that is sent as the path shrinks must commit within a request timeout of 2 s.
TEST_F(PathProberTest, LowersTheSizeWithinOneSecondAtEveryPhaseOfTheInterval) {
  constexpr Duration kRoundTrip = 10ms;
  const auto run_round_trips = [&](Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += kRoundTrip) {
      prober_.record_datagram(now_, PeerId{1});
      for (const auto& [peer, size] : std::exchange(probes_, {})) {
        if (size <= max_sizes_.at(peer)) prober_.record_echo(peer, size);
      }
    }
  };
  for (Duration phase{}; phase < PathProber::kProbeInterval; phase += kRoundTrip) {
    max_sizes_[PeerId{1}] = kMaxSize;
    run_round_trips(2s + phase);
    ASSERT_EQ(prober_.get_datagram_size(), kMaxSize);
    max_sizes_[PeerId{1}] = 1200;
    run_round_trips(1s);
    ASSERT_EQ(prober_.get_datagram_size(), 1024U);
  }
}

TEST_F(PathProberTest, RandomLossAndLostProbesOfEverySizeChangeNothing) {
  max_sizes_[PeerId{1}] = 0;
  Random random(1);
  is_lost_ = [&] { return random.draw_below(10) < 2; };
  for (int count = 0; count < 1000; ++count) {
    run_interval();
    ASSERT_EQ(prober_.get_datagram_size(), kMaxSize);
  }
}

TEST_F(PathProberTest, SilentPeerStopsLimitingTheSize) {
  max_sizes_[PeerId{1}] = 600;
  for (int count = 0; count < 3; ++count) run_interval();
  EXPECT_EQ(prober_.get_datagram_size(), 512U);
  max_sizes_.erase(PeerId{1});
  now_ += PathProber::kPathTimeout;
  run_interval();
  EXPECT_EQ(prober_.get_datagram_size(), kMaxSize);
}

}  // namespace
}  // namespace cidrel
