#include "cli/cluster_status.h"

#include <mutex>
#include <set>
#include <thread>

#include "clock/software_clock.h"
#include "config/member_config.h"
#include "node/agreement_gate.h"

namespace cidrel {
namespace {

using nlohmann::json;

// The least time that is left for the calls to unlisted proxies, after a replica's answer.
constexpr Duration kUnlistedProxyTimeout = 300ms;

// Compares a node's settings with those of this program and its configuration file.
void add_client_mismatch(const AdminClient& client, json& status) {
  // Release 0.1.0 reports no settings.
  const json values = status.value("settings", json{{"message_version", "4"}});
  ClusterSettings settings;
  for (const auto& [name, value] : values.items()) settings.push_back({name, value});
  const std::string mismatch =
      describe_mismatch(status.value("name", ""), settings, "this command",
                        omit_added_replicas(client.get_settings(), settings));
  if (!mismatch.empty()) status["mismatches"].push_back(mismatch);
}

// Without `is_listed`, `node` is a replica's record, and the process may have been replaced.
json convert_to_status(const AdminClient& client, const NodeConfig& node, Result<json> result,
                       bool is_listed = true) {
  if (result && is_listed && result->value("name", "") != node.name) {
    result = make_error("{} belongs to {}", node.address, result->value("name", ""));
  }
  if (!result) {
    return {{"name", node.name},
            {"zone", node.zone},
            {"reachable", false},
            {"reason", result.get_error().message}};
  }
  add_client_mismatch(client, *result);
  return *std::move(result);
}

// A listed proxy whose address is a host name is also found under its numeric address.
bool is_same_process(const json& listed, const json& unlisted) {
  return listed["name"] == unlisted["name"] &&
         listed.value("instance_id", "") == unlisted.value("instance_id", "");
}

// The result is preliminary: ClusterSurvey::check_activity() may still find a sign of the node.
Refusal classify_refusal(const Result<json>& result) {
  return !result && result.get_error().error_number == ECONNREFUSED ? Refusal::kStopped
                                                                    : Refusal::kNone;
}

class ClusterSurvey {
 public:
  ClusterSurvey(AdminClient& client, const Config& config, Duration timeout)
      : client_(client), timeout_(timeout) {
    for (const NodeConfig& node : config.list_nodes()) {
      listed_nodes_.push_back({node, {}});
      called_addresses_.insert(node.address);
      called_names_.insert(node.name);
    }
  }

  std::vector<SurveyedNode> fetch_nodes() {
    // Each replica's proxies are called as soon as it answers, so the timeouts do not add up.
    std::vector<std::jthread> threads;
    threads.reserve(listed_nodes_.size());
    for (SurveyedNode& node : listed_nodes_) threads.emplace_back([&] { fetch_listed_node(node); });
    threads.clear();

    for (SurveyedNode& node : listed_nodes_) {
      check_activity(node, active_replicas_.contains(node.config.name) ||
                               active_proxies_.contains(node.config.address));
    }
    std::vector<SurveyedNode> nodes = listed_nodes_;
    for (auto& [name, member] : unlisted_members_) {
      check_activity(member, active_replicas_.contains(name));
      nodes.push_back(member);
    }
    for (auto& entry : unlisted_proxies_) {
      check_activity(entry.second, active_proxies_.contains(entry.first));
      // Such a proxy has exited, and nothing says that it will start again.
      if (entry.second.refusal == Refusal::kStopped) continue;
      if (!is_node_reachable(entry.second.status)) {
        if (has_exited(entry.first)) continue;
        apply_recorded_name(entry.second);
      }
      // Replicas may see a listed proxy under a translated address, which refuses connections.
      if (entry.second.refusal == Refusal::kActive)
        entry.second.status["instance_id"] = active_proxies_.at(entry.first);
      const auto is_duplicate = [&](const SurveyedNode& listed) {
        return is_same_process(listed.status, entry.second.status);
      };
      if (std::ranges::none_of(listed_nodes_, is_duplicate)) nodes.push_back(entry.second);
    }
    return nodes;
  }

 private:
  // Whether each process that any replica has recorded at `address` has announced its exit.
  bool has_exited(const std::string& address) const {
    return std::ranges::includes(exited_proxies_, known_proxies_.at(address));
  }

  // The replica that answered first may have had only the address, without the announcement.
  void apply_recorded_name(SurveyedNode& proxy) const {
    const auto record = named_proxies_.find(proxy.config.address);
    if (record == named_proxies_.end()) return;
    proxy.config = record->second;
    proxy.status["name"] = proxy.config.name;
    proxy.status["zone"] = proxy.config.zone;
  }

  static void check_activity(SurveyedNode& node, bool is_active) {
    if (node.refusal == Refusal::kNone || !is_active) return;
    node.refusal = Refusal::kActive;
    node.status["reason"] = fmt::format(
        "{}, but another node has received from it in the last {} s: a firewall may reject TCP to "
        "{}",
        get_node_reason(node.status), AgreementGate::kActivityTimeout / 1s, node.config.address);
  }

  void fetch_listed_node(SurveyedNode& node) {
    Result<json> result = client_.call(node.config, "status", json::object(), timeout_);
    node.refusal = classify_refusal(result);
    node.status = convert_to_status(client_, node.config, std::move(result));
    fetch_named_nodes(node.status);
  }

