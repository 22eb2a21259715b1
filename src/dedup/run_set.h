#pragma once

#include <array>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "dedup/background_context.h"
#include "dedup/filter_snapshot.h"
#include "dedup/filter_store.h"

namespace cidrel {

// The runs on disk, by tier, and their filters, which it updates in the background.
//
// A new run becomes searchable when every shard of its tier's filter covers it. Until then its
// records must remain available from where they came: the recent tables, or the merge's inputs.
// A run that moves to the second tier is in both tiers meanwhile, and replaces itself.
class RunSet {
 public:
  struct Member {
    IdentifiedRun identified;
    uint64_t filter_version = 0;      // The first that covers the run.
    std::vector<RunId> replaced_ids;  // The merge's inputs, until the run is searchable.
    bool is_from_seal = false;        // The recent tables hold its records until it is searchable.
    bool needs_filter = true;         // See drop_retired_filters().

    const RunSummary& get_summary() const { return identified.run->get_summary(); }
    Position get_last_position() const { return get_summary().last_position; }
  };

  // `handle_filter_update` is called after each update of a shard.
  RunSet(BackgroundContext& context, TaskRunnerFactory& runner_factory,
         std::string filter_directory, std::function<void()> handle_filter_update);

  // It covers every searchable run that needs a filter.
  const std::shared_ptr<const FilterSnapshot>& get_filters();
  // Returns null for a removed run.
  std::shared_ptr<const Run> find_run(RunId id) const;
  // Whether the run is a merge's output whose inputs remain.
  bool is_replacing_inputs(RunId id) const;

  // Takes effect in the filters after the next start_filter_updates().
  RunId add_run(std::shared_ptr<const Run> run, std::vector<RunId> replaced_ids = {});
  void add_sealed_run(std::shared_ptr<const Run> run);
  // Whether the first `run_count` runs of the first tier are enough for an update of the second.
  bool can_move_runs(size_t run_count) const;
  // Moves them there without writing a file. They are searchable. Returns the new ID of the last.
  RunId move_runs(size_t run_count);
  // A file does not record its move, so a load repeats it before its first filter update.
  void move_loaded_runs();
  void remove_runs_through(Position position);
  // The runs whose records `periods` has all retired leave the filters, and any others return. That
  // takes effect after the next start_filter_updates(). `periods` has committed.
  void drop_retired_filters(const IdPeriods& periods);
  // Retires every run that is not among `files`, and returns the files that have no run. The
  // context's tasks have been cancelled.
  std::vector<DedupFile> retain_files(std::vector<DedupFile> files);
  // retain_files() begins a load.
  void finish_load() { is_loading_ = false; }
  void start_filter_updates();

  // In the order of their last positions.
  const std::vector<Member>& get_members(uint32_t tier) const { return tiers_[tier].members; }
  bool is_searchable(uint32_t tier, const Member& member) const {
    return member.filter_version <= tiers_[tier].filter.get_complete_version();
  }
  Position get_last_position() const;
  // The last position of the newest run such that it and all earlier ones are searchable.
  Position get_searchable_position() const;
  // Counts the runs of add_sealed_run() that are not searchable.
  size_t count_unsearchable_seals() const;
  bool are_all_searchable() const;
  // The fraction of the records that the filters cover.
  double get_filter_coverage() const;
  bool is_updating_filters() const;
  // Whether a damaged run has kept some filter from becoming complete.
  bool has_failed_filter_update() const;
  // Both hold each record once.
  std::vector<std::shared_ptr<const Run>> list_runs() const;
  std::vector<DedupFile> list_files() const;
  // Returns the least unused capacity of a tier's filter.
  uint64_t count_free_records() const;
  uint64_t get_memory_bytes() const;

 private:
  static constexpr size_t kFilterRunnerCount = 5;
  // Nothing executes during a load, so it uses the idle read runners first. Their CPU priority is
  // higher.
  static constexpr size_t kMaxFilterRunnerCount =
      BackgroundContext::kReadRunnerCount + kFilterRunnerCount;

  struct Tier {
    TierFilter filter;
    std::vector<Member> members;
    uint64_t failed_version = 0;  // Of the last update that failed.
  };
  struct FilterRunner {
    TaskRunner* runner = nullptr;
    bool is_busy = false;
  };

  const Member* find_member(RunId id) const;
  Member& insert_member(std::shared_ptr<const Run> run, uint32_t min_tier = 0);
  bool needs_filter(const RunSummary& summary) const {
    return summary.classify_records(committed_periods_) != RetiredRecords::kAll;
  }
  std::span<FilterRunner> choose_runners();
  void start_filter_update(FilterRunner& runner, uint32_t tier, TierFilter::Update update);
  std::vector<IdentifiedRun> list_tier_runs(uint32_t tier) const;
  void store_filters();
  void remove_replaced_runs(uint32_t tier);
  void remove_runs_if(const std::function<bool(const Member&)>& predicate, bool is_expiry = false);
  bool contains_run(const Run& run) const;

  BackgroundContext& context_;
  std::function<void()> handle_filter_update_;
  IoBacklog backlog_;
  std::vector<Tier> tiers_;
  std::shared_ptr<const FilterSnapshot> filters_;  // Null after a change.
  FilterStore store_;
  IdPeriods committed_periods_;
  RunId last_run_id_ = 0;
  bool is_loading_ = false;
  std::array<FilterRunner, kMaxFilterRunnerCount> filter_runners_;
  std::vector<std::unique_ptr<TaskRunner>> own_runners_;
};

}  // namespace cidrel
