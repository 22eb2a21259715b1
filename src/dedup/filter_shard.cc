#include "dedup/filter_shard.h"

#include <bit>

#include "base/coverage.h"

namespace cidrel {

// Works through the prefixes in chunks that fit the CPU's cache. It gathers a chunk's values from
// every source and sorts them by bucket with a counting sort, since a bucket needs no order.
class FilterShard::Builder {
 public:
  Builder(const ShardRange& range, const std::vector<IdentifiedRun>& runs,
          const FilterShard* previous, FilterShard& output)
      : previous_(previous),
        output_(output),
        dropped_bits_(kMaxPrefixBits - range.prefix_bits),
        first_prefix_(range.shard_index << (kMaxPrefixBits - range.shard_bits)) {
    uint64_t record_count = 0;
    if (previous != nullptr) new_tags_.assign(previous->run_ids_.size(), kRemovedTag);
    for (const auto& [id, run] : runs) {
      const uint64_t tag = output_.run_ids_.size();
      output_.run_ids_.push_back(id);
      record_count += run->get_summary().record_count;
      const size_t previous_tag = previous == nullptr ? 0
                                                      : std::ranges::find(previous->run_ids_, id) -
                                                            previous->run_ids_.begin();
      if (previous_tag < new_tags_.size()) {
        new_tags_[previous_tag] = tag;
      } else {
        added_runs_.push_back({run.get(), tag, PrefixCursor(*run, first_prefix_)});
      }
    }
    choose_geometry(range, record_count >> range.shard_bits);
  }

  std::optional<ReadFailure> build() {
    constexpr uint32_t kChunkBucketBits = 11;
    // A chunk consists of whole buckets, of the previous filter too.
    uint32_t chunk_bits = get_remainder_bits(output_) + kChunkBucketBits;
    if (previous_ != nullptr) chunk_bits = std::max(chunk_bits, get_remainder_bits(*previous_));
    chunk_bits = std::min(chunk_bits, output_.local_prefix_bits_);
    const uint64_t chunk_size = uint64_t{1} << chunk_bits;
    for (uint64_t end = chunk_size; end <= uint64_t{1} << output_.local_prefix_bits_;
         end += chunk_size) {
      values_.clear();
      if (previous_ != nullptr) gather_previous_values(end);
      for (AddedRun& added : added_runs_) {
        if (Status status = gather_added_values(added, end); !status) {
          return ReadFailure{added.run->get_file(), status.get_error()};
        }
      }
      append_buckets(chunk_size >> get_remainder_bits(output_));
    }
    std::ranges::sort(output_.overflow_);
    return std::nullopt;
  }

 private:
  static constexpr uint64_t kRemovedTag = ~uint64_t{0};
  // An entry is read with one unaligned 64-bit load.
  static constexpr uint32_t kMaxEntryBits = 56;

  struct AddedRun {
    const Run* run;
    uint64_t tag;
    PrefixCursor cursor;
  };

  static uint32_t get_remainder_bits(const FilterShard& shard) {
    return shard.entry_bits_ - shard.tag_bits_;
  }

  void choose_geometry(const ShardRange& range, uint64_t expected_count) {
    output_.shard_bits_ = range.shard_bits;
    output_.local_prefix_bits_ = range.prefix_bits - range.shard_bits;
    output_.tag_bits_ = std::bit_width(std::max<size_t>(output_.run_ids_.size(), 1) - 1);
    const uint32_t value_bits = output_.local_prefix_bits_ + output_.tag_bits_;
    CIDREL_ASSERT(output_.local_prefix_bits_ > 0 && value_bits < 64, "value_bits={}", value_bits);
    // 2.1 to 4.25 entries per bucket minimize the sum of the groups' and the entries' bits.
    uint32_t bucket_bits = std::bit_width(expected_count * 4 / 17);
    bucket_bits = std::max(bucket_bits, std::max(value_bits, kMaxEntryBits) - kMaxEntryBits);
    // Colliding keys share a bucket.
    bucket_bits = std::min(bucket_bits, range.collision_bits - range.shard_bits);
    output_.ignored_bits_ = output_.tag_bits_ + range.prefix_bits - range.collision_bits;
    output_.entry_bits_ = value_bits - bucket_bits;
    output_.entry_mask_ = (uint64_t{1} << output_.entry_bits_) - 1;
    output_.groups_.resize(((uint64_t{1} << bucket_bits) + kGroupBuckets - 1) / kGroupBuckets);
    output_.entries_.reserve((expected_count + expected_count / 128) * output_.entry_bits_ / 8 +
                             64);
  }

