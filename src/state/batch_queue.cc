#include "state/batch_queue.h"

#include <algorithm>
#include <atomic>

#include "state/request_record.h"

namespace cidrel {
namespace {

constexpr size_t kMaxEntryCount = 16;
constexpr size_t kMaxRecycledCommands = 2048;
// The bytes to prefetch of a record. They cover an account and a hold of the ledger.
constexpr size_t kKeyedRecordBytes = 48;
constexpr size_t kPinnedRecordBytes = 80;

template <typename Element>
void prefetch_elements(std::span<const Element> elements, size_t max_count) {
  prefetch_bytes({reinterpret_cast<const char*>(elements.data()),
                  std::min(elements.size(), max_count) * sizeof(Element)});
}

// Another core has written them.
void prefetch_arrays(const PreparedBatch& batch) {
  const auto prefetch_starts = [](const auto&... arrays) {
    (prefetch_elements(std::span(arrays), BatchQueue::kGroupCommands / 2), ...);
  };
  prefetch_starts(batch.members, batch.commands, batch.segments, batch.request_keys,
                  batch.is_deferrable, batch.id_times, batch.fingerprints, batch.keys,
                  batch.key_hashes, batch.pin_ids, batch.pin_keys, batch.pin_key_offsets);
}

}  // namespace

struct BatchQueue::PreparationTask {
  std::vector<SharedBytes> payloads;
  // By payload. The runner owns those from `finished_count` on.
  std::vector<std::unique_ptr<StagedEntry>> entries;
  std::atomic<size_t> finished_count = 0;
  std::atomic<size_t> pushed_count = 0;  // The runner skips those.
};

void BatchQueue::prepare_in_background(std::vector<SharedBytes> payloads, TaskRunner& runner) {
  const auto task = tasks_.emplace_back(std::make_shared<PreparationTask>());
  task->payloads = std::move(payloads);
  task->entries.resize(task->payloads.size());
  for (auto& entry : task->entries) entry = take_free_entry();
  runner.submit(
      [task, &commands = commands_, &hasher = hasher_, probe_filters = index_.create_prober()] {
        BatchPreparer preparer(commands, hasher);
        for (size_t index = 0; index < task->payloads.size(); ++index) {
          if (index < task->pushed_count.load(std::memory_order_relaxed)) continue;
          StagedEntry& entry = *task->entries[index];
          preparer.prepare_batch(task->payloads[index], entry.batch);
          entry.prefetch_outcome = probe_filters(entry.batch.request_keys);
          entry.group_counts = {};
          task->finished_count.store(index + 1, std::memory_order_release);
        }
      },
      {});
}

std::unique_ptr<BatchQueue::StagedEntry> BatchQueue::take_prepared_entry(
    const SharedBytes& payload) {
  if (tasks_.empty()) return nullptr;
  PreparationTask& task = *tasks_.front();
  const size_t index = task.pushed_count.load(std::memory_order_relaxed);
  if (task.payloads[index] != payload) return nullptr;
  std::unique_ptr<StagedEntry> entry;
  if (index < task.finished_count.load(std::memory_order_acquire))
    entry = std::move(task.entries[index]);
  task.pushed_count.store(index + 1, std::memory_order_relaxed);
  if (index + 1 == task.payloads.size()) tasks_.pop_front();
  return entry;
}

std::unique_ptr<BatchQueue::StagedEntry> BatchQueue::take_free_entry() {
  if (free_entries_.empty()) return std::make_unique<StagedEntry>();
  std::unique_ptr<StagedEntry> entry = std::move(free_entries_.back());
  free_entries_.pop_back();
  return entry;
}

BatchQueue::StagedEntry& BatchQueue::append_entry(const SharedBytes& payload) {
  if (std::unique_ptr<StagedEntry> prepared = take_prepared_entry(payload)) {
    ++background_entry_count_;
    prefetch_arrays(prepared->batch);
    return *entries_.emplace_back(std::move(prepared));
  }
  StagedEntry& entry = *entries_.emplace_back(take_free_entry());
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
  if (entry.prefetch_outcome.miss_generation != 0) {
    // The executor prefetches for the later keys.
    const std::span keys(entry.batch.request_keys);
    for (const DedupKey& key : keys.first(std::min(keys.size(), kRequestPrefetchDistance)))
      index_.prefetch_recent(key);
    return;
  }
  entry.prefetch_outcome = index_.prefetch(entry.batch.request_keys, entry.batch.is_deferrable,
                                           entry.batch.verified_keys, entry.batch.id_times);
}

BatchQueue::Entry& BatchQueue::advance_to(const SharedBytes& payload) {
  // An entry owns its payload, so no other payload can have the same address.
  while (!entries_.empty() && entries_.front()->batch.payload != payload) pop_entry();
  return entries_.empty() ? append_entry(payload) : *entries_.front();
}

void BatchQueue::pop_entry() {
  PreparedBatch& batch = entries_.front()->batch;
  batch.payload.reset();
  // A backlog has many entries, so none may keep the memory of a much larger batch.
  const size_t max_command_count =
      tasks_.empty() ? kMaxRecycledCommands : 4 * (batch.commands.size() + kGroupCommands);
  if (batch.command_storage.size() <= max_command_count) {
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
    // For the next group.
    prefetch_elements(std::span(batch.key_hashes).subspan(end.keys), 2 * kGroupCommands);
    prefetch_elements(std::span(batch.pin_keys).subspan(end.pins), kGroupCommands);
    prefetch_elements(std::span(batch.request_keys).subspan(end.requests), kGroupCommands + 1);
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
      commands_.get_state_machine().append_linked_keys(value, *offset, linked_keys_);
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
