#pragma once

#include <zstd.h>

#include <memory>
#include <optional>
#include <vector>

#include "disk/block_file.h"
#include "state/record.h"

// A state file is a block file of mutations (see state/record.h), strictly sorted by TableKey:
//
//   block    = a zstd frame of mutation*
//   metadata = StateFileIndex
//
// Version 1 has uncompressed blocks and empty metadata. All calls block.

namespace cidrel {

inline constexpr BlockFormat kStateFileFormat{"state", 2, 1};

struct StateBlock {
  KeyHash first_hash = 0;
  uint64_t offset = 0;
  CIDREL_FIELDS(first_hash, offset)
};
using StateFileIndex = std::vector<StateBlock>;

// Scans the whole of a file of version 1.
Result<StateFileIndex> read_state_file_index(const BlockFileReader& reader);
// Returns the offset of the first block that can hold a hash of `hash` or more.
uint64_t find_block_offset(const StateFileIndex& index, KeyHash hash);

class StateFileWriter {
 public:
  StateFileWriter(BlockFileWriter output, uint64_t block_bytes)
      : output_(std::move(output)), block_bytes_(block_bytes) {}

  Status add_mutation(Mutation mutation) {
    block_.append(mutation.get_encoding());
    return block_.size() < block_bytes_ ? Status() : write_block();
  }
  uint64_t get_size() const { return output_.get_size(); }  // Of the written blocks.
  Result<BlockFileDigest> finish();

 private:
  Status write_block();

  BlockFileWriter output_;
  uint64_t block_bytes_;
  std::shared_ptr<ZSTD_CCtx> compressor_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  Bytes block_;
  Bytes frame_;
  StateFileIndex index_;
};

// Reads the mutations of a file in order.
class StateFileCursor {
 public:
  // Starts before the block at `offset`. The cursors of one thread may share `decompressor`.
  StateFileCursor(const BlockFileReader& reader, uint64_t offset, size_t chunk_bytes,
                  ZSTD_DCtx& decompressor);

  Status advance() {
    current_ = Mutation::take_first(unread_);
    return current_ ? Status() : read_block();
  }
  // Nothing at the end of the file. It is valid until the next advance(), or a move of the cursor.
  const std::optional<Mutation>& get_current() const { return current_; }

 private:
  Status read_block();

  std::string name_;
  BlockScanner scanner_;
  ZSTD_DCtx* decompressor_;  // Null for version 1.
  Bytes block_;
  ByteView unread_;
  std::optional<Mutation> current_;
};

}  // namespace cidrel
