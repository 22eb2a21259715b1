#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "disk/spare_file_pool.h"
#include "history/segment/segment_file.h"

namespace cidrel {

// These two describe the archive, so SegmentCatalog::clear() keeps them.
inline constexpr std::string_view kArchiveMarkerName = "archive-directory";  // See GuardedStore.
inline constexpr std::string_view kArchiveCopyName = "archive-copy";  // See ArchiveCopyVerifier.
inline constexpr std::string_view kOrphanSuffix = ".orphan";          // See OrphanStore.
inline constexpr std::string_view kOrphanOriginsName = "orphan-origins";
inline constexpr std::string_view kUncommittedOrphanSuffix = ".uncommitted.orphan";

// The durable part of a history directory besides its segments.
struct HistoryBounds {
  Position first_position{1};  // Earlier positions are trimmed. A later one may still be missing.
  Position
      archived_position;  // Every entry through this one is trimmed or verified in the archive.
  std::string archive_location;
  // Version 1 lacks the rest. Each trimmed entry after `dropped_position` was archived first.
  Position dropped_position;
  LogBranches branches;  // Through `archived_position`. Set only in the file.
  // The entries through `archived_position` are also this archived log's. Unknown for version 1.
  std::optional<uint64_t> archived_log_id = 0;
  CIDREL_FIELDS(first_position, archived_position, archive_location, dropped_position, branches,
                archived_log_id)
};

// The peers have trimmed the positions before `end`, but another member may still have
// them.
struct DeferredTrim {
  Position end;
  uint64_t retention_bytes = 0;  // The peers' limit.
  CIDREL_FIELDS(end, retention_bytes)
};

// Blocks. Reads the bounds of the history directory `directory`, without changing it.
Result<HistoryBounds> read_history_bounds(FileSystem& file_system, const std::string& directory);

struct CatalogSummary {
  Position first_position;
  Position archived_position;
  Position last_position;  // Of the newest segment.
  uint64_t segment_count = 0;
  uint64_t file_bytes = 0;
  uint64_t referenced_bytes = 0;    // Of the entries of reference segments.
  uint64_t log_bytes = 0;           // Of the sealed log segments that those retain.
  uint64_t intact_entry_count = 0;  // In segments that are checked and not damaged.
  Position dropped_position;
  std::optional<uint64_t> archived_log_id;

  uint64_t count_missing(Position through) const {
    const uint64_t expected_count = PositionRange{first_position, through}.get_count();
    return expected_count - std::min(expected_count, intact_entry_count);
  }
};

struct CatalogEntry : SegmentInfo {
  bool is_damaged = false;
  bool is_checked = true;  // False from load() until its trailer has been read.
  // It ends in an InheritedRange, and no request hash ties it to this log yet. It is not served.
  bool is_unlinked = false;

  uint64_t count_intact_entries() const {
    return is_checked && !is_damaged ? range.get_count() : 0;
  }
};

// The segments of one directory: 160 bytes of memory each. Thread-safe. A call that has a Status or
// a Result blocks on the disk; the others hold a mutex that is never held across I/O.
//
// A segment must end with the request hash that the next one starts with, and the chain must pass
// through the checkpoint's hash. So the segments are checked from the newest one down. The branches
// cover those before a gap, until that is filled.
class SegmentCatalog {
 public:
  static constexpr size_t kTrailersPerCheck = 128;

  // The catalog makes `log`, unless it is null, retain what the reference segments need.
  SegmentCatalog(FileSystem& file_system, std::string directory, std::string cluster_id,
                 StoredLog* log = nullptr, SegmentChecksums untagged_segments = {},
                 EntryHasher hasher = {}, SegmentChecksumsWriter write_untagged_segments = {})
      : file_system_(file_system),
        log_(log),
        directory_(std::move(directory)),
        cluster_id_(std::move(cluster_id)),
        hasher_(std::move(hasher)),
        write_untagged_segments_(std::move(write_untagged_segments)),
        untagged_segments_(std::move(untagged_segments)),
        spare_files_(file_system, directory_) {}

  const StoredLog* get_log() const { return log_; }  // May be null.

