#include "state/closed_pins.h"

#include <algorithm>
#include <bit>

namespace cidrel {
namespace {

// Close positions that agree in this many leading bits share a step, which allows 32 steps for each
// doubling of the log.
constexpr int kSignificantBits = 6;

Position round_up_position(Position position) {
  const int width = static_cast<int>(std::bit_width(position.value));
  return {position.value | ((uint64_t{1} << std::max(width - kSignificantBits, 0)) - 1)};
}

}  // namespace

void ClosedPins::add_pin(Position pin_position, Position close_position) {
  // After a rollback, `close_position` may be lower than an earlier one.
  if (!steps_.empty()) close_position = std::max(close_position, steps_.back().close_position);
  while (!steps_.empty() && steps_.back().pin_position >= pin_position) steps_.pop_back();
  if (!steps_.empty() &&
      round_up_position(steps_.back().close_position) == round_up_position(close_position)) {
    steps_.back().close_position = close_position;
  } else {
    steps_.push_back({pin_position, close_position});
  }
}

Position ClosedPins::limit_floor(Position position) const {
  const auto step = std::ranges::upper_bound(steps_, position, {}, &Step::close_position);
  return step == steps_.end() ? position : std::min(position, step->pin_position - 1);
}

}  // namespace cidrel
