#pragma once

#include <functional>
#include <memory>

#include "base/peer_order.h"
#include "node/membership_file.h"
#include "protocol/membership/generation_entry.h"
#include "protocol/membership/peer_router.h"
#include "protocol/replica.h"
#include "replica/abandoned_write_saver.h"

namespace cidrel {

// What a member's owner supplies.
struct MemberEnvironment {
  std::string name;
  Membership membership;  // The stored one, or else the best guess.
  Versions supported_versions;
  // Called before the first message under a new Membership. From then on, the owner must exchange
  // messages only with nodes of that generation and those versions.
  std::function<void(const Membership&)> publish_membership;
  // The replicas in the member's file that `membership` lacks.
  std::vector<std::string> unknown_replicas;
  // Returns the address that the member calls. Without it, that is the one in the Membership.
  std::function<std::string(const Member&)> find_address;
};

// Keeps a member in the newest generation that it knows of. It stores the Membership, and builds a
// Replica for each role, which inherits the log. For the ordering thread.
class GenerationManager final : public MembershipFollower {
 public:
  using ReplicaFactory = std::function<std::unique_ptr<Replica>(const ReplicaIdentity&,
                                                                RestoredReplica, ClockReading)>;
  // The references outlive the manager.
  struct Parameters {
    MemberEnvironment member;
    FileSystem& file_system;
    std::string directory;
    WriteAheadLog& wal;
    const StorageClient& execution;
    PeerRouter& router;
    PeerList peer_list;
    ReplicaIdentity identity;  // What the machine knows. The manager supplies the role.
    bool trusts_rebooted_disks = false;
    ReplicaFactory create_replica;
    // See infer_logged_versions(). Only open() calls it.
    std::function<Versions(const RestoredReplica&)> infer_versions;
    AbandonedWriteSaver& saver;
  };

  static Result<std::unique_ptr<GenerationManager>> open(Parameters parameters,
                                                         RestoredReplica restored,
                                                         ClockReading now);

  // The result is valid until the next poll().
  Replica& get_replica() const { return *replica_; }
  const Membership& get_membership() const { return membership_; }
  // While true, the replica must get no message and no command.
  bool is_suspended() const {
    return role_ == MemberRole::kSuspended || needs_rebuild_ || awaits_confirmation_ ||
           is_takeover_paused_ || is_log_replaced_;
  }
  // Whether an announced successor suspends it. It then reports that it has diverged.
  bool is_log_replaced() const { return is_log_replaced_; }
  ReplicaStatus get_status() const;
  void report_metrics(MetricSink& sink) const;
  // After an Error of poll(): the Membership under which the directory may start again, because it
  // was empty and had taken its slot from a guess or an outdated list.
  const std::optional<Membership>& get_correction() const { return correction_; }

  // Polls the replica. An Error is fatal: the member was removed, or lacks a version.
  Result<MonotonicTime> poll(ClockReading now);
  // The next poll() acts on what these two have decided.
  bool handle_announcement(const MembershipReport& report) override;
  void handle_discovery(std::vector<MembershipReport> reports) override;
  bool is_founding() const override { return is_founding_; }
  void limit_founding_versions(const Versions& supported_versions) override;
  ReportedLog describe_log() override;
  // Enters a generation of `accept-loss --voters`, and accepts `plan` in the same step. A refusal
  // changes nothing. Blocks.
  Status force_membership(ClockReading now, const Membership& forced,
                          const std::optional<LossPlan>& plan);
  // Returns the tokens for a seal that makes this member a voter. Blocks.
  Result<EntryTokens> issue_tokens() { return token_files_.issue_tokens(random_); }
  // See the Replica's functions. Each also ends a sole voter's wait for later voters.
  Status confirm_disk(ClockReading now);
  Status accept_loss(ClockReading now, const LossPlan& plan);
  // See Replica::propose_seal(). The leader stays if it is among the new voters.
  Status propose_seal(ClockReading now, Membership next);

 private:
  // It spans several discoveries.
  static constexpr Duration kTakeoverLease = 3s;

  GenerationManager(Parameters parameters, EntryTokenFiles token_files);

  Status record_initial_membership(const RestoredReplica& restored);
  bool may_have_later_voters(const RestoredReplica& restored) const;
  void confirm_initial_membership(MonotonicTime now);
  bool has_unproven_seal() const;  // See ReportedLog.
  void offer_membership(const Membership& membership);
  Status check_forced_membership(const Membership& forced,
                                 const std::optional<LossPlan>& plan) const;
  // Whether the replica has accepted a takeover whose log no majority is known to have joined.
  bool has_unfinished_takeover() const;
  void review_unfinished_takeover(std::span<const MembershipReport> reports);
  const Membership* find_announced_successor() const;
  void store_announced_successor();
  bool is_member_of(const Membership& next) const;
  Error leave_cluster(const Membership& next);
  EntryTokens find_inheritable_tokens(const Membership& next) const;
  void offer_own_knowledge();
  void restart_view_counter_if_high(ClockReading now);
  Status adopt_offer(ClockReading now);
  // Returns false while the replica must not act, because it would drop writes that are not saved.
  bool save_uncommitted_writes(MonotonicTime now);
  void store_membership(MonotonicTime now);
  bool needs_other_sources(MonotonicTime now);
  std::vector<MemberSlot> choose_sources() const;
  void build_replica(RestoredReplica restored, ClockReading now);

  Parameters parameters_;
  EntryTokenFiles token_files_;
  Random random_;
  Membership membership_;
  ReplicaMembershipSelector selector_;
  std::optional<MembershipDecision> offer_;
  EntryTokens inherited_tokens_;  // They are stored before `membership_`.
  bool needs_rewind_ = false;     // The next Replica starts in a lower view.
  MonotonicTime poll_time_;
  uint64_t saved_epoch_ = 0;                        // Of the last save_uncommitted_writes().
  MonotonicTime save_time_ = MonotonicTime::min();  // Of its next attempt.
  MemberRole role_ = MemberRole::kSuspended;
  bool needs_rebuild_ = false;  // `replica_` belongs to an earlier generation.
  // Of the next attempt to store `membership_`. kNever once it is stored.
  MonotonicTime store_time_ = kNever;
  std::string store_error_;
  bool is_founding_ = false;
  Versions founding_versions_ = parameters_.member.supported_versions;  // Every founder has them.
  bool is_stored_ = false;  // Whether the directory has any Membership.
  // The last discovery has found no majority of this generation's voters, and no serving member.
  bool is_isolated_ = false;
  LogPoint unsolicited_seal_;  // The last that was adopted because of that.
  // The directory was empty, and the replica has not been ready since.
  bool is_provisional_ = false;
  MonotonicTime readiness_check_time_;
  MonotonicTime view_check_time_;
  std::optional<Membership> correction_;
  bool awaits_confirmation_ = false;  // See may_have_later_voters().
  // An unfinished takeover proceeds until this time, which the command or a discovery sets.
  MonotonicTime takeover_deadline_ = MonotonicTime::min();
  bool is_takeover_paused_ = false;
  bool is_log_replaced_ = false;
  bool is_successor_stored_ = false;
  // Since when a previous voter has answered with the replaced log, without serving it.
  MonotonicTime predecessor_time_ = kNever;
  bool prefers_previous_voters_ = true;
  MonotonicTime source_time_;  // When a pending voter last had a source.
  std::unique_ptr<Replica> replica_;
};

}  // namespace cidrel
