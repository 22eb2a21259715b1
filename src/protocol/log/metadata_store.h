#pragma once

#include <algorithm>

#include "base/assert.h"
#include "protocol/log/wal_records.h"
#include "protocol/types/generation.h"
#include "protocol/types/log_lineage.h"

namespace cidrel {

// A replica's Metadata, and whether the write-ahead log has it. A change reaches the log with the
// next persist().
class MetadataStore {
 public:
  MetadataStore(WriteAheadLog& wal, ReplicaIndex self, const Metadata& metadata, LogLineage lineage,
                ViewHistory view_history, const ShutdownRecord& shutdown_record)
      : wal_(wal),
        writer_(wal),
        self_(self),
        metadata_(metadata),
        lineage_(std::move(lineage)),
        view_history_(std::move(view_history)),
        shutdown_record_(shutdown_record) {
    refresh_vector_hash();
  }

  const Metadata& get() const { return metadata_; }

  // Only a recovery may go back to a lower view: it takes a new incarnation, which voids the
  // replica's promises.
  void set_view(View view) {
    CIDREL_ASSERT(view >= metadata_.view || !metadata_.is_complete(), "view {} after view {}", view,
                  metadata_.view);
    modify().view = view;
  }
  // Makes the current view the last normal one, and the disk complete.
  void install_view(uint8_t designated_quorum, bool is_leader) {
    CIDREL_ASSERT(metadata_.view >= metadata_.last_normal_view || !metadata_.is_complete(),
                  "view {}, last normal view {}", metadata_.view, metadata_.last_normal_view);
    modify().last_normal_view = metadata_.view;
    modify().designated_quorum = designated_quorum;
    // A follower's first log of a view lacks what it may have acknowledged later in that view.
    if (is_leader || metadata_.disk_state != DiskState::kRegistered)
      set_disk_state(DiskState::kConfirmed);
  }
  // Makes `view`, in which the replica has acknowledged a GapSuffix, the last normal one.
  void install_acknowledged_view(View view, uint8_t designated_quorum) {
    CIDREL_ASSERT(view > metadata_.last_normal_view && view <= metadata_.view,
                  "view {}, last normal view {}", view, metadata_.last_normal_view);
    modify().last_normal_view = view;
    modify().designated_quorum = designated_quorum;
  }
  // For a learner, whose log is known to belong to the epoch of its view.
  void install_learner_view() { modify().last_normal_view = metadata_.view; }
  void set_disk_state(DiskState disk_state) {
    CIDREL_ASSERT(disk_state != DiskState::kCopied && disk_state != DiskState::kNewlyFormatted,
                  "disk state {}", static_cast<int>(disk_state));
    if (disk_state != metadata_.disk_state) {
      previous_disk_state_ = metadata_.disk_state;
      disk_state_sequence_ = kUnwritten;
    }
    modify().disk_state = disk_state;
  }
  // Whether a restart would find the current disk state and this replica's incarnation.
  bool is_disk_state_durable() const {
    return wal_.get_durable_sequence() >= std::max(disk_state_sequence_, incarnation_sequence_);
  }
  // The previous disk state, until the current one is durable.
  DiskState get_durable_disk_state() const {
    return wal_.get_durable_sequence() >= disk_state_sequence_ ? metadata_.disk_state
                                                               : previous_disk_state_;
  }
  const ShutdownRecord& get_shutdown_record() const { return shutdown_record_; }
  bool has_shutdown_record() const { return shutdown_record_.named_peers != 0; }
  // Both append their record at once.
  void set_shutdown_record(const ShutdownRecord& record) {
    persist();
    writer_.append(shutdown_record_ = record);
  }
  void clear_shutdown_record() {
    if (has_shutdown_record()) set_shutdown_record({});
  }
  void raise_peer_mark(ReplicaIndex peer, DiskMark mark) {
    CIDREL_ASSERT(peer != self_ && mark > metadata_.peer_marks[peer], "replica {}, mark {}.{}",
                  peer, mark.incarnation, mark.sequence);
    modify().peer_marks[peer] = mark;
  }
  void clear_peer_marks() { modify().peer_marks = {}; }
  // The records before the next one may then be released, so that one repeats the view history.
  void set_checkpoint_index(LogIndex index) {
    modify().checkpoint_index = index;
    is_view_history_dirty_ |= !view_history_.starts.empty();
  }
  // It is stored as the payload of each metadata record.
  const LogLineage& get_lineage() const { return lineage_; }
  void set_lineage(LogLineage lineage) {
    is_dirty_ = true;
    lineage_ = std::move(lineage);
  }
  // It is empty after a change of the LogId, because another log may reuse the views.
  ViewHistory get_view_history() const {
    return view_history_.log_id == lineage_.id ? view_history_ : ViewHistory{lineage_.id};
  }
  void set_view_history(ViewHistory view_history) {
    is_dirty_ = is_view_history_dirty_ = true;
    view_history_ = std::move(view_history);
  }
  // Identifies the start of the current view. It is 0 if get_view_history() lacks that.
  uint64_t compute_view_start_checksum() const {
    if (view_history_.log_id != lineage_.id || view_history_.get_last_view() != metadata_.view)
      return 0;
    return compute_checksum(encode_values(view_history_.starts.back()));
  }
  // Returns the sequence of the record that has the current metadata.
  WalSequence persist() {
    if (std::exchange(is_dirty_, false)) {
      const uint8_t last_byte =
          metadata_.designated_quorum | (metadata_.is_resumed_copy() ? kResumedCopyBit : 0);
      const Bytes payload = encode_values(lineage_, last_byte);
      sequence_ = std::exchange(is_view_history_dirty_, false)
                      ? writer_.append(ViewHistoryRecord{metadata_, view_history_}, payload)
                      : writer_.append(metadata_, payload);
      disk_state_sequence_ = std::min(disk_state_sequence_, sequence_);
      incarnation_sequence_ = std::min(incarnation_sequence_, sequence_);
    }
    return sequence_;
  }
  bool is_durable() const { return !is_dirty_ && wal_.get_durable_sequence() >= sequence_; }

