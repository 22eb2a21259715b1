#include "protocol/election/adaptive_timeout.h"

#include <algorithm>

namespace cidrel {
namespace {

// The peak delay halves in 2.2 s.
constexpr Duration kDecayInterval = 100ms;
constexpr int kDecayDivisor = 32;
constexpr Duration kIncidentDuration = 1s;
constexpr Duration kIncidentLifetime = 10min;

}  // namespace

void AdaptiveTimeout::record_delay(Duration delay) {
  if (delay < kMaxAdaptedDelay) peak_delay_ = std::max(peak_delay_, delay);
}

void AdaptiveTimeout::record_silence(MonotonicTime now, Duration silence) {
  record_delay(silence);
  if (silence <= minimum_ || silence >= kMaxAdaptedDelay) return;
  if (incidents_.empty() || now - incidents_.back().time >= kIncidentDuration) {
    incidents_.push_back({now, silence});
  }
  incidents_.back().silence = std::max(incidents_.back().silence, silence);
  update_recurring_silence();
}

void AdaptiveTimeout::expire_records(MonotonicTime now) {
  if (now - last_decay_time_ < kDecayInterval) return;
  last_decay_time_ = now;
  peak_delay_ -= peak_delay_ / kDecayDivisor;
  while (!incidents_.empty() && now - incidents_.front().time >= kIncidentLifetime) {
    incidents_.pop_front();
    update_recurring_silence();
  }
}

void AdaptiveTimeout::update_recurring_silence() {
  Duration longest_silence{};
  recurring_silence_ = {};
  for (const Incident& incident : incidents_) {
    recurring_silence_ = std::max(recurring_silence_, std::min(incident.silence, longest_silence));
    longest_silence = std::max(longest_silence, incident.silence);
  }
}

Duration AdaptiveTimeout::get_timeout() const {
  return std::max({minimum_, 2 * peak_delay_, std::min(2 * recurring_silence_, kMaxAdaptedDelay)});
}

}  // namespace cidrel
