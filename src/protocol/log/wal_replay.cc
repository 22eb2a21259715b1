#include "protocol/log/wal_replay.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"
#include "protocol/types/generation.h"

namespace cidrel {
namespace {

// A hole this long cannot be replaced by later records, so it need not be represented exactly.
constexpr size_t kMaxHoleEntries = size_t{1} << 22;

// A sync marker has a commit point without its view, and the index record that has it, with
// `stored_view`, follows later. A lower result would let a deposed leader's followers take these
// entries for their view's. A higher one would claim that a view has started.
View derive_commit_view(const Metadata& metadata, View stored_view, const RestoredLog& log) {
  const auto is_same_generation = [](View left, View right) {
    return get_epoch(left) == get_epoch(right) && get_generation(left) == get_generation(right);
  };
  View view = stored_view;
  if (log.commit_point > log.base.index) {
    const View entry_view = log.synced[log.commit_point - log.base.index - 1].key.view;
    if (entry_view <= metadata.view) view = std::max(view, entry_view);
  }
  // Damage may have left the entries of an abandoned log beside the metadata of its successor.
  const bool is_in_normal_view =
      metadata.is_complete() ||
      (log.commit_point != LogIndex{} && metadata.last_normal_view <= metadata.view &&
       is_same_generation(view, metadata.last_normal_view));
  return is_in_normal_view ? std::max(view, metadata.last_normal_view) : view;
}

}  // namespace

void format_replica_log(WriteAheadLog& wal) {
  WalRecordWriter(wal).append(Metadata{.disk_state = DiskState::kNewlyFormatted});
}

void WalReplay::handle_record(WalSequence sequence, ByteView record) {
  const std::optional<DecodedWalRecord> decoded = decode_wal_record(record);
  if (!decoded) {
    error_ = make_error(
        "write-ahead log record {} has format version {} or is malformed; this release reads "
        "version {}",
        sequence, record.empty() ? 0 : static_cast<uint8_t>(record.front()), kWalRecordVersion);
    return;
  }
  if (sequence != sequence_ + 1) lost_ranges_[sequence] = sequence_ + 1;
  sequence_ = sequence;
  payload_ = decoded->body;
  std::visit([this](const auto& content) { apply(content); }, decoded->record);
}

void WalReplay::handle_gap() {
  CIDREL_PROBE("protocol.replay_gap");
  has_gap_ = true;
  accepted_at_gaps_.try_emplace(synced_.size(), accepted_);
}

void WalReplay::set_metadata(const Metadata& metadata) {
  metadata_ = metadata;
  if (!metadata.is_complete()) gap_suffix_.is_abandoned = true;
  if (!is_known_disk_state(metadata.disk_state) || metadata.disk_state == DiskState::kCopied) {
    error_ = make_error("write-ahead log record {} has the unknown disk state {}", sequence_,
                        static_cast<int>(metadata.disk_state));
  }
  if (payload_.empty()) return;
  const auto last_byte = static_cast<uint8_t>(payload_.back());
  metadata_.designated_quorum = last_byte & ~kResumedCopyBit;
  if ((last_byte & kResumedCopyBit) != 0 && metadata_.is_complete())
    metadata_.disk_state = DiskState::kResumedCopy;
  payload_.remove_suffix(1);
}

void WalReplay::apply(const Metadata& metadata) {
  set_metadata(metadata);
  if (!metadata.is_newly_formatted()) lineage_ = decode_lineage(payload_);
}

void WalReplay::apply(const ViewHistoryRecord& record) {
  apply(record.metadata);
  view_history_ = record.view_history;
}

void WalReplay::apply(const PayloadRecord& record) {
  batches_.push_back(pool_->intern(record.key.batch_id, payload_));
  batches_.back()->payload_sequence = sequence_;
}

void WalReplay::apply(const AcceptRecord& record) {
  if (record.has_payload) apply(PayloadRecord{record.key});
  accepted_[record.key] = resolve_key(record.key);
}

void WalReplay::apply(const SyncRecord& record) {
  if (const KeyRange& range = record.range;
      !range.keys.empty() && range.first_index <= checkpoint_.point.index) {
    const size_t offset =
        std::min<size_t>(checkpoint_.point.index - range.first_index, range.keys.size() - 1);
    checkpoint_epoch_ = std::max(checkpoint_epoch_, get_epoch(range.keys[offset].view));
  }
  if (has_gap_) guess_lost_keys(record.range);
  truncate_markers(record.range.first_index - 1);
  replace_from(synced_, record.range);
  markers_.push_back({record.range.first_index + record.range.keys.size() - 1, record.last_hash,
                      record.commit_point});
  sync_point_hash_ = record.last_hash;
  commit_point_ = record.commit_point;
  if (!record.range.keys.empty()) {
    accepted_.erase(accepted_.begin(), accepted_.upper_bound(record.range.keys.back()));
  }
}

void WalReplay::apply(const StageRecord& record) { replace_from(staged_, record.range); }

void WalReplay::apply(const InstallRecord& record) {
  truncate_markers(record.first_index - 1);
  markers_.push_back({record.last_index, record.last_hash, record.first_index - 1});
  const size_t kept_count = count_after_base(record.first_index - 1);
  const size_t total_count = std::max(kept_count, count_after_base(record.last_index));
  synced_.resize(total_count);
  staged_.resize(total_count);
  std::move(staged_.begin() + kept_count, staged_.end(), synced_.begin() + kept_count);
  staged_.clear();
  accepted_.clear();
  sync_point_hash_ = record.last_hash;
  commit_point_ = record.first_index - 1;
  set_metadata(record.metadata);
  // Only this record makes the lost ones irrelevant. A plain Metadata record after a gap may have
  // been written before the damage.
  has_gap_ = false;
}

// A record whose predecessors or payloads have been released precedes a rewrite or the suffix's
// end.
void WalReplay::apply(const GapSuffixRecord& record) {
  if (gap_suffix_.anchor != record.anchor || gap_suffix_.is_abandoned) gap_suffix_ = {};
  std::deque<KeyedBatch>& entries = gap_suffix_.entries;
  size_t offset = record.range.first_index - (record.anchor.index + 1);
  for (const OrderKey& key : record.range.keys) {
    KeyedBatch entry = resolve_key(key);
    if (offset > entries.size() || !entry.batch) return;
    // A rewrite may have been interrupted, so the earlier records stay needed.
    if (offset++ == entries.size()) entries.push_back(std::move(entry));
    gap_suffix_.anchor = record.anchor;
  }
}

KeyedBatch WalReplay::resolve_key(const OrderKey& key) const {
  BatchPointer batch = pool_->find(key.batch_id);
  const WalSequence first_sequence = batch ? batch->payload_sequence : WalSequence{};
  return {key, std::move(batch), first_sequence};
}

size_t WalReplay::count_after_base(LogIndex last_index) const {
  const uint64_t count = std::max(last_index, base_.point.index) - base_.point.index;
  return std::min(count, std::max(synced_.size(), staged_.size()) + kMaxHoleEntries);
}

void WalReplay::replace_from(std::vector<KeyedBatch>& entries, const KeyRange& range) const {
  const size_t previous_count = count_after_base(range.first_index - 1);
  const bool is_representable = range.first_index <= base_.point.index + previous_count + 1 &&
                                previous_count <= 2 * kMaxHoleEntries + batches_.size();
  if (!is_representable) {
    entries.assign(1, {});
    return;
  }
  entries.resize(previous_count);
  LogIndex index = range.first_index;
  for (const OrderKey& key : range.keys) {
    if (index > base_.point.index) entries.push_back(resolve_key(key));
    ++index;
  }
}

void WalReplay::truncate_markers(LogIndex index) {
  std::optional<SyncMarker> marker;
  for (; !markers_.empty() && markers_.back().last_index > index; markers_.pop_back()) {
    marker = markers_.back();
  }
  const LogIndex base_index = base_.point.index;
  if (!marker || index <= base_index || marker->last_index - base_index > synced_.size()) return;
  for (; marker->last_index > index; marker->last_index = marker->last_index - 1) {
    marker->last_hash =
        marker->last_hash - compute_key_hash(synced_[marker->last_index - base_index - 1].key);
  }
  markers_.push_back(*marker);
}

void WalReplay::guess_lost_keys(const KeyRange& range) {
  if (range.keys.empty()) return;
  const auto end = accepted_.lower_bound(range.keys.front());
  if (synced_.size() + std::distance(accepted_.begin(), end) !=
      count_after_base(range.first_index - 1))
    return;
  for (auto entry = accepted_.begin(); entry != end; ++entry) synced_.push_back(entry->second);
}

bool WalReplay::validate_synced_prefix() const {
  LogPoint point = base_.point;
  for (const KeyedBatch& entry : synced_) {
    if (!entry.batch || entry.key <= point.key) return false;
    point.key = entry.key;
    point.hash = point.hash + compute_key_hash(entry.key);
  }
  return synced_.empty() || point.hash == sync_point_hash_;
}

LogFragments WalReplay::collect_fragments() const {
  LogFragments fragments{.base = base_.point, .markers = markers_};
  std::erase_if(fragments.markers, [&](const SyncMarker& marker) {
    return marker.last_index <= fragments.base.index;
  });
  for (const KeyedBatch& entry : synced_) fragments.keys.push_back(entry.key);
  for (const auto& [key, entry] : accepted_) {
    if (key.view == metadata_.last_normal_view) fragments.unsynced_keys.push_back(key);
  }
  for (const BatchPointer& batch : batches_) fragments.payloads[batch->id] = batch->payload;
  return fragments;
}

void WalReplay::keep_readable_prefix(const LogFragments& fragments) {
  // A later marker's commit point may belong to entries that a lost record had replaced.
  commit_point_ = fragments.find_verified_marker().commit_point;
  synced_.resize(fragments.find_readable_index() - base_.point.index);
  if (!synced_.empty()) CIDREL_PROBE("protocol.replay_keeps_prefix");
  // The only intact record of a payload may follow its key's.
  for (KeyedBatch& entry : synced_) {
    if (!entry.batch) entry = resolve_key(entry.key);
  }
  accepted_ = std::move(accepted_at_gaps_[synced_.size()]);
}

Result<RestoredReplica> WalReplay::finish() {
  if (error_) return *error_;
  if (has_gap_) metadata_.disk_state = DiskState::kIncomplete;
  bool is_consistent = validate_synced_prefix();
  // A log can contradict a checkpoint from a later view. A majority then has a higher last normal
  // view, so no view change can choose this log, and dropping it loses nothing.
  const bool is_log_obsolete = base_.view > metadata_.last_normal_view;
  const LogIndex held_index = std::max(metadata_.checkpoint_index,
                                       markers_.empty() ? LogIndex() : markers_.back().last_index);
  LogFragments fragments;
  if (!metadata_.is_complete() || (!is_consistent && !is_log_obsolete)) {
    fragments = collect_fragments();
    if (!is_consistent) keep_readable_prefix(fragments);
    fragments.payloads.merge(detached_payloads_);
  } else if (!is_consistent) {
    synced_.clear();
    accepted_.clear();
  }
  if (stored_.point.index > base_.point.index + synced_.size()) move_base(stored_);
  RestoredLog log{base_.point, std::move(synced_), {}, {}, std::move(chunks_)};
  log.commit_point =
      std::clamp(commit_point_, stored_.point.index, log.base.index + log.synced.size());

  const OrderKey last_synced_key = log.synced.empty() ? log.base.key : log.synced.back().key;
  for (auto& [key, entry] : accepted_) {
    if (key <= last_synced_key || key.view != metadata_.last_normal_view) continue;
    is_consistent &= entry.batch != nullptr;
    if (!entry.batch) break;
    log.unsynced.push_back(std::move(entry));
  }

  const bool has_lost_checkpoint = checkpoint_.point.index < metadata_.checkpoint_index;
  if (has_lost_checkpoint || (!is_consistent && !is_log_obsolete)) {
    CIDREL_PROBE("protocol.replay_inconsistent");
    log_event(LogLevel::kError, "log_incomplete",
              "the write-ahead log does not continue the checkpoint at index {}",
              checkpoint_.point.index);
    // A replica that has never been normal in its epoch has voted for nothing in it. It may have
    // stopped between discarding an abandoned checkpoint and flushing the records that say so.
    if (get_epoch(metadata_.last_normal_view) == get_epoch(metadata_.view)) {
      metadata_.disk_state = DiskState::kIncomplete;
    }
    metadata_.checkpoint_index = checkpoint_.point.index;
  }
  if (!metadata_.is_complete()) gap_suffix_.is_abandoned = true;
  // A transferred checkpoint may be of a later generation, whose indexes name other replicas.
  if (stored_.view > metadata_.view &&
      get_generation(stored_.view) != get_generation(metadata_.view)) {
    metadata_.incarnations = {};
    metadata_.peer_marks = {};
  }
  metadata_.view = std::max(metadata_.view, stored_.view);
  const View commit_view = derive_commit_view(metadata_, stored_.view, log);
  batches_.clear();
  staged_.clear();
  accepted_.clear();
  accepted_at_gaps_.clear();
  return RestoredReplica{
      std::move(pool_),      std::move(log), metadata_,         commit_view,   lineage_,
      std::move(fragments),  held_index,     checkpoint_epoch_, view_history_, shutdown_record_,
      std::move(gap_suffix_)};
}

}  // namespace cidrel
