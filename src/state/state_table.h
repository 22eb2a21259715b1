#pragma once

#include <array>
#include <bit>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/hash.h"
#include "base/prefetch.h"
#include "state/arena.h"
#include "state/record.h"

namespace cidrel {

class OrderedIndex;

// The in-memory state: an extendible hash table of records. The high bits of a key's hash select a
// segment, and the low bits a bucket in it, which is one cache line and overflows into the next. A
// full segment splits from its buckets alone, in microseconds, so growth never stalls. A lookup
// misses the cache twice, at the bucket and at the record, and each can be prefetched.
class StateTable {
 public:
  StateTable();
  // Joins tables without copying their records. Their count is a power of two, and the leading bits
  // of each hash in `parts[i]` equal `i`.
  explicit StateTable(std::vector<std::unique_ptr<StateTable>> parts);
  ~StateTable();

  // The value is valid until the next mutation.
  std::optional<ByteView> find(const TableKey& key) const {
    const Slot slot = find_slot(key);
    if (slot.record == nullptr) return std::nullopt;
    return Record(slot.record).get_value();
  }
  // The first `max_count` values of KeySpace::kOrdered whose rank is at most `max_rank`.
  std::vector<ByteView> list_ordered(uint64_t max_rank, size_t max_count) const;
  // Appends the inverse mutation to `undo_log`, unless that is null.
  void apply(Mutation mutation, AppendBuffer* undo_log) {
    apply(mutation.get_key(), mutation, undo_log);
  }
  // `key` equals the mutation's. Reading bytes that were just stored would stall the lookup.
  void apply(const TableKey& key, Mutation mutation, AppendBuffer* undo_log);
  // Applies `mutations` in order, with prefetching.
  void apply_all(std::span<const Mutation> mutations);

  void prefetch_bucket(KeyHash hash) const {
    const Bucket* buckets = get_segment(hash).buckets;
    prefetch_line(&buckets[hash % kBucketCount]);
    prefetch_line(&buckets[(hash + 1) % kBucketCount]);
  }
  // Reads the bucket, so it follows prefetch_bucket(). `byte_count` is at most two cache lines.
  void prefetch_record(KeyHash hash, size_t byte_count) const {
    const Bucket* buckets = get_segment(hash).buckets;
    const Bucket& home = buckets[hash % kBucketCount];
    const Bucket& next = buckets[(hash + 1) % kBucketCount];
    // No branch depends on the buckets. Without a match, another record is prefetched.
    const uint32_t matches = match_hashes(home, hash) | match_hashes(next, hash) << 8;
    const uint32_t index = std::countr_zero(matches | 1U << 16);
    const Arena::Reference reference =
        load_reference(*(index < 8 ? &home : &next), index % 8, hash);
    const char* record = arena_.resolve(reference & (uint64_t{index} / 16 - 1));
    prefetch_line(record);
    prefetch_line(record + byte_count - 1);
  }

  // Passes the records of each segment to `visit`, as a concatenation of mutations, while it
  // returns true.
  void visit_segments(const std::function<bool(ByteView)>& visit) const;

  // The sum of the records' hashes, which does not depend on the order of mutations.
  Hash128 get_hash() const { return hash_; }
  // The same sum as if no pinned record had a RequestRecord::superseded_position. That field
  // depends on the batches, so a replay of the history can reproduce only this hash.
  Hash128 get_replayable_hash() const { return hash_ - superseded_hash_; }
  uint64_t get_record_count() const { return record_count_; }
  // The arena's footprint, and the index of the ordered keys.
  uint64_t get_memory_bytes() const;
  Arena& get_arena() { return arena_; }
  const Arena& get_arena() const { return arena_; }

 private:
  static constexpr size_t kBucketSlots = 8;
  static constexpr size_t kBucketCount = 512;
  static constexpr size_t kMaxSegmentRecords = kBucketCount * kBucketSlots * 3 / 4;
  static constexpr uint32_t kMaxDepth = 23;
  // The bits of a reference above 32 are XORed into the leading bits of the slot's hash. An arena
  // grows that large only when those leading bits are equal throughout each segment.
  static constexpr uint32_t kExtraReferenceBits = Arena::kReferenceBits - 32;
  static constexpr uint32_t kExtraReferenceShift = 32 - kExtraReferenceBits;

