#include "state/read_reply_cache.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"

namespace cidrel {

// The reads of one stream use adjacent buckets, which share cache lines.
size_t ReadReplyCache::get_bucket(const Key& key) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return ((key.stream_id * kGoldenRatio >> 32) + key.sequence) % kBucketCount;
}

void ReadReplyCache::prefetch_bucket(const Key& key) const {
  prefetch_line(&newest_numbers_[get_bucket(key)]);
}

void ReadReplyCache::insert_reply(const Key& key, LogIndex index, Position tail, ByteView reply) {
  const uint64_t previous_number =
      std::exchange(newest_numbers_[get_bucket(key)], first_number_ + entries_.size());
  entries_.push_back({key, index, tail, previous_number, Bytes(reply)});
  for (byte_count_ += sizeof(Entry) + reply.size(); byte_count_ > max_bytes_; ++first_number_) {
    byte_count_ -= sizeof(Entry) + entries_.front().reply.size();
    record_eviction(entries_.front());
    entries_.pop_front();
    // The oldest entries have left the cache.
    if (constexpr size_t kDistance = 2; entries_.size() > 2 * kDistance) {
      prefetch_object(entries_[2 * kDistance]);
      prefetch_line(&evictions_[get_bucket({entries_[kDistance].key.stream_id})]);
    }
  }
}

std::optional<ByteView> ReadReplyCache::find_reply(const Key& key, Position known_position) const {
  for (uint64_t number = newest_numbers_[get_bucket(key)]; number >= first_number_;) {
    const Entry& entry = entries_[number - first_number_];
    if (entry.tail < known_position) break;
    if (entry.key == key) return entry.reply;
    number = entry.previous_number;
  }
  return std::nullopt;
}

void ReadReplyCache::record_eviction(const Entry& entry) {
  evictions_.resize(kBucketCount);
  Evictions& evictions = evictions_[get_bucket({entry.key.stream_id})];
  if (std::exchange(evictions.stream_id, entry.key.stream_id) != entry.key.stream_id) {
    evictions.end_sequence = 0;
    evictions.earlier_end_position = evictions.end_position;
    evictions.earlier_last_index = evictions.last_index;
  }
  evictions.end_sequence = std::max(evictions.end_sequence, entry.key.sequence + 1);
  evictions.end_position = std::max(evictions.end_position, entry.tail + 1);
  evictions.last_index = std::max(evictions.last_index, entry.index);
}

bool ReadReplyCache::is_complete_for(const Key& key, Position known_position,
                                     LogIndex known_index) const {
  if (known_position < complete_position_ && known_index < start_index_) return false;
  if (evictions_.empty()) return true;
  const Evictions& evictions = evictions_[get_bucket({key.stream_id})];
  const bool may_be_evicted =
      evictions.stream_id == key.stream_id && key.sequence < evictions.end_sequence;
  return may_be_evicted
             ? known_position >= evictions.end_position || known_index >= evictions.last_index
             : known_position >= evictions.earlier_end_position ||
                   known_index >= evictions.earlier_last_index;
}

void ReadReplyCache::roll_back(LogIndex index) {
  for (; !entries_.empty() && entries_.back().index > index; entries_.pop_back()) {
    newest_numbers_[get_bucket(entries_.back().key)] = entries_.back().previous_number;
    byte_count_ -= sizeof(Entry) + entries_.back().reply.size();
  }
}

}  // namespace cidrel
