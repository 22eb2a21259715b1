#include "net/rpc_server.h"

#include <atomic>
#include <list>
#include <map>
#include <mutex>

#include "base/audit_log.h"
#include "base/logging.h"
#include "clock/software_clock.h"
#include "net/log_limiter.h"
#include "net/rpc_channel.h"
#include "net/rpc_workers.h"

// clang-format off
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
// clang-format on

namespace cidrel {
namespace {

using asio::ip::tcp;

constexpr size_t kAdminThreadCount = 2;
constexpr Duration kAcceptRetryDelay = 50ms;
constexpr Duration kHandshakeTimeout = 10s;

// A bounded set of open channels. It closes the least recently used one to admit another.
class ChannelSet {
 public:
  explicit ChannelSet(size_t max_size) : max_size_(max_size) {}

  void mark_used(RpcChannel& channel) {
    remove_channel(channel);
    if (channels_.size() == max_size_) close_oldest_channel();
    channels_.emplace_back(&channel, read_monotonic_time());
  }
  void remove_channel(RpcChannel& channel) {
    channels_.remove_if([&](const auto& entry) { return entry.first == &channel; });
  }
  void close_channels_used_before(MonotonicTime time) {
    while (!channels_.empty() && channels_.front().second < time) close_oldest_channel();
  }

 private:
  void close_oldest_channel() {
    channels_.front().first->close_socket();
    channels_.pop_front();
  }

  size_t max_size_;
  std::list<std::pair<RpcChannel*, MonotonicTime>> channels_;
};

}  // namespace

class RpcServer::Implementation {
 public:
  Implementation(const SocketAddress& address, Descriptor listener,
                 size_t max_unauthenticated_count)
      : unauthenticated_channels_(max_unauthenticated_count),
        local_address_(SocketAddress::get_bound_address(listener.get())),
        acceptor_(io_pool_.get_context(), address.get_family() == AF_INET ? tcp::v4() : tcp::v6(),
                  listener.release()) {}

  void add_method(std::string_view name, RpcHandler handler, bool is_administrative) {
    const bool is_new =
        methods_.try_emplace(std::string(name), Method{std::move(handler), is_administrative})
            .second;
    CIDREL_ASSERT(is_new, "method {} is registered twice", name);
    if (!is_administrative) bulk_pools_.try_emplace(std::string(name));
  }

  void set_caller_check(CallerCheck check) { check_caller_ = std::move(check); }

  void set_audit_actions(AuditActionLookup get_action, AuditDetailLookup describe_request) {
    describe_audited_request_ = std::move(describe_request);
    get_audit_action_ = std::move(get_action);
  }

  void refuse_calls(std::string reason) {
    refusal_reason_ = std::move(reason);
    start_accepting();
  }

  void start() {
    admin_pool_.start("rpc-admin", kAdminThreadCount);
    is_started_ = true;
    start_accepting();
  }

  void stop() {
    admin_pool_.stop();
    io_pool_.stop();  // Before the bulk pools, which its thread starts.
    for (auto& [method, pool] : bulk_pools_) pool.stop();
    // Callers then fail at once, instead of at their timeouts.
    boost::system::error_code ignored_error;
    std::ignore = acceptor_.close(ignored_error);
  }

  void set_key_ring(const KeyRing& key_ring) {
    const std::lock_guard lock(key_ring_mutex_);
    key_ring_ = std::make_shared<KeyRing>(key_ring);
  }

  const SocketAddress& get_local_address() const { return local_address_; }

  void report_metrics(MetricSink& sink) const {
    sink.add_counter({"rpc_calls_total", "Calls served over TCP."}, call_count_);
    sink.add_counter({"rpc_rejected_connections_total", "Connections that failed to authenticate."},
                     rejection_count_);
  }

 private:
  struct Method {
    RpcHandler handler;
    bool is_administrative;
  };

  void start_accepting() {
    if (std::exchange(is_accepting_, true)) return;
    asio::co_spawn(io_pool_.get_context(), accept_connections(), asio::detached);
    asio::co_spawn(io_pool_.get_context(), expire_handshakes(), asio::detached);
    io_pool_.start("rpc-io", 1);
  }

  asio::awaitable<void> expire_handshakes() {
    asio::steady_timer timer(io_pool_.get_context());
    while (true) {
      timer.expires_after(kHandshakeTimeout / 4);
      co_await timer.async_wait(asio::use_awaitable);
      unauthenticated_channels_.close_channels_used_before(read_monotonic_time() -
                                                           kHandshakeTimeout);
    }
  }