  using BucketValues = std::array<uint32_t, kBucketSlots>;
  // It fills from its first slot. Both values of a free slot are 0.
  struct alignas(kCacheLineBytes) Bucket {
    BucketValues hashes{};
    BucketValues records{};  // The low bits of arena references.

    bool is_full() const { return records.back() != 0; }
    size_t count_records() const { return std::countr_zero(match_values(records, 0) | 1U << 8); }
  };
  using Buckets = std::array<Bucket, kBucketCount>;
  struct Slot {
    Bucket* bucket = nullptr;
    size_t index = 0;
    char* record = nullptr;
  };
  // The counts are kept apart from the buckets, in memory that is dense enough to stay cached.
  struct SegmentHeader {
    uint16_t depth = 0;  // The number of high bits that the segment's hashes share.
    uint16_t record_count = 0;
  };
  struct DirectoryEntry {
    Bucket* buckets = nullptr;
    size_t header_index = 0;
  };

  // Returns a bit for each element of `values` that equals `value` in the bits of `mask`.
  static uint32_t match_values(const BucketValues& values, uint32_t value, uint32_t mask = ~0U) {
    using Vector = uint32_t __attribute__((vector_size(16)));
    const auto halves = std::bit_cast<std::array<Vector, 2>>(values);
    Vector bits = (Vector(((halves[0] ^ value) & mask) == 0) & Vector{1, 2, 4, 8}) |
                  (Vector(((halves[1] ^ value) & mask) == 0) & Vector{16, 32, 64, 128});
    bits |= __builtin_shufflevector(bits, bits, 2, 3, 0, 1);
    return (bits | __builtin_shufflevector(bits, bits, 1, 0, 3, 2))[0];
  }
  uint32_t match_hashes(const Bucket& bucket, KeyHash hash) const {
    return match_values(bucket.hashes, hash, hash_mask_);
  }
  // `hash` is that of the slot's key.
  static Arena::Reference load_reference(const Bucket& bucket, size_t index, KeyHash hash) {
    return uint64_t{(bucket.hashes[index] ^ hash) >> kExtraReferenceShift} << 32 |
           bucket.records[index];
  }
  void store_reference(Bucket& bucket, size_t index, KeyHash hash, Arena::Reference record);
  // `segment_hash` is any hash that belongs to the bucket's segment.
  KeyHash load_hash(const Bucket& bucket, size_t index, KeyHash segment_hash) const {
    return (bucket.hashes[index] & hash_mask_) | (segment_hash & ~hash_mask_);
  }
  size_t get_directory_index(KeyHash hash) const { return uint64_t{hash} >> (32 - depth_); }
  const DirectoryEntry& get_segment(KeyHash hash) const {
    return directory_[get_directory_index(hash)];
  }
  // If `key` is absent, the record is null, and the bucket is the one that would receive it.
  Slot find_slot(const TableKey& key) const {
    Bucket* buckets = get_segment(key.hash).buckets;
    for (size_t bucket_index = key.hash;; ++bucket_index) {
      Bucket& bucket = buckets[bucket_index % kBucketCount];
      for (uint32_t matches = match_hashes(bucket, key.hash); matches != 0;
           matches &= matches - 1) {
        const size_t index = std::countr_zero(matches);
        if (bucket.records[index] == 0) break;
        char* data = arena_.resolve(load_reference(bucket, index, key.hash));
        if (const Record record(data);
            record.get_space() == key.space && are_short_bytes_equal(record.get_key(), key.bytes)) {
          return {&bucket, index, data};
        }
      }
      if (!bucket.is_full()) return {&bucket};
    }
  }
  void insert_record(Bucket& bucket, KeyHash hash, Arena::Reference record);
  void clear_slot(Slot slot, KeyHash hash);
  DirectoryEntry create_segment(uint16_t depth);
  void split_segment(KeyHash hash);

  Arena arena_;
  uint32_t depth_ = 0;
  uint32_t hash_mask_ = ~0U;  // The bits of a slot's hash that no reference has changed.
  std::vector<DirectoryEntry> directory_;
  std::vector<SegmentHeader> headers_;
  Hash128 hash_;
  Hash128 superseded_hash_;  // The difference between the two hashes.
  uint64_t record_count_ = 0;
  std::unique_ptr<OrderedIndex> ordered_index_;
};

}  // namespace cidrel
