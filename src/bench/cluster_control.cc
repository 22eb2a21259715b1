#include "bench/cluster_control.h"

#include <csignal>
#include <future>
#include <set>
#include <thread>

#include "bench/process.h"
#include "config/option_list.h"
#include "net/socket_address.h"

namespace cidrel::bench {
namespace {

constexpr Duration kCallTimeout = 500ms;
constexpr Duration kTraceTimeout = 2s;
constexpr Duration kMaxLeaderCallTimeout = 8s;
constexpr int kLateMicroseconds = 200;
// It triples the default delay between zones.
constexpr uint64_t kSlowFollowerMicroseconds = 400;

Status send_signal(pid_t pid, int signal) {
  if (::kill(pid, signal) != 0) return make_system_error(errno, "cannot signal process {}", pid);
  return {};
}

}  // namespace

Result<std::unique_ptr<ClusterControl>> ClusterControl::create(const std::string& config_path) {
  auto control = std::make_unique<ClusterControl>();
  CIDREL_ASSIGN_OR_RETURN(control->config_, load_config(config_path));
  CIDREL_ASSIGN_OR_RETURN(control->admin_, AdminClient::create(control->config_));
  return control;
}

uint64_t ClusterControl::get_dedup_retention_commands() const {
  OptionList options;
  Config(config_).visit_options(options);
  const auto& entries = options.get_entries();
  const auto entry = std::ranges::find(entries, "dedup.retention_commands", &OptionEntry::key);
  return entry == entries.end() ? 0 : std::stoull(entry->literal);
}

std::vector<nlohmann::json> ClusterControl::call_nodes(std::string_view method,
                                                       std::optional<Duration> timeout) const {
  std::vector<nlohmann::json> responses;
  for (Result<nlohmann::json>& response :
       admin_->call_all(config_.list_nodes(), method, nlohmann::json::object(),
                        timeout.value_or(kCallTimeout))) {
    responses.push_back(response ? *std::move(response) : nlohmann::json());
  }
  return responses;
}

bool ClusterControl::is_local(const NodeConfig& node) {
  const Result<SocketAddress> address = SocketAddress::resolve(node.address);
  return address && address->is_loopback();
}

Status ClusterControl::inject_standing_faults(const BenchOptions& options) {
  CIDREL_RETURN_IF_ERROR(inject_network_faults(options));
  if (options.has_fault("skew")) {
    // Four offsets, so that the nodes of each of the three zones disagree among themselves too.
    constexpr std::array kSigns = {0, 1, -1, 1};
    size_t index = 0;
    for (const NodeConfig& node : config_.list_nodes()) {
      const int offset_us = kSigns[index++ % kSigns.size()] * kLateMicroseconds;
      CIDREL_RETURN_IF_ERROR(
          run_fault_command({"clock", node.name, fmt::format("--offset-us={}", offset_us)}));
    }
  }
  if (!options.has_fault("kill-followers")) return {};
  CIDREL_ASSIGN_OR_RETURN(const auto kill_followers, prepare_action("kill-followers"));
  return kill_followers();
}

std::vector<size_t> ClusterControl::list_minority_of_followers(size_t leader) const {
  const size_t count = config_.replicas.size();
  std::vector<size_t> followers;
  for (size_t distance = 1; distance <= count / 2; ++distance)
    followers.push_back((leader + distance) % count);
  return followers;
}

Status ClusterControl::signal_replica(size_t replica, const std::vector<nlohmann::json>& statuses,
                                      int signal) {
  CIDREL_ASSIGN_OR_RETURN(const pid_t pid, get_local_pid(replica, statuses));
  CIDREL_RETURN_IF_ERROR(send_signal(pid, signal));
  if (signal == SIGSTOP) {
    paused_pids_.push_back(pid);
  } else {
    stopped_replicas_.push_back(config_.replicas[replica].name);
  }
  return {};
}

Status ClusterControl::resume_replicas() {
  for (const pid_t pid : std::exchange(paused_pids_, {}))
    CIDREL_RETURN_IF_ERROR(send_signal(pid, SIGCONT));
  return {};
}

Status ClusterControl::restart_replicas() {
  std::vector<std::future<Status>> starts;
  for (const std::string& name : std::exchange(stopped_replicas_, {})) {
    starts.push_back(std::async(std::launch::async, [this, name] {
      return run_subcommand({"cluster", "start-node", "--dir", config_.get_directory(), name});
    }));
  }
  for (std::future<Status>& start : starts) CIDREL_RETURN_IF_ERROR(start.get());
  return {};
}

void ClusterControl::start_tracing(const StageBreakdown& stages) const {
  admin_->call_all(config_.proxies, "trace", {{"sample_interval", stages.get_sample_interval()}},
                   kCallTimeout);
}

void ClusterControl::finish_tracing(const Endpoints& endpoints, StageBreakdown& stages) const {
  const auto responses =
      admin_->call_all(config_.proxies, "trace", {{"sample_interval", 0}}, kTraceTimeout);
  for (size_t index = 0; index < responses.size(); ++index) {
    const NodeConfig& proxy = config_.proxies[index];
    const Result<std::string> name = find_reachable_address(proxy);
    const Result<SocketAddress> address = name ? SocketAddress::resolve(*name) : name.get_error();
    if (!responses[index] || !address) continue;
    const auto server = std::ranges::find(endpoints.servers, *address, &Endpoint::address);
    for (const nlohmann::json& words : responses[index]->at("traces")) {
      stages.add_trace(std::bit_cast<CommandTrace>(words.get<CommandTraceWords>()),
                       static_cast<uint16_t>(server - endpoints.servers.begin()),
                       address->is_loopback());
    }
  }
}

Status ClusterControl::inject_network_faults(const BenchOptions& options) {
  std::vector<std::string> conditions;
  if (options.has_fault("spikes")) {
    conditions = {"--spike-probability=0.05", fmt::format("--spike-us={}", kLateMicroseconds)};
  }
  if (options.has_fault("loss"))
    conditions.insert(conditions.end(), {"--loss=0.01", "--reorder=0.05"});
  const auto set_link = [&](const std::string& from, const std::string& to, uint64_t delay_us) {
    std::vector<std::string> arguments = {"network", from, to,
                                          fmt::format("--delay-us={}", delay_us)};
    arguments.insert(arguments.end(), conditions.begin(), conditions.end());
    return run_fault_command(arguments);
  };
  if (!conditions.empty()) CIDREL_RETURN_IF_ERROR(set_link("all", "all", 0));
  const uint64_t zone_delay_us = options.zone_round_trip_us / 2;
  std::set<std::string> zones;
  for (const NodeConfig& node : config_.list_nodes()) zones.insert(node.zone);
  for (const std::string& from : zones) {
    for (const std::string& to : zones) {
      if (from != to && zone_delay_us > 0)
        CIDREL_RETURN_IF_ERROR(set_link(from, to, zone_delay_us));
    }
  }
  if (!options.has_fault("slow-followers")) return {};
  std::vector<nlohmann::json> statuses;
  CIDREL_ASSIGN_OR_RETURN(const size_t leader, wait_for_leader(statuses));
  for (const size_t replica : list_minority_of_followers(leader)) {
    const NodeConfig& node = config_.replicas[replica];
    for (const std::string& to : zones) {
      CIDREL_RETURN_IF_ERROR(set_link(
          node.name, to, kSlowFollowerMicroseconds + (node.zone == to ? 0 : zone_delay_us)));
    }
  }
  return {};
}

Status ClusterControl::partition_leader(size_t leader, bool keeps_zone_proxies) {
  const NodeConfig& leader_node = config_.replicas[leader];
  std::vector<std::string> minority;
  std::vector<std::string> majority;
  for (const NodeConfig& node : config_.replicas)
    (node.name == leader_node.name ? minority : majority).push_back(node.name);
  for (const NodeConfig& node : config_.proxies)
    (keeps_zone_proxies && node.zone == leader_node.zone ? minority : majority)
        .push_back(node.name);
  return run_fault_command({"partition", fmt::to_string(fmt::join(minority, ",")),
                            fmt::to_string(fmt::join(majority, ","))});
}

Result<std::function<Status()>> ClusterControl::prepare_action(std::string_view action) {
  if (action == "restart") return [this] { return restart_replicas(); };
  if (action == "resume") return [this] { return resume_replicas(); };
  if (action == "heal") return [this] { return run_fault_command({"heal"}); };
  std::vector<nlohmann::json> statuses;
  CIDREL_ASSIGN_OR_RETURN(const size_t leader, wait_for_leader(statuses));
  if (action == "transfer-leader") {
    return [this] { return run_subcommand({"transfer-leader", "--config", config_.path}); };
  }
  if (action == "cut-leader" || action == "strand-leader") {
    return [this, leader, keeps_zone_proxies = action == "strand-leader"] {
      return partition_leader(leader, keeps_zone_proxies);
    };
  }
  const std::vector<size_t> replicas =
      action.ends_with("-followers") ? list_minority_of_followers(leader) : std::vector{leader};
  if (std::ranges::any_of(replicas, [&](size_t replica) { return statuses[replica].is_null(); }))
    statuses = call_nodes("status", kMaxLeaderCallTimeout);
  const int signal = action.starts_with("pause-")  ? SIGSTOP
                     : action.starts_with("stop-") ? SIGTERM
                                                   : SIGKILL;
  return [this, replicas, statuses, signal]() -> Status {
    for (const size_t replica : replicas)
      CIDREL_RETURN_IF_ERROR(signal_replica(replica, statuses, signal));
    return {};
  };
}

Status ClusterControl::clear_faults() {
  CIDREL_RETURN_IF_ERROR(resume_replicas());
  return has_injected_faults_ ? run_fault_command({"clear"}) : Status();
}

Status ClusterControl::run_fault_command(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"fault", "--config", config_.path});
  CIDREL_RETURN_IF_ERROR(run_subcommand(arguments));
  has_injected_faults_ = true;
  return {};
}

