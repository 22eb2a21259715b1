#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "disk/aligned_buffer.h"
#include "wal/wal_block.h"

namespace cidrel {

// Consecutive sealed blocks of one segment.
//
// A segment that is not prefilled reads as zeros, which are damage. A write to it takes two durable
// steps: the body, and then the head, which replaces the previous write's end marker.
struct WalWrite {
  AlignedBuffer buffer;
  BlockNumber first_block = 0;
  BlockNumber end_block = 0;
  WalSequence first_sequence;  // The `first_sequence` in the header of the first block.
  WalSequence last_sequence;   // Of the last record that ends in these blocks or earlier.
  Bookmark bookmark;           // Of the last block.

  ByteView get_bytes() const {
    return view_bytes(buffer.get_bytes().first((end_block - first_block) * kWalBlockBytes));
  }
  ByteView get_head() const { return get_bytes().substr(0, kWalBlockBytes); }
  // Returns the blocks after the first, and an empty block as the end marker, unless the segment
  // ends.
  ByteView build_body(uint64_t blocks_per_segment) const;
};

// Copies records straight into the buffers that will be written, and seals each block as it fills.
class WalEncoder {
 public:
  WalEncoder(BlockNumber first_block, WalSequence last_sequence, Bookmark bookmark,
             uint64_t blocks_per_segment, size_t flush_bytes);

  WalSequence append_record(ByteView header, ByteView body);
  // Records a gap. Valid only before the first record.
  void append_gap();

  WalSequence get_last_sequence() const { return last_sequence_; }
  Bookmark get_bookmark() const { return bookmark_; }
  // The block that the next record starts in.
  BlockNumber get_append_block() const { return block_number_; }

  bool has_full_write() const { return !full_writes_.empty(); }
  bool has_write() const { return has_full_write() || open_write_; }
  // Returns the next write; requires has_write(). A partial block is padded, and never rewritten.
  WalWrite take_write();
  // Takes back the buffer of a write that is durable, as are all before it.
  void retire_write(WalWrite write);

 private:
  void append_bytes(ByteView bytes);
  void begin_block();
  void end_block();
  void end_write();
  WalBlock get_open_block() const;

  const uint64_t blocks_per_segment_;
  const size_t flush_bytes_;
  BlockNumber block_number_;
  BlockNumber durable_end_;
  WalSequence last_sequence_;
  Bookmark bookmark_;
  uint32_t remaining_record_bytes_ = 0;
  WalBlockHeader header_;  // Of the open block. There is none while `used_bytes` is 0.
  std::optional<WalWrite> open_write_;
  std::deque<WalWrite> full_writes_;
  std::vector<AlignedBuffer> free_buffers_;  // A stack, so that the next buffer is in the cache.
};

}  // namespace cidrel