  // A segment or a bounds file that contradicts `prefix` counts as damaged.
  void set_log_prefix(LogPrefix prefix);
  void append_branches(const LogBranches& branches);
  LogBranches get_branches(PositionRange range) const;
  void add_hash_point(const HashPoint& point);
  // Returns the first checkpoint's hash at or after `position`.
  std::optional<HashPoint> find_hash_point(Position position) const;
  // Returns a known hash at or after the missing `position`: at the gap's end, or a checkpoint's.
  std::optional<HashPoint> find_anchor(Position position) const;
  void add_inherited_range(const InheritedRange& range);
  InheritedRanges get_inherited_ranges() const;
  // See LogPrefix::check_range().
  Status check_branches(const LogBranches& branches, PositionRange range,
                        std::string_view name) const;

  // Lists the directory without changing it. Damaged bounds are reset, or with `is_strict` refused
  // unless `resets_damaged_bounds` is set.
  // Without `is_strict`, it then calls check_next_trailers() once, unless there are reference
  // segments, whose check takes longer.
  Status load(bool is_strict, bool resets_damaged_bounds = false);
  // Precedes load(), which then lists the orphans instead of the segments.
  void select_orphans() { name_suffix_ = kOrphanSuffix; }
  // Reads the trailers and indexes of the next kTrailersPerCheck loaded segments, newest first, and
  // so marks the truncated ones as damaged. Returns false if none was left. A segment's entries
  // count as missing until then, so readiness waits for a long history, but the start does not.
  Result<bool> check_next_trailers();
  // Before other threads use the catalog: sets aside the entries after `last_position`.
  Status truncate(Position last_position, const std::string& archive_location,
                  bool is_archive_abandoned, uint64_t block_bytes);
  // Each call replaces the previous one.
  void retain_log_for_orphans(const ReferencedLog& referenced);
  // While set, a failed read is not damage, because the log has given up its entries.
  void set_discarding(bool is_discarding) { is_discarding_ = is_discarding; }
  // Deletes every segment but the full orphans, and resets the bounds.
  Status clear();

  FileSystem& get_file_system() const { return file_system_; }
  const std::string& get_cluster_id() const { return cluster_id_; }
  const EntryHasher& get_hasher() const { return hasher_; }
  const std::string& get_directory() const { return directory_; }
  std::string get_path(const SegmentInfo& segment) const;
  std::string get_path(PositionRange range) const { return get_path(SegmentInfo{range}); }
  std::optional<CatalogEntry> find_oldest_reference_segment() const;
  // The sizes in `summary` as they would be without its segment `oldest`.
  CatalogSummary subtract_segment(CatalogSummary summary, const SegmentInfo& oldest) const;
  Position get_first_position() const;
  CatalogSummary get_summary() const;
  // For use before truncate(): the archive of the previous start, or empty.
  // Changes only the stored bounds, so it must precede load().
  Status record_archive_location(const std::string& location);
  const std::string& get_archive_location() const { return bounds_.archive_location; }
  // Returns the segment that contains `position`, or else the next one.
  std::optional<CatalogEntry> find_at_or_after(Position position) const;
  // Returns the first range in [`from`, `through`] that is a damaged segment or in no segment.
  std::optional<CatalogEntry> find_missing(Position from, Position through) const;
  // Returns the first position from `from` on that is in a damaged or unlinked segment or in none,
  // or else the position after `through`.
  Position find_readable_end(Position from, Position through) const;

  // Neither a branch nor a hash need tie a segment that ends before the first branch to its log. So
  // this lists the file at `path` as the directory's own, if `range` is such. add_segment() calls
  // it.
  Status record_untagged_segment(PositionRange range, const std::string& path);
  // Returns that function, for every writer of a segment, or nothing if the catalog keeps no list.
  UntaggedSegmentHandler get_untagged_handler() {
    if (!write_untagged_segments_) return {};
    return std::bind_front(&SegmentCatalog::record_untagged_segment, this);
  }
  // Adds a published file, or replaces the one with the same range. With `is_checked`, the hashes
  // of `segment` are known to be this log's.
  Status add_segment(const SegmentInfo& segment, bool is_checked = true);
  // Forgets a segment, and deletes its file if that still exists.
  Status remove_segment(PositionRange range);
  // Reads from one segment. An Error other than a shortage marks it as damaged. A position in no
  // segment, or in an unlinked one, gives ENOENT.
  Result<HistoryPage> read(const HistoryReadRequest& request);
  // See SegmentReader::read_blocks(). Returns none for a position in no segment.
  Result<std::vector<CopiedBlock>> read_blocks(PositionRange range, size_t max_bytes);
  Status verify_segment(PositionRange range);
  // Reads about `max_bytes` from the start of `range`, which marks a segment with a corrupt block
  // as damaged. Returns the next position to read. It skips gaps and damaged segments.
  Result<Position> verify_blocks(PositionRange range, size_t max_bytes);

