#pragma once

#include <array>
#include <optional>

#include "base/metrics.h"
#include "base/time.h"

namespace cidrel {

enum class BlockCause : uint8_t {
  kLoad,         // The state table or the filters are being loaded.
  kRepair,       // Of the checkpoint, or its replacement by a peer's.
  kHistory,      // The history writer lags.
  kCheckpoint,   // Too many checkpoints are pending.
  kIndex,        // Filter updates or merges lag.
  kSpeculation,  // Uncommitted entries hold too much memory.
  kMemory,       // The state has outgrown the memory limit.
  kLookup,       // A request ID needs a disk read.
};

// Sums the time for which the next entry could not be executed.
class BlockedTime {
 public:
  // For each failed attempt to execute.
  void record_block(BlockCause cause) { new_cause_ = cause; }
  // Charges the time since the last call to the block that preceded that call.
  void advance_time(MonotonicTime now);
  void report_metrics(MetricSink& sink) const;

 private:
  static constexpr size_t kCauseCount = static_cast<size_t>(BlockCause::kLookup) + 1;

  std::optional<BlockCause> new_cause_;
  std::optional<BlockCause> cause_;
  MonotonicTime start_time_;
  std::array<Duration, kCauseCount> durations_{};
};

}  // namespace cidrel
