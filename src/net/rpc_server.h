#pragma once

#include <memory>
#include <string_view>

#include "base/metrics.h"
#include "base/peer_rpc.h"
#include "net/key_ring.h"
#include "net/socket_address.h"

namespace cidrel {

// Serves RpcClient. One thread does all network I/O without blocking, so a stalled connection
// holds no thread. Each bulk method has its own threads, so that LOG.READ cannot delay a catch-up,
// and the administrative methods share some. A bulk thread takes its next call once its response
// has been sent, which bounds the memory of responses. Connections are bounded in number, those
// that have yet to authenticate separately: at a bound, a new connection displaces the least
// recently used one of its kind. A handshake has a timeout.
//
// Methods are registered before start(). set_key_ring() and report_metrics() are thread-safe.
class RpcServer final : public RpcRegistry {
 public:
  static constexpr size_t kMaxUnauthenticatedConnections = 256;
  static constexpr size_t kMaxAuthenticatedConnections = 512;
  static constexpr size_t kBulkThreadCount = 8;  // For each method.
  // Of those, for the hosts that take their responses slowly.
  static constexpr size_t kMaxSlowHostThreadCount = 6;

  // Listens at once. Connections wait in the backlog until refuse_calls() or start().
  static Result<std::unique_ptr<RpcServer>> create(
      const SocketAddress& address, const KeyRing& key_ring,
      size_t max_unauthenticated_count = kMaxUnauthenticatedConnections);
  ~RpcServer() override;

  void register_method(std::string_view method, RpcHandler handler) override;
  void register_admin_method(std::string_view method, RpcHandler handler);
  // `get_action` names a method for the audit log, or returns an empty string to log none of its
  // calls.
  using AuditActionLookup =
      std::function<std::string_view(std::string_view method, bool is_administrative)>;
  // `describe_request` adds a detail to the event. An administrative call is answered after its
  // event has been written.
  using AuditDetailLookup = std::function<std::string(std::string_view method, ByteView request)>;
  void set_audit_actions(AuditActionLookup get_action, AuditDetailLookup describe_request);
  // Before start(). `check` precedes each handler, and its Error refuses the call.
  using CallerCheck =
      std::function<Status(std::string_view method, KeyScope scope, ByteView caller_settings)>;
  void set_caller_check(CallerCheck check);

  // Answers every call with `reason` and EBUSY until start(). At most one call, before start().
  void refuse_calls(std::string reason);
  void start();
  // Waits for the running handlers. No handler runs afterwards.
  void stop();

  // A connection whose key has left the ring is closed at its next request.
  void set_key_ring(const KeyRing& key_ring);
  SocketAddress get_local_address() const;
  void report_metrics(MetricSink& sink) const;

 private:
  class Implementation;
  explicit RpcServer(std::unique_ptr<Implementation> implementation);
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace cidrel
