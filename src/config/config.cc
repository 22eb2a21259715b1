#include "config/config.h"

#include <filesystem>

namespace cidrel {
namespace {

Result<size_t> find_node_index(const std::vector<NodeConfig>& nodes, std::string_view kind,
                               std::string_view name, const std::string& path) {
  std::vector<std::string_view> names;
  for (const NodeConfig& node : nodes) {
    if (node.name == name) return names.size();
    names.push_back(node.name);
  }
  return make_error("{} has no {} named '{}'; it has: {}", path, kind, name,
                    names.empty() ? "none" : fmt::to_string(fmt::join(names, ", ")));
}

}  // namespace

Status check_replica_count(uint64_t count) {
  if (count % 2 == 1 && count <= kMaxReplicas) return {};
  return make_error("expected 1, 3, 5 or 7 replicas, got {}", count);
}

void Config::visit_options(OptionVisitor& visitor) {
  visitor.visit_string({"cluster_id",
                        "Required. Identifies the cluster: nodes and data directories with "
                        "another ID are refused."},
                       cluster_id);
  visitor.visit_enum({"durability",
                      "`disk` replies once a write is on stable storage. `memory` does not wait "
                      "for the flush, and can lose the newest writes if a majority loses power."},
                     durability, {"disk", "memory"});
  visitor.visit_boolean({"enable_faults", "Lets `cidrel fault` inject faults. For tests only."},
                        enable_faults);
  visitor.visit_string(
      {"secrets.key_ring_file", "Keys of replicas and administrators. `cidrel key` rotates them."},
      key_ring_file);
  visitor.visit_string({"secrets.proxy_key_ring_file",
                        "Keys of proxies, which can only submit commands and read the log. `cidrel "
                        "key` derives them."},
                       proxy_key_ring_file);
  visitor.visit_string({"secrets.request_id_key_file",
                        "Key under which request IDs are hashed. It never changes, and "
                        "a restore needs it."},
                       request_id_key_file);
  protocol.visit_options(visitor);
  network.visit_options(visitor);
  wal.visit_options(visitor);
  storage.visit_options(visitor);
  history.visit_options(visitor);
  proxy.visit_options(visitor);
}

void NodeConfig::visit_options(OptionVisitor& visitor, NodeKind kind) {
  visitor.visit_string({"name", "Required. Unique among the nodes."}, name);
  visitor.visit_string({"zone", "Required. The node's failure domain."}, zone);
  visitor.visit_string(
      {"address", "Required. `host:port` for other nodes and the command line, UDP and TCP."},
      address);
  if (kind == NodeKind::kReplica) {
    visitor.visit_string({"data_dir", "Required. The replica's data directory."}, data_directory);
  } else {
    visitor.visit_string({"client_address", "Required. `host:port` on which clients connect."},
                         client_address);
  }
  visitor.visit_string(
      {"metrics_address", "`host:port` of the HTTP metrics and health endpoints. Empty: none."},
      metrics_address);
}

void UserConfig::visit_options(OptionVisitor& visitor) {
  visitor.visit_string({"name", "Required. The user name in `AUTH`."}, name);
  visitor.visit_string({"password_hash", "Required. The output of `cidrel hash-password`."},
                       password_hash);
  visitor.visit_enum({"role", "Each role includes the ones before it."}, role,
                     {kRoleNames.begin(), kRoleNames.end()});
}

Result<ReplicaIndex> Config::find_replica_index(std::string_view name) const {
  CIDREL_ASSIGN_OR_RETURN(const size_t index, find_node_index(replicas, "replica", name, path));
  return static_cast<ReplicaIndex>(index);
}

Result<NodeConfig> Config::find_proxy(std::string_view name) const {
  CIDREL_ASSIGN_OR_RETURN(const size_t index, find_node_index(proxies, "proxy", name, path));
  return proxies[index];
}

Result<NodeConfig> Config::find_node(std::string_view name) const {
  const std::vector<NodeConfig> nodes = list_nodes();
  CIDREL_ASSIGN_OR_RETURN(const size_t index, find_node_index(nodes, "node", name, path));
  return nodes[index];
}

std::vector<NodeConfig> Config::list_nodes() const {
  std::vector<NodeConfig> nodes = replicas;
  nodes.insert(nodes.end(), proxies.begin(), proxies.end());
  return nodes;
}

std::string Config::get_directory() const { return std::filesystem::path(path).parent_path(); }

}  // namespace cidrel
