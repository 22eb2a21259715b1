#include "bench/bench.h"

#include <fstream>

#include "base/metrics.h"
#include "bench/floor_server.h"
#include "bench/log_reader.h"
#include "bench/output_paths.h"
#include "bench/phase.h"
#include "bench/quorum_floor.h"
#include "bench/resource_monitor.h"
#include "bench/schedule.h"
#include "bench/scratch_cluster.h"
#include "bench/summary.h"
#include "clock/software_clock.h"
#include "os/threads.h"

namespace cidrel::bench {
namespace {

constexpr uint64_t kStreamingIdWindow = 10'000'000;
constexpr Duration kSampleInterval = 2s;

// Returns false if a stop was requested first.
bool sleep_until(MonotonicTime time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, time - read_monotonic_time(),
                                         [] { return false; });
  return !stop.stop_requested();
}

LoadProtocol get_load_protocol(std::string_view target) {
  if (target == "etcd") return LoadProtocol::kEtcd;
  if (target == "replicas") return LoadProtocol::kBatches;
  return target == "quorum-floor" ? LoadProtocol::kQuorumFloor : LoadProtocol::kResp;
}

Json convert_options_to_json(const BenchOptions& options) {
  return {{"profile", options.profile},
          {"target", options.target},
          {"seed", options.seed},
          {"rate", options.rate},
          {"duration_seconds", options.duration_seconds},
          {"warmup_seconds", options.warmup_seconds},
          {"connections", options.connection_count},
          {"idle_connections", options.idle_connection_count},
          {"pipeline", options.pipeline_depth},
          {"accounts", options.workload.account_count},
          {"command_bytes", options.workload.command_bytes},
          {"max_command_bytes", options.workload.max_command_bytes},
          {"aged_retry_share", options.workload.aged_retry_share},
          {"early_retry_ms", options.early_retry_ms},
          {"workers", options.worker_count},
          {"wait", options.wait_mode},
          {"check", options.check_mode},
          {"tls", !options.client.tls_ca_file.empty()},
          {"faults", options.faults},
          {"schedule", options.schedule},
          {"binary_payloads", options.workload.has_binary_payloads},
          {"share_cores", options.shares_cores},
          {"zone_round_trip_us", options.zone_round_trip_us},
          {"settings", options.settings},
          {"cores", count_available_cores()}};
}

class Benchmark {
 public:
  Benchmark(BenchOptions options, const StateMachine& state_machine)
      : options_(std::move(options)),
        state_machine_(state_machine),
        warmup_(convert_to_duration(options_.warmup_seconds)),
        duration_(convert_to_duration(options_.duration_seconds)) {}

  Status run() {
    Status status = run_phases();
    if (control_) {
      const Status clear_status = control_->clear_faults();
      if (status) status = clear_status;
    }
    if (status) {
      status = finish_run();
    } else {
      if (scratch_cluster_) scratch_cluster_->print_log_tails();
      if (verifier_) status = check::convert_to_status(verifier_->abort_check(status.get_error()));
    }
    CIDREL_RETURN_IF_ERROR(status);
    if (!options_.tolerates_lag && !options_.tolerates_unavailability &&
        result_["valid"] == false) {
      return make_error("the run is invalid: more than 1% of the commands left over 1 ms late");
    }
    return {};
  }

 private:
  Status run_phases() {
    CIDREL_ASSIGN_OR_RETURN(schedule_, build_schedule(options_));
    CIDREL_RETURN_IF_ERROR(prepare_output_files(options_));
    if (!options_.json_path.empty()) {
      json_file_.open(options_.json_path);
      if (!json_file_) return make_system_error(errno, "cannot write {}", options_.json_path);
    }
    result_["options"] = convert_options_to_json(options_);
    CIDREL_RETURN_IF_ERROR(start_servers());
    CIDREL_RETURN_IF_ERROR(prepare_plan());
    if (options_.check_mode != "off") CIDREL_RETURN_IF_ERROR(start_verifier());
    if (options_.workload.preload_count > 0) CIDREL_RETURN_IF_ERROR(run_preload());
    if (control_) CIDREL_RETURN_IF_ERROR(control_->inject_standing_faults(options_));
    plan_.steps = {{warmup_ + duration_, options_.rate}};
    if (!schedule_.empty()) plan_.steps = plan_rate_steps(options_, schedule_);
    if (options_.overload_factor > 0) CIDREL_RETURN_IF_ERROR(plan_overload());
    return run_measurement();
  }

