#pragma once

#include <deque>
#include <future>

#include "base/huge_page_allocator.h"
#include "bench/blocking_client.h"
#include "check/log_entry.h"

namespace cidrel::bench {

// Reads and parses a cluster's log for the checker. Each LOG.READ waits for a commit, so the pages
// up to the last known tail are fetched concurrently, each on a thread and a connection of its own,
// through all proxies. A reader that has caught up has one page in flight.
class ParallelLogReader {
 public:
  struct Page {
    Bytes encoding;  // A LOG.READ reply without its array header.
    HugePageVector<check::ParsedEntry> entries;
  };

  // Reading begins after `start_position`.
  ParallelLogReader(const Endpoints& endpoints, Position start_position);

  // Returns the next page, which is valid until the next call. It is empty only if the log had no
  // further entry when the call began.
  Result<const Page*> read_page();
  // Returns when no thread of this reader runs.
  void wait_for_fetches();

 private:
  struct Slot {
    BlockingClient client;
    Page page;
    std::future<Status> fetch;  // Destroyed first, which waits for its thread.
    Status status;
  };

  static Status fetch_page(Slot& slot, Position first_position, uint64_t entry_count);
  static void finish_fetch(Slot& slot);
  void start_fetches();

  BlockingClient tail_client_;
  Position tail_;
  Position requested_position_;
  std::deque<Slot> slots_;
  std::deque<Slot*> requested_slots_;  // In the order of their pages.
  std::vector<Slot*> free_slots_;      // The most recently used is the last.
  Slot* returned_slot_ = nullptr;
  const Page empty_page_;
};

}  // namespace cidrel::bench
