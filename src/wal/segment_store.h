#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "disk/file_util.h"
#include "wal/sealed_segments.h"
#include "wal/wal_block.h"
#include "wal/wal_manifest.h"

namespace cidrel {

// The log's directory: the manifest and the segment files that it lists. A listed segment is
// durable and written in full, so a flush into it changes no metadata. Every call blocks, and one
// thread at a time may use the object.
class SegmentStore {
 public:
  // Changes no file. A lost manifest is rebuilt from the file names, with a tail token that matches
  // no memory tail, because the newest segments may be lost too.
  static Result<SegmentStore> load(FileSystem& file_system, const std::string& directory,
                                   uint64_t default_segment_bytes);

  const WalManifest& get_manifest() const { return manifest_; }
  BlockNumber get_first_block() const { return manifest_.first_segment * get_blocks_per_segment(); }
  BlockNumber get_end_block() const { return manifest_.end_segment * get_blocks_per_segment(); }
  uint64_t get_blocks_per_segment() const { return manifest_.blocks_per_segment; }
  uint64_t get_segment_bytes() const { return get_blocks_per_segment() * kWalBlockBytes; }

  Result<std::unique_ptr<File>> open_segment(uint64_t segment, OpenMode mode) const;
  // Durably writes `blocks`, which lie in one segment.
  Status write_blocks(BlockNumber first_block, ByteView blocks) const;

  // Whether another program has replaced the file of a listed segment. Returns nothing if a file is
  // missing, or if the manifest has no `inode_checksum`.
  std::optional<bool> has_replaced_segment();

  // Unlists the segments from `end_segment` on, stores the manifest, and removes their files.
  Status commit_recovery(uint64_t end_segment);
  Status set_tail_token(uint64_t token);
  // Creates the next segment, from `content` and then empty blocks. Fails with ENOSPC unless that
  // leaves `min_free_bytes`.
  // With `pausing_runner`, the caller's, it leaves room for flushes between its writes.
  Status add_segment(TaskRunner* pausing_runner, uint64_t min_free_bytes = 0,
                     std::span<const ByteView> content = {});
  Result<uint64_t> get_available_bytes() const;
  // Unlists the segments before `first_segment`, which are sealed from then on.
  Status set_first_segment(uint64_t first_segment);
  // Renames each of `segments` to be the next one. Those that are damaged, or would make more than
  // `max_count`, are removed instead.
  Status recycle_segments(const std::vector<SealedSegment>& segments, uint64_t max_count);

 private:
  SegmentStore(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  Result<std::vector<uint64_t>> list_segments() const;
  Status rebuild_manifest(uint64_t default_segment_bytes);
  Status store_manifest(WalManifest manifest);
  uint64_t compute_inode_checksum(const WalManifest& manifest);
  bool is_reusable(const SealedSegment& segment) const;
  std::string get_segment_path(uint64_t segment) const {
    return cidrel::get_segment_path(directory_, segment);
  }
  std::string get_manifest_path() const { return join_path(directory_, "manifest"); }

  FileSystem& file_system_;
  std::string directory_;
  WalManifest manifest_;
  std::map<uint64_t, uint64_t> inode_checksums_;  // A cache, by segment.
};

}  // namespace cidrel
