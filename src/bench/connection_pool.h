#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "bench/load_plan.h"
#include "bench/session.h"
#include "bench/stream.h"

namespace cidrel::bench {

class ReplyListener {
 public:
  virtual ~ReplyListener() = default;
  // `reply` is empty if the connection was lost. It must not call the pool.
  virtual void handle_reply(uint64_t token, ByteView reply, MonotonicTime time) = 0;
};

// The connections of one worker. Each keeps its proxy, and reopens itself after a failure.
class ConnectionPool {
 public:
  struct Route {
    uint32_t index = 0;
    uint16_t proxy = 0;
    uint64_t connection = 0;  // Unique in the run.
  };

  ConnectionPool(const LoadPlan& plan, size_t worker_index, ReplyListener& listener);

  // The number of connections that are not idle.
  size_t get_active_count() const { return active_count_; }
  // True once every connection has been opened or has failed.
  bool has_tried_all() const { return untried_count_ == 0; }
  const std::optional<Error>& get_first_error() const { return first_error_; }

  // Draws an open connection, to another proxy than `avoided_proxy` where there is one.
  std::optional<Route> draw_route(uint16_t avoided_proxy);
  // The request leaves in the next flush().
  void send_request(const Route& route, const Request& request, uint64_t token);
  void flush();
  // Handles the ready sockets, after waiting at most `timeout`. Returns false if it did nothing.
  bool poll(Duration timeout);
  // Opens connections and expires stalled handshakes. To be called every few milliseconds.
  void run_maintenance(MonotonicTime now);
  void close_connection(uint32_t index, const Error& cause);

 private:
  struct Connection {
    Stream stream;
    std::unique_ptr<Session> session;
    uint64_t id = 0;
    uint16_t proxy = 0;
    bool is_ready = false;
    bool is_tried = false;
    bool has_output = false;
  };
  struct Timer {
    MonotonicTime time;
    uint32_t index = 0;
    uint64_t connection_id = 0;
  };

  void open_connection(uint32_t index, MonotonicTime now);
  // Returns false if no acknowledgement is due.
  bool acknowledge_oldest_input();
  Status handle_event(Connection& connection, uint32_t events);
  Status deliver_input(Connection& connection, ByteView input);
  Status write_output(Connection& connection);
  void finish_handshake(Connection& connection);

  const LoadPlan& plan_;
  ReplyListener& listener_;
  Random random_;
  Descriptor epoll_;
  std::vector<Connection> connections_;  // The active ones first.
  size_t active_count_ = 0;
  size_t untried_count_ = 0;
  uint64_t next_connection_id_;
  std::deque<Timer> reopen_timers_;
  std::deque<Timer> handshake_timers_;
  std::deque<Timer> acknowledgement_timers_;
  std::vector<size_t> handshake_counts_;  // By proxy.
  std::vector<uint32_t> unflushed_indexes_;
  std::optional<Error> first_error_;

  RequestEncoder encoder_;
  std::vector<Reply> replies_;
  std::vector<char> read_buffer_;
};

// Returns the proxy of each of `count` connections. Traffic follows the connections: the last proxy
// has twice as many as the first, unless the first is to have `hot_share` of all.
std::vector<uint16_t> assign_proxies(size_t count, size_t proxy_count, double hot_share);

}  // namespace cidrel::bench
