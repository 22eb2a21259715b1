#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>

#include "base/huge_page_allocator.h"
#include "base/prefetch.h"
#include "dedup/record.h"

namespace cidrel {

// A hash table of fixed capacity over an append-only log of records. It never rehashes, and its
// constructor touches all of its memory.
//
// Another thread may call visit_keys() and load_record() for a range that the owner does not roll
// back.
class RecentTable {
 public:
  // Has room for `record_capacity` small records, and for one with `payload_bytes`.
  RecentTable(uint32_t record_capacity, uint32_t collision_bits, size_t payload_bytes = 0);

  // The reply follows a record's header, and then its time, unless that is 0.
  static size_t count_payload_bytes(const DedupRecord& record) {
    return record.reply.size() + (record.id_time != 0 ? sizeof(IdTime) : 0);
  }
  bool has_capacity(size_t payload_bytes) const {
    return record_count_ < record_capacity_ &&
           end_offset_ + count_words(payload_bytes) <= log_.size();
  }
  bool is_empty() const { return record_count_ == 0; }
  uint32_t get_record_count() const { return record_count_; }
  // Requires a record.
  Position get_last_position() const { return load_header(last_offset_).position; }
  uint64_t get_memory_bytes() const;

  void prefetch(const DedupKey& key) const { prefetch_line(&tags_[get_bucket_index(key)]); }
  // For the table that will receive `key`.
  void prefetch_for_insert(const DedupKey& key) const {
    prefetch_line(&offsets_[get_bucket_index(key) * kBucketSlots]);
  }
  // False only if no record's key collides with `key` or equals it. It does not branch.
  bool may_collide(const DedupKey& key) const {
    using Tags = uint16_t __attribute__((vector_size(16)));
    const BucketTags& tags = tags_[get_bucket_index(key)];
    const auto halves = std::bit_cast<std::array<Tags, 2>>(tags);
    const uint16_t tag = get_tag(key);
    const auto words =
        std::bit_cast<std::array<uint64_t, 2>>((halves[0] == tag) | (halves[1] == tag));
    return (words[0] | words[1] | tags.values.back()) != 0;
  }
  std::optional<DedupRecord> find(const DedupKey& key) const {
    return may_collide(key) ? search_buckets(key, nullptr) : std::nullopt;
  }
  // Returns the position of the newest record whose key collides with `key` or equals it, or 0.
  // It ignores the records that `periods` has retired.
  Position find_collision(const DedupKey& key, const IdPeriods& periods) const {
    return may_collide(key) ? search_buckets(key, &periods).value_or(DedupRecord()).position
                            : Position{};
  }
  void insert(const DedupKey& key, const DedupRecord& record);
  void remove_last();

  uint32_t get_end_offset() const { return end_offset_; }
  // Returns the log offset of the first record after `position`, searching from the newest record.
  uint32_t find_offset_after(Position position) const;
  // Calls `visit(key, offset)` for the records at the log offsets [begin_offset, end_offset).
  template <typename Visitor>
  void visit_keys(uint32_t begin_offset, uint32_t end_offset, Visitor visit) const {
    for (uint32_t offset = begin_offset; offset < end_offset;) {
      const Header header = load_header(offset);
      visit(header.key, offset);
      offset += count_words(header.payload_bytes);
    }
  }
  void prefetch_record(uint32_t offset) const {
    prefetch_line(&log_[offset]);
    prefetch_line(reinterpret_cast<const char*>(&log_[offset]) + kCacheLineBytes - 8);
  }
  std::pair<DedupKey, DedupRecord> load_record(uint32_t offset) const {
    const Header header = load_header(offset);
    return {header.key, make_record(header, offset)};
  }

 private:
  static constexpr size_t kBucketSlots = 16;

  // A bucket fills from its first slot, and overflows into the next bucket. Tag 0 is a free slot.
  // The offsets are apart from the tags, because a miss reads only the tags.
  struct alignas(32) BucketTags {
    std::array<uint16_t, kBucketSlots> values{};
  };
  struct Header {
    DedupKey key;
    Position position;
    uint64_t fingerprint;
    uint32_t payload_bytes : 31;
    uint32_t has_id_time : 1;
    uint32_t previous_offset;
  };

  static size_t count_words(size_t payload_bytes) {
    return (sizeof(Header) + payload_bytes + 7) / 8;
  }
  // Colliding keys have the same bucket and tag.
  uint16_t get_tag(const DedupKey& key) const {
    constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
    return static_cast<uint16_t>(get_key_prefix(key, collision_bits_) * kGoldenRatio >> 48) | 1;
  }
  static uint16_t count_tags(const BucketTags& tags, uint16_t tag) {
    uint16_t count = 0;
#pragma GCC unroll 1  // Complete unrolling would precede, and so prevent, vectorization.
    for (const uint16_t value : tags.values) count += value == tag;
    return count;
  }
  size_t get_bucket_index(const DedupKey& key) const {
    return get_key_prefix(key, collision_bits_) & bucket_mask_;
  }
  Header load_header(uint32_t offset) const {
    Header header;
    std::memcpy(static_cast<void*>(&header), &log_[offset], sizeof(header));
    return header;
  }
  DedupRecord make_record(const Header& header, uint32_t offset) const {
    DedupRecord record{
        header.position,
        header.fingerprint,
        {reinterpret_cast<const char*>(&log_[offset]) + sizeof(Header), header.payload_bytes}};
    if (header.has_id_time) {
      record.reply.remove_suffix(sizeof(IdTime));
      std::memcpy(&record.id_time, record.reply.data() + record.reply.size(), sizeof(IdTime));
    }
    return record;
  }
  // With `periods`, it searches for a collision, and otherwise for the key itself.
  std::optional<DedupRecord> search_buckets(const DedupKey& key, const IdPeriods* periods) const;

  uint32_t record_capacity_;
  uint32_t collision_bits_;
  size_t bucket_mask_;
  HugePageVector<BucketTags> tags_;
  HugePageVector<uint32_t> offsets_;
  HugePageVector<uint64_t> log_;
  uint32_t record_count_ = 0;
  uint32_t last_offset_ = 0;
  uint32_t end_offset_ = 0;
};

}  // namespace cidrel
