#pragma once

// Asio 1.81 uses std::exchange without including its header.
#include <utility>

// clang-format off
#include <boost/asio/awaitable.hpp>
// clang-format on
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <memory>

#include "base/bytes.h"
#include "base/result.h"
#include "net/key_ring.h"

namespace cidrel {

namespace asio = boost::asio;

// Returns a TLS 1.3 context, for either side, that accepts only pre-shared keys.
std::shared_ptr<asio::ssl::context> create_rpc_tls_context();

struct RpcRequest {
  std::string label;  // The method, then optionally a zero byte and the caller's settings.
  Bytes body;
};

// One TLS connection that carries requests and responses in turn. Both sides prove that they hold
// a key of the ring. A failing operation throws boost::system::system_error.
class RpcChannel {
 public:
  RpcChannel(asio::ip::tcp::socket socket, asio::ssl::context& tls_context,
             std::shared_ptr<const KeyRing> key_ring);

  asio::ip::tcp::socket& get_socket() { return stream_.next_layer(); }
  // Makes the pending operation fail.
  void close_socket();
  // It grows as the socket accepts a frame.
  uint64_t count_written_bytes() {
    return BIO_number_written(SSL_get_wbio(stream_.native_handle()));
  }
  uint64_t count_read_bytes() { return BIO_number_read(SSL_get_rbio(stream_.native_handle())); }

  asio::awaitable<void> perform_handshake(asio::ssl::stream_base::handshake_type side);
  // The key that the handshake used.
  uint32_t get_key_id() const { return key_id_; }
  // The scope of the client's key ring.
  KeyScope get_key_scope() const { return key_scope_; }
  // On a server, why the client's identity was refused, or empty.
  const std::string& get_refusal() const { return refusal_; }

  asio::awaitable<void> write_request(std::string_view label, ByteView body);
  asio::awaitable<RpcRequest> read_request();
  asio::awaitable<void> write_response(const Result<Bytes>& response);
  asio::awaitable<Result<Bytes>> read_response();

 private:
  friend std::shared_ptr<asio::ssl::context> create_rpc_tls_context();

  static unsigned supply_client_key(SSL* ssl, const char* hint, char* identity,
                                    unsigned identity_capacity, unsigned char* key,
                                    unsigned key_capacity);
  static unsigned supply_server_key(SSL* ssl, const char* identity, unsigned char* key,
                                    unsigned key_capacity);
  unsigned select_key(const ClusterKey& cluster_key, KeyScope scope, unsigned char* output);

  // A frame is the sizes of `label` and `body`, then both.
  asio::awaitable<void> write_frame(std::string_view label, ByteView body);

  asio::ssl::stream<asio::ip::tcp::socket> stream_;
  std::shared_ptr<const KeyRing> key_ring_;
  uint32_t key_id_ = 0;
  KeyScope key_scope_ = KeyScope::kProxy;
  std::string refusal_;
};

}  // namespace cidrel
