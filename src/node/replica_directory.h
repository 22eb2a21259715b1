#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/peer_rpc.h"
#include "base/task_runner.h"
#include "config/config.h"
#include "net/host_resolver.h"
#include "net/rpc_client.h"
#include "net/udp_transport.h"
#include "node/fault_injector.h"

namespace cidrel {

// Knows where the members are, by slot. It keeps the transport's addresses current, by resolving
// host names again every few seconds on a thread of its own, and routes calls. Thread-safe.
class ReplicaDirectory final : public PeerRpcClient {
 public:
  // On the loop's thread. A name that does not resolve is logged, and tried again later.
  ReplicaDirectory(std::vector<NodeConfig> replicas, const KeyRing& key_ring, EventLoop& loop,
                   UdpTransport& transport, const FaultInjector& fault_injector,
                   ByteView caller_settings = {});

  // Blocks while it resolves the addresses. `replicas` is as from list_slot_configs().
  void set_replicas(std::vector<NodeConfig> replicas);
  void set_key_ring(const KeyRing& key_ring) { rpc_client_.set_key_ring(key_ring); }
  void stop_extending_calls() { rpc_client_.stop_extending_calls(); }

  Result<Bytes> call(ReplicaIndex replica, std::string_view method, ByteView request) override;

 private:
  NodeConfig get_replica(ReplicaIndex replica);
  // Returns the last successful resolution of `address`, or else `address`.
  std::string find_numeric_address(const std::string& address);
  void resolve_addresses();
  void update_source_address(const SocketAddress& own_address);

  EventLoop& loop_;
  UdpTransport& transport_;
  const FaultInjector& fault_injector_;
  HostResolver host_resolver_;
  RpcClient rpc_client_;

  std::mutex replica_mutex_;
  std::map<std::string, std::string> numeric_addresses_;  // By NodeConfig::address.
  std::vector<NodeConfig> replicas_;
  // Held during a resolution, so that an earlier one cannot overwrite a later one.
  std::mutex resolution_mutex_;
  std::vector<std::string> last_outcomes_;  // Each replica's numeric address, or "unresolved".
  std::unique_ptr<TaskRunner> resolver_;
};

}  // namespace cidrel
