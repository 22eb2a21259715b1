#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "bench/load_plan.h"
#include "bench/request_channel.h"
#include "bench/session.h"
#include "bench/stream.h"

namespace cidrel::bench {

// The TCP connections of one worker. Each keeps its proxy, and reopens itself after a failure.
class ConnectionPool final : public RequestChannel {
 public:
  ConnectionPool(const LoadPlan& plan, const WorkerShare& share, ReplyListener& listener);

  bool has_tried_all() const override { return untried_count_ == 0; }
  std::optional<Route> draw_route(uint16_t avoided_proxy) override;
  void send_request(const Route& route, const Request& request, uint64_t token) override;
  void flush() override;
  bool poll(Duration timeout) override;
  // Opens connections and expires stalled handshakes.
  void run_maintenance(MonotonicTime now) override;
  void close_connection(uint32_t index, const Error& cause) override;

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

  RequestEncoder encoder_;
  std::vector<Reply> replies_;
  std::vector<char> read_buffer_;
};

}  // namespace cidrel::bench
