#include "dedup/sealer.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace cidrel {
namespace {

constexpr uint64_t kWriteBytesPerSecond = uint64_t{24} << 20;

// Keys are uniform, so a distribution by their leading bits leaves only tiny ranges to sort.
HugePageVector<KeyedRecord> sort_records(const std::vector<RecentRange>& ranges) {
  const auto visit_all = [&](const auto& visit) {
    for (const RecentRange& range : ranges) {
      range.table->visit_records(range.begin_offset, range.end_offset, visit);
    }
  };
  size_t record_count = 0;
  visit_all([&](const DedupKey&, const DedupRecord&) { ++record_count; });
  const uint32_t bucket_bits = std::bit_width(record_count / 8 + 1);
  std::vector<size_t> offsets((size_t{1} << bucket_bits) + 1);
  visit_all([&](const DedupKey& key, const DedupRecord&) {
    ++offsets[get_key_prefix(key, bucket_bits)];
  });
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());

  // Buckets fill from their ends, so the later of two records with equal positions comes first.
  HugePageVector<KeyedRecord> entries(record_count);
  visit_all([&](const DedupKey& key, const DedupRecord& record) {
    entries[--offsets[get_key_prefix(key, bucket_bits)]] = {key, record};
  });
  for (size_t bucket = 0; bucket + 1 < offsets.size(); ++bucket) {
    std::stable_sort(entries.begin() + offsets[bucket], entries.begin() + offsets[bucket + 1],
                     precedes_in_run);
  }
  return entries;
}

RunResult write_run(const BackgroundContext& context, const std::string& name,
                    const std::vector<RecentRange>& ranges, const IoPacing& pacing) {
  if (ranges.empty()) return nullptr;
  CIDREL_ASSIGN_OR_RETURN(
      auto writer, RunWriter::create(context.get_file_system(), context.get_directory(), name,
                                     context.get_options().block_bytes, pacing));
  const HugePageVector<KeyedRecord> entries = sort_records(ranges);
  for (size_t index = 0; index < entries.size(); ++index) {
    // The replies are still in the order of their positions.
    constexpr size_t kPrefetchDistance = 16;
    prefetch_line(
        entries[std::min(index + kPrefetchDistance, entries.size() - 1)].record.reply.data());
    CIDREL_RETURN_IF_ERROR(writer.append(entries[index]));
  }
  return writer.finish(0);
}

}  // namespace

Sealer::Sealer(BackgroundContext& context, TaskRunnerFactory& runner_factory)
    : context_(context),
      runner_(runner_factory.create_runner("dedup-seal", TaskPriority::kBackground)) {}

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
       name = context_.generate_file_name(), ranges = queue_.front().ranges,
       backlog_count = queue_.size() - 1] {
        // Checkpoints wait for seals, and execution waits once too many are pending.
        RunResult run = write_run(context, name, ranges,
                                  pace_by_backlog(*runner, kWriteBytesPerSecond, backlog_count));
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
