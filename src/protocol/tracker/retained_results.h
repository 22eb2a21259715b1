#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <list>
#include <span>

#include "protocol/types/messages.h"

namespace cidrel {

// Copies of the results that a leader has sent in several datagrams, each with its index. A resend
// then repeats the same message, so that the fragments of all attempts add up at the proxy, however
// many entries have committed meanwhile.
class RetainedResults {
 public:
  // Drops the oldest results beyond `max_bytes`. It does nothing if `id` is present at that index.
  void insert_result(BatchId id, const BatchResult& result, MonotonicTime now, uint64_t max_bytes) {
    if (const auto found = entries_by_id_.find(id); found != entries_by_id_.end()) {
      if (found->second->result.index == result.index) return;
      erase_entry(found);
    }
    Entry& entry = entries_.emplace_back(Entry{id, now, result, Bytes(result.results)});
    entry.result.results = entry.bytes;
    entries_by_id_[id] = std::prev(entries_.end());
    for (byte_count_ += entry.bytes.size(); byte_count_ > max_bytes;) drop_oldest_result();
  }

  // The result is valid until the next mutation.
  const BatchResult* find_result(BatchId id) const {
    const auto found = entries_by_id_.find(id);
    return found == entries_by_id_.end() ? nullptr : &found->second->result;
  }

  // Drops one proxy's results before the last of `pending_sequences`, except for those listed.
  void drop_delivered_results(uint64_t incarnation, std::span<const uint64_t> pending_sequences) {
    if (pending_sequences.empty()) return;
    const BatchId end_id{incarnation, pending_sequences.back()};
    auto entry = entries_by_id_.lower_bound({incarnation, 0});
    while (entry != entries_by_id_.end() && entry->first < end_id) {
      entry = std::ranges::binary_search(pending_sequences, entry->first.sequence)
                  ? std::next(entry)
                  : erase_entry(entry);
    }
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
  using EntryMap = absl::btree_map<BatchId, std::list<Entry>::iterator>;

  EntryMap::iterator erase_entry(EntryMap::iterator entry) {
    byte_count_ -= entry->second->bytes.size();
    entries_.erase(entry->second);
    return entries_by_id_.erase(entry);
  }
  void drop_oldest_result() { erase_entry(entries_by_id_.find(entries_.front().id)); }

  std::list<Entry> entries_;  // The oldest first.
  EntryMap entries_by_id_;
  uint64_t byte_count_ = 0;
};

}  // namespace cidrel
