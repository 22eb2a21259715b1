#include "bench/bench.h"
#include "bench/profiles.h"
#include "bench/quorum_floor.h"
#include "bench/schedule.h"
#include "cli/client_options.h"

namespace cidrel {
namespace {

using bench::BenchOptions;
using bench::WorkloadOptions;

// Collects options whose defaults depend on the profile, and applies them on top of it.
class ProfileOverrides {
 public:
  explicit ProfileOverrides(CliCommand command) : command_(command) {}

  template <typename Owner, typename Value>
  CommandOption add_option(const std::string& name, Value Owner::* member,
                           const std::string& description) {
    constexpr bool kIsList = std::is_same_v<Value, std::vector<std::string>>;
    constexpr bool kIsFlag = std::is_same_v<Value, bool>;
    auto given =
        std::make_shared<std::conditional_t<kIsList || kIsFlag, Value, std::optional<Value>>>();
    setters_.emplace_back([given, member](BenchOptions& options) {
      Value& value = std::get<Owner&>(std::tie(options, options.workload)).*member;
      if constexpr (kIsList) {
        value.insert(value.end(), given->begin(), given->end());
      } else if constexpr (kIsFlag) {
        value = value || *given;
      } else {
        value = given->value_or(value);
      }
    });
    return command_.add_option(name, given.get(), description);
  }

  void apply(BenchOptions& options) const {
    for (const auto& setter : setters_) setter(options);
  }