  Status start_servers() {
    ClientOptions& client = options_.client;
    if (options_.target == "floor" && client.addresses.empty()) {
      floor_servers_.resize(options_.proxy_count);
      for (FloorServer& server : floor_servers_) {
        CIDREL_ASSIGN_OR_RETURN(server, start_floor_server(options_.wait_mode == "spin"));
        client.addresses.push_back(server.address);
      }
    } else if (options_.target == "quorum-floor" && client.addresses.empty()) {
      floor_servers_.resize(options_.replica_count);
      const QuorumFloorOptions server_options{.data_directory = options_.data_directory,
                                              .durability = options_.durability,
                                              .wait_mode = options_.wait_mode};
      for (FloorServer& server : floor_servers_) {
        CIDREL_ASSIGN_OR_RETURN(server, start_quorum_floor_server(server_options));
        client.addresses.push_back(server.address);
      }
    } else if (client.config_path.empty() && client.addresses.empty()) {
      print_progress(fmt::format("starting {} replicas and {} proxies", options_.replica_count,
                                 options_.proxy_count));
      CIDREL_ASSIGN_OR_RETURN(scratch_cluster_, ScratchCluster::start(options_));
      client.config_path = scratch_cluster_->get_config_path();
    }
    if (!client.config_path.empty()) {
      CIDREL_ASSIGN_OR_RETURN(control_, ClusterControl::create(client.config_path));
      const Config& config = control_->get_config();
      options_.dedup_retention_commands = control_->get_dedup_retention_commands();
      result_["options"]["replicas"] = config.replicas.size();
      result_["options"]["durability"] = config.durability == Durability::kDisk ? "disk" : "memory";
    }
    return {};
  }

  Status prepare_plan() {
    const size_t word_count = options_.workload.account_count / 64 + 1;
    funded_words_ = allocate_shared_array<std::atomic<uint64_t>>(word_count);
    plan_ = {.protocol = get_load_protocol(options_.target),
             .config = control_ ? &control_->get_config() : nullptr,
             .state_machine = &state_machine_,
             .workload = options_.workload,
             .funded = {funded_words_.get(), word_count},
             .run_seed = options_.seed,
             .worker_count = options_.worker_count + options_.dedicated_proxy_count,
             .connection_count = options_.connection_count,
             .idle_connection_count = options_.idle_connection_count,
             .pipeline_depth = options_.pipeline_depth,
             .hot_proxy_share = options_.hot_proxy_share,
             .dedicated_proxy_count = options_.dedicated_proxy_count,
             .spins = options_.wait_mode == "spin",
             .reserves_cores = options_.wait_mode == "spin" && !options_.shares_cores,
             .client_timeout = convert_to_duration(options_.client_timeout_seconds),
             .min_early_retry_delay = std::chrono::milliseconds(options_.early_retry_ms),
             .tolerates_unavailability = options_.tolerates_unavailability};
    CIDREL_ASSIGN_OR_RETURN(plan_.endpoints, resolve_endpoints(options_.client));
    if (plan_.endpoints.servers.size() <= plan_.dedicated_proxy_count) {
      return make_error("the profile {} needs more than {} proxies, got {}", options_.profile,
                        plan_.dedicated_proxy_count, plan_.endpoints.servers.size());
    }
    result_["options"]["proxies"] = plan_.endpoints.servers.size();
    return {};
  }

  Status start_verifier() {
    const bool streams = options_.check_mode == "stream";
    const check::CheckOptions check{.allows_other_clients = options_.allows_other_clients,
                                    .dedup_retention_commands = options_.dedup_retention_commands,
                                    .id_window = streams ? kStreamingIdWindow : 0};
    ClientOptions client = options_.client;
    if (!options_.check_addresses.empty()) client.addresses = options_.check_addresses;
    CIDREL_ASSIGN_OR_RETURN(const Endpoints endpoints, resolve_endpoints(client));
    CIDREL_ASSIGN_OR_RETURN(
        verifier_, Verifier::create(endpoints, {check, options_.history_path, options_.log_path}));
    return {};
  }

  Phase create_phase(const std::string& label, LoadPlan plan, Duration warmup) {
    plan.phase = ++phase_count_;
    return {options_.is_quiet ? "" : label, std::move(plan), warmup, verifier_.get(),
            options_.check_mode == "stream"};
  }

  Status run_preload() {
    LoadPlan plan = plan_;
    plan.is_preload = true;
    plan.dedicated_proxy_count = 0;
    if (plan.protocol == LoadProtocol::kBatches) plan.protocol = LoadProtocol::kResp;
    plan.steps = {{24h, 0}};
    plan.connection_count = 16 * plan.worker_count;
    plan.idle_connection_count = 0;
    plan.pipeline_depth = 64;
    return create_phase("preload", plan, 0s).run();
  }

