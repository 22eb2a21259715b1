#include "node/admin_client.h"

#include <thread>

#include "config/secrets.h"
#include "node/json_text.h"
#include "node/membership_discovery.h"
#include "os/descriptor.h"

namespace cidrel {

Result<KeyRing> load_cluster_key_ring(const Config& config, KeyScope scope) {
  const auto load_keys = scope == KeyScope::kProxy ? load_proxy_key_ring : load_key_ring;
  CIDREL_ASSIGN_OR_RETURN(const std::vector<Bytes> keys, load_keys(config));
  return KeyRing(config.cluster_id, keys, scope);
}

bool requires_agreement(std::string_view method) {
  return method != "status" && method != "metrics" && method != "fault" &&
         method != kMembershipMethod && method != kOfferMembershipMethod;
}

AdminClient::AdminClient(const KeyRing& key_ring, ClusterSettings settings)
    : settings_(std::move(settings)),
      rpc_client_(key_ring, encode_values(settings_)),
      diagnostic_client_(key_ring),
      proxy_client_(key_ring.derive_proxy_ring(), encode_values(settings_)) {}

Result<std::unique_ptr<AdminClient>> AdminClient::create(const Config& config, KeyScope scope) {
  CIDREL_ASSIGN_OR_RETURN(const KeyRing key_ring, load_cluster_key_ring(config, scope));
  // A concurrent call needs four descriptors, and a cluster may have hundreds of proxies.
  raise_open_file_limit();
  ClusterDefinition definition{list_replica_names(config)};
  // An operator's host need not have this key, but a backup with a wrong one cannot be restored.
  if (Result<Bytes> key = load_request_id_key(config)) definition.request_id_key = *std::move(key);
  auto client = std::make_unique<AdminClient>(key_ring, list_cluster_settings(definition));
  // A command does not probe its links, so it uses the packet size that passes all of them.
  for (RpcClient* rpc_client :
       {&client->rpc_client_, &client->diagnostic_client_, &client->proxy_client_}) {
    rpc_client->limit_packet_size(kMinDatagramBytes);
  }
  return client;
}

Result<nlohmann::json> AdminClient::call(const NodeConfig& node, std::string_view method,
                                         const nlohmann::json& request, Duration timeout) {
  RpcClient& replica_client = requires_agreement(method) ? rpc_client_ : diagnostic_client_;
  RpcClient& client = node.is_replica() ? replica_client : proxy_client_;
  CIDREL_ASSIGN_OR_RETURN(const Bytes response,
                          client.call(node.address, method, format_json(request), timeout));
  return parse_json(response);
}

std::vector<Result<nlohmann::json>> AdminClient::call_all(const std::vector<NodeConfig>& nodes,
                                                          std::string_view method,
                                                          const nlohmann::json& request,
                                                          Duration timeout) {
  std::vector<Result<nlohmann::json>> responses(nodes.size());
  std::vector<std::jthread> threads;
  threads.reserve(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    threads.emplace_back(
        [&, index] { responses[index] = call(nodes[index], method, request, timeout); });
  }
  threads.clear();
  return responses;
}

}  // namespace cidrel
