#include <algorithm>
#include <atomic>
#include <thread>

#include "backup/backup.h"
#include "backup/read_barrier.h"
#include "cli/backup_key_file.h"
#include "cli/backup_sources.h"
#include "cli/cluster_status.h"
#include "cli/command.h"
#include "cli/membership_client.h"
#include "cli/replica_survey.h"
#include "clock/software_clock.h"
#include "disk/posix_file_system.h"
#include "os/entropy.h"
#include "os/text_file.h"
#include "protocol/types/log_rpc.h"
#include "replica/data_directory.h"
#include "replica/replica_status_json.h"

namespace cidrel {
namespace {

constexpr Duration kBarrierTimeout = 10s;
constexpr Duration kBarrierPollInterval = 20ms;

struct BackupArguments {
  std::string config_path;
  std::string directory;
  std::optional<uint64_t> history_from;
  std::string source_name;  // Empty for any voter.
};

class ConfiguredReplicas final : public PeerRpcClient {
 public:
  ConfiguredReplicas(const Config& config, RpcClient& client) : config_(config), client_(client) {
    client.limit_packet_size(config.network.datagram_bytes);
  }
  // A link may drop large packets silently, so the first timeout is followed by the smallest ones.
  Result<Bytes> call(ReplicaIndex replica, std::string_view method, ByteView request) override {
    const bool had_timeout = has_timeout_;
    Result<Bytes> response = client_.call(config_.replicas[replica].address, method, request, 15s);
    if (response || response.get_error().error_number != ETIMEDOUT || had_timeout) return response;
    client_.limit_packet_size(kMinDatagramBytes);
    has_timeout_ = true;
    return call(replica, method, request);
  }

 private:
  const Config& config_;
  RpcClient& client_;
  std::atomic<bool> has_timeout_ = false;
};

// A replica that has other voters than `config` counts as unreachable, and sets `has_other_voters`.
Result<std::vector<ReplicaProgress>> fetch_progress(const Config& config, AdminClient& client,
                                                    bool& has_other_voters) {
  const std::vector<std::string> voter_names = list_replica_names(config);
  std::vector<ReplicaProgress> replicas;
  for (const nlohmann::json& status : fetch_node_statuses(client, config.replicas)) {
    ReplicaProgress& replica = replicas.emplace_back();
    if (!status.contains("applied_index")) continue;
    if (status.value("voters", voter_names) != voter_names) {
      has_other_voters = true;
      continue;
    }
    CIDREL_ASSIGN_OR_RETURN(replica.status, parse_replica_status(status));
    replica.applied_index.value = status.value("applied_index", uint64_t{0});
    replica.is_ready = is_node_ready(status);
  }
  return replicas;
}

// Returns the replicas in the normal state. The leader follows the other ready ones, since it has
// the least to spare.
std::vector<ReplicaIndex> choose_sources(const std::vector<ReplicaProgress>& replicas) {
  std::vector<ReplicaIndex> sources;
  for (const bool is_leader : {false, true}) {
    for (ReplicaIndex index = 0; index < replicas.size(); ++index) {
      const ReplicaStatus& status = replicas[index].status;
      if (status.state == ReplicaState::kNormal && status.is_leader == is_leader)
        sources.push_back(index);
    }
  }
  std::ranges::stable_partition(sources,
                                [&](ReplicaIndex index) { return replicas[index].is_ready; });
  return sources;
}

// Sets the sources, the least position and the log of `request`. `config` follows the voters.
Status wait_for_acknowledged_writes(Config& config, AdminClient& client, BackupRequest& request) {
  const MonotonicTime deadline = read_monotonic_time() + kBarrierTimeout;
  for (ReadBarrier barrier;; std::this_thread::sleep_for(kBarrierPollInterval)) {
    bool has_other_voters = false;
    CIDREL_ASSIGN_OR_RETURN(const auto replicas, fetch_progress(config, client, has_other_voters));
    const Result<Position> position = barrier.find_position(replicas);
    if (position) {
      request.min_position = *position;
      request.sources = choose_sources(replicas);
      // The barrier has seen a normal majority, which a later status may not show.
      ReplicaStatuses statuses;
      for (const ReplicaProgress& replica : replicas) statuses.emplace_back(replica.status);
      request.log_id = find_served_log(statuses).value;
      return {};
    }
    if (read_monotonic_time() >= deadline) {
      return make_error(
          "a backup could lack acknowledged writes: after {} s, {}; see `cidrel status`",
          kBarrierTimeout / 1s, position.get_error().message);
    }
    if (has_other_voters) {
      CIDREL_ASSIGN_OR_RETURN(config, load_voter_config(config.path));
    }
  }
}

// A learner, or a voter that lags, has yet to execute the acknowledged writes.
Status wait_for_position(AdminClient& client, const NodeConfig& source, Position position) {
  const MonotonicTime deadline = read_monotonic_time() + kBarrierTimeout;
  for (;; std::this_thread::sleep_for(kBarrierPollInterval)) {
    const nlohmann::json status = fetch_node_statuses(client, {source}).front();
    if (status.value("commit_position", uint64_t{0}) >= position.value && is_node_ready(status))
      return {};
    if (read_monotonic_time() >= deadline) {
      return make_error("after {} s, the source {} is not ready at position {}: {}",
                        kBarrierTimeout / 1s, source.name, position, get_node_reason(status));
    }
  }
}

// Returns the replicas that `request.sources` refers to.
Result<Config> select_sources(const BackupArguments& arguments, Config voter_config,
                              AdminClient& client, BackupRequest& request) {
  if (arguments.source_name.empty()) {
    CIDREL_RETURN_IF_ERROR(wait_for_acknowledged_writes(voter_config, client, request));
    return voter_config;
  }
  CIDREL_ASSIGN_OR_RETURN(Config config, load_config(arguments.config_path));
  CIDREL_ASSIGN_OR_RETURN(const ReplicaIndex index,
                          config.find_replica_index(arguments.source_name));
  CIDREL_RETURN_IF_ERROR(wait_for_acknowledged_writes(voter_config, client, request));
  CIDREL_RETURN_IF_ERROR(wait_for_position(client, config.replicas[index], request.min_position));
  request.sources = {index};
  return config;
}

Status run_backup(const BackupArguments& arguments) {
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_voter_config(arguments.config_path));
  // The client's comparison with the replicas' settings omits a key that does not load.
  CIDREL_RETURN_IF_ERROR(load_request_id_key(config));
  CIDREL_ASSIGN_OR_RETURN(const std::string key_text, read_text_file(config.request_id_key_file));
  CIDREL_ASSIGN_OR_RETURN(const auto client, AdminClient::create(config));
  BackupRequest request{.directory = arguments.directory,
                        .cluster_id = config.cluster_id,
                        .unique_seed = generate_random_integer()};
  if (arguments.history_from) request.history_from = Position{*arguments.history_from};
  // This names a replica of release 0.1.0, which the wait would take for an unreachable one.
  CIDREL_RETURN_IF_ERROR(fetch_replica_statuses(*client, config));
  CIDREL_ASSIGN_OR_RETURN(const Config source_config,
                          select_sources(arguments, config, *client, request));

