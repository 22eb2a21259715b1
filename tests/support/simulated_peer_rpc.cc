#include "support/simulated_peer_rpc.h"

#include "base/peer_order.h"

namespace cidrel::simulation {

Result<Bytes> SimulatedRpcServers::Server::dispatch(std::string_view method,
                                                    ByteView request) const {
  const auto handler = handlers_.find(method);
  if (handler == handlers_.end()) {
    return make_system_error(ECONNREFUSED, "no server has the method {}", method);
  }
  return invoke_handler_(handler->second, request);
}

Result<Bytes> SimulatedRpcClient::call(ReplicaIndex replica, std::string_view method,
                                       ByteView request) {
  CIDREL_ASSERT(request.size() <= kMaxRpcBytes, "request of {} bytes", request.size());
  if (replica >= kFirstSlotIndex) replica -= kFirstSlotIndex;
  Random& random = scheduler_.get_random();
  if (is_reachable_ && !is_reachable_(replica)) {
    scheduler_.add_blocking_time(random.draw_log_uniform(1ms, 500ms));
    return make_system_error(ETIMEDOUT, "call of {} on replica {} failed", method, replica);
  }
  scheduler_.add_blocking_time(100us + random.draw_exponential(100us));
  Result<Bytes> response = servers_.get_server(replica).dispatch(method, request);
  CIDREL_ASSERT(!response || response->size() <= kMaxRpcBytes, "response of {} bytes",
                response->size());
  return response;
}

}  // namespace cidrel::simulation
