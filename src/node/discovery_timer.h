#pragma once

#include <functional>
#include <optional>

#include "node/agreement_gate.h"

namespace cidrel {

// Decides when a node asks the replicas for their Memberships over TCP, and which ones. It asks all
// at its start and while its log does not serve. A serving voter asks the members that are silent:
// they may have replaced its log, and no longer know its address. Deterministic.
class DiscoveryTimer {
 public:
  struct Request {
    // Empty for every member, and every replica of the file.
    std::vector<Member> members;
    MembershipReport own_report;
  };

  // Returns the discovery to start, if any. finish_discovery() must follow it.
  std::optional<Request> poll(MonotonicTime now, const AgreementGate& gate) {
    if (now < get_due_time()) [[likely]]
      return std::nullopt;
    return plan_discovery(now, gate);
  }
  MonotonicTime get_due_time() const { return is_running_ ? kNever : due_time_; }
  void finish_discovery(MonotonicTime now);
  // For an announcement that the node could not judge by itself.
  void request_discovery(MonotonicTime now);

 private:
  std::optional<Request> plan_discovery(MonotonicTime now, const AgreementGate& gate);

  bool is_running_ = false;
  bool is_requested_ = true;
  MonotonicTime due_time_ = MonotonicTime::min();
  MonotonicTime finish_time_ = MonotonicTime::min();
};

}  // namespace cidrel
