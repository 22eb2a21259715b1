#include "dedup/merge_scheduler.h"

#include <algorithm>
#include <bit>

#include "base/coverage.h"

namespace cidrel {
namespace {

constexpr uint32_t kLastTier = kTierCount - 1;
constexpr uint64_t kIoChunkBytes = 128 << 10;
constexpr uint64_t kMaxReadBufferBytes = 16 << 20;  // Of all inputs of one merge.
// The runs after a merge's inputs may be the inputs of this many further merges.
constexpr size_t kMaxWaitingMerges = 3;

// The least number of records in a merge of `tier`.
uint64_t get_min_merged_count(const DedupOptions& options, uint32_t tier) {
  if (tier == 0) return 0;
  // Half as many runs in the last tier save a bit of memory for nearly every ID.
  const bool feeds_last_tier = tier + 2 == kTierCount;
  return uint64_t{feeds_last_tier ? 2U : 1U} << get_tier_size_bits(options, tier);
}

Status check_free_space(const BackgroundContext& context, uint64_t byte_count) {
  CIDREL_ASSIGN_OR_RETURN(const DiskSpace space,
                          context.get_file_system().get_space(context.get_directory()));
  if (space.available_bytes >= byte_count) return {};
  return make_system_error(ENOSPC, "a merge needs {} free bytes, and has {}", byte_count,
                           space.available_bytes);
}

}  // namespace

struct MergeScheduler::StepResult {
  Result<bool> is_complete = false;
  std::vector<std::shared_ptr<const Run>> runs;  // See RunMerger::take_runs().
};

// Once submitted, it is used by the runner, and by the completions between its steps.
struct MergeScheduler::Job {
  std::vector<std::shared_ptr<const Run>> inputs;
  std::vector<RunId> input_ids;
  uint32_t output_tier = 0;
  std::vector<std::pair<std::string, RunSelection>> outputs;  // With their names.
  std::shared_ptr<const IdPeriods> periods;
  std::optional<RunMerger> merger;
  std::optional<DedupFile> damaged_input;

  Status open(const BackgroundContext& context, uint64_t min_free_bytes) {
    uint64_t input_bytes = 0;
    for (const auto& run : inputs) {
      input_bytes += run->get_file().digest.size;
      // A repair replaces the file, and the run may still have the damaged one open.
      if (Status status = run->reopen(); !status) {
        damaged_input = run->get_file();
        return status;
      }
    }
    // A merge can wait, so it leaves free space for the writes that cannot.
    CIDREL_RETURN_IF_ERROR(
        check_free_space(context, input_bytes + std::max(input_bytes, min_free_bytes)));
    FileSystem& file_system = context.get_file_system();
    const uint32_t block_bytes = context.get_options().get_block_bytes(output_tier);
    std::vector<RunWriter> writers;
    for (const auto& [name, selection] : outputs) {
      CIDREL_ASSIGN_OR_RETURN(
          auto writer,
          RunWriter::create(file_system, context.get_directory(), name, block_bytes,
                            writers.empty() ? context.take_spare_path(input_bytes) : ""));
      writer.select_records(selection, periods);
      writers.push_back(std::move(writer));
    }
    const uint64_t chunk_bytes = std::clamp<uint64_t>(
        std::bit_floor(kMaxReadBufferBytes / inputs.size()), kIoAlignment, kIoChunkBytes);
    merger.emplace(inputs, std::move(writers), output_tier, chunk_bytes);
    return {};
  }

