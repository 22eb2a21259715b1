#pragma once

#include "history/segment/segment_catalog.h"
#include "history/types/history_options.h"

namespace cidrel {

class ArchiveChecker;
class HistoryRepair;

// Trims a history to `retention_bytes`. One thread at a time runs steps.
class HistoryRetention {
 public:
  // `checker` is null without an archive.
  HistoryRetention(SegmentCatalog& catalog, const HistoryOptions& options, ArchiveChecker* checker,
                   const HistoryRepair& repair)
      : catalog_(catalog), options_(options), checker_(checker), repair_(repair) {}

  // Deletes the oldest segment if the others reach `retention_bytes`, and the archive has it.
  //
  // A reference segment retains all later log segments, whatever they hold. So if too little of
  // those is referenced, the step instead replaces the oldest reference segment by a full one.
  //
  // Returns whether it did either. Blocks.
  // `staged_bytes`, of newer entries that a state transfer has fetched, count toward the limit.
  Result<bool> run_step(uint64_t staged_bytes, TaskRunner& runner);

  // These two are thread-safe. A backup needs the entries from the checkpoint's position on.
  void set_checkpoint_position(Position position) { checkpoint_position_ = position; }
  bool needs_checkpoint() const { return blocked_position_.load() > checkpoint_position_.load(); }

 private:
  std::optional<CatalogEntry> find_oldest_segment() const;
  Status trim_segment(const SegmentInfo& oldest);

  SegmentCatalog& catalog_;
  const HistoryOptions options_;
  ArchiveChecker* const checker_;
  const HistoryRepair& repair_;
  std::atomic<Position> checkpoint_position_ = kMaxPosition;
  std::atomic<Position> blocked_position_;  // The checkpoint that the next trim needs, or 0.
};

}  // namespace cidrel
