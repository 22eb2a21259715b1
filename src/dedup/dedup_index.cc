#include "dedup/dedup_index.h"

#include <algorithm>

#include "base/coverage.h"
#include "dedup/disk_lookups.h"
#include "dedup/merge_scheduler.h"
#include "dedup/recent_records.h"
#include "dedup/run_set.h"
#include "dedup/sealer.h"

namespace cidrel {
namespace {

// A run is dropped only as a whole, so the disk holds up to this fraction more than is retained.
constexpr uint64_t kRunsPerWindow = 4;

// The runs in which a key has a collision.
struct Candidates {
  std::vector<std::shared_ptr<const Run>> runs;
  bool may_hold_key = false;
  // The newest colliding record that is not retired is between these.
  Position first_position;
  Position last_position;

  void add_run(std::shared_ptr<const Run> run, bool may_run_hold_key) {
    may_hold_key |= may_run_hold_key;
    last_position = std::max(last_position, run->get_summary().last_position);
    if (std::ranges::count(runs, run) == 0) runs.push_back(std::move(run));
  }
};

}  // namespace

// Invariant: the newest record of a key is in `recent`, or in a searchable run. An outcome in
// `lookups` is out of date only for a key that collides with one in `recent`.
class DedupIndex::Implementation {
 public:
  Implementation(const DedupOptions& options, FileSystem& file_system, std::string directory,
                 TaskRunnerFactory& runner_factory, uint64_t unique_seed,
                 SpareFilePool* spare_files, std::string filter_directory)
      : context(options, file_system, std::move(directory), runner_factory, unique_seed,
                spare_files),
        recent(context),
        runs(context, runner_factory, std::move(filter_directory),
             [this] { handle_filter_update(); }),
        lookups(context),
        merges(context, runs, runner_factory),
        sealer(context, runner_factory) {}

  // One file at a time, so that a reset() meanwhile keeps those that are open.
  void open_files() {
    if (unopened_files.empty()) {
      runs.move_loaded_runs();
      load_resident_records();
      runs.start_filter_updates();
      return handle_filter_update();
    }
    TaskRunner& runner = context.get_memory_runner();
    context.submit(
        runner,
        [&shared = std::as_const(context), &runner, file = unopened_files.back()] {
          RunResult run = Run::open(shared.get_file_system(), shared.get_directory(), file);
          if (!run) runner.pause_for(BackgroundContext::kRetryDelay);
          return run;
        },
        [this](RunResult run) {
          if (run) {
            unopened_files.pop_back();
            runs.add_run(*std::move(run));
          } else {
            context.report_read_failure({unopened_files.back(), run.get_error()});
          }
          if (context.get_fatal_status()) open_files();
        });
  }

  void load_resident_records() {
    DiskLookups::RunList run_list = runs.list_runs();
    has_resident_records = run_list.empty();
    if (has_resident_records) return;
    TaskRunner& runner = context.get_memory_runner();
    context.submit(
        runner,
        [&options = context.get_options(), &runner, run_list = std::move(run_list)] {
          ResidentRecords records = read_resident_records(options, run_list);
          if (records.failure) runner.pause_for(BackgroundContext::kRetryDelay);
          return records;
        },
        [this](ResidentRecords records) {
          if (records.failure) {
            context.report_read_failure(*records.failure);
            if (context.get_fatal_status()) load_resident_records();
            return;
          }
          recent.set_resident_records(std::move(records));
          has_resident_records = true;
          advance_background_work();
        });
  }

  void handle_filter_update() {
    ++filter_update_count;
    advance_background_work();
  }

  void advance_background_work() {
    if (!is_loaded) {
      if (!has_resident_records || !runs.are_all_searchable()) return;
      is_loaded = true;
      runs.finish_load();
      runs.remove_runs_through(expired_position);
      runs.start_filter_updates();
      sealer.resume();
    }
    release_recent_records();
    merges.start_merges();
  }

