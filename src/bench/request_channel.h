#pragma once

#include <optional>

#include "base/result.h"
#include "base/time.h"
#include "bench/request.h"

namespace cidrel::bench {

class ReplyListener {
 public:
  virtual ~ReplyListener() = default;
  // `reply` is in RESP, or empty if the connection was lost. It must not call the channel.
  virtual void handle_reply(uint64_t token, ByteView reply, MonotonicTime time) = 0;
};

// Carries one worker's requests to the measured system over a set of connections.
class RequestChannel {
 public:
  struct Route {
    uint32_t index = 0;
    uint16_t proxy = 0;
    uint64_t connection = 0;  // Unique in the run.
  };

  virtual ~RequestChannel() = default;

  // True once every connection has been opened or has failed.
  virtual bool has_tried_all() const = 0;
  const std::optional<Error>& get_first_error() const { return first_error_; }

  // Draws an open connection, to another proxy than `avoided_proxy` where there is one.
  virtual std::optional<Route> draw_route(uint16_t avoided_proxy) = 0;
  // The request leaves in the next flush() at the latest.
  virtual void send_request(const Route& route, const Request& request, uint64_t token) = 0;
  virtual void flush() = 0;
  // Handles the ready sockets, after waiting at most `timeout`. Returns false if it did nothing.
  virtual bool poll(Duration timeout) = 0;
  // To be called every few milliseconds.
  virtual void run_maintenance(MonotonicTime /*now*/) {}
  // Reports the connection's unanswered requests as lost.
  virtual void close_connection(uint32_t index, const Error& cause) = 0;

 protected:
  void record_error(const Error& error) {
    if (!first_error_) first_error_ = error;
  }

 private:
  std::optional<Error> first_error_;
};

}  // namespace cidrel::bench
