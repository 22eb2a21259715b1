#include "cli/command.h"
#include "cli/local_cluster.h"

namespace cidrel {
namespace {

Status start_cluster(const LocalClusterOptions& options) {
  CIDREL_ASSIGN_OR_RETURN(const Config config, start_local_cluster(options));
  fmt::print("configuration: {}\n", config.path);
  for (const NodeConfig& proxy : config.proxies) {
    fmt::print("{} serves clients on {}\n", proxy.name, proxy.client_address);
  }
  return {};
}

}  // namespace

void register_cluster_command(CliCommand& root, const CliContext&) {
  CliCommand cluster = root.add_subcommand("cluster", "Run a cluster on this machine");
  auto options = std::make_shared<LocalClusterOptions>();
  auto node_name = std::make_shared<std::string>();
  const auto add_subcommand = [&](const std::string& name, const std::string& description) {
    CliCommand command = cluster.add_subcommand(name, description);
    command.add_option("--dir", &options->directory, "The cluster's directory").require();
    return command;
  };

  CliCommand start = add_subcommand("start", "Create the cluster if needed, and start its nodes");
  start.add_option("--replicas", &options->replica_count, "1, 3, 5 or 7 (default: 5)");
  start.add_option("--proxies", &options->proxy_count, "1 to 300 (default: 3)");
  start.add_option("--base-port", &options->base_port,
                   "The first of 1000 ports; proxy-N serves on this plus N (default: 7400)");
  start.add_option("--durability", &options->durability, "Default: disk")
      .restrict_to_choices({"disk", "memory"});
  start.add_option("--enable-faults", &options->enable_faults, "Allow `cidrel fault`");
  start.add_option("--set", &options->settings, "KEY=VALUE for cluster.toml; repeatable");
  start.set_action([options] { return start_cluster(*options); });

  CliCommand start_node = add_subcommand("start-node", "Start one node that is down");
  start_node.add_option("node", node_name.get(), "The node's name").require();
  start_node.set_action([=] { return start_local_node(options->directory, *node_name); });

  CliCommand stop_node = add_subcommand("stop-node", "Shut one node down gracefully");
  stop_node.add_option("node", node_name.get(), "The node's name").require();
  stop_node.set_action([=] { return stop_local_node(options->directory, *node_name); });

  add_subcommand("add-replica", "Start a further replica as a learner")
      .set_action([options]() -> Status {
        CIDREL_ASSIGN_OR_RETURN(const std::string name, add_local_replica(options->directory));
        fmt::print("{} is a learner; `cidrel member set-voters` makes it vote\n", name);
        return {};
      });

  add_subcommand("stop", "End every node, and keep the data").set_action([options] {
    return stop_local_cluster(options->directory);
  });
}

}  // namespace cidrel
