#pragma once

#include <cstdint>
#include <span>

#include "base/codec.h"
#include "disk/file_system.h"
#include "wal/wal_options.h"

// The unit of writing: a block of eight sectors, each of which can be validated by itself.
//
//   sector  = checksum:u64 block_number:u48 durable_distance:u16 payload
//   payload of the block's sectors, concatenated = WalBlockHeader record_bytes
//   record  = size:varint bytes, continued in the next block where necessary
//
// Block numbers never repeat, so a sector from a segment's earlier use is valid but stale. A
// prefilled segment consists of stale sectors. In any other, the block after the log's end is
// stale, and is overwritten last; see WalWrite. An interrupted write therefore leaves a stale
// sector before any invalid one, and damage leaves only an invalid one.

namespace cidrel {

// Counts blocks from the start of segment 0, which never exists.
using BlockNumber = uint64_t;

inline constexpr size_t kWalBlockBytes = kIoAlignment;
inline constexpr size_t kSectorHeaderBytes = 16;
inline constexpr size_t kSectorPayloadBytes = kSectorBytes - kSectorHeaderBytes;
inline constexpr size_t kBlockPayloadBytes = kSectorPayloadBytes * (kWalBlockBytes / kSectorBytes);
// No write ever extends further than this beyond the durable prefix.
inline constexpr uint64_t kMaxBlocksInFlight =
    kMaxFlushesInFlight * kMaxFlushBytes / kWalBlockBytes;

using WalBlock = std::span<char, kWalBlockBytes>;
using ConstWalBlock = std::span<const char, kWalBlockBytes>;

// Identifies the newest chunk (see wal_records.h), and never decreases.
struct Bookmark {
  // How often the log has started over from index 0, which invalidates all earlier chunks.
  uint32_t restart_count = 0;
  uint32_t generation = 0;  // How often a chunk has repeated an index since then, after damage.
  LogIndex index;           // The chunk's last.
  CIDREL_FIELDS(restart_count, generation, index)
  auto operator<=>(const Bookmark&) const = default;

  LogIndex get_index() const { return index; }
  Bookmark replace_index(LogIndex new_index) const {
    return {restart_count, generation, new_index};
  }
  Bookmark get_log_start() const { return {restart_count, 0, {}}; }
  void add_chunk(LogIndex previous_index, LogIndex last_index) {
    if (previous_index < index) {
      generation = previous_index.value == 0 ? 0 : generation + 1;
      restart_count += previous_index.value == 0 ? 1 : 0;
    }
    index = last_index;
  }
};

enum class BlockLayout : uint8_t {
  kVersion1,  // The header has no bookmark, and a record's size is a u32.
  kVersion2,  // The bookmark's fields are packed into 8, 8 and 48 bits.
  kVersion3,
};

struct WalBlockHeader {
  WalSequence first_sequence;       // Of the first record that starts in this block or later.
  uint32_t continuation_bytes = 0;  // What remains of a record that started in an earlier block.
  uint16_t used_bytes = 0;          // Of the payload, including this header.
  bool has_gap_before = false;
  BlockLayout layout = BlockLayout::kVersion3;
  Bookmark bookmark;  // As of the last record that ends in this block or earlier.

  size_t get_size() const { return 16 + 8 * static_cast<size_t>(layout); }
};
inline constexpr size_t kWalBlockHeaderBytes = 32;
static_assert(sizeof(WalBlockHeader) == kWalBlockHeaderBytes);

// Returns nothing if the header is malformed.
std::optional<WalBlockHeader> decode_block_header(ByteView payload);

struct BlockInspection {
  bool has_current_sector = false;
  bool has_stale_sector = false;
  bool has_invalid_sector = false;
  // Every block before this one was durable when a current sector was written. 0 if unknown.
  BlockNumber durable_end = 0;

  bool is_complete() const { return !has_stale_sector && !has_invalid_sector; }
};

// Copies `bytes` to `payload_offset` of the block's payload.
void write_block_payload(WalBlock block, size_t payload_offset, ByteView bytes);
Bytes read_block_payload(ConstWalBlock block);

// Writes the sector headers. Every block before `durable_end` is on stable storage.
void seal_block(WalBlock block, BlockNumber number, BlockNumber durable_end);
BlockInspection inspect_block(ConstWalBlock block, BlockNumber number);

// Returns a block that is stale at every block number.
ByteView get_empty_block();

}  // namespace cidrel
