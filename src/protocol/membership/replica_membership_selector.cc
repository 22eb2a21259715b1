#include "protocol/membership/replica_membership_selector.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "protocol/membership/membership_relation.h"

namespace cidrel {
namespace {

using Action = MembershipDecision::Action;
using Reports = std::span<const MembershipReport>;

// It outlasts a view change, and an accept-loss that reaches the replicas one after the other.
constexpr Duration kOutageTimeout = 10s;
// A log that returns from an outage may serve for a moment before its first discovery stops it.
constexpr Duration kTakeoverConfirmationTime = 1500ms;
// The first discovery after an announcement may have begun before it, or have omitted members.
constexpr uint32_t kSilentDiscoveryCount = 2;
// A takeover needs a majority of at least three voters.
constexpr size_t kMinAcceptorCount = 2;

bool holds_point(const ReplicaLog& log, const LogPoint& point) {
  return point.index >= log.get_base_index() && point.index <= log.get_last_index() &&
         log.get_point(point.index) == point;
}

// For a reporter that does not say that it has the same log.
bool precedes_branch(const LocalMember& own, const Membership& membership) {
  const RenewalPoint* point = own.lineage.find_renewal_point(membership.log_ids.front());
  return membership.get_generation() <= get_generation(point != nullptr ? point->view : own.view) ||
         holds_point(own.log, membership.seal);
}

// All voters of a generation may be snapshots. They then renew their log, although a learner knows
// a later generation of the same voters.
bool may_be_abandoned(const LocalMember& own, const MembershipReport& report) {
  return (is_copied_disk(own.disk_state) || own.lineage.is_renewal_pending()) &&
         !report.log.is_serving && !report.log.name.empty() &&
         !report.membership.find_voter_index(report.log.name) &&
         report.membership.list_voter_slots() == own.membership.list_voter_slots();
}

bool belongs_to_log(const LocalMember& own, LogId own_id, const MembershipReport& report) {
  const Membership& membership = report.membership;
  const LogId sender_id = report.log.lineage.get_stable_id();
  const bool is_same_log = sender_id == own_id || report.log.lineage.id == own.lineage.id;
  const uint64_t own_epoch = get_epoch(own.view);
  if (membership.epoch > own_epoch) return false;
  if (membership.is_same_generation(own.membership))
    return is_same_log || sender_id == LogId{} || own.disk_state == DiskState::kNewlyFormatted;
  // The member has entered that generation, and lost its file.
  const bool has_entered = membership.get_generation() == get_generation(own.view);
  if (is_provisional(membership) || membership.epoch < own_epoch) return is_same_log && has_entered;
  if (membership.log_ids.empty() || may_be_abandoned(own, report)) return false;
  if (is_forced(membership)) {
    return is_same_log || (sender_id == LogId{} && has_entered &&
                           std::ranges::any_of(membership.log_ids, [&](LogId id) {
                             return own.lineage.replaces_log(id);
                           }));
  }
  const LogId sealed_id = membership.log_ids.front();
  if (sealed_id != own_id &&
      !(own.lineage.replaces_log(sealed_id) && (is_same_log || precedes_branch(own, membership)))) {
    return false;
  }
  return !contradicts_seal(membership, own.log, own.commit_view);
}

bool is_loss_successor(const LocalMember& own, LogId own_id, const MembershipReport& report) {
  const Membership& membership = report.membership;
  const LogLineage& lineage = report.log.lineage;
  if (membership.epoch <= get_epoch(own.view) || is_provisional(membership)) return false;
  if (lineage.replaces_log(own_id)) return true;
  // The reporter has discovered that log, and has yet to join it. An empty disk proves nothing: it
  // may have taken its Membership from a clone.
  return (lineage.id == own_id || lacks_reported_log(report)) &&
         !membership.is_same_generation(own.membership) && descends_from_log(membership, own_id);
}

// A majority may have confirmed a renewal without this member's knowledge.
LogId find_own_log_id(const LogLineage& lineage, Reports reports) {
  const bool is_confirmed = std::ranges::any_of(reports, [&](const MembershipReport& report) {
    return report.log.lineage.get_stable_id() == lineage.id;
  });
  return is_confirmed ? lineage.id : lineage.get_stable_id();
}

std::optional<MembershipDecision> find_continuation(const LocalMember& own, LogId own_id,
                                                    Reports reports) {
  std::optional<MembershipDecision> decision;
  for (const MembershipReport& report : reports) {
    const bool is_successor = is_loss_successor(own, own_id, report);
    // The member may have stored that Membership, and crashed before it joined the log.
    const bool is_unfinished =
        is_successor && !decision && report.membership.is_same_generation(own.membership) &&
        own.disk_state != DiskState::kLearner && report.log.lineage.replaces_log(own_id) &&
        !own.membership.supersedes(report.membership);
    const Membership& newest = decision ? decision->report.membership : own.membership;
    if (is_unfinished || (report.membership.supersedes(newest) &&
                          (is_successor || belongs_to_log(own, own_id, report)))) {
      decision = {is_successor ? Action::kJoinSuccessor : Action::kAdopt, report};
    }
  }
  return decision;
}

// Only a rollback of most disks gives one LogId two histories. Neither may go on under that ID.
std::optional<MembershipDecision> find_forked_log(const LocalMember& own, Reports reports) {
  for (const MembershipReport& report : reports) {
    const Membership& membership = report.membership;
    if (!membership.supersedes(own.membership) || is_forced(membership) ||
        membership.log_ids.empty() || membership.log_ids.front() != own.lineage.id ||
        report.log.lineage.id != own.lineage.id ||
        !contradicts_seal(membership, own.log, own.commit_view)) {
      continue;
    }
    return MembershipDecision{
        Action::kStopOnFork, report,
        fmt::format("{} has a seal at index {} that this replica's committed entries of the same "
                    "log_id contradict, so some replicas were started from old disks (if most "
                    "voters report this, see CidrelReplicaDiverged in the runbooks)",
                    report.log.name, membership.seal.index)};
  }
  return std::nullopt;
}

bool has_unrenewed_writes(const LocalMember& own, const RenewalPoint& point) {
  if (LogLineage{.renewal_point = point}.is_past_renewal(
          std::max(own.last_normal_view, own.commit_view), own.log.get_commit_point())) {
    return true;
  }
  // A voter's stored commit point trails the replies. A learner compares hashes when it follows.
  return point.is_from_copies && own.disk_state != DiskState::kLearner &&
         !point.covers_log(own.log.get_point(own.log.get_last_index()));
}

// Whether the member's own generation exists only on its disk.
bool may_rewind(const LocalMember& own, const Membership& served) {
  const bool is_abandoned =
      is_provisional(own.membership) || get_generation(own.view) > own.membership.get_generation();
  return is_abandoned && own.disk_state == DiskState::kIncomplete &&
         get_epoch(own.view) == served.epoch &&
         get_generation(own.commit_view) <= served.get_generation();
}

// Returns a voter that serves the member's log in a generation without its unproven seal.
const MembershipReport* find_seal_refutation(const LocalMember& own, LogId own_id,
                                             Reports reports) {
  const auto refutation = std::ranges::find_if(reports, [&](const MembershipReport& report) {
    return report.log.is_serving && report.log.lineage.id == own_id &&
           report.membership.find_voter_index(report.log.name) &&
           !report.membership.is_same_generation(own.membership);
  });
  return own.has_unproven_seal && refutation != reports.end() ? &*refutation : nullptr;
}

// Whether an accepted loss lies between `ancestor` and `lineage`, which is in `view`.
bool has_accepted_loss_since(const LogLineage& lineage, View view, LogId ancestor) {
  const RenewalPoint* point = lineage.find_renewal_point(ancestor);
  return get_epoch(view) > 0 && (point == nullptr || get_epoch(point->view) < get_epoch(view));
}

// Whether the two logs come from separate accepted losses of a common ancestor.
bool is_sibling_loss(const LocalMember& own, const MembershipReport& report) {
  const LogLineage& lineage = report.log.lineage;
  if (lineage.id == own.lineage.id || own.lineage.is_renewal_pending() ||
      lineage.replaces_log(own.lineage.id) || own.lineage.replaces_log(lineage.id) ||
      can_exchange_messages(report.membership, own.membership)) {
    return false;
  }
  const auto ancestor = std::ranges::find_if(own.lineage.replaced_ids,
                                             [&](LogId id) { return lineage.replaces_log(id); });
  return ancestor != own.lineage.replaced_ids.end() &&
         has_accepted_loss_since(own.lineage, own.view, *ancestor) &&
         has_accepted_loss_since(lineage, report.log.view, *ancestor);
}

// Whether the member has joined an accepted loss that has no majority, and can hold only entries
// of `serving` and its ancestors.
bool may_abandon_accepted_loss(const LocalMember& own, const ReportedLog& serving) {
  const View entry_view = own.log.get_point(own.log.get_last_index()).key.view;
  const uint64_t own_epoch = get_epoch(own.view);
  const uint64_t serving_epoch = get_epoch(serving.view);
  const auto other_log_count = std::ranges::count_if(own.lineage.replaced_ids, [&](LogId id) {
    return id != serving.lineage.id && !serving.lineage.replaces_log(id);
  });
  // Each earlier attempt that has failed too has added one epoch and one ID.
  const uint64_t failed_attempt_count =
      own.membership.epoch <= serving_epoch && own_epoch > serving_epoch
          ? own_epoch - serving_epoch - 1
          : 0;
  return !own.lineage.is_established && !own.lineage.is_renewed &&
         own.lineage.replaces_log(serving.lineage.id) && get_epoch(entry_view) <= serving_epoch &&
         get_epoch(entry_view) < own_epoch &&
         std::cmp_less_equal(other_log_count, failed_attempt_count);
}

// An unfinished takeover cannot be joined, but its epoch shows that an earlier one has finished.
std::optional<MembershipDecision> find_replaced_successor(const LocalMember& own, LogId own_id,
                                                          Reports reports) {
  const auto successor = std::ranges::find_if(reports, [&](const MembershipReport& report) {
    return is_provisional(report.membership) && report.membership.epoch > get_epoch(own.view) &&
           report.log.lineage.replaces_log(own_id);
  });
  if (successor == reports.end() || !is_log_served(reports, own_id)) return std::nullopt;
  return MembershipDecision{
      Action::kStop, *successor,
      fmt::format("accept-loss has replaced log_id {:?}, and {} awaits the end of a further "
                  "accept-loss; finish that, and restart this replica",
                  format_log_id(own_id), successor->log.name)};
}

bool replaces_own_log(const LocalMember& own, const Membership& announced) {
  return !own.is_blank() && announced.epoch > std::max(get_epoch(own.view), own.membership.epoch) &&
         descends_from_log(announced, own.lineage.get_stable_id());
}

// A clone has the names and IDs of `known_members`, and has taken over at other addresses.
bool may_be_clone(const Membership& announced, uint64_t own_epoch,
                  std::span<const Member> known_members) {
  const auto has_taken_over = [&](const Member& known) {
    return std::ranges::any_of(announced.takeover_voters, [&](const TakeoverVoter& voter) {
      return voter.replaced_epoch >= own_epoch && voter.member_id == known.get_id() &&
             voter.address == known.address;
    });
  };
  const auto is_announced_voter = [&](const Member& known) {
    return announced.find_voter_index(known.name) &&
           announced.find_member(known.name)->get_id() == known.get_id();
  };
  return std::cmp_less(std::ranges::count_if(known_members, has_taken_over), kMinAcceptorCount) &&
         2 * std::ranges::count_if(known_members, is_announced_voter) >=
             std::ssize(announced.voters);
}

}  // namespace

bool contradicts_seal(const Membership& membership, const ReplicaLog& log, View commit_view) {
  const LogPoint& seal = membership.seal;
  if (get_epoch(commit_view) != get_epoch(membership.first_view)) return false;
  const LogPoint committed = log.get_point(log.get_commit_point());
  if (committed.index < seal.index) return committed.key >= seal.key;
  // Only a later generation commits after a seal.
  return seal.index >= log.get_base_index() ? log.get_point(seal.index) != seal
                                            : committed.key.view < membership.first_view;
}

bool LocalMember::is_blank() const {
  return is_empty &&
         (lineage.id == LogId{} || disk_state == DiskState::kIncomplete ||
          disk_state == DiskState::kLearner || disk_state == DiskState::kNewlyFormatted);
}

bool ReplicaMembershipSelector::accepts_announcement(const LocalMember& own,
                                                     const MembershipReport& report) {
  if (report.is_for_removed_member || !report.membership.supersedes(own.membership)) return false;
  if (own.lineage.id == LogId{} || own.disk_state == DiskState::kNewlyFormatted) {
    const bool is_same_lineage =
        own.membership.get_generation() == 0 ||
        (report.membership.epoch == own.membership.epoch &&
         get_reported_log_id({report.membership}) == get_reported_log_id({own.membership}));
    const bool is_trusted =
        is_same_lineage && (report.log.is_serving || lacks_reported_log(report));
    if ((own.is_empty || own.lineage.id == LogId{}) && is_trusted &&
        report.membership.epoch >= get_epoch(own.view)) {
      return true;
    }
  }
  return own.lineage.id != LogId{} &&
         !(own.lineage.is_renewal_pending() && own.lineage.renewal_point) &&
         belongs_to_log(own, own.lineage.get_stable_id(), report);
}

void ReplicaMembershipSelector::record_announcement(const LocalMember& own,
                                                    const Membership& announced,
                                                    std::span<const Member> known_members) {
  if (!announced_successor_ && replaces_own_log(own, announced) &&
      !may_be_clone(announced, get_epoch(own.view), known_members)) {
    announced_successor_ = {announced};
  }
}

const Membership* ReplicaMembershipSelector::find_announced_successor(
    const LocalMember& own) const {
  return announced_successor_ && announced_successor_->discovery_count >= kSilentDiscoveryCount &&
                 replaces_own_log(own, announced_successor_->membership)
             ? &announced_successor_->membership
             : nullptr;
}

void ReplicaMembershipSelector::restore_announced_successor(Membership successor) {
  announced_successor_ = {.membership = std::move(successor),
                          .discovery_count = kSilentDiscoveryCount};
}

void ReplicaMembershipSelector::review_announced_successor(const LocalMember& own,
                                                           Reports reports) {
  if (!announced_successor_) return;
  auto& [successor, answered_members, discovery_count] = *announced_successor_;
  // Release 0.4.0 and a stalled replica name nobody, so their answers count only in this discovery.
  size_t answer_count = 0;
  for (const MembershipReport& report : reports) {
    if (own.membership.find_member(report.log.name)) {
      answered_members.insert(report.log.name);
      ++answer_count;
    } else if (lacks_reported_log(report) && report.membership.epoch <= own.membership.epoch) {
      ++answer_count;
    }
  }
  discovery_count = std::min(discovery_count + 1, kSilentDiscoveryCount);
  if (!replaces_own_log(own, successor) ||
      std::max(answer_count, answered_members.size()) + kMinAcceptorCount >
          own.membership.list_members().size()) {
    announced_successor_.reset();
  }
}

std::optional<MembershipDecision> ReplicaMembershipSelector::evaluate_discovery(
    MonotonicTime now, const LocalMember& own, Reports reports) {
  has_discovered_ = true;
  const MembershipReport* current = choose_current_report(reports);
  if (current == nullptr) return std::nullopt;
  const Membership& membership = current->membership;
  if (own.is_blank() || own.lineage.id == LogId{}) {
    if (membership.supersedes(own.membership) && membership.epoch >= get_epoch(own.view))
      return MembershipDecision{Action::kAdopt, *current};
    const bool is_misled = !can_exchange_messages(membership, own.membership) ||
                           own.membership.epoch > membership.epoch ||
                           get_generation(own.view) > membership.get_generation();
    // The reporter may have served until a moment ago, in the generation before this member's.
    const bool is_outdated = get_reported_log_id({own.membership}) == current->log.lineage.id &&
                             !is_provisional(own.membership);
    if (!own.is_blank() || !current->log.is_serving || !is_misled || is_outdated)
      return std::nullopt;
    return MembershipDecision{Action::kRewind, *current};
  }

  const LogId own_id = find_own_log_id(own.lineage, reports);
  if (is_log_served(reports, own_id)) serving_time_ = now;
  const MonotonicTime predecessor_time = std::exchange(predecessor_time_, kNever);
  const MonotonicTime refutation_time = std::exchange(refutation_time_, kNever);
  if (auto decision = find_continuation(own, own_id, reports)) return decision;
  // A majority that has yet to commit its stored seal also serves, briefly.
  if (const MembershipReport* refutation = find_seal_refutation(own, own_id, reports)) {
    refutation_time_ = std::min(refutation_time, now);
    if (now >= refutation_time_ + kTakeoverConfirmationTime)
      return MembershipDecision{Action::kRewind, *refutation};
  }
  if (auto decision = find_replaced_successor(own, own_id, reports)) return decision;
  if (auto decision = find_forked_log(own, reports)) return decision;
  review_announced_successor(own, reports);
  const bool is_in_use = now - kOutageTimeout < serving_time_ || is_log_in_use(reports, own_id);
  if (auto decision = find_sibling_takeover(now, own, is_in_use, reports)) return decision;
  if (!current->log.is_serving) return std::nullopt;
  const LogId serving_id = current->log.lineage.id;
  if (serving_id == own_id) {
    if (!may_rewind(own, membership)) return std::nullopt;
    return MembershipDecision{Action::kRewind, *current};
  }
  // LineageTracker and Learner decide within a generation.
  if (is_in_use || can_exchange_messages(membership, own.membership)) return std::nullopt;
  if (own.lineage.replaces_log(serving_id)) predecessor_time_ = std::min(predecessor_time, now);
  return evaluate_serving_log(now, own, *current, reports);
}

bool ReplicaMembershipSelector::record_service(MonotonicTime now, bool is_serving) {
  // Until then, the member does not know whether another log has taken the place of its own.
  if (is_serving && has_discovered_) serving_time_ = now;
  return now - kOutageTimeout < serving_time_;
}

// A log that the operator had already given up may have been renewed from copies, or have been the
// source of a second accepted loss. Former voters may also have renewed a log that still serves.
std::optional<MembershipDecision> ReplicaMembershipSelector::find_sibling_takeover(
    MonotonicTime now, const LocalMember& own, bool is_in_use, Reports reports) {
  const auto replaces_renewed_log = [&](const MembershipReport& report) {
    return get_epoch(report.log.view) > get_epoch(own.view) &&
           !report.log.lineage.replaces_log(own.lineage.get_stable_id()) &&
           std::ranges::any_of(own.lineage.replaced_ids, [&](LogId id) {
             const RenewalPoint* point = own.lineage.find_renewal_point(id);
             return point != nullptr && get_epoch(point->view) == get_epoch(own.view) &&
                    report.log.lineage.replaces_log(id);
           });
  };
  const auto is_original = [&](const MembershipReport& report) {
    return is_in_use && is_ahead_of_renewal(report.log, own.lineage, own.view);
  };
  const auto takeover = std::ranges::find_if(reports, [&](const MembershipReport& report) {
    return report.log.is_serving &&
           (replaces_renewed_log(report) || is_original(report) || is_sibling_loss(own, report));
  });
  takeover_time_ = takeover == reports.end() ? kNever : std::min(takeover_time_, now);
  if (takeover == reports.end()) return std::nullopt;
  const bool is_renewal = replaces_renewed_log(*takeover) || is_original(*takeover);
  // Of two logs in use, the lower one stops first. It may have no address of the higher one, which
  // therefore stops later.
  const bool is_higher =
      !is_renewal && std::pair(get_epoch(own.view), own.lineage.id) >
                         std::pair(get_epoch(takeover->log.view), takeover->log.lineage.id);
  if (is_in_use && now - (is_higher ? kOutageTimeout : kTakeoverConfirmationTime) < takeover_time_)
    return std::nullopt;
  if (is_original(*takeover)) {
    return MembershipDecision{
        Action::kStop, *takeover,
        fmt::format("log_id {:?} resumed from older copies of log_id {:?}, which a majority still "
                    "serves in generation {}, so this replica may have the only copy of "
                    "acknowledged writes",
                    format_log_id(own.lineage.id), format_log_id(takeover->log.lineage.id),
                    get_generation(takeover->log.view))};
  }
  return MembershipDecision{
      Action::kStop, *takeover,
      fmt::format("log_id {:?} {} a log that accept-loss has replaced by the serving log_id {:?}, "
                  "so this replica may have the only copy of acknowledged writes",
                  format_log_id(own.lineage.id),
                  is_renewal ? "resumed from copies of" : "comes from another accept-loss of",
                  format_log_id(takeover->log.lineage.id))};
}

std::optional<MembershipDecision> ReplicaMembershipSelector::evaluate_serving_log(
    MonotonicTime now, const LocalMember& own, const MembershipReport& serving, Reports reports) {
  const LogLineage& lineage = serving.log.lineage;
  const auto stop_member = [&](std::string_view origin) {
    CIDREL_PROBE("membership.foreign_generation_stopped");
    return MembershipDecision{
        Action::kStop, serving,
        fmt::format("this replica holds log_id {:?} through index {} in generation {}, but a "
                    "majority serves log_id {:?} in generation {}, which {}",
                    format_log_id(own.lineage.id), own.log.get_last_index(),
                    own.membership.get_generation(), format_log_id(lineage.id),
                    serving.membership.get_generation(), origin)};
  };
  if (own.is_empty && get_epoch(own.view) == 0) return MembershipDecision{Action::kRewind, serving};
  const LogId own_id = own.lineage.get_stable_id();
  if (lineage.replaces_log(own_id)) {
    // A successor whose report is outdated. A later discovery joins it.
    if (get_epoch(serving.log.view) > get_epoch(own.view)) return std::nullopt;
    const RenewalPoint* point = lineage.find_renewal_point(own_id);
    if (point != nullptr && get_generation(point->view) >= own.membership.get_generation() &&
        !has_unrenewed_writes(own, *point)) {
      if (!serving.membership.supersedes(own.membership)) return std::nullopt;
      return MembershipDecision{Action::kJoinRenewal, serving};
    }
    return stop_member(
        "resumed from older copies, so this replica may have the only copy of acknowledged writes");
  }
  if (own.lineage.replaces_log(lineage.id) &&
      ((own.lineage.is_established && !own.lineage.is_renewed) ||
       now - kOutageTimeout < predecessor_time_)) {
    return std::nullopt;
  }
  if (may_abandon_accepted_loss(own, serving.log))
    return MembershipDecision{Action::kDiscard, serving};
  const bool is_sibling_renewal = lineage.is_renewed && !own.lineage.replaces_log(lineage.id) &&
                                  own.lineage.replaces_log(lineage.get_predecessor_id()) &&
                                  !own.lineage.is_renewed;
  if (is_sibling_renewal)
    return stop_member("resumed from copies of the log that this one replaces");
  const auto voter_count = std::ranges::count_if(own.membership.voters, [&](const Member& voter) {
    return std::ranges::any_of(reports, [&](const MembershipReport& report) {
      return report.log.name == voter.name && report.log.lineage.id == lineage.id;
    });
  });
  if (2 * voter_count < std::ssize(own.membership.voters)) return std::nullopt;
  return stop_member("comes from another format, restore, copy or accept-loss");
}

}  // namespace cidrel
