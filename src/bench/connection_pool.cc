#include "bench/connection_pool.h"

#include <sys/epoll.h>

#include "check/resp.h"
#include "clock/software_clock.h"

namespace cidrel::bench {
namespace {

constexpr size_t kMaxHandshakesPerProxy = 32;
// Each costs about 20 us, during which no command leaves.
constexpr size_t kMaxOpensPerCall = 64;
constexpr Duration kReopenDelay = 200ms;
// Few enough that due sends do not wait long behind replies.
constexpr int kMaxEvents = 16;
// By then the proxy has finished the pass over its replies, which an acknowledgement would slow.
constexpr Duration kAcknowledgementDelay = 1ms;
// Beyond this the kernel's timer acknowledges.
constexpr size_t kMaxPendingAcknowledgements = 1024;
constexpr size_t kReadBufferBytes = size_t{64} << 10;

}  // namespace

ConnectionPool::ConnectionPool(const LoadPlan& plan, const WorkerShare& share,
                               ReplyListener& listener)
    : plan_(plan),
      listener_(listener),
      random_(plan.run_seed + share.first_connection_id),
      epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      active_count_(share.active_count),
      untried_count_(share.proxies.size()),
      next_connection_id_(share.first_connection_id),
      handshake_counts_(plan.endpoints.servers.size()),
      read_buffer_(kReadBufferBytes) {
  for (const uint16_t proxy : share.proxies) {
    reopen_timers_.push_back({.index = static_cast<uint32_t>(connections_.size())});
    connections_.push_back({.proxy = proxy});
  }
}

std::optional<ConnectionPool::Route> ConnectionPool::draw_route(uint16_t avoided_proxy) {
  constexpr int kMaxDraws = 64;
  std::optional<Route> route;
  for (int draw = 0; draw < kMaxDraws && (!route || route->proxy == avoided_proxy); ++draw) {
    const auto index = static_cast<uint32_t>(random_.draw_below(active_count_));
    const Connection& connection = connections_[index];
    if (connection.is_ready) route = {index, connection.proxy, connection.id};
  }
  return route;
}

void ConnectionPool::send_request(const Route& route, const Request& request, uint64_t token) {
  Connection& connection = connections_[route.index];
  connection.session->append_request(request, token, encoder_);
  // A connection that already has output is in the list, or waits for space in its socket.
  if (!std::exchange(connection.has_output, true)) unflushed_indexes_.push_back(route.index);
}

void ConnectionPool::flush() {
  for (const uint32_t index : unflushed_indexes_) {
    if (!connections_[index].session) continue;
    const Status status = write_output(connections_[index]);
    if (!status) close_connection(index, status.get_error());
  }
  unflushed_indexes_.clear();
}

bool ConnectionPool::poll(Duration timeout) {
  while (!plan_.spins && acknowledge_oldest_input()) continue;
  std::array<epoll_event, kMaxEvents> events;
  const timespec wait = convert_to_timespec(timeout);
  const int count = ::epoll_pwait2(epoll_.get(), events.data(), kMaxEvents, &wait, nullptr);
  for (const epoll_event& event : std::span(events.data(), std::max(count, 0))) {
    const Status status = handle_event(connections_[event.data.u32], event.events);
    if (!status) close_connection(event.data.u32, status.get_error());
  }
  return count > 0 || (plan_.spins && acknowledge_oldest_input());
}

// The kernel's delayed acknowledgements expire together at each tick. On loopback their timers run
// on the server's core, and would stall it for as long as a commit takes.
bool ConnectionPool::acknowledge_oldest_input() {
  if (acknowledgement_timers_.empty() ||
      acknowledgement_timers_.front().time > read_monotonic_time()) {
    return false;
  }
  const Stream& stream = connections_[acknowledgement_timers_.front().index].stream;
  acknowledgement_timers_.pop_front();
  if (stream.is_open()) stream.acknowledge_input();
  return true;
}

void ConnectionPool::run_maintenance(MonotonicTime now) {
  for (; !handshake_timers_.empty(); handshake_timers_.pop_front()) {
    const Timer timer = handshake_timers_.front();
    const Connection& connection = connections_[timer.index];
    if (connection.id != timer.connection_id || connection.is_ready || !connection.session)
      continue;
    if (timer.time > now) break;
    close_connection(timer.index, make_error("no reply to the first command"));
  }
  for (size_t count = std::min(reopen_timers_.size(), kMaxOpensPerCall);
       count > 0 && reopen_timers_.front().time <= now; --count) {
    const Timer timer = reopen_timers_.front();
    reopen_timers_.pop_front();
    if (handshake_counts_[connections_[timer.index].proxy] < kMaxHandshakesPerProxy) {
      open_connection(timer.index, now);
    } else {
      reopen_timers_.push_back(timer);
    }
  }
}

void ConnectionPool::open_connection(uint32_t index, MonotonicTime now) {
  const Endpoints& endpoints = plan_.endpoints;
  Connection& connection = connections_[index];
  connection.id = ++next_connection_id_;
  connection.session = plan_.protocol == LoadProtocol::kEtcd
                           ? create_etcd_session()
                           : create_resp_session(endpoints.handshake_command);
  ++handshake_counts_[connection.proxy];
  Result<Stream> stream =
      Stream::connect(endpoints.servers[connection.proxy], endpoints.tls_context.get());
  if (!stream) return close_connection(index, stream.get_error());
  connection.stream = *std::move(stream);
  connection.has_output = true;
  // Edge-triggered, so the registration never changes.
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.u32 = index}};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, connection.stream.get_socket(), &event) != 0) {
    return close_connection(index, make_system_error(errno, "cannot poll the socket"));
  }
  handshake_timers_.push_back({now + plan_.client_timeout, index, connection.id});
}

