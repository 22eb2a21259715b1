#include "cli/format_command.h"

#include "cli/cluster_status.h"
#include "cli/command.h"
#include "disk/posix_file_system.h"
#include "os/entropy.h"
#include "replica/replica_config.h"

namespace cidrel {
namespace {

struct FormatArguments {
  std::string config_path;
  std::string node_name;
};

// A formatted directory claims to have missed nothing, which is false once the cluster has served.
Status check_not_founded(const Config& config, const std::string& node_name) {
  CIDREL_ASSIGN_OR_RETURN(const auto client, AdminClient::create(config));
  // A proxy also reaches the members that an outdated file lacks.
  std::vector<NodeConfig> nodes = config.replicas;
  nodes.insert(nodes.end(), config.proxies.begin(), config.proxies.end());
  for (const nlohmann::json& status : fetch_node_statuses(*client, nodes)) {
    const bool is_replica = config.find_replica_index(status.value("name", "")).is_ok();
    if (is_node_ready(status) || (is_replica && status.value("commit_position", uint64_t{0}) > 0)) {
      return make_error(
          "the cluster has been founded, as {} shows; start {} without formatting, and it will "
          "copy the state from its peers",
          status.value("name", ""), node_name);
    }
  }
  return {};
}

Status format_replica(const FormatArguments& arguments) {
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_config(arguments.config_path));
  CIDREL_ASSIGN_OR_RETURN(const ReplicaIndex index, config.find_replica_index(arguments.node_name));
  CIDREL_RETURN_IF_ERROR(check_not_founded(config, arguments.node_name));
  CIDREL_RETURN_IF_ERROR(format_data_directory(config, index));
  fmt::print("formatted {}\n", config.replicas[index].data_directory);
  return {};
}

}  // namespace

Status format_data_directory(const Config& config, ReplicaIndex index) {
  CIDREL_RETURN_IF_ERROR(check_replica_count(config.replicas.size()));
  const std::string& directory = config.replicas[index].data_directory;
  CIDREL_ASSIGN_OR_RETURN(const auto lock, lock_directory(directory));
  return format_replica_directory(*create_posix_file_system(), directory,
                                  make_directory_identity(config, index), config.wal,
                                  generate_random_integer());
}

void register_format_command(CliCommand& root, const CliContext&) {
  CliCommand command =
      root.add_subcommand("format", "Make a data directory a founding member of a new cluster");
  auto arguments = std::make_shared<FormatArguments>();
  command.add_config_option(arguments->config_path);
  command.add_option("--name", &arguments->node_name, "The replica on this host").require();
  command.set_action([arguments] { return format_replica(*arguments); });
}

}  // namespace cidrel
