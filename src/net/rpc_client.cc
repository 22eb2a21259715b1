#include "net/rpc_client.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "base/call_cancellation.h"
#include "base/peer_rpc.h"
#include "clock/software_clock.h"
#include "net/host_resolver.h"
#include "net/old_release.h"
#include "net/rpc_channel.h"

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
// Firewalls and NAT gateways discard the state of an idle connection without notifying its ends.
constexpr Duration kMaxIdleTime = 2s;
// For the TCP acknowledgment of a request on a reused connection. It exceeds the longest delayed
// acknowledgment and the shortest retransmission timeout, both 200 ms.
constexpr Duration kAcknowledgmentTimeout = 250ms;

// A response that brings this much within a timeout is arriving over a slow link. Repeating its
// call would never complete it. The first such call fails, so that its caller can try a faster
// peer. Later calls to that address continue for further timeouts.
constexpr uint64_t kMinProgressBytes = 16 << 10;
constexpr uint32_t kMaxExtensionCount = 31;
constexpr Duration kSlowLinkRetention = 2min;

// The TCP header without options, less the UDP header.
constexpr size_t kExtraHeaderBytes = 20 - 8;
// Linux refuses a larger TCP_MAXSEG.
constexpr size_t kMaxSegmentBytes = 32767;

// A channel with a reactor of its own, which runs on the calling thread.
class Connection {
 public:
  Connection(asio::ssl::context& tls_context, std::shared_ptr<const KeyRing> key_ring,
             const SocketAddress& address, int max_segment_bytes)
      : channel_(asio::ip::tcp::socket(io_context_), tls_context, std::move(key_ring)),
        max_segment_bytes_(max_segment_bytes) {
    std::memcpy(endpoint_.data(), address.get_data(), address.get_size());
  }

  // False unless the server has answered the last call, if only with an Error.
  bool is_usable() const { return is_usable_; }
  bool is_expired(MonotonicTime now) const { return now - response_time_ > kMaxIdleTime; }

  // While the response is arriving at the deadline, it continues for as long as `extend_call`
  // returns.
  Result<Bytes> call(const std::string& address, std::string_view method, ByteView label_suffix,
                     ByteView request, MonotonicTime deadline,
                     const std::function<Duration()>& extend_call) {
    is_usable_ = false;
    uint64_t read_bytes = channel_.count_read_bytes();
    std::optional<Result<Bytes>> response;
    asio::co_spawn(io_context_,
                   exchange_frames(address, method, Bytes(method).append(label_suffix), request),
                   [&](const std::exception_ptr& exception, Result<Bytes> result) {
                     if (exception) std::rethrow_exception(exception);
                     response = std::move(result);
                   });
    io_context_.restart();
    bool is_dropped = false;
    if (is_established_) {
      io_context_.run_for(std::min(kAcknowledgmentTimeout + 2 * get_round_trip(),
                                   deadline - read_monotonic_time()));
      // The server's kernel acknowledges a request however slow the handler is.
      is_dropped = !response && count_unacknowledged_bytes() > request.size();
    }
    if (!response && !is_dropped) {
      do {
        io_context_.run_for(
            std::min(CallCancellation::kCheckInterval, deadline - read_monotonic_time()));
        is_dropped = !response && CallCancellation::is_call_cancelled();
      } while (!response && !is_dropped && read_monotonic_time() < deadline);
    }
    if (!response && !is_dropped) {
      io_context_.run_for(kExtraRoundTripCount * get_round_trip());
      while (!response && channel_.count_read_bytes() >= read_bytes + kMinProgressBytes) {
        read_bytes = channel_.count_read_bytes();
        io_context_.run_for(extend_call());
      }
    }
    if (response) return *std::move(response);
    is_cancelled_ = true;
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

  size_t count_unacknowledged_bytes() {
    int byte_count = 0;
    ::ioctl(channel_.get_socket().native_handle(), SIOCOUTQ, &byte_count);
    return byte_count;
  }

  asio::awaitable<Result<Bytes>> exchange_frames(const std::string& address,
                                                 std::string_view method, Bytes label,
                                                 ByteView request) {
    // The deadline may pass before this starts, and connecting would open the closed socket again.
    if (is_cancelled_) co_return Error{};
    try {
      if (!is_established_) {
        channel_.get_socket().open(endpoint_.protocol());
        ::setsockopt(channel_.get_socket().native_handle(), IPPROTO_TCP, TCP_MAXSEG,
                     &max_segment_bytes_, sizeof(max_segment_bytes_));
        co_await channel_.get_socket().async_connect(endpoint_, asio::use_awaitable);
        co_await channel_.perform_handshake(asio::ssl::stream_base::client);
        is_established_ = true;
      }
      co_await channel_.write_request(label, request);
      Result<Bytes> response = co_await channel_.read_response();
      is_usable_ = true;
      response_time_ = read_monotonic_time();
      // Release 0.1.0 takes the whole label for a method, and quotes it.
      if (!response && label != method && response.get_error().message.find(label) != Bytes::npos) {
        response = Error{describe_old_release(address)};
      }
      co_return response;
    } catch (const boost::system::system_error& error) {
      co_return convert_error(error.code(), address, method);
    }
  }

  Error convert_error(const boost::system::error_code& code, const std::string& address,
                      std::string_view method) const {
    if (!is_established_ && code.category() == asio::error::get_ssl_category()) {
      // The server knows the key's ID, but not its proxy secret. OpenSSL versions differ in the
      // alert.
      if (const int reason = ERR_GET_REASON(code.value());
          reason == SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER ||
          reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR) {
        return {describe_old_release(address), EACCES};
      }
      return {fmt::format("{} {} failed ({}): its cluster_id, cluster key or "
                          "version differs",
                          kAuthenticationErrorPrefix, address, code.message()),
              EACCES};
    }
    const bool is_system_error = code.category() == boost::system::system_category();
    return make_system_error(is_system_error ? code.value() : ECONNRESET, "call of {} at {} failed",
                             method, address);
  }

  asio::io_context io_context_{1};
  asio::ip::tcp::endpoint endpoint_;
  RpcChannel channel_;
  const int max_segment_bytes_;  // 0 leaves it to the kernel.
  bool is_established_ = false;
  bool is_usable_ = false;
  bool is_cancelled_ = false;
  MonotonicTime response_time_;
};

}  // namespace

