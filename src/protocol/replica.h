#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/metrics.h"
#include "base/result.h"
#include "protocol/commit/follower.h"
#include "protocol/commit/leader.h"
#include "protocol/commit/log_compactor.h"
#include "protocol/commit/loopback_sender.h"
#include "protocol/election/leadership_policy.h"
#include "protocol/election/view_change.h"
#include "protocol/membership/learner.h"
#include "protocol/membership/replica_membership_selector.h"
#include "protocol/recovery/commit_witnesses.h"
#include "protocol/recovery/disk_marks.h"
#include "protocol/recovery/divergence_detector.h"
#include "protocol/recovery/id_loss_survey.h"
#include "protocol/recovery/lineage_tracker.h"
#include "protocol/recovery/loss_acceptance.h"
#include "protocol/recovery/recovery.h"
#include "protocol/recovery/registration.h"
#include "protocol/sync/catch_up.h"
#include "protocol/sync/gap_voter.h"
#include "protocol/tracker/lag_tracker.h"
#include "protocol/types/membership.h"

namespace cidrel {

class ZoneRelay;

// One replica of the protocol: a deterministic state machine with no system call, thread or clock.
// It routes messages to its current role, and moves between the roles:
//
//   restarting ----------> follower <--> view change <--> leader
//        +-> registration ---^
//        +-> recovery -------^
//
// It lasts for one generation at most. With kLearnerIndex, its only role is the learner.
class Replica {
 public:
  Replica(const ReplicaIdentity& identity, const ProtocolOptions& options, RestoredReplica restored,
          MessageSender& sender, WriteAheadLog& wal, LogPageSource& page_source,
          StorageClient& execution, ClockReading now);
  ~Replica();

  void handle_message(ClockReading now, PeerId source, ByteView message);
  // Call after each group of messages, after each completion of a write or a task, and at the
  // returned time. Afterwards the owner starts the write-ahead log's writes and sends the messages.
  MonotonicTime poll(ClockReading now);

  bool is_leading() const { return leader_.has_value(); }
  // Whether it has recently acted as a zone relay.
  bool is_relaying() const;
  bool is_leading_without_deadlines() const {
    return leader_ && !leader_->get_policy().uses_deadlines;
  }
  bool is_passive() const { return follower_ && follower_->is_passive(); }
  bool is_participating() const;
  // Whether the replica acts from this directory, which has the flag of an unconfirmed disk if it
  // needs one. Until then, a restart of the process must still count as a reboot.
  bool has_resumed_directory() const;
  bool is_recovering() const { return recovery_.has_value(); }
  bool is_newly_formatted() const { return context_.metadata.get().is_newly_formatted(); }
  // Whether its log is among those that reach the commit point, so that it may have to lead next.
  bool is_in_committing_majority() const;
  ReplicaStatus get_status() const;
  void report_metrics(MetricSink& sink) const;
  const ReplicaLog& get_log() const { return context_.log; }
  const GapSuffix& get_gap_suffix() const { return context_.gap_suffix; }
  // Call it once the abandoned entries of the GapSuffix are saved, and before the next poll().
  void clear_gap_suffix() { context_.gap_suffix.clear(); }
  LogId get_log_id() const { return context_.get_log_id(); }
  const LogLineage& get_lineage() const { return context_.metadata.get_lineage(); }
  // The log that the committed entries are known to belong to, or 0. Only nodes of that log may
  // copy the checkpoint or the history.
  LogId get_stored_log_id() const;

  // Makes the leader start a view change to `successor`, or to a follower of its choice.
  Status transfer_leadership(ClockReading now, std::optional<ReplicaIndex> successor);
  // A LogHashSource for this replica.
  Result<Hash128> get_log_hash(LogIndex index) const;
  // Joins the new log that plan_loss_acceptance has chosen.
  Status accept_loss(ClockReading now, const LossPlan& plan);
  bool is_replaced_by(const LossPlan& plan) const;
  // Takes the operator's word that the disk was not rolled back. It is idempotent, and durable once
  // ReplicaStatus::disk_state is kConfirmed. Fails for a disk that is incomplete, new or a copy.
  Status confirm_disk(ClockReading now);
  // Takes the operator's word that the disk will not return to its ShutdownRecord, whose peers
  // still have their tokens. Fails until enough other peers have answered.
  Status drop_shutdown_record();
  ArchiveRequest poll_archive_request() {
    return context_.self == kLearnerIndex ? ArchiveRequest::kNone
                                          : commit_witnesses_.poll_archive_request();
  }
  // A proxy has `membership`, of a later generation, so its seal was committed.
  void record_later_seal(const Membership& membership);
  void set_archive_evidence(const ArchiveEvidence& evidence) {
    commit_witnesses_.set_archive_evidence(evidence);
  }
  // Call it before the first message. The replica then takes no part until every peer has reported
  // its id_loss_count. The survey ends once this replica has the highest count.
  void start_id_loss_survey() { id_loss_survey_.emplace(context_.peers.get_all()); }
  bool has_id_loss_survey() const {
    return id_loss_survey_ &&
           (!id_loss_survey_->is_complete() ||
            id_loss_survey_->get_highest_count() > context_.execution.get_id_loss_count());
  }
  // Appends what a restart should know. Only the closing of the write-ahead log may follow.
  void prepare_shutdown();
  // While the replica waits for a recovery: appends the entries through `readable_index` that its
  // log lacks. It writes no sync marker while that would hide later fragments from a restart.
  void extend_incomplete_log(const LogFragments& fragments, LogIndex readable_index);

