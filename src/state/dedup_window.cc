#include "state/dedup_window.h"

#include <algorithm>
#include <bit>

#include "state/record.h"

namespace cidrel {
namespace {

// The window is one record of the state table, and a change takes 24 bytes of it.
constexpr size_t kMaxChangeCount = 10'900;
static_assert(24 * (kMaxChangeCount + 4) < Record::kTombstoneSize);

Position subtract_saturating(Position position, uint64_t count) {
  return position - std::min(position.value, count);
}

size_t get_max_change_count(const ForcedExpiry& expiry) {
  return kMaxChangeCount -
         std::min(kMaxChangeCount, encode_values(expiry.kept_records).size() / 24);
}

}  // namespace

std::optional<DedupWindow> DedupWindow::decode_record(ByteView value) {
  DedupWindow window;
  ByteReader reader(value);
  if (reader.read(window) && !reader.get_remainder().empty()) reader.read(window.forced_);
  return reader.is_ok() && reader.get_remainder().empty() ? std::optional(window) : std::nullopt;
}

Bytes DedupWindow::encode_record() const {
  return forced_.expiry.floor == Position() ? encode_values(*this) : encode_values(*this, forced_);
}

Position DedupWindow::get_threshold(Position known_position) const {
  return std::max(get_unforced_threshold(known_position), forced_.expiry.floor);
}

Position DedupWindow::get_lookback_position(Position known_position) const {
  const uint64_t lookback_count = retention_.max_batch_age_commands / 2;
  return std::max(floor_at_last_change_,
                  get_threshold(subtract_saturating(known_position, lookback_count)));
}

Position DedupWindow::get_floor(Position tail) const {
  return std::max(get_unforced_floor(tail), forced_.expiry.floor);
}

uint64_t DedupWindow::get_floor_step(uint64_t min_step) const {
  const uint64_t step =
      std::bit_floor(retention_.window_commands / 4 + retention_.max_batch_age_commands / 4);
  return retention_.window_commands == 0 || step < min_step ? 0 : step;
}

Position DedupWindow::get_stepped_floor(Position tail, uint64_t min_step) const {
  const Position floor = get_unforced_floor(tail);
  const uint64_t step = std::max<uint64_t>(get_floor_step(min_step), 1);
  return std::max(floor - (floor.value & (step - 1)), forced_.expiry.floor);
}

Position DedupWindow::get_unforced_threshold(Position known_position) const {
  for (auto change = changes_.rbegin(); change != changes_.rend(); ++change) {
    if (change->position >= known_position) continue;
    if (change->window_commands == 0) return change->threshold;
    return std::max(change->threshold,
                    subtract_saturating(known_position, change->window_commands));
  }
  return {};
}

Position DedupWindow::get_unforced_floor(Position tail) const {
  return std::max(floor_at_last_change_, get_unforced_threshold(subtract_saturating(
                                             tail, retention_.max_batch_age_commands)));
}

bool DedupWindow::is_void(Position known_position, Position tail) const {
  // The threshold of a position after the tail is not final.
  if (retention_.window_commands != 0 && known_position > tail) return true;
  return known_position < forced_.expiry.min_known_position ||
         get_unforced_threshold(known_position) < get_unforced_floor(tail);
}

bool DedupWindow::may_precede_forced_expiry(Position known_position, LogIndex known_index,
                                            LogIndex index) const {
  // A copy that knew a position after the tail was void. A restore begins the indexes anew.
  return known_position <= forced_.tail && known_index < forced_.index && forced_.index <= index;
}

void DedupWindow::force_expiry(const ForcedExpiry& expiry, Position tail, LogIndex index) {
  if (retention_.window_commands == 0 || expiry.floor <= get_floor(tail) ||
      expiry.min_known_position > tail || changes_.size() > get_max_change_count(expiry) ||
      expiry.floor > subtract_saturating(expiry.min_known_position, retention_.window_commands)) {
    return;
  }
  forced_ = {{expiry.floor, std::max(expiry.min_known_position, forced_.expiry.min_known_position),
              expiry.kept_records},
             tail,
             index};
  std::ranges::stable_sort(forced_.expiry.kept_records, {}, &UnpinnedRecord::key);
}

void DedupWindow::set_retention(const DedupRetention& retention, Position tail,
                                FirstExpiry first_expiry) {
  floor_at_last_change_ = get_unforced_floor(tail);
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
  Change change{tail, get_unforced_threshold(tail), window_commands};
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
  while (changes_.size() > get_max_change_count(forced_.expiry)) {
    // The oldest change's batches get threshold 0. The floor voids them, unless it was 0 already.
    floor_at_last_change_ = changes_[1].threshold;
    changes_.erase(changes_.begin());
  }
}

}  // namespace cidrel
