#pragma once

#include <atomic>

#include "base/peer_rpc.h"
#include "protocol/types/log_lineage.h"

// Binds the calls that read checkpoints and history to one log: each request starts with the
// caller's LogId, and a replica that holds another log refuses it.

namespace cidrel {

class LogRpcClient final : public PeerRpcClient {
 public:
  explicit LogRpcClient(PeerRpcClient& client) : client_(client) {}

  void set_log_id(LogId id) { log_id_.store(id, std::memory_order_release); }
  Result<Bytes> call(ReplicaIndex replica, std::string_view method, ByteView request) override;

 private:
  PeerRpcClient& client_;
  std::atomic<LogId> log_id_;
};

class LogRpcRegistry final : public RpcRegistry {
 public:
  // `stored_log_id` outlives the handlers. While it is 0, they refuse every call. The exceptions
  // are the methods that begin with `open_method`, whose callers check the data by a hash.
  LogRpcRegistry(RpcRegistry& registry, const std::atomic<LogId>& stored_log_id,
                 std::string_view open_method)
      : registry_(registry), stored_log_id_(stored_log_id), open_method_(open_method) {}

  void register_method(std::string_view method, RpcHandler handler) override;

 private:
  RpcRegistry& registry_;
  const std::atomic<LogId>& stored_log_id_;
  std::string_view open_method_;
};

}  // namespace cidrel
