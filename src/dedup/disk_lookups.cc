#include "dedup/disk_lookups.h"

#include <algorithm>

#include "base/coverage.h"

namespace cidrel {
namespace {

// Twice the longest delay with which a proxy submits a deferred command again.
constexpr Duration kReservationPeriod = 1s;

}  // namespace

DiskLookups::SearchResult DiskLookups::search_runs(const DedupKey& key, uint32_t collision_bits,
                                                   const IdPeriods& periods, RunList& runs) {
  std::ranges::stable_sort(runs, std::greater<>(),
                           [](const auto& run) { return run->get_summary().last_position; });
  SearchResult result;
  for (const auto& run : runs) {
    // The positions of merged runs may interleave, so the first record found need not be the
    // newest.
    const auto& record = result.matches.record;
    if (record && record->position >= run->get_summary().last_position) break;
    if (const Status status = run->search(key, collision_bits, periods, result.matches); !status) {
      return {.failure = ReadFailure{run->get_file(), status.get_error()}};
    }
  }
  return result;
}

bool DiskLookups::resolve(const DedupKey& key, RunList runs) {
  Lookup& lookup = lookups_[key];
  if (lookup.state == State::kQueued) start_search(key, lookup, std::move(runs), false);
  return lookup.state == State::kFinished;
}

void DiskLookups::reserve_outcome(const DedupKey& key, RunList runs) {
  if (std::max(reserved_count_, queue_.size()) >= context_.get_options().max_cached_lookups) {
    CIDREL_PROBE("dedup.reservations_exhausted");
    return;
  }
  const auto [entry, is_new] = lookups_.try_emplace(key);
  reserved_count_ += std::exchange(entry->second.is_reserved, true) ? 0 : 1;
  if (!is_new) return;
  entry->second.search_id = ++last_search_id_;
  queue_.push_back({key, last_search_id_, std::move(runs)});
  start_queued_searches();
}

bool DiskLookups::claim_outcome(const DedupKey& key) {
  const auto entry = lookups_.find(key);
  if (entry == lookups_.end() || entry->second.state != State::kFinished) return false;
  end_reservation(entry->second);
  return true;
}

void DiskLookups::expire_reservations(MonotonicTime now) {
  if (reserved_count_ == 0 || now < next_expiry_time_) return;
  next_expiry_time_ = now + kReservationPeriod;
  for (auto& [key, lookup] : lookups_) {
    if (std::exchange(lookup.expires_next, lookup.state == State::kFinished)) {
      end_reservation(lookup);
    }
  }
}

void DiskLookups::store_outcome(const DedupKey& key, RunMatches matches) {
  Lookup& lookup = lookups_[key];
  lookup.state = State::kFinished;
  lookup.search_id = 0;
  lookup.matches = std::move(matches);
}

void DiskLookups::start_queued_searches() {
  for (; !queue_.empty() && dequeued_count_ < kMaxDequeuedCount; queue_.pop_front()) {
    QueuedSearch& search = queue_.front();
    const auto entry = lookups_.find(search.key);
    if (entry != lookups_.end() && entry->second.search_id == search.search_id) {
      start_search(search.key, entry->second, std::move(search.runs), true);
    } else {
      context_.destroy_in_background(std::move(search.runs));
    }
  }
}

void DiskLookups::start_search(const DedupKey& key, Lookup& lookup, RunList runs,
                               bool is_dequeued) {
  lookup.state = State::kSearching;
  lookup.search_id = ++last_search_id_;
  const size_t runner_index = std::ranges::min_element(task_counts_) - task_counts_.begin();
  TaskRunner& runner = context_.get_read_runner(runner_index);
  ++task_counts_[runner_index];
  ++pending_count_;
  dequeued_count_ += is_dequeued ? 1 : 0;
  const auto handle_result = [this, runner_index, key, search_id = lookup.search_id,
                              is_dequeued](SearchResult result) {
    --task_counts_[runner_index];
    --pending_count_;
    dequeued_count_ -= is_dequeued ? 1 : 0;
    finish_search(key, search_id, std::move(result));
    start_queued_searches();
  };
  context_.submit(
      runner,
      [&runner, key, collision_bits = context_.get_options().collision_prefix_bits,
       periods = context_.get_periods(), runs = std::move(runs)]() mutable {
        SearchResult result = search_runs(key, collision_bits, *periods, runs);
        if (result.failure) runner.pause_for(BackgroundContext::kRetryDelay);
        return result;
      },
      handle_result, handle_result);
}

void DiskLookups::finish_search(const DedupKey& key, uint64_t search_id, SearchResult result) {
  if (!result.failure) ++finished_count_;
  const auto entry = lookups_.find(key);
  if (entry == lookups_.end() || entry->second.search_id != search_id) {
    CIDREL_PROBE("dedup.lookup_discarded");
  } else if (result.failure) {
    context_.report_read_failure(*result.failure);
    end_reservation(entry->second);
    lookups_.erase(entry);
  } else {
    ++(result.matches.record ? hit_count_ : false_positive_count_);
    store_outcome(key, std::move(result.matches));
  }
}

void DiskLookups::evict_outcomes(const std::function<bool(const DedupKey&)>& is_stale) {
  boost::unordered::erase_if(lookups_, [&](const auto& entry) {
    return !entry.second.is_reserved || (is_stale && is_stale(entry.first));
  });
  reserved_count_ = lookups_.size();
  ++generation_;
}

void DiskLookups::clear() {
  evict_outcomes([](const DedupKey&) { return true; });
  if (!queue_.empty()) context_.destroy_in_background(std::exchange(queue_, {}));
}

void DiskLookups::report_metrics(MetricSink& sink) const {
  constexpr std::string_view kName = "dedup_disk_lookups_total";
  constexpr std::string_view kHelp = "Request IDs that were searched for on disk.";
  sink.add_counter({kName, kHelp, R"(result="hit")"}, hit_count_);
  sink.add_counter({kName, kHelp, R"(result="false_positive")"}, false_positive_count_);
  sink.add_gauge({"dedup_reserved_lookups", "Deferred commands whose record is queued or read."},
                 static_cast<double>(reserved_count_));
}

}  // namespace cidrel
