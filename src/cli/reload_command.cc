#include <algorithm>

#include "cli/cluster_status.h"
#include "cli/command.h"
#include "cli/membership_client.h"
#include "config/config_changes.h"
#include "node/membership_wait.h"

namespace cidrel {
namespace {

constexpr Duration kReloadTimeout = 10s;
constexpr Duration kRelayTimeout = 6s;

struct ReloadArguments {
  std::string config_path;
  std::vector<std::string> node_names;
};

Result<std::vector<SurveyedNode>> select_nodes(AdminClient& client, const Config& config,
                                               const std::vector<std::string>& names) {
  if (names.empty()) return survey_cluster_confirming_refusals(client, config);
  std::vector<SurveyedNode> nodes = survey_cluster(client, config);
  std::erase_if(nodes, [&](const SurveyedNode& node) {
    return std::ranges::count(names, node.config.name) == 0;
  });
  for (const std::string& name : names) {
    if (std::ranges::none_of(nodes, [&](const auto& node) { return node.config.name == name; })) {
      return config.find_node(name).get_error();
    }
  }
  return nodes;
}

// Prints what `node` did not apply. A node reads its own files, so this fails if those lack a
// reloadable setting of `config`, or its `key_fingerprints`.
Status check_reload(const Config& config, const std::vector<std::string>& key_fingerprints,
                    const NodeConfig& node, const nlohmann::json& response) {
  if (response.value("name", "") != node.name) {
    return make_error("{} belongs to {}", node.address, response.value("name", ""));
  }
  fmt::print("{}: reloaded\n", node.name);
  const auto file_settings = response.value("file_settings", SettingValues());
  for (const std::string& difference : list_setting_differences(
           response.value("running_settings", SettingValues()), file_settings)) {
    fmt::print("{}: not applied until its restart: {}\n", node.name, difference);
  }
  // An unlisted proxy's own entry is not in `config`.
  SettingValues expected_settings = list_startup_settings(config, node.name);
  expected_settings.insert(file_settings.begin(), file_settings.end());
  for (const std::string& difference : list_setting_differences(file_settings, expected_settings)) {
    fmt::print("{}: not applied, because in its own file {}\n", node.name, difference);
  }

  const NodeKind kind = node.is_replica() ? NodeKind::kReplica : NodeKind::kProxy;
  SettingValues actual = response.value("reloadable_settings", SettingValues());
  SettingValues expected = list_reloadable_settings(config, kind);
  actual["the key ring"] = response.at("key_fingerprints").dump();
  expected["the key ring"] = nlohmann::json(key_fingerprints).dump();
  const std::vector<std::string> differences = list_setting_differences(actual, expected);
  if (differences.empty()) return {};
  return make_error("in its own files, {}; copy the current ones to the host of {}",
                    fmt::join(differences, "; "), node.address);
}

// A proxy's systemd unit reloads it from its own host, which lacks the cluster key.
KeyScope get_required_scope(const Config& config, const std::vector<std::string>& names) {
  const auto is_proxy = [&](const std::string& name) { return config.find_proxy(name).is_ok(); };
  return !names.empty() && std::ranges::all_of(names, is_proxy) ? KeyScope::kProxy
                                                                : KeyScope::kCluster;
}

// Has the replicas pass the reload to `proxy_names`, or to every proxy if that is empty. Returns
// whether a majority of the voters will: then no such proxy reaches a quorum without it.
bool relay_reload(const Config& config, uint64_t reload_id,
                  const std::vector<std::string>& proxy_names) {
  // It fails on a proxy's host, which lacks the cluster key.
  const auto client = AdminClient::create(config);
  if (!client) return false;
  const Result<Config> voter_config = load_voter_config(config.path);
  if (!voter_config) return false;
  // A learner may vote by the time that the proxy returns.
  std::vector<NodeConfig> replicas = voter_config->replicas;
  const auto voter_count = std::ssize(replicas);
  for (const NodeConfig& replica : config.replicas) {
    if (!voter_config->find_replica_index(replica.name)) replicas.push_back(replica);
  }
  const auto results =
      (*client)->call_all(replicas, "relay_reload",
                          {{"reload_id", reload_id}, {"proxies", proxy_names}}, kRelayTimeout);
  return std::count_if(results.begin(), results.begin() + voter_count,
                       std::mem_fn(&Result<nlohmann::json>::is_ok)) > voter_count / 2;
}

Status reload_nodes(const ReloadArguments& arguments) {
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_config(arguments.config_path));
  const KeyScope scope = get_required_scope(config, arguments.node_names);
  CIDREL_ASSIGN_OR_RETURN(const KeyRing key_ring, load_cluster_key_ring(config, scope));
  CIDREL_ASSIGN_OR_RETURN(const auto client, AdminClient::create(config, scope));
  CIDREL_ASSIGN_OR_RETURN(const auto survey, select_nodes(*client, config, arguments.node_names));
  std::vector<NodeConfig> nodes(survey.size());
  std::ranges::transform(survey, nodes.begin(), &SurveyedNode::config);
  const uint64_t reload_id = std::chrono::system_clock::now().time_since_epoch() / 1us;
  const auto results =
      client->call_all(nodes, "reload", {{"reload_id", reload_id}}, kReloadTimeout);
  const bool is_for_all_nodes = arguments.node_names.empty();
  std::vector<std::string> missed_proxies;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!results[index] && results[index].get_error().error_number != 0 &&
        !nodes[index].is_replica()) {
      missed_proxies.push_back(nodes[index].name);
    }
  }
  // A proxy that is neither listed nor known to a replica may have missed it too.
  const bool is_relayed =
      is_for_all_nodes ? relay_reload(config, reload_id, {})
                       : !missed_proxies.empty() && relay_reload(config, reload_id, missed_proxies);
  std::string failures;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const NodeConfig& node = nodes[index];
    const Status status =
        results[index] ? check_reload(config, key_ring.list_fingerprints(), node, *results[index])
                       : results[index].get_error();
    if (status) continue;
    const bool is_refused = status.get_error().error_number == ECONNREFUSED;
    if (status.get_error().error_number == kMembershipWaitError) {
      fmt::print("{}: not a member; it rereads its files while it waits\n", node.name);
    } else if (is_refused && survey[index].refusal == Refusal::kActive) {
      failures += fmt::format("\n  {}: {}", node.name, get_node_reason(survey[index].status));
    } else if (is_refused && survey[index].refusal == Refusal::kStopped && is_for_all_nodes) {
      fmt::print("{}: down; it reads its files when it starts{}\n", node.name,
                 node.is_replica() || !is_relayed ? "" : " or reconnects");
    } else {
      failures += fmt::format("\n  {}: {}", node.name, status.get_error().message);
    }
  }
  if (!failures.empty()) return make_error("some nodes did not reload:{}", failures);
  const auto first_response = std::ranges::find_if(results, &Result<nlohmann::json>::is_ok);
  if (first_response == results.end()) return make_error("no node was reached");
  if (is_for_all_nodes && first_response - results.begin() >= std::ssize(config.replicas)) {
    return make_error("no replica was reached, so proxies that {} lacks are unknown", config.path);
  }
  if (!missed_proxies.empty() && !is_relayed) {
    return make_error(
        "if {} is only cut off, it may miss the reload: no majority of replicas has "
        "stored it",
        fmt::join(missed_proxies, " or "));
  }
  return {};
}

}  // namespace

void register_reload_command(CliCommand& root, const CliContext&) {
  CliCommand command = root.add_subcommand(
      "reload", "Make nodes reread their keys, replica addresses, users and certificates");
  auto arguments = std::make_shared<ReloadArguments>();
  command.add_config_option(arguments->config_path);
  command.add_option("nodes", &arguments->node_names, "Node names (default: all)");
  command.set_action([arguments] { return reload_nodes(*arguments); });
}

}  // namespace cidrel
