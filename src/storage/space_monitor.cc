#include "storage/space_monitor.h"

#include <algorithm>

#include "base/background_task.h"
#include "base/coverage.h"
#include "base/logging.h"

namespace cidrel {
namespace {

constexpr uint64_t kGibibyte = uint64_t{1} << 30;
constexpr Duration kWarningLeadTime = 4h;
// For the files that checkpoints, merges and the write-ahead log create after writes have stopped.
constexpr uint64_t kMinReservedInodes = 48;
constexpr uint64_t kMaxReservedInodes = 1024;
// More than the writes that are under way when a majority begins to refuse new ones.
constexpr uint64_t kMinStateOvershootBytes = uint64_t{64} << 20;

uint64_t subtract_saturating(uint64_t value, uint64_t amount) {
  return value - std::min(value, amount);
}

}  // namespace

void SpaceMonitor::Resource::update(uint64_t available, uint64_t reserve) {
  available_bytes = available;
  reserve_bytes = reserve;
  const auto is_below = [&](SpaceLevel threshold_level, uint64_t threshold) {
    return available < threshold + (level >= threshold_level ? threshold / 8 : 0);
  };
  const SpaceLevel new_level = is_below(SpaceLevel::kExhausted, reserve) ? SpaceLevel::kExhausted
                               : is_below(SpaceLevel::kLow, 4 * reserve) ? SpaceLevel::kLow
                                                                         : SpaceLevel::kSufficient;
  const SpaceLevel old_level = std::exchange(level, new_level);
  if (level == old_level) return;
  if (level == SpaceLevel::kExhausted) {
    CIDREL_PROBE("storage.space_exhausted");
    log_event(LogLevel::kError, "space_exhausted", "{}", describe());
  } else if (level > old_level) {
    log_event(LogLevel::kWarning, "space_low", "{}", describe());
  } else {
    log_event(LogLevel::kInfo, "space_recovered", "{}", describe());
  }
}

std::string SpaceMonitor::Resource::describe() const {
  return fmt::format("{} has {} {} available, and writes are refused below {}", name,
                     available_bytes, unit, reserve_bytes);
}

SpaceMonitor::SpaceMonitor(const StorageOptions& options, FileSystem& file_system,
                           std::string directory, MemoryProbe probe_memory, TaskRunner& runner)
    : options_(options),
      measure_([&file_system, directory = std::move(directory), probe = std::move(probe_memory)] {
        return Measurement{file_system.get_space(directory), probe ? probe() : MemorySpace()};
      }),
      runner_(runner) {
  apply_measurement(measure_());
}

void SpaceMonitor::start_measurement(MonotonicTime now, const StateTable& table,
                                     const DedupIndex& index) {
  const Arena& arena = table.get_arena();
  const uint64_t table_bytes = arena.get_footprint_bytes();
  table_capacity_.update(subtract_saturating(Arena::kCapacityBytes, table_bytes), 4 * kGibibyte);
  index_capacity_.update(index.count_free_records(), index.get_shard_capacity() / 16);
  if (const uint64_t limit = options_.state_memory_bytes; limit != 0) {
    // Free blocks may be too small for any later record, so only a bounded part counts as
    // available.
    const uint64_t reusable_bytes = std::min(table_bytes - arena.get_live_bytes(), limit / 16);
    const uint64_t state_bytes =
        table.get_memory_bytes() - reusable_bytes + index.get_run_memory_bytes();
    // A reserve on top of the limit puts the warning at five eighths of it.
    state_limit_.update(subtract_saturating(limit + limit / 8, state_bytes), limit / 8);
    // After a restart with a lower limit, a state that does not grow still serves reads.
    if (!loaded_bytes_) loaded_bytes_ = state_bytes;
    const uint64_t overshoot_bytes = std::max(kMinStateOvershootBytes, limit / 32);
    const uint64_t max_bytes = std::max(limit, *loaded_bytes_) + overshoot_bytes;
    has_state_margin_ = state_bytes <= max_bytes - overshoot_bytes / 2;
    const bool is_overgrown = state_bytes > max_bytes && is_memory_low();
    if (!std::exchange(is_state_overgrown_, is_overgrown) && is_overgrown) {
      log_event(LogLevel::kError, "space_exhausted",
                "execution stops, because the state has {} bytes and its share of the memory limit "
                "is {}; restart this replica with a higher limit",
                state_bytes, limit);
    }
  }
  if (std::exchange(is_measuring_, true)) return;
  submit_with_result(runner_, measure_, [this, now](const Measurement& measurement) {
    is_measuring_ = false;
    apply_measurement(measurement);
    if (measurement.disk) update_forecast(now);
  });
}

void SpaceMonitor::update_forecast(MonotonicTime now) {
  disk_forecast_.record_sample(now, disk_.available_bytes);
  const bool is_exhausted = disk_.level == SpaceLevel::kExhausted;
  time_until_exhaustion_ =
      is_exhausted
          ? Duration()
          : disk_forecast_.predict_consumption_time(disk_.available_bytes - disk_.reserve_bytes);
  const bool was_predicted = is_exhaustion_predicted_;
  is_exhaustion_predicted_ =
      !is_exhausted &&
      time_until_exhaustion_ < (was_predicted ? kWarningLeadTime * 3 / 2 : kWarningLeadTime);
  if (is_exhaustion_predicted_ && !was_predicted) {
    log_event(LogLevel::kWarning, "space_low", "{}", describe_forecast());
  }
}

std::string SpaceMonitor::describe_forecast() const {
  return fmt::format("at the current rate the disk is full in {} min",
                     time_until_exhaustion_ / 1min);
}

void SpaceMonitor::apply_measurement(const Measurement& measurement) {
  // A disk that cannot be measured keeps its level; its writes report their own errors.
  if (const Result<DiskSpace>& disk = measurement.disk) {
    disk_.update(disk->available_bytes, options_.disk_reserve_bytes != 0
                                            ? options_.disk_reserve_bytes
                                            : std::min(disk->total_bytes / 10, 4 * kGibibyte));
    inodes_.update(disk->available_inodes,
                   std::clamp(disk->total_inodes / 10, kMinReservedInodes, kMaxReservedInodes));
  }
  memory_.update(measurement.memory.available_bytes,
                 std::min(measurement.memory.total_bytes / 16, 2 * kGibibyte));
}

bool SpaceMonitor::has_space() const {
  return std::ranges::count(list_resources(), SpaceLevel::kExhausted, &Resource::level) == 0 &&
         pending_merge_bytes_ <= get_usable_disk_bytes();
}

bool SpaceMonitor::accepts_shrinking_writes() const {
  const auto blocks_all_writes = [this](const Resource* resource) {
    return resource->level == SpaceLevel::kExhausted && resource != &memory_ &&
           resource != &state_limit_;
  };
  return std::ranges::none_of(list_resources(), blocks_all_writes) && has_state_margin_ &&
         memory_.available_bytes >= memory_.reserve_bytes / 2 &&
         pending_merge_bytes_ <= get_usable_disk_bytes();
}

uint64_t SpaceMonitor::get_max_obsolete_bytes() const {
  if (disk_.level == SpaceLevel::kExhausted || inodes_.level == SpaceLevel::kExhausted) return 0;
  return disk_.level == SpaceLevel::kLow ? disk_.reserve_bytes / 8 : UINT64_MAX;
}

std::string SpaceMonitor::describe_shortage() const {
  std::string description = is_exhaustion_predicted_ ? describe_forecast() : "";
  for (const Resource* resource : list_resources()) {
    if (resource->level == SpaceLevel::kSufficient) continue;
    description += (description.empty() ? "" : "; ") + resource->describe();
  }
  if (pending_merge_bytes_ > get_usable_disk_bytes()) {
    description += fmt::format("{}a merge of state files needs {} more bytes of the disk",
                               description.empty() ? "" : "; ", pending_merge_bytes_);
  }
  return description;
}

uint64_t SpaceMonitor::get_usable_disk_bytes() const {
  return subtract_saturating(disk_.available_bytes, disk_.reserve_bytes / 2);
}

uint64_t SpaceMonitor::get_spare_disk_bytes() const {
  return std::min(subtract_saturating(disk_.available_bytes, 5 * disk_.reserve_bytes) / 4,
                  4 * kGibibyte);
}

void SpaceMonitor::report_metrics(MetricSink& sink) const {
  sink.add_gauge({"has_space", "1 while the replica has room for new writes."},
                 has_space() ? 1 : 0);
  sink.add_gauge({"space_low", "1 while disk or memory is low or exhausted."},
                 describe_shortage().empty() ? 0 : 1);
  sink.add_gauge({"disk_available_bytes", "Free space of the data directory's file system."},
                 static_cast<double>(disk_.available_bytes));
  sink.add_gauge(
      {"disk_exhaustion_seconds", "Predicted time until the disk refuses writes; at most a year."},
      convert_to_seconds(time_until_exhaustion_));
  sink.add_gauge({"disk_reserve_bytes", "Free disk space below which writes are refused."},
                 static_cast<double>(disk_.reserve_bytes));
  sink.add_gauge({"memory_available_bytes", "Memory that the process could still use."},
                 static_cast<double>(memory_.available_bytes));
}

}  // namespace cidrel
