#include "protocol/log/replica_log.h"

#include <algorithm>

#include "base/assert.h"
#include "base/coverage.h"
#include "base/logging.h"
#include "protocol/types/options.h"

namespace cidrel {
namespace {

constexpr uint64_t kMaxKeysPerRecord = 4096;
// Of Batch::get_memory_bytes(). A read by log index decodes whole chunks.
constexpr uint64_t kMaxChunkBytes = 256 << 10;
constexpr size_t kArenaChunkBytes = 2 * kMaxPayloadBytes;

}  // namespace

ReplicaLog::ReplicaLog(WriteAheadLog& wal, RestoredLog restored)
    : wal_(wal),
      writer_(wal),
      base_(restored.base),
      retired_index_(base_.index),
      retired_payloads_(kArenaChunkBytes),
      chunks_(base_.index, std::move(restored.chunks)),
      commit_point_(restored.commit_point) {
  for (KeyedBatch& entry : restored.synced) push_synced(std::move(entry));
  for (KeyedBatch& entry : restored.unsynced) {
    unsynced_bytes_ += entry.batch->get_memory_bytes();
    push_unsynced(std::move(entry));
  }
  marked_index_ = get_sync_point();
}

ReplicaLog::Entry& ReplicaLog::get_entry(LogIndex index) {
  CIDREL_ASSERT(index > base_.index && index <= get_sync_point(),
                "index {}, base {}, sync point {}", index, base_.index, get_sync_point());
  return synced_[index - base_.index - 1];
}

LogPoint ReplicaLog::get_point(LogIndex index) const {
  if (index == base_.index) return base_;
  const KeyedBatch& entry = get_keyed_batch(index);
  if (index <= get_sync_point()) return {index, entry.key, static_cast<const Entry&>(entry).hash};
  const Hash128 suffix_hash =
      static_cast<const UnsyncedEntry&>(entry).running_hash - popped_running_hash_;
  return {index, entry.key, get_point(get_sync_point()).hash + suffix_hash};
}

const KeyedBatch& ReplicaLog::get_keyed_batch(LogIndex index) const {
  CIDREL_ASSERT(index > base_.index && index <= get_last_index(),
                "index {}, base {}, last index {}", index, base_.index, get_last_index());
  if (index <= get_sync_point()) return synced_[index - base_.index - 1];
  return unsynced_[index - get_sync_point() - 1];
}

std::optional<LogIndex> ReplicaLog::find_index(const OrderKey& key) const {
  const auto find_in = [&](const auto& entries, LogIndex previous) -> std::optional<LogIndex> {
    const auto found = std::ranges::lower_bound(entries, key, {}, &KeyedBatch::key);
    if (found == entries.end() || found->key != key) return std::nullopt;
    return previous + 1 + static_cast<uint64_t>(found - entries.begin());
  };
  if (key <= get_point(get_sync_point()).key) return find_in(synced_, base_.index);
  return find_in(unsynced_, get_sync_point());
}

std::optional<ByteView> ReplicaLog::find_payload(const OrderKey& key) const {
  // A replica that catches up asks for consecutive entries, and a search misses the cache often.
  const LogIndex next_index = last_payload_index_ + 1;
  const bool is_next = next_index > base_.index && next_index <= get_last_index() &&
                       get_keyed_batch(next_index).key == key;
  const std::optional<LogIndex> index = is_next ? next_index : find_index(key);
  if (!index) return std::nullopt;
  last_payload_index_ = *index;
  if (*index <= get_sync_point()) return synced_[*index - base_.index - 1].get_payload();
  return *get_keyed_batch(*index).batch->payload;
}

uint64_t ReplicaLog::count_bytes_after(LogIndex index) const {
  if (index == get_sync_point()) return unsynced_bytes_;
  const uint64_t offset =
      index == base_.index ? base_offset_ : synced_[index - base_.index - 1].end_offset;
  return synced_.back().end_offset - offset + unsynced_bytes_;
}

bool ReplicaLog::can_accept(const OrderKey& key) const {
  return key > get_point(get_last_index()).key && !early_buffer_.contains(key);
}

void ReplicaLog::accept(const OrderKey& key, const BatchPointer& batch) {
  const bool has_payload = !has_stored_payload(*batch);
  const WalSequence sequence =
      writer_.append(AcceptRecord{key, has_payload}, has_payload ? *batch->payload : ByteView());
  if (has_payload) batch->payload_sequence = sequence;
  batch->key = key;
  unsynced_bytes_ += batch->get_memory_bytes();
  early_buffer_.emplace(key,
                        EarlyEntry{{key, batch, batch->payload_sequence, has_payload}, sequence});
}

std::optional<ClusterTime> ReplicaLog::get_next_deadline() const {
  if (early_buffer_.empty()) return std::nullopt;
  return early_buffer_.begin()->first.deadline;
}

bool ReplicaLog::release_next(ClusterTime now) {
  const auto first = early_buffer_.begin();
  if (first == early_buffer_.end() || first->first.deadline > now) return false;
  // Batches are written in arrival order, so an earlier key can have a later record.
  vote_barrier_ = std::max(vote_barrier_, first->second.accept_sequence);
  push_unsynced(std::move(first->second));
  early_buffer_.erase(first);
  return true;
}

ReplicaLog::SyncOutcome ReplicaLog::append_synced(const OrderKey& key, const BatchPointer& batch) {
  std::vector<BatchPointer> dropped_batches = drop_unsynced_before(key);
  bool is_repair = !dropped_batches.empty();
  if (unsynced_.empty() && !early_buffer_.empty() && early_buffer_.begin()->first == key) {
    release_next(key.deadline);
  }
  if (!unsynced_.empty() && unsynced_.front().key == key) {
    push_synced(pop_unsynced());
  } else {
    is_repair = true;
    push_synced(store_payload(key, batch));
  }
  has_unmarked_repair_ |= is_repair;
  if (is_repair) record_change_after(get_sync_point() - 1);
  return {is_repair, std::move(dropped_batches)};
}

template <typename MakeRecord>
WalSequence ReplicaLog::write_key_ranges(LogIndex first_index, MakeRecord make_record) {
  WalSequence sequence;
  do {
    const uint64_t count = std::min(get_sync_point() + 1 - first_index, kMaxKeysPerRecord);
    KeyRange range{first_index, {}};
    range.keys.reserve(count);
    for (uint64_t offset = 0; offset < count; ++offset) {
      range.keys.push_back(get_entry(first_index + offset).key);
    }
    first_index = first_index + count;
    sequence = writer_.append(make_record(std::move(range), first_index - 1));
  } while (first_index <= get_sync_point());
  return sequence;
}

WalSequence ReplicaLog::write_sync_marker() {
  if (marked_index_ == get_sync_point() && !needs_truncation_marker_) return marker_sequence_;
  marker_sequence_ = write_key_ranges(marked_index_ + 1, [&](KeyRange range, LogIndex last_index) {
    return SyncRecord{std::move(range), get_point(last_index).hash,
                      std::min(commit_point_, last_index)};
  });
  marked_index_ = get_sync_point();
  marked_commit_point_ = commit_point_;
  needs_truncation_marker_ = false;
  // Without this marker, a replay would lack the added entries and revive the dropped ones.
  if (std::exchange(has_unmarked_repair_, false)) vote_barrier_ = marker_sequence_;
  return marker_sequence_;
}

void ReplicaLog::advance_commit_point(LogIndex index) {
  commit_point_ = std::max(commit_point_, std::min(index, get_sync_point()));
}

void ReplicaLog::commit_held_prefix(LogIndex index) {
  while (get_sync_point() < index) {
    const KeyedBatch entry = get_keyed_batch(get_sync_point() + 1);
    append_synced(entry.key, entry.batch);
  }
  advance_commit_point(index);
}

void ReplicaLog::write_commit_marker() {
  if (commit_point_ <= std::max(marked_commit_point_, base_.index)) return;
  needs_truncation_marker_ = true;
  write_sync_marker();
}

KeyedBatch ReplicaLog::store_payload(const OrderKey& key, const BatchPointer& batch) {
  const bool is_new = !has_stored_payload(*batch);
  if (is_new) batch->payload_sequence = writer_.append(PayloadRecord{key}, *batch->payload);
  return {key, batch, batch->payload_sequence, is_new};
}

void ReplicaLog::truncate(LogIndex index) {
  CIDREL_ASSERT(index >= commit_point_, "index {}, commit point {}", index, commit_point_);
  if (index < get_sync_point()) {
    log_event(LogLevel::kWarning, "entries_dropped",
              "dropping the entries {} to {} of view {}, which a later view lacks", index + 1,
              get_sync_point(), synced_.back().key.view);
  }
  drop_unsynced_before({View{UINT64_MAX}, ClusterTime::max(), {}});
  for (; get_sync_point() > index; synced_.pop_back()) erase_key(synced_.back());
  marked_index_ = std::min(marked_index_, index);
  needs_truncation_marker_ = true;
}

void ReplicaLog::record_change_after(LogIndex index) {
  rollback_index_ = std::min(rollback_index_.value_or(index), index);
}

void ReplicaLog::stage(const OrderKey& key, const BatchPointer& batch) {
  last_staged_hash_ = get_last_staged_point().hash + compute_key_hash(key);
  staged_.push_back(store_payload(key, batch));
}

LogPoint ReplicaLog::get_last_staged_point() const {
  if (staged_.empty()) return get_point(commit_point_);
  return {commit_point_ + staged_.size(), staged_.back().key, last_staged_hash_};
}

void ReplicaLog::commit_first_staged() {
  const KeyedBatch& entry = staged_.front();
  if (commit_point_ < get_sync_point() && get_entry(commit_point_ + 1).key != entry.key) {
    CIDREL_PROBE("protocol.committed_entry_replaces_obsolete_log");
    truncate(commit_point_);
    record_change_after(commit_point_);
  }
  if (commit_point_ == get_sync_point()) append_synced(entry.key, entry.batch);
  ++commit_point_;
  staged_.pop_front();
}

void ReplicaLog::install_staged(const Metadata& metadata) {
  write_sync_marker();
  const LogIndex first_index = commit_point_ + 1;
  LogIndex common_index = commit_point_;
  for (const KeyedBatch& entry : staged_) {
    if (common_index == get_last_index() || get_keyed_batch(common_index + 1).key != entry.key)
      break;
    ++common_index;
  }
  record_change_after(common_index);
  truncate(std::min(common_index, get_sync_point()));
  auto next = staged_.begin() + static_cast<ptrdiff_t>(get_sync_point() - commit_point_);
  for (; next != staged_.end(); ++next) push_synced(std::move(*next));
  staged_.clear();

  write_key_ranges(first_index,
                   [](KeyRange range, LogIndex) { return StageRecord{std::move(range)}; });
  marked_index_ = get_sync_point();
  needs_truncation_marker_ = false;
  marker_sequence_ = vote_barrier_ = writer_.append(
      InstallRecord{first_index, marked_index_, get_point(marked_index_).hash, metadata},
      encode_values(metadata.designated_quorum));
}

void ReplicaLog::adopt_checkpoint(const LogPoint& point) {
  if (point.index <= base_.index) return;  // Only the execution was behind.
  // The disk may still have the chunks of a discarded log, if a crash has interrupted clear().
  if (commit_point_.value == 0) writer_.append(IndexRecord{});
  if (!adopt_prefix(point)) return;
  chunks_.add_chunk({point.index, wal_.get_last_sequence() + 1, wal_.get_last_sequence()});
}

void ReplicaLog::append_page(LogPage page) {
  index_committed_entries(page.range.view);
  if (!adopt_prefix(page.range.last)) return;
  record_change_after(page.range.previous.index);
  const uint64_t page_bytes = page.entries.size();
  write_page(std::move(page));
  rewrite_unsynced_entries(page_bytes / 2);
}

// An unsynced entry may carry a fast vote, so it stays until a page reaches its key. Its first
// record would meanwhile keep all later pages from being released.
void ReplicaLog::rewrite_unsynced_entries(uint64_t budget_bytes) {
  rewrite_credit_bytes_ += budget_bytes;
  for (auto entry = std::ranges::upper_bound(unsynced_, last_rewritten_key_, {}, &KeyedBatch::key);
       entry != unsynced_.end(); ++entry) {
    Batch& batch = *entry->batch;
    if (rewrite_credit_bytes_ < batch.payload->size()) return;
    rewrite_credit_bytes_ -= batch.payload->size();
    entry->first_sequence = batch.payload_sequence =
        writer_.append(AcceptRecord{entry->key, true}, *batch.payload);
    entry->is_key_stored = true;
    last_rewritten_key_ = entry->key;
  }
  last_rewritten_key_ = {};
  rewrite_credit_bytes_ = 0;
}

void ReplicaLog::append_committed(std::vector<KeyedBatch> entries, View commit_view) {
  CIDREL_ASSERT(is_fully_committed() && !entries.empty(), "commit point {}, last index {}",
                commit_point_, get_last_index());
  index_committed_entries(commit_view);
  const LogPoint previous = get_point(commit_point_);
  LogPage page{{previous, previous, commit_view}};
  for (KeyedBatch& entry : entries) {
    page.append_entry(entry.key, *entry.batch->payload);
    push_synced(std::move(entry));
  }
  commit_point_ = marked_index_ = get_sync_point();
  write_page(std::move(page));
}

void ReplicaLog::write_page(LogPage page) {
  page.compress_entries();
  // The record replaces the synced entries by itself.
  needs_truncation_marker_ = false;
  marker_sequence_ = vote_barrier_ = writer_.append(PageRecord{page.range}, page.frame);
  chunks_.add_chunk({page.range.last.index, marker_sequence_, marker_sequence_});
}

bool ReplicaLog::adopt_prefix(const LogPoint& point) {
  staged_.clear();
  write_sync_marker();
  if (point.index > get_sync_point()) {
    // The sync rule for a whole prefix: entries with greater keys may have been voted for.
    OrderKey next_key = point.key;
    ++next_key.batch_id.sequence;
    drop_unsynced_before(next_key);
  } else if (get_point(point.index) == point) {
    advance_commit_point(point.index);
    return false;
  } else {
    CIDREL_PROBE("protocol.checkpoint_replaces_obsolete_log");
    truncate(commit_point_);
  }
  for (const Entry& entry : synced_) erase_key(entry);
  synced_.clear();
  retired_payloads_.clear();
  retired_index_ = point.index;
  base_ = point;
  commit_point_ = marked_index_ = point.index;
  return true;
}

void ReplicaLog::clear() {
  commit_point_ = base_.index;
  truncate(base_.index);
  rollback_index_.reset();
  staged_.clear();
  retired_payloads_.clear();
  chunks_ = {{}, {}};
  writer_.append(IndexRecord{});
  base_ = {};
  commit_point_ = marked_index_ = retired_index_ = {};
  write_sync_marker();
}

void ReplicaLog::index_committed_entries(View commit_view) {
  // A replay checks an index record against the synced entries.
  if (marked_index_ < commit_point_) write_sync_marker();
  Bytes body;
  for (LogIndex index = get_indexed_index(); index < commit_point_;) {
    const LogPoint previous = get_point(index);
    const uint64_t end_offset = get_entry(index + 1).end_offset + kMaxChunkBytes;
    EntryReferenceWriter references(body);
    WalSequence first_sequence{UINT64_MAX};
    while (index < commit_point_ && get_entry(index + 1).end_offset < end_offset) {
      const Entry& entry = get_entry(++index);
      references.add_reference(
          {entry.first_sequence, entry.is_key_stored ? std::nullopt : std::optional(entry.key)});
      first_sequence = std::min(first_sequence, entry.first_sequence);
    }
    chunks_.add_chunk(
        {index, first_sequence,
         writer_.append(IndexRecord{{previous, get_point(index), commit_view}}, body)});
  }
}

void ReplicaLog::retire_through(LogIndex index) {
  CIDREL_ASSERT(index <= commit_point_, "index {}, commit point {}", index, commit_point_);
  while (retired_index_ < index) {
    Entry& entry = get_entry(++retired_index_);
    entry.retired_payload = retired_payloads_.store(*entry.batch->payload);
    // A resent copy of the batch is a new entry from now on, since these results are gone.
    erase_key(entry);
    entry.batch.reset();
    Bytes().swap(entry.results);
  }
}

void ReplicaLog::trim_first_entry() {
  retire_through(base_.index + 1);
  base_ = get_point(base_.index + 1);
  base_offset_ = synced_.front().end_offset;
  retired_payloads_.release_oldest();
  synced_.pop_front();
}

WalSequence ReplicaLog::raise_wal_floor(LogIndex index, WalSequence max_floor) {
  chunks_.drop_through(std::min(index, get_stored_index()));
  WalSequence floor = chunks_.find_floor(index, std::min(max_floor, wal_.get_last_sequence() + 1));
  for (LogIndex next = get_indexed_index() + 1; next <= get_last_index(); ++next) {
    floor = std::min(floor, get_keyed_batch(next).first_sequence);
  }
  for (const auto& [key, entry] : early_buffer_) floor = std::min(floor, entry.first_sequence);
  for (const KeyedBatch& entry : staged_) floor = std::min(floor, entry.first_sequence);
  wal_floor_ = std::max(wal_floor_, floor);
  return floor;
}

bool ReplicaLog::has_stored_payload(const Batch& batch) const {
  return batch.payload_sequence >= wal_floor_;
}

void ReplicaLog::push_synced(KeyedBatch entry) {
  const LogPoint previous = get_point(get_sync_point());
  CIDREL_ASSERT(entry.key > previous.key, "key order is broken after index {}", previous.index);
  const Hash128 hash = previous.hash + compute_key_hash(entry.key);
  const uint64_t end_offset = (synced_.empty() ? base_offset_ : synced_.back().end_offset) +
                              entry.batch->get_memory_bytes();
  entry.batch->key = entry.key;
  entry.batch->was_synced = true;
  const uint8_t skipped_replicas = entry.batch->skipped_replicas;
  synced_.push_back({std::move(entry), hash, end_offset, skipped_replicas, {}, {}});
}

void ReplicaLog::push_unsynced(KeyedBatch entry) {
  const Hash128 previous = unsynced_.empty() ? popped_running_hash_ : unsynced_.back().running_hash;
  const Hash128 running_hash = previous + compute_key_hash(entry.key);
  if (!entry.batch->key) entry.batch->key = entry.key;
  unsynced_.push_back({std::move(entry), running_hash});
}

KeyedBatch ReplicaLog::pop_unsynced() {
  popped_running_hash_ = unsynced_.front().running_hash;
  KeyedBatch entry = std::move(unsynced_.front());
  unsynced_.pop_front();
  unsynced_bytes_ -= entry.batch->get_memory_bytes();
  return entry;
}

void ReplicaLog::erase_key(const KeyedBatch& entry) {
  if (entry.batch && entry.batch->key == entry.key) entry.batch->key.reset();
}

std::vector<BatchPointer> ReplicaLog::drop_unsynced_before(const OrderKey& key) {
  std::vector<BatchPointer> dropped_batches;
  while (true) {
    if (unsynced_.empty() && !early_buffer_.empty() && early_buffer_.begin()->first < key) {
      release_next(ClusterTime::max());
    }
    if (unsynced_.empty() || unsynced_.front().key >= key) return dropped_batches;
    KeyedBatch entry = pop_unsynced();
    erase_key(entry);
    dropped_batches.push_back(std::move(entry.batch));
  }
}

}  // namespace cidrel
