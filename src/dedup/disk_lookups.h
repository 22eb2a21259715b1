#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/metrics.h"
#include "dedup/background_context.h"

namespace cidrel {

struct DedupKeyHasher {
  size_t operator()(const DedupKey& key) const { return key.low ^ key.high; }
};

// Searches runs for keys that matched a filter, on several runners, and keeps the outcomes.
//
// The outcome for a deferred command is reserved: it is not evicted before the command returns. So
// each read answers a command, however many are outstanding. There are up to `max_cached_lookups`
// reserved outcomes, and about as many others.
class DiskLookups {
 public:
  using RunList = std::vector<std::shared_ptr<const Run>>;

  explicit DiskLookups(BackgroundContext& context) : context_(context) {}

  // Returns whether the outcome for `key` is known. Starts a search of `runs` if there is none.
  bool resolve(const DedupKey& key, RunList runs);
  // Queues a search of `runs` and reserves its outcome, unless all reservations are in use.
  void reserve_outcome(const DedupKey& key, RunList runs);
  // Returns whether the outcome for `key` is known, and in that case ends its reservation.
  bool claim_outcome(const DedupKey& key);
  // Ends the reservations of outcomes that have not been claimed for 1 to 2 s.
  void expire_reservations(MonotonicTime now);
  // Records an outcome that is known without a search.
  void store_outcome(const DedupKey& key, RunMatches matches);

  // Returns the record that a finished search found.
  std::optional<DedupRecord> find(const DedupKey& key) const {
    const RunMatches* outcome = find_outcome(key);
    if (outcome == nullptr || !outcome->record) return std::nullopt;
    return outcome->record->get_view();
  }
  // Returns null unless a search for `key` has finished.
  const RunMatches* find_outcome(const DedupKey& key) const {
    const auto entry = lookups_.find(key);
    return entry != lookups_.end() && entry->second.state == State::kFinished
               ? &entry->second.matches
               : nullptr;
  }
  bool is_searching(const DedupKey& key) const {
    const auto entry = lookups_.find(key);
    return entry != lookups_.end() && entry->second.state == State::kSearching;
  }
  bool is_full() const {
    return lookups_.size() - reserved_count_ >= context_.get_options().max_cached_lookups;
  }
  // Searches run in order, so a required one waits for the prefetches that are pending.
  bool has_prefetch_capacity() const { return !is_full() && pending_count_ < kMaxPendingCount; }
  uint64_t count_finished() const { return finished_count_; }

  // Forgets the outcomes, including those of unfinished searches, that are not reserved or for
  // which `is_stale` holds.
  void evict_outcomes(const std::function<bool(const DedupKey&)>& is_stale = {});
  void clear();
  // Counts the calls of evict_outcomes() and clear(), from 1.
  uint64_t get_generation() const { return generation_; }
  void report_metrics(MetricSink& sink) const;

 private:
  static constexpr size_t kMaxPendingCount = 64 * BackgroundContext::kReadRunnerCount;
  // Of searches from the queue. It is small, because execution may wait behind them.
  static constexpr size_t kMaxDequeuedCount = 4 * BackgroundContext::kReadRunnerCount;

  enum class State : uint8_t { kQueued, kSearching, kFinished };
  struct Lookup {
    State state = State::kQueued;
    bool is_reserved = false;
    bool expires_next = false;  // It was finished at the last expiry of reservations.
    uint64_t search_id = 0;     // The result of any other search for the key may be stale.
    RunMatches matches;
  };
  struct QueuedSearch {
    DedupKey key;
    uint64_t search_id;
    RunList runs;
  };
  struct SearchResult {
    RunMatches matches;
    std::optional<ReadFailure> failure;
  };

  static SearchResult search_runs(const DedupKey& key, uint32_t collision_bits,
                                  const IdPeriods& periods, RunList& runs);
  void start_queued_searches();
  void start_search(const DedupKey& key, Lookup& lookup, RunList runs, bool is_dequeued);
  void finish_search(const DedupKey& key, uint64_t search_id, SearchResult result);
  void end_reservation(Lookup& lookup) {
    reserved_count_ -= std::exchange(lookup.is_reserved, false) ? 1 : 0;
  }

  BackgroundContext& context_;
  boost::unordered_flat_map<DedupKey, Lookup, DedupKeyHasher> lookups_;
  std::deque<QueuedSearch> queue_;
  uint64_t generation_ = 1;
  uint64_t last_search_id_ = 0;
  MonotonicTime next_expiry_time_;
  size_t reserved_count_ = 0;
  size_t pending_count_ = 0;
  size_t dequeued_count_ = 0;  // Of the pending searches.
  uint64_t finished_count_ = 0;
  uint64_t hit_count_ = 0;
  uint64_t false_positive_count_ = 0;
  std::array<size_t, BackgroundContext::kReadRunnerCount> task_counts_{};
};

}  // namespace cidrel
