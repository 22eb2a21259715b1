#include "bench/options.h"

#include <algorithm>
#include <cmath>

#include "bench/process.h"
#include "os/descriptor.h"
#include "os/entropy.h"
#include "os/threads.h"

namespace cidrel::bench {
namespace {

// At these rates a worker is about half busy. Sleeping costs it a timer and a wake-up per command.
constexpr double kRatePerSpinningWorker = 37'500;
constexpr double kRatePerSleepingWorker = 15'000;
constexpr double kRatePerPipeliningWorker = 200'000;
constexpr size_t kMinCoresToSpin = 8;
constexpr size_t kReservedDescriptors = 64;
// A longer history is checked during the run, in bounded memory.
constexpr double kMaxDeferredCommands = 50e6;

size_t choose_worker_count(const BenchOptions& options, size_t core_count) {
  const size_t max_count = std::max<size_t>(core_count / 4, 1);
  if (options.rate == 0 || options.overload_factor > 0) return max_count;
  double worker_rate =
      options.wait_mode == "spin" ? kRatePerSpinningWorker : kRatePerSleepingWorker;
  if (options.pipeline_depth > 1) worker_rate = kRatePerPipeliningWorker;
  return std::min(static_cast<size_t>(std::ceil(options.rate / worker_rate)), max_count);
}

}  // namespace

bool BenchOptions::has_fault(std::string_view fault) const {
  return std::ranges::count(faults, fault) > 0;
}

Status resolve_defaults(BenchOptions& options) {
  const size_t core_count = count_available_cores();
  const size_t total_connections = options.connection_count + options.idle_connection_count;
  const size_t descriptor_budget =
      std::max(raise_open_file_limit(), 2 * kReservedDescriptors) - kReservedDescriptors;
  const size_t min_process_count = (total_connections + descriptor_budget - 1) / descriptor_budget;

  // JSON readers keep 53 bits of a number.
  if (options.seed == 0) options.seed = 1 + (generate_random_integer() >> 11);
  if (options.wait_mode == "auto")
    options.wait_mode = core_count >= kMinCoresToSpin ? "spin" : "sleep";
  if (options.proxy_count == 0) {
    // The most loaded proxy has 4/3 of the mean number of connections.
    options.proxy_count = std::max(std::clamp<size_t>(core_count / 4, 3, 16),
                                   total_connections * 4 / 3 / descriptor_budget + 1);
  }
  if (options.worker_count == 0) {
    options.worker_count =
        std::min(std::max(choose_worker_count(options, core_count), min_process_count),
                 options.connection_count);
  }
  if (!options.targets_cluster()) options.check_mode = "off";
  if (options.check_mode == "auto") {
    const double rate = options.rate > 0 ? options.rate : kAssumedClosedLoopRate;
    options.check_mode =
        rate * options.duration_seconds > kMaxDeferredCommands ? "stream" : "after";
  }

  if (options.worker_count > options.connection_count || options.worker_count < min_process_count) {
    return make_error(
        "--workers {} does not fit {} active and {} idle connections: each worker needs an active "
        "one, and can open {}",
        options.worker_count, options.connection_count, options.idle_connection_count,
        descriptor_budget);
  }
  if (options.dedicated_proxy_count > 0 &&
      (options.proxy_count <= options.dedicated_proxy_count ||
       options.connection_count < options.proxy_count * options.worker_count)) {
    return make_error(
        "the profile {} needs more than {} proxies, and {} connections for each; got {} proxies "
        "and {} connections",
        options.profile, options.dedicated_proxy_count, options.worker_count, options.proxy_count,
        options.connection_count);
  }
  return {};
}

Status validate_options(const BenchOptions& options) {
  const WorkloadOptions& workload = options.workload;
  const double share_sum = workload.balance_share + workload.request_get_share +
                           workload.retry_share + workload.oldest_retry_share +
                           workload.append_share + workload.back_office_share;
  if (share_sum > 1 + 1e-9) {
    return make_error("the shares of the workload add up to {:g}; expected at most 1", share_sum);
  }
  if (workload.oldest_retry_share > 0 && workload.preload_count == 0) {
    return make_error("--oldest-retry-share requires --preload");
  }
  if (workload.max_command_bytes != 0 && workload.max_command_bytes < workload.command_bytes) {
    return make_error("--max-command-bytes {} is below --command-bytes {}",
                      workload.max_command_bytes, workload.command_bytes);
  }
  const bool has_config = !options.client.config_path.empty();
  const bool has_addresses = !options.client.addresses.empty();
  if (options.target == "etcd" && !has_addresses) {
    return make_error("--target etcd requires --address");
  }
  if (options.targets_cluster() && options.profile.empty() && !has_config && !has_addresses) {
    return make_error("expected --profile to start a local cluster, or --config or --address");
  }
  const bool has_nodes = options.has_node_access();
  if (!has_nodes && (!options.faults.empty() || options.zone_round_trip_us > 0)) {
    return make_error("faults and zones require a local cluster or --config");
  }
  if ((has_config || has_addresses) && !options.settings.empty()) {
    return make_error("the settings {} apply only to a local cluster",
                      fmt::join(options.settings, ", "));
  }
  if (options.target == "replicas" &&
      (!has_nodes || options.pipeline_depth > 1 || options.zone_round_trip_us > 0)) {
    return make_error(
        "--target replicas requires a local cluster or --config, and excludes --pipeline and "
        "--zone-rtt-us");
  }
  if (options.dedicated_proxy_count > 0 && options.target != "cidrel") {
    return make_error("the profile {} requires --target cidrel", options.profile);
  }
  const bool is_checked = options.targets_cluster() && options.check_mode != "off";
  if (!is_checked && (!options.history_path.empty() || !options.log_path.empty())) {
    return make_error("--history and --save-log require --target cidrel and a check");
  }
  return {};
}

}  // namespace cidrel::bench
