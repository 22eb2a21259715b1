#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "config/config.h"
#include "node/admin_client.h"

namespace cidrel {

// For `cidrel status`, and for callers that ask again.
inline constexpr Duration kStatusTimeout = 1200ms;
// For commands that act on one survey, which must not take a briefly stalled node for a dead one.
inline constexpr Duration kActionStatusTimeout = 5s;

// Returns the status object of each of `nodes`, in order. A node that does not answer within
// `timeout` has only name, zone, "reachable": false, and the cause under "reason".
std::vector<nlohmann::json> fetch_node_statuses(AdminClient& client,
                                                const std::vector<NodeConfig>& nodes,
                                                Duration timeout = kActionStatusTimeout);

// Returns the element of fetch_node_statuses() for the `result` of a call of "status".
nlohmann::json convert_to_node_status(const AdminClient& client, const NodeConfig& node,
                                      Result<nlohmann::json> result);

// A refused connection does not prove that a node has stopped: a firewall may reject it.
enum class Refusal : uint8_t {
  kNone,
  kStopped,  // No node has received from it within AgreementGate::kActivityTimeout.
  kActive,   // It is running, or has only just stopped.
};

struct SurveyedNode {
  NodeConfig config;
  nlohmann::json status;
  Refusal refusal = Refusal::kNone;
};

// Like fetch_node_statuses() for Config::list_nodes(), followed by the members and proxies that a
// replica knows and `config` lacks. The status of such a node has its address under
// "unlisted_address".
std::vector<SurveyedNode> survey_cluster(AdminClient& client, const Config& config,
                                         Duration timeout = kActionStatusTimeout);
// The same, but waits to survey again after a Refusal::kActive, which then means a running node.
std::vector<SurveyedNode> survey_cluster_confirming_refusals(AdminClient& client,
                                                             const Config& config);

bool is_node_reachable(const nlohmann::json& status);
bool is_node_ready(const nlohmann::json& status);
// The members from which the node has recently received.
std::vector<std::string> list_active_replicas(const nlohmann::json& status);
// Returns why the node does not serve, or "".
std::string get_node_reason(const nlohmann::json& status);

}  // namespace cidrel