 private:
  CliCommand command_;
  std::vector<std::function<void(BenchOptions&)>> setters_;
};

void add_cluster_options(ProfileOverrides& overrides) {
  overrides
      .add_option("--target", &BenchOptions::target,
                  "`replicas` sends batches without proxies; `floor` servers do no work; "
                  "`quorum-floor` servers only write")
      .restrict_to_choices({"cidrel", "replicas", "floor", "quorum-floor", "etcd"});
  overrides.add_option("--replicas", &BenchOptions::replica_count, "Local replicas")
      .restrict_to_range(1, 7);
  overrides.add_option("--proxies", &BenchOptions::proxy_count, "Local proxies")
      .restrict_to_range(1, 1000);
  overrides.add_option("--base-port", &BenchOptions::base_port, "The local cluster's first port");
  overrides.add_option("--durability", &BenchOptions::durability, "Of the local cluster")
      .restrict_to_choices({"disk", "memory"});
  overrides.add_option("--data-dir", &BenchOptions::data_directory,
                       "The parent of the local cluster's directory (default /var/tmp)");
  overrides.add_option("--set", &BenchOptions::settings, "KEY=VALUE for the local cluster");
  overrides.add_option("--keep-data", &BenchOptions::keeps_data, "Keep the local cluster's files");
  overrides.add_option("--fault", &BenchOptions::faults, "Add a fault; repeatable")
      .restrict_to_choices(bench::list_fault_names());
  overrides.add_option(
      "--at", &BenchOptions::schedule,
      "SECONDS:ACTION or PERCENT%:ACTION, such as 5:rate=1000 or 50%:kill-leader; repeatable");
  overrides.add_option("--zone-rtt-us", &BenchOptions::zone_round_trip_us,
                       "Round trip injected between zones");
  overrides.add_option("--fault-command", &BenchOptions::fault_command,
                       "A shell command that runs in the middle of the measurement");
}

void add_load_options(ProfileOverrides& overrides) {
  overrides.add_option("--rate", &BenchOptions::rate, "Commands per second; 0 is a closed loop")
      .restrict_to_range(0, 1e9);
  overrides.add_option("--duration", &BenchOptions::duration_seconds, "Measured seconds")
      .restrict_to_range(0.1, 1e6);
  overrides.add_option("--warmup", &BenchOptions::warmup_seconds, "Seconds before those")
      .restrict_to_range(0, 1e6);
  overrides.add_option("--connections", &BenchOptions::connection_count, "Active connections")
      .restrict_to_range(1, 1e7);
  overrides
      .add_option("--idle-connections", &BenchOptions::idle_connection_count, "Further connections")
      .restrict_to_range(0, 1e7);
  overrides.add_option("--pipeline", &BenchOptions::pipeline_depth, "Commands in each burst")
      .restrict_to_range(1, 1e5);
  overrides
      .add_option("--hot-proxy-share", &BenchOptions::hot_proxy_share,
                  "The first proxy's share of the connections")
      .restrict_to_range(0, 0.99);
  overrides.add_option("--workers", &BenchOptions::worker_count, "Generator processes")
      .restrict_to_range(1, 1000);
  overrides.add_option("--wait", &BenchOptions::wait_mode, "What an idle worker does")
      .restrict_to_choices({"auto", "spin", "sleep"});
  overrides.add_option("--share-cores", &BenchOptions::shares_cores,
                       "Reserve no cores for spinning workers");
  overrides
      .add_option("--client-timeout", &BenchOptions::client_timeout_seconds,
                  "Seconds before an unanswered connection is closed")
      .restrict_to_range(0.01, 1e6);
  overrides
      .add_option("--early-retry-ms", &BenchOptions::early_retry_ms,
                  "Repeat an unanswered attempt after 1 to 10 times this delay; 0: never")
      .restrict_to_range(0, 1e6);
  overrides.add_option("--seed", &BenchOptions::seed,
                       "Determines the IDs, so one cluster needs a new one for each run");
}

void add_workload_options(ProfileOverrides& overrides) {
  overrides.add_option("--accounts", &WorkloadOptions::account_count, "Customer accounts")
      .restrict_to_range(1, 4e9);
  overrides.add_option("--preload", &WorkloadOptions::preload_count, "Credits before the run");
  overrides.add_option("--command-bytes", &WorkloadOptions::command_bytes, "The size of a write")
      .restrict_to_range(0, 65536);
  overrides
      .add_option("--max-command-bytes", &WorkloadOptions::max_command_bytes,
                  "Vary the size of writes from --command-bytes to this")
      .restrict_to_range(0, 65536);
  overrides.add_option("--binary-payloads", &WorkloadOptions::has_binary_payloads,
                       "Make memos and appended data incompressible");
  for (const auto& [name, member, description] :
       {std::tuple{"--balance-share", &WorkloadOptions::balance_share, "LEDGER.BALANCE"},
        {"--request-get-share", &WorkloadOptions::request_get_share, "REQUEST.GET"},
        {"--retry-share", &WorkloadOptions::retry_share, "retries through another proxy"},
        {"--oldest-retry-share", &WorkloadOptions::oldest_retry_share, "retries of the preload"},
        {"--aged-retry-share", &WorkloadOptions::aged_retry_share,
         "writes that are sent again within 30 s"},
        {"--back-office-share", &WorkloadOptions::back_office_share,
         "account changes, forced debits, hold expiry and the rarer reads"},
        {"--append-share", &WorkloadOptions::append_share, "LOG.APPEND"}}) {
    overrides.add_option(name, member, fmt::format("The share of {}", description))
        .restrict_to_range(0, 1);
  }
}

void add_result_options(ProfileOverrides& overrides) {
  overrides.add_option("--check", &BenchOptions::check_mode, "When replies are checked")
      .restrict_to_choices({"auto", "after", "stream", "off"});
  overrides.add_option("--check-address", &BenchOptions::check_addresses,
                       "Read the log through this proxy, not those of the load; repeatable");
  overrides.add_option("--allow-other-clients", &BenchOptions::allows_other_clients,
                       "Accept log entries that this run did not send");
  overrides.add_option("--dedup-retention", &BenchOptions::dedup_retention_commands,
                       "The cluster's dedup.retention_commands, without --config");
  overrides.add_option("--tolerate-unavailability", &BenchOptions::tolerates_unavailability,
                       "Fail only on a violation");
  overrides.add_option("--tolerate-lag", &BenchOptions::tolerates_lag,
                       "Do not fail if the generator falls behind");
  overrides.add_option("--json", &BenchOptions::json_path, "Write the result to this file");
  overrides.add_option("--history", &BenchOptions::history_path,
                       "Write every attempt to this file");
  overrides.add_option("--save-log", &BenchOptions::log_path, "Write the run's log to this file");
  overrides.add_option("--quiet", &BenchOptions::is_quiet, "Print no progress");
}

void register_quorum_floor_command(CliCommand& root) {
  CliCommand command =
      root.add_subcommand("quorum-floor", "Run one server for `bench --target quorum-floor`");
  auto options = std::make_shared<bench::QuorumFloorOptions>();
  command.add_option("--listen", &options->listen_address,
                     "HOST:PORT; clients are not authenticated");
  command.add_option("--data-dir", &options->data_directory, "A directory on the measured disk");
  command.add_option("--durability", &options->durability, "`memory` answers without writing")
      .restrict_to_choices({"disk", "memory"});
  command.add_option("--wait", &options->wait_mode, "What the server does between arrivals")
      .restrict_to_choices({"spin", "sleep"});
  command.set_action([options] { return bench::run_quorum_floor_server(*options); });
}

}  // namespace

void register_bench_command(CliCommand& root, const CliContext& context) {
  CliCommand command =
      root.add_subcommand("bench", "Generate load, measure latency and check every reply");
  auto profile = std::make_shared<std::string>();
  auto client = std::make_shared<bench::ClientOptions>();
  auto overrides = std::make_shared<ProfileOverrides>(command);
  command
      .add_option("--profile", profile.get(),
                  "Sets the defaults. Without --config or --address, starts a local cluster")
      .restrict_to_choices(bench::list_profile_names());
  add_client_options(command, *client);
  add_cluster_options(*overrides);
  add_load_options(*overrides);
  add_workload_options(*overrides);
  add_result_options(*overrides);
  command.set_action(
      [profile, client, overrides, &state_machine = context.state_machine]() -> Status {
        CIDREL_ASSIGN_OR_RETURN(BenchOptions options, bench::get_profile(*profile));
        options.client = *client;
        overrides->apply(options);
        return bench::run_benchmark(options, state_machine);
      });
  register_quorum_floor_command(root);
}

}  // namespace cidrel
