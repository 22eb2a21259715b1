#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "config/config.h"
#include "node/admin_client.h"

namespace cidrel {

// Returns the status object of each of `nodes`, in order, within 1.5 s. A node that does not answer
// has only name, zone, "reachable": false, and the cause under "reason".
std::vector<nlohmann::json> fetch_node_statuses(AdminClient& client,
                                                const std::vector<NodeConfig>& nodes);

struct SurveyedNode {
  NodeConfig config;
  nlohmann::json status;
};

// Like fetch_node_statuses() for Config::list_nodes(), followed by the proxies that a replica knows
// and `config` lacks. The status of such a proxy has its address under "unlisted_address".
std::vector<SurveyedNode> survey_cluster(AdminClient& client, const Config& config);

bool is_node_reachable(const nlohmann::json& status);
bool is_node_ready(const nlohmann::json& status);
// Returns why the node does not serve, or "".
std::string get_node_reason(const nlohmann::json& status);

}  // namespace cidrel
