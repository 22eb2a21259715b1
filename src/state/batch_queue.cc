#include "state/batch_queue.h"

#include <algorithm>

#include "state/request_record.h"

namespace cidrel {
namespace {

constexpr size_t kMaxEntryCount = 16;
constexpr size_t kMaxRecycledCommands = 2048;
// The bytes to prefetch of a record. They cover an account and a hold of the ledger.
constexpr size_t kKeyedRecordBytes = 48;
constexpr size_t kPinnedRecordBytes = 80;

}  // namespace

BatchQueue::StagedEntry& BatchQueue::append_entry(const SharedBytes& payload) {
  if (free_entries_.empty()) free_entries_.push_back(std::make_unique<StagedEntry>());
  StagedEntry& entry = *entries_.emplace_back(std::move(free_entries_.back()));
  free_entries_.pop_back();
  preparer_.prepare_batch(payload, entry.batch);
  entry.prefetch_outcome = {};
  entry.group_counts = {};
  return entry;
}

void BatchQueue::push_payload(const SharedBytes& payload) {
  if (entries_.size() == kMaxEntryCount) pop_entry();
  StagedEntry& entry = append_entry(payload);
  // The buckets load while the index waits for its filters.
  if (entries_.size() == 1) advance_stage(kBuckets, kStageCount);
  entry.prefetch_outcome = index_.prefetch(entry.batch.request_keys, entry.batch.is_deferrable,
                                           entry.batch.verified_keys);
}

BatchQueue::Entry& BatchQueue::advance_to(const SharedBytes& payload) {
  // An entry owns its payload, so no other payload can have the same address.
  while (!entries_.empty() && entries_.front()->batch.payload != payload) pop_entry();
  return entries_.empty() ? append_entry(payload) : *entries_.front();
}

void BatchQueue::pop_entry() {
  PreparedBatch& batch = entries_.front()->batch;
  batch.payload.reset();
  if (batch.command_storage.size() <= kMaxRecycledCommands) {
    free_entries_.push_back(std::move(entries_.front()));
  }
  entries_.erase(entries_.begin());
}

void BatchQueue::prefetch_from(size_t group_index) {
  const bool is_starting = entries_.front()->group_counts[kLinkedBuckets] <= group_index;
  advance_stage(kBuckets, group_index + 5);
  advance_stage(kRecords, group_index + 4);
  prefetch_linked_records();
  linked_keys_.clear();
  advance_stage(kLinkedBuckets, group_index + 3);
  hasher_.hash_table_keys(linked_keys_, linked_hashes_);
  for (const uint64_t hash : linked_hashes_) table_->prefetch_bucket(static_cast<KeyHash>(hash));
  if (is_starting) prefetch_linked_records();
}

void BatchQueue::advance_stage(Stage stage, size_t group_end) {
  for (const auto& entry : entries_) {
    const std::span commands = entry->batch.commands;
    const size_t group_count = (commands.size() + kGroupCommands - 1) / kGroupCommands;
    const size_t end = std::min(group_end, group_count);
    if (size_t& begin = entry->group_counts[stage]; begin < end) {
      run_stage(stage, entry->batch, commands[begin * kGroupCommands].begin,
                commands[std::min(end * kGroupCommands, commands.size()) - 1].end);
      begin = end;
    }
    if (group_end <= group_count) return;
    group_end -= group_count;
  }
}

void BatchQueue::run_stage(Stage stage, const PreparedBatch& batch, HintCounts begin,
                           HintCounts end) {
  const StateTable& table = *table_;
  const auto key_hashes = std::span(batch.key_hashes).first(end.keys).subspan(begin.keys);
  const auto pin_keys = std::span(batch.pin_keys).first(end.pins).subspan(begin.pins);
  if (stage == kBuckets) {
    for (const uint64_t hash : key_hashes) table.prefetch_bucket(static_cast<KeyHash>(hash));
    for (const DedupKey& key : pin_keys) table.prefetch_bucket(make_pinned_key(key).hash);
    for (size_t index = begin.requests; may_requests_be_pinned_ && index < end.requests; ++index) {
      table.prefetch_bucket(make_pinned_key(batch.request_keys[index]).hash);
    }
  } else if (stage == kRecords) {
    for (const uint64_t hash : key_hashes) {
      table.prefetch_record(static_cast<KeyHash>(hash), kKeyedRecordBytes);
    }
    for (const DedupKey& key : pin_keys) {
      table.prefetch_record(make_pinned_key(key).hash, kPinnedRecordBytes);
    }
  } else {
    collect_linked_keys(batch, begin, end);
  }
}

void BatchQueue::collect_linked_keys(const PreparedBatch& batch, HintCounts begin, HintCounts end) {
  for (size_t index = begin.pins; index < end.pins; ++index) {
    const std::optional<uint8_t> offset = batch.pin_key_offsets[index];
    if (!offset) continue;
    if (const auto pinned = table_->find(make_pinned_key(batch.pin_keys[index]))) {
      const ByteView value = decode_pinned_record(*pinned).value;
      state_machine_.append_linked_keys(value, *offset, linked_keys_);
    }
  }
}

void BatchQueue::prefetch_linked_records() {
  for (const uint64_t hash : linked_hashes_) {
    table_->prefetch_record(static_cast<KeyHash>(hash), kKeyedRecordBytes);
  }
  linked_hashes_.clear();
}

}  // namespace cidrel
