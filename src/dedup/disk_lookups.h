#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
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
class DiskLookups {
 public:
  DiskLookups(BackgroundContext& context, TaskRunnerFactory& runner_factory);

  // Returns whether the outcome for `key` is known. Starts a search of `runs` if there is none.
  bool resolve(const DedupKey& key, std::vector<std::shared_ptr<const Run>> runs);
  // Records an outcome that is known without a search.
  void store_outcome(const DedupKey& key, RunMatches matches) {
    found_count_ += matches.record.has_value();
    lookups_[key] = {true, std::move(matches)};
  }
  // Returns the record that a finished search found.
  std::optional<DedupRecord> find(const DedupKey& key) const {
    if (found_count_ == 0) return std::nullopt;
    const auto entry = lookups_.find(key);
    if (entry == lookups_.end() || !entry->second.matches.record) return std::nullopt;
    return entry->second.matches.record->get_view();
  }
  // Returns null unless a search for `key` has finished.
  const RunMatches* find_outcome(const DedupKey& key) const {
    const auto entry = lookups_.find(key);
    return entry != lookups_.end() && entry->second.is_finished ? &entry->second.matches : nullptr;
  }
  bool is_searching(const DedupKey& key) const {
    const auto entry = lookups_.find(key);
    return entry != lookups_.end() && !entry->second.is_finished;
  }
  bool is_full() const { return lookups_.size() >= context_.get_options().max_cached_lookups; }
  // Searches run in order, so a required one waits for the prefetches that are pending.
  bool has_prefetch_capacity() const { return !is_full() && pending_count_ < kMaxPendingCount; }
  uint64_t count_finished() const { return finished_count_; }
  // Forgets the outcomes, including those of unfinished searches.
  void clear();
  // Counts the calls of clear(), from 1.
  uint64_t get_generation() const { return generation_; }
  void report_metrics(MetricSink& sink) const;

 private:
  static constexpr size_t kRunnerCount = 8;
  static constexpr size_t kMaxPendingCount = 64 * kRunnerCount;

  struct Lookup {
    bool is_finished = false;
    RunMatches matches;
  };
  struct Reader {
    std::unique_ptr<TaskRunner> runner;
    size_t task_count = 0;
  };

  BackgroundContext& context_;
  boost::unordered_flat_map<DedupKey, Lookup, DedupKeyHasher> lookups_;
  uint64_t generation_ = 1;
  size_t pending_count_ = 0;
  uint64_t finished_count_ = 0;
  uint64_t found_count_ = 0;  // Since the last clear().
  uint64_t hit_count_ = 0;
  uint64_t false_positive_count_ = 0;
  std::array<Reader, kRunnerCount> readers_;
};

}  // namespace cidrel
