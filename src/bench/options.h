#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace cidrel::bench {

// Commands per second, where the size of a closed-loop run has to be estimated.
inline constexpr double kAssumedClosedLoopRate = 2e6;

// Shares are fractions of all commands. The remainder are ledger writes.
struct WorkloadOptions {
  uint64_t account_count = 10'000'000;
  double zipf_exponent = 0.99;
  double merchant_share = 0.2;
  double balance_share = 0.2;
  double request_get_share = 0;
  double retry_share = 0.005;
  double oldest_retry_share = 0;  // Retries of the preloaded credits.
  double append_share = 0;
  double aged_retry_share = 0;       // Of the writes: each is sent again within kMaxRetryAge.
  bool charges_fees = false;         // Each capture is a transaction that also charges a fee.
  bool uses_authorizations = false;  // Each hold is a transaction with a counter and an expiry.
  double back_office_share = 0;      // Account rules, forced debits, expiry, and the rarer reads.
  uint64_t command_bytes = 200;    // The sum of the arguments' sizes, or the payload of LOG.APPEND.
  uint64_t max_command_bytes = 0;  // If set, sizes are log-uniform from `command_bytes` to this.
  bool has_binary_payloads = false;  // Memos and appended data are incompressible.
  uint64_t preload_count = 0;  // Credits sent before the measurement, to the accounts in turn.
};

// How to reach an existing cluster.
struct ClientOptions {
  std::string config_path;
  std::vector<std::string> addresses;  // Instead of the file's proxies.
  std::string user;
  std::string password_file;
  std::string tls_ca_file;  // Enables TLS.
  std::string tls_certificate_file;
  std::string tls_key_file;
};

// The defaults are the `peak` profile.
struct BenchOptions {
  std::string profile;
  std::string target = "cidrel";  // Or "replicas", "floor", "quorum-floor" or "etcd".
  ClientOptions client;

  // The local cluster, which is started if `client` names none.
  uint64_t replica_count = 5;
  uint64_t proxy_count = 0;            // 0: by the number of cores.
  uint64_t dedicated_proxy_count = 0;  // See LoadPlan.
  uint64_t base_port = 7400;
  std::string durability = "disk";
  std::string data_directory = "/var/tmp";
  std::vector<std::string> settings;
  bool keeps_data = false;

  std::vector<std::string> faults;
  uint64_t zone_round_trip_us = 0;
  std::string fault_command;
  std::vector<std::string> schedule;  // TIME:ACTION.

  double rate = 300'000;  // 0: closed loop.
  double duration_seconds = 60;
  double warmup_seconds = 2;
  double overload_factor = 0;  // The middle third runs at this multiple of the measured capacity.
  uint64_t connection_count = 20'000;
  uint64_t idle_connection_count = 0;
  uint64_t pipeline_depth = 1;
  double hot_proxy_share = 0;
  uint64_t worker_count = 0;  // 0: by the rate and the number of cores.
  std::string wait_mode = "auto";
  bool shares_cores = false;  // Spinning workers reserve no cores.
  double client_timeout_seconds = 10;
  uint64_t early_retry_ms = 0;  // See LoadPlan.
  uint64_t seed = 0;            // 0: random.
  WorkloadOptions workload;

  std::string check_mode = "auto";
  std::vector<std::string> check_addresses;  // The checker's proxies. Empty: those of the load.
  bool allows_other_clients = false;
  uint64_t dedup_retention_commands = 0;
  bool tolerates_unavailability = false;
  bool tolerates_lag = false;
  bool measures_log_read = false;

  std::string json_path;
  std::string history_path;
  std::string log_path;
  bool is_quiet = false;

  bool targets_cluster() const { return target == "cidrel" || target == "replicas"; }
  bool has_node_access() const {
    return targets_cluster() && (!client.config_path.empty() || client.addresses.empty());
  }
  bool has_fault(std::string_view fault) const;
};

// Replaces the values that stand for "automatic" by ones that suit this machine.
Status resolve_defaults(BenchOptions& options);
// Checks the combinations that the range of each option cannot exclude.
Status validate_options(const BenchOptions& options);

}  // namespace cidrel::bench
