#pragma once

#include <deque>

#include "bench/blocking_client.h"

namespace cidrel::bench {

// Reads a cluster's log with LOG.READ. It requests the next entries while the caller works.
class LogReader {
 public:
  // Reading begins after `start_position`. Each page waits for a commit, so a reader that must keep
  // up with a saturated cluster needs several connections. They request consecutive pages.
  LogReader(const Endpoints& endpoints, Position start_position, size_t connection_count = 1);

  // Has the contract of check::LogSource.
  Result<ByteView> read_entries();
  Position get_last_position() const { return last_position_; }

 private:
  void request_next_pages(bool was_page_full);

  std::deque<BlockingClient> clients_;
  size_t client_index_ = 0;  // Of the client that reads the next page.
  Position last_position_;
  bool has_sent_ahead_ = false;
};

// Reads to the end of the log as a consumer would: it parses each entry's position, command and
// reply. Returns the number of entries.
Result<uint64_t> parse_remaining_entries(LogReader& reader);

}  // namespace cidrel::bench
