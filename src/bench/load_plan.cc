#include "bench/load_plan.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace cidrel::bench {

std::vector<uint16_t> assign_proxies(size_t count, size_t proxy_count, double hot_share) {
  std::vector<double> weights(proxy_count, 1);
  for (size_t proxy = 1; proxy < proxy_count; ++proxy) {
    weights[proxy] += static_cast<double>(proxy) / static_cast<double>(proxy_count - 1);
  }
  if (hot_share > 0 && proxy_count > 1) {
    weights[0] = std::reduce(weights.begin() + 1, weights.end()) * hot_share / (1 - hot_share);
  }
  std::partial_sum(weights.begin(), weights.end(), weights.begin());
  // Multiples of the golden ratio spread evenly, also when each worker takes every nth.
  std::vector<uint16_t> proxies(count);
  for (size_t index = 0; index < count; ++index) {
    const double fraction = std::fmod(static_cast<double>(index) * std::numbers::phi, 1.0);
    proxies[index] = std::ranges::lower_bound(weights, fraction * weights.back()) - weights.begin();
  }
  return proxies;
}

WorkerShare compute_worker_share(const LoadPlan& plan, size_t worker_index) {
  WorkerShare share{.first_connection_id =
                        (uint64_t{plan.phase} << 48) + (uint64_t{worker_index} << 32)};
  const size_t proxy_count = plan.endpoints.servers.size();
  const size_t dedicated_count = plan.dedicated_proxy_count;
  const size_t connections_per_proxy = plan.connection_count / proxy_count;
  if (worker_index < dedicated_count) {
    share.rate_share = 1 / static_cast<double>(proxy_count);
    share.active_count = connections_per_proxy;
    share.proxies.assign(connections_per_proxy, static_cast<uint16_t>(worker_index));
    return share;
  }
  const size_t worker_count = plan.worker_count - dedicated_count;
  const size_t active_count = plan.connection_count - dedicated_count * connections_per_proxy;
  share.rate_share = static_cast<double>(proxy_count - dedicated_count) /
                     static_cast<double>(proxy_count * worker_count);
  const std::vector<uint16_t> proxies =
      assign_proxies(active_count + plan.idle_connection_count, proxy_count - dedicated_count,
                     plan.hot_proxy_share);
  for (size_t index = worker_index - dedicated_count; index < proxies.size();
       index += worker_count) {
    share.proxies.push_back(static_cast<uint16_t>(dedicated_count + proxies[index]));
    share.active_count += index < active_count ? 1 : 0;
  }
  return share;
}

}  // namespace cidrel::bench
