#pragma once

#include <functional>
#include <unordered_map>

#include "protocol/log/stored_log.h"
#include "wal/block_reader.h"
#include "wal/sealed_segments.h"

namespace cidrel {

struct ChunkRecord;
class WalReplayHandler;

// Reads committed entries from the segments of a write-ahead log, sealed or not. There is no index
// file: the bookmarks and the sequences in the blocks' headers increase, so a read finds its blocks
// by binary search.
class SegmentedLog final : public StoredLog {
 public:
  // Changes no file. The directory may be missing. To read a log while it is open, pass the result
  // to SegmentedWal::open().
  static Result<std::shared_ptr<SegmentedLog>> open(FileSystem& file_system,
                                                    const std::string& directory);
  // For a log without a writer. It finds the end once, so that no read searches the unused
  // segments.
  static Result<std::shared_ptr<SegmentedLog>> open_offline(FileSystem& file_system,
                                                            const std::string& directory);

  Result<LogPage> read_page(LogIndex first_index, LogIndex last_index,
                            size_t max_bytes) const override;
  bool has_whole_files(LogIndex first_index, LogIndex last_index) const override;
  uint64_t count_sealed_bytes_from(LogIndex index) const override;
  uint64_t get_flushed_bytes() const override { return flushed_bytes_; }

  // ---- For the write-ahead log

  SealedSegments& get_sealed_segments() { return sealed_segments_; }
  // The blocks before `end_block` will not change any more.
  void attach_writer(uint64_t blocks_per_segment, BlockNumber end_block);
  void record_flush(BlockNumber end_block, Bookmark bookmark);
  // Returns the header of the newest intact block, sealed or not.
  Result<std::optional<WalBlockHeader>> find_last_header() const;
  // Blocks. Returns a segment after which no record belongs to an entry through `index`.
  std::optional<uint64_t> find_last_segment_through(LogIndex index) const;
  void set_first_unsealed_segment(uint64_t segment) { first_unsealed_segment_ = segment; }

 private:
  struct LocatedHeader {
    BlockNumber number = 0;
    WalBlockHeader header;
  };

  SegmentedLog(FileSystem& file_system, const std::string& directory)
      : directory_(directory), sealed_segments_(file_system, directory) {}

  BlockNumber get_first_block() const;
  // Returns `number`, or the next block that exists if its segment has been removed.
  BlockNumber skip_removed_segments(BlockNumber number) const;
  WalBlockReader create_reader(uint64_t blocks_per_read) const;
  // Returns the first intact block in the range, unless the log ends before it.
  Result<std::optional<LocatedHeader>> probe_blocks(WalBlockReader& reader, BlockNumber first_block,
                                                    BlockNumber end_block) const;
  // Returns the last intact block whose header `is_before` accepts. It must accept a prefix. The
  // result may be up to `tolerance` blocks too early.
  Result<std::optional<LocatedHeader>> find_last_block(
      const std::function<bool(const WalBlockHeader&)>& is_before, uint64_t tolerance,
      uint64_t blocks_per_read = 1) const;
  // Returns a block at or before the start of the record, or nothing if that has been trimmed.
  Result<std::optional<LocatedHeader>> find_record(WalSequence sequence, uint64_t tolerance) const;
  // Returns the greatest bookmark before `end`, or 0.
  Result<Bookmark> find_bookmark_before(Bookmark end) const;
  Result<Bookmark> find_last_bookmark() const;
  Result<ChunkRecord> find_chunk(LogIndex index, uint64_t tolerance) const;
  Result<std::optional<ChunkRecord>> find_chunk_at(Bookmark bookmark, uint64_t tolerance) const;
  // Returns the segment in which the chunk of the entry starts, or with `includes_payloads` the
  // first record that the chunk refers to. Returns nothing unless the entry is readable.
  std::optional<uint64_t> find_segment(LogIndex index, bool includes_payloads) const;
  // Passes blocks to `handler` until `is_finished` holds for the last one's bookmark.
  Status scan_blocks(BlockNumber first_block, uint64_t blocks_per_read, WalReplayHandler& handler,
                     const std::function<bool(Bookmark)>& is_finished) const;

  const std::string directory_;
  SealedSegments sealed_segments_;
  std::atomic<uint64_t> blocks_per_segment_ = 1;
  std::atomic<uint64_t> first_unsealed_segment_ = 1;
  std::atomic<BlockNumber> end_block_ = 0;
  std::atomic<BlockNumber> immutable_end_block_ = 0;
  bool is_offline_ = false;
  mutable std::mutex bookmark_mutex_;
  Bookmark flushed_bookmark_;  // 0 until the first flush.
  std::atomic<uint64_t> flushed_bytes_ = 0;
  mutable std::mutex cache_mutex_;
  mutable std::unordered_map<BlockNumber, LocatedHeader> probe_cache_;
};

}  // namespace cidrel
