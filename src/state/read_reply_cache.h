#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/types.h"

namespace cidrel {

// Keeps the replies of the newest reads in streams, as of their first execution. A read that is
// executed again must repeat that reply, because later writes of its stream may have taken effect.
//
// It is not part of the replicated state: it affects replies only, and a restart empties it.
class ReadReplyCache {
 public:
  struct Key {
    uint64_t stream_id = 0;
    uint64_t sequence = 0;
    bool operator==(const Key&) const = default;
  };

  // The cache is given every reply that was computed at a tail of `complete_position` or later, and
  // those of every log entry after `start_index`.
  explicit ReadReplyCache(size_t max_bytes, Position complete_position = {},
                          LogIndex start_index = {})
      : max_bytes_(max_bytes), complete_position_(complete_position), start_index_(start_index) {}

  void prefetch_bucket(const Key& key) const;
  // Neither `index` nor `tail` is below that of an entry.
  void insert_reply(const Key& key, LogIndex index, Position tail, ByteView reply);
  // Searches the replies that were computed at a tail of `known_position` or later.
  std::optional<ByteView> find_reply(const Key& key, Position known_position) const;
  // Whether a miss of find_reply() proves that the read has not been executed. No execution
  // precedes the tail `known_position`, or is in a log entry through `known_index`.
  bool is_complete_for(const Key& key, Position known_position, LogIndex known_index) const;
  // Drops the replies of the log entries after `index`.
  void roll_back(LogIndex index);

 private:
  static constexpr size_t kBucketCount = size_t{1} << 14;

  // Entries are numbered from 1 in the order of insertion. Each bucket is a chain from its newest
  // entry, so that an insertion reads no entry, and an eviction updates no chain.
  struct Entry {
    Key key;
    LogIndex index;
    Position tail;
    uint64_t previous_number;
    Bytes reply;
  };

  // Summarizes the evicted replies of the streams with one hash. One position for all of them would
  // not do, because reads do not advance it.
  struct Evictions {
    uint64_t stream_id = 0;         // Of the last one.
    uint64_t end_sequence = 0;      // Follows those of that stream.
    Position end_position;          // Follows the tails of all.
    Position earlier_end_position;  // Follows the tails of those that `end_sequence` omits.
    LogIndex last_index;            // The highest of all.
    LogIndex earlier_last_index;    // The highest of those that `end_sequence` omits.
  };

  void record_eviction(const Entry& entry);
  static size_t get_bucket(const Key& key);

  std::deque<Entry> entries_;
  std::vector<uint64_t> newest_numbers_ = std::vector<uint64_t>(kBucketCount);
  std::vector<Evictions> evictions_;  // Empty until the first eviction.
  uint64_t first_number_ = 1;
  size_t byte_count_ = 0;
  size_t max_bytes_;
  Position complete_position_;
  LogIndex start_index_;
};

}  // namespace cidrel
