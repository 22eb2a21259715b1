#include "replica/generation_manager.h"

#include <fmt/ranges.h>

#include "base/coverage.h"
#include "base/logging.h"
#include "protocol/membership/membership_change.h"
#include "protocol/membership/seal_conflict.h"

namespace cidrel {
namespace {

constexpr Duration kStoreRetryInterval = 200ms;
constexpr Duration kSourceTimeout = 1s;
constexpr Duration kReadinessCheckInterval = 100ms;
constexpr Duration kViewCheckInterval = 100ms;
// From this version on, every voter takes over the tokens of a seal that names its disk.
constexpr uint32_t kViewCounterClusterVersion = 3;

// A Replica knows neither that it is suspended nor, while it is a pending voter, the voters.
class MemberMetricSink final : public MetricSink {
 public:
  MemberMetricSink(MetricSink& sink, const GenerationManager& manager)
      : sink_(sink), manager_(manager) {}

  void add_gauge(const MetricName& name, double value) override {
    const bool is_role = name.name == "replica_is_normal" || name.name == "replica_is_leader" ||
                         name.name == "replica_can_replace_leader";
    if (is_role && manager_.is_suspended()) value = 0;
    if (name.name == "replica_is_diverged" && manager_.is_log_replaced()) value = 1;
    if (name.name == "configured_replicas") value = manager_.get_membership().get_voter_count();
    sink_.add_gauge(name, value);
  }
  void add_counter(const MetricName& name, uint64_t value) override {
    sink_.add_counter(name, value);
  }
  void add_histogram(const MetricName& name, const Histogram& histogram) override {
    sink_.add_histogram(name, histogram);
  }
  void add_duration_counter(const MetricName& name, Duration value) override {
    sink_.add_duration_counter(name, value);
  }

