#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"
#include "net/key_ring.h"

namespace cidrel {

// Begins the message of a call to a running server that has refused the key.
inline constexpr std::string_view kAuthenticationErrorPrefix = "authentication with";

// Calls methods of any node's RpcServer over TLS, and keeps a few idle connections to each.
// Thread-safe; concurrent calls use separate connections.
class RpcClient {
 public:
  // `caller_settings` accompany each request, for RpcServer::set_caller_check().
  explicit RpcClient(const KeyRing& key_ring, ByteView caller_settings = {});
  ~RpcClient();

  void set_key_ring(const KeyRing& key_ring);
  // Later connections send and receive no larger packet than a datagram with this UDP payload. By
  // default, TCP stalls on a link that silently drops packets below the interface's MTU.
  void limit_packet_size(size_t datagram_bytes);

  // From now on, no call continues for another timeout.
  void stop_extending_calls();

  // Blocks for at most `timeout`, which includes the resolution of a host name in `address`
  // ("host:port"), plus 16 round trips of the connection. But once a call has timed out while its
  // response was arriving, calls to that address may take up to 32 timeouts while theirs arrive.
  // A handler's Error is returned unchanged, with its error_number. Any other Error names `address`
  // and has an error_number, such as ECONNREFUSED or ETIMEDOUT. When an idle connection turns out
  // to be broken the request is sent again, so methods must tolerate a repeated call.
  // A CallCancellation can end the call before its timeout.
  Result<Bytes> call(const std::string& address, std::string_view method, ByteView request,
                     Duration timeout);

 private:
  class Implementation;
  const std::string label_suffix_;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace cidrel
