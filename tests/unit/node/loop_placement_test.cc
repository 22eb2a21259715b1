#include "node/loop_placement.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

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
  EXPECT_FALSE(choose_core_pool(config, config.proxies[7], 32));
  EXPECT_TRUE(choose_core_pool(config, config.proxies[7], 16));
}

TEST(LoopPlacementTest, ManyProxiesShareAPoolAndReplicasDoNot) {
  const Config config = make_local_config(40);
  EXPECT_THAT(choose_core_pool(config, config.proxies[17], 32),
              testing::Optional(testing::FieldsAre(17, 40, 5)));
  EXPECT_FALSE(choose_core_pool(config, config.replicas[0], 32));
}

TEST(LoopPlacementTest, ProxiesOfOtherHostsDoNotCount) {
  Config config = make_local_config(40);
  config.proxies[0].address = "192.0.2.1:1";
  EXPECT_FALSE(choose_core_pool(config, config.proxies[0], 4));
  EXPECT_THAT(choose_core_pool(config, config.proxies[17], 32),
              testing::Optional(testing::FieldsAre(16, 39, 5)));
}

}  // namespace
}  // namespace cidrel
