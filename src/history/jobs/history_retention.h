#pragma once

#include "history/segment/segment_catalog.h"
#include "history/types/history_options.h"

namespace cidrel {

class ArchiveChecker;
class HistoryRepair;

// Bounds the disk space of a history. The two kinds of step block, and each has its own thread,
// because a conversion can take many seconds.
class HistoryRetention {
 public:
  // `checker` is null without an archive.
  HistoryRetention(SegmentCatalog& catalog, const HistoryOptions& options, ArchiveChecker* checker,
                   const HistoryRepair& repair)
      : catalog_(catalog), options_(options), checker_(checker), repair_(repair) {}

  // Deletes the oldest segments if the others reach `retention_bytes`, and the archive has them.
  // Returns whether it did. `staged_bytes`, of newer entries that a state transfer has fetched,
  // count toward the limit.
  Result<bool> trim_segments(uint64_t staged_bytes, TaskRunner& runner);
  // Reference segments retain whole log segments, whatever those hold. If too little of them is
  // referenced, or the disk is filling up, replaces the oldest reference segment by a full one.
  // Returns whether it did.
  Result<bool> convert_segment();

  // These two are thread-safe. A backup needs the entries from the checkpoint's position on.
  void set_checkpoint_position(Position position) { checkpoint_position_ = position; }
  bool needs_checkpoint() const { return blocked_position_.load() > checkpoint_position_.load(); }

 private:
  std::optional<CatalogEntry> find_oldest_segment() const;
  // Returns the consecutive segments from `oldest` on that one step may trim. It may be empty.
  PositionRange select_surplus_range(const CatalogEntry& oldest, uint64_t staged_bytes,
                                     uint64_t max_count);
  Status trim_range(PositionRange range);

  SegmentCatalog& catalog_;
  const HistoryOptions options_;
  ArchiveChecker* const checker_;
  const HistoryRepair& repair_;
  uint64_t consecutive_trim_count_ = 0;
  std::atomic<Position> checkpoint_position_ = kMaxPosition;
  std::atomic<Position> blocked_position_;  // The checkpoint that the next trim needs, or 0.
};

}  // namespace cidrel
