#pragma once

#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "dedup/dedup_index.h"
#include "state/prepared_batch.h"
#include "state/state_table.h"

namespace cidrel {

// The batches that will probably be executed next, in order. It prepares them, and prefetches what
// their commands will read. It affects speed only.
//
// Each cache miss of a lookup gives the address of the next: a bucket, then a record, and for a key
// inside a pinned value another bucket and record. So groups of commands pass through four stages,
// one group apart and across batches, and no stage waits for memory while later commands are known.
class BatchQueue {
 public:
  static constexpr size_t kGroupCommands = 16;
  static constexpr size_t kRequestPrefetchDistance = 4;  // See DedupIndex::prefetch_recent().

  struct Entry {
    PreparedBatch batch;
    PrefetchOutcome prefetch_outcome;  // Of `batch.request_keys`.
  };

  // The table may be replaced between calls.
  BatchQueue(const CommandTable& commands, const KeyHasher& hasher,
             const std::unique_ptr<StateTable>& table, DedupIndex& index)
      : commands_(commands),
        hasher_(hasher),
        table_(table),
        index_(index),
        preparer_(commands, hasher) {}

  // Whether every new request ID is also looked up among the pinned values.
  void set_requests_may_be_pinned(bool may_be_pinned) { may_requests_be_pinned_ = may_be_pinned; }

  // Decodes, hashes and probes `payloads` on `runner`, which is destroyed before this object. No
  // call waits for that: push_payload() repeats what is unfinished.
  void prepare_in_background(std::vector<SharedBytes> payloads, TaskRunner& runner);
  uint64_t get_background_entry_count() const { return background_entry_count_; }
  // The payloads of the earlier calls will not be pushed next.
  void cancel_preparation() { tasks_.clear(); }
  // Drops the oldest entry if the queue is full.
  void push_payload(const SharedBytes& payload);
  // Makes the entry of `payload` the first one, and returns it. It is valid until it is removed.
  Entry& advance_to(const SharedBytes& payload);
  // To be called before the commands of the first entry from `group_index * kGroupCommands` run.
  void prefetch_from(size_t group_index);
  void pop_entry();

 private:
  // The fourth stage, prefetch_linked_records(), takes what the third left in `linked_hashes_`.
  enum Stage : size_t { kBuckets, kRecords, kLinkedBuckets, kStageCount };

  struct StagedEntry : Entry {
    std::array<size_t, kStageCount> group_counts{};  // The groups that have passed each stage.
  };

  struct PreparationTask;

  std::unique_ptr<StagedEntry> take_free_entry();
  // Returns null unless a task has prepared `payload`.
  std::unique_ptr<StagedEntry> take_prepared_entry(const SharedBytes& payload);
  StagedEntry& append_entry(const SharedBytes& payload);
  // Applies `stage` to the groups before `group_end`, which counts from the first entry.
  void advance_stage(Stage stage, size_t group_end);
  void run_stage(Stage stage, const PreparedBatch& batch, HintCounts begin, HintCounts end);
  void collect_linked_keys(const PreparedBatch& batch, HintCounts begin, HintCounts end);
  void prefetch_linked_records();

  const CommandTable& commands_;
  const KeyHasher& hasher_;
  const std::unique_ptr<StateTable>& table_;
  DedupIndex& index_;
  BatchPreparer preparer_;
  bool may_requests_be_pinned_ = false;
  std::vector<std::unique_ptr<StagedEntry>> entries_;
  std::vector<std::unique_ptr<StagedEntry>> free_entries_;  // The last one is the most cached.
  std::deque<std::shared_ptr<PreparationTask>> tasks_;
  uint64_t background_entry_count_ = 0;
  std::vector<ByteView> linked_keys_;
  std::vector<uint64_t> linked_hashes_;
};

}  // namespace cidrel