  // Measures the capacity in a closed loop. The steps around the burst run well below it.
  Status plan_overload() {
    LoadPlan plan = plan_;
    plan.steps = {{warmup_ + duration_ / 5, 0}};
    Phase phase = create_phase("capacity", plan, warmup_);
    CIDREL_RETURN_IF_ERROR(phase.run());
    const double capacity = std::round(phase.get_statistics().compute_commit_rate());
    if (capacity == 0) return make_error("no command committed while measuring the capacity");
    result_["capacity"] = capacity;
    const double normal_rate =
        options_.rate > 0 ? std::min(options_.rate, capacity / 2) : capacity / 2;
    plan_.steps = {{warmup_ + duration_ / 3, normal_rate},
                   {duration_ / 3, options_.overload_factor * capacity},
                   {duration_ / 3, normal_rate}};
    return {};
  }

  Status run_measurement() {
    Phase phase = create_phase("run", plan_, warmup_);
    StageBreakdown stages((options_.rate > 0 ? options_.rate : kAssumedClosedLoopRate) *
                          convert_to_seconds(warmup_ + duration_));
    if (control_) control_->start_tracing(stages);
    std::optional<ResourceMonitor> monitor;
    MonotonicTime start_time;
    Result<MonotonicTime> fault_time = kNever;
    {
      std::jthread monitor_thread;
      std::jthread fault_thread;
      const auto handle_start = [&](MonotonicTime time, const std::vector<pid_t>& pids) {
        start_time = time;
        monitor.emplace(control_.get(), time);
        monitor->add_process("recorder", ::getpid());
        for (const pid_t pid : pids) monitor->add_process("generator", pid);
        for (const FloorServer& server : floor_servers_) {
          monitor->add_process("floor", server.process->get_pid());
        }
        monitor_thread = std::jthread(
            [&, time](const std::stop_token& stop) { sample_resources(*monitor, time, stop); });
        fault_thread = std::jthread([&, time](const std::stop_token& stop) {
          fault_time = inject_scheduled_faults(time + warmup_, stop);
        });
      };
      CIDREL_RETURN_IF_ERROR(phase.run(handle_start, &stages));
    }
    CIDREL_RETURN_IF_ERROR(fault_time);

    const Statistics& statistics = phase.get_statistics();
    const auto add_recovery_time = [&](MonotonicTime baseline_end, MonotonicTime time) {
      const std::optional<Duration> recovery = statistics.compute_recovery_time(baseline_end, time);
      result_["recovery_ms"] = recovery ? Json(*recovery / 1ms) : Json();
    };
    if (*fault_time != kNever) {
      result_["fault_seconds"] = convert_to_seconds(*fault_time - start_time);
      const auto first_fault = std::ranges::find(schedule_, 0.0, &ScheduledEvent::rate);
      add_recovery_time(start_time + warmup_ + first_fault->offset, *fault_time);
    } else if (options_.overload_factor > 0) {
      result_["backlog_end_seconds"] =
          convert_to_seconds(statistics.get_backlog_end(1) - start_time);
      add_recovery_time(start_time + plan_.steps[0].duration, statistics.get_backlog_end(1));
    }
    result_.update(statistics.to_json());
    result_.update(monitor->finish_measurement());
    if (control_) control_->finish_tracing(plan_.endpoints, stages);
    result_["median_stages_us"] = stages.compute_median_stages();
    failure_count_ = statistics.get_failure_count();
    max_check_lag_ = phase.get_max_check_lag();
    return {};
  }

  void sample_resources(ResourceMonitor& monitor, MonotonicTime start_time,
                        const std::stop_token& stop) const {
    const MonotonicTime end_time =
        start_time + warmup_ + duration_ - std::min<Duration>(duration_ / 2, 50ms);
    // Each status call costs a TLS handshake, so they end well before the measurement begins.
    sleep_until(start_time + warmup_ - std::min<Duration>(warmup_, 500ms), stop);
    monitor.begin_measurement();
    MonotonicTime time = start_time + warmup_;
    sleep_until(time, stop);
    monitor.take_sample();
    // A stop request ends with a sample too, because slow status calls can outlast a short run.
    for (bool is_running = true; is_running && time < end_time;) {
      time = std::min(time + kSampleInterval, end_time);
      is_running = sleep_until(time, stop);
      monitor.take_sample();
    }
  }

