#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "history/segment/segment_catalog.h"

namespace cidrel {

// The orphans of a catalog's directory: segment files that may belong to another log, or may be the
// last copy of their entries. They are never served. An entry enters the catalog only if the
// orphan's request hash at or after its position is known to be this log's. Where no hash is known,
// the branch of a committed entry suffices, as it does for a segment before a gap.
//
// Only get_orphaned_position() and find_first_position() are thread-safe. The other calls block.
class OrphanStore {
 public:
  // `derive_hashes` and `archive_source` may be empty.
  OrphanStore(SegmentCatalog& catalog, uint64_t block_bytes, RequestHashDeriver derive_hashes,
              HistorySource archive_source)
      : catalog_(catalog),
        block_bytes_(block_bytes),
        derive_hashes_(std::move(derive_hashes)),
        archive_source_(std::move(archive_source)) {}

  // Lists the directory. It follows SegmentCatalog::truncate() and SegmentCatalog::clear().
  Status load();
  // The last position of any orphan whose entries this replica had committed.
  Position get_orphaned_position() const { return orphaned_position_; }

  // The first position of any orphan, or kMaxPosition.
  Position find_first_position() const { return first_position_; }

  // Durably stores `entries`, which are not empty.
  Status save_uncommitted_entries(const UncommittedEntries& entries);
  // Precedes SegmentCatalog::clear(). A reference segment is of no use without its log.
  // `branches` are those of the discarded log.
  Status orphan_full_segments(const LogBranches& branches);
  // Copies the readable blocks of the reference segments, orphans included, into full orphans.
  Status orphan_referenced_entries();

  // Copies the proven start of one missing range through `last_position` into the catalog. Returns
  // whether it did. Fails with EAGAIN if the copy needs the archive during its outage.
  Result<bool> adopt_entries(Position last_position);
  // Deletes the orphans that end by `durable_position`, if the catalog has all of their positions.
  Status remove_redundant_orphans(Position durable_position);
  // Deletes the orphans of which `other` has all positions from `first_position` on. For an
  // uncommitted one, which the archive may lack, `other` needs the earlier positions too.
  Status remove_orphans_stored_in(const SegmentCatalog& other, Position first_position);

 private:
  struct Orphan : SegmentInfo {
    std::string path;
    bool is_uncommitted = false;
  };

  // The tag of a log's first branch covers all earlier entries, which have neither tag nor hash.
  struct Origin {
    uint64_t checksum = 0;  // Of a segment that preceded that branch, and was served.
    Position branch_position;
    uint64_t log_tag = 0;
    CIDREL_FIELDS(checksum, branch_position, log_tag)
  };

  std::string get_origins_path() const;
  std::vector<Origin> read_origins() const;
  void record_origins(const LogBranch& first_branch);
  // Whether the orphan of `reader` precedes this log's first branch, as it did in its own log.
  bool has_common_origin(const SegmentReader& reader) const;
  Status remove_orphans_if(const std::function<bool(const Orphan&)>& is_redundant);
  Result<SegmentReader> open_segment(const SegmentInfo& segment, const std::string& path) const;
  HistorySource create_source(const SegmentReader& reader) const;
  Status orphan_readable_blocks(const SegmentInfo& segment, const std::string& path);
  // Fails with ENODATA if no position of `range` is proven.
  Result<SegmentInfo> copy_proven_entries(const Orphan& orphan, PositionRange range);
  // Returns the last position of `range` at which `source` has this log's request hash.
  Result<std::optional<HashPoint>> find_last_match(const Orphan& orphan,
                                                   const HistorySource& source,
                                                   PositionRange range);
  // For a committed orphan whose `branches` do not conflict in `range`, after find_last_match() has
  // failed. Returns the last position that they prove, unless a known hash has contradicted it.
  Result<std::optional<HashPoint>> find_branch_match(const Orphan& orphan,
                                                     const HistorySource& source,
                                                     const LogBranches& branches,
                                                     PositionRange range) const;
  // Entries of releases 0.1.0 and 0.2.0 have no stored hash. Only the sum of
  // all their terms between two known hashes proves them, so it returns all of `range` or nothing.
  Result<bool> prove_unhashed_entries(const Orphan& orphan, const HistorySource& source,
                                      PositionRange range);
  // Returns the first known hash at or after `position`, beyond any unhashed segments.
  std::optional<HashPoint> find_next_hash(Position position) const;
  // Fills `summed_ranges_` if the segments and orphans from position 1 on add up to `anchor`.
  Status sum_prefix(const HashPoint& anchor);
  // The page is empty if the archive lacks the position. Fails with EAGAIN during an outage.
  Result<HistoryPage> read_archive(const HistoryReadRequest& request) const;
  // Gives each entry of `page` that the archive has its archived time. An uncommitted entry can be
  // another attempt of the committed request, and the request hash does not cover the time.
  Status copy_archived_times(Position first_position, HistoryPage& page) const;
  // Returns the end of the archive's gap at the start of `range`, if it is within `range` and
  // `source` has the archive's request hash there.
  Result<std::optional<HashPoint>> find_archive_match(const HistorySource& source,
                                                      PositionRange range) const;

  SegmentCatalog& catalog_;
  const uint64_t block_bytes_;
  const RequestHashDeriver derive_hashes_;
  const HistorySource archive_source_;
  std::vector<Orphan> orphans_;  // By descending last position.
  std::atomic<Position> orphaned_position_;
  std::atomic<Position> first_position_ = kMaxPosition;
  // The path, the last compared position and the anchor's position of each comparison without a
  // match. A comparison may read every deduplication run, so it is not repeated.
  // The value tells whether any hash was known there.
  std::map<std::tuple<std::string, Position, Position>, bool> failed_comparisons_;
  // What sum_prefix() has proved, by path, and the anchor of its last complete sum. Both describe
  // the current log.
  std::map<std::string, PositionRange> summed_ranges_;
  Position summed_position_;
};

}  // namespace cidrel
