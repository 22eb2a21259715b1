#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "history/object_store.h"
#include "history/segment_file.h"

namespace cidrel {

// One cluster's segments in an object store, under `<cluster ID>/<last position / 10^9>/<name>`.
// There is no index: one short listing finds the segment of a position. Ranges may overlap, since
// any replica may upload. Calls block and are thread-safe.
class HistoryArchive {
 public:
  HistoryArchive(std::shared_ptr<ObjectStore> store, std::string cluster_id)
      : store_(std::move(store)), cluster_id_(std::move(cluster_id)) {}

  std::string get_location() const { return join_path(store_->get_location(), cluster_id_); }
  uint64_t get_uploaded_bytes() const { return uploaded_bytes_; }

  Status upload_segment(PositionRange range, ByteView content, const IoPacing& pacing);
  // Compresses entries from the start of `range` in `work_directory`, uploads them, and returns
  // their range.
  Result<PositionRange> upload_entries(const HistorySource& source, PositionRange range,
                                       FileSystem& file_system, const std::string& work_directory,
                                       SegmentCopyOptions options);
  // Fails unless `archived` and `source` have the same entries in `range`.
  Status compare_entries(const SegmentReader& archived, const HistorySource& source,
                         PositionRange range, const IoPacing& pacing) const;
  // Downloads and verifies a segment that contains `position`. Returns null if there is none, and
  // fails with EBADMSG if each such segment is damaged.
  Result<std::shared_ptr<const SegmentReader>> find_segment(Position position,
                                                            const IoPacing& pacing);
  // A position before the oldest segment is trimmed. Any other that is absent is an Error.
  Result<HistoryPage> read(const HistoryReadRequest& request);
  // Lists the whole archive. Returns 0 if it is empty.
  Result<Position> find_last_position();

 private:
  std::string get_key(PositionRange range) const;
  // Returns the first ranges that end at or after `position`.
  Result<std::vector<PositionRange>> list_ranges(Position position);
  Result<std::shared_ptr<const SegmentReader>> download_segment(PositionRange range,
                                                                const IoPacing& pacing);

  const std::shared_ptr<ObjectStore> store_;
  const std::string cluster_id_;
  std::atomic<uint64_t> uploaded_bytes_ = 0;
  std::mutex mutex_;
  std::deque<std::shared_ptr<const SegmentReader>> cached_segments_;
};

}  // namespace cidrel
