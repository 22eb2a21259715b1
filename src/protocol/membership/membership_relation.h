#pragma once

#include <span>

#include "protocol/types/membership_report.h"

// How Memberships and logs relate. Epochs and generations are ordered only within one lineage; see
// journal/membership-lineage.md.

namespace cidrel {

// Whether `accept-loss --voters` has begun the generation, which therefore has no seal.
bool is_forced(const Membership& membership);
// Whether it is forced, and no majority is known to have accepted the loss.
bool is_provisional(const Membership& membership);
// Whether nodes with these Memberships pass each other's messages.
bool can_exchange_messages(const Membership& first, const Membership& second);
// Whether the log of the seal is `id` or has replaced it.
bool descends_from_log(const Membership& membership, LogId id);

// Returns the reporter's log, or else that of the seal, or 0.
LogId get_reported_log_id(const MembershipReport& report);
bool is_log_served(std::span<const MembershipReport> reports, LogId id);
// The same, but it also holds during a short outage.
bool is_log_in_use(std::span<const MembershipReport> reports, LogId id);
// Whether `log` serves a generation that `renewal`, which is in `view`, has resumed from copies
// without. Its voters have served since a discovery, so they will not yield to the renewal.
bool is_ahead_of_renewal(const ReportedLog& log, const LogLineage& renewal, View view);

// Chooses for a node that has no log of its own. A log that another has replaced does not count,
// and a serving one precedes the rest. Returns null if `reports` is empty.
const MembershipReport* choose_current_report(std::span<const MembershipReport> reports);

}  // namespace cidrel
