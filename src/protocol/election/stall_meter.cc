#include "protocol/election/stall_meter.h"

#include <algorithm>

namespace cidrel {
namespace {

// A stall that has ended counts for at most this many times `disk_stall_timeout`.
constexpr int kMaxRememberedTimeouts = 4;

}  // namespace

StallMeter::StallMeter(const ReplicaContext& context)
    : context_(context),
      durable_progress_{.time = context.now.monotonic},
      flush_progress_(durable_progress_),
      last_update_time_(context.now.monotonic) {}

Duration StallMeter::measure_stall(Progress& progress, WalSequence sequence) const {
  const bool has_advanced = std::exchange(progress.sequence, sequence) != sequence;
  const bool has_capacity = context_.wal.has_capacity() && !context_.wal.has_backlog();
  const bool is_idle = has_capacity && sequence == context_.wal.get_last_sequence();
  // A record may have been appended just now, however long ago the last update was.
  const bool was_idle = std::exchange(progress.is_idle, is_idle);
  if (is_idle || was_idle || (has_capacity && has_advanced)) progress.time = context_.now.monotonic;
  return context_.now.monotonic - progress.time;
}

void StallMeter::update(Duration blocked_duration) {
  const MonotonicTime now = context_.now.monotonic;
  const Duration elapsed = now - std::exchange(last_update_time_, now);
  const Duration timeout = context_.options.disk_stall_timeout;
  const Duration stall = std::max(
      blocked_duration, measure_stall(durable_progress_, context_.wal.get_durable_sequence()));
  outage_duration_ = stall > timeout ? stall : 0ns;
  recent_stall_ =
      std::max({stall, measure_stall(flush_progress_, context_.wal.get_flushed_sequence()),
                std::min(recent_stall_, kMaxRememberedTimeouts * timeout) - elapsed});
}

}  // namespace cidrel
