#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/result.h"
#include "protocol/log/replica_log.h"

namespace cidrel {

// What a replay of the write-ahead log yields.
struct RestoredGapSuffix {
  std::optional<GapAnchor> anchor;
  std::deque<KeyedBatch> entries;
  bool is_abandoned = false;  // See GapSuffix::abandon_entries().
};

// The entries of one view's log that follow a committed prefix which this replica still lacks. The
// replica may have acknowledged them, so they stay beside its log, unchanged, until they join it.
// See journal/gap-votes.md.
class GapSuffix {
 public:
  GapSuffix(WriteAheadLog& wal, RestoredGapSuffix restored);

  // Set while the suffix has entries that are not abandoned.
  const std::optional<GapAnchor>& get_anchor() const { return anchor_; }
  const std::optional<GapAnchor>& get_abandoned_anchor() const { return abandoned_anchor_; }
  const std::deque<KeyedBatch>& get_entries() const { return entries_; }
  LogIndex get_last_index() const {
    return anchor_ ? anchor_->index + entries_.size() : LogIndex();
  }
  uint64_t get_memory_bytes() const { return memory_bytes_; }
  // The oldest record that a replay needs for the suffix.
  WalSequence get_first_sequence() const { return first_sequence_; }
  // Whether the suffix continues a log that ends at `point`.
  bool continues(const LogPoint& point) const;

  // Returns the entries after `point`, about `max_bytes` of them. They need not be committed. Fails
  // unless the suffix continues a log that ends there.
  Result<LogPage> read_page(const LogPoint& point, uint64_t max_bytes) const;
  // The sum of `count_writes` over the entries' payloads. It visits each entry only once.
  uint64_t sum_write_counts(const std::function<uint64_t(ByteView)>& count_writes);

  // Returns the record that an acknowledgement must wait for. `anchor` is that of any earlier call.
  WalSequence append_entries(const GapAnchor& anchor, std::vector<KeyedBatch> entries);
  // Stores the suffix again, so that the pages after its first record can be released.
  void rewrite_records();
  // The entries will never join the log, but may be the last copies of acknowledged writes. They
  // stay stored until the owner has saved them, and calls clear().
  void abandon_entries();
  void clear();
  // For the next GapSuffix on the same write-ahead log.
  RestoredGapSuffix release_entries() && {
    return {anchor_ ? anchor_ : abandoned_anchor_, std::move(entries_), !anchor_};
  }

 private:
  static constexpr WalSequence kNoSequence{UINT64_MAX};

  WalSequence write_records(size_t first_offset);

  WalRecordWriter writer_;
  std::optional<GapAnchor> anchor_;
  std::optional<GapAnchor> abandoned_anchor_;
  std::deque<KeyedBatch> entries_;
  uint64_t memory_bytes_ = 0;
  size_t counted_entry_count_ = 0;
  uint64_t write_count_ = 0;  // Of that many entries.
  WalSequence first_sequence_ = kNoSequence;
};

}  // namespace cidrel
