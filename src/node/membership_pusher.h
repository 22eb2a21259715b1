#pragma once

#include <memory>

#include "base/task_runner.h"
#include "net/udp_transport.h"
#include "node/agreement_gate.h"
#include "node/fault_injector.h"

namespace cidrel {

// Offers a member's Membership over TCP to the nodes that send it no datagram. A restarted proxy or
// an emptied replica whose file lists no running member can learn it in no other way: a datagram
// needs the proxy's session or the replica's slot. Nor can a removed member that serves a replaced
// log. For the loop's thread.
class MembershipPusher {
 public:
  MembershipPusher(std::string name, const AgreementGate& gate, UdpTransport& transport,
                   const FaultInjector& fault_injector, TaskRunnerFactory& runner_factory,
                   MonotonicTime now);

  // Call it at least every second.
  void poll(MonotonicTime now) {
    if (now >= next_push_time_) [[unlikely]]
      push_membership(now);
  }

 private:
  void push_membership(MonotonicTime now);

  const std::string name_;
  const AgreementGate& gate_;
  UdpTransport& transport_;
  const FaultInjector& fault_injector_;
  TaskRunnerFactory& runner_factory_;
  MonotonicTime next_push_time_;  // kNever during a push.
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
