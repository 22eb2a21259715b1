#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "state/free_unit_map.h"

namespace cidrel {

// An anonymous mapping of kBytes, on huge pages where the kernel has them.
class MemoryChunk {
 public:
  static constexpr size_t kBytes = size_t{32} << 20;

  MemoryChunk();
  ~MemoryChunk();
  MemoryChunk(const MemoryChunk&) = delete;
  MemoryChunk& operator=(const MemoryChunk&) = delete;

  char* get_data() const { return data_; }
  // Takes every page fault of an unused chunk now, which lasts milliseconds. MADV_POPULATE_WRITE
  // would hold the address space's lock during each huge page's fault.
  void touch_pages();

 private:
  char* data_;
};

// Allocates blocks that 35 bits address, so that a slot of the state table takes 8 bytes. Freed
// blocks are reused within their size class. Once a sixteenth is free, they are also merged and
// split for other sizes. Memory returns to the system only on request.
class Arena {
 public:
  using Reference = uint64_t;  // Its low 32 bits are never 0.
  static constexpr uint32_t kReferenceBits = 35;
  static constexpr size_t kUnitBytes = 16;
  static constexpr uint64_t kCapacityBytes = kUnitBytes << kReferenceBits;
  static constexpr size_t kMaxBlockBytes = size_t{1} << 19;

  // A block of more than 1 KiB starts at a cache line.
  Reference allocate(size_t size);
  void free(Reference block, size_t size);
  char* resolve(Reference block) const {
    return chunk_addresses_[block / kUnitsPerChunk] + (block % kUnitsPerChunk) * kUnitBytes;
  }

  // Shares the blocks of `other`, which is only destroyed afterwards. Returns the amount to add to
  // their references.
  Reference adopt_blocks(const Arena& other);

  // The bytes in blocks that are not free, and the bytes that were ever allocated.
  uint64_t get_live_bytes() const { return live_bytes_; }
  uint64_t get_footprint_bytes() const { return (next_unit_ - skipped_units_) * kUnitBytes; }

  // Once a sixteenth is free, returns the free pages of the next chunk to the system. It takes
  // milliseconds, and so do the faults of their next use.
  void release_free_pages();

  // The owner may supply the next chunk with its pages touched, so that growth takes no fault.
  bool needs_spare_chunk() const;
  void set_spare_chunk(std::shared_ptr<MemoryChunk> chunk) { spare_chunk_ = std::move(chunk); }

 private:
  static constexpr size_t kUnitsPerChunk = MemoryChunk::kBytes / kUnitBytes;

  // Returns 0 if the list is empty.
  Reference pop_free_block(size_t size_class);
  bool is_merge_due() const { return free_unit_count_ > (next_unit_ - skipped_units_) / 16; }
  // Moves up to `max_block_count` blocks from `free_lists_` to `free_units_`.
  void merge_free_blocks(size_t max_block_count);

  std::vector<std::shared_ptr<MemoryChunk>> chunks_;
  std::vector<char*> chunk_addresses_;
  std::shared_ptr<MemoryChunk> spare_chunk_;
  uint64_t next_unit_ = 1;
  uint64_t skipped_units_ = 0;
  bool is_chunk_touched_ = false;  // The last one was a spare chunk.
  uint64_t live_bytes_ = 0;
  std::array<Reference, 80> free_lists_{};  // A free block starts with the next one's reference.
  FreeUnitMap<kUnitsPerChunk> free_units_;
  size_t released_chunk_index_ = 0;  // By the last release_free_pages().
  uint64_t free_unit_count_ = 0;     // In `free_lists_` and `free_units_`.
};

}  // namespace cidrel
