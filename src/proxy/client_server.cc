#include "proxy/client_server.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/background_task.h"
#include "base/logging.h"
#include "base/prefetch.h"
#include "os/threads.h"
#include "proxy/peer_host.h"

namespace cidrel {
namespace {

// The longest that one queue is served before the loop looks at other work. A batch costs as much
// as several replies, so a short slice starves the replies (journal/proxy-event-loop.md).
constexpr Duration kTimeSlice = 1ms;
// More threads would wait for the event loop, which parses and answers every command.
constexpr size_t kMaxTransferThreads = 5;
// A group of this size takes several times as long as waking a thread for it.
constexpr size_t kMinOffloadedReads = 32;
constexpr size_t kMinOffloadedWrites = 16;
// Threads get work only under a lasting backlog: once this many more reads were in long queues than
// in short ones. A mere burst would wait longer for a thread's core than for the event loop.
constexpr int64_t kMinBacklogReads = 512;
constexpr int64_t kMaxBacklogReads = 4 * kMinBacklogReads;
constexpr size_t kMaxSocketChangesPerPoll = 8;
constexpr Duration kHandshakeTimeout = 30s;
// OpenSSL allocates the size that a handshake message announces, which is up to 128 KiB.
constexpr size_t kMaxHandshakeBytes = size_t{160} << 10;
constexpr size_t kMinHandshakeCount = 64;
// New handshakes wait beyond this, so that those that have begun finish first.
constexpr size_t kMaxHandshakeTaskCount = 16;
constexpr Duration kLingerTimeout = 1s;
// The timeout repeats up to this often while the client has not acknowledged all replies.
constexpr uint8_t kMaxLingerExtensionCount = 30;
constexpr uint32_t kPeerCloseEvents = EPOLLRDHUP | EPOLLHUP | EPOLLERR;
constexpr Duration kAcceptRetryDelay = 100ms;
// For the node's own sockets and files, so that status and LOG.READ work at the client limit.
constexpr uint64_t kReservedDescriptors = 128;
// Refused TLS clients take at most the reserved descriptors divided by this.
constexpr uint64_t kRefusalShareDivisor = 8;
constexpr Duration kRefusalHandshakeTimeout = 5s;
// redis-py reconnects only after exactly this text.
constexpr ByteView kRefusalReply = "-ERR max number of clients reached\r\n";

struct SocketOption {
  int level;
  int name;
  int value;
};

// Accepted sockets inherit these. Keep-alive probes find a vanished client in about two minutes.
constexpr SocketOption kListenerOptions[] = {{IPPROTO_TCP, TCP_NODELAY, 1},
                                             {SOL_SOCKET, SO_KEEPALIVE, 1},
                                             {IPPROTO_TCP, TCP_KEEPIDLE, 60},
                                             {IPPROTO_TCP, TCP_KEEPINTVL, 20},
                                             {IPPROTO_TCP, TCP_KEEPCNT, 3}};

size_t compute_max_client_count(uint64_t open_file_limit) {
  return open_file_limit - std::min(kReservedDescriptors, open_file_limit / 2);
}

bool has_unacknowledged_output(int descriptor) {
  int size = 0;
  return ::ioctl(descriptor, SIOCOUTQ, &size) == 0 && size > 0;
}

}  // namespace

ClientServer::QueueKey ClientServer::Client::get_queue_key() const {
  return {std::string(get_peer_host(address.to_string())), queue_number};
}

ClientServer::ClientServer(NodeRuntime& runtime, ProxyCore& core, uint64_t max_buffer_bytes)
    : runtime_(runtime),
      loop_(runtime.get_event_loop()),
      core_(core),
      max_client_count_(compute_max_client_count(runtime.get_open_file_limit())),
      max_handshake_count_(
          std::max<size_t>(kMinHandshakeCount, max_buffer_bytes / kMaxHandshakeBytes)),
      now_(runtime.read_clock()),
      read_buffer_(kMaxTransferBytes),
      transfer_pool_(runtime.get_task_runner_factory(),
                     std::min(count_available_cores() - 1, kMaxTransferThreads),
                     std::bind_front(&ClientServer::finish_offloaded_transfer, this)) {}

ClientServer::~ClientServer() {
  handshake_runner_.reset();
  stop_listening();
  clients_.visit_objects(
      [this](const Client& client) { loop_.remove_descriptor(client.descriptor); });
}

Status ClientServer::listen(const SocketAddress& address) {
  CIDREL_ASSIGN_OR_RETURN(Descriptor listener, open_listening_socket(address));
  for (const auto& [level, name, value] : kListenerOptions) {
    if (::setsockopt(listener.get(), level, name, &value, sizeof(value)) != 0) {
      return make_system_error(errno, "cannot set option {} of the client socket", name);
    }
  }
  CIDREL_RETURN_IF_ERROR(loop_.add_descriptor(listener.get(), EPOLLIN | EPOLLET,
                                              [this](uint32_t) { accept_time_ = now_.monotonic; }));
  listener_ = std::move(listener);
  return {};
}

void ClientServer::stop_listening() {
  if (!listener_.is_open()) return;
  loop_.remove_descriptor(listener_.get());
  listener_ = Descriptor();
  accept_time_ = kNever;
}

MonotonicTime ClientServer::poll(ClockReading now) {
  now_ = now;
  queue_changed_connections();
  const int64_t read_count = std::ssize(read_queue_);
  backlog_read_count_ = std::clamp<int64_t>(
      backlog_read_count_ + (read_queue_.size() >= kMinOffloadedReads ? read_count : -read_count),
      0, kMaxBacklogReads);
  // The batch leaves before the replies. A reply costs three times as much as a read, and commands
  // that arrived during a pass over the replies would otherwise miss the batch.
  serve_queue(read_queue_, TransferKind::kRead);
  MonotonicTime core_time = core_.poll(now_);
  queue_changed_connections();
  if (!write_queue_.empty()) {
    runtime_.flush_messages();
    serve_queue(write_queue_, TransferKind::kWrite);
    // Sent output may have ended backpressure.
    if (core_.has_ready_work()) core_time = now_.monotonic;
  }

  for (size_t count = 0; count < kMaxSocketChangesPerPoll; ++count) {
    if (accept_time_ <= now_.monotonic) accept_client();
    if (!close_times_.empty() && close_times_.begin()->first <= now_.monotonic) {
      handle_close_time(clients_.get_object(close_times_.begin()->second));
    }
  }
  if (!read_queue_.empty() || !write_queue_.empty()) return now_.monotonic;
  const MonotonicTime end_time = core_.get_spacing_end_time();
  loop_.defer_events_until(end_time == kNever ? now_.monotonic : end_time);
  return std::min(
      {core_time, accept_time_, close_times_.empty() ? kNever : close_times_.begin()->first});
}

void ClientServer::accept_client() {
  SocketAddress address;
  socklen_t address_size = SocketAddress::kCapacity;
  Descriptor socket(
      ::accept4(listener_.get(), address.get_data(), &address_size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open()) {
    const int error_number = errno;
    if (error_number == EAGAIN) {
      accept_time_ = kNever;
    } else if (error_number != ECONNABORTED) {
      accept_time_ = now_.monotonic + kAcceptRetryDelay;
      if (should_log_refusal()) {
        log_event(LogLevel::kWarning, "accept_failed", "{}",
                  make_system_error(error_number, "cannot accept a client").message);
      }
    }
    return;
  }
  const bool is_refused = client_count_ - refused_client_count_ >= max_client_count_;
  if (is_refused && !refuse_client(socket)) return;

  const int descriptor = socket.get();
  Client& client = clients_.create_object(descriptor, *this, std::move(socket), address);
  const Status status =
      loop_.add_descriptor(descriptor, EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, client);
  if (!status) {
    if (should_log_refusal()) {
      log_event(LogLevel::kWarning, "accept_failed", "{}", status.get_error().message);
    }
    return clients_.destroy_object(descriptor);
  }
  ++client_count_;
  if (is_refused) {
    client.is_refused = true;
    ++refused_client_count_;
    set_close_time(client, now_.monotonic + kRefusalHandshakeTimeout);
  } else if (tls_context_) {
    set_close_time(client, now_.monotonic + kHandshakeTimeout);
  } else {
    open_connection(client);
  }
}

bool ClientServer::refuse_client(const Descriptor& socket) {
  ++refused_count_;
  if (should_log_refusal()) {
    log_event(LogLevel::kWarning, "client_refused",
              "max number of clients reached: {} connections, with an open-file limit of {}",
              max_client_count_, runtime_.get_open_file_limit());
  }
  if (tls_context_) {
    return refused_client_count_ <
           (runtime_.get_open_file_limit() - max_client_count_) / kRefusalShareDivisor;
  }
  ::send(socket.get(), kRefusalReply.data(), kRefusalReply.size(), MSG_NOSIGNAL);
  return false;
}

void ClientServer::handle_events(Client& client, uint32_t events) {
  if (client.phase == Phase::kHandshake || client.has_task) {
    client.deferred_events |= events;
    if (client.has_task) return;
    if (client.handshake_number != 0) return start_handshake_task(client);
    if ((events & kPeerCloseEvents) != 0) {
      // It cannot complete the handshake, whose first step costs a signature.
      ++failed_handshake_count_;
      return close_client(client);
    }
    if (client.deferred_events != EPOLLOUT && client.queue_number == 0) {
      client.queue_number = ++last_handshake_number_;
      queued_handshakes_[client.get_queue_key()] = &client;
      start_queued_handshakes();
    }
    return;
  }
  if ((events & EPOLLERR) != 0) return close_client(client);
  client.stream.record_events(events);
  if ((events & kPeerCloseEvents) != 0 && client.phase == Phase::kOpen) {
    core_.handle_peer_close(runtime_.read_clock(), client.connection);
  }
  queue_read(client);
  if ((events & EPOLLOUT) != 0 && std::exchange(client.is_write_blocked, false)) {
    queue_write(client);
  }
}

// A host's newest client goes first. Under a backlog, its oldest would time out after the
// signature.
void ClientServer::start_queued_handshakes() {
  while (!queued_handshakes_.empty() && handshake_task_count_ < kMaxHandshakeTaskCount) {
    auto entry = queued_handshakes_.lower_bound({last_handshake_host_, 0});
    entry = std::prev(entry == queued_handshakes_.begin() ? queued_handshakes_.end() : entry);
    last_handshake_host_ = entry->first.first;
    Client* client = entry->second;
    queued_handshakes_.erase(entry);
    if (handshakes_.size() >= max_handshake_count_) {
      ++evicted_handshake_count_;
      if (should_log_refusal()) {
        log_event(LogLevel::kWarning, "clients_evicted",
                  "closed the oldest of {} TLS handshakes, which is the most that "
                  "proxy.max_client_buffer_bytes allows",
                  handshakes_.size());
      }
      close_client(clients_.get_object(handshakes_.begin()->second));
    }
    // The order of arrival decides, or the backlog would evict the client that has overtaken it.
    client->handshake_number = std::exchange(client->queue_number, 0);
    handshakes_[client->handshake_number] = client->descriptor;
    start_handshake_task(*client);
  }
}

void ClientServer::start_handshake_task(Client& client) {
  if (!handshake_runner_) {
    handshake_runner_ =
        runtime_.get_task_runner_factory().create_runner("tls", TaskPriority::kLatencySensitive);
  }
  client.stream.record_events(std::exchange(client.deferred_events, 0));
  client.has_task = true;
  ++handshake_task_count_;
  submit_with_result(
      *handshake_runner_, [&client] { return client.stream.continue_handshake(); },
      [this, &client](const Result<bool>& result) {
        --handshake_task_count_;
        finish_handshake_task(client, result);
        start_queued_handshakes();
      });
}

void ClientServer::finish_handshake_task(Client& client, const Result<bool>& is_complete) {
  client.has_task = false;
  if (client.close_time == kNever && !(is_complete && *is_complete)) {
    close_client(client);  // The handshake timed out or was displaced during the task.
  } else if (!is_complete) {
    ++failed_handshake_count_;
    if (should_log_refusal()) {
      log_event(LogLevel::kWarning, "tls_handshake_failed", "client {}: {}",
                client.address.to_string(), is_complete.get_error().message);
    }
    client.stream.record_events(client.deferred_events);
    start_lingering(client);
  } else if (*is_complete && client.is_refused) {
    handshakes_.erase(client.handshake_number);
    client.stream.write(kRefusalReply);
    client.stream.record_events(client.deferred_events);
    start_lingering(client);
  } else if (*is_complete) {
    handshakes_.erase(client.handshake_number);
    set_close_time(client, kNever);
    open_connection(client);
    handle_events(client, std::exchange(client.deferred_events, 0));
  } else if (client.deferred_events != 0) {
    start_handshake_task(client);
  }
}

void ClientServer::open_connection(Client& client) {
  client.phase = Phase::kOpen;
  client.connection = core_.open_connection(client.address.to_string());
  open_descriptors_.resize(std::max<size_t>(open_descriptors_.size(), client.connection.value + 1));
  open_descriptors_[client.connection.value] = client.descriptor;
}

void ClientServer::queue_read(Client& client) {
  if (client.is_read_queued || !client.stream.is_readable()) return;
  client.is_read_queued = true;
  if (client.phase == Phase::kOpen) core_.prefetch_connection(client.connection);
  read_queue_.push_back(client.descriptor);
}

void ClientServer::queue_write(Client& client) {
  if (!std::exchange(client.is_write_queued, true)) write_queue_.push_back(client.descriptor);
}

void ClientServer::queue_changed_connections() {
  // Two passes, so that the cache misses overlap.
  while (const auto connection = core_.take_changed_connection()) {
    changed_clients_.push_back(&clients_.get_object(open_descriptors_[connection->value]));
    prefetch_line(changed_clients_.back());
  }
  for (Client* client : changed_clients_) queue_write(*client);
  changed_clients_.clear();
}

void ClientServer::serve_queue(std::deque<int>& queue, TransferKind kind) {
  const size_t min_group_size =
      kind == TransferKind::kRead ? kMinOffloadedReads : kMinOffloadedWrites;
  // A client that is queued again, for a bulk transfer, waits for the next iteration.
  size_t count = queue.size();
  while (backlog_read_count_ >= kMinBacklogReads && count >= min_group_size &&
         transfer_pool_.has_free_group()) {
    const size_t remaining_count = count < 3 * min_group_size ? 0 : count - 2 * min_group_size;
    for (; count > remaining_count && !transfer_pool_.is_group_full(); --count) {
      serve_client(queue, kind, true);
    }
    transfer_pool_.start_group(kind);
  }
  const MonotonicTime end_time = now_.monotonic + kTimeSlice;
  for (; count > 0 && now_.monotonic < end_time; --count) {
    serve_client(queue, kind, false);
    now_ = runtime_.read_clock();
  }
  if (transfer_pool_.has_free_group()) transfer_pool_.start_group(kind);  // Of shared replies.
}

void ClientServer::serve_client(std::deque<int>& queue, TransferKind kind, bool is_offloaded) {
  Client* client = clients_.find_object(queue.front());
  queue.pop_front();
  if (client == nullptr || client->phase == Phase::kHandshake) return;
  kind == TransferKind::kRead ? read_input(*client, is_offloaded)
                              : write_output(*client, is_offloaded);
  loop_.mark_busy();
}

void ClientServer::read_input(Client& client, bool is_offloaded) {
  client.is_read_queued = false;
  const bool is_open = client.phase == Phase::kOpen;
  const size_t capacity = is_open ? core_.get_input_capacity(client.connection) : kMaxTransferBytes;
  if (capacity == 0 || client.has_task) return;
  ++read_call_count_;
  // The replies of a client that sends continuously must not wait behind one task after another.
  if (is_offloaded && is_open && !client.is_write_queued) {
    client.has_task = true;
    return transfer_pool_.add_read(client.stream, capacity);
  }
  const Transfer transfer =
      client.stream.read({read_buffer_.data(), std::min(capacity, kMaxTransferBytes)});
  finish_read(client, transfer, {read_buffer_.data(), transfer.size});
}

void ClientServer::finish_read(Client& client, const Transfer& transfer, ByteView input) {
  const bool is_open = client.phase == Phase::kOpen;
  if (is_open) {
    core_.set_tls_input_bytes(now_, client.connection, client.stream.get_buffered_input_bytes());
  }
  switch (transfer.state) {
    case StreamState::kOpen:
      if (is_open) core_.handle_input(now_, client.connection, input);
      return queue_read(client);
    case StreamState::kBlocked:
      return queue_read(client);  // The input may have ended inside a TLS record.
    case StreamState::kEnded:
      return is_open ? core_.handle_input_end(now_, client.connection) : close_client(client);
    case StreamState::kFailed:
      return close_client(client);
  }
}

void ClientServer::write_output(Client& client, bool is_offloaded) {
  client.is_write_queued = false;
  client.has_deferred_write = client.has_task;
  if (client.phase != Phase::kOpen || client.has_task) return;
  const ByteView output = core_.get_output(client.connection).substr(0, kMaxTransferBytes);
  if (output.empty() || client.is_write_blocked) return resume_or_finish(client);
  ++write_call_count_;
  if (SharedOutput shared = core_.get_shared_output(client.connection);
      shared.reply && transfer_pool_.has_free_group()) {
    client.has_task = true;
    return transfer_pool_.add_shared_write(client.stream, std::move(shared));
  }
  if (!is_offloaded) return finish_write(client, client.stream.write(output));
  client.has_task = true;
  transfer_pool_.add_write(client.stream, output);
}

void ClientServer::finish_write(Client& client, const Transfer& transfer) {
  // It is 0 if the connection was aborted during an offloaded write.
  const size_t output_size = core_.get_output(client.connection).size();
  if (transfer.state == StreamState::kBlocked) {
    client.is_write_blocked = true;
  } else if (transfer.state != StreamState::kOpen) {
    return close_client(client);
  } else if (output_size > 0) {
    if (transfer.size < output_size) queue_write(client);
    core_.consume_output(now_, client.connection, transfer.size);
  }
  resume_or_finish(client);
}

void ClientServer::resume_or_finish(Client& client) {
  if (core_.is_finished(client.connection)) return start_lingering(client);
  // The change may be the end of backpressure.
  queue_read(client);
}

void ClientServer::finish_offloaded_transfer(int descriptor, TransferKind kind,
                                             const Transfer& transfer, ByteView input) {
  ++offloaded_count_;
  now_ = runtime_.read_clock();
  Client& client = clients_.get_object(descriptor);
  client.has_task = false;
  if (std::exchange(client.has_deferred_write, false)) queue_write(client);
  const uint32_t events = std::exchange(client.deferred_events, 0);
  kind == TransferKind::kRead ? finish_read(client, transfer, input)
                              : finish_write(client, transfer);
  if (events != 0 && clients_.find_object(descriptor) != nullptr) handle_events(client, events);
}

void ClientServer::start_lingering(Client& client) {
  if (client.phase == Phase::kOpen) core_.close_connection(client.connection);
  client.phase = Phase::kLinger;
  client.stream.shut_down();
  set_close_time(client, now_.monotonic + kLingerTimeout);
  queue_read(client);
}

void ClientServer::set_close_time(Client& client, MonotonicTime time) {
  close_times_.erase({client.close_time, client.descriptor});
  client.close_time = time;
  if (time != kNever) close_times_.emplace(time, client.descriptor);
}

void ClientServer::handle_close_time(Client& client) {
  if (client.phase == Phase::kLinger && client.linger_extension_count < kMaxLingerExtensionCount &&
      has_unacknowledged_output(client.descriptor)) {
    ++client.linger_extension_count;
    return set_close_time(client, now_.monotonic + kLingerTimeout);
  }
  close_client(client);
}

void ClientServer::close_client(Client& client) {
  set_close_time(client, kNever);
  if (client.queue_number != 0) queued_handshakes_.erase(client.get_queue_key());
  handshakes_.erase(client.handshake_number);
  if (client.has_task) return;  // Its completion closes the client.
  if (client.phase == Phase::kOpen) core_.close_connection(client.connection);
  loop_.remove_descriptor(client.descriptor);
  --client_count_;
  if (client.is_refused) --refused_client_count_;
  clients_.destroy_object(client.descriptor);
}

void ClientServer::report_metrics(MetricSink& sink) const {
  sink.add_gauge({"proxy_connection_limit", "Client connections that the open-file limit allows."},
                 static_cast<double>(max_client_count_));
  sink.add_gauge({"proxy_client_sockets", "Connections that count toward the limit, in any phase."},
                 static_cast<double>(client_count_ - refused_client_count_));
  sink.add_counter({"proxy_refused_connections_total", "Connections refused at the limit."},
                   refused_count_);
  sink.add_counter({"proxy_tls_handshake_failures_total", "Failed TLS handshakes of clients."},
                   failed_handshake_count_);
  sink.add_gauge({"proxy_tls_handshakes", "TLS handshakes of clients that are under way."},
                 static_cast<double>(handshakes_.size()));
  sink.add_counter({"proxy_evicted_tls_handshakes_total",
                    "TLS handshakes closed because of proxy.max_client_buffer_bytes."},
                   evicted_handshake_count_);
  constexpr std::string_view kCallsName = "proxy_client_socket_calls_total";
  constexpr std::string_view kCallsHelp = "Reads and writes on client sockets.";
  sink.add_counter({kCallsName, kCallsHelp, "call=\"read\""}, read_call_count_);
  sink.add_counter({kCallsName, kCallsHelp, "call=\"write\""}, write_call_count_);
  sink.add_counter({"proxy_offloaded_socket_calls_total",
                    "Reads and writes on client sockets by the client-io threads."},
                   offloaded_count_);
}

}  // namespace cidrel
