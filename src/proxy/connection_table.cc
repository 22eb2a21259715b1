#include "proxy/connection_table.h"

#include <algorithm>

#include "base/logging.h"

namespace cidrel {
namespace {

// Beyond this, a connection's further commands wait.
constexpr size_t kMaxConnectionRequestBytes = size_t{1} << 20;
// Buffers that have not shrunk for this long may not keep memory low for the other connections.
constexpr Duration kStallTimeout = 10s;
constexpr Duration kStallCheckInterval = 1s;
// The unsent replies that a connection may have whatever the others hold.
constexpr size_t kGuaranteedOutputBytes = size_t{256} << 10;

// Buffers up to these sizes are reused, so that an ordinary command allocates nothing.
constexpr size_t kMaxReusedRequestBytes = 512;
constexpr size_t kOutputChunkBytes = size_t{64} << 10;
constexpr size_t kMaxSpareOutputCount = 256;
// Copying and sending a smaller reply costs no more than passing it to another thread.
constexpr size_t kMinSharedReplyBytes = size_t{16} << 10;

void free_buffer(Bytes& buffer) { Bytes().swap(buffer); }

template <typename List>
Connection* take_first(List& connections) {
  if (connections.empty()) return nullptr;
  Connection* connection = &connections.front();
  connections.pop_front();
  return connection;
}

}  // namespace

ConnectionTable::ConnectionTable(const ProxyOptions& options, DetachHandler detach_handler)
    : options_(options), detach_handler_(std::move(detach_handler)) {}

Connection& ConnectionTable::open_connection(std::string peer_address) {
  if (free_ids_.empty()) free_ids_.push_back({id_count_++});
  const ConnectionId id = free_ids_.back();
  free_ids_.pop_back();
  Connection& connection = connections_.create_object(id.value);
  connection.id = id;
  connection.client_id = ++opened_count_;
  connection.peer_address = std::move(peer_address);
  return connection;
}

void ConnectionTable::close_connection(Connection& connection) {
  abort_connection(connection);
  free_ids_.push_back(connection.id);
  connections_.destroy_object(connection.id.value);
}

void ConnectionTable::abort_connection(Connection& connection) {
  detach_handler_(connection);
  connection.requests.clear_and_dispose([this](Request* request) {
    request->connection = nullptr;
    if (request->state != Request::State::kSubmitted) release_request(*request);
  });
  connection.log_read = nullptr;
  connection.log_reply = nullptr;
  release_output(connection);
  connection.later_outputs.clear();
  connection.output_bytes = 0;
  stop_accepting(connection);
}

void ConnectionTable::stop_accepting(Connection& connection) {
  connection.is_closing = true;
  connection.scan_hook.unlink();
  // A caller that is parsing `input` still has views into it, so it is freed on resumption.
  mark_resumable(connection);
  mark_changed(connection);
  update_buffer_charge(connection);
}

void ConnectionTable::visit_connections(const std::function<void(Connection&)>& visitor) const {
  connections_.visit_objects(visitor);
}

// Many clients send a whole pipeline before they read, and pausing one would deadlock it. So a
// connection may exceed its guaranteed share while memory is plentiful.
bool ConnectionTable::exceeds_output_share(const Connection& connection) const {
  const size_t counted_bytes = connection.ignores_other_buffers && !is_buffer_memory_low()
                                   ? connection.charged_buffer_bytes
                                   : buffer_bytes_;
  return connection.output_bytes >= kGuaranteedOutputBytes &&
         connection.output_bytes + counted_bytes >= options_.max_client_buffer_bytes / 4;
}

bool ConnectionTable::accepts_command(const Connection& connection) const {
  if (connection.is_closing || connection.log_read != nullptr || connection.is_command_deferred()) {
    return false;
  }
  if (exceeds_output_share(connection)) return false;
  // A connection without requests is never paused: nothing would resume it.
  return connection.request_count == 0 ||
         (connection.request_count < options_.max_pipelined_commands &&
          connection.request_bytes < kMaxConnectionRequestBytes &&
          request_bytes_ < options_.max_queued_bytes / 2);
}

Request& ConnectionTable::allocate_request() {
  if (free_requests_.empty()) return requests_.emplace_back();
  Request* request = free_requests_.back();
  free_requests_.pop_back();
  return *request;
}

void ConnectionTable::add_request(Connection& connection, Request& request, size_t size) {
  request.connection = &connection;
  request.format = connection.format;
  request.charged_bytes = static_cast<uint32_t>(sizeof(Request) + size);
  request_bytes_ += request.charged_bytes;
  connection.request_bytes += request.charged_bytes;
  ++connection.request_count;
  connection.requests.push_back(request);
}

void ConnectionTable::release_request(Request& request) {
  request.connection_hook.unlink();
  request.batch_hook.unlink();
  request.timeout_hook.unlink();
  request_bytes_ -= std::exchange(request.charged_bytes, 0);
  if (request.bytes.capacity() > kMaxReusedRequestBytes) free_buffer(request.bytes);
  request.bytes.clear();
  request.was_requeued = false;
  request.is_in_stream = false;
  request.deferral_count = 0;
  request.is_new_id = false;
  request.may_execute_later = false;
  request.had_earlier_window = false;
  free_requests_.push_back(&request);
}

RespWriter ConnectionTable::start_reply(Request& request) {
  request.bytes.clear();
  return {request.bytes, request.format};
}

void ConnectionTable::finish_request(Request& request) {
  if (request.connection == nullptr) return release_request(request);
  if (request.bytes.starts_with('-')) {
    error_counts_.record_error(ByteView(request.bytes).substr(1, request.bytes.find(' ') - 1));
  }
  request.state = Request::State::kAnswered;
  emit_replies(*request.connection);
}

void ConnectionTable::finish_log_read(Connection& connection, SharedReplyPointer reply) {
  Request& request = *connection.log_read;
  request.bytes.clear();
  if (reply->get_size() < kMinSharedReplyBytes) {
    reply->copy_to(request.bytes);
  } else {
    connection.log_reply = std::move(reply);
  }
  finish_request(request);
}

void ConnectionTable::fail_request(Request& request, std::string_view code,
                                   std::string_view message) {
  start_reply(request).write_error(code, message);
  finish_request(request);
}

void ConnectionTable::add_reply(Connection& connection, ByteView reply) {
  Request& request = allocate_request();
  request.bytes = reply;
  add_request(connection, request, reply.size());
  finish_request(request);
}

void ConnectionTable::emit_replies(Connection& connection) {
  while (!connection.requests.empty() &&
         connection.requests.front().state == Request::State::kAnswered) {
    Request& request = connection.requests.front();
    if (connection.log_read == &request && connection.log_reply) {
      append_log_reply(connection);
    } else {
      append_output(connection, request.bytes);
    }
    if (connection.log_read == &request) connection.log_read = nullptr;
    connection.request_bytes -= request.charged_bytes;
    --connection.request_count;
    release_request(request);
    mark_changed(connection);
    mark_resumable(connection);
  }
  update_buffer_charge(connection);
}

void ConnectionTable::append_output(Connection& connection, Bytes& reply) {
  connection.output_bytes += reply.size();
  OutputChunk& last =
      connection.later_outputs.empty() ? connection.output : connection.later_outputs.back();
  Bytes* chunk = &last.bytes;
  if (last.shared_reply || (!chunk->empty() && chunk->size() + reply.size() > kOutputChunkBytes)) {
    chunk = &connection.later_outputs.emplace_back().bytes;
  }
  if (reply.size() > kOutputChunkBytes) return chunk->swap(reply);
  if (chunk->empty() && !spare_outputs_.empty()) {
    chunk->swap(spare_outputs_.back());
    spare_outputs_.pop_back();
  }
  chunk->append(reply);
}

void ConnectionTable::append_log_reply(Connection& connection) {
  OutputChunk& chunk =
      connection.output_bytes == 0 ? connection.output : connection.later_outputs.emplace_back();
  chunk.shared_reply = std::move(connection.log_reply);
  connection.output_bytes += chunk.get_size();
}

void ConnectionTable::release_output(Connection& connection) {
  connection.output_bytes -= connection.output.get_size();
  connection.output_offset = 0;
  connection.output.shared_reply = nullptr;
  Bytes output;
  output.swap(connection.output.bytes);
  if (!output.empty() && output.capacity() <= kOutputChunkBytes &&
      spare_outputs_.size() < kMaxSpareOutputCount) {
    output.clear();
    spare_outputs_.push_back(std::move(output));
  }
}

void ConnectionTable::record_input(Connection& connection, bool has_parsed_command) {
  if (has_parsed_command) connection.progress_time = now_;
  update_buffer_charge(connection);
}

void ConnectionTable::consume_output(Connection& connection, size_t size) {
  connection.progress_time = now_;
  connection.output_offset += size;
  if (connection.output_offset == connection.output.get_size()) {
    release_output(connection);
    if (!connection.later_outputs.empty()) {
      connection.output = std::move(connection.later_outputs.front());
      connection.later_outputs.pop_front();
      mark_changed(connection);
    }
  } else if (connection.output.shared_reply) {
    mark_changed(connection);
  }
  update_buffer_charge(connection);
  mark_resumable(connection);
}

void ConnectionTable::update_buffer_charge(Connection& connection) {
  const size_t size =
      (connection.is_closing ? 0 : connection.input.size() + connection.tls_input_bytes) +
      connection.output_bytes;
  if (connection.charged_buffer_bytes == 0) connection.progress_time = now_;
  buffer_bytes_ += size - std::exchange(connection.charged_buffer_bytes, size);
}

void ConnectionTable::enforce_buffer_limit() {
  const size_t limit = options_.max_client_buffer_bytes;
  if (buffer_bytes_ > limit) {
    evict_connections(limit / 4 * 3, kNever);
  } else if (buffer_bytes_ >= kGuaranteedOutputBytes && now_ >= next_stall_check_time_) {
    next_stall_check_time_ = now_ + kStallCheckInterval;
    if (is_buffer_memory_low()) evict_connections(limit / 2, now_ - kStallTimeout);
    if (const Connection* blocked = find_blocked_connection(kStallCheckInterval)) {
      evict_connections(limit / 4 - blocked->output_bytes - 1, now_ - kStallTimeout, blocked);
    }
    exempt_blocked_connection();
    // A connection that others have paused gets no event when they release their buffers.
    visit_connections([this](Connection& connection) {
      if (connection.output_bytes >= kGuaranteedOutputBytes && accepts_command(connection)) {
        mark_resumable(connection);
      }
    });
  }
}

void ConnectionTable::exempt_blocked_connection() {
  if (now_ < next_exemption_time_) return;
  Connection* blocked = find_blocked_connection(kStallTimeout);
  if (blocked == nullptr) blocked = find_blocked_connection(kStallCheckInterval);
  if (blocked != nullptr) {
    blocked->ignores_other_buffers = true;
    // If it never reads, it can be evicted before the next exemption.
    next_exemption_time_ = now_ + kStallTimeout + kStallCheckInterval;
  }
}

Connection* ConnectionTable::find_blocked_connection(Duration min_stall_duration) const {
  Connection* blocked = nullptr;
  visit_connections([&](Connection& connection) {
    const bool is_paused_by_others = exceeds_output_share(connection) && !connection.is_closing &&
                                     !connection.input.empty() &&
                                     connection.output_bytes + connection.charged_buffer_bytes <
                                         options_.max_client_buffer_bytes / 4;
    if (is_paused_by_others && now_ - connection.progress_time >= min_stall_duration &&
        (blocked == nullptr || connection.progress_time > blocked->progress_time)) {
      blocked = &connection;
    }
  });
  return blocked;
}

void ConnectionTable::evict_connections(size_t target_bytes, MonotonicTime latest_progress_time,
                                        const Connection* blocked_connection) {
  // Only a connection that holds as much yields to a blocked one, which may itself never read.
  // Otherwise, the connections below this size together hold at most a quarter of the limit.
  const size_t minimum_size = blocked_connection != nullptr
                                  ? blocked_connection->output_bytes - 1
                                  : options_.max_client_buffer_bytes / 4 / get_connection_count();
  std::vector<Connection*> candidates;
  visit_connections([&](Connection& connection) {
    if (connection.charged_buffer_bytes > minimum_size && &connection != blocked_connection &&
        connection.progress_time <= latest_progress_time) {
      candidates.push_back(&connection);
    }
  });
  if (candidates.empty()) return;
  std::ranges::sort(candidates, {}, [](const Connection* connection) {
    return std::pair(connection->progress_time, connection->client_id);
  });
  if (blocked_connection != nullptr) {
    std::ranges::stable_sort(candidates, std::greater(), &Connection::charged_buffer_bytes);
  }
  const size_t earlier_bytes = buffer_bytes_;
  size_t count = 0;
  while (count < candidates.size() && buffer_bytes_ > target_bytes) {
    abort_connection(*candidates[count++]);
  }
  evicted_count_ += count;
  log_event(LogLevel::kWarning, "clients_evicted",
            "closed {} stalled connections: buffers held {} bytes, and "
            "proxy.max_client_buffer_bytes is {}",
            count, earlier_bytes, options_.max_client_buffer_bytes);
}

void ConnectionTable::mark_changed(Connection& connection) {
  if (!connection.changed_hook.is_linked()) changed_connections_.push_back(connection);
}

Connection* ConnectionTable::take_changed_connection() { return take_first(changed_connections_); }

void ConnectionTable::mark_resumable(Connection& connection) {
  if (connection.resumable_hook.is_linked()) return;
  if (!connection.input.empty() || (connection.has_input_ended && !connection.is_closing)) {
    resumable_connections_.push_back(connection);
  }
}

Connection* ConnectionTable::take_resumable_connection() {
  return take_first(resumable_connections_);
}

bool ConnectionTable::acquire_scan_permit(Connection& connection) {
  if (std::exchange(connection.has_scan_permit, false)) return true;
  scanning_connections_.push_back(connection);
  return false;
}

Connection* ConnectionTable::take_scanning_connection() {
  return take_first(scanning_connections_);
}

void ConnectionTable::report_metrics(MetricSink& sink) const {
  error_counts_.report_metrics(sink);
  sink.add_gauge({"proxy_connections", "Open client connections."},
                 static_cast<double>(get_connection_count()));
  sink.add_counter({"proxy_connections_total", "Accepted client connections."}, opened_count_);
  sink.add_counter({"proxy_evicted_connections_total",
                    "Stalled connections closed because of proxy.max_client_buffer_bytes."},
                   evicted_count_);
  sink.add_gauge({"proxy_queued_bytes", "Memory of the commands that await their reply."},
                 static_cast<double>(request_bytes_));
  sink.add_gauge({"proxy_client_buffer_bytes", "Unparsed input and unsent replies."},
                 static_cast<double>(buffer_bytes_));
}

}  // namespace cidrel