class RpcClient::Implementation {
 public:
  void set_key_ring(const KeyRing& key_ring) {
    const std::lock_guard lock(mutex_);
    key_ring_ = std::make_shared<KeyRing>(key_ring);
    idle_connections_.clear();
  }

  void limit_packet_size(size_t datagram_bytes) {
    const int size =
        static_cast<int>(std::min(datagram_bytes - kExtraHeaderBytes, kMaxSegmentBytes));
    const std::lock_guard lock(mutex_);
    if (std::exchange(max_segment_bytes_, size) != size) idle_connections_.clear();
  }

  void stop_extending_calls() { may_extend_calls_ = false; }

  Result<Bytes> call(const std::string& address, std::string_view method, ByteView label_suffix,
                     ByteView request, Duration timeout) {
    const MonotonicTime deadline = read_monotonic_time() + timeout;
    uint32_t extension_count = 0;
    const std::function<Duration()> extend_call = [&] {
      return record_slow_link(address) && may_extend_calls_ &&
                     extension_count++ < kMaxExtensionCount
                 ? timeout
                 : 0ns;
    };
    std::unique_ptr<Connection> connection = take_idle_connection(address);
    Result<Bytes> response;
    if (connection)
      response = connection->call(address, method, label_suffix, request, deadline, extend_call);
    if (!connection || (!connection->is_usable() && read_monotonic_time() < deadline)) {
      CIDREL_ASSIGN_OR_RETURN(const SocketAddress resolved,
                              resolver_.resolve_address(address, deadline));
      connection = create_connection(resolved);
      response = connection->call(address, method, label_suffix, request, deadline, extend_call);
    }
    if (connection->is_usable()) keep_idle_connection(address, std::move(connection));
    return response;
  }

 private:
  // Returns whether the link to `address` was already known to be slow.
  bool record_slow_link(const std::string& address) {
    const std::lock_guard lock(mutex_);
    const MonotonicTime now = read_monotonic_time();
    std::erase_if(slow_link_times_,
                  [&](const auto& entry) { return now - entry.second > kSlowLinkRetention; });
    return !slow_link_times_.insert_or_assign(address, now).second;
  }

  std::unique_ptr<Connection> create_connection(const SocketAddress& address) {
    const std::lock_guard lock(mutex_);
    return std::make_unique<Connection>(*tls_context_, key_ring_, address, max_segment_bytes_);
  }

  std::unique_ptr<Connection> take_idle_connection(const std::string& address) {
    const std::lock_guard lock(mutex_);
    const MonotonicTime now = read_monotonic_time();
    std::erase_if(idle_connections_,
                  [&](const auto& idle) { return idle.second->is_expired(now); });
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
  HostResolver resolver_;
  std::mutex mutex_;
  std::shared_ptr<const KeyRing> key_ring_;
  int max_segment_bytes_ = 0;
  std::multimap<std::string, std::unique_ptr<Connection>> idle_connections_;
  std::map<std::string, MonotonicTime> slow_link_times_;  // By address.
  std::atomic<bool> may_extend_calls_ = true;
};

RpcClient::RpcClient(const KeyRing& key_ring, ByteView caller_settings)
    : label_suffix_(caller_settings.empty() ? "" : '\0' + Bytes(caller_settings)),
      implementation_(std::make_unique<Implementation>()) {
  set_key_ring(key_ring);
}

RpcClient::~RpcClient() = default;

void RpcClient::set_key_ring(const KeyRing& key_ring) { implementation_->set_key_ring(key_ring); }

void RpcClient::limit_packet_size(size_t datagram_bytes) {
  implementation_->limit_packet_size(datagram_bytes);
}

void RpcClient::stop_extending_calls() { implementation_->stop_extending_calls(); }

Result<Bytes> RpcClient::call(const std::string& address, std::string_view method, ByteView request,
                              Duration timeout) {
  if (request.size() > kMaxRpcBytes) {
    return make_system_error(EMSGSIZE, "request of {} bytes for {} at {} exceeds {}",
                             request.size(), method, address, kMaxRpcBytes);
  }
  try {
    return implementation_->call(address, method, label_suffix_, request, timeout);
  } catch (const boost::system::system_error& error) {
    // Asio throws when the process is out of descriptors.
    return make_system_error(error.code().value(), "cannot create a connection to {}", address);
  }
}

}  // namespace cidrel