  // Calls the members and proxies that `status` is the first to name. Only voters know the proxies,
  // and the file may list none.
  void fetch_named_nodes(json& status) {
    take_active_peers(status);
    std::vector<std::jthread> threads;
    for (const NodeConfig& config : take_uncalled_nodes(status))
      threads.emplace_back([this, config] { fetch_unlisted_node(config); });
  }

  void fetch_unlisted_node(const NodeConfig& config) {
    const Duration timeout = std::max(deadline_ - read_monotonic_time(), kUnlistedProxyTimeout);
    Result<json> result = client_.call(config, "status", json::object(), timeout);
    const Refusal refusal = classify_refusal(result);
    SurveyedNode unlisted{
        config, convert_to_status(client_, config, std::move(result), config.is_replica()),
        refusal};
    unlisted.config.name = unlisted.status.value("name", "");
    unlisted.status["unlisted_address"] = config.address;
    fetch_named_nodes(unlisted.status);
    const std::lock_guard lock(mutex_);
    if (config.is_replica()) {
      unlisted_members_.emplace(config.name, std::move(unlisted));
    } else {
      unlisted_proxies_.emplace(config.address, std::move(unlisted));
    }
  }

  void take_active_peers(json& status) {
    const std::lock_guard lock(mutex_);
    for (const std::string& name : list_active_replicas(status)) active_replicas_.insert(name);
    active_proxies_.merge(status.value("active_proxies", std::map<std::string, std::string>()));
    status.erase("active_replicas");
    status.erase("active_proxies");
  }

  std::vector<NodeConfig> take_uncalled_nodes(json& status) {
    const std::lock_guard lock(mutex_);
    std::vector<NodeConfig> nodes;
    for (const json& entry : status.value("known_members", json::array())) {
      const Member member{entry.value("name", ""), entry.value("zone", ""),
                          entry.value("address", "")};
      if (called_names_.insert(member.name).second) nodes.push_back(find_member_config({}, member));
    }
    status.erase("known_members");
    for (const json& entry : status.value("known_proxies", json::array())) {
      NodeConfig proxy{entry.value("name", ""), entry.value("zone", ""),
                       entry.value("address", "")};
      if (proxy.name.empty()) {
        proxy.name = proxy.address;
      } else {
        named_proxies_.emplace(proxy.address, proxy);
      }
      known_proxies_[proxy.address].insert(entry.value("instance_id", ""));
      if (called_addresses_.insert(proxy.address).second) nodes.push_back(std::move(proxy));
    }
    exited_proxies_.merge(status.value("exited_proxies", std::set<std::string>()));
    status.erase("known_proxies");
    status.erase("exited_proxies");
    return nodes;
  }

  AdminClient& client_;
  const Duration timeout_;
  const MonotonicTime deadline_ = read_monotonic_time() + timeout_ + kUnlistedProxyTimeout;
  std::vector<SurveyedNode> listed_nodes_;
  std::mutex mutex_;
  std::set<std::string> called_addresses_;
  std::set<std::string> called_names_;
  std::set<std::string> active_replicas_;
  std::map<std::string, SurveyedNode> unlisted_members_;        // By name.
  std::map<std::string, std::string> active_proxies_;           // Instance IDs by address.
  std::map<std::string, SurveyedNode> unlisted_proxies_;        // By address.
  std::map<std::string, NodeConfig> named_proxies_;             // By address.
  std::map<std::string, std::set<std::string>> known_proxies_;  // Instance IDs by address.
  std::set<std::string> exited_proxies_;                        // Instance IDs.
};

}  // namespace

json convert_to_node_status(const AdminClient& client, const NodeConfig& node,
                            Result<json> result) {
  return convert_to_status(client, node, std::move(result));
}

std::vector<json> fetch_node_statuses(AdminClient& client, const std::vector<NodeConfig>& nodes,
                                      Duration timeout) {
  auto results = client.call_all(nodes, "status", json::object(), timeout);
  std::vector<json> statuses(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    statuses[index] = convert_to_status(client, nodes[index], std::move(results[index]));
  }
  return statuses;
}

std::vector<SurveyedNode> survey_cluster(AdminClient& client, const Config& config,
                                         Duration timeout) {
  return ClusterSurvey(client, config, timeout).fetch_nodes();
}

std::vector<SurveyedNode> survey_cluster_confirming_refusals(AdminClient& client,
                                                             const Config& config) {
  std::vector<SurveyedNode> nodes = survey_cluster(client, config);
  if (std::ranges::count(nodes, Refusal::kActive, &SurveyedNode::refusal) == 0) return nodes;
  // The margin is for the last messages of a stopped node, which may still be queued.
  std::this_thread::sleep_for(AgreementGate::kActivityTimeout * 3 / 2);
  return survey_cluster(client, config);
}

bool is_node_reachable(const json& status) { return status.value("reachable", false); }

bool is_node_ready(const json& status) { return status.value("ready", false); }

std::vector<std::string> list_active_replicas(const json& status) {
  std::vector<std::string> names;
  for (const json& name : status.value("active_replicas", json::array())) {
    if (name.is_string()) names.push_back(name.get<std::string>());  // 0.3.0 lists indexes.
  }
  return names;
}

std::string get_node_reason(const json& status) {
  const auto reason = status.find("reason");
  return reason != status.end() && reason->is_string() ? reason->get<std::string>() : "";
}

}  // namespace cidrel