  // Makes the leader append the seal that begins `next`. A view change may drop it.
  Status propose_seal(ClockReading now, const Membership& current, Membership next);
  // Returns the next generation once its seal has committed. The replica then does nothing more.
  std::optional<Membership> find_committed_seal();
  bool holds_seal_of(const Membership& membership) const;
  // The result refers to this replica and to `membership`.
  LocalMember describe_member(const Membership& membership) const;
  // Whether it leads or follows with a majority, or is a learner that is current.
  bool is_log_serving() const;
  // What a voter knows by itself about the generations after its own, in place of their tokens.
  struct EntryEvidence {
    bool is_disk_continuous = false;  // No other disk has voted for it there.
    bool is_confirmed = false;        // Nor has this one, before a rollback.
    uint64_t incarnation = 0;
  };
  EntryEvidence get_entry_evidence() const;
  // The committed entries of a log that an accepted loss has replaced.
  struct AbandonedState {
    MonotonicTime time;
    View commit_view;
    const ReplicaLog& log;
    LogIndex final_index;                // The history lacks the writes of later entries.
    std::optional<ReplicaIndex> source;  // The peer that has executed most of the new log.
  };
  // The replica discards such a state only when `guard` returns true.
  void set_discard_guard(std::function<bool(const AbandonedState&)> guard) {
    discard_guard_ = std::move(guard);
  }
  // Leaves the log for `lineage`, which has replaced it in the epoch of `view`.
  void join_successor_log(ClockReading now, const LogLineage& lineage, View view);
  // Empties a replica whose accepted loss no majority has joined. Call it until the log is empty.
  void discard_unestablished_log(ClockReading now);
  // Stops taking part, and keeps the disk, which may hold the last copy of some writes.
  void stop_on_contradiction(std::string reason);
  // Also marks a voter's disk incomplete, so that a restart does not resume under the same LogId.
  void stop_on_fork(std::string reason);
  bool has_learner_source() const { return learner_ && learner_->has_source(); }
  uint64_t get_view_epoch() const { return get_epoch(context_.get_view()); }
  // Returns what the next Replica starts from, whose pool must outlive this one. Only
  // inherit_measurements() and destruction may follow.
  RestoredReplica release_state();
  void inherit_measurements(const Replica& predecessor);

 private:
  // Returns whether `message` needs no further handling.
  bool handle_learner_message(PeerId source, const Message& message);
  void answer_learner(PeerId learner, const LearnerRequest& request);
  void tick_learner();
  void report_to_voters();
  // For the messages that let learners and voters check each other's log and state.
  void handle_comparison_message(PeerId source, const Message& message);
  bool has_abandoned_entries() const;
  void follow_log(const LearnerReply& source);
  bool is_of_later_generation(View commit_view) const;

  // Messages from proxies and zone relays. `source` is empty if a follower has relayed them.
  void handle_from_proxy(std::optional<PeerId> source, const Submit& submit);
  void handle_from_proxy(std::optional<PeerId> source, const Probe& probe);
  void record_proxy_message(std::optional<PeerId> source, const ProxyHeader& header);
  void record_waiting_batch();

  void handle_from_replica(ReplicaIndex source, const Heartbeat& heartbeat);
  void apply_heartbeat(ReplicaIndex source, const Heartbeat& heartbeat);
  void handle_from_replica(ReplicaIndex source, const Sync& sync);
  void handle_from_replica(ReplicaIndex source, const SyncAck& ack);
  void handle_from_replica(ReplicaIndex source, const Restamp& restamp);
  void handle_from_replica(ReplicaIndex source, const KeyRequest& request);
  void handle_from_replica(ReplicaIndex source, const PayloadRequest& request);
  void handle_from_replica(ReplicaIndex source, const PayloadReply& reply);
  void handle_from_replica(ReplicaIndex source, const ForwardedBatch& forwarded);
  void handle_from_replica(ReplicaIndex source, const GroupResults& results);
  void handle_from_replica(ReplicaIndex source, const SupplyRequest& request);
  void handle_from_replica(ReplicaIndex source, const ViewChangeLog& log);
  void handle_from_replica(ReplicaIndex source, const ViewHistory& history);
  void handle_from_replica(ReplicaIndex source, const RecoveryRequest& request);
  void handle_from_replica(ReplicaIndex source, const RecoveryReply& reply);
  void handle_from_replica(ReplicaIndex source, const ShutdownWait& wait);
  void handle_from_replica(ReplicaIndex source, const Relayed& relayed);
  void handle_from_replica(ReplicaIndex source, const ZoneCopy& copy);

