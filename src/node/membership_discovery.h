#pragma once

#include <functional>

#include "config/config.h"
#include "net/rpc_client.h"
#include "protocol/types/membership_report.h"

// A datagram is addressed to a member's slot. So a node that does not know the slots first asks the
// replicas of its file, with a call that needs only their addresses. The functions block.

namespace cidrel {

// It returns the Membership. With kReportRequest, and except in release 0.4.0, a ReportedLog
// follows.
inline constexpr std::string_view kMembershipMethod = "membership";
// Takes the name of the called node and a Membership. See MembershipPusher.
inline constexpr std::string_view kOfferMembershipMethod = "offer_membership";
// The name in an offer to one of Membership::removed_members. No node adopts that offer.
inline constexpr std::string_view kRemovedReceiverName;
inline constexpr std::string_view kReportRequest = "report";
inline constexpr Duration kDiscoveryTimeout = 500ms;

// For kMembershipMethod with kReportRequest.
Bytes encode_discovery_answer(const MembershipReport& report);

// Whether the replica with that name may be called. An empty function admits all.
using ReplicaFilter = std::function<bool(const std::string& name)>;

// Returns the answers of the replicas of `config`. Generation 0 may be a guess from a wrong file,
// so it counts only if `config` begins with its voters, and if it serves or no answer has other
// ones. Answers with an unproven seal are returned only if there is no other, for a takeover.
// `loading_names` gets the replicas that run, but cannot answer yet.
std::vector<MembershipReport> fetch_membership_reports(
    RpcClient& client, const Config& config, Duration timeout = kDiscoveryTimeout,
    const ReplicaFilter& filter = {}, std::vector<std::string>* loading_names = nullptr);
// A running or starting node must not adopt those.
void drop_unproven_reports(std::vector<MembershipReport>& reports);
// Returns the one of those answers that choose_current_report() prefers.
std::optional<Membership> discover_membership(RpcClient& client, const Config& config,
                                              Duration timeout = kDiscoveryTimeout);

// Returns the Membership in a request of kOfferMembershipMethod, if that is for the node `name`.
Result<Membership> decode_membership_offer(ByteView request, std::string_view name);

// The two discoveries for the node `name` before it runs, with its keys and the faults in the fault
// file.
Result<std::vector<MembershipReport>> fetch_reports_at_start(const Config& config,
                                                             const std::string& name);
Result<std::optional<Membership>> discover_at_start(const Config& config, const std::string& name);

}  // namespace cidrel