// On a saturated machine the leader may answer late, or a view change may be under way.
Result<size_t> ClusterControl::wait_for_leader(std::vector<nlohmann::json>& statuses) const {
  for (Duration timeout = kCallTimeout;; timeout *= 2) {
    statuses = call_nodes("status", timeout);
    Result<size_t> leader = find_leader(statuses);
    if (leader || timeout >= kMaxLeaderCallTimeout || is_interrupted()) return leader;
    std::this_thread::sleep_for(timeout / 4);
  }
}

Result<size_t> ClusterControl::find_leader(const std::vector<nlohmann::json>& statuses) const {
  std::optional<size_t> leader;
  for (size_t index = 0; index < config_.replicas.size(); ++index) {
    const nlohmann::json& status = statuses[index];
    if (status.is_null() || status.value("role", "") != "leader") continue;
    if (!leader || status.value("view", 0UL) > statuses[*leader].value("view", 0UL)) leader = index;
  }
  if (!leader) return make_error("no replica of {} reports that it leads", config_.path);
  return *leader;
}

Result<pid_t> ClusterControl::get_local_pid(size_t replica,
                                            const std::vector<nlohmann::json>& statuses) const {
  const NodeConfig& node = config_.replicas[replica];
  if (!config_.enable_faults) return make_error("{} does not enable faults", config_.path);
  const pid_t pid = statuses[replica].is_null() ? 0 : statuses[replica].value("pid", 0);
  if (!is_local(node) || pid <= 0) {
    return make_error("cannot signal {}: it is not running on loopback", node.name);
  }
  return pid;
}

}  // namespace cidrel::bench
