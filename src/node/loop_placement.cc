#include "node/loop_placement.h"

#include <algorithm>

#include "config/address.h"

namespace cidrel {
namespace {

// A smaller pool would limit the proxies' throughput more than sleeping costs them.
constexpr size_t kMinPooledCoreCount = 8;
// With more, one round of turns is longer than a wake-up.
constexpr size_t kMaxProxiesPerPooledCore = 6;

}  // namespace

// Proxies that share a host reserve cores only if all of them can. Otherwise a few would hold most
// of the cores while barely using them.
LoopPlacement choose_loop_placement(const Config& config, const NodeConfig& node,
                                    size_t core_count) {
  if (config.network.poll_mode != PollMode::kAuto || node.client_address.empty()) {
    return {config.network.poll_mode};
  }
  const auto is_local = [&](const NodeConfig& other) {
    return parse_host_port(other.address)->host == parse_host_port(node.address)->host;
  };
  const size_t replica_count = std::ranges::count_if(config.replicas, is_local);
  // A leader also polls on its execution and sender threads.
  const size_t replica_thread_count = replica_count + (replica_count > 0 ? 3 : 0);
  const size_t proxy_count = std::ranges::count_if(config.proxies, is_local);
  const size_t thread_count = replica_thread_count + proxy_count;
  if (thread_count <= core_count * 5 / 8) return {PollMode::kAuto};

  const size_t pool_size =
      std::max(core_count * 9 / 16, replica_thread_count) - replica_thread_count;
  if (pool_size >= kMinPooledCoreCount && proxy_count <= pool_size * kMaxProxiesPerPooledCore) {
    const auto own_entry = std::ranges::find(config.proxies, node.name, &NodeConfig::name);
    const size_t local_index = std::count_if(config.proxies.begin(), own_entry, is_local);
    return {PollMode::kAuto, local_index % pool_size};
  }
  return {thread_count <= core_count ? PollMode::kShared : PollMode::kOff};
}

}  // namespace cidrel
