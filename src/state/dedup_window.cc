#include "state/dedup_window.h"

#include <algorithm>

#include "state/record.h"

namespace cidrel {
namespace {

// The window is one record of the state table, and a change takes 24 bytes of it.
constexpr size_t kMaxChangeCount = 10'900;
static_assert(24 * (kMaxChangeCount + 2) < Record::kTombstoneSize);

Position subtract_saturating(Position position, uint64_t count) {
  return position - std::min(position.value, count);
}

}  // namespace

Position DedupWindow::get_threshold(Position known_position) const {
  for (auto change = changes_.rbegin(); change != changes_.rend(); ++change) {
    if (change->position >= known_position) continue;
    if (change->window_commands == 0) return change->threshold;
    return std::max(change->threshold,
                    subtract_saturating(known_position, change->window_commands));
  }
  return {};
}

Position DedupWindow::get_floor(Position tail) const {
  return std::max(floor_at_last_change_,
                  get_threshold(subtract_saturating(tail, retention_.max_batch_age_commands)));
}

bool DedupWindow::is_void(Position known_position, Position tail) const {
  // The threshold of a position after the tail is not final.
  if (retention_.window_commands != 0 && known_position > tail) return true;
  return get_threshold(known_position) < get_floor(tail);
}

void DedupWindow::set_retention(const DedupRetention& retention, Position tail,
                                FirstExpiry first_expiry) {
  floor_at_last_change_ = get_floor(tail);
  if (retention.window_commands != retention_.window_commands) {
    add_change(retention.window_commands, tail, first_expiry);
  }
  retention_ = retention;
  if (changes_.empty()) return;
  const Position first_position = get_first_change_position();
  const size_t change_count = changes_.size();
  prune_changes();
  if (first_expiry == FirstExpiry::kPostponed && changes_.size() < change_count) {
    // It gives the pruned changes' batches threshold 0 too, and keeps get_first_change_position().
    changes_.insert(changes_.begin(), {.position = first_position});
  }
}

void DedupWindow::add_change(uint64_t window_commands, Position tail, FirstExpiry first_expiry) {
  Change change{tail, get_threshold(tail), window_commands};
  while (!changes_.empty() && changes_.back().position >= tail) changes_.pop_back();
  const Position first_position = changes_.empty() ? tail : get_first_change_position();
  if (first_expiry == FirstExpiry::kPostponed && first_position != Position() &&
      change.threshold < first_position && tail < first_position + window_commands) {
    changes_.push_back({tail, change.threshold, 0});
    change.position = first_position + window_commands;
  }
  changes_.push_back(change);
}

void DedupWindow::prune_changes() {
  // A change that covers only void batches can go: without it their threshold is 0, and still void.
  while (changes_.size() > 1 && changes_[1].threshold < floor_at_last_change_) {
    changes_.erase(changes_.begin());
  }
  while (changes_.size() > kMaxChangeCount) {
    // The oldest change's batches get threshold 0. The floor voids them, unless it was 0 already.
    floor_at_last_change_ = changes_[1].threshold;
    changes_.erase(changes_.begin());
  }
}

}  // namespace cidrel
