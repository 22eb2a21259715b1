#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/metrics.h"
#include "base/task_runner.h"
#include "dedup/dedup_index.h"
#include "disk/file_system.h"
#include "os/resource_usage.h"
#include "state/state_table.h"
#include "storage/checkpoint/storage_options.h"
#include "storage/space_forecast.h"

namespace cidrel {

// Returns the memory that the process could still use. It runs in the background, and may block.
using MemoryProbe = std::function<MemorySpace()>;

enum class SpaceLevel : uint8_t { kSufficient, kLow, kExhausted };

// Decides whether the replica accepts new writes. A resource is exhausted when what is available
// falls below its reserve, and stays so until an eighth more is available. It is low, which logs a
// warning, below four reserves, and the disk also 4 hours before its predicted exhaustion. The
// disk's reserve keeps the write-ahead log, checkpoints and merges going, so that reads and retries
// work indefinitely. Not thread-safe.
class SpaceMonitor {
 public:
  // Blocks for the first measurement.
  SpaceMonitor(const StorageOptions& options, FileSystem& file_system, std::string directory,
               MemoryProbe probe_memory, TaskRunner& runner);

  // Starts a measurement, unless one is under way.
  void start_measurement(MonotonicTime now, const StateTable& table, const DedupIndex& index);

  // Writes are refused while they would take the space that a running merge needs yet.
  void set_pending_merge_bytes(uint64_t byte_count) { pending_merge_bytes_ = byte_count; }
  // The state is being loaded, so its next size is no growth.
  void reset_loaded_bytes() { loaded_bytes_.reset(); }

  bool has_space() const;
  // Whether every resource but the memory has space, and that has half of its margin left.
  bool accepts_shrinking_writes() const;
  // Whether the state has grown far beyond its share, and memory is low. The writes of a majority
  // with more memory cause that.
  bool is_state_overgrown() const { return is_state_overgrown_; }
  bool is_memory_low() const { return memory_.level != SpaceLevel::kSufficient; }
  // More than this many bytes of obsolete files or records should be freed at once.
  uint64_t get_max_obsolete_bytes() const;
  // Names the low and exhausted resources with their values, or is empty.
  std::string describe_shortage() const;
  uint64_t get_disk_reserve_bytes() const { return disk_.reserve_bytes; }
  // The disk space that a merge may take temporarily.
  uint64_t get_usable_disk_bytes() const;
  // The disk space that spare files may take. It reaches 0 before the disk is low.
  uint64_t get_spare_disk_bytes() const;
  void report_metrics(MetricSink& sink) const;

 private:
  struct Resource {
    std::string_view name;
    std::string_view unit = "bytes";
    uint64_t available_bytes = UINT64_MAX;
    uint64_t reserve_bytes = 0;
    SpaceLevel level = SpaceLevel::kSufficient;

    void update(uint64_t available, uint64_t reserve);
    std::string describe() const;
  };
  struct Measurement {
    Result<DiskSpace> disk;
    MemorySpace memory;
  };

  void update_forecast(MonotonicTime now);
  std::string describe_forecast() const;
  void apply_measurement(const Measurement& measurement);
  std::array<const Resource*, 6> list_resources() const {
    return {&disk_, &inodes_, &memory_, &state_limit_, &table_capacity_, &index_capacity_};
  }

  const StorageOptions& options_;
  std::function<Measurement()> measure_;
  TaskRunner& runner_;
  bool is_measuring_ = false;
  uint64_t pending_merge_bytes_ = 0;
  std::optional<uint64_t> loaded_bytes_;
  bool is_state_overgrown_ = false;
  bool has_state_margin_ = true;  // It has used less than half of the allowed overshoot.
  SpaceForecast disk_forecast_;
  Duration time_until_exhaustion_ = SpaceForecast::kMaxPrediction;
  bool is_exhaustion_predicted_ = false;
  Resource disk_{"disk"};
  Resource inodes_{"the file system", "inodes"};
  Resource memory_{"memory"};
  Resource state_limit_{"the state's share of the memory limit"};
  Resource table_capacity_{"the state table's capacity"};
  Resource index_capacity_{"the deduplication index's capacity", "request IDs"};
};

}  // namespace cidrel
