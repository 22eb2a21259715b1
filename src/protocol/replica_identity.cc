// The replica's moves from one log to another.

#include "base/coverage.h"
#include "base/logging.h"
#include "base/replica_names.h"
#include "protocol/replica.h"

namespace cidrel {
namespace {

// Fails unless `pages` continue the replica's log.
Result<std::vector<LogPageEntry>> decode_later_entries(const ReplicaContext& context,
                                                       const std::vector<LogPage>& pages) {
  std::vector<LogPageEntry> entries;
  LogPoint last = context.log.get_point(context.log.get_last_index());
  for (const LogPage& page : pages) {
    const std::optional<std::vector<LogPageEntry>> decoded = page.decode_entries();
    if (!decoded || decoded->empty() || decoded->front().point.key <= last.key ||
        extend_point(last, decoded->front().point.key) != decoded->front().point) {
      return make_error("the plan's entries do not continue index {} of {}; repeat the command",
                        last.index, describe_replica(context.self));
    }
    entries.insert(entries.end(), decoded->begin(), decoded->end());
    last = entries.back().point;
  }
  return entries;
}

}  // namespace

LogId Replica::get_stored_log_id() const {
  const bool is_verified = context_.state != ReplicaState::kDiverged &&
                           !context_.execution.is_discarding() &&
                           get_epoch(context_.get_commit_view()) == get_epoch(context_.get_view());
  return is_verified ? context_.get_log_id() : LogId{};
}

void Replica::update_lineage() {
  if (context_.state == ReplicaState::kDiverged) return;
  lineage_tracker_.update_establishment();
  if (const auto renewed = lineage_tracker_.find_renewed_log()) {
    if (!renewed->conflict.empty()) return stop_on_contradiction(renewed->conflict);
    renew_log_id(renewed->lineage);
    if (renewed->needs_recovery && !recovery_) start_recovery("the disk is an old one");
    return;
  }
  const std::optional<LineageTracker::MajorityLog> majority = lineage_tracker_.find_majority_log();
  const bool is_new = context_.metadata.get().is_newly_formatted();
  // The other founding members may have begun a moment earlier.
  if (is_new && lineage_tracker_.update_bootstrap_id(majority)) {
    needs_heartbeat_round_ = true;
    return;
  }
  if (!majority) return;
  if (!majority->conflict.empty()) {
    CIDREL_PROBE("protocol.foreign_log_stopped");
    return stop_on_contradiction(majority->conflict);
  }
  join_majority_log(*majority);
}

void Replica::join_successor_log(ClockReading now, const LogLineage& lineage, View view) {
  if (learner_ || get_epoch(view) <= get_view_epoch()) return;
  inputs_.now = now;
  CIDREL_PROBE("protocol.discovered_successor_joined");
  join_majority_log({.lineage = lineage, .view = view});
}

void Replica::discard_unestablished_log(ClockReading now) {
  inputs_.now = now;
  if (learner_ || get_lineage().is_established) return;
  if (!recovery_) start_recovery("no majority has accepted the loss, and the previous log serves");
  context_.execution.stage_replacement(/*minimum_index=*/{}, /*sources=*/{});
  if (context_.execution.prepare_discard()) clear_log_and_state();
}

void Replica::stop_on_fork(std::string reason) {
  if (context_.self != kLearnerIndex && !recovery_) start_recovery("the log_id has two histories");
  stop_on_contradiction(std::move(reason));
}

void Replica::join_majority_log(const LineageTracker::MajorityLog& majority) {
  const bool is_new = is_newly_formatted();
  log_event(LogLevel::kInfo, "log_joined", "joining log_id {:?}, which a majority has joined",
            format_log_id(majority.lineage.id));
  const bool is_replaced =
      majority.lineage.replaces_log(context_.metadata.get_lineage().get_stable_id());
  lineage_tracker_.join_log(majority.lineage);
  needs_heartbeat_round_ = true;
  const bool is_later_epoch = get_epoch(majority.view) > get_epoch(context_.get_view());
  // It has voted for nothing in a later epoch. A restart goes on to check that its disk is not old.
  // An empty disk of an unrelated log may have passed that check before a majority served this one,
  // in which another disk of this replica may have voted. So it recovers.
  if (is_later_epoch && is_participating() && is_replaced) return start_view_change(majority.view);
  if (is_later_epoch) context_.metadata.set_view(majority.view);
  if (context_.state != ReplicaState::kRestarting || (registration_ && !is_replaced) || is_new ||
      !is_later_epoch) {
    start_recovery("the disk lacks the log that a majority serves");
  }
}

bool Replica::is_role_durable() const {
  return context_.state == ReplicaState::kNormal &&
         context_.wal.get_durable_sequence() >= role_start_sequence_;
}

void Replica::renew_log_id(const LogLineage& lineage) {
  log_event(LogLevel::kWarning, "log_renewed",
            "log_id {:?} continues as {:?}, after an upgrade or a copy of most data directories",
            format_log_id(context_.get_log_id()), format_log_id(lineage.id));
  lineage_tracker_.join_log(lineage);
  needs_heartbeat_round_ = true;
  // Nothing may commit under the new ID before a view change has set its renewal point.
  if (leader_ || (view_change_ && context_.get_leader() == context_.self)) {
    start_view_change(context_.get_view() + 1);
  } else if (view_change_) {
    view_change_.emplace(context_);
  }
  if (recovery_) start_recovery("the log_id has changed");
}

bool Replica::is_replaced_by(const LossPlan& plan) const {
  const LogId log_id = context_.get_log_id();
  return get_view_epoch() < get_epoch(plan.view) &&
         (log_id == LogId{} || is_newly_formatted() || plan.lineage.replaces_log(log_id));
}

Status Replica::accept_loss(ClockReading now, const LossPlan& plan) {
  if (context_.execution.is_discarding())
    return make_error("{} is discarding its state; try again", describe_replica(context_.self));
  if (context_.self == kLearnerIndex || get_generation(plan.view) != generation_)
    return make_error("this member is not a voter of generation {}", get_generation(plan.view));
  inputs_.now = now;
  const Metadata& metadata = context_.metadata.get();
  const LogId log_id = context_.get_log_id();
  // The replica may have followed a majority that got the command first.
  const bool has_joined = log_id == plan.lineage.id;
  if (has_joined &&
      (metadata.view > plan.view || get_epoch(metadata.last_normal_view) == get_epoch(plan.view))) {
    return {};
  }
  if (context_.state == ReplicaState::kDiverged || !(has_joined || is_replaced_by(plan))) {
    return make_error("{} has log_id {:?} and view {}, which the plan does not replace",
                      describe_replica(context_.self), format_log_id(log_id), metadata.view);
  }
  // The plan may come from a survey in the middle of another accept-loss, or before a disk
  // returned.
  if (!has_joined && lineage_tracker_.can_log_serve()) {
    return make_error("{} is connected to a majority of log_id {:?}, which recovers without a loss",
                      describe_replica(context_.self), format_log_id(log_id));
  }
  // Their tokens would confirm a rollback to the ShutdownRecord, and so revive the replaced log.
  if (find_awaited_shutdown_peers() != 0) return describe_missing_shutdown_peer(context_.self);
  CIDREL_ASSIGN_OR_RETURN(const std::vector<LogPageEntry> later_entries,
                          decode_later_entries(context_, plan.gap_pages));
  log_event(LogLevel::kWarning, "loss_accepted",
            "the operator accepts a loss; new log_id {:?}, new view {}",
            format_log_id(plan.lineage.id), plan.view);
  if (!has_joined) lineage_tracker_.join_log(plan.lineage);
  context_.metadata.merge_incarnations(plan.incarnations);
  // The peers know only the planned incarnation, and would give the next one to a replacement.
  const uint32_t planned_incarnation = plan.incarnations.values[context_.self];
  const bool has_planned_incarnation =
      planned_incarnation >= get_first_incarnation(get_epoch(plan.view)) &&
      context_.metadata.take_planned_incarnation(planned_incarnation);
  if (!has_planned_incarnation && (!is_participating() || metadata.is_resumed_copy() ||
                                   context_.metadata.is_incarnation_superseded())) {
    context_.metadata.take_new_incarnation(get_epoch(plan.view));
  }
  context_.metadata.set_disk_state(DiskState::kConfirmed);
  if (context_.metadata.has_shutdown_record()) {
    context_.metadata.set_view(plan.view);      // No record may have the new LogId without it.
    context_.metadata.clear_shutdown_record();  // The peers replace their tokens with the LogId.
  }
  start_view_change(plan.view);
  if (context_.get_leader() == context_.self) view_change_->start_with_own_log(later_entries);
  return {};
}

}  // namespace cidrel
