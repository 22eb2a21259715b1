#pragma once

#include "bench/blocking_client.h"

namespace cidrel::bench {

// Reads a cluster's log with LOG.READ. It requests the next entries while the caller works.
class LogReader {
 public:
  // Reading begins after `start_position`.
  LogReader(Endpoints endpoints, Position start_position)
      : client_(std::move(endpoints)), last_position_(start_position) {}

  // Has the contract of check::LogSource.
  Result<ByteView> read_entries();
  Position get_last_position() const { return last_position_; }

 private:
  Bytes encode_next_request() const;

  BlockingClient client_;
  Position last_position_;
  bool has_sent_ahead_ = false;
};

// Reads to the end of the log as a consumer would: it parses each entry's position, command and
// reply. Returns the number of entries.
Result<uint64_t> parse_remaining_entries(LogReader& reader);

}  // namespace cidrel::bench
