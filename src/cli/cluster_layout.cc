#include "cli/cluster_layout.h"

#include <filesystem>
#include <map>

#include "config/address.h"
#include "config/secrets.h"
#include "os/text_file.h"

namespace cidrel {
namespace {

constexpr uint64_t kProxyNodeOffset = kMaxProxiesPerHost;
constexpr uint64_t kProxyMetricsOffset = 2 * kMaxProxiesPerHost;
constexpr uint64_t kReplicaNodeOffset = 3 * kMaxProxiesPerHost;
constexpr uint64_t kReplicaMetricsOffset = kReplicaNodeOffset + 10;

Result<std::vector<NodeConfig>> generate_nodes(const ClusterLayout& layout, NodeKind kind) {
  const bool is_replica = kind == NodeKind::kReplica;
  std::vector<NodeConfig> nodes;
  std::map<std::string, uint64_t> count_by_host;
  for (const NodePlacement& placement : is_replica ? layout.replicas : layout.proxies) {
    const uint64_t index_on_host = count_by_host[placement.host]++;
    if (index_on_host >= kMaxProxiesPerHost) {
      return make_error("more than {} proxies on {}", kMaxProxiesPerHost, placement.host);
    }
    const auto get_address = [&](uint64_t offset) {
      const auto port = static_cast<uint16_t>(layout.base_port + offset + index_on_host);
      return format_host_port({placement.host, port});
    };
    NodeConfig node{
        .name = fmt::format("{}-{}", is_replica ? "replica" : "proxy", nodes.size()),
        .zone = placement.zone,
        .address = get_address(is_replica ? kReplicaNodeOffset : kProxyNodeOffset),
        .metrics_address = get_address(is_replica ? kReplicaMetricsOffset : kProxyMetricsOffset),
    };
    if (is_replica) {
      node.data_directory = std::filesystem::path(layout.data_root) / node.name;
    } else {
      node.client_address = get_address(0);
    }
    nodes.push_back(std::move(node));
  }
  return nodes;
}

}  // namespace

std::string get_config_path(const std::string& directory) {
  return std::filesystem::current_path() / directory / "cluster.toml";
}

Result<Config> generate_config(const ClusterLayout& layout,
                               const std::vector<std::string>& settings) {
  constexpr uint64_t kMaxBasePort = UINT16_MAX + 1 - kPortRangeSize;
  if (layout.base_port == 0 || layout.base_port > kMaxBasePort) {
    return make_error("expected a base port from 1 to {}, got {}", kMaxBasePort, layout.base_port);
  }
  CIDREL_RETURN_IF_ERROR(check_replica_count(layout.replicas.size()));
  Config config{.path = get_config_path(layout.directory), .cluster_id = generate_cluster_id()};
  CIDREL_ASSIGN_OR_RETURN(config.replicas, generate_nodes(layout, NodeKind::kReplica));
  CIDREL_ASSIGN_OR_RETURN(config.proxies, generate_nodes(layout, NodeKind::kProxy));
  return apply_settings(std::move(config), settings);
}

Result<Config> append_local_replica(Config config, uint64_t base_port) {
  // A removed member has no table, but may have left its directory.
  const auto is_used = [&](uint64_t candidate) {
    const std::string name = fmt::format("replica-{}", candidate);
    std::error_code error;
    return config.find_replica_index(name) ||
           std::filesystem::exists(std::filesystem::path(config.get_directory()) / "data" / name,
                                   error);
  };
  uint64_t index = config.replicas.size();
  while (is_used(index)) ++index;
  const uint64_t port_offset = index / 10 * 20 + index % 10;
  if (kReplicaMetricsOffset + port_offset >= kPortRangeSize)
    return make_error("a local cluster has ports for {} replicas", index);
  const auto get_address = [&](uint64_t offset) {
    return format_host_port({"127.0.0.1", static_cast<uint16_t>(base_port + offset + port_offset)});
  };
  const std::string name = fmt::format("replica-{}", index);
  config.replicas.push_back({name, std::string(1, "abc"[index % 3]),
                             get_address(kReplicaNodeOffset), get_address(kReplicaMetricsOffset),
                             "data/" + name});
  return apply_settings(std::move(config), {});
}

Result<Config> apply_settings(Config config, const std::vector<std::string>& settings) {
  for (const std::string& setting : settings) {
    CIDREL_RETURN_IF_ERROR(apply_setting(config, setting));
  }
  return parse_config(format_config(config), config.path);
}

Status save_config(const Config& config) {
  return write_resolved_text_file(config.path, format_config(config), 0644);
}

}  // namespace cidrel
