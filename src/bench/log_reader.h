#pragma once

#include "bench/blocking_client.h"

namespace cidrel::bench {

inline constexpr uint64_t kPageEntryCount = 10'000;  // The limit of LOG.READ.
Bytes encode_page_request(Position first_position, uint64_t entry_count = kPageEntryCount);

// Reads a cluster's log on one connection. It requests the next entries while the caller works.
class LogReader {
 public:
  // Reading begins after `start_position`.
  LogReader(const Endpoints& endpoints, Position start_position)
      : client_(endpoints), last_position_(start_position) {}

  // Has the contract of check::LogSource.
  Result<ByteView> read_entries();
  Position get_last_position() const { return last_position_; }

 private:
  BlockingClient client_;
  Position last_position_;
  bool has_sent_ahead_ = false;
};

// Reads to the end of the log as a consumer would: it parses each entry's position, command and
// reply. Returns the number of entries.
Result<uint64_t> parse_remaining_entries(LogReader& reader);

}  // namespace cidrel::bench
