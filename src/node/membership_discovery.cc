#include "node/membership_discovery.h"

#include <thread>

#include "config/member_config.h"
#include "node/admin_client.h"
#include "node/fault_file.h"
#include "node/fault_injector.h"

namespace cidrel {

std::optional<Membership> discover_membership(RpcClient& client, const Config& config,
                                              Duration timeout, const ReplicaFilter& filter) {
  std::vector<std::optional<Membership>> answers(config.replicas.size());
  std::vector<std::jthread> threads;
  threads.reserve(answers.size());
  for (size_t index = 0; index < answers.size(); ++index) {
    if (filter && !filter(config.replicas[index].name)) continue;
    threads.emplace_back([&, index] {
      const Result<Bytes> answer =
          client.call(config.replicas[index].address, kMembershipMethod, {}, timeout);
      if (answer) answers[index] = decode_membership(*answer);
    });
  }
  threads.clear();
  std::erase(answers, std::nullopt);

  std::optional<Membership> newest;
  for (const std::optional<Membership>& answer : answers) {
    if (!newest || answer->supersedes(*newest)) newest = answer;
  }
  if (!newest || newest->get_generation() > 0) return newest;
  const std::vector<std::string> founders =
      list_member_names(make_founding_membership(config, newest->get_voter_count()).voters);
  const bool is_unanimous = std::ranges::all_of(
      answers, [&](const auto& answer) { return list_member_names(answer->voters) == founders; });
  return is_unanimous ? newest : std::nullopt;
}

Result<Membership> decode_membership_offer(ByteView request, std::string_view name) {
  ByteReader reader(request);
  std::string receiver;
  std::optional<Membership> membership;
  if (reader.read(receiver)) membership = decode_membership(reader.get_remainder());
  if (!membership) return make_error("the request of {} bytes is malformed", request.size());
  if (receiver != name) return make_error("this is {}, not {:?}", name, receiver);
  return *std::move(membership);
}

Result<std::optional<Membership>> discover_at_start(const Config& config, const std::string& name) {
  CIDREL_ASSIGN_OR_RETURN(const KeyRing key_ring,
                          load_cluster_key_ring(config, KeyScope::kCluster));
  RpcClient client(key_ring);
  client.limit_packet_size(config.network.datagram_bytes);
  // The FaultInjector reports an unreadable file.
  const Result<FaultPlan> plan = config.enable_faults ? read_fault_file(config) : FaultPlan();
  return discover_membership(client, config, kDiscoveryTimeout, [&](const std::string& peer) {
    return !plan || permits_call(*plan, name, peer, kDiscoveryTimeout);
  });
}

}  // namespace cidrel
