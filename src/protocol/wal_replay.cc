#include "protocol/wal_replay.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"

namespace cidrel {
namespace {

// A hole this long cannot be replaced by later records, so it need not be represented exactly.
constexpr size_t kMaxHoleEntries = size_t{1} << 22;

}  // namespace

void format_replica_log(WriteAheadLog& wal) {
  WalRecordWriter(wal).append(Metadata{.is_complete = true, .is_newly_formatted = true});
}

void WalReplay::handle_record(WalSequence sequence, ByteView record) {
  ByteReader reader(record);
  const std::optional<WalRecord> decoded = decode_tagged<WalRecord>(kWalRecordVersion, reader);
  if (!decoded) {
    error_ = make_error(
        "write-ahead log record {} has format version {} or is malformed; this release reads "
        "version {}",
        sequence, record.empty() ? 0 : static_cast<uint8_t>(record.front()), kWalRecordVersion);
    return;
  }
  sequence_ = sequence;
  payload_ = reader.get_remainder();
  std::visit([this](const auto& content) { apply(content); }, *decoded);
}

void WalReplay::handle_gap() {
  CIDREL_PROBE("protocol.replay_gap");
  has_gap_ = true;
}

void WalReplay::apply(const Metadata& metadata) {
  metadata_ = metadata;
  if (!metadata.is_newly_formatted) lineage_ = decode_value<LogLineage>(payload_);
}

void WalReplay::apply(const PayloadRecord& record) {
  batches_.push_back(pool_->intern(record.batch_id, payload_));
  batches_.back()->payload_sequence = sequence_;
}

void WalReplay::apply(const AcceptRecord& record) {
  if (record.has_payload) apply(PayloadRecord{record.key.batch_id});
  accepted_[record.key] = resolve_key(record.key);
}

void WalReplay::apply(const SyncRecord& record) {
  replace_from(synced_, record.range);
  sync_point_hash_ = record.last_hash;
  commit_point_ = record.commit_point;
  if (!record.range.keys.empty()) {
    accepted_.erase(accepted_.begin(), accepted_.upper_bound(record.range.keys.back()));
  }
}

void WalReplay::apply(const StageRecord& record) { replace_from(staged_, record.range); }

void WalReplay::apply(const InstallRecord& record) {
  const size_t kept_count = count_after_checkpoint(record.first_index - 1);
  const size_t total_count = std::max(kept_count, count_after_checkpoint(record.last_index));
  synced_.resize(total_count);
  staged_.resize(total_count);
  std::move(staged_.begin() + kept_count, staged_.end(), synced_.begin() + kept_count);
  staged_.clear();
  accepted_.clear();
  sync_point_hash_ = record.last_hash;
  commit_point_ = record.first_index - 1;
  metadata_ = record.metadata;
  // Only this record makes the lost ones irrelevant. A plain Metadata record after a gap may have
  // been written before the damage.
  has_gap_ = false;
}

KeyedBatch WalReplay::resolve_key(const OrderKey& key) const {
  BatchPointer batch = pool_->find(key.batch_id);
  const WalSequence first_sequence = batch ? batch->payload_sequence : WalSequence{};
  return {key, std::move(batch), first_sequence};
}

size_t WalReplay::count_after_checkpoint(LogIndex last_index) const {
  const uint64_t count = std::max(last_index, checkpoint_.point.index) - checkpoint_.point.index;
  return std::min(count, std::max(synced_.size(), staged_.size()) + kMaxHoleEntries);
}

void WalReplay::replace_from(std::vector<KeyedBatch>& entries, const KeyRange& range) const {
  const size_t previous_count = count_after_checkpoint(range.first_index - 1);
  const bool is_representable = range.first_index <= checkpoint_.point.index + previous_count + 1 &&
                                previous_count <= 2 * kMaxHoleEntries + batches_.size();
  if (!is_representable) {
    entries.assign(1, {});
    return;
  }
  entries.resize(previous_count);
  LogIndex index = range.first_index;
  for (const OrderKey& key : range.keys) {
    if (index > checkpoint_.point.index) entries.push_back(resolve_key(key));
    ++index;
  }
}

bool WalReplay::validate_synced_prefix() {
  LogPoint point = checkpoint_.point;
  for (size_t offset = 0; offset < synced_.size(); ++offset) {
    const KeyedBatch& entry = synced_[offset];
    if (!entry.batch || entry.key <= point.key) {
      synced_.clear();
      return false;
    }
    point.key = entry.key;
    point.hash = point.hash + compute_key_hash(entry.key);
  }
  if (synced_.empty() || point.hash == sync_point_hash_) return true;
  synced_.clear();
  return false;
}

Result<RestoredReplica> WalReplay::finish() {
  if (error_) return *error_;
  if (has_gap_) metadata_.is_complete = false;
  bool is_consistent = validate_synced_prefix();
  RestoredLog log{checkpoint_.point, std::move(synced_), {}, {}};
  log.commit_point = std::clamp(commit_point_, log.base.index, log.base.index + log.synced.size());

  const OrderKey last_synced_key = log.synced.empty() ? log.base.key : log.synced.back().key;
  for (auto& [key, entry] : accepted_) {
    if (key <= last_synced_key || key.view != metadata_.last_normal_view) continue;
    is_consistent &= entry.batch != nullptr;
    if (is_consistent) log.unsynced.push_back(std::move(entry));
  }

  // A log can contradict a checkpoint from a later view. A majority then has a higher last normal
  // view, so no view change can choose this log, and dropping it loses nothing.
  const bool is_log_obsolete = checkpoint_.view > metadata_.last_normal_view;
  const bool has_lost_checkpoint = checkpoint_.point.index < metadata_.checkpoint_index;
  if (has_lost_checkpoint || (!is_consistent && !is_log_obsolete)) {
    CIDREL_PROBE("protocol.replay_inconsistent");
    log_event(LogLevel::kError, "log_incomplete",
              "the write-ahead log does not continue the checkpoint at index {}",
              checkpoint_.point.index);
    // A replica that has never been normal in its epoch has voted for nothing in it. It may have
    // stopped between discarding an abandoned checkpoint and flushing the records that say so.
    if (get_epoch(metadata_.last_normal_view) == get_epoch(metadata_.view)) {
      metadata_.is_complete = false;
    }
    metadata_.checkpoint_index = checkpoint_.point.index;
  }
  metadata_.view = std::max(metadata_.view, checkpoint_.view);
  const View commit_view =
      std::max(checkpoint_.view, metadata_.is_complete ? metadata_.last_normal_view : View{});
  batches_.clear();
  staged_.clear();
  accepted_.clear();
  return RestoredReplica{std::move(pool_), std::move(log), metadata_, commit_view, lineage_};
}

}  // namespace cidrel