  // Returns when the last fault was injected, or kNever.
  Result<MonotonicTime> inject_scheduled_faults(MonotonicTime start_time,
                                                const std::stop_token& stop) {
    MonotonicTime fault_time = kNever;
    for (const ScheduledEvent& event : schedule_) {
      if (event.rate > 0) continue;
      // A slow earlier action may delay an event beyond the end of the load, but never omits it.
      const MonotonicTime due_time = start_time + event.offset;
      if (!sleep_until(due_time, stop) && read_monotonic_time() < due_time) break;
      const bool is_command = event.action == kFaultCommandAction;
      std::function<Status()> inject = [this] {
        return run_program("/bin/sh", {"sh", "-c", options_.fault_command});
      };
      if (!is_command) {
        CIDREL_ASSIGN_OR_RETURN(inject, control_->prepare_action(event.action));
      }
      print_progress("injecting " + (is_command ? options_.fault_command : event.action));
      if (!is_repair_action(event.action)) fault_time = read_monotonic_time();
      CIDREL_RETURN_IF_ERROR(inject());
    }
    return fault_time;
  }

  Status measure_log_read() {
    LogReader reader(plan_.endpoints, verifier_ ? verifier_->get_start_position() : Position{});
    const MonotonicTime start_time = read_monotonic_time();
    CIDREL_ASSIGN_OR_RETURN(const uint64_t entry_count, parse_remaining_entries(reader));
    result_["log_read_rate"] = std::round(static_cast<double>(entry_count) /
                                          convert_to_seconds(read_monotonic_time() - start_time));
    return {};
  }

  Status finish_check() {
    print_progress("checking every reply against the log");
    const MonotonicTime start_time = read_monotonic_time();
    const check::CheckReport report = verifier_->finish();
    result_["check"] = {{"complete", report.completion_status.is_ok()},
                        {"attempts", report.attempt_count},
                        {"log_entries", report.log_entry_count},
                        {"final_retries", verifier_->get_sample_size()},
                        {"unverified", report.unverified_count},
                        {"violation_count", report.violation_count},
                        {"violations", report.violations},
                        {"seconds", convert_to_seconds(read_monotonic_time() - start_time)}};
    if (options_.check_mode == "stream") {
      result_["check"]["max_lag_seconds"] = convert_to_seconds(max_check_lag_);
    }
    return check::convert_to_status(report);
  }

  // Reports the figures also if the check fails.
  Status finish_run() {
    Status status;
    if (options_.measures_log_read) status = measure_log_read();
    if (verifier_) {
      if (const Status check_status = finish_check(); status) {
        status = check_status;
      } else if (!check_status) {
        status = make_error("{}\n{}", status.get_error().message, check_status.get_error().message);
      }
    }
    if (status && failure_count_ > 0 && !options_.tolerates_unavailability) {
      status = make_error("{} commands were refused or unanswered: {}", failure_count_,
                          result_["errors"].dump());
    }
    result_["error"] = status ? Json() : Json(status.get_error().message);
    if (!status && scratch_cluster_) scratch_cluster_->print_log_tails();
    fmt::print("{}", format_summary(result_));
    std::fflush(stdout);
    if (json_file_.is_open() &&
        !(json_file_ << result_.dump(-1, ' ', false, Json::error_handler_t::replace) << '\n')
             .flush()) {
      return make_system_error(errno, "cannot write {}", options_.json_path);
    }
    return status;
  }

  void print_progress(const std::string& message) const {
    if (!options_.is_quiet) fmt::print(stderr, "{}\n", message);
  }

  BenchOptions options_;
  const StateMachine& state_machine_;
  const Duration warmup_;
  const Duration duration_;
  std::vector<ScheduledEvent> schedule_;
  std::ofstream json_file_;
  std::unique_ptr<ScratchCluster> scratch_cluster_;
  std::vector<FloorServer> floor_servers_;
  std::unique_ptr<ClusterControl> control_;
  std::shared_ptr<std::atomic<uint64_t>> funded_words_;
  LoadPlan plan_;
  uint32_t phase_count_ = 0;
  std::unique_ptr<Verifier> verifier_;
  uint64_t failure_count_ = 0;
  Duration max_check_lag_{};
  Json result_;
};

}  // namespace

Status run_benchmark(BenchOptions options, const StateMachine& state_machine) {
  CIDREL_RETURN_IF_ERROR(validate_options(options));
  CIDREL_RETURN_IF_ERROR(resolve_defaults(options));
  install_signal_handlers();
  return Benchmark(std::move(options), state_machine).run();
}

}  // namespace cidrel::bench
