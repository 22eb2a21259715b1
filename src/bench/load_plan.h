#pragma once

#include <vector>

#include "base/time.h"
#include "bench/endpoints.h"
#include "bench/workload.h"

namespace cidrel {
class StateMachine;
struct Config;
}  // namespace cidrel

namespace cidrel::bench {

enum class LoadProtocol : uint8_t { kResp, kEtcd, kBatches, kQuorumFloor };

struct RateStep {
  Duration duration{};
  double rate = 0;    // Commands per second. 0: closed loop.
  std::string label;  // The scheduled actions that begin the step, if any.
};

// One phase of load, with connections of its own.
struct LoadPlan {
  Endpoints endpoints;
  LoadProtocol protocol = LoadProtocol::kResp;
  // For LoadProtocol::kBatches.
  const Config* config = nullptr;
  const StateMachine* state_machine = nullptr;

  std::vector<RateStep> steps;
  // Sends the preload's credits in place of the workload, and ends after the last.
  bool is_preload = false;

  WorkloadOptions workload;
  FundedBitmap funded;
  uint64_t run_seed = 0;
  uint32_t phase = 0;  // Unique in the run.

  size_t worker_count = 1;
  size_t connection_count = 1;
  size_t idle_connection_count = 0;
  // Each arrival is a burst of this many commands on one connection. A closed loop keeps one burst
  // for each connection in flight.
  size_t pipeline_depth = 1;
  double hot_proxy_share = 0;
  // Each of the first proxies has one of the first workers to itself, and the mean load of a proxy.
  size_t dedicated_proxy_count = 0;
  bool spins = false;  // Polls instead of sleeping, which saves a wake-up on each send and reply.
  bool reserves_cores = false;
  Duration client_timeout = 10s;
  // Unless 0, an attempt that is unanswered after 1 to 10 times this delay is repeated through
  // another proxy, and stays in flight. The first result counts.
  Duration min_early_retry_delay{};
  bool tolerates_unavailability = false;
};

// One worker's part of a LoadPlan.
struct WorkerShare {
  double rate_share = 0;
  std::vector<uint16_t> proxies;  // Of each connection, the active ones first.
  size_t active_count = 0;
  uint64_t first_connection_id = 0;  // The next 2^32 IDs are the worker's.
};

WorkerShare compute_worker_share(const LoadPlan& plan, size_t worker_index);

// Returns the proxy of each of `count` connections. Traffic follows the connections: the last proxy
// has twice as many as the first, unless the first is to have `hot_share` of all.
std::vector<uint16_t> assign_proxies(size_t count, size_t proxy_count, double hot_share);

}  // namespace cidrel::bench
