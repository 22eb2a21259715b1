#include "dedup/filter_store.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"

namespace cidrel {
namespace {

// A filter of 2.7 bytes for each ID is therefore written about five times while its tier grows.
constexpr uint64_t kMaxSupplementDivisor = 5;

uint64_t count_run_records(const std::vector<IdentifiedRun>& runs) {
  uint64_t record_count = 0;
  for (const auto& [id, run] : runs) record_count += run->get_summary().record_count;
  return record_count;
}

std::vector<IdentifiedRun> list_unstored_runs(std::vector<IdentifiedRun> runs,
                                              const std::vector<RunId>& stored_ids) {
  std::erase_if(runs, [&](const auto& run) { return std::ranges::count(stored_ids, run.id) > 0; });
  return runs;
}

// They have expired, or have been merged or retired.
size_t count_removed_runs(const std::vector<IdentifiedRun>& runs,
                          const std::vector<RunId>& stored_ids) {
  return std::ranges::count_if(
      stored_ids, [&](RunId id) { return std::ranges::count(runs, id, &IdentifiedRun::id) == 0; });
}

bool is_file_outdated(const std::vector<IdentifiedRun>& runs,
                      const std::vector<RunId>& stored_ids) {
  return count_run_records(list_unstored_runs(runs, stored_ids)) >
             count_run_records(runs) / kMaxSupplementDivisor ||
         (!runs.empty() &&
          count_removed_runs(runs, stored_ids) > stored_ids.size() / kMaxSupplementDivisor);
}

}  // namespace

FilterStore::FilterStore(BackgroundContext& context, TaskRunnerFactory& runner_factory,
                         std::string directory)
    : context_(context),
      files_{&context.get_file_system(), std::move(directory)},
      runner_(runner_factory.create_runner("dedup-store", TaskPriority::kMerge)) {
  for (uint32_t tier = kFirstStoredTier; tier < kTierCount; ++tier)
    tiers_[tier].stored_ids.resize(TierFilter(context.get_options(), tier).get_shard_count());
}

std::string FilterFiles::get_path(uint32_t tier, uint64_t shard_index) const {
  return join_path(directory, fmt::format("{}-{}.filter", tier, shard_index));
}

std::shared_ptr<const FilterShard> FilterFiles::load_shard(
    uint32_t tier, const ShardRange& range, const std::vector<IdentifiedRun>& runs,
    std::vector<RunId>& stored_ids, std::optional<ReadFailure>& failure) const {
  if (directory.empty()) return FilterShard::build(range, runs, nullptr, failure);
  const Result<std::shared_ptr<FilterShard>> stored =
      FilterShard::read_file(*file_system, get_path(tier, range.shard_index), range, runs);
  if (!stored) {
    if (stored.get_error().error_number != ENOENT) {
      log_event(LogLevel::kWarning, "filter_unreadable", "building the filter from its runs: {}",
                stored.get_error().message);
    }
    return FilterShard::build(range, runs, nullptr, failure);
  }
  CIDREL_PROBE("dedup.stored_filter_loaded");
  FilterShard& shard = **stored;
  stored_ids = shard.get_run_ids();
  // The entries of removed runs would take memory that the replica had already freed.
  if (is_file_outdated(runs, stored_ids) || count_removed_runs(runs, stored_ids) > 0)
    return FilterShard::build(range, runs, &shard, failure);
  if (const auto unstored_runs = list_unstored_runs(runs, stored_ids); !unstored_runs.empty())
    shard.set_supplement(FilterShard::build(range, unstored_runs, nullptr, failure));
  return failure ? nullptr : *stored;
}

void FilterStore::set_stored_ids(uint32_t tier, uint64_t shard_index, std::vector<RunId> ids) {
  tiers_[tier].stored_ids[shard_index] = std::move(ids);
}

bool FilterStore::needs_update(uint32_t tier, const TierFilter& filter) const {
  return !files_.directory.empty() && !is_writing_ && filter.is_current() &&
         tiers_[tier].checked_version != filter.get_complete_version();
}

void FilterStore::update_files(uint32_t tier, const TierFilter& filter,
                               std::vector<IdentifiedRun> runs,
                               const std::function<void()>& completion) {
  Tier& state = tiers_[tier];
  const uint64_t version = filter.get_complete_version();
  const auto finish_task = [this, &state, version, completion](const Status& status) {
    is_writing_ = false;
    if (!status) {
      context_.report_write_failure(status.get_error());
      state.checked_version = version;
    }
    completion();
  };
  const auto outdated = std::ranges::find_if(
      state.stored_ids, [&](const auto& ids) { return is_file_outdated(runs, ids); });
  if (outdated == state.stored_ids.end()) {
    state.checked_version = version;
    if (!runs.empty()) return;
    std::ranges::fill(state.stored_ids, std::vector<RunId>());
    is_writing_ = true;
    return context_.submit(
        *runner_, [this, tier] { return files_.remove_tier(tier); }, finish_task);
  }
  const ShardRange range = filter.get_range(outdated - state.stored_ids.begin());
  const std::shared_ptr<const FilterShard>& shard = filter.get_shard(range.shard_index);
  is_writing_ = true;
  context_.submit(
      *runner_,
      [this, tier, range, shard, runs = std::move(runs)] {
        return files_.write_shard(tier, range, *shard, runs);
      },
      [finish_task, outdated, ids = shard->get_run_ids()](const Status& status) {
        if (status) *outdated = ids;
        finish_task(status);
      });
}

Status FilterFiles::write_shard(uint32_t tier, const ShardRange& range, const FilterShard& shard,
                                const std::vector<IdentifiedRun>& runs) const {
  // Like a merge, it leaves free space for the writes that cannot wait.
  const uint64_t tier_bytes = shard.get_memory_bytes() << range.shard_bits;
  CIDREL_ASSIGN_OR_RETURN(const DiskSpace space,
                          file_system->get_space(get_parent_path(directory)));
  if (space.available_bytes < 2 * tier_bytes) {
    return make_system_error(ENOSPC, "filters of {} bytes have {} free bytes", tier_bytes,
                             space.available_bytes);
  }
  CIDREL_RETURN_IF_ERROR(file_system->create_directories(directory));
  return shard.write_file(*file_system, get_path(tier, range.shard_index), range, runs);
}

Status FilterFiles::remove_tier(uint32_t tier) const {
  const auto names = file_system->list_directory(directory);
  if (!names) return names.get_error().error_number == ENOENT ? Status() : names.get_error();
  for (const std::string& name : *names) {
    if (name.starts_with(fmt::format("{}-", tier)))
      CIDREL_RETURN_IF_ERROR(remove_file_gradually(*file_system, join_path(directory, name)));
  }
  return {};
}

void FilterStore::clear() {
  is_writing_ = false;
  for (Tier& tier : tiers_) tier.checked_version.reset();
}

}  // namespace cidrel
