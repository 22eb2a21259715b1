#include "node/loop_placement.h"

#include <algorithm>
#include <set>

#include "net/core_reservation.h"
#include "net/datagram_io.h"

namespace cidrel {
namespace {

// Ordering, execution, datagrams and background work.
constexpr size_t kCoresPerReplica = 4;

std::string_view get_host(const NodeConfig& node) {
  return std::string_view(node.address).substr(0, node.address.rfind(':'));
}

}  // namespace

size_t count_local_nodes(std::span<const NodeConfig> nodes, const NodeConfig& node) {
  return std::ranges::count(nodes, get_host(node), get_host);
}

IoThreadLimits choose_io_thread_limits(const Config& config, const NodeConfig& node) {
  std::set<std::string_view> zones;
  for (const NodeConfig& replica : config.replicas) {
    if (get_host(replica) == get_host(node)) zones.insert(replica.zone);
  }
  if (count_local_nodes(config.replicas, node) <= 1)
    return {kMaxIoThreadCount, kMaxIoThreadCount, kMaxIoThreadCount};
  return {.leader = kMaxIoThreadCount,
          .zone_relay = std::max<size_t>(kMaxIoThreadCount / zones.size(), 1)};
}

// Proxies that share a host reserve cores only if all of them can. Otherwise a few would hold most
// of the cores while barely using them.
std::optional<CorePool> choose_core_pool(const Config& config, const NodeConfig& node,
                                         size_t core_count) {
  if (config.network.poll_mode != PollMode::kAuto || node.client_address.empty()) {
    return std::nullopt;
  }
  const size_t replica_count = count_local_nodes(config.replicas, node);
  const size_t proxy_count = count_local_nodes(config.proxies, node);
  if (replica_count * kCoresPerReplica + proxy_count + kUnpolledCoreCount <= core_count)
    return std::nullopt;
  const auto own_entry = std::ranges::find(config.proxies, node.name, &NodeConfig::name);
  const size_t local_index = count_local_nodes({config.proxies.begin(), own_entry}, node);
  // A replica's background work and a follower's execution take most of a core.
  return CorePool{.member_index = local_index,
                  .member_count = proxy_count,
                  .background_core_count = replica_count};
}

}  // namespace cidrel