  // The work that is due only every few milliseconds, or after a heartbeat.
  void tick();
  void poll_role();
  void poll_zone_relay();
  void deliver_own_messages();
  void send_heartbeats(ReplicaMask destinations, bool needs_answer);
  void detect_own_pause();
  // Whether `heartbeat` echoes one that this process has no memory of sending.
  bool echoes_unsent_heartbeat(const Heartbeat& heartbeat) const;
  void update_buffers();
  void update_leadership();
  void update_lineage();
  void join_majority_log(const LineageTracker::MajorityLog& majority);
  void renew_log_id(const LogLineage& lineage);
  bool is_role_durable() const;
  // Whether its log or its execution is too far behind for a prompt vote or for leading.
  bool is_lagging() const;
  bool is_backlogged_leader() const;

  void end_role(ReplicaState next_state);
  // Whether the check for an old disk has ended. Until then, no record may be appended.
  bool is_disk_classified() const {
    return context_.state != ReplicaState::kRestarting || registration_.has_value();
  }
  void finish_restart();
  void poll_registration();
  void resume_after_restart();
  // Whether unconfirmed disks keep the connected replicas from completing a view change.
  bool would_view_change_stall() const;
  // The peers of the ShutdownRecord, unless one of them is connected.
  ReplicaMask find_awaited_shutdown_peers() const;
  // Sets the fields about the disk, and replaces `reason` during a wait.
  void report_disk_state(ReplicaStatus& status) const;
  void start_leading();
  // Resumes as a follower or in a view change, whichever the metadata says.
  void resume_from_metadata();
  void join_view_if_later(View view);
  void start_view_change(View view);
  void handle_missing_commit();
  void start_recovery(std::string_view reason);
  // Catches up with committed prefixes that are no longer in the log of the replica that knows
  // them.
  void adopt_trimmed_prefixes();
  // False once execution has been blocked for long.
  bool is_executing_committed_entries() const;
  void commit_if_held(LogIndex index, Hash128 hash, View commit_view);
  void adopt_checkpoint(const CheckpointPoint& checkpoint);
  void poll_catch_up();
  void poll_gap();
  // Ends the role, lets `change_log` advance the commit point, and resumes.
  void restart_role(View commit_view, const std::function<void()>& change_log);
  void discard_abandoned_state();
  void clear_log_and_state();
  AbandonedState describe_abandoned_state() const;

  ReplicaInputs inputs_;
  LoopbackSender loopback_;
  ReplicaContext context_;
  LineageTracker lineage_tracker_;
  ProxyTable proxies_;
  LogExecutor executor_;
  LogCompactor compactor_;
  CatchUp catch_up_{context_};
  GapVoter gap_voter_{context_};
  LagTracker lag_tracker_{context_};
  DiskMarks disk_marks_;
  LeadershipPolicy leadership_;
  LeaderTimer& leader_timer_ = leadership_.get_leader_timer();
  DivergenceDetector divergence_detector_;
  CommitWitnesses commit_witnesses_{context_};
  IncarnationRecorder incarnation_recorder_;
  LogId polled_log_id_;
  const uint32_t generation_;
  const uint64_t epoch_;  // See Membership::epoch.

  // At most one role is present.
  std::optional<Leader> leader_;
  std::optional<Follower> follower_;
  std::optional<ViewChange> view_change_;
  std::optional<Recovery> recovery_;
  std::optional<Learner> learner_;
  std::optional<Registration> registration_;  // The state is still kRestarting.
  std::unique_ptr<ZoneRelay> zone_relay_;     // From a leader's or follower's first relayed batch.
  uint64_t zone_relay_count_ = 0;
  bool has_learner_discarded_ = false;  // Since it last joined a log.
  MonotonicTime next_report_time_;      // Of report_to_voters().
  uint64_t digest_request_count_ = 0;
  bool is_confirmed_by_operator_ = false;
  ReplicaMask bootstrap_peers_ = 0;  // They have answered this process before their first entry.
  uint64_t recovery_count_ = 0;
  WalSequence recovery_end_sequence_;  // A restart before it is durable recovers again.
  WalSequence role_start_sequence_;    // Of a leader or a follower.
  std::string contradiction_;          // Why the state is kDiverged.

  std::optional<IdLossSurvey> id_loss_survey_;
  std::function<bool(const AbandonedState&)> discard_guard_;
  bool awaits_discard_guard_ = false;

  ByteView current_message_;  // The encoded message being handled, for relaying.
  MonotonicTime next_tick_time_;
  MonotonicTime scheduled_tick_time_;
  MonotonicTime resume_time_ = MonotonicTime::min();  // The end of the process's last long pause.
  MonotonicTime last_heartbeat_time_;
  MonotonicTime last_send_time_ = inputs_.now.monotonic;  // Of any heartbeat.
  // The heartbeats before and after the last long interval without one.
  std::pair<MonotonicTime, MonotonicTime> silent_interval_;
  bool needs_heartbeat_round_ = true;
  ReplicaMask heartbeat_requesters_ = 0;
  MonotonicTime busy_until_;
};

}  // namespace cidrel
