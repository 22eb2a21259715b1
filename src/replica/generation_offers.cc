// How GenerationManager takes a Membership from another node or from the operator.

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"
#include "disk/file_util.h"
#include "protocol/membership/membership_relation.h"
#include "replica/generation_manager.h"

namespace cidrel {

ReportedLog GenerationManager::describe_log() {
  const LocalMember own = replica_->describe_member(membership_);
  // A new log serves a moment before its Membership has its epoch.
  ReportedLog log{.view = own.view,
                  .is_serving = !is_suspended() && membership_.epoch >= get_epoch(own.view) &&
                                replica_->is_log_serving()};
  is_isolated_ &= !log.is_serving;
  log.has_unproven_seal = has_unproven_seal();
  log.has_served_recently = selector_.record_service(poll_time_, log.is_serving) &&
                            membership_.find_voter_index(parameters_.member.name);
  // An empty disk may have the ID that `cidrel format` drew.
  if (!own.is_blank() || !own.lineage.replaced_ids.empty() || log.is_serving)
    log.lineage = own.lineage;
  return log;
}

bool GenerationManager::has_unproven_seal() const {
  return membership_.seal == unsolicited_seal_ &&
         replica_->get_log().get_commit_point() < unsolicited_seal_.index;
}

bool GenerationManager::handle_announcement(const MembershipReport& report) {
  if (report.is_from_proxy) {
    replica_->record_later_seal(report.membership);
    return true;
  }
  const LocalMember own = replica_->describe_member(membership_);
  if (!ReplicaMembershipSelector::accepts_announcement(own, report)) {
    std::vector<Member> known_members = membership_.list_members();
    if (parameters_.member.find_address) {
      for (Member& member : known_members) member.address = parameters_.member.find_address(member);
    }
    selector_.record_announcement(own, report.membership, known_members);
    return false;
  }
  // Only the seal itself tells a clone's generation from one of this log. The gate asks the member
  // at this node's address for the sender, and a discovery shows whether any such member is left.
  const LogPoint& seal = report.membership.seal;
  const bool lacks_seal =
      seal.index > own.log.get_last_index() ||
      (seal.index > own.log.get_commit_point() && own.log.get_point(seal.index) != seal);
  if (report.is_unsolicited && lacks_seal && !own.is_empty) {
    if (!is_isolated_ || (!is_suspended() && replica_->is_log_serving())) return true;
    unsolicited_seal_ = seal;
  }
  offer_membership(report.membership);
  return true;
}

void GenerationManager::handle_discovery(std::vector<MembershipReport> reports) {
  // Any majority of this generation's voters has a committed seal. A serving voter asks only its
  // silent members, but then its own report serves.
  const auto is_in_generation = [&](const MembershipReport& report) {
    return report.membership.is_same_generation(membership_);
  };
  const auto voter_count = std::ranges::count_if(reports, [&](const MembershipReport& report) {
    return is_in_generation(report) &&
           (lacks_reported_log(report) || membership_.find_voter_index(report.log.name));
  });
  is_isolated_ = (2 * voter_count < std::ssize(membership_.voters) || reports.size() <= 1) &&
                 std::ranges::none_of(reports, [&](const MembershipReport& report) {
                   return is_in_generation(report) && report.log.is_serving;
                 });
  if (has_unfinished_takeover()) review_unfinished_takeover(reports);
  // The replica is between two logs, or the next poll() changes its Membership anyway.
  if (parameters_.execution.is_discarding() || offer_) return;
  LocalMember own = replica_->describe_member(membership_);
  own.has_unproven_seal = has_unproven_seal();
  offer_ = selector_.evaluate_discovery(poll_time_, own, reports);
  store_announced_successor();
  const View next_view = make_first_view(membership_.epoch, membership_.get_generation() + 1);
  // Its number shows that the member knew no generation after this one. It is undone only once
  // this log serves.
  const auto is_unfinished_takeover = [&](const MembershipReport& report) {
    return is_provisional(report.membership) && report.membership.first_view == next_view &&
           !(report.log.lineage.is_established && get_epoch(report.log.view) > membership_.epoch);
  };
  // A member with an empty disk, or without its file, has its Membership from this voter. Release
  // 0.4.0 reports no log that would show this.
  const auto vouches_for_generation = [&](const Member& learner) {
    return std::ranges::any_of(reports, [&](const MembershipReport& report) {
      return report.log.name == learner.name && report.log.lineage.id != LogId{} &&
             (is_in_generation(report) || is_unfinished_takeover(report));
    });
  };
  const auto has_later_view = [&](const MembershipReport& report) {
    return report.log.view >= next_view && !is_unfinished_takeover(report);
  };
  // Any one learner and this voter are a majority of three, whose change the others may have
  // missed.
  if (!offer_ && parameters_.member.unknown_replicas.empty() && !membership_.learners.empty() &&
      std::ranges::all_of(membership_.learners, vouches_for_generation) &&
      std::ranges::none_of(reports, has_later_view))
    awaits_confirmation_ = false;
}

const Membership* GenerationManager::find_announced_successor() const {
  return selector_.find_announced_successor(replica_->describe_member(membership_));
}

// Otherwise a restarted voter would serve its replaced log until the next announcement. The next
// discovery repeats a failed step.
void GenerationManager::store_announced_successor() {
  const Membership* successor = find_announced_successor();
  if (std::exchange(is_log_replaced_, successor != nullptr) != is_log_replaced_) {
    if (is_log_replaced_) {
      log_event(LogLevel::kError, "diverged", "{}", get_status().reason);
    } else {
      log_event(LogLevel::kInfo, "suspension_ended",
                "the members that could have replaced the log answer again");
    }
  }
  if (is_successor_stored_ == is_log_replaced_) return;
  FileSystem& file_system = parameters_.file_system;
  const std::string& directory = parameters_.directory;
  if (successor != nullptr) {
    is_successor_stored_ =
        write_membership(file_system, directory, *successor, kSuccessorFileName).is_ok();
  } else if (store_time_ == kNever && replica_->get_status().state != ReplicaState::kDiverged) {
    const Status status = file_system.remove_file(join_path(directory, kSuccessorFileName));
    is_successor_stored_ = !status && status.get_error().error_number != ENOENT;
  }
}

bool GenerationManager::has_unfinished_takeover() const {
  return replica_->get_view_epoch() > membership_.epoch && is_provisional(membership_) &&
         !replica_->get_lineage().is_established && !replica_->is_recovering();
}

// The command may have failed long ago, and the replaced log may have resumed since. So the new
// voters establish their log only after one discovery has found their majority without that log.
void GenerationManager::review_unfinished_takeover(std::span<const MembershipReport> reports) {
  // It outlasts a start of the previous voters, and their view change.
  constexpr Duration kPredecessorTimeout = 10s;
  const LogLineage& lineage = replica_->get_lineage();
  size_t acceptor_count = 0;
  bool is_established = false;
  const MonotonicTime previous_time = std::exchange(predecessor_time_, kNever);
  for (const MembershipReport& report : reports) {
    const ReportedLog& log = report.log;
    if (log.lineage.id == lineage.id ||
        (lacks_reported_log(report) && report.membership.is_same_generation(membership_))) {
      ++acceptor_count;
      is_established |= log.lineage.is_established || report.membership.epoch > membership_.epoch;
    } else if (const Member* member = membership_.find_member(log.name);
               member && std::ranges::count(membership_.previous_voters, member->slot) > 0 &&
               !report.membership.is_same_generation(membership_) && log.lineage.id != LogId{}) {
      predecessor_time_ = std::min(previous_time, poll_time_);
    }
  }
  // The replaced log may have been renewed. A stalled replica reports no log, and one that loads
  // its disk no view.
  const auto may_serve_other_log = [&](const MembershipReport& report) {
    if (!report.membership.is_same_generation(membership_))
      return report.log.is_serving || lacks_reported_log(report);
    const Member* member = membership_.find_member(report.log.name);
    return member != nullptr && report.log.view == View{} &&
           std::ranges::count(membership_.previous_voters, member->slot) > 0;
  };
  if (std::ranges::any_of(reports, may_serve_other_log)) predecessor_time_ = poll_time_;
  const bool awaits_predecessor =
      predecessor_time_ != kNever && poll_time_ < predecessor_time_ + kPredecessorTimeout;
  if (is_established || (2 * acceptor_count > membership_.voters.size() && !awaits_predecessor))
    takeover_deadline_ = poll_time_ + kTakeoverLease;
}

void GenerationManager::offer_membership(const Membership& membership) {
  if (membership.supersedes(offer_ ? offer_->report.membership : membership_))
    offer_ = {MembershipDecision::Action::kAdopt, {membership}};
}

Status GenerationManager::check_forced_membership(const Membership& forced,
                                                  const std::optional<LossPlan>& plan) const {
  const std::string& name = parameters_.member.name;
  const LocalMember own = replica_->describe_member(membership_);
  CIDREL_RETURN_IF_ERROR(
      check_version_support(forced.versions, parameters_.member.supported_versions));
  if (parameters_.execution.is_discarding())
    return make_error("{} is discarding its state; try again", name);
  if (const ReplicaStatus status = replica_->get_status(); status.state == ReplicaState::kDiverged)
    return make_error("{} has diverged: {}", name, status.reason);
  const bool is_related = own.is_empty || own.lineage.id == LogId{} ||
                          std::ranges::any_of(forced.log_ids, [&](LogId id) {
                            return id == own.lineage.id || own.lineage.replaces_log(id);
                          });
  if (!forced.supersedes(membership_) || !is_related || !is_member_of(forced) ||
      (plan && !replica_->is_replaced_by(*plan))) {
    return make_error("{} has log_id {:?} in generation {}, which generation {} does not replace",
                      name, format_log_id(own.lineage.id), membership_.get_generation(),
                      forced.get_generation());
  }
  if (plan && own.disk_state != DiskState::kLearner && !is_suspended() &&
      replica_->is_log_serving()) {
    return make_error("{} is connected to a majority of log_id {:?}, which serves without a loss",
                      name, format_log_id(own.lineage.id));
  }
  return {};
}

Status GenerationManager::force_membership(ClockReading now, const Membership& forced,
                                           const std::optional<LossPlan>& plan) {
  if (!forced.is_same_generation(membership_)) {
    CIDREL_RETURN_IF_ERROR(check_forced_membership(forced, plan));
    CIDREL_RETURN_IF_ERROR(
        write_membership(parameters_.file_system, parameters_.directory, forced));
    offer_ = {MembershipDecision::Action::kAdopt, {forced}};
    CIDREL_RETURN_IF_ERROR(adopt_offer(now));
    store_time_ = kNever;
    is_stored_ = true;
    build_replica(replica_->release_state(), now);
  }
  return plan ? accept_loss(now, *plan) : Status();
}

// Tokens that `next` has merely carried over say nothing about the disk that this voter has now.
EntryTokens GenerationManager::find_inheritable_tokens(const Membership& next) const {
  const std::string& name = parameters_.member.name;
  if (!membership_.find_voter_index(name) || !next.find_voter_index(name) || is_forced(next) ||
      get_epoch(next.first_view) != replica_->get_view_epoch() || awaits_confirmation_) {
    return {};
  }
  const Member& current = *membership_.find_member(name);
  const Member& voter = *next.find_member(name);
  Replica::EntryEvidence evidence = replica_->get_entry_evidence();
  if (role_ == MemberRole::kPendingVoter || needs_rebuild_) {
    const EntryTokens sealed = get_entry_tokens(membership_, current);
    const auto holds_token = [&](uint64_t EntryTokens::* token) {
      return sealed.*token != 0 && (sealed.*token == token_files_.get_tokens().*token ||
                                    sealed.*token == inherited_tokens_.*token);
    };
    evidence = {holds_token(&EntryTokens::disk_id), holds_token(&EntryTokens::boot_id)};
  }
  if (!evidence.is_disk_continuous) return {};
  if (!is_disk_named(membership_, name, evidence.incarnation, next)) {
    // It may have rebooted while the seal was pending. Its registration will void a named original.
    if (evidence.incarnation == 0 ||
        !is_disk_named(membership_, name, evidence.incarnation - 1, next))
      return {};
    evidence.is_confirmed = false;
  }
  // A ShutdownRecord confirms a disk without any leader's log, and an entry revokes no record.
  evidence.is_confirmed &= !token_files_.has_rebooted_with_record();
  CIDREL_PROBE("membership.tokens_inherited");
  const EntryTokens tokens = get_entry_tokens(next, voter);
  return {tokens.disk_id, evidence.is_confirmed ? tokens.boot_id : 0};
}

}  // namespace cidrel