 private:
  MetricSink& sink_;
  const GenerationManager& manager_;
};

}  // namespace

GenerationManager::GenerationManager(Parameters parameters, EntryTokenFiles token_files)
    : parameters_(std::move(parameters)),
      token_files_(std::move(token_files)),
      random_(parameters_.identity.boot_nonce),
      membership_(parameters_.member.membership) {}

Result<std::unique_ptr<GenerationManager>> GenerationManager::open(Parameters parameters,
                                                                   RestoredReplica restored,
                                                                   ClockReading now) {
  FileSystem& file_system = parameters.file_system;
  const ReplicaIdentity& identity = parameters.identity;
  const bool is_disk_intact = restored.metadata.is_complete() &&
                              !restored.metadata.is_resumed_copy() &&
                              identity.disk_trust == DiskTrust::kOriginal;
  CIDREL_ASSIGN_OR_RETURN(EntryTokenFiles token_files,
                          EntryTokenFiles::open(file_system, parameters.directory, is_disk_intact,
                                                !identity.lacks_high_water_mark));
  if (identity.lacks_high_water_mark && restored.shutdown_record.named_peers != 0)
    CIDREL_RETURN_IF_ERROR(token_files.store_reboot_with_record());
  std::unique_ptr<GenerationManager> manager(
      new GenerationManager(std::move(parameters), std::move(token_files)));
  manager->unsolicited_seal_ = read_unproven_seal(file_system, manager->parameters_.directory);
  manager->is_founding_ = restored.metadata.is_newly_formatted();
  CIDREL_RETURN_IF_ERROR(manager->record_initial_membership(restored));
  // A Membership that a peer has supplied may make the member a learner, which drops those entries.
  if (const Membership& membership = manager->membership_;
      membership.epoch > get_epoch(restored.metadata.view) &&
      !membership.find_voter_index(manager->parameters_.member.name)) {
    restored.open_log =
        std::make_unique<ReplicaLog>(manager->parameters_.wal, std::exchange(restored.log, {}));
    CIDREL_RETURN_IF_ERROR(
        manager->parameters_.saver.save_uncommitted_writes(*restored.open_log, membership.epoch));
  }
  const bool is_complete = restored.metadata.is_complete();
  manager->awaits_confirmation_ = manager->may_have_later_voters(restored);
  manager->poll_time_ = now.monotonic;
  manager->build_replica(std::move(restored), now);
  manager->is_takeover_paused_ = manager->has_unfinished_takeover();
  CIDREL_ASSIGN_OR_RETURN(
      std::optional<Membership> successor,
      read_membership(file_system, manager->parameters_.directory, kSuccessorFileName));
  if (successor) {
    manager->selector_.restore_announced_successor(*std::move(successor));
    manager->is_successor_stored_ = true;
    manager->is_log_replaced_ = manager->find_announced_successor() != nullptr;
  }
  // Without it, the member issues no tokens.
  std::ignore = reserve_membership_space(file_system, manager->parameters_.directory);
  manager->is_provisional_ =
      !is_complete && manager->replica_->get_log().get_last_index() == LogIndex{};
  return manager;
}

Status GenerationManager::record_initial_membership(const RestoredReplica& restored) {
  CIDREL_ASSIGN_OR_RETURN(const std::optional<Membership> stored,
                          read_membership(parameters_.file_system, parameters_.directory));
  is_stored_ = stored.has_value();
  if (membership_.get_generation() > 0) {
    if (stored && stored->is_same_generation(membership_)) return {};
    is_stored_ = true;
    return write_membership(parameters_.file_system, parameters_.directory, membership_);
  }
  if (stored || is_founding_ || get_generation(restored.metadata.view) > 0) return {};
  if (membership_.versions == Versions()) {
    const Versions logged = parameters_.infer_versions(restored);
    // Then it remains a guess. Only a stored or announced version may stop a binary.
    if (logged == Versions() || !parameters_.member.supported_versions.includes(logged)) return {};
    membership_.versions = logged;
    parameters_.member.publish_membership(membership_);
  }
  store_time_ = MonotonicTime::min();
  return {};
}

// No peer vouches for a sole voter's disk. If that disk may be an old one, the file's further
// replicas, or two of its learners, may be the voters of a generation that it has forgotten.
bool GenerationManager::may_have_later_voters(const RestoredReplica& restored) const {
  const ReplicaIdentity& identity = parameters_.identity;
  if (membership_.get_voter_count() != 1 ||
      !membership_.find_voter_index(parameters_.member.name) || !restored.metadata.is_complete()) {
    return false;
  }
  const bool is_rebooted = identity.disk_trust == DiskTrust::kOriginal &&
                           identity.lacks_high_water_mark && !parameters_.trusts_rebooted_disks;
  return (is_rebooted || identity.disk_trust == DiskTrust::kCopied) &&
         (!parameters_.member.unknown_replicas.empty() || membership_.learners.size() >= 2);
}

// A ready replica has a serving majority of its generation, so that is no wrong guess.
void GenerationManager::confirm_initial_membership(MonotonicTime now) {
  readiness_check_time_ = now + kReadinessCheckInterval;
  const ReplicaStatus status = replica_->get_status();
  if ((status.state != ReplicaState::kNormal && status.state != ReplicaState::kLearning) ||
      !status.reason.empty()) {
    return;
  }
  is_provisional_ = false;
  if (!is_stored_) store_time_ = std::min(store_time_, now);
  readiness_check_time_ = kNever;
}

Status GenerationManager::confirm_disk(ClockReading now) {
  if (!awaits_confirmation_ || parameters_.identity.disk_trust == DiskTrust::kCopied)
    return replica_->confirm_disk(now);
  awaits_confirmation_ = false;
  log_event(LogLevel::kWarning, "disk_confirmed",
            "the operator confirms that the disk was not rolled back");
  return {};
}

Status GenerationManager::accept_loss(ClockReading now, const LossPlan& plan) {
  CIDREL_RETURN_IF_ERROR(replica_->accept_loss(now, plan));
  awaits_confirmation_ = is_takeover_paused_ = false;
  takeover_deadline_ = now.monotonic + kTakeoverLease;
  return {};
}

void GenerationManager::report_metrics(MetricSink& sink) const {
  MemberMetricSink member_sink(sink, *this);
  replica_->report_metrics(member_sink);
}

ReplicaStatus GenerationManager::get_status() const {
  ReplicaStatus status = replica_->get_status();
  // Each failed accept-loss raises the epoch of its source, but commits nothing. The next one must
  // rank that log in the last epoch that has served, where other logs may have grown.
  if (status.lineage.id != LogId{} && !status.lineage.is_established) {
    const View entry_view = replica_->get_log().get_point(status.commit_point).key.view;
    const uint64_t served_epoch = std::max(membership_.epoch, get_epoch(entry_view));
    status.last_normal_view =
        std::min(status.last_normal_view, View{make_first_view(served_epoch + 1, 0).value - 1});
  }
  if (const Membership* successor = is_log_replaced_ ? find_announced_successor() : nullptr) {
    status.state = ReplicaState::kDiverged;
    status.is_leader = false;
    status.reason = fmt::format(
        "{} announce that accept-loss has replaced log_id {:?}, and this replica reaches none of "
        "them. Put their present addresses into its file, and restart it. If they are a clone or "
        "lost for good, stop them, delete {} in the data directory, and restart it",
        fmt::join(list_member_names(successor->voters), ", "), format_log_id(status.lineage.id),
        kSuccessorFileName);
  } else if (awaits_confirmation_) {
    const bool is_copy = parameters_.identity.disk_trust == DiskTrust::kCopied;
    if (!is_copy) {
      status.disk_state = DiskState::kUnregistered;
      status.unconfirmed_replicas = get_mask(0);
      status.awaits_disk_confirmation = true;
    }
    status.reason = fmt::format(
        "this disk {}, and its only voter is {}, but the file also lists {}, which may have become "
        "voters since; start those. If they never voted, delete their tables and restart{}. If "
        "they are lost, see `cidrel accept-loss`",
        is_copy ? "is a copy" : "has rebooted", parameters_.member.name,
        fmt::join(parameters_.member.unknown_replicas, ", "),
        is_copy ? "" : ", or run `cidrel confirm-disk`");
    if (parameters_.member.unknown_replicas.empty()) {
      status.reason = fmt::format(
          "this disk {}, and its only voter is {}, but the learners {} may have become voters "
          "since; start all of them, with their copies of the log. {}",
          is_copy ? "is a copy" : "has rebooted", parameters_.member.name,
          fmt::join(list_member_names(membership_.learners), ", "),
          is_copy ? "If one is lost, see `cidrel accept-loss`"
                  : "If the disk was not rolled back, `cidrel confirm-disk` resumes without them");
    }
  } else if (is_takeover_paused_) {
    if (status.state == ReplicaState::kDiverged) return status;
    status.reason =
        "its accept-loss --voters is unfinished. It goes on once a majority of the new voters "
        "answers, and is undone if the replaced log serves";
  } else if (is_suspended()) {
    status.state = ReplicaState::kLearning;
    status.is_leader = false;
    // They have the indexes of another generation.
    status.unconfirmed_replicas = status.awaited_shutdown_peers = 0;
    status.reason = needs_rebuild_ ? store_error_
                                   : fmt::format(
                                         "the list of members of generation {} is not on "
                                         "this disk; another member must supply it",
                                         get_generation(status.view));
  } else if (role_ == MemberRole::kPendingVoter && status.state == ReplicaState::kLearning) {
    status.reason = fmt::format("it votes in generation {} once it has fetched index {}",
                                membership_.get_generation(), membership_.seal.index);
  }
  return status;
}

Result<MonotonicTime> GenerationManager::poll(ClockReading now) {
  poll_time_ = now.monotonic;
  is_takeover_paused_ = has_unfinished_takeover() && now.monotonic >= takeover_deadline_;
  if (is_log_replaced_) [[unlikely]]
    is_log_replaced_ = find_announced_successor() != nullptr;
  if (!save_uncommitted_writes(now.monotonic)) [[unlikely]]
    return save_time_;
  MonotonicTime wake_time = kNever;
  if (!is_suspended()) {
    if (now.monotonic >= view_check_time_) [[unlikely]]
      restart_view_counter_if_high(now);
    wake_time = replica_->poll(now);
    offer_own_knowledge();
    if (now.monotonic >= readiness_check_time_) [[unlikely]]
      confirm_initial_membership(now.monotonic);
  }
  if (!offer_ && store_time_ == kNever && role_ != MemberRole::kPendingVoter) [[likely]]
    return wake_time;
  // No record may be appended meanwhile; see Replica::poll().
  if (parameters_.execution.is_discarding()) return wake_time;
  if (replica_->get_status().state == ReplicaState::kDiverged) {
    offer_.reset();
    return wake_time;
  }

  if (offer_) {
    CIDREL_RETURN_IF_ERROR(adopt_offer(now));
    is_log_replaced_ &= find_announced_successor() != nullptr;
    wake_time = now.monotonic;
    if (!save_uncommitted_writes(now.monotonic)) return save_time_;
  }
  if (store_time_ <= now.monotonic) store_membership(now.monotonic);
  const bool is_rebuild_due = needs_rebuild_
                                  ? store_time_ == kNever
                                  : role_ == MemberRole::kPendingVoter &&
                                        (replica_->holds_seal_of(membership_) ||
                                         membership_.epoch > get_epoch(membership_.first_view) ||
                                         needs_other_sources(now.monotonic));
  if (is_rebuild_due) {
    build_replica(replica_->release_state(), now);
    wake_time = now.monotonic;
  }
  return is_suspended() ? store_time_ : std::min(wake_time, store_time_);
}

void GenerationManager::limit_founding_versions(const Versions& supported_versions) {
  founding_versions_ = {std::min(founding_versions_.cluster, supported_versions.cluster),
                        std::min(founding_versions_.execution, supported_versions.execution)};
}

void GenerationManager::offer_own_knowledge() {
  if (const std::optional<Membership> next = replica_->find_committed_seal()) [[unlikely]] {
    CIDREL_PROBE("membership.seal_committed");
    if (!offer_ || next->supersedes(offer_->report.membership))
      offer_ = {MembershipDecision::Action::kAdopt, {*next}};
  }
  // A disk that was formatted by mistake recovers instead, and so finalizes no upgrade.
  if (is_founding_ && !replica_->is_newly_formatted()) [[unlikely]] {
    is_founding_ = false;
    Membership founded = membership_;
    founded.versions = founding_versions_;
    // Otherwise another founder has chosen, and may know of a binary that this one has not heard.
    if (membership_.get_generation() == 0 && membership_.versions == Versions() &&
        !replica_->is_recovering())
      offer_membership(founded);
  }
  if (replica_->get_view_epoch() > membership_.epoch && replica_->get_lineage().is_established)
      [[unlikely]] {
    Membership continued = membership_;
    continued.epoch = replica_->get_view_epoch();
    offer_membership(continued);
  }
  // An empty disk may have taken the epoch from another log with the same generation.
  if (const uint64_t epoch = replica_->get_view_epoch();
      membership_.epoch > epoch && get_epoch(membership_.first_view) <= epoch && !offer_ &&
      replica_->is_log_serving()) [[unlikely]] {
    offer_ = {MembershipDecision::Action::kAdopt, {membership_}};
    offer_->report.membership.epoch = epoch;
  }
}

// The counter would overflow into the generation, so a leader in its upper half seals the log for
// the same members. The next check repeats a refused or dropped seal.
void GenerationManager::restart_view_counter_if_high(ClockReading now) {
  view_check_time_ = now.monotonic + kViewCheckInterval;
  const bool is_high =
      (replica_->describe_member(membership_).view.value >> (kGenerationShift - 1) & 1) != 0;
  if (!is_high || !replica_->is_leading() ||
      membership_.versions.cluster < kViewCounterClusterVersion) {
    return;
  }
  Result<Membership> next = plan_version_change(membership_, membership_.versions);
  if (!next) return;
  // Only the command line collects tokens.
  for (Member& voter : next->voters) mark_voter_absent(voter);
  std::ignore = propose_seal(now, *std::move(next));
}

// An empty directory may have taken its ID from an outdated list. One that has lost its file takes
// that of the member that its generation had under this name.
bool GenerationManager::is_member_of(const Membership& next) const {
  const Member* member = next.find_member(parameters_.member.name);
  const Member& own_member = *membership_.find_member(parameters_.member.name);
  if (member == nullptr || member->slot != own_member.slot) return false;
  const uint32_t entered_generation = get_generation(replica_->describe_member(membership_).view);
  const bool has_lost_id = !is_stored_ && entered_generation > membership_.get_generation() &&
                           entered_generation >= get_generation(member->added_view);
  return member->get_id() == own_member.get_id() || is_provisional_ || has_lost_id ||
         replica_->get_log().get_last_index() == LogIndex{};
}

Error GenerationManager::leave_cluster(const Membership& next) {
  const std::string& name = parameters_.member.name;
  if (is_provisional_ && (next.find_member(name) || membership_.get_generation() == 0)) {
    correction_ = next;
    return Error{fmt::format("{} began on an empty directory in slot {}, which generation {} does "
                             "not give it; it starts again",
                             name, membership_.find_member(name)->slot, next.get_generation()),
                 EIDRM};
  }
  // The voters of a replaced log would otherwise serve it after each restart.
  if (next.epoch > replica_->get_view_epoch() && membership_.find_voter_index(name) &&
      !is_provisional_) {
    Membership stored = next;
    std::erase_if(stored.learners, [&](const Member& learner) { return learner.name == name; });
    if (Status status = write_membership(parameters_.file_system, parameters_.directory, stored);
        !status) {
      return status.get_error();
    }
  }
  return describe_removed_member(name, next);
}

Status GenerationManager::adopt_offer(ClockReading now) {
  using Action = MembershipDecision::Action;
  auto [action, report, reason] = *std::exchange(offer_, std::nullopt);
  if (action == Action::kStop || action == Action::kStopOnFork) {
    if (role_ == MemberRole::kSuspended) role_ = MemberRole::kLearner;
    action == Action::kStopOnFork ? replica_->stop_on_fork(std::move(reason))
                                  : replica_->stop_on_contradiction(std::move(reason));
    selector_ = {};  // Its log no longer counts as having served recently.
    return {};
  }
  if (action == Action::kDiscard) {
    replica_->discard_unestablished_log(now);
    return {};
  }
  Membership& next = report.membership;
  // Once the conflicting entry commits, a discovery stops the replica. If a view change drops that
  // entry, the next offer succeeds.
  if (const SealConflict conflict =
          find_seal_conflict(replica_->describe_member(membership_), parameters_.member.name, next);
      action == Action::kAdopt &&
      (conflict == SealConflict::kProven ||
       (conflict == SealConflict::kPossible && replica_->is_log_serving()))) {
    return {};
  }
  CIDREL_RETURN_IF_ERROR(
      check_version_support(next.versions, parameters_.member.supported_versions));
  if (!is_member_of(next)) return leave_cluster(next);
  if (action == Action::kJoinRenewal || action == Action::kRewind) {
    // Another disk may have voted in that log.
    CIDREL_ASSIGN_OR_RETURN(
        token_files_, EntryTokenFiles::open(parameters_.file_system, parameters_.directory,
                                            /*is_disk_intact=*/false, /*is_same_boot=*/false));
    needs_rewind_ = action == Action::kRewind;
    is_isolated_ = false;
    needs_rebuild_ = true;
  }
  if (action == Action::kJoinSuccessor && next.is_same_generation(membership_) &&
      role_ != MemberRole::kSuspended && !needs_rebuild_) {
    replica_->join_successor_log(now, report.log.lineage, report.log.view);
  }
  if (action != Action::kAdopt || !next.is_same_generation(membership_))
    inherited_tokens_ = action == Action::kAdopt ? find_inheritable_tokens(next) : EntryTokens{};
  if (!next.is_same_generation(membership_)) {
    log_event(LogLevel::kInfo, "generation_adopted",
              "generation {} follows index {}, with the voters {}, cluster version {} and "
              "execution version {}",
              next.get_generation(), next.seal.index,
              fmt::join(list_member_names(next.voters), ", "), next.versions.cluster,
              next.versions.execution);
    prefers_previous_voters_ = true;
    awaits_confirmation_ = false;
  }
  needs_rebuild_ |= !next.is_same_generation(membership_) || role_ == MemberRole::kSuspended;
  membership_ = std::move(next);
  store_time_ = MonotonicTime::min();
  // The others store it at the same time.
  parameters_.member.publish_membership(membership_);
  return {};
}

bool GenerationManager::save_uncommitted_writes(MonotonicTime now) {
  const uint64_t epoch = std::max(membership_.epoch, replica_->get_view_epoch());
  const GapSuffix& suffix = replica_->get_gap_suffix();
  if (epoch == saved_epoch_ && !suffix.get_abandoned_anchor()) [[likely]]
    return true;
  if (now < save_time_) return false;
  const LocalMember own = replica_->describe_member(membership_);
  Status status = epoch != saved_epoch_ && get_epoch(own.last_normal_view) < epoch
                      ? parameters_.saver.save_uncommitted_writes(own.log, epoch)
                      : Status();
  if (status) saved_epoch_ = epoch;
  if (status && suffix.get_abandoned_anchor()) {
    status = parameters_.saver.save_gap_suffix(suffix);
    if (status) replica_->clear_gap_suffix();
  }
  if (status) return true;
  if (std::exchange(store_error_, status.get_error().message).empty())
    log_event(LogLevel::kWarning, "abandoned_writes_not_saved", "{}", store_error_);
  save_time_ = now + kStoreRetryInterval;
  return false;
}

void GenerationManager::store_membership(MonotonicTime now) {
  Status status = token_files_.replace_tokens(inherited_tokens_);
  if (status && has_unproven_seal())
    status = write_unproven_seal(parameters_.file_system, parameters_.directory, membership_.seal);
  if (status) {
    inherited_tokens_ = {};
    status = write_membership(parameters_.file_system, parameters_.directory, membership_);
  }
  store_time_ = status ? kNever : now + kStoreRetryInterval;
  is_stored_ |= status.is_ok();
  if (!status && store_error_.empty())
    log_event(LogLevel::kWarning, "settings_not_recorded", "{}", status.get_error().message);
  store_error_ = status ? "" : status.get_error().message;
  if (is_successor_stored_) store_announced_successor();
}

// The old and the new voters together may exceed the size of the peer table.
bool GenerationManager::needs_other_sources(MonotonicTime now) {
  if (replica_->has_learner_source()) source_time_ = now;
  if (now < source_time_ + kSourceTimeout || choose_sources().size() < kMaxReplicas) return false;
  prefers_previous_voters_ = !prefers_previous_voters_;
  return true;
}

std::vector<MemberSlot> GenerationManager::choose_sources() const {
  if (role_ != MemberRole::kPendingVoter) return membership_.list_voter_slots();
  const auto was_voter = [&](MemberSlot slot) {
    return std::ranges::count(membership_.previous_voters, slot) > 0;
  };
  std::vector<MemberSlot> sources;
  for (const Member& member : membership_.list_members()) {
    if (member.name != parameters_.member.name &&
        (was_voter(member.slot) || membership_.find_voter_index(member.name))) {
      sources.push_back(member.slot);
    }
  }
  std::ranges::stable_partition(
      sources, [&](MemberSlot slot) { return was_voter(slot) == prefers_previous_voters_; });
  sources.resize(std::min<size_t>(sources.size(), kMaxReplicas));
  return sources.empty() ? membership_.list_voter_slots() : sources;
}

void GenerationManager::build_replica(RestoredReplica restored, ClockReading now) {
  const std::string& name = parameters_.member.name;
  const WalSequence previous_sequence = parameters_.wal.get_last_sequence();
  if (std::exchange(needs_rewind_, false)) rewind_view(restored);
  role_ = GenerationEntry(membership_, restored, parameters_.wal)
              .assume_role({name, token_files_.get_tokens(), parameters_.trusts_rebooted_disks});
  const bool is_voter = role_ == MemberRole::kVoter || role_ == MemberRole::kEnteringVoter;
  const std::vector<MemberSlot> routes = choose_sources();

  ReplicaIdentity identity = parameters_.identity;
  identity.index = is_voter ? *membership_.find_voter_index(name) : kLearnerIndex;
  identity.replica_count = static_cast<uint32_t>(routes.size());
  identity.generation = membership_.get_generation();
  identity.epoch = membership_.epoch;
  identity.is_entering = role_ == MemberRole::kEnteringVoter || role_ == MemberRole::kPendingVoter;
  // What the start found out about the disk concerns the generation that the disk was in. For any
  // later one, the tokens have accounted for it.
  if (!is_voter || parameters_.wal.get_last_sequence() != previous_sequence) {
    identity.disk_trust = DiskTrust::kOriginal;
    identity.lacks_high_water_mark = role_ == MemberRole::kVoter;
  }
  parameters_.router.set_routes(routes);
  publish_replica_names(membership_, routes);
  parameters_.peer_list.update(identity.index, identity.replica_count);
  uint32_t other_slots = 0;
  for (const Member& member : membership_.list_members()) {
    if (member.name != name && std::ranges::count(routes, member.slot) == 0)
      other_slots |= uint32_t{1} << member.slot;
  }
  parameters_.peer_list.set_other_members(other_slots);
  std::unique_ptr<Replica> replica = parameters_.create_replica(identity, std::move(restored), now);
  if (replica_) replica->inherit_measurements(*replica_);
  replica_ = std::move(replica);
  needs_rebuild_ = false;
  source_time_ = now.monotonic;
}

Status GenerationManager::propose_seal(ClockReading now, Membership next) {
  if (is_suspended()) return make_error("{} is not the leader", parameters_.member.name);
  CIDREL_RETURN_IF_ERROR(check_successor(membership_, next));
  CIDREL_RETURN_IF_ERROR(
      check_version_support(next.versions, parameters_.member.supported_versions));
  next.first_leader = next.find_voter_index(parameters_.member.name).value_or(next.first_leader);
  return replica_->propose_seal(now, membership_, std::move(next));
}

}  // namespace cidrel
