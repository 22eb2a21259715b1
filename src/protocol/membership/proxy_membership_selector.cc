#include "protocol/membership/proxy_membership_selector.h"

#include <utility>

#include "base/coverage.h"
#include "base/logging.h"
#include "protocol/membership/membership_relation.h"

namespace cidrel {

bool ProxyMembershipSelector::update_log_id() {
  const ProxyLog log = get_proxy_log_();
  if (std::exchange(selected_id_, log.id) != log.id && !replaced_ids_.contains(log.id))
    log_id_ = log.id;
  return log.is_ready;
}

ReportedLog ProxyMembershipSelector::describe_log() {
  const bool is_ready = update_log_id();
  return {.is_serving = is_ready && discovered_log_id_ == log_id_};
}

bool ProxyMembershipSelector::continues_log(const MembershipReport& report) const {
  const Membership& membership = report.membership;
  // An empty disk may have reported the generation with the epoch of another log.
  Membership own = membership_;
  if (!is_forced(own)) own.epoch = get_epoch(own.first_view);
  if (!membership.supersedes(own) || is_provisional(membership) ||
      can_exchange_messages(membership, own)) {
    return false;
  }
  const LogId sender_id = report.log.lineage.get_stable_id();
  if (log_id_ == LogId{}) {
    return report.log.is_serving || lacks_reported_log(report) ||
           membership.is_same_generation(membership_);
  }
  if (sender_id != LogId{}) return sender_id == log_id_;
  return membership.is_same_generation(membership_) ||
         (lacks_reported_log(report) && descends_from_log(membership, log_id_));
}

void ProxyMembershipSelector::record_log(const ReportedLog& log) {
  if (!log.is_serving) return;
  log_id_ = log.lineage.id;
  for (const LogId id : log.lineage.replaced_ids) {
    if (replaced_ids_.insert(id).second) add_replaced_log_(id);
  }
}

bool ProxyMembershipSelector::handle_announcement(const MembershipReport& report) {
  update_log_id();
  if (!continues_log(report)) return can_exchange_messages(report.membership, membership_);
  // Only a discovery shows whether the log that it has renewed still serves, further ahead.
  if (!has_discovered_ && report.log.lineage.is_renewed) return false;
  record_log(report.log);
  adopt_membership_(report.membership);
  return true;
}

// A majority that has yet to commit its stored seal also serves an earlier generation, briefly.
void ProxyMembershipSelector::detect_rollback(const MembershipReport& current) {
  constexpr uint32_t kMinReportCount = 3;
  const bool serves_earlier_generation =
      current.log.is_serving && current.membership.find_voter_index(current.log.name) &&
      !is_forced(membership_) && !membership_.log_ids.empty() &&
      current.log.lineage.id == membership_.log_ids.front() &&
      current.membership.get_generation() < membership_.get_generation();
  // The discovery may have begun before the proxy's last change.
  const bool is_same_generation =
      std::exchange(compared_view_, membership_.first_view) == membership_.first_view;
  rollback_report_count_ =
      serves_earlier_generation && is_same_generation ? rollback_report_count_ + 1 : 0;
  if (rollback_report_count_ != kMinReportCount) return;
  log_event(LogLevel::kError, "commits_lost",
            "generation {} of log_id {:?} follows index {}, but {} serves generation {} of that "
            "log, so the replicas were started from old disks",
            membership_.get_generation(), format_log_id(current.log.lineage.id),
            membership_.seal.index, current.log.name, current.membership.get_generation());
}

void ProxyMembershipSelector::handle_discovery(std::vector<MembershipReport> reports) {
  const bool is_ready = update_log_id();
  if (is_ready) discovered_log_id_ = log_id_;
  const bool is_first_discovery = !std::exchange(has_discovered_, true);
  for (const MembershipReport& report : reports) {
    if (report.log.lineage.id == log_id_) record_log(report.log);
  }
  std::erase_if(reports, [&](const MembershipReport& report) {
    return replaced_ids_.contains(report.log.lineage.get_stable_id());
  });
  const MembershipReport* current = choose_current_report(reports);
  if (current == nullptr) return;
  detect_rollback(*current);
  const Membership& membership = current->membership;
  const LogLineage& lineage = current->log.lineage;
  // The file does not tell the founders from the replicas that follow them.
  const bool corrects_founders = membership_.get_generation() == 0 && selected_id_ == LogId{} &&
                                 membership.get_voter_count() < membership_.get_voter_count();

  // A renewal may come from a mistaken restore, so it takes no running proxy from a log in use.
  const bool is_successor = lineage.replaces_log(log_id_) &&
                            (is_first_discovery || lineage.find_renewal_point(log_id_) == nullptr);
  if (current->log.is_serving && lineage.id != log_id_ &&
      (is_successor || !(is_ready || is_log_in_use(reports, log_id_)))) {
    record_log(current->log);
    if (can_exchange_messages(membership, membership_) && !corrects_founders) return;
    CIDREL_PROBE("membership.proxy_followed_serving_log");
    return adopt_membership_(membership);
  }
  if (corrects_founders ||
      (log_id_ == LogId{} && membership.supersedes(membership_) && !is_provisional(membership))) {
    return adopt_membership_(membership);
  }
  for (const MembershipReport& report : reports) {
    if (log_id_ != LogId{} && continues_log(report)) adopt_membership_(report.membership);
  }
}

}  // namespace cidrel
