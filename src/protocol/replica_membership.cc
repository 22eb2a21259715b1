// The end of a replica's generation, and its role as a learner.

#include "base/coverage.h"
#include "base/logging.h"
#include "base/replica_names.h"
#include "protocol/membership/generation_entry.h"
#include "protocol/membership/membership_change.h"
#include "protocol/membership/peer_router.h"
#include "protocol/replica.h"

namespace cidrel {

Status Replica::propose_seal(ClockReading now, const Membership& current, Membership next) {
  inputs_.now = now;
  if (!leader_) return make_error("{} is not the leader", describe_replica(context_.self));
  const LogLineage& lineage = get_lineage();
  if (lineage.is_renewal_pending()) return make_error("a majority has yet to store the new log_id");
  next.log_ids = lineage.replaced_ids;
  next.log_ids.insert(next.log_ids.begin(), lineage.id);
  name_disks_of_absent_voters(current, context_.metadata.get().incarnations, next);
  return leader_->append_seal(encode_seal(next));
}

std::optional<Membership> Replica::find_committed_seal() {
  ReplicaLog& log = context_.log;
  const LogIndex index = log.get_commit_point();
  if (index == log.get_base_index() || learner_ || context_.state == ReplicaState::kDiverged ||
      !seals_generation(log.get_entry(index).key, context_.get_view())) [[likely]] {
    return std::nullopt;
  }
  // An accepted loss may have abandoned it.
  if (get_epoch(context_.get_commit_view()) < std::max(epoch_, get_epoch(context_.get_view())))
    return std::nullopt;
  return decode_seal(log.get_entry(index).get_payload(), log.get_point(index),
                     context_.get_commit_view());
}

void Replica::record_later_seal(const Membership& membership) {
  if (leader_ || membership.log_ids.empty() || membership.log_ids.front() != get_log_id() ||
      get_epoch(membership.first_view) != get_epoch(context_.get_view())) {
    return;
  }
  // The logs for any later view are sent after that commit.
  context_.proxy_commit.merge({context_.get_view(), membership.seal.index});
}

bool Replica::holds_seal_of(const Membership& membership) const {
  return get_epoch(context_.get_view()) == membership.epoch &&
         holds_seal(membership, get_lineage(), context_.log, context_.get_commit_view());
}

// Such entries would move the replica into a view whose voters it does not know.
bool Replica::is_of_later_generation(View commit_view) const {
  return commit_view > context_.get_view() && get_generation(commit_view) > generation_;
}

RestoredReplica Replica::release_state() {
  catch_up_.cancel();
  return {.pool = std::move(context_.pool),
          .metadata = context_.metadata.get(),
          .commit_view = context_.get_commit_view(),
          .lineage = get_lineage(),
          .view_history = context_.metadata.get_view_history(),
          .shutdown_record = context_.metadata.get_shutdown_record(),
          .gap_suffix = std::move(context_.gap_suffix).release_entries(),
          .open_log = std::make_unique<ReplicaLog>(std::move(context_.log))};
}

void Replica::inherit_measurements(const Replica& predecessor) {
  context_.counters = predecessor.context_.counters;
  context_.clock = predecessor.context_.clock;
  inputs_.last_policy = predecessor.inputs_.last_policy;
  inputs_.last_policy.designated_quorum = 0;
}

bool Replica::handle_learner_message(PeerId source, const Message& message) {
  if (const auto* request = std::get_if<LearnerRequest>(&message)) {
    answer_learner(source, *request);
    return true;
  }
  const auto* reply = std::get_if<LearnerReply>(&message);
  if (reply && learner_ && source.value < context_.quorums.get_replica_count())
    learner_->handle_reply(source.value, *reply);
  return reply != nullptr || context_.self == kLearnerIndex;
}

void Replica::answer_learner(PeerId learner, const LearnerRequest& request) {
  const LogLineage& lineage = get_lineage();
  if (get_stored_log_id() == LogId{} || is_newly_formatted() || lineage.is_renewal_pending())
    return;
  // An empty disk may have the ID that `cidrel format` drew.
  if (context_.state != ReplicaState::kNormal && context_.log.get_last_index() == LogIndex{})
    return;
  // A voter in a minority stays normal, but its log says nothing about the cluster's progress.
  const bool has_leader = context_.state == ReplicaState::kNormal && !leadership_.suspects_leader();
  context_.outbox.send(learner,
                       LearnerReply{.request = request,
                                    .is_normal = has_leader,
                                    .is_leading = leader_.has_value(),
                                    .lineage = lineage,
                                    .commit_view = context_.get_commit_view(),
                                    .checkpoint_index = compactor_.get_checkpoint_index(),
                                    .stored_index = context_.log.get_stored_index(),
                                    .commit_position = context_.execution.get_commit_position()});
}

void Replica::handle_comparison_message(PeerId source, const Message& message) {
  if (const auto* reply = std::get_if<DigestReply>(&message)) {
    if (learner_ && source.value < context_.quorums.get_replica_count() && !has_abandoned_entries())
      divergence_detector_.compare_peer_digest(source.value, reply->digest);
  } else if (!is_unrouted_member(source) || context_.self == kLearnerIndex) {
    return;
  } else if (const auto* request = std::get_if<DigestRequest>(&message)) {
    if (context_.state != ReplicaState::kNormal) return;
    context_.outbox.send(
        source, DigestReply{divergence_detector_.choose_heartbeat_digest(request->sequence)});
  } else if (const auto* commit = std::get_if<LearnerCommit>(&message)) {
    commit_witnesses_.record_learner_commit(source.value - kFirstUnroutedPeer, *commit);
    if (leader_) return commit_witnesses_.compare_learner_commits();
    context_.proxy_commit.merge({commit->view, commit->point.index});
  }
}

void Replica::report_to_voters() {
  if (context_.now.monotonic < next_report_time_) return;
  next_report_time_ = context_.now.monotonic + kIdleHeartbeatInterval;
  report_learner_commit(context_);
  if (learner_)
    context_.outbox.multicast(context_.peers.get_all(), DigestRequest{++digest_request_count_});
}

void Replica::tick_learner() {
  const MonotonicTime now = context_.now.monotonic;
  next_tick_time_ = now + kIdleHeartbeatInterval;
  report_to_voters();
  if (!learner_) return;  // It has diverged.
  if (auto reason = divergence_detector_.find_divergence())
    return stop_on_contradiction(*std::move(reason));
  next_tick_time_ = learner_->tick(executor_.get_final_index());
  compactor_.update(executor_.get_final_index());
  context_.admission.update(now,
                            compactor_.get_checkpoint_index() >= context_.log.get_commit_point());
  if (const std::optional<LearnerReply> successor = learner_->take_successor_log())
    return follow_log(*successor);
  if (const std::optional<LogId> served = learner_->find_unrelated_served_log()) {
    return stop_on_contradiction(fmt::format(
        "a majority of the voters serves log_id {:?}, which does not continue this learner's "
        "log_id {:?}, so it may have the only copy of acknowledged writes",
        format_log_id(*served), format_log_id(get_log_id())));
  }
  // Without the leader's keys, a learner cannot tell which entries an accepted loss has kept.
  if (has_abandoned_entries()) {
    learner_->reset_progress();
    if (!has_learner_discarded_) {
      discard_abandoned_state();
      has_learner_discarded_ = context_.execution.is_discarding();
      return;
    }
    // Whatever it fetches from now on is of the new log, even a checkpoint with an earlier view.
    context_.raise_commit_view(context_.get_view());
    context_.metadata.install_learner_view();
    context_.metadata.persist();
  }
  adopt_trimmed_prefixes();
}

bool Replica::has_abandoned_entries() const {
  return get_epoch(context_.get_commit_view()) < get_epoch(context_.get_view());
}

void Replica::follow_log(const LearnerReply& source) {
  const uint64_t epoch = get_epoch(source.commit_view);
  const RenewalPoint* point = source.lineage.find_renewal_point(get_lineage().get_stable_id());
  if (point != nullptr && epoch == get_epoch(context_.get_commit_view()) &&
      point->index < context_.log.get_commit_point()) {
    return stop_on_contradiction(fmt::format(
        "the voters resumed from older copies at index {}, but this learner has committed index "
        "{}, so it may have the only copy of acknowledged writes",
        point->index, context_.log.get_commit_point()));
  }
  log_event(LogLevel::kInfo, "log_joined", "following log_id {:?} as a learner",
            format_log_id(source.lineage.id));
  catch_up_.cancel();
  learner_->reset_progress();
  has_learner_discarded_ = false;
  lineage_tracker_.join_log(source.lineage);
  context_.metadata.set_view(std::max(context_.get_view(), make_first_view(epoch, generation_)));
  context_.metadata.persist();
  next_tick_time_ = context_.now.monotonic;
}

}  // namespace cidrel
