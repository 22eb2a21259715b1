#include "node/membership_pusher.h"

#include <thread>

#include "node/membership_discovery.h"

namespace cidrel {
namespace {

constexpr Duration kPushInterval = AgreementGate::kActivityTimeout;
// Bounds the threads of one push. The members come first.
constexpr size_t kMaxReceiverCount = 128;

}  // namespace

MembershipPusher::MembershipPusher(std::string name, const AgreementGate& gate,
                                   UdpTransport& transport, const FaultInjector& fault_injector,
                                   TaskRunnerFactory& runner_factory, MonotonicTime now)
    : name_(std::move(name)),
      gate_(gate),
      transport_(transport),
      fault_injector_(fault_injector),
      runner_factory_(runner_factory),
      next_push_time_(now + kPushInterval) {}

void MembershipPusher::push_membership(MonotonicTime now) {
  next_push_time_ = now + kPushInterval;
  // In generation 0, every file begins with the members.
  if (gate_.get_membership().get_generation() == 0) return;
  if (gate_.make_report().log.has_unproven_seal) return;
  std::vector<AgreementGate::SilentNode> receivers = gate_.list_silent_nodes(now);
  const FaultPlan plan = fault_injector_.copy_plan();
  std::erase_if(receivers, [&](const AgreementGate::SilentNode& node) {
    return !permits_call(plan, name_, node.name, kDiscoveryTimeout);
  });
  receivers.resize(std::min(receivers.size(), kMaxReceiverCount));
  for (const Member& member : gate_.get_membership().removed_members) {
    if (permits_call(plan, name_, member.name, kDiscoveryTimeout))
      receivers.push_back({std::string(kRemovedReceiverName), member.address});
  }
  if (receivers.empty()) return;
  next_push_time_ = kNever;
  if (!runner_) runner_ = runner_factory_.create_runner("member-push", TaskPriority::kBackground);
  runner_->submit(
      [receivers, membership = gate_.get_membership(), key_ring = transport_.get_key_ring(),
       packet_size = transport_.get_probed_size()] {
        RpcClient client(key_ring);
        client.limit_packet_size(packet_size);
        std::vector<std::jthread> threads;
        threads.reserve(receivers.size());
        for (const AgreementGate::SilentNode& node : receivers) {
          threads.emplace_back([&] {
            std::ignore = client.call(node.address, kOfferMembershipMethod,
                                      encode_values(node.name) + encode_membership(membership),
                                      kDiscoveryTimeout);
          });
        }
      },
      [this] { next_push_time_ = read_monotonic_time() + kPushInterval; });
}

}  // namespace cidrel
