#include "protocol/membership/membership_relation.h"

#include <algorithm>

namespace cidrel {
namespace {

bool is_log_replaced(std::span<const MembershipReport> reports, LogId id) {
  return std::ranges::any_of(reports, [&](const MembershipReport& report) {
    const LogLineage& lineage = report.log.lineage;
    const bool must_stop = std::ranges::any_of(reports, [&](const MembershipReport& other) {
      return is_ahead_of_renewal(other.log, lineage, report.log.view);
    });
    if (must_stop) return lineage.id == id && !lineage.is_renewal_pending();
    if (!lineage.replaces_log(id) || lineage.is_renewal_pending()) return false;
    // A renewal gives nothing up, so its predecessor may be the one that serves.
    if (lineage.is_renewed && lineage.find_renewal_point(id) != nullptr)
      return is_log_served(reports, lineage.id) || !is_log_served(reports, id);
    return lineage.is_established;
  });
}

}  // namespace

bool is_forced(const Membership& membership) {
  return membership.get_generation() > 0 && membership.seal.index == LogIndex{};
}

bool is_provisional(const Membership& membership) {
  return is_forced(membership) && membership.epoch == get_epoch(membership.first_view);
}

bool can_exchange_messages(const Membership& first, const Membership& second) {
  return first.is_same_generation(second) && first.versions == second.versions;
}

bool descends_from_log(const Membership& membership, LogId id) {
  return std::ranges::count(membership.log_ids, id) > 0;
}

LogId get_reported_log_id(const MembershipReport& report) {
  const LogId id = report.log.lineage.get_stable_id();
  return id != LogId{} || report.membership.log_ids.empty() ? id
                                                            : report.membership.log_ids.front();
}

bool is_log_served(std::span<const MembershipReport> reports, LogId id) {
  return std::ranges::any_of(reports, [&](const MembershipReport& report) {
    return report.log.is_serving && report.log.lineage.id == id;
  });
}

bool is_log_in_use(std::span<const MembershipReport> reports, LogId id) {
  return std::ranges::any_of(reports, [&](const MembershipReport& report) {
    return (report.log.is_serving || report.log.has_served_recently) && report.log.lineage.id == id;
  });
}

bool is_ahead_of_renewal(const ReportedLog& log, const LogLineage& renewal, View view) {
  const RenewalPoint* point = renewal.find_renewal_point(log.lineage.id);
  return log.is_serving && log.has_served_recently && point != nullptr &&
         get_epoch(point->view) == get_epoch(view) && get_epoch(log.view) == get_epoch(view) &&
         get_generation(log.view) > get_generation(point->view);
}

const MembershipReport* choose_current_report(std::span<const MembershipReport> reports) {
  const auto compute_rank = [&](const MembershipReport& report) {
    const LogId id = get_reported_log_id(report);
    const Membership& membership = report.membership;
    return std::tuple(!is_log_replaced(reports, id),
                      is_log_served(reports, id) && !is_provisional(membership), membership.epoch,
                      membership.get_generation(), !is_provisional(membership), membership.versions,
                      report.log.is_serving);
  };
  return reports.empty() ? nullptr : &*std::ranges::max_element(reports, {}, compute_rank);
}

}  // namespace cidrel
