#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "dedup/dedup_index.h"

namespace cidrel {

// The IdPeriods of the executed and of the committed state. From a sample of the request IDs, it
// also plans the end of the current period, which only a leader's log entry puts into effect.
class IdPeriodTracker {
 public:
  explicit IdPeriodTracker(DedupIndex& index);

  // The caller resets the index.
  void reset(const IdPeriods& periods);
  const IdPeriods& get_executed() const { return *versions_.back().periods; }
  const IdPeriods& get_committed() const { return *versions_.front().periods; }

  // For the log entry at `index`. See IdPeriods::end_period().
  void end_period(LogIndex index, const IdPeriodEnd& end, Position tail, Position floor);
  // The lookups of one entry follow one rule, so the index gets a change only here.
  void finish_entry(LogIndex index) {
    if (versions_.back().index == index) index_.set_periods(versions_.back().periods);
  }
  void commit(LogIndex index) {
    while (versions_.size() > 1 && versions_[1].index <= index) versions_.pop_front();
  }
  void roll_back(LogIndex index);

  // `window_commands` is that of the retention in force.
  void record_write(Position position, IdTime time, uint64_t window_commands) {
    if ((position.value & sample_mask_) == 0) add_sample(position, time, window_commands);
  }
  const std::optional<IdPeriodEnd>& get_proposal() const { return proposal_; }

 private:
  struct Version {
    LogIndex index;
    std::shared_ptr<const IdPeriods> periods;
  };

  void add_sample(Position position, IdTime time, uint64_t window_commands);
  // `samples_` is complete and sorted.
  std::optional<IdPeriodEnd> plan_period_end() const;
  size_t count_samples(IdTimeRange times) const;

  DedupIndex& index_;
  const uint64_t period_size_;
  const uint64_t sample_mask_;
  std::deque<Version> versions_;  // Only the first is committed.
  std::vector<IdTime> samples_;
  std::optional<IdPeriodEnd> proposal_;
};

}  // namespace cidrel
