#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "disk/file_system.h"

namespace cidrel {

// The path of a segment that is not sealed.
std::string get_segment_path(const std::string& directory, uint64_t segment);

struct SealedSegment {
  uint64_t number = 0;
  LogIndex last_index;  // No later entry has a record in the segment.
  bool is_damaged = false;
  std::string path;
};

// The segments before the manifest's first one. No replay reads them. A file's name holds the
// fields of its SealedSegment, so a start only lists the directory. Thread-safe, with one writer.
class SealedSegments {
 public:
  SealedSegments(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  // Lists the segments before `end_segment`. Changes no file.
  Status load(uint64_t end_segment);
  // Renames the files of the segments in the range, which the manifest no longer lists.
  void seal_segments(uint64_t first_segment, uint64_t end_segment, LogIndex last_index,
                     uint64_t first_intact_segment);
  // The caller takes over the file.
  SealedSegment take_oldest();
  // Likewise for all segments after the number `segment`, except the newest `kept_count`.
  std::vector<SealedSegment> take_segments_after(uint64_t segment, uint64_t kept_count);

  std::optional<SealedSegment> get_oldest() const;
  std::vector<uint64_t> list_numbers() const;
  // Returns the lowest number of a sealed segment that is at least `segment`.
  std::optional<uint64_t> find_number_from(uint64_t segment) const;
  // The number of segments that the entries from `index` on may need. They are the newest.
  uint64_t count_needed_from(LogIndex index) const;
  // Whether `segment` is sealed, is not known to be damaged, and has a file of `expected_bytes`.
  bool is_intact(uint64_t segment, uint64_t expected_bytes) const;
  // Opens a segment for reading, whether it is sealed or not.
  Result<std::unique_ptr<File>> open_segment(uint64_t segment) const;

 private:
  void add_segment(SealedSegment segment);

  FileSystem& file_system_;
  const std::string directory_;
  mutable std::mutex mutex_;
  std::deque<SealedSegment> segments_;  // Sorted by `number` and by `last_index`.
};

}  // namespace cidrel
