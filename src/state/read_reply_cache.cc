#include "state/read_reply_cache.h"

#include <algorithm>
#include <utility>

namespace cidrel {

// The reads of one stream use adjacent buckets, which share cache lines.
size_t ReadReplyCache::get_bucket(const Key& key) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return ((key.stream_id * kGoldenRatio >> 32) + key.sequence) % kBucketCount;
}

void ReadReplyCache::insert_reply(const Key& key, LogIndex index, Position tail, ByteView reply) {
  const uint64_t previous_number =
      std::exchange(newest_numbers_[get_bucket(key)], first_number_ + entries_.size());
  entries_.push_back({key, index, tail, previous_number, Bytes(reply)});
  for (byte_count_ += sizeof(Entry) + reply.size(); byte_count_ > kMaxBytes; ++first_number_) {
    byte_count_ -= sizeof(Entry) + entries_.front().reply.size();
    complete_position_ = std::max(complete_position_, entries_.front().tail + 1);
    entries_.pop_front();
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

void ReadReplyCache::roll_back(LogIndex index) {
  for (; !entries_.empty() && entries_.back().index > index; entries_.pop_back()) {
    newest_numbers_[get_bucket(entries_.back().key)] = entries_.back().previous_number;
    byte_count_ -= sizeof(Entry) + entries_.back().reply.size();
  }
}

}  // namespace cidrel
