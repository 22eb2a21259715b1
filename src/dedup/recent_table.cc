#include "dedup/recent_table.h"

#include <algorithm>
#include <bit>

#include "base/append_buffer.h"
#include "base/assert.h"

namespace cidrel {
namespace {

constexpr size_t kSmallReplyBytes = 24;

}  // namespace

RecentTable::RecentTable(uint32_t record_capacity, uint32_t collision_bits, size_t payload_bytes)
    : record_capacity_(record_capacity),
      collision_bits_(collision_bits),
      // At most half of the slots are used, so under 1% of the buckets are full.
      bucket_mask_(std::bit_ceil((2 * size_t{record_capacity} + kBucketSlots - 1) / kBucketSlots) -
                   1),
      tags_(bucket_mask_ + 1),
      offsets_(tags_.size() * kBucketSlots),
      log_(std::max(record_capacity * count_words(kSmallReplyBytes), count_words(payload_bytes))) {}

uint64_t RecentTable::get_memory_bytes() const {
  return tags_.size() * sizeof(BucketTags) + offsets_.size() * sizeof(uint32_t) +
         log_.size() * sizeof(uint64_t);
}

std::optional<DedupRecord> RecentTable::search_buckets(const DedupKey& key,
                                                       const IdPeriods* periods) const {
  const uint16_t tag = get_tag(key);
  std::optional<DedupRecord> newest;
  // A later record of a colliding key lies further along the probe sequence.
  for (size_t bucket = get_bucket_index(key);; bucket = (bucket + 1) & bucket_mask_) {
    for (size_t slot = 0; slot < kBucketSlots; ++slot) {
      const uint16_t slot_tag = tags_[bucket].values[slot];
      if (slot_tag == 0) return newest;
      if (slot_tag != tag) continue;
      const uint32_t offset = offsets_[bucket * kBucketSlots + slot];
      const Header header = load_header(offset);
      if (periods != nullptr
              ? get_key_prefix(header.key, collision_bits_) != get_key_prefix(key, collision_bits_)
              : header.key != key) {
        continue;
      }
      const DedupRecord record = make_record(header, offset);
      if (periods == nullptr || !periods->is_retired_record(record.position, record.id_time))
        newest = record;
    }
  }
}

void RecentTable::insert(const DedupKey& key, const DedupRecord& record) {
  const size_t payload_bytes = count_payload_bytes(record);
  CIDREL_ASSERT(has_capacity(payload_bytes));
  const Header header{key,
                      record.position,
                      record.fingerprint,
                      static_cast<uint32_t>(payload_bytes) & INT32_MAX,
                      record.id_time != 0,
                      last_offset_};
  char* destination = reinterpret_cast<char*>(&log_[end_offset_]);
  std::memcpy(destination, &header, sizeof(header));
  destination = copy_short_bytes(record.reply, destination + sizeof(header));
  if (record.id_time != 0) std::memcpy(destination, &record.id_time, sizeof(IdTime));
  // A store that misses the cache holds up those after it.
  constexpr size_t kPrefetchDistanceWords = 128;
  prefetch_line(&log_[std::min(end_offset_ + kPrefetchDistanceWords, log_.size() - 1)]);

  size_t bucket = get_bucket_index(key);
  while (tags_[bucket].values.back() != 0) bucket = (bucket + 1) & bucket_mask_;
  const size_t slot = kBucketSlots - count_tags(tags_[bucket], 0);
  tags_[bucket].values[slot] = get_tag(key);
  offsets_[bucket * kBucketSlots + slot] = end_offset_;

  last_offset_ = end_offset_;
  end_offset_ += count_words(payload_bytes);
  ++record_count_;
}

void RecentTable::remove_last() {
  CIDREL_ASSERT(!is_empty());
  const Header header = load_header(last_offset_);
  // The newest record has the last used slot of its bucket, and no probe sequence passes it.
  for (size_t bucket = get_bucket_index(header.key);; bucket = (bucket + 1) & bucket_mask_) {
    const size_t slot = kBucketSlots - count_tags(tags_[bucket], 0) - 1;
    if (offsets_[bucket * kBucketSlots + slot] == last_offset_) {
      tags_[bucket].values[slot] = 0;
      break;
    }
  }
  end_offset_ = last_offset_;
  last_offset_ = header.previous_offset;
  --record_count_;
}

uint32_t RecentTable::find_offset_after(Position position) const {
  uint32_t offset = end_offset_;
  for (uint32_t previous_offset = last_offset_; offset > 0;) {
    const Header header = load_header(previous_offset);
    if (header.position <= position) break;
    offset = previous_offset;
    previous_offset = header.previous_offset;
  }
  return offset;
}

}  // namespace cidrel
