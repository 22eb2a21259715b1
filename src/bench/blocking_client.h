#pragma once

#include <vector>

#include "base/time.h"
#include "bench/stream.h"
#include "check/history.h"

namespace cidrel::bench {

// Sends one command at a time. After a failure, it connects to the next proxy. It refuses a proxy
// of another cluster than the first, which may have started on the same port.
class BlockingClient {
 public:
  // Connections are numbered from `first_connection_id`.
  explicit BlockingClient(Endpoints endpoints, uint64_t first_connection_id = 0);

  // Repeats `command` after a lost connection, TIMEOUT or OVERLOADED, for up to a minute. Any other
  // error reply is an Error. The views in the result are valid until the next call.
  // An Error has EAGAIN if a later call may succeed. `command` may be a pipeline of `reply_count`
  // commands, whose replies are concatenated.
  Result<check::Attempt> call(ByteView command, size_t reply_count = 1);
  // One attempt of call(), at the current proxy. It returns the first error reply as a value, and
  // has EXDEV for a proxy of another cluster.
  Result<ByteView> call_with_timeout(ByteView command, size_t reply_count, Duration timeout);

  // Sends `command` without waiting, so that the next call(), if it has the same command, finds its
  // reply on the way.
  void send_ahead(ByteView command);

  const Endpoints& get_endpoints() const { return endpoints_; }

 private:
  Status check_cluster_id();
  Result<ByteView> call_once(ByteView command, size_t reply_count);
  // Returns only the first error reply, if there is one.
  Result<ByteView> receive_reply(size_t reply_count = 1);
  Status wait_for_input(MonotonicTime deadline);

  Endpoints endpoints_;
  size_t server_index_ = 0;
  uint64_t connection_id_;
  Duration reply_timeout_{};
  Stream stream_;
  Bytes output_;
  Bytes input_;
  Bytes command_sent_ahead_;
  std::vector<char> read_buffer_;
};

// Returns the newest position.
Result<Position> fetch_tail(BlockingClient& client);

}  // namespace cidrel::bench