  // Deletes the segments before `first_position`, which is not inside a segment. It keeps up to
  // `max_spare_bytes` of deleted files as spare files. `dropped_position` is that of the peer or
  // the restore that has left out the earlier entries.
  Status trim_before(Position first_position, uint64_t max_spare_bytes = 0,
                     std::optional<Position> dropped_position = std::nullopt);
  // It is durable, since those peers may be removed before the member answers.
  Status set_deferred_trim(DeferredTrim trim);
  // Returns its part before the oldest segment. `end` is 0 if that is empty or trimmed.
  DeferredTrim get_deferred_trim() const;
  // Deletes it once that part is empty, since it would hide a later loss of the oldest segments.
  Status remove_finished_deferred_trim();
  // See SpareFilePool::take_path().
  std::string take_spare_path(uint64_t expected_bytes) {
    return spare_files_.take_path(expected_bytes);
  }
  Status set_archived_position(Position position);
  // Also sets any `dropped_position`, at most to the newest trimmed position.
  Status set_archived_log_id(uint64_t log_id,
                             std::optional<Position> dropped_position = std::nullopt);
  // Makes every stored entry count as unarchived.
  Status reset_archived_position();

 private:
  Status load_bounds();
  Status load_deferred_trim();
  // Drops the foreign segments that overlap `segment`, and returns whether `segment` fits then.
  Result<bool> resolve_overlap(const SegmentInfo& segment, bool is_strict);
  std::optional<CatalogEntry> find_last_unchecked();
  // Returns false if no segment is unchecked.
  Result<bool> check_next_trailer();
  // Sets the hashes of `segment` once they are verified, or else `is_unlinked`.
  Status check_segment(CatalogEntry& segment);
  // Returns the hashes that this log is known to have in and just before `segment`.
  std::vector<HashPoint> list_expected_hashes(const SegmentInfo& segment) const;
  Status check_request_hashes(const SegmentInfo& segment, const SegmentReader& reader) const;
  // Requires `mutex_`. Schedules another check of the segment before `next`, if `next` links or
  // contradicts it.
  void recheck_previous_segment(const SegmentInfo& next);
  // Returns the segment that contains `position`, after its check. Fails with ENOENT if there is
  // none, or if it is unlinked.
  Result<CatalogEntry> find_readable_segment(Position position);
  Result<SegmentReader> open_segment(const SegmentInfo& segment);
  bool is_unlisted(const SegmentReader& reader) const;
  Status retire_file(const SegmentInfo& segment);
  // Returns false if `segment` has been replaced or trimmed, which explains the failure.
  bool record_failure(const SegmentInfo& segment, const Error& error);
  void insert_entry(const CatalogEntry& entry);
  void erase_entry(Position last_position);
  bool is_inherited(Position position) const;
  // Requires `mutex_`. A call releases log segments, so it follows the durable removal of their
  // users.
  void update_retained_index();
  uint64_t count_log_bytes_after(Position position) const;  // Requires `mutex_`.
  Status store_bounds();

  FileSystem& file_system_;
  StoredLog* const log_;
  const std::string directory_;
  const std::string cluster_id_;
  const EntryHasher hasher_;
  const SegmentChecksumsWriter write_untagged_segments_;
  std::atomic<bool> is_discarding_ = false;
  std::atomic<uint64_t> clear_count_ = 0;
  std::mutex bounds_file_mutex_;
  std::mutex untagged_file_mutex_;
  mutable std::mutex mutex_;
  SegmentChecksums untagged_segments_;
  HistoryBounds bounds_;
  DeferredTrim deferred_trim_;
  LogPrefix log_prefix_;
  std::map<Position, CatalogEntry> segments_;   // By last position. The ranges are disjoint.
  Position last_unchecked_position_;            // No later segment is unchecked.
  std::map<Position, LogIndex> first_indexes_;  // Of the reference segments, by last position.
  LogIndex first_orphan_index_{UINT64_MAX};
  std::string_view name_suffix_;  // Of the segments' files.
  uint64_t referenced_bytes_ = 0;
  uint64_t file_bytes_ = 0;
  uint64_t intact_entry_count_ = 0;
  std::multiset<Position> open_segments_;  // The last position of each reader's segment.
  SpareFilePool spare_files_;
};

}  // namespace cidrel
