#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "dedup/dedup_index.h"
#include "support/simulated_file_system.h"
#include "support/simulated_task_runner.h"

namespace cidrel::simulation {

// Drives an index on a simulated disk as a replica would, beside a model made of a std::map. A
// difference aborts, so that the fuzzer can use it too.
class IndexModel {
 public:
  static constexpr std::string_view kDirectory = "/index";
  static constexpr IdTime kTimeCount = 100;

  explicit IndexModel(uint64_t seed, const DedupOptions& options = DedupOptions::make_tiny(),
                      std::string filter_directory = {})
      : scheduler(seed), options_(options), filter_directory_(std::move(filter_directory)) {
    CIDREL_ASSERT(disk.create_directories(std::string(kDirectory)).is_ok());
    open_index();
  }

  static DedupKey make_key(uint64_t number) { return compute_hash128(encode_values(number)); }
  IdTime get_time(const DedupKey& key) const {
    return has_periods ? compute_hash128(encode_values(key)).low % kTimeCount : 0;
  }
  const IdPeriods& get_periods() const { return *periods_.back(); }
  static std::string get_path(const DedupFile& file) { return join_path(kDirectory, file.name); }
  Position get_last_position() const {
    return writes_.empty() ? Position{} : writes_.back().record.position;
  }

  void insert(const DedupKey& key, size_t reply_bytes = 10, bool shares_position = false) {
    shares_position &=
        get_last_position() > std::max(sealed_position_, get_periods().get_last_end());
    const uint64_t fingerprint = scheduler.get_random().draw_bits();
    writes_.push_back({key,
                       {get_last_position() + (shares_position ? 0 : 1), fingerprint,
                        Bytes(reply_bytes, static_cast<char>(fingerprint))}});
    OwnedDedupRecord& record = writes_.back().record;
    if (get_periods().stores_time_at(record.position)) record.id_time = get_time(key);
    write_indexes_[key].push_back(writes_.size() - 1);
    index->insert(key, writes_.back().record.get_view());
  }

  // Undoes up to `count` positions.
  void roll_back(uint64_t count) {
    const Position position =
        get_last_position() - std::min(count, get_last_position() - sealed_position_);
    truncate_model(position);
    index->roll_back(position);
    if (get_periods().get_last_end() <= position) return;
    periods_.resize(count_periods_through(position));
    index->set_periods(periods_.back());
  }

  // Its times are random, and it may retire any period at once.
  void end_period() {
    Random& random = scheduler.get_random();
    const auto time = static_cast<IdTime>(random.draw_below(kTimeCount));
    IdPeriodEnd end{get_periods().get_last_end(), {time, time + kTimeCount / 5}};
    for (const IdPeriod& period : get_periods().get_periods()) {
      if (random.draw_chance(0.1)) end.retired_ends.push_back(period.end);
    }
    auto periods = std::make_shared<IdPeriods>(get_periods());
    periods->end_period(end, get_last_position(), expired_position_);
    index->set_periods(periods_.emplace_back(std::move(periods)));
  }

  // Leaves up to `speculative_count` positions unsealed.
  void seal(uint64_t speculative_count = 0) {
    sealed_position_ =
        get_last_position() - std::min(speculative_count, get_last_position() - sealed_position_);
    index->seal(sealed_position_,
                [this, position = sealed_position_,
                 period_count = count_periods_through(sealed_position_)](auto files) {
                  if (disk.is_crashed()) return;
                  checkpoint_files = std::move(files);
                  checkpoint_position = position;
                  checkpoint_period_count_ = period_count;
                  if (window_size > 0 && position.value > window_size) {
                    expired_position_ = std::max(expired_position_, position - window_size);
                    index->expire_through(expired_position_, window_size);
                  }
                  index->drop_retired_filters(*periods_[period_count - 1]);
                  remove_obsolete_files();
                });
  }