  const auto file_system = create_posix_file_system();
  CIDREL_ASSIGN_OR_RETURN(const auto lock,
                          create_output_directory(*file_system, arguments.directory));
  CIDREL_RETURN_IF_ERROR(write_text_file(get_backup_key_path(arguments.directory), key_text, 0600));
  // Any source may be read, also by a backup that fails.
  std::vector<NodeConfig> sources(request.sources.size());
  std::ranges::transform(request.sources, sources.begin(),
                         [&](ReplicaIndex source) { return source_config.replicas[source]; });
  std::ignore = client->call_all(sources, "backup", nlohmann::json::object(), 1s);
  ConfiguredReplicas all_replicas(source_config, client->get_rpc_client());
  // After an accept-loss the backup fails, instead of continuing with another log.
  LogRpcClient replicas(all_replicas);
  replicas.set_log_id({request.log_id});
  CIDREL_ASSIGN_OR_RETURN(const BackupDescription backup,
                          create_backup(*file_system, replicas, request));
  fmt::print("backed up through position {}, with the log from position {}, to {}\n",
             backup.history.last, backup.history.first, arguments.directory);
  return {};
}

}  // namespace

void register_backup_command(CliCommand& root, const CliContext&) {
  CliCommand command = root.add_subcommand("backup", "Copy a running cluster's state and log");
  auto arguments = std::make_shared<BackupArguments>();
  command.add_config_option(arguments->config_path);
  command.add_option("--to", &arguments->directory, "An empty or new directory").require();
  command
      .add_option("--log-from", &arguments->history_from,
                  "The oldest position of the log to include (default: all that replicas store)")
      .restrict_to_range(1, 1e18);
  command.add_option("--source", &arguments->source_name,
                     "The member to copy from, such as a learner (default: the voters)");
  command.set_action([arguments] { return run_backup(*arguments); });
}

}  // namespace cidrel
