#pragma once

#include <deque>
#include <vector>

#include "wal/segment_store.h"
#include "wal/wal_decoder.h"

// Finds the end of the log, and tells a torn tail from damage.
//
// Writes are acknowledged in order. So a block with a stale sector was never acknowledged, nor was
// any after it, unless a later sector records that it was durable. The first such block is the end
// of the log. Every block before the end that is not complete is a gap.

namespace cidrel {

// The `first_sequence` of the first readable block in `segment`.
struct SegmentStart {
  uint64_t segment = 0;
  WalSequence first_sequence;
};

struct WalScan {
  BlockNumber end_block = 0;
  std::deque<SegmentStart> segment_starts;
  bool has_invalid_sectors = false;
  // Blocks before the end that have lost an acknowledged write, and look like a torn tail.
  std::vector<BlockNumber> reverted_blocks;
  // Blocks from the end on that hold a part of an unacknowledged write, or damage.
  std::vector<BlockNumber> dirty_blocks;
  // The first segment after the end's that is missing, truncated or not prefilled, or else the
  // manifest's `end_segment`.
  uint64_t usable_end_segment = 0;
};

// Passes the log to `decoder`. With OpenMode::kUpdate, each segment is synced before it is read.
Result<WalScan> scan_wal(const SegmentStore& store, OpenMode mode, WalDecoder& decoder);

// Prepares the files for writes from `scan.end_block` on. A later scan, also after a crash in this
// function, finds the same records and gaps.
Status repair_wal(SegmentStore& store, const WalScan& scan);

}  // namespace cidrel
