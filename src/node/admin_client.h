#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "config/cluster_settings.h"
#include "config/config.h"
#include "net/rpc_client.h"

namespace cidrel {

// Reads the key ring file of `config`, or for KeyScope::kProxy its proxy key ring file.
Result<KeyRing> load_cluster_key_ring(const Config& config, KeyScope scope = KeyScope::kCluster);

// Tells whether a node serves `method` only to callers with its own ClusterSettings. The others
// are needed to diagnose a mismatch, or to inject faults around it.
bool requires_agreement(std::string_view method);

// Calls the administrative methods of nodes, with the cluster key as the credential. Requests and
// responses are JSON. Injected faults never affect these calls. Blocking and thread-safe.
//
// Every node has these methods:
//   status   name, zone, reachable, pid, ready, reason, key_fingerprints (the sending key first),
//            instance_id, settings, mismatches, known_proxies, active_proxies (by address),
//            exited_proxies (instance IDs), active_replicas (names), release, the versions,
//            generation, voters, learners, and the fields of its role
//   metrics  an object from `name{labels}` to a number, or for a histogram to its count and its
//            sum, p50, p99, p999 and maximum in seconds
//   reload   rereads the key ring and the replicas' addresses; responds with the new status
//            and the SettingValues running_settings, file_settings and reloadable_settings
//   fault    see node/fault_plan.h
// A proxy also has `trace`; see proxy/command_tracer.h. A replica also has `relay_reload`, whose
// request has the reload_id of `reload` and the proxies' names; see node/reload_relay.h.
class AdminClient {
 public:
  // Reads the key ring of `config`. With KeyScope::kProxy, only proxies serve the calls.
  static Result<std::unique_ptr<AdminClient>> create(const Config& config,
                                                     KeyScope scope = KeyScope::kCluster);
  AdminClient(const KeyRing& key_ring, ClusterSettings settings);

  const ClusterSettings& get_settings() const { return settings_; }

  // An Error's error_number is 0 if the method failed, and EBUSY while the node is starting.
  // Otherwise it is as for RpcClient::call().
  Result<nlohmann::json> call(const NodeConfig& node, std::string_view method,
                              const nlohmann::json& request, Duration timeout);
  // Calls all of `nodes` concurrently, and returns the results in the same order.
  std::vector<Result<nlohmann::json>> call_all(const std::vector<NodeConfig>& nodes,
                                               std::string_view method,
                                               const nlohmann::json& request, Duration timeout);

  // For the methods that replicas register through RpcRegistry.
  RpcClient& get_rpc_client() { return rpc_client_; }

 private:
  const ClusterSettings settings_;
  RpcClient rpc_client_;
  RpcClient diagnostic_client_;  // Sends no settings, so that release 0.1.0 answers too.
  RpcClient proxy_client_;       // A proxy can verify only the proxy secret.
};

}  // namespace cidrel
