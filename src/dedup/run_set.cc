#include "dedup/run_set.h"

#include <algorithm>

#include "base/coverage.h"

namespace cidrel {
namespace {

struct ShardResult {
  std::shared_ptr<const FilterShard> filter;
  std::optional<ReadFailure> failure;
  std::optional<std::vector<RunId>> stored_ids;  // Of FilterFiles::load_shard().
};

}  // namespace

RunSet::RunSet(BackgroundContext& context, TaskRunnerFactory& runner_factory,
               std::string filter_directory, std::function<void()> handle_filter_update)
    : context_(context),
      handle_filter_update_(std::move(handle_filter_update)),
      backlog_(context.get_file_system().get_io_scheduler(), TaskPriority::kCheckpoint),
      store_(context, runner_factory, std::move(filter_directory)) {
  for (uint32_t tier = 0; tier < kTierCount; ++tier) {
    tiers_.push_back({TierFilter(context_.get_options(), tier)});
  }
  for (size_t index = 0; index < filter_runners_.size(); ++index) {
    if (index < BackgroundContext::kReadRunnerCount) {
      filter_runners_[index].runner = &context_.get_read_runner(index);
    } else {
      own_runners_.push_back(runner_factory.create_runner(
          "dedup-filter", own_runners_.empty() ? TaskPriority::kCheckpoint : TaskPriority::kMerge));
      filter_runners_[index].runner = own_runners_.back().get();
    }
  }
}

const std::shared_ptr<const FilterSnapshot>& RunSet::get_filters() {
  if (filters_ == nullptr) {
    auto filters = std::make_shared<FilterSnapshot>();
    for (const Tier& tier : tiers_) filters->add_tier(tier.filter);
    filters_ = std::move(filters);
  }
  return filters_;
}

const RunSet::Member* RunSet::find_member(RunId id) const {
  for (const Tier& tier : tiers_) {
    for (const Member& member : tier.members) {
      if (member.identified.id == id) return &member;
    }
  }
  return nullptr;
}

std::shared_ptr<const Run> RunSet::find_run(RunId id) const {
  const Member* member = find_member(id);
  return member == nullptr ? nullptr : member->identified.run;
}

bool RunSet::is_replacing_inputs(RunId id) const {
  const Member* member = find_member(id);
  return member != nullptr && !member->replaced_ids.empty();
}

RunSet::Member& RunSet::insert_member(std::shared_ptr<const Run> run, uint32_t min_tier) {
  Tier& tier = tiers_[std::clamp(run->get_summary().tier, min_tier, kTierCount - 1)];
  const auto successor = std::ranges::upper_bound(tier.members, run->get_summary().last_position,
                                                  {}, &Member::get_last_position);
  Member member{{++last_run_id_, std::move(run)}, tier.filter.advance_version()};
  member.needs_filter = needs_filter(member.get_summary());
  return *tier.members.insert(successor, std::move(member));
}

RunId RunSet::add_run(std::shared_ptr<const Run> run, std::vector<RunId> replaced_ids) {
  insert_member(std::move(run)).replaced_ids = std::move(replaced_ids);
  return last_run_id_;
}

void RunSet::add_sealed_run(std::shared_ptr<const Run> run) {
  insert_member(std::move(run)).is_from_seal = true;
}

bool RunSet::can_move_runs(size_t run_count) const {
  uint64_t record_count = 0;
  for (const Member& member : std::span(get_members(0)).first(run_count)) {
    record_count += member.get_summary().record_count;
  }
  return run_count >= context_.get_options().merge_fan_in &&
         record_count >> context_.get_options().first_tier_size_bits != 0;
}

RunId RunSet::move_runs(size_t run_count) {
  CIDREL_PROBE("dedup.runs_moved");
  for (const Member& member : std::span(get_members(0)).first(run_count)) {
    insert_member(member.identified.run, 1).replaced_ids = {member.identified.id};
  }
  return last_run_id_;
}

void RunSet::move_loaded_runs() {
  Tier& tier = tiers_.front();
  // The newest runs stay, so that one more thread has a filter to build.
  const size_t run_count =
      tier.members.size() - tier.members.size() % context_.get_options().merge_fan_in;
  if (!can_move_runs(run_count)) return;
  for (Member& member : std::span(tier.members).first(run_count)) {
    insert_member(std::move(member.identified.run), 1);
  }
  tier.members.erase(tier.members.begin(),
                     tier.members.begin() + static_cast<ptrdiff_t>(run_count));
  tier.filter.advance_version();
}

void RunSet::remove_runs_if(const std::function<bool(const Member&)>& predicate, bool is_expiry) {
  for (Tier& tier : tiers_) {
    for (auto member = tier.members.begin(); member != tier.members.end();) {
      if (!predicate(*member)) {
        ++member;
        continue;
      }
      std::shared_ptr<const Run> run = std::move(member->identified.run);
      member = tier.members.erase(member);
      // A moved run expires at every seal, so its stale entries stay until the next move.
      const bool was_moved = &tier != tiers_.data() && run->get_summary().tier == 0;
      if (!is_expiry || !was_moved || tier.members.empty()) tier.filter.advance_version();
      if (!contains_run(*run)) context_.retire_run(std::move(run));
    }
  }
}

bool RunSet::contains_run(const Run& run) const {
  return std::ranges::any_of(tiers_, [&run](const Tier& tier) {
    return std::ranges::any_of(
        tier.members, [&run](const Member& member) { return member.identified.run.get() == &run; });
  });
}

void RunSet::remove_runs_through(Position position) {
  remove_runs_if(
      [position](const Member& member) {
        if (member.get_summary().last_position > position) return false;
        CIDREL_PROBE("dedup.run_expired");
        return true;
      },
      /*is_expiry=*/true);
}

void RunSet::drop_retired_filters(const IdPeriods& periods) {
  if (periods == committed_periods_) return;
  committed_periods_ = periods;
  for (Tier& tier : tiers_) {
    for (Member& member : tier.members) {
      if (member.needs_filter == needs_filter(member.get_summary())) continue;
      member.needs_filter = !member.needs_filter;
      const uint64_t version = tier.filter.advance_version();
      if (member.needs_filter) member.filter_version = version;
    }
  }
}

std::vector<DedupFile> RunSet::retain_files(std::vector<DedupFile> files) {
  remove_runs_if([&files](const Member& member) {
    if (std::erase(files, member.identified.run->get_file()) == 0) return true;
    CIDREL_PROBE("dedup.run_retained");
    return false;
  });
  for (Tier& tier : tiers_) {
    if (tier.members.empty()) {
      const auto tier_index = static_cast<uint32_t>(&tier - tiers_.data());
      context_.destroy_in_background(
          std::pair(std::exchange(tier.filter, TierFilter(context_.get_options(), tier_index)),
                    std::exchange(filters_, nullptr)));
    }
    tier.filter.abandon_all_updates();
    tier.failed_version = 0;
    for (Member& member : tier.members) member.is_from_seal = false;
  }
  for (FilterRunner& runner : filter_runners_) runner.is_busy = false;
  store_.clear();
  is_loading_ = true;
  return files;
}

std::span<RunSet::FilterRunner> RunSet::choose_runners() {
  if (!is_loading_) return std::span(filter_runners_).last(kFilterRunnerCount);
  uint64_t record_count = 0;
  for (const Tier& tier : tiers_) {
    for (const Member& member : tier.members) record_count += member.get_summary().record_count;
  }
  return std::span(filter_runners_)
      .first(std::min(
          kFilterRunnerCount + record_count / context_.get_options().records_per_loading_thread,
          kMaxFilterRunnerCount));
}

void RunSet::start_filter_updates() {
  if (!context_.get_fatal_status()) return;
  backlog_.set_amount(std::max<size_t>(count_unsearchable_seals(), 1) - 1,
                      context_.get_options().max_unsearchable_seals - 1);
  const std::span<FilterRunner> runners = choose_runners();
  for (FilterRunner& runner : runners) {
    // Recent tables are freed only after an update of the first tier, so one runner is kept for it.
    const uint32_t tier_count = &runner == &runners.front() ? 1 : kTierCount;
    for (uint32_t tier = 0; tier < tier_count && !runner.is_busy; ++tier) {
      if (std::optional<TierFilter::Update> update = tiers_[tier].filter.begin_update()) {
        start_filter_update(runner, tier, *std::move(update));
      }
    }
  }
  store_filters();
}

void RunSet::store_filters() {
  if (is_loading_ || !context_.get_fatal_status()) return;
  for (uint32_t tier = FilterStore::kFirstStoredTier; tier < kTierCount; ++tier) {
    if (const TierFilter& filter = tiers_[tier].filter; store_.needs_update(tier, filter))
      store_.update_files(tier, filter, list_tier_runs(tier), [this] { store_filters(); });
  }
}

std::vector<IdentifiedRun> RunSet::list_tier_runs(uint32_t tier) const {
  std::vector<IdentifiedRun> runs;
  runs.reserve(tiers_[tier].members.size());
  for (const Member& member : tiers_[tier].members) {
    if (member.needs_filter) runs.push_back(member.identified);
  }
  return runs;
}

void RunSet::start_filter_update(FilterRunner& runner, uint32_t tier, TierFilter::Update update) {
  const ShardRange range = update.range;
  runner.is_busy = true;
  context_.submit(
      *runner.runner,
      [task_runner = runner.runner, tier, range, files = store_.get_files(),
       runs = list_tier_runs(tier), previous = std::move(update.previous)] {
        ShardResult result;
        if (runs.empty()) return result;
        result.filter =
            previous == nullptr && tier >= FilterStore::kFirstStoredTier
                ? files.load_shard(tier, range, runs, result.stored_ids.emplace(), result.failure)
                : FilterShard::build(range, runs, previous.get(), result.failure);
        if (result.failure) task_runner->pause_for(BackgroundContext::kRetryDelay);
        return result;
      },
      [this, &runner, tier, range, version = update.version](ShardResult result) {
        runner.is_busy = false;
        TierFilter& filter = tiers_[tier].filter;
        if (result.failure) {
          filter.abandon_update(range);
          tiers_[tier].failed_version = version;
          context_.report_read_failure(*result.failure);
          // No peer can repair a merge's output that is in no checkpoint, but its inputs remain.
          // A split or a move is undone as a whole.
          std::vector<RunId> input_ids;
          for (const Member& member : tiers_[tier].members) {
            if (member.identified.run->get_file() == result.failure->file)
              input_ids = member.replaced_ids;
          }
          remove_runs_if([&](const Member& member) {
            return !member.replaced_ids.empty() &&
                   (member.replaced_ids == input_ids ||
                    member.identified.run->get_file() == result.failure->file ||
                    (tier == 1 && find_run(member.replaced_ids.front()) == member.identified.run));
          });
        } else {
          context_.destroy_in_background(
              std::pair(filter.finish_update(range, version, std::move(result.filter)),
                        std::exchange(filters_, nullptr)));
          if (result.stored_ids)
            store_.set_stored_ids(tier, range.shard_index, *std::move(result.stored_ids));
          remove_replaced_runs(tier);
          handle_filter_update_();
        }
        start_filter_updates();
      });
}

void RunSet::remove_replaced_runs(uint32_t tier) {
  std::vector<RunId> ids;
  for (Member& member : tiers_[tier].members) {
    if (!is_searchable(tier, member)) continue;
    ids.insert(ids.end(), member.replaced_ids.begin(), member.replaced_ids.end());
    member.replaced_ids.clear();
  }
  if (ids.empty()) return;
  remove_runs_if([&](const Member& member) {
    return std::ranges::find(ids, member.identified.id) != ids.end();
  });
}

Position RunSet::get_last_position() const {
  Position position;
  for (const Tier& tier : tiers_) {
    if (!tier.members.empty())
      position = std::max(position, tier.members.back().get_last_position());
  }
  return position;
}

Position RunSet::get_searchable_position() const {
  // Only the first tier receives runs from seals, and they become searchable in order.
  Position position;
  for (const Member& member : tiers_.front().members) {
    if (is_searchable(0, member)) position = member.get_summary().last_position;
  }
  return position;
}

size_t RunSet::count_unsearchable_seals() const {
  if (tiers_.front().filter.is_current()) return 0;
  return std::ranges::count_if(tiers_.front().members, [this](const Member& member) {
    return member.is_from_seal && !is_searchable(0, member);
  });
}

bool RunSet::are_all_searchable() const {
  return std::ranges::all_of(tiers_, [](const Tier& tier) {
    return std::ranges::all_of(tier.members, [&tier](const Member& member) {
      return member.filter_version <= tier.filter.get_complete_version();
    });
  });
}

double RunSet::get_filter_coverage() const {
  uint64_t record_count = 0;
  uint64_t covered_count = 0;
  for (const Tier& tier : tiers_) {
    uint64_t tier_count = 0;
    for (const Member& member : tier.members) tier_count += member.get_summary().record_count;
    record_count += tier_count;
    covered_count +=
        tier_count * tier.filter.count_current_shards() / tier.filter.get_shard_count();
  }
  return static_cast<double>(covered_count) /
         static_cast<double>(std::max<uint64_t>(record_count, 1));
}

bool RunSet::is_updating_filters() const {
  return store_.is_writing() || std::ranges::any_of(filter_runners_, &FilterRunner::is_busy);
}

bool RunSet::has_failed_filter_update() const {
  return std::ranges::any_of(tiers_, [](const Tier& tier) {
    return tier.failed_version > tier.filter.get_complete_version();
  });
}

std::vector<std::shared_ptr<const Run>> RunSet::list_runs() const {
  std::vector<std::shared_ptr<const Run>> runs;
  for (auto tier = tiers_.rbegin(); tier != tiers_.rend(); ++tier) {
    for (const Member& member : tier->members) {
      if (member.replaced_ids.empty()) runs.push_back(member.identified.run);
    }
  }
  return runs;
}

std::vector<DedupFile> RunSet::list_files() const {
  std::vector<DedupFile> files;
  for (const auto& run : list_runs()) files.push_back(run->get_file());
  return files;
}

uint64_t RunSet::count_free_records() const {
  uint64_t min_free_count = UINT64_MAX;
  for (const Tier& tier : tiers_) {
    uint64_t free_count = tier.filter.get_shard_count()
                          << context_.get_options().filter_shard_capacity_bits;
    for (const Member& member : tier.members) {
      if (member.needs_filter)
        free_count -= std::min(free_count, member.get_summary().record_count);
    }
    min_free_count = std::min(min_free_count, free_count);
  }
  return min_free_count;
}

uint64_t RunSet::get_memory_bytes() const {
  uint64_t byte_count = 0;
  for (const Tier& tier : tiers_) {
    byte_count += tier.filter.get_memory_bytes();
    for (const Member& member : tier.members) {
      byte_count += member.identified.run->get_memory_bytes();
    }
  }
  return byte_count;
}

}  // namespace cidrel
