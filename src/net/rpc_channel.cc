#include "net/rpc_channel.h"

#include <boost/asio/read.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <charconv>
#include <cstring>

#include "base/codec.h"
#include "base/peer_rpc.h"

namespace cidrel {
namespace {

constexpr uint32_t kRpcVersion = 1;
constexpr size_t kMaxLabelBytes = 4096;

// Asio uses index 0 itself.
int get_channel_data_index() {
  static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return index;
}

RpcChannel& get_channel(SSL* ssl) {
  return *static_cast<RpcChannel*>(SSL_get_ex_data(ssl, get_channel_data_index()));
}

// It fails only on a closed socket, which the next operation reports.
void set_cork(asio::ip::tcp::socket& socket, bool is_corked) {
  const int value = is_corked ? 1 : 0;
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CORK, &value, sizeof(value));
}

// The identity of a pre-shared key is "cidrel/<version>/<cluster tag>/<key ID>", followed by
// kProxyScopeSuffix for a proxy secret.
constexpr std::string_view kProxyScopeSuffix = "/proxy";

std::string format_version_prefix() { return fmt::format("cidrel/{}/", kRpcVersion); }

std::string format_cluster_prefix(const KeyRing& key_ring) {
  return fmt::format("{}{:08x}/", format_version_prefix(), key_ring.get_cluster_tag());
}

}  // namespace

std::shared_ptr<asio::ssl::context> create_rpc_tls_context() {
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tlsv13);
  SSL_CTX* handle = context->native_handle();
  SSL_CTX_set_ciphersuites(handle, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_psk_client_callback(handle, RpcChannel::supply_client_key);
  SSL_CTX_set_psk_server_callback(handle, RpcChannel::supply_server_key);
  SSL_CTX_set_num_tickets(handle, 0);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  return context;
}

RpcChannel::RpcChannel(asio::ip::tcp::socket socket, asio::ssl::context& tls_context,
                       std::shared_ptr<const KeyRing> key_ring)
    : stream_(std::move(socket), tls_context), key_ring_(std::move(key_ring)) {
  SSL_set_ex_data(stream_.native_handle(), get_channel_data_index(), this);
}

void RpcChannel::close_socket() {
  boost::system::error_code ignored_error;
  std::ignore = get_socket().close(ignored_error);
}

unsigned RpcChannel::supply_client_key(SSL* ssl, const char* /*hint*/, char* identity,
                                       unsigned identity_capacity, unsigned char* key,
                                       unsigned /*key_capacity*/) {
  RpcChannel& channel = get_channel(ssl);
  const ClusterKey& cluster_key = channel.key_ring_->get_sending_key();
  const KeyScope scope = channel.key_ring_->get_scope();
  *fmt::format_to_n(identity, identity_capacity - 1, "{}{:08x}{}",
                    format_cluster_prefix(*channel.key_ring_), cluster_key.id,
                    scope == KeyScope::kProxy ? kProxyScopeSuffix : "")
       .out = '\0';
  return channel.select_key(cluster_key, scope, key);
}

unsigned RpcChannel::supply_server_key(SSL* ssl, const char* identity, unsigned char* key,
                                       unsigned /*key_capacity*/) {
  RpcChannel& channel = get_channel(ssl);
  const std::string_view text(identity);
  const std::string prefix = format_cluster_prefix(*channel.key_ring_);
  const KeyScope scope = text.ends_with(kProxyScopeSuffix) ? KeyScope::kProxy : KeyScope::kCluster;
  if (!text.starts_with(format_version_prefix())) {
    channel.refusal_ = fmt::format("it does not use RPC version {}", kRpcVersion);
  } else if (!text.starts_with(prefix)) {
    channel.refusal_ = "it has a different cluster_id";
  } else if (scope == KeyScope::kCluster && channel.key_ring_->get_scope() == KeyScope::kProxy) {
    channel.refusal_ = "it expects a replica at this proxy's address, or runs release 0.1.0";
  } else {
    const auto key_id = static_cast<uint32_t>(std::strtoul(identity + prefix.size(), nullptr, 16));
    if (const ClusterKey* cluster_key = channel.key_ring_->find_key(key_id)) {
      return channel.select_key(*cluster_key, scope, key);
    }
    channel.refusal_ = fmt::format("its key {:08x} is not in this node's key ring", key_id);
  }
  return 0;
}

unsigned RpcChannel::select_key(const ClusterKey& cluster_key, KeyScope scope,
                                unsigned char* output) {
  static_assert(sizeof(DerivedKey) <= PSK_MAX_PSK_LEN);
  key_id_ = cluster_key.id;
  key_scope_ = scope;
  const DerivedKey key = cluster_key.derive_key(scope, "rpc");
  std::memcpy(output, key.data(), key.size());
  return key.size();
}

asio::awaitable<void> RpcChannel::perform_handshake(asio::ssl::stream_base::handshake_type side) {
  get_socket().set_option(asio::ip::tcp::no_delay(true));
  // BBR takes the delayed acknowledgement of a response for the path's bandwidth, and then paces
  // the next response for 80 ms (journal/catch-up.md). Every process may select Reno.
  constexpr std::string_view kCongestionControl = "reno";
  setsockopt(get_socket().native_handle(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
             kCongestionControl.size());
  // No authority is trusted, so a server that offers a certificate instead of the key fails. Our
  // server has no certificate, so it completes a handshake only with the key.
  if (side == asio::ssl::stream_base::client) stream_.set_verify_mode(asio::ssl::verify_peer);
  co_await stream_.async_handshake(side, asio::use_awaitable);
}

asio::awaitable<void> RpcChannel::write_frame(std::string_view label, ByteView body) {
  Bytes header =
      encode_values(static_cast<uint32_t>(label.size()), static_cast<uint32_t>(body.size()));
  header += label;
  const std::array<asio::const_buffer, 2> buffers{asio::buffer(header), asio::buffer(body)};
  // Each TLS record of 16 KiB is a send call. Uncorked, each would also wake the receiver.
  set_cork(get_socket(), true);
  co_await asio::async_write(stream_, buffers, asio::use_awaitable);
  set_cork(get_socket(), false);
}

asio::awaitable<void> RpcChannel::write_request(std::string_view label, ByteView body) {
  return write_frame(label, body);
}

asio::awaitable<RpcRequest> RpcChannel::read_request() {
  std::array<uint32_t, 2> sizes{};
  co_await asio::async_read(stream_, asio::buffer(sizes), asio::use_awaitable);
  if (sizes[0] > kMaxLabelBytes || sizes[1] > kMaxRpcBytes) {
    throw boost::system::system_error(asio::error::message_size);
  }
  RpcRequest request{std::string(sizes[0], '\0'), Bytes(sizes[1], '\0')};
  const std::array<asio::mutable_buffer, 2> buffers{asio::buffer(request.label),
                                                    asio::buffer(request.body)};
  co_await asio::async_read(stream_, buffers, asio::use_awaitable);
  co_return request;
}

asio::awaitable<void> RpcChannel::write_response(const Result<Bytes>& response) {
  // The label of a response is empty, or the error number in decimal digits.
  const std::string label = response ? "" : std::to_string(response.get_error().error_number);
  co_await write_frame(label, response ? *response : response.get_error().message);
}

asio::awaitable<Result<Bytes>> RpcChannel::read_response() {
  RpcRequest frame = co_await read_request();
  if (frame.label.empty()) co_return std::move(frame.body);
  Error error{std::move(frame.body)};
  std::from_chars(frame.label.data(), frame.label.data() + frame.label.size(), error.error_number);
  co_return error;
}

}  // namespace cidrel