  // Returns false if the lookups are still pending after `timeout`.
  bool check_keys(const std::vector<DedupKey>& keys, Duration timeout = 60s,
                  const PrefetchOutcome& outcome = {}) {
    const std::vector<IdTime> times = list_times(keys);
    if (!scheduler.run_until(
            [&] { return index->prepare_lookups(keys, outcome, {.id_times = times}); }, timeout))
      return false;
    for (const DedupKey& key : keys) {
      std::optional<DedupRecord> expected;
      if (const auto entry = write_indexes_.find(key); entry != write_indexes_.end()) {
        expected = writes_[entry->second.back()].record.get_view();
      }
      const std::optional<DedupRecord> actual = index->find(key);
      if (expected && expected->position <= expired_position_) {
        CIDREL_ASSERT(!actual || actual->position <= expired_position_);
      } else {
        CIDREL_ASSERT(actual == expected, "found position {}, expected {}",
                      actual ? actual->position : Position{},
                      expected ? expected->position : Position{});
      }
    }
    return true;
  }
  // Looks up deferrable keys, and returns the count of those that are pending.
  size_t check_collisions(const std::vector<DedupKey>& keys, Position threshold,
                          bool needs_records) {
    const std::vector<uint8_t> is_deferrable(keys.size(), 1);
    const std::vector<IdTime> times = list_times(keys);
    const PrefetchOutcome outcome = index->prefetch(keys, is_deferrable, {}, times);
    CIDREL_ASSERT(scheduler.run_until([&] {
      return index->prepare_lookups(keys, outcome,
                                    {is_deferrable, threshold, needs_records, {}, {}, times});
    }));
    if (threshold < expired_position_) return 0;  // A seal has completed during the wait.
    const uint64_t ignored_mask = UINT64_MAX >> options_.collision_prefix_bits;
    size_t pending_count = 0;
    for (const DedupKey& key : keys) {
      std::optional<DedupRecord> expected;
      bool has_collision = get_periods().is_retired_time(get_time(key));
      for (auto entry = write_indexes_.lower_bound({key.low & ~ignored_mask, 0});
           entry != write_indexes_.end() && entry->first.low <= (key.low | ignored_mask); ++entry) {
        const DedupRecord record = writes_[entry->second.back()].record.get_view();
        has_collision |= std::ranges::any_of(entry->second, [&](size_t write_index) {
          const OwnedDedupRecord& version = writes_[write_index].record;
          return version.position > threshold &&
                 !get_periods().is_retired_record(version.position, version.id_time);
        });
        if (entry->first == key && record.position > threshold) expected = record;
      }
      CIDREL_ASSERT(index->may_collide(key) || !has_collision);
      if (const auto actual = index->find(key); actual && actual->position > threshold) {
        CIDREL_ASSERT(actual == expected);
        continue;
      }
      const Collision collision = index->find_collision(key, threshold);
      CIDREL_ASSERT((collision != Collision::kNone) == has_collision,
                    "collision {}, key {:x}, threshold {}, expired {}, last {}",
                    static_cast<int>(collision), key.low, threshold, expired_position_,
                    get_last_position());
      CIDREL_ASSERT(collision == Collision::kPending || !expected);
      pending_count += collision == Collision::kPending ? 1 : 0;
    }
    return pending_count;
  }
  bool check_all_keys(Duration timeout = 60s) {
    std::vector<DedupKey> keys;
    keys.reserve(write_indexes_.size());
    for (const auto& [key, indexes] : write_indexes_) keys.push_back(key);
    return check_keys(keys, timeout);
  }
  bool wait_until_idle() {
    return scheduler.run_until(
        [this] { return runners.get_pending_count() == 0 || disk.is_crashed(); });
  }

  void restart_after_power_loss() {
    disk.lose_power();
    index.reset();
    disk.restart();
    disk.cancel_armed_faults();
    for (const std::string& path : disk.list_files()) {
      if (path.starts_with(kDirectory) &&
          std::ranges::count(checkpoint_files, path, get_path) == 0) {
        CIDREL_ASSERT(disk.remove_file(path).is_ok());
      }
    }
    obsolete_files_.clear();
    open_index();
  }
  void reset_to_checkpoint() {
    truncate_model(checkpoint_position);
    sealed_position_ = checkpoint_position;
    std::erase_if(obsolete_files_, [this](const DedupFile& file) { return is_checkpointed(file); });
    periods_.resize(checkpoint_period_count_);
    index->reset(checkpoint_files, get_periods());
  }
  void remove_obsolete_files() {
    for (const DedupFile& file : index->take_obsolete_files()) obsolete_files_.push_back(file);
    std::erase_if(obsolete_files_, [this](const DedupFile& file) {
      return !is_checkpointed(file) && remove_file_gradually(disk, get_path(file)).is_ok();
    });
  }

