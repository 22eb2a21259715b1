#include "bench/profiles.h"

#include <map>

#include "bench/process.h"
#include "os/threads.h"

namespace cidrel::bench {
namespace {

using ProfileFunction = void (*)(BenchOptions&);

void add_many_proxies(BenchOptions& options) { options.proxy_count = 40; }
void add_zones(BenchOptions& options) { options.zone_round_trip_us = 400; }

void use_pipelined_writes(BenchOptions& options) {
  options.connection_count = 512;
  options.pipeline_depth = 32;
  options.workload.balance_share = 0;
  options.workload.retry_share = 0;
}

void use_customer_load(BenchOptions& options) {
  add_many_proxies(options);
  add_zones(options);
  options.early_retry_ms = 150;
  options.workload.aged_retry_share = 0.001;
}

void use_customer_faults(BenchOptions& options, std::vector<std::string> faults) {
  use_customer_load(options);
  options.faults = std::move(faults);
}

// A few pipelined connections need few proxies, and a wake-up is nothing next to their latency.
// Polling processes would only take cores from the replicas (journal/execution-cost.md).
void use_saturating_writes(BenchOptions& options) {
  use_pipelined_writes(options);
  options.proxy_count = 4;
  options.worker_count = 4;
  options.wait_mode = "sleep";
}

void use_leader_fault(BenchOptions& options, const std::string& fault) {
  options.faults = {fault};
  options.duration_seconds = 20;
}

// All nodes and the generator share the machine, so the load follows its size.
void use_demo_load(BenchOptions& options) {
  constexpr size_t kCoresForPeak = 32;
  use_leader_fault(options, "kill-leader");
  options.duration_seconds = 10;
  options.tolerates_lag = true;
  if (const size_t core_count = count_available_cores(); core_count < kCoresForPeak) {
    options.rate = 1'000 * static_cast<double>(core_count);
    options.connection_count = 50 * core_count;
    options.wait_mode = "sleep";
  }
}

const std::map<std::string, ProfileFunction>& get_profiles() {
  // clang-format off
  static const std::map<std::string, ProfileFunction> profiles = {
      {"peak", [](BenchOptions&) {}},
      {"light", [](BenchOptions& options) {
         options.rate = 10'000;
         options.connection_count = 100;
         options.proxy_count = 2;
       }},
      {"proxies", add_many_proxies},
      {"zones", add_zones},
      {"customer", use_customer_load},
      {"authorization", [](BenchOptions& options) {
         use_customer_load(options);
         options.workload.uses_authorizations = true;
       }},
      {"dedicated", [](BenchOptions& options) {
         use_customer_load(options);
         options.dedicated_proxy_count = 3;
       }},
      {"shared-connections", [](BenchOptions& options) {
         add_zones(options);
         options.connection_count = 200;
       }},
      // The proxy serves only the check.
      {"batch-rate", [](BenchOptions& options) {
         options.target = "replicas";
         options.connection_count = 40;
         options.proxy_count = 1;
         options.duration_seconds = 20;
       }},
      {"throughput", [](BenchOptions& options) {
         use_saturating_writes(options);
         options.rate = 1'000'000;
         options.duration_seconds = 20;
       }},
      {"late", [](BenchOptions& options) { use_customer_faults(options, {"skew", "spikes"}); }},
      {"late-skew", [](BenchOptions& options) { use_customer_faults(options, {"skew"}); }},
      {"late-spikes", [](BenchOptions& options) { use_customer_faults(options, {"spikes"}); }},
      {"late-batches", [](BenchOptions& options) {
         use_customer_load(options);
         options.settings = {"enable_faults=true", "ordering=deadline", "protocol.injected_late_percent=5"};
       }},
      {"lossy", [](BenchOptions& options) { use_customer_faults(options, {"loss"}); }},
      {"zone-down", [](BenchOptions& options) { use_customer_faults(options, {"kill-followers"}); }},
      {"zone-return", [](BenchOptions& options) {
         use_customer_faults(options, {"zone-return"});
         options.duration_seconds = 40;
       }},
      {"stranded-leader", [](BenchOptions& options) {
         use_customer_load(options);
         options.duration_seconds = 40;
         options.schedule = {"15%:strand-leader", "27.5%:heal", "65%:kill-leader", "77.5%:restart"};
         options.tolerates_unavailability = true;
       }},
      {"failover", [](BenchOptions& options) { use_leader_fault(options, "kill-leader"); }},
      {"failover-pause", [](BenchOptions& options) { use_leader_fault(options, "pause-leader"); }},
      {"failover-cut", [](BenchOptions& options) { use_leader_fault(options, "cut-leader"); }},
      {"handover", [](BenchOptions& options) { use_leader_fault(options, "stop-leader"); }},
      {"handover-transfer", [](BenchOptions& options) {
         use_leader_fault(options, "transfer-leader");
       }},
      {"overload", [](BenchOptions& options) {
         use_saturating_writes(options);
         options.overload_factor = 2;
         options.early_retry_ms = 150;
         options.duration_seconds = 15;
         options.tolerates_unavailability = true;
       }},
      {"balance-reads", [](BenchOptions& options) {
         options.workload.balance_share = 1;
         options.workload.retry_share = 0;
         options.workload.preload_count = 1'000'000;
       }},
      {"request-get", [](BenchOptions& options) {
         options.workload.balance_share = 0;
         options.workload.request_get_share = 0.9;
       }},
      {"retries", [](BenchOptions& options) {
         options.workload.balance_share = 0;
         options.workload.retry_share = 0.9;
       }},
      {"oldest-retries", [](BenchOptions& options) {
         options.workload.preload_count = 8'000'000;
         options.workload.oldest_retry_share = 10'000 / options.rate;
       }},
      {"large-payloads", [](BenchOptions& options) {
         options.rate = 1'000;
         options.connection_count = 100;
         options.duration_seconds = 20;
         options.workload = {.balance_share = 0, .retry_share = 0, .append_share = 1,
                             .command_bytes = 65'536};
       }},
      {"deep-pipelines", [](BenchOptions& options) {
         use_pipelined_writes(options);
         options.connection_count = 32;
         options.pipeline_depth = 1'000;
       }},
      {"mixed-pipelines", [](BenchOptions& options) {
         options.connection_count = 32;
         options.pipeline_depth = 1'000;
       }},
      {"settlement", [](BenchOptions& options) { options.workload.charges_fees = true; }},
      {"hot-account", [](BenchOptions& options) { options.workload.account_count = 1; }},
      {"hot-proxy", [](BenchOptions& options) { options.hot_proxy_share = 0.7; }},
      {"idle-connections", [](BenchOptions& options) { options.idle_connection_count = 80'000; }},
      {"log-read", [](BenchOptions& options) {
         options.duration_seconds = 20;
         options.measures_log_read = true;
       }},
      // A gRPC client multiplexes its calls over a few connections.
      {"multiplexed", [](BenchOptions& options) {
         options.rate = 10'000;
         options.connection_count = 32;
       }},
      {"demo", use_demo_load},
      {"soak", [](BenchOptions& options) {
         options.duration_seconds = 1'800;
         options.settings = {"log.retention_bytes=1500000000", "dedup.retention_commands=10000000"};
         // Otherwise new accounts would enlarge the state throughout the run.
         options.workload.preload_count = options.workload.account_count;
       }},
  };
  // clang-format on
  return profiles;
}

}  // namespace

std::vector<std::string> list_profile_names() {
  std::vector<std::string> names;
  for (const auto& [name, function] : get_profiles()) names.push_back(name);
  return names;
}

Result<BenchOptions> get_profile(const std::string& name) {
  const auto profile = get_profiles().find(name.empty() ? "peak" : name);
  if (profile == get_profiles().end()) {
    return make_error("unknown profile {}; expected one of {}", name,
                      fmt::join(list_profile_names(), ", "));
  }
  BenchOptions options{.profile = name};
  profile->second(options);
  return options;
}

}  // namespace cidrel::bench
