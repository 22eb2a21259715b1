#include <filesystem>
#include <map>

#include "cli/cluster_layout.h"
#include "cli/command.h"
#include "config/address.h"
#include "config/secrets.h"

namespace cidrel {
namespace {

struct InitArguments {
  ClusterLayout layout{.data_root = "/var/lib/cidrel"};
  std::vector<std::string> replicas;
  std::vector<std::string> proxies;
  std::string durability = "disk";
  std::vector<std::string> settings;
};

Result<std::vector<NodePlacement>> parse_placements(const std::vector<std::string>& texts) {
  std::vector<NodePlacement> placements;
  for (const std::string& text : texts) {
    const size_t comma = text.find(',');
    const std::string host = text.substr(0, comma);
    // Brackets are optional around an IPv6 address, which has at least two colons.
    const bool needs_brackets = host.find(':') != host.rfind(':') && !host.starts_with('[');
    const auto address = parse_host_port(needs_brackets ? "[" + host + "]:1" : host + ":1");
    if (comma == std::string::npos || !address) {
      return make_error(
          "expected HOST,ZONE with a host name or an IP address and no port, got '{}'", text);
    }
    placements.push_back({address->host, text.substr(comma + 1)});
  }
  return placements;
}

void warn_of_majority(const std::vector<NodePlacement>& replicas, std::string_view kind,
                      std::string NodePlacement::* domain) {
  std::map<std::string, size_t> count_by_domain;
  for (const NodePlacement& replica : replicas) ++count_by_domain[replica.*domain];
  for (const auto& [name, count] : count_by_domain) {
    if (2 * count <= replicas.size()) continue;
    fmt::print(stderr,
               "warning: {} {} holds a majority ({} of {} replicas); losing it stops the "
               "cluster\n",
               kind, name, count, replicas.size());
  }
}

Status initialize_cluster(InitArguments arguments) {
  ClusterLayout& layout = arguments.layout;
  CIDREL_ASSIGN_OR_RETURN(layout.replicas, parse_placements(arguments.replicas));
  CIDREL_ASSIGN_OR_RETURN(layout.proxies, parse_placements(arguments.proxies));
  arguments.settings.insert(arguments.settings.begin(), "durability=" + arguments.durability);
  CIDREL_ASSIGN_OR_RETURN(const Config config, generate_config(layout, arguments.settings));
  std::error_code ignored;
  if (std::filesystem::exists(config.path, ignored)) {
    return make_error("{} exists already; edit it, or choose another --dir", config.path);
  }
  if (std::filesystem::exists(config.proxy_key_ring_file, ignored)) {
    return make_error(
        "the new cluster's proxy keys would overwrite {}; move it away, or choose another --dir",
        config.proxy_key_ring_file);
  }
  CIDREL_RETURN_IF_ERROR(create_missing_secrets(config));
  CIDREL_RETURN_IF_ERROR(save_config(config));
  warn_of_majority(layout.replicas, "zone", &NodePlacement::zone);
  warn_of_majority(layout.replicas, "host", &NodePlacement::host);
  fmt::print(
      "Wrote {}\n      {}\n      {}\n      {}\n"
      "1. For proxies beyond loopback, add [[users]] and the TLS files of [proxy].\n"
      "2. Copy the files to each replica, but only the first two to each proxy. Keep a copy of "
      "the\n"
      "   request ID key with the backups.\n"
      "3. Run `cidrel format` once for each replica, then start the nodes.\n",
      config.path, config.proxy_key_ring_file, config.key_ring_file, config.request_id_key_file);
  return {};
}

}  // namespace

void register_init_command(CliCommand& root, const CliContext&) {
  CliCommand command = root.add_subcommand("init", "Write cluster.toml and secrets for real hosts");
  auto arguments = std::make_shared<InitArguments>();
  command.add_option("--dir", &arguments->layout.directory, "Output directory").require();
  command.add_option("--replica", &arguments->replicas, "HOST,ZONE; once for each replica")
      .require();
  command.add_option("--proxy", &arguments->proxies,
                     "HOST,ZONE; once for each proxy with a fixed host");
  command.add_option("--data-root", &arguments->layout.data_root,
                     "Parent of the data directory on each replica's host");
  command.add_option("--base-port", &arguments->layout.base_port,
                     "The client port, and the first of 1000 ports");
  command.add_option("--durability", &arguments->durability, "When a write is acknowledged")
      .restrict_to_choices({"disk", "memory"});
  command.add_option("--set", &arguments->settings, "KEY=VALUE for cluster.toml; repeatable");
  command.set_action([arguments] { return initialize_cluster(*arguments); });
}

}  // namespace cidrel
