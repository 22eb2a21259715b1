#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "protocol/messages.h"

namespace cidrel {

// Copies of the results that a leader has sent in several datagrams, each with its index. A resend
// then repeats the same message, so that the fragments of all attempts add up at the proxy, however
// many entries have committed meanwhile.
class RetainedResults {
 public:
  // Drops the oldest results beyond `max_bytes`. It does nothing if `id` is present at that index.
  void insert_result(BatchId id, const BatchResult& result, MonotonicTime now, uint64_t max_bytes) {
    if (const BatchResult* known = find_result(id); known && known->index == result.index) return;
    Entry& entry = entries_.emplace_back(Entry{id, now, result, Bytes(result.results)});
    entry.result.results = entry.bytes;
    results_[id] = &entry.result;
    for (byte_count_ += entry.bytes.size(); byte_count_ > max_bytes;) drop_oldest_result();
  }

  // The result is valid until the next mutation.
  const BatchResult* find_result(BatchId id) const {
    const auto found = results_.find(id);
    return found == results_.end() ? nullptr : found->second;
  }

  void drop_results_before(MonotonicTime time) {
    while (!entries_.empty() && entries_.front().time < time) drop_oldest_result();
  }

 private:
  struct Entry {
    BatchId id;
    MonotonicTime time;
    BatchResult result;  // It refers to `bytes`.
    Bytes bytes;
  };

  void drop_oldest_result() {
    const Entry& entry = entries_.front();
    if (find_result(entry.id) == &entry.result) results_.erase(entry.id);
    byte_count_ -= entry.bytes.size();
    entries_.pop_front();
  }

  std::deque<Entry> entries_;
  absl::btree_map<BatchId, const BatchResult*> results_;
  uint64_t byte_count_ = 0;
};

}  // namespace cidrel
