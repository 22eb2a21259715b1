#include "net/rpc_client.h"

#include <map>
#include <mutex>

#include "base/peer_rpc.h"
#include "clock/software_clock.h"
#include "net/rpc_channel.h"
#include "net/socket_address.h"

// clang-format off
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
// clang-format on

namespace cidrel {
namespace {

// A state transfer makes this many calls at once.
constexpr size_t kMaxIdleConnectionsPerAddress = 8;
// Bounds the descriptors of a command that calls hundreds of nodes.
constexpr size_t kMaxIdleConnections = 32;
// For the handshakes, and for TCP's slow start on the largest response.
constexpr int kExtraRoundTripCount = 16;

// A channel with a reactor of its own, which runs on the calling thread.
class Connection {
 public:
  Connection(asio::ssl::context& tls_context, std::shared_ptr<const KeyRing> key_ring)
      : channel_(asio::ip::tcp::socket(io_context_), tls_context, std::move(key_ring)) {}

  // False unless the server has answered the last call, if only with an Error.
  bool is_usable() const { return is_usable_; }

  Result<Bytes> call(const std::string& address, std::string_view method, ByteView label_suffix,
                     ByteView request, MonotonicTime deadline) {
    is_usable_ = false;
    if (!is_established_) {
      CIDREL_ASSIGN_OR_RETURN(const SocketAddress resolved, SocketAddress::resolve(address));
      std::memcpy(endpoint_.data(), resolved.get_data(), resolved.get_size());
    }
    std::optional<Result<Bytes>> response;
    asio::co_spawn(io_context_,
                   exchange_frames(address, method, Bytes(method).append(label_suffix), request),
                   [&](const std::exception_ptr& exception, Result<Bytes> result) {
                     if (exception) std::rethrow_exception(exception);
                     response = std::move(result);
                   });
    io_context_.restart();
    io_context_.run_for(deadline - read_monotonic_time());
    if (!response) io_context_.run_for(kExtraRoundTripCount * get_round_trip());
    if (response) return *std::move(response);
    channel_.close_socket();
    io_context_.run();
    is_usable_ = false;
    return make_system_error(ETIMEDOUT, "call of {} at {} failed", method, address);
  }

 private:
  // The kernel's estimate, or 0 before the connection is established.
  Duration get_round_trip() {
    tcp_info info{};
    socklen_t size = sizeof(info);
    ::getsockopt(channel_.get_socket().native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
    return info.tcpi_rtt * 1us;
  }

  asio::awaitable<Result<Bytes>> exchange_frames(const std::string& address,
                                                 std::string_view method, Bytes label,
                                                 ByteView request) {
    try {
      if (!is_established_) {
        co_await channel_.get_socket().async_connect(endpoint_, asio::use_awaitable);
        co_await channel_.perform_handshake(asio::ssl::stream_base::client);
        is_established_ = true;
      }
      co_await channel_.write_request(label, request);
      Result<Bytes> response = co_await channel_.read_response();
      is_usable_ = true;
      // Release 0.1.0 takes the whole label for a method, and quotes it.
      if (!response && label != method && response.get_error().message.find(label) != Bytes::npos) {
        response = make_error("{} runs release 0.1.0, with message version 4", address);
      }
      co_return response;
    } catch (const boost::system::system_error& error) {
      co_return convert_error(error.code(), address, method);
    }
  }

  Error convert_error(const boost::system::error_code& code, const std::string& address,
                      std::string_view method) const {
    if (!is_established_ && code.category() == asio::error::get_ssl_category()) {
      return {fmt::format("authentication with {} failed ({}): its cluster_id, cluster key or "
                          "version differs",
                          address, code.message()),
              EACCES};
    }
    const bool is_system_error = code.category() == boost::system::system_category();
    return make_system_error(is_system_error ? code.value() : ECONNRESET, "call of {} at {} failed",
                             method, address);
  }

  asio::io_context io_context_{1};
  asio::ip::tcp::endpoint endpoint_;
  RpcChannel channel_;
  bool is_established_ = false;
  bool is_usable_ = false;
};

}  // namespace

class RpcClient::Implementation {
 public:
  void set_key_ring(const KeyRing& key_ring) {
    const std::lock_guard lock(mutex_);
    key_ring_ = std::make_shared<KeyRing>(key_ring);
    idle_connections_.clear();
  }

  Result<Bytes> call(const std::string& address, std::string_view method, ByteView label_suffix,
                     ByteView request, MonotonicTime deadline) {
    std::unique_ptr<Connection> connection = take_idle_connection(address);
    Result<Bytes> response;
    if (connection) response = connection->call(address, method, label_suffix, request, deadline);
    if (!connection || (!connection->is_usable() && read_monotonic_time() < deadline)) {
      connection = create_connection();
      response = connection->call(address, method, label_suffix, request, deadline);
    }
    if (connection->is_usable()) keep_idle_connection(address, std::move(connection));
    return response;
  }

 private:
  std::unique_ptr<Connection> create_connection() {
    const std::lock_guard lock(mutex_);
    return std::make_unique<Connection>(*tls_context_, key_ring_);
  }

  std::unique_ptr<Connection> take_idle_connection(const std::string& address) {
    const std::lock_guard lock(mutex_);
    auto entry = idle_connections_.extract(address);
    return entry ? std::move(entry.mapped()) : nullptr;
  }

  void keep_idle_connection(const std::string& address, std::unique_ptr<Connection> connection) {
    const std::lock_guard lock(mutex_);
    if (idle_connections_.size() < kMaxIdleConnections &&
        idle_connections_.count(address) < kMaxIdleConnectionsPerAddress) {
      idle_connections_.emplace(address, std::move(connection));
    }
  }

  const std::shared_ptr<asio::ssl::context> tls_context_ = create_rpc_tls_context();
  std::mutex mutex_;
  std::shared_ptr<const KeyRing> key_ring_;
  std::multimap<std::string, std::unique_ptr<Connection>> idle_connections_;
};

RpcClient::RpcClient(const KeyRing& key_ring, ByteView caller_settings)
    : label_suffix_(caller_settings.empty() ? "" : '\0' + Bytes(caller_settings)),
      implementation_(std::make_unique<Implementation>()) {
  set_key_ring(key_ring);
}

RpcClient::~RpcClient() = default;

void RpcClient::set_key_ring(const KeyRing& key_ring) { implementation_->set_key_ring(key_ring); }

Result<Bytes> RpcClient::call(const std::string& address, std::string_view method, ByteView request,
                              Duration timeout) {
  if (request.size() > kMaxRpcBytes) {
    return make_system_error(EMSGSIZE, "request of {} bytes for {} at {} exceeds {}",
                             request.size(), method, address, kMaxRpcBytes);
  }
  try {
    return implementation_->call(address, method, label_suffix_, request,
                                 read_monotonic_time() + timeout);
  } catch (const boost::system::system_error& error) {
    // Asio throws when the process is out of descriptors.
    return make_system_error(error.code().value(), "cannot create a connection to {}", address);
  }
}

}  // namespace cidrel
