#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>

#include "base/rate_limiter.h"
#include "history/jobs/history_staging.h"

namespace cidrel {

// Fills a HistoryStaging with a range of entries, over several parallel streams. Not thread-safe.
//
// Transfer rounds shrink only if this outpaces the peers' history, which one thread writes. For
// each segment a stream makes the same syncs as that thread and compresses nothing, and the size of
// a reply does not depend on the size of the segments. See journal/state-transfer.md.
class StagingDownload {
 public:
  StagingDownload(HistoryStaging& staging, HistoryRepair& repair, TaskRunnerFactory& runner_factory,
                  const HistoryOptions& options);

  // Replaces the current attempt. `range` is of a log of `epoch`, and `source` is asked first.
  void start(PositionRange range, uint64_t epoch, ReplicaIndex source);
  // Starts an attempt for a gap before the durable position. Any other attempt replaces it.
  void start_backfill(PositionRange range, uint64_t epoch);
  // The last position of the backfill under way, or 0.
  Position get_backfill_end() const;
  // The streams still publish what they have received, so poll() must go on.
  void cancel() { attempt_.reset(); }
  bool has_transfer_attempt() const { return attempt_ && !attempt_->is_backfill; }
  bool has_attempt(Position last_position, uint64_t epoch) const;
  // Of the current attempt. True once each position is staged, trimmed, lost or was durable.
  Result<bool> get_outcome() const;
  PositionRange get_range() const { return attempt_->range; }
  Position get_last_lost_position() const {
    return has_transfer_attempt() ? attempt_->last_lost_position : Position();
  }
  bool is_idle() const;
  // Uncompressed, of all attempts.
  uint64_t get_fetched_bytes() const { return fetched_bytes_; }

  // The entries through `durable_position` are no longer needed. Returns the time of the next call.
  MonotonicTime poll(MonotonicTime now, Position durable_position);

 private:
  static constexpr size_t kStreamCount = 4;

  struct Attempt {
    PositionRange range;
    uint64_t epoch = 0;
    bool is_backfill = false;
    bool is_planned = false;
    Position last_lost_position;
    std::deque<PositionRange> unassigned_ranges;
    Status status;
  };

  struct Stream {
    std::optional<PositionRange> range;  // What remains. If it is empty, only the last sync does.
    std::shared_ptr<Attempt> attempt;    // The one that `range` belongs to.
    bool is_busy = false;
    std::optional<SegmentWriter> writer;  // Used only by the runner's tasks.
    std::unique_ptr<TaskRunner> runner;
  };

  void start_planning(Position durable_position);
  void assign_ranges();
  void start_step(Stream& stream);

  HistoryStaging& staging_;
  HistoryRepair& repair_;
  RateLimiter rate_limiter_;
  uint64_t fetched_bytes_ = 0;
  std::shared_ptr<Attempt> attempt_;
  std::array<Stream, kStreamCount> streams_;
};

}  // namespace cidrel
