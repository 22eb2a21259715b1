#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "dedup/run_merger.h"
#include "dedup/run_set.h"

namespace cidrel {

// Tiered merging: `merge_fan_in` adjacent runs of a tier become one run, of the next tier if it is
// large enough. Runs leave the first tier without being written, though, and a merge of the second
// takes as many as make a run of the third. So at full load a record is written by its seal and two
// merges. The last tier is not merged. A merge takes fewer runs if they exceed `max_merge_bytes`.
// It also does at a run boundary, where no further input can arrive.
// The runs of an IdPeriod that has ended move to the last tier, where they are split.
// Each tier has at most one merge or move, and the merges take turns on one runner.
class MergeScheduler {
 public:
  MergeScheduler(BackgroundContext& context, RunSet& runs, TaskRunnerFactory& runner_factory);

  // Starts the merges that are due.
  void start_merges();
  // A merge that met a damaged input or a full disk is not repeated before this call.
  void allow_failed_merges();
  // No merge produces a run of more than `record_count` records.
  void set_size_limit(uint64_t record_count) { size_limit_ = record_count; }
  // See DedupIndex::set_run_alignment().
  void set_run_alignment(uint64_t step) { run_alignment_ = step; }
  // See DedupIndex::set_min_free_bytes().
  void set_min_free_bytes(uint64_t byte_count) { min_free_bytes_ = byte_count; }
  // Returns the last position that a run with a record at `position` may have.
  Position get_run_boundary(Position position) const;
  // The context's tasks have been cancelled.
  void clear();

  bool is_merging() const;
  // Whether a tier must get no further run before its current merge has replaced its inputs. It is
  // false for a tier without a merge under way, so the end or the failure of that merge clears it.
  bool is_backlogged() const;
  uint64_t get_step_count() const { return step_count_; }
  uint64_t get_merged_bytes() const { return merged_bytes_; }

 private:
  struct Job;
  struct TierState {
    std::shared_ptr<Job> job;
    RunId output_id = 0;  // Of the last merge.
    Position last_input_position;
    size_t input_count = 0;
    size_t max_waiting_run_count = SIZE_MAX;
    bool awaits_seal = false;
  };

  struct StepResult;

  std::span<const RunSet::Member> choose_inputs(uint32_t tier) const;
  // Returns the period of `member` if that has ended, and if the run is not yet in its final form.
  const IdPeriod* find_unfinished_period(uint32_t tier, const RunSet::Member& member) const;
  std::span<const RunSet::Member> choose_period_inputs(uint32_t tier) const;
  bool has_merge_under_way(uint32_t tier) const;
  size_t count_waiting_runs(uint32_t tier) const;
  bool start_move();
  void record_inputs(uint32_t tier, std::span<const RunSet::Member> inputs);
  void start_merge(uint32_t tier, std::span<const RunSet::Member> inputs, bool must_promote);
  void submit_step(uint32_t tier);
  void finish_step(uint32_t tier, const StepResult& result);
  void destroy_job(TierState& state);
  void update_backlog();

  BackgroundContext& context_;
  RunSet& runs_;
  std::array<TierState, kTierCount> tiers_;
  uint64_t size_limit_ = UINT64_MAX;
  uint64_t run_alignment_ = 0;
  uint64_t min_free_bytes_ = 0;
  uint64_t merged_bytes_ = 0;
  uint64_t step_count_ = 0;
  IoBacklog backlog_;
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
