#include "protocol/election/service_delay_meter.h"

#include "base/metrics.h"

namespace cidrel {
namespace {

// Two periods of a CPU quota. A stall counts only if the previous window had one too.
constexpr Duration kStallWindow = 200ms;
// By then a former leader's measurements are those of a follower.
constexpr Duration kSettlingDuration = 1s;
constexpr Duration kHandoverDelayLifetime = 30s;
constexpr int kMaxLifetimeDoublings = 6;

}  // namespace

void ServiceDelayMeter::record_own_stall(Duration lateness) {
  const double seconds = convert_to_seconds(lateness);
  squared_stall_seconds_ += seconds * seconds;
}

void ServiceDelayMeter::update(bool is_under_load) {
  const MonotonicTime now = context_.now.monotonic;
  delivery_time_ =
      context_.peers.get_nearest_delivery_time(now, context_.quorums.get_fault_limit());
  const bool awaits_flushes = is_under_load && context_.wal.is_flush_awaited();
  flush_time_.add_sample(now, awaits_flushes ? context_.wal.get_flush_time() : 0ns);
  if (now - window_start_time_ >= kStallWindow) {
    const double window_seconds = convert_to_seconds(now - std::exchange(window_start_time_, now));
    const std::chrono::duration<double> wait(std::exchange(squared_stall_seconds_, 0) / 2 /
                                             window_seconds);
    previous_wait_ = std::exchange(last_wait_, std::chrono::duration_cast<Duration>(wait));
  }

  if (!handover_time_ || now < *handover_time_ + kSettlingDuration) return;
  // A delay that a follower has too needs no record, and must not count once it has been repaired.
  if (get_current_delay() > handover_delay_ / 2 ||
      now > *handover_time_ + get_handover_delay_lifetime()) {
    handover_delay_ = {};
  }
}

void ServiceDelayMeter::record_handover() {
  const MonotonicTime now = context_.now.monotonic;
  const bool is_same_incident =
      handover_time_ && now < *handover_time_ + 2 * get_handover_delay_lifetime();
  lifetime_doublings_ =
      is_same_incident ? std::min(lifetime_doublings_ + 1, kMaxLifetimeDoublings) : 0;
  handover_time_ = now;
  handover_delay_ = get_current_delay();
}

Duration ServiceDelayMeter::get_current_delay() const {
  if (delivery_time_ == 0ns) return 0ns;
  return delivery_time_ + get_processor_wait() + get_flush_time() + execution_wait_;
}

Duration ServiceDelayMeter::get_handover_delay_lifetime() const {
  return kHandoverDelayLifetime * (1 << lifetime_doublings_);
}

Duration ServiceDelayMeter::get_expected_delay() const {
  return delivery_time_ == 0ns ? 0ns : std::max(get_current_delay(), handover_delay_);
}

}  // namespace cidrel
