#include "dedup/merge_scheduler.h"

#include <algorithm>
#include <bit>

#include "base/coverage.h"

namespace cidrel {
namespace {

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

}  // namespace

// Once submitted, it is used by the runner, and by the completions between its steps.
struct MergeScheduler::Job {
  std::vector<std::shared_ptr<const Run>> inputs;
  std::vector<RunId> input_ids;
  uint32_t output_tier = 0;
  std::string output_name;
  std::optional<RunMerger> merger;
  std::optional<DedupFile> damaged_input;

  Status open(const BackgroundContext& context) {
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
    FileSystem& file_system = context.get_file_system();
    CIDREL_ASSIGN_OR_RETURN(const DiskSpace space, file_system.get_space(context.get_directory()));
    if (space.available_bytes < 2 * input_bytes) {
      return make_system_error(ENOSPC, "a merge of {} bytes has {} free bytes", input_bytes,
                               space.available_bytes);
    }
    const uint32_t block_bytes = context.get_options().get_block_bytes(output_tier);
    CIDREL_ASSIGN_OR_RETURN(auto output,
                            RunWriter::create(file_system, context.get_directory(), output_name,
                                              block_bytes, context.take_spare_path(input_bytes)));
    const uint64_t chunk_bytes = std::clamp<uint64_t>(
        std::bit_floor(kMaxReadBufferBytes / inputs.size()), kIoAlignment, kIoChunkBytes);
    merger.emplace(inputs, std::move(output), output_tier, chunk_bytes);
    return {};
  }

  RunResult run_step(const BackgroundContext& context) {
    if (!merger) CIDREL_RETURN_IF_ERROR(open(context));
    RunResult result = merger->merge_step(context.get_options().merge_step_bytes);
    damaged_input = merger->get_damaged_input();
    return result;
  }
};

MergeScheduler::MergeScheduler(BackgroundContext& context, RunSet& runs,
                               TaskRunnerFactory& runner_factory)
    : context_(context),
      runs_(runs),
      run_alignment_(context.get_options().id_period_size),
      backlog_(context.get_file_system().get_io_scheduler(), TaskPriority::kMerge),
      runner_(runner_factory.create_runner("dedup-merge", TaskPriority::kMerge)) {}

void MergeScheduler::start_merges() {
  if (!context_.get_fatal_status()) return;
  for (uint32_t tier = 0; tier < tiers_.size(); ++tier) {
    if (tiers_[tier].awaits_seal || has_merge_under_way(tier)) continue;
    if (tier == 0 && start_move()) continue;
    if (const auto inputs = choose_inputs(tier); !inputs.empty()) start_merge(tier, inputs);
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
  for (uint32_t tier = 0; tier < tiers_.size(); ++tier) {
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

void MergeScheduler::set_run_alignment(uint64_t step) {
  const uint64_t period_size = context_.get_options().id_period_size;
  run_alignment_ = step == 0 ? period_size : std::min(step, period_size);
}

Position MergeScheduler::get_run_boundary(Position position) const {
  return {(position.value + run_alignment_ - 1) / run_alignment_ * run_alignment_};
}

std::span<const RunSet::Member> MergeScheduler::choose_inputs(uint32_t tier) const {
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

void MergeScheduler::start_merge(uint32_t tier, std::span<const RunSet::Member> inputs) {
  TierState& state = tiers_[tier];
  state.job = std::make_shared<Job>();
  uint64_t record_count = 0;
  uint64_t byte_count = 0;
  for (const RunSet::Member& member : inputs) {
    byte_count += member.identified.run->get_file().digest.size;
    if (byte_count > context_.get_options().max_merge_bytes && record_count > 0) break;
    state.job->input_ids.push_back(member.identified.id);
    state.job->inputs.push_back(member.identified.run);
    record_count += member.get_summary().record_count;
  }
  const bool is_promoted = tier > 0 || state.job->inputs.size() < inputs.size() ||
                           record_count >> get_tier_size_bits(context_.get_options(), tier) != 0;
  state.job->output_tier = is_promoted ? tier + 1 : tier;
  state.job->output_name = context_.generate_file_name();
  record_inputs(tier, inputs);
  submit_step(tier);
}

// The pauses end one merge before execution would stop.
void MergeScheduler::update_backlog() {
  constexpr size_t kPercent = 100;
  size_t waiting_percent = 0;  // Of a merge's inputs.
  for (uint32_t tier = 0; tier < tiers_.size(); ++tier) {
    if (!has_merge_under_way(tier)) continue;
    waiting_percent =
        std::max(waiting_percent, kPercent * count_waiting_runs(tier) / tiers_[tier].input_count);
  }
  backlog_.set_amount(waiting_percent, (kMaxWaitingMerges - 1) * kPercent);
}

void MergeScheduler::submit_step(uint32_t tier) {
  context_.submit(
      *runner_,
      [&context = std::as_const(context_), job = tiers_[tier].job] {
        return job->run_step(context);
      },
      [this, tier](const RunResult& result) { finish_step(tier, result); },
      [this](const RunResult& result) { context_.retire_unused_run(result); });
}

void MergeScheduler::finish_step(uint32_t tier, const RunResult& result) {
  TierState& state = tiers_[tier];
  ++step_count_;
  if (result && *result == nullptr) return submit_step(tier);
  if (result) {
    CIDREL_PROBE("dedup.merge_finished");
    merged_bytes_ += (*result)->get_file().digest.size;
    state.output_id = runs_.add_run(*result, state.job->input_ids);
    runs_.start_filter_updates();
  } else {
    CIDREL_PROBE("dedup.merge_failed");
    if (state.job->damaged_input) {
      context_.report_read_failure({*state.job->damaged_input, result.get_error()});
    } else {
      context_.report_write_failure(result.get_error());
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
