#include "state/state_table.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"
#include "state/ordered_index.h"
#include "state/request_record.h"

namespace cidrel {
namespace {

// Returns by how much the `superseded_position` of a pinned record changes the record's hash.
Hash128 hash_superseded_position(Record record) {
  if (record.get_space() != KeySpace::kPinned) return {};
  PinnedRecord pinned = decode_pinned_record(record.get_value());
  if (std::exchange(pinned.request.superseded_position, Position()) == Position()) return {};
  AppendBuffer value;
  AppendBuffer encoding;
  const Mutation replayable =
      Mutation::append(encoding, {0, KeySpace::kPinned, record.get_key()},
                       encode_pinned_record(pinned.request, pinned.value, value));
  return compute_hash128(record.get_encoding()) -
         compute_hash128(replayable.get_record().get_encoding());
}

}  // namespace

StateTable::StateTable() : ordered_index_(std::make_unique<OrderedIndex>()) {
  directory_.push_back(create_segment(0));
}

StateTable::StateTable(std::vector<std::unique_ptr<StateTable>> parts)
    : ordered_index_(std::make_unique<OrderedIndex>()) {
  const uint32_t part_bits = std::countr_zero(parts.size());
  for (size_t index = 0; index < parts.size(); ++index) {
    StateTable& part = *parts[index];
    const auto first_hash = static_cast<KeyHash>(uint64_t{index} << (32 - part_bits));
    while (part.headers_[part.get_segment(first_hash).header_index].depth < part_bits) {
      part.split_segment(first_hash);
    }
    depth_ = std::max(depth_, part.depth_);
  }
  arena_ = std::move(parts.front()->arena_);
  for (size_t index = 0; index < parts.size(); ++index) {
    const StateTable& part = *parts[index];
    const Arena::Reference offset = index == 0 ? 0 : arena_.adopt_blocks(part.arena_);
    while (directory_.size() >> (depth_ - part_bits) == index) {
      const auto first_hash = static_cast<KeyHash>(uint64_t{directory_.size()} << (32 - depth_));
      const DirectoryEntry& segment = part.get_segment(first_hash);
      for (Bucket& bucket : std::span(segment.buckets, kBucketCount)) {
        for (size_t slot = 0, count = bucket.count_records(); slot < count; ++slot) {
          const KeyHash hash = part.load_hash(bucket, slot, first_hash);
          store_reference(bucket, slot, hash, load_reference(bucket, slot, hash) + offset);
        }
      }
      const SegmentHeader& header = headers_.emplace_back(part.headers_[segment.header_index]);
      directory_.insert(directory_.end(), size_t{1} << (depth_ - header.depth),
                        {segment.buckets, headers_.size() - 1});
    }
    hash_ = hash_ + part.hash_;
    superseded_hash_ = superseded_hash_ + part.superseded_hash_;
    record_count_ += part.record_count_;
    ordered_index_->take_keys(*part.ordered_index_);
  }
}

StateTable::~StateTable() = default;

uint64_t StateTable::get_memory_bytes() const {
  return arena_.get_footprint_bytes() + ordered_index_->get_memory_bytes();
}

std::vector<ByteView> StateTable::list_ordered(uint64_t max_rank, size_t max_count) const {
  const auto entries = ordered_index_->list_entries(max_rank, max_count);
  for (const auto& [key, hash] : entries) prefetch_bucket(hash);
  for (const auto& [key, hash] : entries) prefetch_record(hash, kCacheLineBytes);
  std::vector<ByteView> values;
  values.reserve(entries.size());
  for (const auto& [key, hash] : entries) {
    const std::optional<ByteView> value = find({hash, KeySpace::kOrdered, key.get_bytes()});
    CIDREL_ASSERT(value.has_value(), "the ordered key ({}, {}) has no record", key.rank,
                  key.position);
    values.push_back(*value);
  }
  return values;
}

void StateTable::apply(const TableKey& key, Mutation mutation, AppendBuffer* undo_log) {
  const bool is_erasure = mutation.get_record().is_tombstone();
  const ByteView encoding = mutation.get_record().get_encoding();
  Slot slot = find_slot(key);
  if (slot.record == nullptr) {
    if (is_erasure) return;
    if (undo_log != nullptr) Mutation::append(*undo_log, mutation.get_key(), std::nullopt);
    const Arena::Reference record = arena_.allocate(encoding.size());
    slot.record = arena_.resolve(record);
    insert_record(*slot.bucket, key.hash, record);
    if (key.space == KeySpace::kOrdered) ordered_index_->insert_key(key);
  } else {
    const ByteView old_encoding = Record(slot.record).get_encoding();
    if (undo_log != nullptr) {
      undo_log->append_value(key.hash);
      undo_log->append(old_encoding);
    }
    hash_ = hash_ - compute_hash128(old_encoding);
    superseded_hash_ = superseded_hash_ - hash_superseded_position(Record(slot.record));
    Arena::Reference record = load_reference(*slot.bucket, slot.index, key.hash);
    if (is_erasure) {
      if (key.space == KeySpace::kOrdered) ordered_index_->erase_key(key);
      arena_.free(record, old_encoding.size());
      clear_slot(slot, key.hash);
      return;
    }
    if (old_encoding.size() != encoding.size()) {
      arena_.free(record, old_encoding.size());
      record = arena_.allocate(encoding.size());
      store_reference(*slot.bucket, slot.index, key.hash, record);
      slot.record = arena_.resolve(record);
    }
  }
  copy_short_bytes(encoding, slot.record);
  hash_ = hash_ + compute_hash128(encoding);
  superseded_hash_ = superseded_hash_ + hash_superseded_position(mutation.get_record());
}

void StateTable::apply_all(std::span<const Mutation> mutations) {
  // A prefetch that misses the TLB blocks until its page walk ends, and only adjacent ones overlap.
  constexpr size_t kGroupSize = 32;
  while (!mutations.empty()) {
    const auto group = mutations.first(std::min(mutations.size(), kGroupSize));
    for (const Mutation mutation : group) prefetch_bucket(mutation.get_hash());
    for (const Mutation mutation : group) prefetch_record(mutation.get_hash(), kCacheLineBytes);
    for (const Mutation mutation : group) apply(mutation, nullptr);
    mutations = mutations.subspan(group.size());
  }
}

void StateTable::store_reference(Bucket& bucket, size_t index, KeyHash hash,
                                 Arena::Reference record) {
  const auto extra_bits = static_cast<uint32_t>(record >> 32);
  if (extra_bits != 0 && hash_mask_ == ~0U) [[unlikely]] {
    // So large an arena has held 250,000 records, and a keyed hash spreads them over all segments.
    const uint32_t min_depth = std::ranges::min(headers_, {}, &SegmentHeader::depth).depth;
    CIDREL_ASSERT(min_depth >= kExtraReferenceBits, "a segment has the depth {}", min_depth);
    hash_mask_ >>= kExtraReferenceBits;
  }
  bucket.hashes[index] = hash ^ extra_bits << kExtraReferenceShift;
  bucket.records[index] = static_cast<uint32_t>(record);
}

void StateTable::insert_record(Bucket& bucket, KeyHash hash, Arena::Reference record) {
  store_reference(bucket, bucket.count_records(), hash, record);
  ++record_count_;
  ++headers_[get_segment(hash).header_index].record_count;
  while (headers_[get_segment(hash).header_index].record_count > kMaxSegmentRecords) {
    split_segment(hash);
  }
}

// Moves overflowed records back, so that no probe sequence is broken and no tombstone accumulates.
void StateTable::clear_slot(Slot slot, KeyHash hash) {
  const DirectoryEntry& segment = get_segment(hash);
  const auto fill_hole_from = [&slot](Bucket& bucket, size_t index) {
    slot.bucket->hashes[slot.index] = bucket.hashes[index];
    slot.bucket->records[slot.index] = bucket.records[index];
    slot = {&bucket, index};
  };
  for (size_t current = slot.bucket - segment.buckets; segment.buckets[current].is_full();) {
    current = (current + 1) % kBucketCount;
    Bucket& bucket = segment.buckets[current];
    const size_t hole_distance = (current - (slot.bucket - segment.buckets)) % kBucketCount;
    for (size_t index = 0; index < kBucketSlots && bucket.records[index] != 0; ++index) {
      if ((current - bucket.hashes[index]) % kBucketCount < hole_distance) continue;
      fill_hole_from(bucket, index);
      break;
    }
  }
  fill_hole_from(*slot.bucket, slot.bucket->count_records() - 1);
  slot.bucket->hashes[slot.index] = slot.bucket->records[slot.index] = 0;
  --headers_[segment.header_index].record_count;
  --record_count_;
}

StateTable::DirectoryEntry StateTable::create_segment(uint16_t depth) {
  auto* buckets = new (arena_.resolve(arena_.allocate(sizeof(Buckets)))) Buckets{};
  headers_.push_back({.depth = depth});
  return {buckets->data(), headers_.size() - 1};
}

void StateTable::visit_segments(const std::function<bool(ByteView)>& visit) const {
  AppendBuffer mutations;
  const Bucket* previous = nullptr;
  for (const DirectoryEntry& segment : directory_) {
    if (std::exchange(previous, segment.buckets) == segment.buckets) continue;
    mutations.clear();
    const auto first_hash = static_cast<KeyHash>((&segment - directory_.data()) << (32 - depth_));
    for (const Bucket& bucket : std::span(segment.buckets, kBucketCount)) {
      for (size_t index = 0; index < bucket.count_records(); ++index) {
        const KeyHash hash = load_hash(bucket, index, first_hash);
        mutations.append_value(hash);
        mutations.append(
            Record(arena_.resolve(load_reference(bucket, index, hash))).get_encoding());
      }
    }
    if (!visit(mutations.get_view())) return;
  }
}

void StateTable::split_segment(KeyHash hash) {
  const DirectoryEntry lower = get_segment(hash);
  const auto depth = static_cast<uint16_t>(headers_[lower.header_index].depth + 1);
  // With a keyed hash, the arena is exhausted long before this depth.
  CIDREL_ASSERT(depth <= kMaxDepth, "too many keys share the high bits of hash {:x}", hash);
  if (depth > depth_) {
    std::vector<DirectoryEntry> doubled(2 * directory_.size());
    for (size_t index = 0; index < doubled.size(); ++index) doubled[index] = directory_[index / 2];
    directory_ = std::move(doubled);
    ++depth_;
  }
  const size_t entry_count = size_t{1} << (depth_ - depth);
  const size_t upper_begin = (get_directory_index(hash) / entry_count | 1) * entry_count;
  std::fill_n(directory_.data() + upper_begin, entry_count, create_segment(depth));

  // The copy has room for a whole bucket after the last record.
  std::array<KeyHash, kMaxSegmentRecords + 1 + kBucketSlots> hashes;
  std::array<Arena::Reference, hashes.size()> records;
  size_t record_count = 0;
  for (Bucket& bucket : std::span(lower.buckets, kBucketCount)) {
    std::ranges::copy(bucket.hashes, &hashes[record_count]);
    std::ranges::copy(bucket.records, &records[record_count]);
    record_count += bucket.count_records();
    bucket = {};
  }
  const std::array halves{lower, directory_[upper_begin]};
  std::array<std::array<uint8_t, kBucketCount>, 2> slot_counts{};
  std::array<uint16_t, 2> record_counts{};
  for (size_t index = 0; index < record_count; ++index) {
    const size_t half = hashes[index] >> (32 - depth) & 1;
    size_t bucket_index = hashes[index] % kBucketCount;
    while (slot_counts[half][bucket_index] == kBucketSlots) {
      bucket_index = (bucket_index + 1) % kBucketCount;
    }
    Bucket& bucket = halves[half].buckets[bucket_index];
    const size_t slot_index = slot_counts[half][bucket_index]++;
    bucket.hashes[slot_index] = hashes[index];
    bucket.records[slot_index] = records[index];
    ++record_counts[half];
  }
  for (const size_t half : {0, 1})
    headers_[halves[half].header_index] = {depth, record_counts[half]};
}

}  // namespace cidrel
