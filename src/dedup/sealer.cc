#include "dedup/sealer.h"

#include <algorithm>

#include "base/radix_sort.h"

namespace cidrel {
namespace {

// The records of some ranges, in the order of their keys' first 32 bits, and then of their ages.
class SortedRecords {
 public:
  explicit SortedRecords(const std::vector<RecentRange>& ranges) : ranges_(ranges) {
    constexpr size_t kMinRecordWords = 5;
    for (const RecentRange& range : ranges) {
      range_starts_.push_back(range_starts_.back() + range.end_offset - range.begin_offset);
    }
    CIDREL_ASSERT(range_starts_.back() <= UINT32_MAX, "a seal of {} words", range_starts_.back());
    sort_keys_.reserve(range_starts_.back() / kMinRecordWords);
    for (size_t index = 0; index < ranges.size(); ++index) {
      const RecentRange& range = ranges[index];
      range.table->visit_keys(
          range.begin_offset, range.end_offset, [&](const DedupKey& key, uint32_t offset) {
            sort_keys_.push_back(get_key_prefix(key, 32) << 32 |
                                 (range_starts_[index] + offset - range.begin_offset));
          });
    }
    sort_by_high_half(sort_keys_);
  }

  // In the tables, where a record is slightly larger than in a run.
  uint64_t get_byte_count() const { return range_starts_.back() * sizeof(uint64_t); }

  // Replaces `records` by those with the next prefix, in a run's order. Returns false at the end.
  bool take_group(std::vector<KeyedRecord>& records) {
    constexpr size_t kPrefetchDistance = 32;
    if (rank_ == sort_keys_.size()) return false;
    records.clear();
    for (const uint64_t prefix = sort_keys_[rank_] >> 32;
         rank_ < sort_keys_.size() && sort_keys_[rank_] >> 32 == prefix; ++rank_) {
      const auto [later_table, later_offset] =
          locate_record(std::min(rank_ + kPrefetchDistance, sort_keys_.size() - 1));
      later_table->prefetch_record(later_offset);
      const auto [table, offset] = locate_record(rank_);
      const auto [key, record] = table->load_record(offset);
      records.push_back({key, record});
    }
    if (records.size() > 1) {
      // The later of two records with equal positions comes first.
      std::ranges::reverse(records);
      std::ranges::stable_sort(records, precedes_in_run);
    }
    return true;
  }

 private:
  std::pair<const RecentTable*, uint32_t> locate_record(size_t rank) const {
    const auto word = static_cast<uint32_t>(sort_keys_[rank]);
    // There are few ranges, and a search would mispredict.
    size_t index = 0;
    for (size_t next = 1; next < ranges_.size(); ++next)
      index += word >= range_starts_[next] ? 1 : 0;
    return {ranges_[index].table.get(), word - range_starts_[index] + ranges_[index].begin_offset};
  }

  const std::vector<RecentRange>& ranges_;
  std::vector<uint64_t> range_starts_{0};  // In the concatenation of the ranges.
  HugePageVector<uint64_t> sort_keys_;     // A prefix above an offset in that concatenation.
  size_t rank_ = 0;
};

RunResult write_run(const BackgroundContext& context, const std::string& name,
                    const std::vector<RecentRange>& ranges) {
  if (ranges.empty()) return nullptr;
  SortedRecords sorted(ranges);
  CIDREL_ASSIGN_OR_RETURN(
      auto writer, RunWriter::create(context.get_file_system(), context.get_directory(), name,
                                     context.get_options().block_bytes,
                                     context.take_spare_path(sorted.get_byte_count())));
  for (std::vector<KeyedRecord> records; sorted.take_group(records);) {
    for (const KeyedRecord& record : records) CIDREL_RETURN_IF_ERROR(writer.append(record));
  }
  return writer.finish(0);
}

}  // namespace

Sealer::Sealer(BackgroundContext& context, TaskRunnerFactory& runner_factory)
    : context_(context),
      runner_(runner_factory.create_runner("dedup-seal", TaskPriority::kCheckpoint)) {}

void Sealer::seal(std::vector<RecentRange> ranges, Callback callback) {
  queue_.push_back({std::move(ranges), std::move(callback)});
  start_next_seal();
}

void Sealer::suspend() {
  // The callbacks' captures belong to the owner's thread.
  for (Seal& seal : queue_) context_.destroy_in_background(std::move(seal.ranges));
  queue_.clear();
  is_writing_ = false;
  is_suspended_ = true;
}

void Sealer::resume() {
  is_suspended_ = false;
  start_next_seal();
}

void Sealer::start_next_seal() {
  if (queue_.empty() || is_suspended_ || std::exchange(is_writing_, true)) return;
  context_.submit(
      *runner_,
      [&context = std::as_const(context_), runner = runner_.get(),
       name = context_.generate_file_name(), ranges = queue_.front().ranges] {
        RunResult run = write_run(context, name, ranges);
        if (!run) runner->pause_for(5 * BackgroundContext::kRetryDelay);
        return run;
      },
      [this](RunResult run) {
        is_writing_ = false;
        if (run) {
          const Seal seal = std::move(queue_.front());
          queue_.pop_front();
          if (*run != nullptr) sealed_bytes_ += (*run)->get_file().digest.size;
          seal.callback(*std::move(run));
        } else if (!context_.report_write_failure(run.get_error())) {
          is_suspended_ = true;
        }
        start_next_seal();
      },
      [this](const RunResult& run) { context_.retire_unused_run(run); });
}

}  // namespace cidrel
