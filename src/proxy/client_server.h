#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "net/event_loop.h"
#include "net/log_limiter.h"
#include "net/socket_address.h"
#include "net/tcp_stream.h"
#include "node/node_runtime.h"
#include "proxy/proxy_core.h"
#include "proxy/slot_array.h"
#include "proxy/tls_context.h"
#include "proxy/transfer_pool.h"

namespace cidrel {

// Moves bytes between clients' sockets and a ProxyCore, on the event loop's thread.
//
// An epoll event only queues its connection. poll() gives each queued connection one transfer, for
// a bounded time, so that a burst of clients cannot delay replicas' messages and the next batch for
// long. TLS handshakes run on a background thread, and so do the transfers of a long queue.
class ClientServer {
 public:
  // TLS handshakes hold at most `max_buffer_bytes`; beyond that, a new one displaces the oldest.
  ClientServer(NodeRuntime& runtime, ProxyCore& core, uint64_t max_buffer_bytes);
  ~ClientServer();

  Status listen(const SocketAddress& address);
  void stop_listening();
  const TlsContext& get_tls_context() const { return tls_context_; }
  // Applies to later connections. Null means plaintext.
  void set_tls_context(TlsContext context) { tls_context_ = std::move(context); }

  // Reads commands, polls the core, then writes replies. Returns the time of the next call.
  MonotonicTime poll(ClockReading now);

  size_t get_client_count() const { return client_count_; }
  void report_metrics(MetricSink& sink) const;

 private:
  enum class Phase : uint8_t {
    kHandshake,
    kOpen,
    // The replies are sent, and input is discarded until the client closes: closing a socket with
    // unread input resets the connection, which can destroy replies in transit.
    kLinger,
  };

  using QueueKey = std::pair<std::string, uint64_t>;  // A client's host and `queue_number`.

  // The first cache line has all that a transfer uses.
  struct alignas(kCacheLineBytes) Client final : DescriptorListener {
    Client(ClientServer& owner, Descriptor socket, const SocketAddress& peer)
        : server(owner),
          descriptor(socket.get()),
          stream(std::move(socket), owner.tls_context_.get()),
          address(peer) {}
    QueueKey get_queue_key() const;

    void handle_events(uint32_t events) override { server.handle_events(*this, events); }

    ClientServer& server;
    int descriptor;
    ConnectionId connection;  // In Phase::kOpen.
    TcpStream stream;
    Phase phase = Phase::kHandshake;
    bool is_read_queued = false;
    bool is_write_queued = false;
    bool is_write_blocked = false;
    // While a handshake or a transfer runs on another thread, the stream belongs to that task, and
    // events accumulate here.
    bool has_task = false;
    bool has_deferred_write = false;
    bool is_refused = false;  // It exceeds the limit, and gets an error after its handshake.
    uint8_t linger_extension_count = 0;
    uint64_t handshake_number = 0;  // Its key in `handshakes_`, or 0 before its first step.
    uint32_t deferred_events = 0;
    uint64_t queue_number = 0;  // Rises with the time of queueing. 0 outside `queued_handshakes_`.
    MonotonicTime close_time = kNever;
    SocketAddress address;
  };

  void accept_client();
  // Returns whether the error needs a handshake first. Otherwise the caller closes `socket`.
  bool refuse_client(const Descriptor& socket);
  void handle_events(Client& client, uint32_t events);
  void start_queued_handshakes();
  void start_handshake_task(Client& client);
  void finish_handshake_task(Client& client, const Result<bool>& is_complete);
  void open_connection(Client& client);

  void queue_read(Client& client);
  void queue_write(Client& client);
  void queue_changed_connections();
  void serve_queue(std::deque<int>& queue, TransferKind kind);
  // Serves the first client of `queue` at once, or in the pool's next group.
  void serve_client(std::deque<int>& queue, TransferKind kind, bool is_offloaded);
  void read_input(Client& client, bool is_offloaded);
  void write_output(Client& client, bool is_offloaded);
  // These may close the client.
  void finish_read(Client& client, const Transfer& transfer, ByteView input);
  void finish_write(Client& client, const Transfer& transfer);
  void finish_offloaded_transfer(int descriptor, TransferKind kind, const Transfer& transfer,
                                 ByteView input);
  void resume_or_finish(Client& client);

  void start_lingering(Client& client);
  void set_close_time(Client& client, MonotonicTime time);
  void handle_close_time(Client& client);
  void close_client(Client& client);
  bool should_log_refusal() { return refusal_log_limiter_.admit_event(now_.monotonic); }

  NodeRuntime& runtime_;
  EventLoop& loop_;
  ProxyCore& core_;
  const size_t max_client_count_;
  const size_t max_handshake_count_;
  ClockReading now_;
  Descriptor listener_;
  MonotonicTime accept_time_ = kNever;
  TlsContext tls_context_;

  SlotArray<Client> clients_;          // Indexed by descriptor.
  std::vector<int> open_descriptors_;  // Indexed by ConnectionId.
  std::vector<Client*> changed_clients_;
  size_t client_count_ = 0;
  size_t refused_client_count_ = 0;  // Part of `client_count_`.
  // Descriptors. An entry may outlive its client; serving the successor instead is harmless.
  std::deque<int> read_queue_;
  std::deque<int> write_queue_;
  // Clients whose first input has arrived. Their hosts are served round-robin.
  std::map<QueueKey, Client*> queued_handshakes_;
  std::string last_handshake_host_;
  // The descriptors of the clients for which OpenSSL holds the buffers of a handshake, oldest
  // first.
  std::map<uint64_t, int> handshakes_;
  uint64_t last_handshake_number_ = 0;
  size_t handshake_task_count_ = 0;
  int64_t backlog_read_count_ = 0;
  std::set<std::pair<MonotonicTime, int>> close_times_;
  std::vector<char> read_buffer_;

  LogLimiter refusal_log_limiter_{1s};
  uint64_t refused_count_ = 0;
  uint64_t failed_handshake_count_ = 0;
  uint64_t evicted_handshake_count_ = 0;
  uint64_t read_call_count_ = 0;
  uint64_t write_call_count_ = 0;
  uint64_t offloaded_count_ = 0;
  // Last, because their tasks use `clients_`.
  std::unique_ptr<TaskRunner> handshake_runner_;
  TransferPool transfer_pool_;
};

}  // namespace cidrel