  std::shared_ptr<const KeyRing> get_key_ring() {
    const std::lock_guard lock(key_ring_mutex_);
    return key_ring_;
  }

  asio::awaitable<void> accept_connections() {
    asio::steady_timer retry_timer(io_pool_.get_context());
    while (true) {
      boost::system::error_code error;
      tcp::endpoint peer;
      tcp::socket socket(io_pool_.get_context());
      co_await acceptor_.async_accept(socket, peer,
                                      asio::redirect_error(asio::use_awaitable, error));
      if (error) {
        // The process is out of descriptors or memory.
        retry_timer.expires_after(kAcceptRetryDelay);
        co_await retry_timer.async_wait(asio::use_awaitable);
      } else {
        asio::co_spawn(io_pool_.get_context(), serve_connection(std::move(socket), peer),
                       asio::detached);
      }
    }
  }

  asio::awaitable<void> serve_connection(tcp::socket socket, tcp::endpoint peer) {
    RpcChannel channel(std::move(socket), *tls_context_, get_key_ring());
    bool is_authenticated = false;
    try {
      unauthenticated_channels_.mark_used(channel);
      co_await channel.perform_handshake(asio::ssl::stream_base::server);
      unauthenticated_channels_.remove_channel(channel);
      is_authenticated = true;
      co_await serve_requests(channel);
    } catch (const boost::system::system_error& error) {
      if (!is_authenticated && error.code().category() == asio::error::get_ssl_category()) {
        record_rejection(
            peer, channel.get_refusal().empty() ? error.code().message() : channel.get_refusal());
      }
    }
    unauthenticated_channels_.remove_channel(channel);
    authenticated_channels_.remove_channel(channel);
  }

  asio::awaitable<void> serve_requests(RpcChannel& channel) {
    while (true) {
      authenticated_channels_.mark_used(channel);
      RpcRequest request = co_await channel.read_request();
      if (get_key_ring()->find_key(channel.get_key_id()) == nullptr) co_return;
      authenticated_channels_.mark_used(channel);
      ++call_count_;
      const std::string method = request.label.substr(0, request.label.find('\0'));
      const ByteView caller_settings =
          ByteView(request.label).substr(std::min(method.size() + 1, request.label.size()));
      Result<Bytes> response = make_error("this node has no method '{}'", method);
      if (!is_started_) {
        response = Error{refusal_reason_, EBUSY};
      } else if (const Status status =
                     check_caller_(method, channel.get_key_scope(), caller_settings);
                 !status) {
        response = status.get_error();
      } else if (const auto entry = methods_.find(method); entry != methods_.end()) {
        if (!entry->second.is_administrative) {
          co_await serve_bulk_call(channel, entry->second.handler, method, request.body);
          continue;
        }
        response = co_await asio::co_spawn(admin_pool_.get_context(),
                                           run_handler(entry->second.handler, method, request.body),
                                           asio::use_awaitable);
      }
      std::optional<AuditEvent> event;
      if (is_started_) event = make_audit_event(channel, method, request.body, response);
      if (event) {
        co_await asio::co_spawn(admin_pool_.get_context(), write_audit_event(*event),
                                asio::use_awaitable);
      }
      co_await channel.write_response(response);
    }
  }

  std::optional<AuditEvent> make_audit_event(RpcChannel& channel, const std::string& method,
                                             ByteView request, const Result<Bytes>& response) {
    const auto entry = methods_.find(method);
    if (!get_audit_action_ || entry == methods_.end()) return std::nullopt;
    const std::string_view action = get_audit_action_(method, entry->second.is_administrative);
    if (action.empty()) return std::nullopt;
    boost::system::error_code ignored_error;
    const tcp::endpoint peer = channel.get_socket().remote_endpoint(ignored_error);
    std::string detail = describe_audited_request_(method, request);
    if (!response) detail += (detail.empty() ? "" : "; ") + response.get_error().message;
    return AuditEvent{"audit_admin_call",
                      response ? "ok" : "failed",
                      channel.get_key_scope() == KeyScope::kProxy ? "proxy-key" : "cluster-key",
                      peer.address().to_string(),
                      std::string(action),
                      std::move(detail)};
  }

  // Blocks, so it must not run on the I/O thread.
  static asio::awaitable<void> write_audit_event(AuditEvent& event) {
    event.is_awaited = true;
    log_audit_event(std::move(event));
    co_return;
  }

