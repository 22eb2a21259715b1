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
// durable, and its disk space is allocated. Every call blocks, and one thread at a time may use the
// object.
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
  // Creates up to `count` segments that are not prefilled: only their first block is written. Fails
  // with ENOSPC if not even one leaves `min_free_bytes`.
  Status allocate_segments(uint64_t count, uint64_t min_free_bytes);
  Status add_prefilled_segment();
  // Renames the spare segment to be the next one.
  Status add_spare_segment();
  // Creates the spare segment, which is prefilled and not listed. Fails with ENOSPC unless that
  // leaves `min_free_bytes`. Other threads may use copies of this object meanwhile.
  Status prefill_spare_segment(uint64_t min_free_bytes) const;
  FileSystem& get_file_system() const { return file_system_; }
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
  // Allocates a segment at `path`, and durably writes `filled_bytes` of empty blocks to its start.
  Status create_segment_file(const std::string& path, uint64_t filled_bytes,
                             uint64_t min_free_bytes) const;
  std::string get_spare_path() const {
    return join_path(directory_, "spare").append(kTemporarySuffix);
  }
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
