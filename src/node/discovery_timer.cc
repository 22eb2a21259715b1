#include "node/discovery_timer.h"

#include <algorithm>
#include <utility>

namespace cidrel {
namespace {

constexpr Duration kCheckInterval = 400ms;
constexpr Duration kMinRequestInterval = 20ms;
// A learner asks each voter at least every kIdleHeartbeatInterval.
constexpr Duration kSilenceTimeout = 400ms;

}  // namespace

std::optional<DiscoveryTimer::Request> DiscoveryTimer::plan_discovery(MonotonicTime now,
                                                                      const AgreementGate& gate) {
  due_time_ = now + kCheckInterval;
  Request request{.own_report = gate.make_report()};
  const ReportedLog& log = request.own_report.log;
  if (!std::exchange(is_requested_, false) && log.is_serving) {
    if (!gate.get_membership().find_voter_index(log.name)) return std::nullopt;
    request.members = gate.list_silent_members(now - kSilenceTimeout);
    if (request.members.empty()) return std::nullopt;
  }
  is_running_ = true;
  return request;
}

void DiscoveryTimer::finish_discovery(MonotonicTime now) {
  is_running_ = false;
  finish_time_ = now;
  due_time_ = now + (is_requested_ ? kMinRequestInterval : kCheckInterval);
}

void DiscoveryTimer::request_discovery(MonotonicTime now) {
  is_requested_ = true;
  due_time_ = std::min(due_time_, std::max(now, finish_time_ + kMinRequestInterval));
}

}  // namespace cidrel
