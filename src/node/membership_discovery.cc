#include "node/membership_discovery.h"

#include <algorithm>
#include <span>
#include <thread>

#include "config/member_config.h"
#include "node/admin_client.h"
#include "node/fault_file.h"
#include "node/fault_injector.h"
#include "node/membership_wait.h"
#include "protocol/membership/membership_relation.h"

namespace cidrel {

namespace {

std::optional<MembershipReport> decode_answer(ByteView answer) {
  ByteReader reader(answer);
  MembershipReport report;
  if (!reader.read(report.membership)) return std::nullopt;
  if (!reader.read(report.log)) report.log = {};
  if (!reader.read(report.membership.removed_members)) report.membership.removed_members.clear();
  if (!reader.read(report.membership.takeover_voters)) report.membership.takeover_voters.clear();
  return report.membership.validate() ? std::optional(std::move(report)) : std::nullopt;
}

bool has_unproven_seal(const MembershipReport& report) { return report.log.has_unproven_seal; }

void drop_guessed_founders(const Config& config, std::vector<MembershipReport>& reports) {
  const auto is_founding = [](const MembershipReport& report) {
    return report.membership.get_generation() == 0;
  };
  const std::vector<MembershipReport> answers = reports;
  std::erase_if(reports, [&](const MembershipReport& report) {
    const auto has_other_founders = [&](const MembershipReport& other) {
      return is_founding(other) && list_member_names(other.membership.voters) !=
                                       list_member_names(report.membership.voters);
    };
    return is_founding(report) &&
           (!begins_with_voters(config, report.membership) ||
            (!report.log.is_serving && std::ranges::any_of(answers, has_other_founders)));
  });
}

std::optional<Membership> choose_membership(std::span<const MembershipReport> reports) {
  const MembershipReport* current = choose_current_report(reports);
  return current != nullptr ? std::optional(current->membership) : std::nullopt;
}

}  // namespace

Bytes encode_discovery_answer(const MembershipReport& report) {
  return encode_values(report.membership, report.log, report.membership.removed_members,
                       report.membership.takeover_voters);
}

std::vector<MembershipReport> fetch_membership_reports(RpcClient& client, const Config& config,
                                                       Duration timeout,
                                                       const ReplicaFilter& filter,
                                                       std::vector<std::string>* loading_names) {
  std::vector<std::optional<MembershipReport>> answers(config.replicas.size());
  std::vector<uint8_t> is_loading(answers.size());
  std::vector<std::jthread> threads;
  threads.reserve(answers.size());
  for (size_t index = 0; index < answers.size(); ++index) {
    if (filter && !filter(config.replicas[index].name)) continue;
    threads.emplace_back([&, index] {
      const Result<Bytes> answer =
          client.call(config.replicas[index].address, kMembershipMethod, kReportRequest, timeout);
      if (answer) answers[index] = decode_answer(*answer);
      is_loading[index] = !answer && answer.get_error().error_number == EBUSY &&
                          !indicates_membership_wait(answer.get_error());
    });
  }
  threads.clear();
  for (size_t index = 0; loading_names != nullptr && index < answers.size(); ++index) {
    if (is_loading[index]) loading_names->push_back(config.replicas[index].name);
  }

  std::vector<MembershipReport> reports;
  for (std::optional<MembershipReport>& answer : answers) {
    if (answer) reports.push_back(*std::move(answer));
  }
  // An empty founder only repeats its file.
  const auto is_evidence = [](const MembershipReport& report) {
    return !has_unproven_seal(report) &&
           (report.membership.get_generation() > 0 || report.log.lineage.id != LogId{} ||
            lacks_reported_log(report));
  };
  if (std::ranges::any_of(reports, is_evidence)) drop_unproven_reports(reports);
  drop_guessed_founders(config, reports);
  return reports;
}

void drop_unproven_reports(std::vector<MembershipReport>& reports) {
  std::erase_if(reports, has_unproven_seal);
}

std::optional<Membership> discover_membership(RpcClient& client, const Config& config,
                                              Duration timeout) {
  return choose_membership(fetch_membership_reports(client, config, timeout));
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

Result<std::vector<MembershipReport>> fetch_reports_at_start(const Config& config,
                                                             const std::string& name) {
  CIDREL_ASSIGN_OR_RETURN(const KeyRing key_ring,
                          load_cluster_key_ring(config, KeyScope::kCluster));
  RpcClient client(key_ring);
  client.limit_packet_size(kMinDatagramBytes);
  // The FaultInjector reports an unreadable file.
  const Result<FaultPlan> plan = config.enable_faults ? read_fault_file(config) : FaultPlan();
  std::vector<MembershipReport> reports =
      fetch_membership_reports(client, config, kDiscoveryTimeout, [&](const std::string& peer) {
        return !plan || permits_call(*plan, name, peer, kDiscoveryTimeout);
      });
  drop_unproven_reports(reports);
  return reports;
}

Result<std::optional<Membership>> discover_at_start(const Config& config, const std::string& name) {
  CIDREL_ASSIGN_OR_RETURN(const auto reports, fetch_reports_at_start(config, name));
  return choose_membership(reports);
}

}  // namespace cidrel
