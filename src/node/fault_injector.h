#pragma once

#include <memory>
#include <mutex>

#include "base/task_runner.h"
#include "clock/software_clock.h"
#include "config/config.h"
#include "net/udp_transport.h"
#include "node/fault_plan.h"

namespace cidrel {

// The timeout of a call to a replica. It bounds the round trip with which a connection can be
// established.
inline constexpr Duration kPeerCallTimeout = 4s;

// Applies a FaultPlan to one node's clock, datagrams and calls to peers. With faults enabled in the
// configuration it follows the fault file; without, it does nothing.
class FaultInjector {
 public:
  FaultInjector(const Config& config, std::string node_name, EventLoop& loop, SoftwareClock& clock,
                UdpTransport& transport);

  // On the loop's thread. `members` is indexed by MemberSlot.
  void set_members(std::vector<NodeConfig> members);
  // On the loop's thread. Fails unless faults are enabled.
  Status merge_plan(const FaultPlan& plan);

  // Thread-safe. Each blocks for the delay of one direction of a call to `peer`, and fails if that
  // direction stays cut for kPeerCallTimeout. TCP hides partial loss, reordering and duplication.
  Status emulate_request(const std::string& peer) const { return emulate_link(node_name_, peer); }
  Status emulate_response(const std::string& peer) const { return emulate_link(peer, node_name_); }
  // Thread-safe.
  FaultPlan copy_plan() const;

 private:
  void apply_plan();
  Status emulate_link(const std::string& sender, const std::string& receiver) const;

  const Config& config_;
  const std::string node_name_;
  std::vector<NodeConfig> members_ = config_.replicas;
  SoftwareClock& clock_;
  UdpTransport& transport_;
  FaultChange clock_fault_;
  mutable std::mutex mutex_;
  FaultPlan plan_;  // Written under `mutex_` by the loop's thread.
  std::unique_ptr<TaskRunner> file_reader_;
};

// Whether `plan` lets a call between the two nodes return within `timeout`.
bool permits_call(const FaultPlan& plan, const std::string& caller, const std::string& callee,
                  Duration timeout);

// Returns the ID that the node `name` has in datagrams. Any name but a member's is a proxy's.
NodeId find_node_id(const std::vector<NodeConfig>& members, const std::string& name);

}  // namespace cidrel
