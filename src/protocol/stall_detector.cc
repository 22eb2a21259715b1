#include "protocol/stall_detector.h"

#include <algorithm>

namespace cidrel {
namespace {

// A stall that has ended counts for at most this many times `disk_stall_timeout`.
constexpr int kMaxRememberedTimeouts = 4;

}  // namespace

StallDetector::StallDetector(const ReplicaContext& context)
    : context_(context),
      durable_progress_{.time = context.now.monotonic},
      flush_progress_(durable_progress_),
      last_update_time_(context.now.monotonic) {}

Duration StallDetector::measure_stall(Progress& progress, WalSequence sequence) const {
  const bool has_advanced = std::exchange(progress.sequence, sequence) != sequence;
  if (context_.wal.has_capacity() &&
      (has_advanced || sequence == context_.wal.get_last_sequence())) {
    progress.time = context_.now.monotonic;
  }
  return context_.now.monotonic - progress.time;
}

void StallDetector::update(Duration blocked_duration) {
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