  asio::awaitable<void> serve_bulk_call(RpcChannel& channel, const RpcHandler& handler,
                                        const std::string& method, ByteView request) {
    BulkWorkers& workers = bulk_pools_.at(method);
    const asio::ip::address host = channel.get_socket().remote_endpoint().address();
    BulkWorkers::Worker* worker = co_await workers.acquire_worker(io_pool_.get_context(), host);
    // No destructor may release the worker: at a stop, the workers are destroyed before this frame.
    try {
      const Result<Bytes> response = co_await asio::co_spawn(
          worker->pool.get_context(), run_handler(handler, method, request), asio::use_awaitable);
      if (auto event = make_audit_event(channel, method, request, response))
        log_audit_event(*std::move(event));
      worker->writing_channel = &channel;
      worker->progress_time = worker->write_start_time = read_monotonic_time();
      co_await channel.write_response(response);
    } catch (...) {
      workers.release_worker(*worker);
      throw;
    }
    workers.release_worker(*worker);
  }

  static asio::awaitable<Result<Bytes>> run_handler(const RpcHandler& handler,
                                                    std::string_view method, ByteView request) {
    Result<Bytes> response = handler(request);
    if (response && response->size() > kMaxRpcBytes) {
      response = make_error("response of {} bytes from {} exceeds {}", response->size(), method,
                            kMaxRpcBytes);
    }
    co_return response;
  }

  void record_rejection(const tcp::endpoint& peer, std::string_view cause) {
    ++rejection_count_;
    if (!log_limiter_.admit_event(read_monotonic_time())) return;
    log_event(LogLevel::kWarning, "connection_rejected",
              "rejected a connection from {}: {}; {} so far", peer.address().to_string(), cause,
              rejection_count_.load());
  }

  const std::shared_ptr<asio::ssl::context> tls_context_ = create_rpc_tls_context();
  std::map<std::string, Method> methods_;  // Constant once `is_started_` is set.
  CallerCheck check_caller_ = [](std::string_view, KeyScope, ByteView) { return Status(); };
  AuditActionLookup get_audit_action_;
  AuditDetailLookup describe_audited_request_;
  std::atomic<bool> is_started_ = false;
  bool is_accepting_ = false;
  std::string refusal_reason_;
  std::mutex key_ring_mutex_;
  std::shared_ptr<const KeyRing> key_ring_;
  std::atomic<uint64_t> call_count_ = 0;
  std::atomic<uint64_t> rejection_count_ = 0;
  LogLimiter log_limiter_;
  ChannelSet unauthenticated_channels_;
  ChannelSet authenticated_channels_{kMaxAuthenticatedConnections};
  SocketAddress local_address_;

  // Queued handlers own their connections' sockets, so their pools are destroyed first.
  ThreadPool io_pool_;
  std::map<std::string, BulkWorkers> bulk_pools_;  // By method.
  ThreadPool admin_pool_;
  tcp::acceptor acceptor_;
};

Result<std::unique_ptr<RpcServer>> RpcServer::create(const SocketAddress& address,
                                                     const KeyRing& key_ring,
                                                     size_t max_unauthenticated_count) {
  CIDREL_ASSIGN_OR_RETURN(Descriptor listener, open_listening_socket(address));
  auto implementation =
      std::make_unique<Implementation>(address, std::move(listener), max_unauthenticated_count);
  implementation->set_key_ring(key_ring);
  return std::unique_ptr<RpcServer>(new RpcServer(std::move(implementation)));
}

RpcServer::RpcServer(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

RpcServer::~RpcServer() { stop(); }

void RpcServer::register_method(std::string_view method, RpcHandler handler) {
  implementation_->add_method(method, std::move(handler), false);
}

void RpcServer::set_audit_actions(AuditActionLookup get_action,
                                  AuditDetailLookup describe_request) {
  implementation_->set_audit_actions(std::move(get_action), std::move(describe_request));
}

void RpcServer::register_admin_method(std::string_view method, RpcHandler handler) {
  implementation_->add_method(method, std::move(handler), true);
}

void RpcServer::set_caller_check(CallerCheck check) {
  implementation_->set_caller_check(std::move(check));
}

void RpcServer::refuse_calls(std::string reason) {
  implementation_->refuse_calls(std::move(reason));
}

void RpcServer::start() { implementation_->start(); }

void RpcServer::stop() { implementation_->stop(); }

void RpcServer::set_key_ring(const KeyRing& key_ring) { implementation_->set_key_ring(key_ring); }

SocketAddress RpcServer::get_local_address() const { return implementation_->get_local_address(); }

void RpcServer::report_metrics(MetricSink& sink) const { implementation_->report_metrics(sink); }

}  // namespace cidrel
