#include "protocol/membership/generation_entry.h"

#include "base/coverage.h"
#include "protocol/log/metadata_store.h"
#include "protocol/membership/replica_membership_selector.h"

namespace cidrel {
namespace {

// Identifies the disk of `voter` that has `incarnation` in the generation of `membership`. With
// incarnation 0, that is the disk of the seal. Never 0.
uint64_t compute_disk_identity(const Membership& membership, const Member& voter,
                               uint64_t incarnation) {
  const EntryTokens& tokens = voter.tokens;
  const uint64_t sealed_identity = tokens.disk_id != 0 ? tokens.disk_id : tokens.boot_id;
  if (incarnation == 0 && sealed_identity != 0) return sealed_identity;
  return compute_checksum(encode_values(membership.first_view, voter.slot, incarnation)) | 1;
}

}  // namespace

bool holds_seal(const Membership& membership, const LogLineage& lineage, const ReplicaLog& log,
                View commit_view) {
  const LogIndex commit_point = log.get_commit_point();
  return commit_point >= membership.seal.index && !contradicts_seal(membership, log, commit_view) &&
         get_epoch(commit_view) == get_epoch(membership.first_view) &&
         !membership.log_ids.empty() &&
         (lineage.id == membership.log_ids.front() ||
          lineage.replaces_log(membership.log_ids.front()));
}

void rewind_view(RestoredReplica& replica) {
  if (replica.open_log->get_last_index() != LogIndex{}) {
    replica.metadata.view =
        std::max(replica.commit_view, make_first_view(get_epoch(replica.metadata.view), 0));
    return;
  }
  replica.metadata = {};
  replica.commit_view = {};
  replica.lineage = LogLineage{};
}

EntryTokens get_entry_tokens(const Membership& membership, const Member& voter) {
  if (voter.tokens.disk_id != 0 || membership.seal.index == LogIndex{}) return voter.tokens;
  return {membership.seal.hash.low | 1, membership.seal.hash.high | 1};
}

void name_disks_of_absent_voters(const Membership& current, const IncarnationVector& incarnations,
                                 Membership& next) {
  for (Member& voter : next.voters) {
    const std::optional<ReplicaIndex> index = current.find_voter_index(voter.name);
    if (!index) {
      if (voter.tokens.disk_id == 0) voter.tokens = {};
      continue;
    }
    const Member& previous = current.voters[*index];
    const uint64_t identity = compute_disk_identity(current, previous, incarnations.values[*index]);
    if (voter.tokens.disk_id != 0 && voter.tokens.boot_id != 0) continue;
    voter.tokens =
        identity == previous.tokens.disk_id ? previous.tokens : EntryTokens{.boot_id = identity};
  }
}

bool is_disk_named(const Membership& current, const std::string& name, uint64_t incarnation,
                   const Membership& next) {
  const uint64_t identity = compute_disk_identity(current, *current.find_member(name), incarnation);
  return next.find_member(name)->tokens == EntryTokens{.boot_id = identity};
}

MemberRole GenerationEntry::assume_role(const Parameters& parameters) {
  if (get_generation(metadata_.view) > membership_.get_generation() &&
      get_epoch(metadata_.view) >= membership_.epoch) {
    return MemberRole::kSuspended;
  }
  const std::optional<ReplicaIndex> index = membership_.find_voter_index(parameters.name);
  if (index && has_entered()) return MemberRole::kVoter;
  commit_held_seal();

  // With another disk, it may have voted in this generation, and then recovered in an earlier one.
  // After an accepted loss, the log may lack the seal.
  const EntryTokens sealed_tokens =
      index ? get_entry_tokens(membership_, membership_.voters[*index]) : EntryTokens{};
  if (index && (sealed_tokens.disk_id == 0 || sealed_tokens.disk_id != parameters.tokens.disk_id ||
                membership_.epoch > get_epoch(membership_.first_view))) {
    CIDREL_PROBE("membership.entered_incomplete");
    leave_previous_generation(DiskState::kIncomplete);
    return MemberRole::kVoter;
  }
  leave_previous_generation(DiskState::kLearner);
  if (!index) return MemberRole::kLearner;
  if (get_epoch(metadata_.view) != membership_.epoch ||
      !holds_seal(membership_, replica_.lineage.value_or(LogLineage{}), open_log(),
                  replica_.commit_view)) {
    CIDREL_PROBE("membership.voter_lacks_seal");
    return MemberRole::kPendingVoter;
  }

  const bool is_same_boot =
      sealed_tokens.boot_id != 0 && sealed_tokens.boot_id == parameters.tokens.boot_id;
  const bool is_confirmed =
      is_same_boot || parameters.trusts_rebooted_disks || membership_.voters.size() == 1;
  if (!is_confirmed) CIDREL_PROBE("membership.entered_unconfirmed");
  metadata_.disk_state = is_confirmed ? DiskState::kConfirmed : DiskState::kUnregistered;
  // An ordinary view change elects the first leader, so its rules cover every restart.
  metadata_.last_normal_view = membership_.first_view;
  metadata_.view = std::max(
      metadata_.view, Quorums(membership_.get_voter_count())
                          .get_next_view_of(membership_.first_leader, membership_.first_view));
  open_log().install_staged(metadata_);
  return is_same_boot ? MemberRole::kEnteringVoter : MemberRole::kVoter;
}

bool GenerationEntry::has_entered() const {
  // An abandoned epoch may have had a generation of the same number.
  if (metadata_.disk_state == DiskState::kLearner ||
      get_epoch(metadata_.view) < get_epoch(membership_.first_view) ||
      get_generation(metadata_.view) != membership_.get_generation()) {
    return false;
  }
  // Only a voter takes part in an accepted loss, which makes any disk complete.
  const View normal_view = metadata_.last_normal_view;
  return !metadata_.is_complete() ||
         (normal_view >= membership_.first_view &&
          get_generation(normal_view) == membership_.get_generation()) ||
         (get_epoch(metadata_.view) > get_epoch(membership_.first_view) &&
          get_epoch(metadata_.view) > get_epoch(normal_view));
}

ReplicaLog& GenerationEntry::open_log() {
  if (!replica_.open_log)
    replica_.open_log = std::make_unique<ReplicaLog>(wal_, std::exchange(replica_.log, {}));
  return *replica_.open_log;
}

void GenerationEntry::commit_held_seal() {
  ReplicaLog& log = open_log();
  const LogPoint& seal = membership_.seal;
  log.discard_staged();
  if (seal.index <= log.get_commit_point() || seal.index > log.get_last_index() ||
      log.get_point(seal.index) != seal ||
      get_epoch(metadata_.view) != get_epoch(membership_.first_view)) {
    return;
  }
  log.commit_held_prefix(seal.index);
  replica_.commit_view = std::max(replica_.commit_view, membership_.first_view);
}

void GenerationEntry::leave_previous_generation(DiskState disk_state) {
  // A learner with damage has nothing to drop, and an InstallRecord would hide the later records
  // from its next start. They may be the last copies of abandoned writes.
  const bool keeps_damaged_records = !metadata_.is_complete() &&
                                     open_log().get_commit_point() == open_log().get_last_index() &&
                                     replica_.held_index > open_log().get_last_index();
  // A replay takes the last normal view of a complete disk for one that knew its commit point.
  metadata_ = {
      .view = std::max(make_first_view(get_epoch(metadata_.view), membership_.get_generation()),
                       replica_.commit_view),
      .last_normal_view = std::min(metadata_.last_normal_view, replica_.commit_view),
      .disk_state = disk_state,
      .checkpoint_index = metadata_.checkpoint_index};
  // A majority that has committed a seal has no gap; see GapVoter::record_pending_index().
  replica_.gap_suffix.is_abandoned = true;
  // Nothing can commit in the previous generation any more. An incomplete disk keeps its entries,
  // for an accepted loss.
  if (metadata_.is_complete() && !keeps_damaged_records) open_log().install_staged(metadata_);
  write_metadata();
  // The other members fetch only indexed entries.
  open_log().index_committed_entries(replica_.commit_view);
}

void GenerationEntry::write_metadata() {
  MetadataStore store(wal_, 0, metadata_, {}, {}, std::exchange(replica_.shutdown_record, {}));
  store.set_lineage(replica_.lineage.value_or(LogLineage{}));
  store.persist();
  store.clear_shutdown_record();
}

}  // namespace cidrel
