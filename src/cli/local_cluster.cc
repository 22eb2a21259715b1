#include "cli/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <thread>

#include "cli/cluster_layout.h"
#include "cli/cluster_status.h"
#include "cli/config_check.h"
#include "cli/format_command.h"
#include "cli/local_nodes.h"
#include "cli/membership_client.h"
#include "clock/software_clock.h"
#include "config/address.h"
#include "config/secrets.h"
#include "disk/posix_file_system.h"
#include "net/rpc_client.h"
#include "net/socket_address.h"
#include "node/membership_file.h"
#include "proxy/tls_context.h"

namespace cidrel {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = 20ms;
// `cluster start` gives up when nothing has advanced for this long, or at the overall limit.
constexpr Duration kProgressTimeout = 15s;
constexpr Duration kStartTimeout = 10min;
// A replica that catches up is not needed for service, so it is awaited only briefly.
constexpr Duration kReplicaGracePeriod = 3s;
constexpr uint64_t kReadyProgress = uint64_t{1} << 48;  // Above any position.
constexpr Duration kNodeResponseTimeout = 10s;

bool is_present(const fs::path& path) {
  std::error_code ignored;
  return fs::exists(path, ignored);
}

std::vector<std::string> collect_settings(const LocalClusterOptions& options) {
  std::vector<std::string> settings;
  if (options.durability) settings.push_back("durability=" + *options.durability);
  if (options.enable_faults) settings.emplace_back("enable_faults=true");
  settings.insert(settings.end(), options.settings.begin(), options.settings.end());
  return settings;
}

std::vector<NodePlacement> assign_zones(uint64_t node_count) {
  std::vector<NodePlacement> placements;
  placements.reserve(node_count);
  for (uint64_t index = 0; index < node_count; ++index) {
    placements.push_back({"127.0.0.1", std::string(1, "abc"[index % 3])});
  }
  return placements;
}

// Runs before anything is written, so that a retry may choose another --base-port.
Status check_ports_free(const Config& config) {
  for (const NodeConfig& node : config.list_nodes()) {
    for (const std::string& text : {node.address, node.metrics_address, node.client_address}) {
      if (text.empty()) continue;
      CIDREL_ASSIGN_OR_RETURN(const SocketAddress address, SocketAddress::resolve(text));
      if (const auto socket = open_listening_socket(address); !socket) {
        return make_error("{}: {}; choose another --base-port", node.name,
                          socket.get_error().message);
      }
    }
  }
  return {};
}

// Runs before the settings are saved, so that a retry may omit a wrong --set.
Status check_local_settings(const Config& config) {
  CIDREL_RETURN_IF_ERROR(load_tls_context(config.proxy));
  CIDREL_RETURN_IF_ERROR(check_archive_settings(config, config.replicas.front().name));
  return check_shared_settings(config);
}

Status initialize_directory(const Config& config) {
  for (ReplicaIndex index = 0; index < config.replicas.size(); ++index) {
    CIDREL_RETURN_IF_ERROR(format_data_directory(config, index));
  }
  CIDREL_RETURN_IF_ERROR(create_missing_secrets(config));
  // Written last: once it exists, no data directory is ever formatted again.
  return save_config(config);
}

Result<Config> create_cluster(const LocalClusterOptions& options) {
  const uint64_t replica_count = options.replica_count.value_or(5);
  const uint64_t proxy_count = options.proxy_count.value_or(3);
  CIDREL_RETURN_IF_ERROR(check_replica_count(replica_count));
  if (proxy_count == 0 || proxy_count > kMaxProxiesPerHost) {
    return make_error("expected 1 to {} proxies, got {}", kMaxProxiesPerHost, proxy_count);
  }
  const ClusterLayout layout{options.directory, "data",
                             options.base_port.value_or(kDefaultBasePort),
                             assign_zones(replica_count), assign_zones(proxy_count)};
  CIDREL_ASSIGN_OR_RETURN(Config config, generate_config(layout, collect_settings(options)));
  CIDREL_RETURN_IF_ERROR(check_local_settings(config));
  CIDREL_RETURN_IF_ERROR(check_ports_free(config));
  const fs::path data_root = fs::path(options.directory) / layout.data_root;
  const bool had_data_root = is_present(data_root);
  if (const Status status = initialize_directory(config); !status) {
    std::error_code ignored;
    if (!had_data_root) fs::remove_all(data_root, ignored);
    return status.get_error();
  }
  return config;
}

Status check_unchanged(std::string_view option, std::optional<uint64_t> requested,
                       uint64_t actual) {
  if (requested.value_or(actual) == actual) return {};
  return make_error("the cluster exists with {} {}, which cannot change to {}", option, actual,
                    *requested);
}

Result<Config> reopen_cluster(const LocalClusterOptions& options) {
  CIDREL_ASSIGN_OR_RETURN(Config saved, load_config(get_config_path(options.directory)));
  CIDREL_RETURN_IF_ERROR(
      check_unchanged("--replicas", options.replica_count, saved.replicas.size()));
  CIDREL_RETURN_IF_ERROR(check_unchanged("--proxies", options.proxy_count, saved.proxies.size()));
  if (!saved.proxies.empty()) {
    const uint16_t base_port = parse_host_port(saved.proxies[0].client_address)->port;
    CIDREL_RETURN_IF_ERROR(check_unchanged("--base-port", options.base_port, base_port));
  }
  CIDREL_ASSIGN_OR_RETURN(Config config, apply_settings(saved, collect_settings(options)));
  if (format_config(config) == format_config(saved)) return saved;
  if (config.cluster_id != saved.cluster_id) return make_error("cluster_id cannot change");
  for (const NodeConfig& node : config.list_nodes()) {
    if (find_node_process(options.directory, node.name)) {
      return make_error("settings cannot change while {} runs; run `cluster stop` first",
                        node.name);
    }
  }
  CIDREL_RETURN_IF_ERROR(check_local_settings(config));
  CIDREL_RETURN_IF_ERROR(load_request_id_key(config));
  CIDREL_RETURN_IF_ERROR(update_proxy_key_ring(config));
  CIDREL_RETURN_IF_ERROR(save_config(config));
  return config;
}

Result<Config> open_cluster(const LocalClusterOptions& options) {
  std::error_code error;
  fs::create_directories(options.directory, error);
  if (error) return make_system_error(error.value(), "cannot create '{}'", options.directory);
  // Concurrent commands must not both found a cluster.
  const Descriptor lock(open(options.directory.c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock.is_open() || flock(lock.get(), LOCK_EX) != 0) {
    return make_system_error(errno, "cannot lock {}", options.directory);
  }
  return is_present(get_config_path(options.directory)) ? reopen_cluster(options)
                                                        : create_cluster(options);
}

bool is_node_paused(const Config& config, const std::string& name) {
  const auto process = find_node_process(config.get_directory(), name);
  return process && process->is_paused();
}

// A copy of this directory has the same ports and keys, so its nodes may answer instead.
bool is_foreign_node(const Config& config, const nlohmann::json& status) {
  if (!is_node_reachable(status)) return false;
  const auto process = find_node_process(config.get_directory(), status["name"]);
  return !process || process->get_pid() != status.value("pid", 0);
}

Error describe_failed_start(const Config& config, const std::vector<nlohmann::json>& statuses) {
  constexpr size_t kMaxListedNodes = kMaxReplicas + 3;
  std::string text = "the cluster does not serve:";
  size_t listed_count = 0;
  for (const nlohmann::json& status : statuses) {
    if (is_node_ready(status) || ++listed_count > kMaxListedNodes) continue;
    const std::string name = status["name"];
    text += fmt::format("\n  {}: {}", name,
                        is_node_paused(config, name) ? "paused" : get_node_reason(status));
  }
  return Error{text};
}

// The file also lists replicas that were removed, or have not been added.
Config omit_nonmembers(Config config) {
  std::optional<Membership> newest;
  for (const NodeConfig& replica : config.replicas) {
    const auto stored = read_membership(*create_posix_file_system(), replica.data_directory);
    if (stored && *stored && (!newest || (*stored)->supersedes(*newest))) newest = *stored;
  }
  if (newest && newest->get_generation() > 0) {
    std::erase_if(config.replicas,
                  [&](const NodeConfig& replica) { return !newest->find_member(replica.name); });
  }
  return config;
}

Status start_nodes_until_serving(const Config& config) {
  CIDREL_RETURN_IF_ERROR(update_proxy_key_ring(config));
  CIDREL_ASSIGN_OR_RETURN(const auto client, AdminClient::create(config));
  NodeLauncher launcher(config);
  const std::vector<NodeConfig> nodes = config.list_nodes();
  const MonotonicTime start_time = read_monotonic_time();
  MonotonicTime progress_time = start_time;
  MonotonicTime grace_deadline = kNever;
  uint64_t best_progress = 0;
  while (true) {
    for (const NodeConfig& node : nodes) CIDREL_RETURN_IF_ERROR(launcher.ensure_running(node));
    std::this_thread::sleep_for(kPollInterval);
    const std::vector<nlohmann::json> statuses =
        fetch_node_statuses(*client, nodes, kStatusTimeout);
    const auto first_proxy = statuses.begin() + std::ssize(config.replicas);
    const MonotonicTime now = read_monotonic_time();
    if (std::all_of(first_proxy, statuses.end(), is_node_ready) &&
        std::ranges::none_of(statuses,
                             [&](const auto& status) { return is_foreign_node(config, status); })) {
      grace_deadline = std::min(grace_deadline, now + kReplicaGracePeriod);
      if (now >= grace_deadline || std::ranges::all_of(statuses, is_node_ready)) return {};
    }

    uint64_t progress = 0;
    for (const nlohmann::json& status : statuses) {
      // A ready replica's position follows the clients, and says nothing about the other nodes.
      progress += is_node_ready(status)
                      ? kReadyProgress
                      : is_node_reachable(status) + status.value("commit_position", uint64_t{0});
    }
    // A replica does not answer while it loads its data. One that rejects the key has answered.
    const bool is_loading = std::any_of(statuses.begin(), first_proxy, [&](const auto& status) {
      return !is_node_reachable(status) && !is_node_paused(config, status["name"]) &&
             !get_node_reason(status).starts_with(kAuthenticationErrorPrefix);
    });
    if (is_loading || progress > best_progress) progress_time = now;
    best_progress = std::max(best_progress, progress);
    if (now > std::min(progress_time + kProgressTimeout, start_time + kStartTimeout)) {
      return describe_failed_start(config, statuses);
    }
  }
}

}  // namespace

Result<Config> start_local_cluster(const LocalClusterOptions& options) {
  const bool is_new = !is_present(get_config_path(options.directory));
  const Result<Config> previous = load_config(get_config_path(options.directory));
  CIDREL_ASSIGN_OR_RETURN(Config config, open_cluster(options));
  const Status status = start_nodes_until_serving(omit_nonmembers(config));
  if (status) return config;
  // Only a node's stored data may contradict a setting. No node ran before the settings changed.
  if (status.get_error().error_number == ECHILD && previous &&
      format_config(*previous) != format_config(config)) {
    CIDREL_RETURN_IF_ERROR(stop_local_cluster(options.directory));
    CIDREL_RETURN_IF_ERROR(save_config(*previous));
    return make_error("the new settings were not kept, because {}", status.get_error().message);
  }
  // An existing cluster's nodes stay up: they may serve, and `accept-loss` needs them.
  if (is_new) CIDREL_RETURN_IF_ERROR(stop_local_cluster(options.directory));
  return status.get_error();
}

Status start_local_node(const std::string& directory, const std::string& name) {
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_config(get_config_path(directory)));
  CIDREL_ASSIGN_OR_RETURN(const NodeConfig node, config.find_node(name));
  CIDREL_RETURN_IF_ERROR(update_proxy_key_ring(config));
  CIDREL_ASSIGN_OR_RETURN(const auto client, AdminClient::create(config));
  NodeLauncher launcher(config);
  const MonotonicTime deadline = read_monotonic_time() + kNodeResponseTimeout;
  while (true) {
    CIDREL_RETURN_IF_ERROR(launcher.ensure_running(node));
    if (read_monotonic_time() > deadline || is_node_paused(config, name)) return {};
    std::this_thread::sleep_for(kPollInterval);
    const nlohmann::json status = fetch_node_statuses(*client, {node}, kStatusTimeout)[0];
    if (is_node_reachable(status) && !is_foreign_node(config, status)) return {};
  }
}

