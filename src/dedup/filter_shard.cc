#include "dedup/filter_shard.h"

#include <bit>
#include <cmath>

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
    constexpr uint32_t kChunkBucketBits = 13;
    const uint32_t chunk_bits =
        std::min(get_remainder_bits() + kChunkBucketBits, output_.local_prefix_bits_);
    const uint64_t chunk_size = uint64_t{1} << chunk_bits;
    for (uint64_t end = chunk_size; end <= uint64_t{1} << output_.local_prefix_bits_;
         end += chunk_size) {
      values_.clear();
      if (previous_ != nullptr) gather_previous_values(end - chunk_size, end);
      for (AddedRun& added : added_runs_) {
        if (Status status = gather_added_values(added, end); !status) {
          return ReadFailure{added.run->get_file(), status.get_error()};
        }
      }
      append_buckets(chunk_size >> get_remainder_bits());
    }
    std::ranges::sort(output_.overflow_);
    output_.overflow_.shrink_to_fit();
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

  uint32_t get_remainder_bits() const { return output_.entry_bits_ - output_.tag_bits_; }

  // A spare bit in each group costs as much as a 64-bit overflow value in 1 of 64 groups. So the
  // capacity exceeds the mean count of entries by 2.2 standard deviations.
  static uint32_t choose_group_bucket_count(double entries_per_bucket) {
    uint32_t count = BucketGroup::kBitCount - 1;
    for (; count > 1; --count) {
      const double mean = count * entries_per_bucket;
      if (count + mean + 2.2 * std::sqrt(mean) <= BucketGroup::kBitCount) break;
    }
    return count;
  }

  void choose_geometry(const ShardRange& range, uint64_t expected_count) {
    const uint32_t tag_bits = std::bit_width(std::max<size_t>(output_.run_ids_.size(), 1) - 1);
    const uint32_t value_bits = range.prefix_bits - range.shard_bits + tag_bits;
    CIDREL_ASSERT(value_bits > tag_bits && value_bits < 64, "value_bits={}", value_bits);
    // 0.55 to 1.1 entries per bucket minimize the sum of the groups' and the entries' bits.
    uint32_t bucket_bits = std::bit_width(expected_count * 10 / 11);
    bucket_bits = std::max(bucket_bits, std::max(value_bits, kMaxEntryBits) - kMaxEntryBits);
    // Colliding keys share a bucket.
    bucket_bits = std::min(bucket_bits, range.collision_bits - range.shard_bits);
    output_.set_bit_counts(range, tag_bits, value_bits - bucket_bits);
    CIDREL_ASSERT(bucket_bits <= 32, "bucket_bits={}", bucket_bits);
    const uint64_t bucket_count = uint64_t{1} << bucket_bits;
    output_.group_bucket_count_ = choose_group_bucket_count(static_cast<double>(expected_count) /
                                                            static_cast<double>(bucket_count));
    const uint64_t group_bytes =
        ((bucket_count - 1) / output_.group_bucket_count_ + 1) * sizeof(BucketGroup);
    output_.storage_.reserve(
        group_bytes + (expected_count + expected_count / 128) * output_.entry_bits_ / 8 + 64);
    output_.storage_.resize(group_bytes);
    output_.first_entry_bit_ = 8 * group_bytes;
  }

  void gather_previous_values(uint64_t begin_prefix, uint64_t end_prefix) {
    const FilterShard& previous = *previous_;
    const uint32_t previous_tag_bits = previous.tag_bits_;
    const uint32_t tag_bits = output_.tag_bits_;
    const uint64_t tag_mask = (uint64_t{1} << previous_tag_bits) - 1;
    const auto keep_value = [&](uint64_t value) {
      const uint64_t prefix = value >> previous_tag_bits;
      const uint64_t tag = new_tags_[value & tag_mask];
      if (tag != kRemovedTag && prefix >= begin_prefix && prefix < end_prefix) {
        values_.push_back(prefix << tag_bits | tag);
      }
    };
    const auto get_group_index = [&](uint64_t prefix) {
      return (prefix << previous_tag_bits >> previous.entry_bits_) / previous.group_bucket_count_;
    };
    // The first and the last group extend into the adjacent chunks.
    const uint64_t last_index = get_group_index(end_prefix - 1);
    for (uint64_t index = get_group_index(begin_prefix); index <= last_index; ++index) {
      const BucketGroup& group = previous.get_group(index);
      const uint64_t first_bucket = index * previous.group_bucket_count_;
      group.visit_entries([&](uint32_t bucket, uint32_t rank) {
        keep_value((first_bucket + bucket) << previous.entry_bits_ |
                   previous.load_entry(previous.get_bit_offset(group, rank)));
      });
    }
    while (previous_overflow_index_ < previous.overflow_.size() &&
           previous.overflow_[previous_overflow_index_] >> previous_tag_bits < end_prefix) {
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
    next_bucket_index_ += bucket_count;
    bucket_offsets_.assign(bucket_count, 0);
    for (const uint64_t value : values_) ++bucket_offsets_[(value >> entry_bits) - first_bucket];
    for (uint32_t sum = 0; uint32_t& offset : bucket_offsets_) sum += std::exchange(offset, sum);
    sorted_values_.resize(values_.size());
    // Each offset advances to the end of its bucket.
    for (const uint64_t value : values_) {
      sorted_values_[bucket_offsets_[(value >> entry_bits) - first_bucket]++] = value;
    }

    const uint32_t group_bucket_count = output_.group_bucket_count_;
    uint32_t begin_offset = 0;
    for (uint64_t index = first_bucket / group_bucket_count;
         index * group_bucket_count < next_bucket_index_; ++index) {
      if (index * group_bucket_count >= first_bucket)
        output_.get_group(index).set_first_entry(entry_count_);
      const uint64_t end_bucket = std::min((index + 1) * group_bucket_count, next_bucket_index_);
      const uint32_t end_offset = bucket_offsets_[end_bucket - 1 - first_bucket];
      append_to_group(index,
                      std::span(sorted_values_).subspan(begin_offset, end_offset - begin_offset));
      begin_offset = end_offset;
    }
  }

  void append_to_group(uint64_t group_index, std::span<const uint64_t> values) {
    BucketGroup& group = output_.get_group(group_index);
    uint32_t rank = entry_count_ - group.get_first_entry();
    if (const size_t free_count = output_.get_group_capacity() - rank; values.size() > free_count) {
      CIDREL_PROBE("dedup.filter_bucket_overflow");
      std::ranges::copy(values.subspan(free_count), std::back_inserter(output_.overflow_));
      values = values.first(free_count);
    }
    const uint64_t first_bucket = group_index * output_.group_bucket_count_;
    for (const uint64_t value : values)
      group.add_entry((value >> output_.entry_bits_) - first_bucket, rank++);
    pack_entries(values);
  }

  void pack_entries(std::span<const uint64_t> values) {
    const uint64_t entry_mask = output_.entry_mask_;
    const uint32_t entry_bits = output_.entry_bits_;
    const uint64_t bit_offset = output_.first_entry_bit_ + uint64_t{entry_count_} * entry_bits;
    CIDREL_ASSERT(values.size() <= UINT32_MAX - entry_count_);
    entry_count_ += values.size();
    output_.storage_.resize((bit_offset + values.size() * entry_bits) / 8 + kPaddingBytes);
    uint8_t* destination = &output_.storage_[bit_offset / 8];
    uint64_t word = *destination;
    uint32_t word_bits = bit_offset % 8;
    for (const uint64_t value : values) {
      word |= (value & entry_mask) << word_bits;
      word_bits += entry_bits;
      std::memcpy(destination, &word, sizeof(word));
      destination += word_bits / 8;
      word >>= word_bits / 8 * 8;
      word_bits %= 8;
    }
  }

  const FilterShard* previous_;
  FilterShard& output_;
  uint32_t dropped_bits_;  // Of the prefixes on disk.
  uint64_t first_prefix_;
  std::vector<uint64_t> new_tags_;  // By the previous filter's tag.
  std::vector<AddedRun> added_runs_;

  size_t previous_overflow_index_ = 0;
  uint64_t next_bucket_index_ = 0;
  uint32_t entry_count_ = 0;

  std::vector<uint64_t> values_;
  std::vector<uint32_t> bucket_offsets_;
  std::vector<uint64_t> sorted_values_;
};

std::shared_ptr<const FilterShard> FilterShard::build(const ShardRange& range,
                                                      const std::vector<IdentifiedRun>& runs,
                                                      const FilterShard* previous,
                                                      std::optional<ReadFailure>& failure) {
  auto shard = std::make_shared<FilterShard>();
  failure = Builder(range, runs, previous, *shard).build();
  return failure ? nullptr : shard;
}

void FilterShard::set_bit_counts(const ShardRange& range, uint32_t tag_bits, uint32_t entry_bits) {
  shard_bits_ = range.shard_bits;
  local_prefix_bits_ = range.prefix_bits - range.shard_bits;
  tag_bits_ = tag_bits;
  ignored_bits_ = tag_bits + range.prefix_bits - range.collision_bits;
  entry_bits_ = entry_bits;
  entry_mask_ = (uint64_t{1} << entry_bits) - 1;
}

uint64_t FilterShard::get_memory_bytes() const {
  return storage_.size() + overflow_.capacity() * sizeof(uint64_t) +
         (supplement_ ? supplement_->get_memory_bytes() : 0);
}

}  // namespace cidrel
