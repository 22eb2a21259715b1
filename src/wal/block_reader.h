#pragma once

#include <functional>
#include <memory>

#include "disk/aligned_buffer.h"
#include "wal/wal_block.h"

namespace cidrel {

// Reads the log's blocks, `blocks_per_read` at a time. A block that is missing from the disk reads
// as zeros, which are invalid.
class WalBlockReader {
 public:
  using SegmentOpener = std::function<Result<std::unique_ptr<File>>(uint64_t segment)>;

  WalBlockReader(SegmentOpener open_segment, uint64_t blocks_per_segment, uint64_t blocks_per_read);

  // The result is valid until the next call.
  Result<ConstWalBlock> read_block(BlockNumber number);
  // The same for a block that the caller can do without. A few unreadable ones read as zeros.
  Result<ConstWalBlock> read_optional_block(BlockNumber number);
  // Of the segment that was read last.
  uint64_t get_file_size() const { return file_size_; }

 private:
  Status load_blocks(BlockNumber number);
  Status select_segment(uint64_t segment);

  const SegmentOpener open_segment_;
  const uint64_t blocks_per_segment_;
  AlignedBuffer buffer_;
  std::unique_ptr<File> file_;
  uint64_t file_size_ = 0;
  uint64_t unreadable_count_ = 0;
  uint64_t segment_ = 0;
  BlockNumber first_block_ = 0;
  BlockNumber end_block_ = 0;
};

}  // namespace cidrel