void ConnectionPool::close_connection(uint32_t index, const Error& cause) {
  Connection& connection = connections_[index];
  record_error(make_error("{}: {}", plan_.endpoints.servers[connection.proxy].address.to_string(),
                          cause.message));
  const MonotonicTime now = read_monotonic_time();
  for (const uint64_t token : connection.session->list_unanswered_tokens()) {
    if (token != kHandshakeToken) listener_.handle_reply(token, {}, now);
  }
  if (!connection.is_ready) finish_handshake(connection);
  connection = {.proxy = connection.proxy, .is_tried = true};
  reopen_timers_.push_back({now + kReopenDelay, index});
}

Status ConnectionPool::handle_event(Connection& connection, uint32_t events) {
  for (connection.stream.record_events(events); connection.stream.is_readable();) {
    CIDREL_ASSIGN_OR_RETURN(const size_t size, connection.stream.read_some(read_buffer_));
    if (size == 0) continue;
    CIDREL_RETURN_IF_ERROR(deliver_input(connection, {read_buffer_.data(), size}));
  }
  // HTTP/2 answers some frames by itself.
  return connection.has_output || plan_.protocol == LoadProtocol::kEtcd ? write_output(connection)
                                                                        : Status();
}

Status ConnectionPool::deliver_input(Connection& connection, ByteView input) {
  const MonotonicTime now = read_monotonic_time();
  if (acknowledgement_timers_.size() < kMaxPendingAcknowledgements) {
    acknowledgement_timers_.push_back(
        {now + kAcknowledgementDelay, static_cast<uint32_t>(&connection - connections_.data())});
  }
  replies_.clear();
  Status status = connection.session->consume_input(input, replies_);
  for (const Reply& reply : replies_) {
    if (reply.token != kHandshakeToken) {
      listener_.handle_reply(reply.token, reply.value, now);
    } else if (reply.value.starts_with('-')) {
      return make_error("the first command got {}", check::describe_value(reply.value));
    } else {
      finish_handshake(connection);
      connection.is_ready = true;
    }
  }
  return status;
}

Status ConnectionPool::write_output(Connection& connection) {
  Bytes& output = connection.session->get_output();
  Status status = connection.stream.write_some(output);
  connection.has_output = !output.empty();
  return status;
}

void ConnectionPool::finish_handshake(Connection& connection) {
  --handshake_counts_[connection.proxy];
  if (!std::exchange(connection.is_tried, true)) --untried_count_;
}

}  // namespace cidrel::bench
