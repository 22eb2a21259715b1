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

void ClosedPins::add_request(const DedupKey& key, const RequestRecord& request,
                             Position close_position) {
  const uint64_t duration = close_position - request.position;
  if (records_.size() >= kMaxRecordCount) {
    if (duration <= records_.back().get_pin_duration())
      return add_pin(request.position, close_position);
    add_pin(records_.back().pin_position, records_.back().close_position);
    records_.pop_back();
  }
  AppendBuffer buffer;
  records_.insert(std::ranges::upper_bound(records_, duration, std::greater(),
                                           &UnpinnedRecord::get_pin_duration),
                  {key, request.position, close_position, request.fingerprint,
                   Bytes(encode_index_record(request, close_position, buffer).reply)});
}

void ClosedPins::roll_back(Position position) {
  std::erase_if(records_,
                [&](const UnpinnedRecord& record) { return record.close_position > position; });
}

void ClosedPins::add_pin(Position pin_position, Position close_position) {
  auto next = std::ranges::lower_bound(steps_, close_position, {}, &Step::close_position);
  if (next != steps_.end() && next->pin_position <= pin_position) return;
  while (next != steps_.begin() && next[-1].pin_position >= pin_position)
    next = steps_.erase(next - 1);
  const Position rounded = round_up_position(close_position);
  if (next != steps_.begin() && round_up_position(next[-1].close_position) == rounded) {
    next[-1].close_position = close_position;
  } else if (next != steps_.end() && round_up_position(next->close_position) == rounded) {
    next->pin_position = pin_position;
  } else {
    steps_.insert(next, {pin_position, close_position});
  }
}

Position ClosedPins::limit_floor(Position position) const {
  const auto step = std::ranges::upper_bound(steps_, position, {}, &Step::close_position);
  return step == steps_.end() ? position : std::min(position, step->pin_position - 1);
}

}  // namespace cidrel
