#pragma once

#include <array>
#include <functional>
#include <map>
#include <string>

#include "base/peer_rpc.h"
#include "support/scheduler.h"

namespace cidrel::simulation {

// The RPC servers of all replicas.
class SimulatedRpcServers {
 public:
  class Server : public RpcRegistry {
   public:
    using HandlerInvoker = std::function<Result<Bytes>(const RpcHandler&, ByteView request)>;

    void set_handler_invoker(HandlerInvoker invoker) { invoke_handler_ = std::move(invoker); }
    void register_method(std::string_view method, RpcHandler handler) override {
      handlers_[std::string(method)] = std::move(handler);
    }
    // Forgets the handlers. Call it before their owners are destroyed.
    void stop() { handlers_.clear(); }
    Result<Bytes> dispatch(std::string_view method, ByteView request) const;

   private:
    std::map<std::string, RpcHandler, std::less<>> handlers_;
    HandlerInvoker invoke_handler_ = [](const RpcHandler& handler, ByteView request) {
      return handler(request);
    };
  };

  Server& get_server(ReplicaIndex replica) { return servers_.at(replica); }

 private:
  std::array<Server, kMaxReplicas> servers_;
};

// Runs the peer's handler inside call(), and records the round trip as blocking time.
class SimulatedRpcClient : public PeerRpcClient {
 public:
  // Is asked once per call. False fails the call after a timeout.
  using ReachabilityTest = std::function<bool(ReplicaIndex)>;

  SimulatedRpcClient(Scheduler& scheduler, SimulatedRpcServers& servers,
                     ReachabilityTest is_reachable = {})
      : scheduler_(scheduler), servers_(servers), is_reachable_(std::move(is_reachable)) {}

  Result<Bytes> call(ReplicaIndex replica, std::string_view method, ByteView request) override;

 private:
  Scheduler& scheduler_;
  SimulatedRpcServers& servers_;
  ReachabilityTest is_reachable_;
};

}  // namespace cidrel::simulation
