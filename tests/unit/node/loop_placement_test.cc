#include "node/loop_placement.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>

namespace cidrel {
namespace {

Config make_local_config(int proxy_count) {
  Config config;
  for (int index = 0; index < 5; ++index) config.replicas.push_back({.address = "127.0.0.1:1"});
  for (int index = 0; index < proxy_count; ++index) {
    config.proxies.push_back({.name = fmt::format("proxy-{}", index),
                              .address = "127.0.0.1:1",
                              .client_address = "127.0.0.1:2"});
  }
  return config;
}

TEST(LoopPlacementTest, FewProxiesReserveACoreEach) {
  const Config config = make_local_config(8);
  const LoopPlacement placement = choose_loop_placement(config, config.proxies[7], 32);
  EXPECT_EQ(placement.poll_mode, PollMode::kAuto);
  EXPECT_EQ(placement.pool_index, std::nullopt);
}

TEST(LoopPlacementTest, ManyProxiesSpreadEvenlyOverThePool) {
  const Config config = make_local_config(40);
  std::map<size_t, int> proxy_counts;
  for (const NodeConfig& proxy : config.proxies) {
    ++proxy_counts[choose_loop_placement(config, proxy, 32).pool_index.value_or(99)];
  }
  EXPECT_THAT(proxy_counts, testing::AllOf(testing::SizeIs(10),
                                           testing::Each(testing::Pair(testing::Lt(10), 4))));
  EXPECT_EQ(choose_loop_placement(config, config.replicas[0], 32).pool_index, std::nullopt);
}

TEST(LoopPlacementTest, ProxiesSleepOnAHostTooSmallForAPool) {
  const Config config = make_local_config(40);
  EXPECT_EQ(choose_loop_placement(config, config.proxies[0], 16).poll_mode, PollMode::kOff);
  const Config crowded = make_local_config(200);
  EXPECT_EQ(choose_loop_placement(crowded, crowded.proxies[0], 32).poll_mode, PollMode::kOff);
}

TEST(LoopPlacementTest, ProxiesOfOtherHostsDoNotCount) {
  Config config = make_local_config(40);
  config.proxies[0].address = "192.0.2.1:1";
  const LoopPlacement placement = choose_loop_placement(config, config.proxies[0], 4);
  EXPECT_EQ(placement.poll_mode, PollMode::kAuto);
  EXPECT_EQ(placement.pool_index, std::nullopt);
}

}  // namespace
}  // namespace cidrel