  void release_recent_records() {
    // A forgotten record needs no run, but it must have been sealed.
    const Position position =
        std::max(runs.get_searchable_position(), std::min(expired_position, written_position));
    if (!recent.can_release_through(position)) return;
    const IdPeriods no_periods;
    lookups.evict_outcomes(
        [&](const DedupKey& key) { return recent.has_collision(key, {}, no_periods); });
    recent.release_through(position);
  }

  const IdPeriods& get_periods() const { return *context.get_periods(); }

  bool has_retired_time(std::span<const IdTime> times) const {
    const IdPeriods& periods = get_periods();
    return periods.has_retired_period() &&
           std::ranges::any_of(times, [&](IdTime time) { return periods.is_retired_time(time); });
  }

  // Gives each key with a retired time a match without a run.
  void add_retired_matches(std::span<const IdTime> times) {
    if (!has_retired_time(times)) return;
    for (size_t key_index = 0; key_index < times.size(); ++key_index) {
      if (get_periods().is_retired_time(times[key_index])) matches.push_back({key_index, 0, false});
    }
    std::ranges::stable_sort(matches, {}, &FilterMatch::key_index);
  }

  // Returns the last key that must wait for a search. A prefetch leaves out the deferrable keys.
  std::optional<DedupKey> resolve_matches(std::span<const DedupKey> keys, const DeferralRule& rule,
                                          bool is_required) {
    recent.prefetch(keys);
    matches.clear();
    runs.get_filters()->find_matches(keys, matches);
    add_retired_matches(rule.id_times);
    std::optional<DedupKey> unresolved_key;
    for (auto match = matches.begin(); match != matches.end();) {
      const size_t key_index = match->key_index;
      const auto end = std::find_if(match, matches.end(), [key_index](const FilterMatch& next) {
        return next.key_index != key_index;
      });
      const std::span key_matches(std::exchange(match, end), end);
      const DedupKey& key = keys[key_index];
      const bool is_deferrable = !rule.is_deferrable.empty() && rule.is_deferrable[key_index] != 0;
      if (!is_required && (is_deferrable || !lookups.has_prefetch_capacity())) continue;
      const IdTime time = rule.id_times.empty() ? 0 : rule.id_times[key_index];
      const bool is_retired = get_periods().is_retired_time(time);
      if (is_retired && is_deferrable) disk_collisions.try_emplace(key, Collision::kResolved);
      const std::optional<DedupRecord> recent_record = recent.find(key);
      if (recent_record && (!is_deferrable || recent_record->position > rule.threshold)) continue;
      Candidates candidates = collect_candidates(key_matches);
      if (is_retired) add_retired_candidates(time, candidates);
      const VerifiedKey* verified = find_verified_key(rule.verified_keys, key_index);
      if (candidates.last_position <= (verified != nullptr ? verified->known_position : rule.floor))
        continue;
      candidates.may_hold_key &= !recent_record;
      if (auto outcome =
              candidates.may_hold_key ? recent.search_released(key, get_periods()) : std::nullopt) {
        lookups.store_outcome(key, *std::move(outcome));
      }
      // Every replica must find a resident record, also one that it no longer has in memory.
      if (is_deferrable && candidates.may_hold_key &&
          recent.may_lack_resident_record(candidates.last_position) &&
          !lookups.resolve(key, candidates.runs)) [[unlikely]] {
        unresolved_key = key;
        continue;
      }
      const bool is_resolved =
          is_deferrable
              ? resolve_collision(key, is_retired, std::move(candidates), rule)
              : !candidates.may_hold_key || lookups.resolve(key, std::move(candidates.runs));
      if (!is_resolved) unresolved_key = key;
    }
    return unresolved_key;
  }

