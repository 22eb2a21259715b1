#include "node/membership_discovery.h"

#include <thread>

#include "config/member_config.h"
#include "disk/posix_file_system.h"
#include "node/membership_file.h"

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

Result<Membership> load_membership(const Config& config, std::string_view name,
                                   uint32_t founder_count) {
  CIDREL_ASSIGN_OR_RETURN(const NodeConfig node, config.find_node(name));
  CIDREL_ASSIGN_OR_RETURN(const std::optional<Membership> stored,
                          read_membership(*create_posix_file_system(), node.data_directory));
  if (stored && stored->get_generation() > 0) return *stored;
  // The directory's identity and BootstrapRecord compare the file with the founders.
  Membership membership = stored.value_or(Membership{});
  membership.voters = make_founding_membership(config, founder_count).voters;
  return membership;
}

}  // namespace cidrel
