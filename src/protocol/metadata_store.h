#pragma once

#include <algorithm>

#include "protocol/log_lineage.h"
#include "protocol/wal_records.h"

namespace cidrel {

// A replica's Metadata, and whether the write-ahead log has it.
class MetadataStore {
 public:
  MetadataStore(WriteAheadLog& wal, ReplicaIndex self, const Metadata& metadata, LogLineage lineage)
      : wal_(wal), writer_(wal), self_(self), metadata_(metadata), lineage_(std::move(lineage)) {
    refresh_vector_hash();
  }

  const Metadata& get() const { return metadata_; }
  // The change reaches the write-ahead log with the next persist().
  Metadata& modify() {
    is_dirty_ = true;
    return metadata_;
  }
  // It is stored as the payload of each metadata record.
  const LogLineage& get_lineage() const { return lineage_; }
  void set_lineage(LogLineage lineage) {
    is_dirty_ = true;
    lineage_ = std::move(lineage);
  }
  bool is_dirty() const { return is_dirty_; }
  // Returns the sequence of the record that has the current metadata.
  WalSequence persist() {
    if (std::exchange(is_dirty_, false)) {
      sequence_ = writer_.append(metadata_, encode_values(lineage_, metadata_.designated_quorum));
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
  // Whether a peer knows a later incarnation of this replica than its disk does.
  bool is_incarnation_superseded() const {
    return highest_reported_incarnation_ > get_incarnation();
  }
  // For an incomplete disk only: the replica must not vote before take_new_incarnation().
  void adopt_reported_incarnation() {
    if (is_incarnation_superseded()) set_incarnation(highest_reported_incarnation_);
  }
  // After an accepted loss, only an absent replica may remember this one's incarnations. So each
  // epoch has its own range of them.
  void take_new_incarnation(uint64_t epoch) {
    constexpr int kRangeBits = 20;
    const auto range_start = static_cast<uint32_t>(epoch << kRangeBits);
    set_incarnation(std::max({highest_reported_incarnation_, get_incarnation(), range_start}) + 1);
  }

  // Votes match only between replicas that agree on every incarnation, so a vote from before a disk
  // was lost cannot match a result that the leader produces after recording that loss.
  Hash128 compute_vote_hash(Hash128 log_hash) const { return log_hash + vector_hash_; }

 private:
  void set_incarnation(uint32_t incarnation) {
    modify().incarnations.values[self_] = incarnation;
    refresh_vector_hash();
  }
  void refresh_vector_hash() { vector_hash_ = metadata_.incarnations.compute_hash(); }

  WriteAheadLog& wal_;
  WalRecordWriter writer_;
  ReplicaIndex self_;
  Metadata metadata_;
  LogLineage lineage_;
  Hash128 vector_hash_;
  uint32_t highest_reported_incarnation_ = 0;
  bool is_dirty_ = false;
  WalSequence sequence_;
};

}  // namespace cidrel
