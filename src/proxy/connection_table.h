#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "base/metrics.h"
#include "config/proxy_options.h"
#include "proxy/connection.h"
#include "proxy/error_counts.h"
#include "proxy/slot_array.h"

namespace cidrel {

// Owns the connections and their requests, emits replies in request order, and bounds the memory
// of both (journal/proxy-backpressure.md).
class ConnectionTable {
 public:
  // Called just before a connection is closed or aborted, to drop references to it.
  using DetachHandler = std::function<void(Connection&)>;

  ConnectionTable(const ProxyOptions& options, DetachHandler detach_handler);

  // Sets the time by which stalls are classified.
  void set_time(MonotonicTime now) { now_ = now; }

  Connection& open_connection(std::string peer_address);
  void close_connection(Connection& connection);
  // Discards the connection's input, requests and output, so that it is finished.
  void abort_connection(Connection& connection);
  // Accepts no further command. The connection finishes after its pending replies.
  void stop_accepting(Connection& connection);
  Connection& get_connection(ConnectionId id) const { return connections_.get_object(id.value); }
  size_t get_connection_count() const { return id_count_ - free_ids_.size(); }
  void visit_connections(const std::function<void(Connection&)>& visitor) const;

  // False during backpressure, which only a reply to this connection, or its transmission, ends.
  bool accepts_command(const Connection& connection) const;
  // Of the commands that await their reply.
  size_t get_request_bytes() const { return request_bytes_; }
  // True when a further replicated command must be refused.
  bool is_queue_full() const { return request_bytes_ >= options_.max_queued_bytes; }
  // True when reads from clients and from the log should be small.
  bool is_buffer_memory_low() const { return buffer_bytes_ > options_.max_client_buffer_bytes / 2; }
  // Optional input stays below the levels at which connections are paused or evicted.
  bool allows_read_ahead() const { return buffer_bytes_ < options_.max_client_buffer_bytes / 16; }

  // Returns an unused request with empty `bytes`, for add_request() or release_request().
  Request& allocate_request();
  // Appends `request`, whose command or reply takes at most `size` bytes, to `connection`.
  void add_request(Connection& connection, Request& request, size_t size);
  void release_request(Request& request);
  // Clears `request.bytes` and returns a writer for the reply. finish_request() must follow.
  static RespWriter start_reply(Request& request);
  // Emits the reply in its turn, and releases `request` then.
  void finish_request(Request& request);
  // Likewise, for `connection.log_read`.
  void finish_log_read(Connection& connection, SharedReplyPointer reply);
  void fail_request(Request& request, std::string_view code, std::string_view message);
  // Emits `reply` after the replies of all earlier commands.
  void add_reply(Connection& connection, ByteView reply);

  // Records that the connection's unparsed input has changed.
  void record_input(Connection& connection, bool has_parsed_command);
  void consume_output(Connection& connection, size_t size);
  // Aborts stalled connections while the buffers exceed their limit, and long-stalled ones while
  // memory is low or their unread replies block another connection.
  void enforce_buffer_limit();

  void mark_changed(Connection& connection);
  Connection* take_changed_connection();
  bool has_changed_connection() const { return !changed_connections_.empty(); }
  // A resumable connection may be able to parse more of its buffered input.
  void mark_resumable(Connection& connection);
  Connection* take_resumable_connection();
  bool has_resumable_connection() const { return !resumable_connections_.empty(); }

  // A command that visits every connection needs a turn, of which each poll grants one. Without it,
  // this returns false, and the connection waits for take_scanning_connection().
  bool acquire_scan_permit(Connection& connection);
  Connection* take_scanning_connection();
  bool has_scanning_connection() const { return !scanning_connections_.empty(); }

  void report_metrics(MetricSink& sink) const;

 private:
  bool exceeds_output_share(const Connection& connection) const;
  // Of the connections that others' buffers have paused, and that have read nothing for
  // `min_stall_duration`, returns the one that has made progress last, or null.
  Connection* find_blocked_connection(Duration min_stall_duration) const;
  // Lets a connection that evictions have not resumed buffer as much as if it were alone.
  void exempt_blocked_connection();
  void evict_connections(size_t target_bytes, MonotonicTime latest_progress_time,
                         const Connection* blocked_connection = nullptr);
  void emit_replies(Connection& connection);
  void append_output(Connection& connection, Bytes& reply);
  static void append_log_reply(Connection& connection);
  void release_output(Connection& connection);
  void update_buffer_charge(Connection& connection);

  const ProxyOptions options_;
  DetachHandler detach_handler_;
  std::deque<Request> requests_;  // Grows to the peak, which `max_queued_bytes` bounds.
  std::vector<Request*> free_requests_;
  std::vector<Bytes> spare_outputs_;
  SlotArray<Connection> connections_;  // Indexed by ID.
  uint32_t id_count_ = 0;
  std::vector<ConnectionId> free_ids_;
  IntrusiveList<Connection, &Connection::changed_hook> changed_connections_;
  IntrusiveList<Connection, &Connection::resumable_hook> resumable_connections_;
  IntrusiveList<Connection, &Connection::scan_hook> scanning_connections_;
  MonotonicTime now_;
  MonotonicTime next_stall_check_time_;
  MonotonicTime next_exemption_time_;
  ErrorCounts error_counts_;
  size_t request_bytes_ = 0;
  size_t buffer_bytes_ = 0;
  uint64_t opened_count_ = 0;
  uint64_t evicted_count_ = 0;
};

}  // namespace cidrel