  void gather_previous_values(uint64_t end_prefix) {
    const FilterShard& previous = *previous_;
    const uint64_t tag_mask = (uint64_t{1} << previous.tag_bits_) - 1;
    const auto keep_value = [&](uint64_t value) {
      if (const uint64_t tag = new_tags_[value & tag_mask]; tag != kRemovedTag) {
        values_.push_back(value >> previous.tag_bits_ << output_.tag_bits_ | tag);
      }
    };
    // A loop over each bucket's entries would mispredict its end, so this marks the first entry of
    // each bucket instead. An empty bucket's mark is overwritten by the next bucket's.
    const uint64_t first_bucket = previous_bucket_index_;
    previous_bucket_index_ = end_prefix >> get_remainder_bits(previous);
    size_t entry_count = 0;
    for (uint64_t bucket = first_bucket; bucket < previous_bucket_index_; ++bucket) {
      if (entry_count >= bucket_marks_.size()) bucket_marks_.resize(2 * entry_count + 1);
      bucket_marks_[entry_count] = bucket;
      entry_count += previous.groups_[bucket / kGroupBuckets].get_count(bucket % kGroupBuckets);
    }
    bucket_marks_.resize(std::max(bucket_marks_.size(), entry_count));
    // Marks left by earlier chunks are below `first_bucket`.
    uint64_t bucket = first_bucket;
    uint64_t bit_offset = previous_bit_offset_;
    for (size_t index = 0; index < entry_count; ++index, bit_offset += previous.entry_bits_) {
      bucket = std::max(bucket, bucket_marks_[index]);
      keep_value(bucket << previous.entry_bits_ | previous.load_entry(bit_offset));
    }
    previous_bit_offset_ = bit_offset;
    while (previous_overflow_index_ < previous.overflow_.size() &&
           previous.overflow_[previous_overflow_index_] >> previous.tag_bits_ < end_prefix) {
      keep_value(previous.overflow_[previous_overflow_index_++]);
    }
  }

  Status gather_added_values(AddedRun& added, uint64_t end_prefix) {
    while (true) {
      CIDREL_ASSIGN_OR_RETURN(
          const auto prefixes,
          added.cursor.read_below(first_prefix_ + (end_prefix << dropped_bits_)));
      if (prefixes.empty()) return {};
      for (const uint64_t prefix : prefixes) {
        values_.push_back((prefix - first_prefix_) >> dropped_bits_ << output_.tag_bits_ |
                          added.tag);
      }
    }
  }

  void append_buckets(uint64_t bucket_count) {
    const uint32_t entry_bits = output_.entry_bits_;
    const uint64_t first_bucket = next_bucket_index_;
    bucket_ranges_.assign(bucket_count, {});
    for (const uint64_t value : values_) ++bucket_ranges_[(value >> entry_bits) - first_bucket].end;

    uint32_t chunk_entry_count = 0;
    for (BucketRange& range : bucket_ranges_) {
      const uint32_t count = std::min(range.end, kMaxBucketEntries);
      Group& group = output_.groups_[next_bucket_index_ / kGroupBuckets];
      const uint32_t index_in_group = next_bucket_index_++ % kGroupBuckets;
      if (index_in_group == 0) group.first_entry = entry_count_ + chunk_entry_count;
      group.counts[index_in_group / 2] |= count << (index_in_group % 2 * 4);
      range = {chunk_entry_count, chunk_entry_count + count};
      chunk_entry_count += count;
    }

    sorted_entries_.resize(chunk_entry_count);
    for (const uint64_t value : values_) {
      BucketRange& range = bucket_ranges_[(value >> entry_bits) - first_bucket];
      if (range.next < range.end) [[likely]] {
        sorted_entries_[range.next++] = value & output_.entry_mask_;
      } else {
        CIDREL_PROBE("dedup.filter_bucket_overflow");
        output_.overflow_.push_back(value);
      }
    }
    pack_entries();
  }

  void pack_entries() {
    const uint32_t entry_bits = output_.entry_bits_;
    const uint64_t bit_offset = uint64_t{entry_count_} * entry_bits;
    CIDREL_ASSERT(sorted_entries_.size() <= UINT32_MAX - entry_count_);
    entry_count_ += sorted_entries_.size();
    output_.entries_.resize(uint64_t{entry_count_} * entry_bits / 8 + sizeof(uint64_t));
    uint8_t* destination = &output_.entries_[bit_offset / 8];
    uint64_t word = *destination;
    uint32_t word_bits = bit_offset % 8;
    for (const uint64_t entry : sorted_entries_) {
      word |= entry << word_bits;
      word_bits += entry_bits;
      std::memcpy(destination, &word, sizeof(word));
      destination += word_bits / 8;
      word >>= word_bits / 8 * 8;
      word_bits %= 8;
    }
  }

  struct BucketRange {
    uint32_t next = 0;
    uint32_t end = 0;
  };

  const FilterShard* previous_;
  FilterShard& output_;
  uint32_t dropped_bits_;  // Of the prefixes on disk.
  uint64_t first_prefix_;
  std::vector<uint64_t> new_tags_;  // By the previous filter's tag.
  std::vector<AddedRun> added_runs_;

  uint64_t previous_bucket_index_ = 0;
  uint64_t previous_bit_offset_ = 0;
  size_t previous_overflow_index_ = 0;
  uint64_t next_bucket_index_ = 0;
  uint32_t entry_count_ = 0;

  std::vector<uint64_t> bucket_marks_;
  std::vector<uint64_t> values_;
  std::vector<BucketRange> bucket_ranges_;
  std::vector<uint64_t> sorted_entries_;
};

std::shared_ptr<const FilterShard> FilterShard::build(const ShardRange& range,
                                                      const std::vector<IdentifiedRun>& runs,
                                                      const FilterShard* previous,
                                                      std::optional<ReadFailure>& failure) {
  auto shard = std::make_shared<FilterShard>();
  failure = Builder(range, runs, previous, *shard).build();
  return failure ? nullptr : shard;
}

uint64_t FilterShard::get_memory_bytes() const {
  return groups_.size() * sizeof(Group) + entries_.size() + overflow_.capacity() * sizeof(uint64_t);
}

}  // namespace cidrel
