#include "dedup/disk_lookups.h"

#include <algorithm>

#include "base/coverage.h"

namespace cidrel {
namespace {

struct SearchResult {
  RunMatches matches;
  std::optional<ReadFailure> failure;
};

SearchResult search_runs(const DedupKey& key, uint32_t collision_bits,
                         std::vector<std::shared_ptr<const Run>>& runs) {
  std::ranges::stable_sort(runs, std::greater<>(),
                           [](const auto& run) { return run->get_summary().last_position; });
  SearchResult result;
  for (const auto& run : runs) {
    // The positions of merged runs may interleave, so the first record found need not be the
    // newest.
    const auto& record = result.matches.record;
    if (record && record->position >= run->get_summary().last_position) break;
    if (const Status status = run->search(key, collision_bits, result.matches); !status) {
      return {.failure = ReadFailure{run->get_file(), status.get_error()}};
    }
  }
  return result;
}

}  // namespace

DiskLookups::DiskLookups(BackgroundContext& context, TaskRunnerFactory& runner_factory)
    : context_(context) {
  for (Reader& reader : readers_) {
    reader.runner = runner_factory.create_runner("dedup-read", TaskPriority::kLatencySensitive);
  }
}

bool DiskLookups::resolve(const DedupKey& key, std::vector<std::shared_ptr<const Run>> runs) {
  const auto [entry, is_new] = lookups_.try_emplace(key);
  if (!is_new) return entry->second.is_finished;

  Reader& reader = *std::ranges::min_element(readers_, {}, &Reader::task_count);
  ++reader.task_count;
  ++pending_count_;
  const auto finish_search = [this, &reader, key, generation = generation_](SearchResult result) {
    --reader.task_count;
    --pending_count_;
    if (!result.failure) ++finished_count_;
    if (generation != generation_) {
      CIDREL_PROBE("dedup.lookup_discarded");
    } else if (result.failure) {
      context_.report_read_failure(*result.failure);
      lookups_.erase(key);
    } else {
      ++(result.matches.record ? hit_count_ : false_positive_count_);
      store_outcome(key, std::move(result.matches));
    }
  };
  context_.submit(
      *reader.runner,
      [runner = reader.runner.get(), key,
       collision_bits = context_.get_options().collision_prefix_bits,
       runs = std::move(runs)]() mutable {
        SearchResult result = search_runs(key, collision_bits, runs);
        if (result.failure) runner->pause_for(BackgroundContext::kRetryDelay);
        return result;
      },
      finish_search, finish_search);
  return false;
}

void DiskLookups::clear() {
  lookups_.clear();
  found_count_ = 0;
  ++generation_;
}

void DiskLookups::report_metrics(MetricSink& sink) const {
  constexpr std::string_view kName = "dedup_disk_lookups_total";
  constexpr std::string_view kHelp = "Request IDs that were searched for on disk.";
  sink.add_counter({kName, kHelp, R"(result="hit")"}, hit_count_);
  sink.add_counter({kName, kHelp, R"(result="false_positive")"}, false_positive_count_);
}

}  // namespace cidrel
