#include "replica/generation_manager.h"

#include <fmt/ranges.h>

#include "base/coverage.h"
#include "base/logging.h"
#include "protocol/membership/membership_change.h"

namespace cidrel {
namespace {

constexpr Duration kStoreRetryInterval = 200ms;
constexpr Duration kSourceTimeout = 1s;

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
  if (const Membership& membership = parameters.member.membership;
      membership.get_generation() > 0) {
    CIDREL_ASSIGN_OR_RETURN(const auto stored, read_membership(file_system, parameters.directory));
    if (!stored || !stored->is_same_generation(membership))
      CIDREL_RETURN_IF_ERROR(write_membership(file_system, parameters.directory, membership));
  }
  std::unique_ptr<GenerationManager> manager(
      new GenerationManager(std::move(parameters), std::move(token_files)));
  manager->is_founding_ = restored.metadata.is_newly_formatted();
  manager->build_replica(std::move(restored), now);
  return manager;
}

ReplicaStatus GenerationManager::get_status() const {
  ReplicaStatus status = replica_->get_status();
  if (is_suspended()) {
    status.state = ReplicaState::kLearning;
    status.is_leader = false;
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
  MonotonicTime wake_time = kNever;
  if (!is_suspended()) {
    wake_time = replica_->poll(now);
    offer_own_knowledge();
  }
  if (!offer_ && store_time_ == kNever && role_ != MemberRole::kPendingVoter) [[likely]]
    return wake_time;
  // No record may be appended meanwhile; see Replica::poll().
  if (parameters_.execution.is_discarding()) return wake_time;
  if (replica_->get_status().state == ReplicaState::kDiverged) {
    offer_.reset();
    return wake_time;
  }

  if (offer_) CIDREL_RETURN_IF_ERROR(adopt_offer());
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

void GenerationManager::offer_membership(const Membership& membership) {
  if (membership.supersedes(offer_ ? *offer_ : membership_) && is_own_log(membership))
    offer_ = membership;
}

// A node of a cluster that was formatted again, or of an abandoned epoch, must not stop this one.
bool GenerationManager::is_own_log(const Membership& membership) const {
  if (membership.is_same_generation(membership_)) return true;
  const ReplicaStatus status = replica_->get_status();
  const LogLineage& lineage = status.lineage;
  if (membership.epoch != get_epoch(status.view)) return membership.epoch > get_epoch(status.view);
  return lineage.id == LogId{} || status.last_index == LogIndex{} ||
         std::ranges::any_of(membership.log_ids, [&](LogId id) {
           return id == lineage.id || lineage.replaces_log(id);
         });
}

void GenerationManager::offer_own_knowledge() {
  if (const std::optional<Membership> next = replica_->find_committed_seal()) [[unlikely]] {
    CIDREL_PROBE("membership.seal_committed");
    if (!offer_ || next->supersedes(*offer_)) offer_ = next;
  }
  // A disk that was formatted by mistake recovers instead, and so finalizes no upgrade.
  if (is_founding_ && !replica_->is_newly_formatted()) [[unlikely]] {
    is_founding_ = false;
    Membership founded = membership_;
    founded.versions = parameters_.member.supported_versions;
    if (membership_.get_generation() == 0 && !replica_->is_recovering()) offer_membership(founded);
  }
  if (replica_->get_view_epoch() > membership_.epoch && replica_->get_lineage().is_established)
      [[unlikely]] {
    Membership continued = membership_;
    continued.epoch = replica_->get_view_epoch();
    offer_membership(continued);
  }
}

Status GenerationManager::adopt_offer() {
  Membership next = *std::exchange(offer_, std::nullopt);
  const std::string& name = parameters_.member.name;
  CIDREL_RETURN_IF_ERROR(
      check_version_support(next.versions, parameters_.member.supported_versions));
  const Member* member = next.find_member(name);
  const Member& own_member = *membership_.find_member(name);
  // An empty directory may have taken its ID from an outdated list.
  if (member == nullptr || member->slot != own_member.slot ||
      (member->get_id() != own_member.get_id() &&
       replica_->get_log().get_last_index() != LogIndex{})) {
    return Error{
        fmt::format("this data directory belongs to no member of generation {}. To join as "
                    "{}, run `cidrel member add`, and start with an empty one",
                    next.get_generation(), name),
        EIDRM};
  }
  if (!next.is_same_generation(membership_)) {
    log_event(LogLevel::kInfo, "generation_adopted",
              "generation {} follows index {}, with the voters {}, cluster version {} and "
              "execution version {}",
              next.get_generation(), next.seal.index,
              fmt::join(list_member_names(next.voters), ", "), next.versions.cluster,
              next.versions.execution);
    prefers_previous_voters_ = true;
  }
  needs_rebuild_ |= !next.is_same_generation(membership_) || role_ == MemberRole::kSuspended;
  membership_ = std::move(next);
  store_time_ = MonotonicTime::min();
  // The others store it at the same time.
  parameters_.member.publish_membership(membership_);
  return {};
}

void GenerationManager::store_membership(MonotonicTime now) {
  const Status status =
      write_membership(parameters_.file_system, parameters_.directory, membership_);
  store_time_ = status ? kNever : now + kStoreRetryInterval;
  if (!status && store_error_.empty())
    log_event(LogLevel::kWarning, "settings_not_recorded", "{}", status.get_error().message);
  store_error_ = status ? "" : status.get_error().message;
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
  return replica_->propose_seal(now, std::move(next));
}

}  // namespace cidrel