  // Performs one operation, chosen by `choice`, on keys that `draw_key` returns.
  template <typename KeySource>
  void run_operation(uint8_t choice, KeySource draw_key) {
    Random& random = scheduler.get_random();
    if (has_periods && random.draw_chance(0.02)) end_period();
    if (choice < 170) {
      std::vector<DedupKey> keys(random.draw_between(1, 12));
      std::ranges::generate(keys, draw_key);
      if (choice % 3 == 0) {
        const uint64_t range = std::max(get_last_position(), expired_position_) - expired_position_;
        check_collisions(keys,
                         expired_position_ + random.draw_below(range + 1) * random.draw_below(2),
                         random.draw_chance(0.5));
      }
      PrefetchOutcome outcome;
      if (choice % 2 == 0) outcome = index->prefetch(keys, {}, {}, list_times(keys));
      // Sometimes the batch is one that was prefetched many operations ago.
      if (choice % 16 == 0) {
        std::swap(keys, prefetched_keys_);
        std::swap(outcome, prefetch_outcome_);
      } else if (choice % 16 == 1 && !prefetched_keys_.empty()) {
        keys.back() = prefetched_keys_.front();
      }
      CIDREL_ASSERT(check_keys(keys, 60s, outcome), "lookups stayed pending");
      for (const DedupKey& key : keys) {
        insert(key, random.draw_chance(0.01) ? 3000 : random.draw_below(24),
               random.draw_chance(0.1));
      }
    } else if (choice < 185) {
      const std::vector keys{draw_key()};
      index->prefetch(keys, {}, {}, list_times(keys));
    } else if (choice < 200) {
      roll_back(random.draw_log_uniform(1, 100));
    } else if (choice < 230) {
      seal(random.draw_below(8));
    } else if (choice < 252) {
      scheduler.run_for(random.draw_log_uniform(10us, 5ms));
    } else if (choice < 254) {
      disk.crash_after(random.draw_below(30));
      seal();
      scheduler.run_until([this] { return disk.is_crashed(); }, 10ms);
      restart_after_power_loss();
    } else {
      reset_to_checkpoint();
    }
  }

  Scheduler scheduler;
  SimulatedFileSystem disk{scheduler};
  SimulatedTaskRunnerFactory runners{scheduler};
  std::unique_ptr<DedupIndex> index;
  std::vector<DedupFile> checkpoint_files;
  Position checkpoint_position;
  uint64_t window_size = 0;
  bool has_periods = false;

 private:
  struct Write {
    DedupKey key;
    OwnedDedupRecord record;
  };

  std::vector<IdTime> list_times(const std::vector<DedupKey>& keys) const {
    std::vector<IdTime> times(keys.size());
    std::ranges::transform(keys, times.begin(), [this](const auto& key) { return get_time(key); });
    return times;
  }
  // Of the elements of `periods_`.
  size_t count_periods_through(Position position) const {
    return std::ranges::count_if(
        periods_, [position](const auto& periods) { return periods->get_last_end() <= position; });
  }
  bool is_checkpointed(const DedupFile& file) const {
    return std::ranges::count(checkpoint_files, file) > 0;
  }
  void open_index() {
    index = std::make_unique<DedupIndex>(options_, disk, std::string(kDirectory), runners,
                                         scheduler.get_random().draw_bits(), nullptr,
                                         filter_directory_);
    prefetch_outcome_ = {};
    reset_to_checkpoint();
  }
  void truncate_model(Position position) {
    for (; get_last_position() > position; writes_.pop_back()) {
      const auto entry = write_indexes_.find(writes_.back().key);
      entry->second.pop_back();
      if (entry->second.empty()) write_indexes_.erase(entry);
    }
  }

  DedupOptions options_;
  std::string filter_directory_;
  std::deque<Write> writes_;
  std::map<DedupKey, std::vector<size_t>> write_indexes_;
  std::vector<std::shared_ptr<const IdPeriods>> periods_{std::make_shared<const IdPeriods>()};
  size_t checkpoint_period_count_ = 1;
  Position sealed_position_;
  Position expired_position_;
  std::vector<DedupFile> obsolete_files_;
  std::vector<DedupKey> prefetched_keys_;
  PrefetchOutcome prefetch_outcome_;
};

}  // namespace cidrel::simulation