  Candidates collect_candidates(std::span<const FilterMatch> key_matches) const {
    Candidates candidates;
    for (const FilterMatch& match : key_matches) {
      std::shared_ptr<const Run> run = runs.find_run(match.run_id);
      if (run == nullptr) continue;
      // Replicas differ in when the filters drop a retired run.
      const RetiredRecords retired = run->get_summary().classify_records(get_periods());
      if (retired == RetiredRecords::kAll) continue;
      if (retired == RetiredRecords::kNone) {
        candidates.first_position =
            std::max(candidates.first_position, run->get_summary().first_position);
      }
      candidates.add_run(std::move(run), match.may_hold_key);
    }
    return candidates;
  }

  void add_retired_candidates(IdTime time, Candidates& candidates) const {
    for (const RunSet::Member& member : runs.get_members(kTierCount - 1)) {
      const RunSummary& summary = member.get_summary();
      if (summary.selection.times.contains(time) && member.replaced_ids.empty() &&
          summary.classify_records(get_periods()) == RetiredRecords::kAll) {
        CIDREL_PROBE("dedup.retired_run_selected");
        candidates.add_run(member.identified.run, true);
      }
    }
  }

  // Records the key's collision on disk, if it has one. Returns false if that takes a search.
  bool resolve_collision(const DedupKey& key, bool is_retired, Candidates candidates,
                         const DeferralRule& rule) {
    if (is_retired || candidates.first_position > rule.threshold) {
      const bool is_resolved = !candidates.may_hold_key || lookups.claim_outcome(key);
      disk_collisions[key] = is_resolved ? Collision::kResolved : Collision::kPending;
      if (!is_resolved && rule.needs_records) {
        lookups.reserve_outcome(key, std::move(candidates.runs));
      }
      return true;
    }
    if (!candidates.may_hold_key && candidates.last_position <= rule.threshold) return true;
    CIDREL_PROBE("dedup.collision_near_threshold");
    if (!lookups.resolve(key, std::move(candidates.runs))) return false;
    if (lookups.find_outcome(key)->collision_position > rule.threshold) {
      disk_collisions[key] = Collision::kResolved;
    }
    return true;
  }

  BackgroundContext context;
  RecentRecords recent;
  RunSet runs;
  DiskLookups lookups;
  MergeScheduler merges;
  Sealer sealer;