  // Merges every incarnation but this replica's own, which only the functions below change.
  void merge_incarnations(IncarnationVector other) {
    highest_reported_incarnation_ = std::max(highest_reported_incarnation_, other.values[self_]);
    other.values[self_] = 0;
    other.merge(metadata_.incarnations);
    if (other == metadata_.incarnations) return;
    modify().incarnations = other;
    refresh_vector_hash();
  }
  uint32_t get_incarnation() const { return metadata_.incarnations.values[self_]; }
  // For messages that wait for no flush. If a peer learned of an incarnation that a power loss then
  // undoes, the complete disk would count as an old one.
  IncarnationVector get_public_incarnations() const {
    IncarnationVector incarnations = metadata_.incarnations;
    if (wal_.get_durable_sequence() < incarnation_sequence_)
      incarnations.values[self_] = previous_incarnation_;
    return incarnations;
  }
  // Whether a peer knows a later incarnation of this replica than its disk does.
  bool is_incarnation_superseded() const {
    return highest_reported_incarnation_ > get_incarnation();
  }
  // For an incomplete disk only: the replica must not vote before take_new_incarnation().
  void adopt_reported_incarnation() {
    CIDREL_ASSERT(!metadata_.is_complete(), "incarnation {}", get_incarnation());
    if (is_incarnation_superseded()) set_incarnation(highest_reported_incarnation_);
  }
  // Fails if this replica or a peer knows a later one.
  bool take_planned_incarnation(uint32_t incarnation) {
    if (incarnation < std::max(highest_reported_incarnation_, get_incarnation())) return false;
    if (incarnation > get_incarnation()) set_incarnation(incarnation);
    return true;
  }
  void take_new_incarnation(uint64_t epoch) {
    set_incarnation(std::max(std::max(highest_reported_incarnation_, get_incarnation()) + 1,
                             get_first_incarnation(epoch)));
  }

  // Votes match only between replicas that agree on every incarnation, so a vote from before a disk
  // was lost cannot match a result that the leader produces after recording that loss.
  Hash128 compute_vote_hash(Hash128 log_hash) const { return log_hash + vector_hash_; }

 private:
  static constexpr WalSequence kUnwritten{UINT64_MAX};

  Metadata& modify() {
    is_dirty_ = true;
    return metadata_;
  }
  void set_incarnation(uint32_t incarnation) {
    CIDREL_ASSERT(incarnation > get_incarnation(), "incarnation {} after {}", incarnation,
                  get_incarnation());
    previous_incarnation_ = get_public_incarnations().values[self_];
    incarnation_sequence_ = kUnwritten;
    modify().incarnations.values[self_] = incarnation;
    refresh_vector_hash();
  }
  void refresh_vector_hash() { vector_hash_ = metadata_.incarnations.compute_hash(); }

  WriteAheadLog& wal_;
  WalRecordWriter writer_;
  ReplicaIndex self_;
  Metadata metadata_;
  LogLineage lineage_;
  ViewHistory view_history_;
  ShutdownRecord shutdown_record_;
  Hash128 vector_hash_;
  uint32_t highest_reported_incarnation_ = 0;
  bool is_dirty_ = false;
  bool is_view_history_dirty_ = false;
  WalSequence sequence_;
  // The first records with the current values, and the values before them.
  WalSequence disk_state_sequence_;
  WalSequence incarnation_sequence_;
  DiskState previous_disk_state_ = DiskState::kIncomplete;
  uint32_t previous_incarnation_ = 0;
};

}  // namespace cidrel