  StepResult run_step(const BackgroundContext& context, uint64_t min_free_bytes) {
    // Clients' writes may take the space that the merge had at its start.
    const Status status =
        merger ? check_free_space(context, min_free_bytes) : open(context, min_free_bytes);
    if (!status) return {status.get_error()};
    Result<bool> is_complete = merger->merge_step(context.get_options().merge_step_bytes);
    damaged_input = merger->get_damaged_input();
    return {std::move(is_complete), merger->take_runs()};
  }
};

MergeScheduler::MergeScheduler(BackgroundContext& context, RunSet& runs,
                               TaskRunnerFactory& runner_factory)
    : context_(context),
      runs_(runs),
      backlog_(context.get_file_system().get_io_scheduler(), TaskPriority::kMerge),
      runner_(runner_factory.create_runner("dedup-merge", TaskPriority::kMerge)) {}

void MergeScheduler::start_merges() {
  if (!context_.get_fatal_status()) return;
  for (uint32_t tier = 0; tier < tiers_.size(); ++tier) {
    if (tiers_[tier].awaits_seal || has_merge_under_way(tier)) continue;
    if (tier == 0 && start_move()) continue;
    if (const auto period_inputs = choose_period_inputs(tier); !period_inputs.empty()) {
      start_merge(tier, period_inputs, /*must_promote=*/true);
    } else if (const auto inputs = choose_inputs(tier); !inputs.empty()) {
      start_merge(tier, inputs, /*must_promote=*/false);
    }
  }
  update_backlog();
}

bool MergeScheduler::has_merge_under_way(uint32_t tier) const {
  return tiers_[tier].job != nullptr || runs_.is_replacing_inputs(tiers_[tier].output_id);
}

// Runs before the inputs do not count: the size limit excludes them from merges.
size_t MergeScheduler::count_waiting_runs(uint32_t tier) const {
  const std::vector<RunSet::Member>& members = runs_.get_members(tier);
  return members.end() - std::ranges::upper_bound(members, tiers_[tier].last_input_position, {},
                                                  &RunSet::Member::get_last_position);
}

bool MergeScheduler::is_backlogged() const {
  for (uint32_t tier = 0; tier < kLastTier; ++tier) {
    const size_t max_count = tiers_[tier].max_waiting_run_count;
    // The first condition only saves time: this is called for each batch.
    if (runs_.get_members(tier).size() >= max_count && count_waiting_runs(tier) >= max_count &&
        has_merge_under_way(tier)) {
      // A finished merge waits for a filter update, and a failed update waits for a repair.
      if (tiers_[tier].job != nullptr || !runs_.has_failed_filter_update()) return true;
    }
  }
  return false;
}

void MergeScheduler::allow_failed_merges() {
  for (TierState& state : tiers_) state.awaits_seal = false;
}

Position MergeScheduler::get_run_boundary(Position position) const {
  const IdPeriod* period = context_.get_periods()->find_period(position);
  const Position period_end = period != nullptr ? period->end : Position{UINT64_MAX};
  if (run_alignment_ == 0) return period_end;
  return std::min(period_end, Position{(position.value + run_alignment_ - 1) / run_alignment_ *
                                       run_alignment_});
}

const IdPeriod* MergeScheduler::find_unfinished_period(uint32_t tier,
                                                       const RunSet::Member& member) const {
  const RunSummary& summary = member.get_summary();
  if (summary.selection.kind != RunSelection::Kind::kAll) return nullptr;
  const IdPeriod* period =
      context_.get_periods()->find_period(summary.first_position, summary.last_position);
  return period == nullptr || (tier == kLastTier && period->times.is_empty()) ? nullptr : period;
}

std::span<const RunSet::Member> MergeScheduler::choose_period_inputs(uint32_t tier) const {
  if (context_.get_periods()->is_empty()) return {};
  const std::vector<RunSet::Member>& members = runs_.get_members(tier);
  const auto begin = std::ranges::find_if(
      members, [&](const auto& member) { return find_unfinished_period(tier, member) != nullptr; });
  if (begin == members.end()) return {};
  const IdPeriod* period = find_unfinished_period(tier, *begin);
  if (period->end + context_.get_options().resident_position_count > runs_.get_last_position())
    return {};
  for (uint32_t lower_tier = 0; lower_tier < tier; ++lower_tier) {
    for (const RunSet::Member& member : runs_.get_members(lower_tier)) {
      if (find_unfinished_period(lower_tier, member) == period) return {};
    }
  }
  const Position boundary = get_run_boundary(begin->get_summary().first_position);
  const std::span inputs(begin, std::find_if(begin + 1, members.end(), [&](const auto& member) {
                           return find_unfinished_period(tier, member) != period ||
                                  member.get_last_position() > boundary;
                         }));
  const auto is_searchable = [&](const auto& member) { return runs_.is_searchable(tier, member); };
  return std::ranges::all_of(inputs, is_searchable) ? inputs : inputs.first(0);
}

std::span<const RunSet::Member> MergeScheduler::choose_inputs(uint32_t tier) const {
  if (tier == kLastTier) return {};
  const std::span members(runs_.get_members(tier));
  const size_t fan_in = context_.get_options().merge_fan_in;
  const uint64_t min_record_count = get_min_merged_count(context_.get_options(), tier);
  const uint64_t resident_count = context_.get_options().resident_position_count;
  const Position last_position = runs_.get_last_position();
  size_t begin = 0;
  uint64_t record_count = 0;
  for (size_t index = 0; index < members.size() && runs_.is_searchable(tier, members[index]);
       ++index) {
    // A restart reads the whole of each run that has resident records.
    if (tier > 0 && members[index].get_last_position() + resident_count > last_position) break;
    if (index > begin && members[index].get_last_position() >
                             get_run_boundary(members[begin].get_summary().first_position)) {
      // These runs would otherwise stay in a tier whose filter is rebuilt often.
      if (tier > 0 && run_alignment_ >= min_record_count)
        return members.subspan(begin, index - begin);
      begin = index;
      record_count = 0;
    }
    record_count += members[index].get_summary().record_count;
    while (index + 1 - begin >= fan_in && record_count >= min_record_count) {
      if (record_count <= size_limit_) return members.subspan(begin, index + 1 - begin);
      record_count -= members[begin++].get_summary().record_count;
    }
  }
  return {};
}

bool MergeScheduler::start_move() {
  const std::vector<RunSet::Member>& members = runs_.get_members(0);
  const std::span inputs(members.begin(),
                         std::ranges::find_if_not(members, [this](const auto& member) {
                           return runs_.is_searchable(0, member);
                         }));
  if (!runs_.can_move_runs(inputs.size())) return false;
  record_inputs(0, inputs);
  tiers_[0].output_id = runs_.move_runs(inputs.size());
  // A damaged run undoes the move, which must not then be repeated at once.
  tiers_[0].awaits_seal = true;
  runs_.start_filter_updates();
  return true;
}

void MergeScheduler::record_inputs(uint32_t tier, std::span<const RunSet::Member> inputs) {
  TierState& state = tiers_[tier];
  state.input_count = inputs.size();
  state.last_input_position = inputs.back().get_last_position();
  // A backlog beyond the bound, from a time when merges failed, must not pause execution until it
  // is gone. Each merge then admits a quarter of the runs that it removes.
  state.max_waiting_run_count = std::max(kMaxWaitingMerges * inputs.size(),
                                         count_waiting_runs(tier) + (inputs.size() + 3) / 4);
}

void MergeScheduler::start_merge(uint32_t tier, std::span<const RunSet::Member> inputs,
                                 bool must_promote) {
  TierState& state = tiers_[tier];
  state.job = std::make_shared<Job>();
  uint64_t record_count = 0;
  uint64_t byte_count = 0;
  Position first_position{UINT64_MAX};
  for (const RunSet::Member& member : inputs) {
    byte_count += member.identified.run->get_file().digest.size;
    if (byte_count > context_.get_options().max_merge_bytes && record_count > 0) break;
    state.job->input_ids.push_back(member.identified.id);
    state.job->inputs.push_back(member.identified.run);
    record_count += member.get_summary().record_count;
    first_position = std::min(first_position, member.get_summary().first_position);
  }
  const bool is_promoted = must_promote || tier > 0 || state.job->inputs.size() < inputs.size() ||
                           record_count >> get_tier_size_bits(context_.get_options(), tier) != 0;
  state.job->output_tier = is_promoted ? std::min(tier + 1, kLastTier) : tier;
  state.job->periods = context_.get_periods();
  const IdPeriod* period =
      state.job->periods->find_period(first_position, inputs.back().get_last_position());
  // The end of a period has committed once a later record is sealed.
  if (state.job->output_tier == kLastTier && period != nullptr && !period->times.is_empty() &&
      period->end < runs_.get_last_position()) {
    CIDREL_PROBE("dedup.period_split");
    for (const auto kind : {RunSelection::Kind::kOrdered, RunSelection::Kind::kOutliers})
      state.job->outputs.emplace_back(context_.generate_file_name(),
                                      RunSelection{kind, period->times});
  } else {
    state.job->outputs.emplace_back(context_.generate_file_name(), RunSelection());
  }
  record_inputs(tier, inputs);
  submit_step(tier);
}

// The pauses end one merge before execution would stop.
void MergeScheduler::update_backlog() {
  constexpr size_t kPercent = 100;
  size_t waiting_percent = 0;  // Of a merge's inputs.
  for (uint32_t tier = 0; tier < kLastTier; ++tier) {
    if (!has_merge_under_way(tier)) continue;
    waiting_percent =
        std::max(waiting_percent, kPercent * count_waiting_runs(tier) / tiers_[tier].input_count);
  }
  backlog_.set_amount(waiting_percent, (kMaxWaitingMerges - 1) * kPercent);
}

void MergeScheduler::submit_step(uint32_t tier) {
  context_.submit(
      *runner_,
      [&context = std::as_const(context_), job = tiers_[tier].job,
       min_free_bytes = min_free_bytes_] { return job->run_step(context, min_free_bytes); },
      [this, tier](const StepResult& result) { finish_step(tier, result); },
      [this](const StepResult& result) {
        for (const auto& run : result.runs) context_.retire_unused_run(run);
      });
}

void MergeScheduler::finish_step(uint32_t tier, const StepResult& result) {
  TierState& state = tiers_[tier];
  ++step_count_;
  if (result.is_complete && !*result.is_complete) return submit_step(tier);
  if (result.is_complete) {
    CIDREL_PROBE("dedup.merge_finished");
    // No filter update starts between them, so they replace the inputs together.
    for (const auto& run : result.runs) {
      merged_bytes_ += run->get_file().digest.size;
      state.output_id = runs_.add_run(run, state.job->input_ids);
    }
    runs_.start_filter_updates();
  } else {
    CIDREL_PROBE("dedup.merge_failed");
    for (const auto& run : result.runs) context_.retire_unused_run(run);
    if (state.job->damaged_input) {
      context_.report_read_failure({*state.job->damaged_input, result.is_complete.get_error()});
    } else {
      context_.report_write_failure(result.is_complete.get_error());
    }

    state.awaits_seal = true;
  }
  destroy_job(state);
}

void MergeScheduler::destroy_job(TierState& state) {
  // Removing a large unfinished file here delays only other merges.
  if (state.job != nullptr) runner_->submit([job = std::move(state.job)] {}, {});
}

void MergeScheduler::clear() {
  for (TierState& state : tiers_) {
    destroy_job(state);
    state = {};
  }
}

bool MergeScheduler::is_merging() const {
  return std::ranges::any_of(tiers_, [](const TierState& state) { return state.job != nullptr; });
}

}  // namespace cidrel