  std::vector<DedupFile> unopened_files;
  bool has_resident_records = true;  // It becomes true after every file has been opened.
  bool is_loaded = true;
  std::optional<DedupKey> awaited_key;  // Set while prepare_lookups() returns false.
  Position sealed_position;             // Of the last call of seal().
  Position written_position;            // Of the last completed seal.
  Position expired_position;
  uint64_t filter_update_count = 0;
  std::vector<FilterMatch> matches;  // Of the last prefetch() or prepare_lookups().
  // Of the last prepare_lookups().
  boost::unordered_flat_map<DedupKey, Collision, DedupKeyHasher> disk_collisions;
};

DedupIndex::DedupIndex(const DedupOptions& options, FileSystem& file_system, std::string directory,
                       TaskRunnerFactory& runner_factory, uint64_t unique_seed,
                       SpareFilePool* spare_files, std::string filter_directory)
    : implementation_(std::make_unique<Implementation>(options, file_system, std::move(directory),
                                                       runner_factory, unique_seed, spare_files,
                                                       std::move(filter_directory))) {}

DedupIndex::~DedupIndex() = default;

void DedupIndex::reset(const std::vector<DedupFile>& files, const IdPeriods& periods) {
  Implementation& self = *implementation_;
  self.context.cancel_tasks();
  self.sealer.suspend();
  self.merges.clear();
  self.lookups.clear();
  std::vector<DedupFile> missing_files = self.runs.retain_files(files);
  self.context.set_periods(std::make_shared<const IdPeriods>(periods));
  self.runs.drop_retired_filters(periods);
  self.recent.clear();
  for (const DedupFile& file : self.unopened_files) self.context.retire_file(file);
  self.context.cancel_retirement(files);
  self.context.take_damaged_files();
  self.unopened_files = std::move(missing_files);
  std::ranges::reverse(self.unopened_files);
  self.sealed_position = self.written_position = self.expired_position = {};
  self.merges.set_size_limit(UINT64_MAX);
  self.is_loaded = self.has_resident_records = false;
  self.open_files();
}

void DedupIndex::open_runs_now() {
  Implementation& self = *implementation_;
  if (self.unopened_files.empty()) return;
  self.context.cancel_tasks();
  for (; !self.unopened_files.empty(); self.unopened_files.pop_back()) {
    RunResult run = Run::open(self.context.get_file_system(), self.context.get_directory(),
                              self.unopened_files.back());
    if (!run) break;  // The background task reports the failure, and retries.
    self.runs.add_run(*std::move(run));
  }
  self.open_files();
}

const DedupOptions& DedupIndex::get_options() const {
  return implementation_->context.get_options();
}

bool DedupIndex::is_loaded() const { return implementation_->is_loaded; }

double DedupIndex::get_load_progress() const {
  return is_loaded() ? 1 : implementation_->runs.get_filter_coverage();
}

std::function<PrefetchOutcome(std::span<const DedupKey>)> DedupIndex::create_prober() {
  Implementation& self = *implementation_;
  return [filters = self.runs.get_filters(),
          generation = self.is_loaded ? self.lookups.get_generation() : 0](auto keys) {
    std::vector<FilterMatch> matches;
    filters->find_matches(keys, matches);
    return PrefetchOutcome{matches.empty() ? generation : 0};
  };
}

PrefetchOutcome DedupIndex::prefetch(std::span<const DedupKey> keys,
                                     std::span<const uint8_t> is_deferrable,
                                     std::span<const VerifiedKey> verified_keys,
                                     std::span<const IdTime> id_times) {
  Implementation& self = *implementation_;
  if (!self.is_loaded) return {};
  if (self.lookups.is_full() && !self.awaited_key) self.lookups.evict_outcomes();
  self.resolve_matches(
      keys, {.is_deferrable = is_deferrable, .verified_keys = verified_keys, .id_times = id_times},
      false);
  return {self.matches.empty() ? self.lookups.get_generation() : 0};
}

bool DedupIndex::prepare_lookups(std::span<const DedupKey> keys, const PrefetchOutcome& outcome,
                                 const DeferralRule& rule) {
  Implementation& self = *implementation_;
  if (!self.is_loaded) return false;
  if (!self.disk_collisions.empty()) self.disk_collisions.clear();
  // A key that was in no run is in `recent` or nowhere, until a table is released.
  if (outcome.miss_generation == self.lookups.get_generation() &&
      !self.has_retired_time(rule.id_times)) {
    self.matches.clear();
    self.awaited_key.reset();
    return true;
  }
  // The caller repeats the call at every poll, which must not probe a large batch each time.
  if (self.awaited_key && self.lookups.is_searching(*self.awaited_key)) return false;
  // A batch may need more outcomes than the bound, so none is evicted while one waits.
  if (self.lookups.is_full() && !self.awaited_key) self.lookups.evict_outcomes();
  self.awaited_key = self.resolve_matches(keys, rule, true);
  return !self.awaited_key;
}

void DedupIndex::prefetch_recent(const DedupKey& key) const {
  implementation_->recent.prefetch({&key, 1});
}

bool DedupIndex::may_collide(const DedupKey& key) const {
  return !implementation_->matches.empty() || implementation_->recent.may_collide(key);
}

std::optional<DedupRecord> DedupIndex::find(const DedupKey& key) const {
  if (std::optional<DedupRecord> record = implementation_->recent.find(key)) return record;
  return implementation_->lookups.find(key);
}

uint64_t DedupIndex::get_resident_position_count() const {
  return implementation_->context.get_options().resident_position_count;
}

Collision DedupIndex::find_collision(const DedupKey& key, Position threshold) const {
  const Implementation& self = *implementation_;
  if (!self.disk_collisions.empty()) {
    const auto entry = self.disk_collisions.find(key);
    if (entry != self.disk_collisions.end()) return entry->second;
  }
  return self.recent.has_collision(key, threshold, self.get_periods()) ? Collision::kResolved
                                                                       : Collision::kNone;
}

bool DedupIndex::has_capacity() const {
  const Implementation& self = *implementation_;
  return self.runs.count_unsearchable_seals() < self.context.get_options().max_unsearchable_seals &&
         !self.merges.is_backlogged();
}

uint64_t DedupIndex::count_filter_updates() const { return implementation_->filter_update_count; }

uint64_t DedupIndex::count_merge_steps() const { return implementation_->merges.get_step_count(); }

void DedupIndex::expire_reservations(MonotonicTime now) {
  implementation_->lookups.expire_reservations(now);
}

void DedupIndex::insert(const DedupKey& key, const DedupRecord& record) {
  CIDREL_ASSERT(record.position > implementation_->sealed_position, "position={} sealed={}",
                record.position, implementation_->sealed_position);
  implementation_->recent.insert(key, record);
}

void DedupIndex::roll_back(Position position) {
  CIDREL_ASSERT(position >= implementation_->sealed_position, "position={} sealed={}", position,
                implementation_->sealed_position);
  implementation_->recent.roll_back(position);
}

void DedupIndex::seal(Position position, SealCallback callback, Position floor) {
  Implementation& self = *implementation_;
  CIDREL_ASSERT(position >= self.sealed_position, "position={} sealed={}", position,
                self.sealed_position);
  self.sealed_position = position;
  while (const std::optional<Position> first = self.recent.find_first_unsealed_position()) {
    const Position boundary = self.merges.get_run_boundary(*first);
    if (boundary >= position) break;
    CIDREL_PROBE("dedup.seal_split");
    self.sealer.seal(self.recent.take_unsealed_ranges(boundary),
                     [&self](auto run) { self.runs.add_sealed_run(std::move(run)); });
  }
  self.sealer.seal(self.recent.take_unsealed_ranges(position),
                   [&self, position, floor, callback = std::move(callback)](auto run) {
                     self.written_position = position;
                     if (run != nullptr) self.runs.add_sealed_run(std::move(run));
                     self.runs.remove_runs_through(floor);
                     self.merges.allow_failed_merges();
                     self.merges.start_merges();
                     callback(self.runs.list_files());
                     // The callback may expire runs, and one update then covers both changes.
                     self.runs.start_filter_updates();
                   });
}

void DedupIndex::expire_through(Position position, uint64_t window_size) {
  Implementation& self = *implementation_;
  self.expired_position = std::max(self.expired_position, position);
  // Old batches may need far more records than the window has, and all of those need merging.
  const uint64_t retained_count = std::max(
      window_size, std::max(self.sealed_position, self.expired_position) - self.expired_position);
  self.merges.set_size_limit(window_size == 0 ? UINT64_MAX : retained_count / kRunsPerWindow);
  if (!self.is_loaded) return;
  self.runs.remove_runs_through(self.expired_position);
  self.runs.start_filter_updates();
}

void DedupIndex::set_run_alignment(uint64_t step) {
  implementation_->merges.set_run_alignment(step);
}

void DedupIndex::set_min_free_bytes(uint64_t byte_count) {
  implementation_->merges.set_min_free_bytes(byte_count);
}

void DedupIndex::set_periods(std::shared_ptr<const IdPeriods> periods) {
  implementation_->context.set_periods(std::move(periods));
  // Their collisions follow the old rule.
  implementation_->lookups.clear();
}

void DedupIndex::drop_retired_filters(const IdPeriods& periods) {
  implementation_->runs.drop_retired_filters(periods);
  if (is_loaded()) implementation_->runs.start_filter_updates();
}

bool DedupIndex::has_split_period(Position end) const {
  const Implementation& self = *implementation_;
  const IdPeriods& periods = self.get_periods();
  const IdPeriod* period = periods.find_period(end);
  for (uint32_t tier = 0; tier < kTierCount; ++tier) {
    for (const RunSet::Member& member : self.runs.get_members(tier)) {
      const RunSummary& summary = member.get_summary();
      if (periods.find_period(summary.first_position, summary.last_position) == period &&
          !summary.is_split(periods)) {
        return false;
      }
    }
  }
  return end < self.runs.get_last_position();
}

std::vector<DedupFile> DedupIndex::take_obsolete_files() {
  return implementation_->context.take_obsolete_files();
}

std::vector<DedupFile> DedupIndex::take_damaged_files() {
  return implementation_->context.take_damaged_files();
}

const Status& DedupIndex::get_fatal_status() const {
  return implementation_->context.get_fatal_status();
}

uint64_t DedupIndex::count_disk_lookups() const {
  return implementation_->lookups.count_finished();
}

uint64_t DedupIndex::count_free_records() const {
  return implementation_->runs.count_free_records();
}

uint64_t DedupIndex::get_shard_capacity() const {
  return uint64_t{1} << implementation_->context.get_options().filter_shard_capacity_bits;
}

uint64_t DedupIndex::get_memory_bytes() const {
  return implementation_->recent.get_memory_bytes() + get_run_memory_bytes();
}

uint64_t DedupIndex::get_run_memory_bytes() const {
  return implementation_->runs.get_memory_bytes();
}

uint64_t DedupIndex::get_disk_bytes() const {
  uint64_t byte_count = 0;
  for (uint32_t tier = 0; tier < kTierCount; ++tier) {
    for (const RunSet::Member& member : implementation_->runs.get_members(tier)) {
      byte_count += member.identified.run->get_file().digest.size;
    }
  }
  return byte_count;
}

bool DedupIndex::has_background_work() const {
  const Implementation& self = *implementation_;
  return !self.is_loaded || self.sealer.is_sealing() || self.merges.is_merging() ||
         self.runs.is_updating_filters();
}

void DedupIndex::report_metrics(MetricSink& sink) const {
  const Implementation& self = *implementation_;
  uint64_t run_count = 0;
  uint64_t record_count = 0;
  uint64_t unfiltered_count = 0;
  for (uint32_t tier = 0; tier < kTierCount; ++tier) {
    for (const RunSet::Member& member : self.runs.get_members(tier)) {
      if (!member.replaced_ids.empty()) continue;
      ++run_count;
      record_count += member.get_summary().record_count;
      if (!member.needs_filter) unfiltered_count += member.get_summary().record_count;
    }
  }
  sink.add_gauge({"dedup_load_ratio", "Fraction of the request ID filters that is loaded."},
                 get_load_progress());
  sink.add_gauge({"dedup_runs", "Runs of the deduplication index."}, run_count);
  sink.add_gauge({"dedup_disk_records", "Request IDs in runs on disk."}, record_count);
  sink.add_gauge({"dedup_retired_records", "Time-ordered request IDs that need no filter."},
                 unfiltered_count);
  sink.add_gauge({"dedup_disk_bytes", "Size of the deduplication runs."}, get_disk_bytes());
  constexpr std::string_view kMemoryName = "dedup_memory_bytes";
  constexpr std::string_view kMemoryHelp = "Memory of the deduplication index.";
  sink.add_gauge({kMemoryName, kMemoryHelp, R"(part="recent")"}, self.recent.get_memory_bytes());
  sink.add_gauge({kMemoryName, kMemoryHelp, R"(part="runs")"}, self.runs.get_memory_bytes());
  constexpr std::string_view kWrittenName = "dedup_written_bytes_total";
  constexpr std::string_view kWrittenHelp = "Bytes written to deduplication runs.";
  sink.add_counter({kWrittenName, kWrittenHelp, R"(cause="seal")"}, self.sealer.get_sealed_bytes());
  sink.add_counter({kWrittenName, kWrittenHelp, R"(cause="merge")"},
                   self.merges.get_merged_bytes());
  sink.add_counter({"dedup_read_failures_total", "Failed reads of deduplication runs."},
                   self.context.get_read_failure_count());
  self.lookups.report_metrics(sink);
}

}  // namespace cidrel