Result<std::string> add_local_replica(const std::string& directory) {
  CIDREL_ASSIGN_OR_RETURN(MembershipClient client,
                          MembershipClient::connect(get_config_path(directory)));
  const std::vector<NodeConfig>& proxies = client.get_config().proxies;
  if (proxies.empty()) return make_error("{} lists no proxy", client.get_config().path);
  CIDREL_ASSIGN_OR_RETURN(
      const Config config,
      append_local_replica(client.get_config(), parse_host_port(proxies[0].client_address)->port));
  const NodeConfig& replica = config.replicas.back();
  // In this order, a repetition continues with the same replica.
  CIDREL_RETURN_IF_ERROR(client.add_learner(replica));
  CIDREL_RETURN_IF_ERROR(save_config(config));
  CIDREL_RETURN_IF_ERROR(start_local_node(directory, replica.name));
  return replica.name;
}

Status stop_local_node(const std::string& directory, const std::string& name) {
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_config(get_config_path(directory)));
  CIDREL_RETURN_IF_ERROR(config.find_node(name));
  return stop_node_processes(directory, {name}, ShutdownMode::kGraceful);
}

// It reads the PID files instead of cluster.toml, which may have been broken by an edit.
Status stop_local_cluster(const std::string& directory) {
  const std::string run_directory = get_run_directory(directory);
  if (!is_present(get_config_path(directory))) {
    return make_error("{} does not exist", get_config_path(directory));
  }
  std::vector<std::string> proxies;
  std::vector<std::string> replicas;
  // A mistaken --dir may have a run/ with the files of other programs.
  const Result<Config> config = load_config(get_config_path(directory));
  std::vector<fs::path> own_paths;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(run_directory, error)) {
    if (entry.path().filename().string().starts_with("faults.json"))
      own_paths.push_back(entry.path());
    const std::string name = entry.path().stem();
    const bool is_node = name.starts_with("proxy-") || name.starts_with("replica-") ||
                         (config && config->find_node(name));
    if (entry.path().extension() != ".pid" || !is_node) continue;
    own_paths.push_back(entry.path());
    (name.starts_with("proxy") ? proxies : replicas).push_back(name);
  }
  // Proxies drain first, which needs running replicas.
  for (const std::string& name : replicas) {
    if (const auto process = find_node_process(directory, name)) process->send_signal(SIGCONT);
  }
  CIDREL_RETURN_IF_ERROR(stop_node_processes(directory, proxies, ShutdownMode::kGraceful));
  CIDREL_RETURN_IF_ERROR(stop_node_processes(directory, replicas, ShutdownMode::kImmediate));
  own_paths.emplace_back(run_directory);
  for (const fs::path& path : own_paths) {
    fs::remove(path, error);
    if (error && error != std::errc::directory_not_empty)
      return make_system_error(error.value(), "cannot remove {}", path.string());
  }
  return {};
}

}  // namespace cidrel
