#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "history/types/history_read.h"

namespace cidrel {

// Recycles the buffers of chunks, so that appending touches no new pages. Thread-safe.
class ChunkBufferPool {
 public:
  explicit ChunkBufferPool(size_t buffer_bytes) : buffer_bytes_(buffer_bytes) {}

  Bytes take_buffer(size_t min_capacity);
  void return_buffer(Bytes buffer);
  // Allocates and touches a few buffers if the pool is nearly empty. For a background thread.
  void refill_buffers();

 private:
  const size_t buffer_bytes_;
  std::mutex mutex_;
  std::vector<Bytes> buffers_;
};

// The entries of one future block of a segment. One thread appends while others read.
class EntryChunk {
 public:
  EntryChunk(std::shared_ptr<ChunkBufferPool> pool, Position first_position, size_t min_capacity,
             std::optional<Hash128> previous_hash);
  ~EntryChunk() { pool_->return_buffer(std::move(buffer_)); }

  Position get_first_position() const { return first_position_; }
  const std::optional<Hash128>& get_previous_hash() const { return previous_hash_; }
  ByteView get_entries() const { return {data_, size_.load(std::memory_order_acquire)}; }

  // For the appending thread, and for others once it has closed the chunk.
  uint64_t get_entry_count() const { return entry_count_; }
  bool has_capacity_for(size_t size) const { return buffer_.size() + size <= buffer_.capacity(); }
  void append(const HistoryEntry& entry);

  std::vector<CommandLocation> locations;  // Of each entry, or of none.
  bool ends_segment = false;
  std::optional<Hash128> last_hash;  // Set when it is closed.

 private:
  const std::shared_ptr<ChunkBufferPool> pool_;
  const Position first_position_;
  const std::optional<Hash128> previous_hash_;  // The request hash before `first_position_`.
  Bytes buffer_;                                // Never reallocated.
  const char* const data_;
  std::atomic<size_t> size_ = 0;
  uint64_t entry_count_ = 0;
};

// The entries that are not yet in a published segment. All calls but get_last_position() and read()
// are made by the owner, one at a time.
class RecentEntries {
 public:
  using Chunks = std::deque<std::shared_ptr<EntryChunk>>;

  RecentEntries(Position last_position, uint64_t block_bytes, uint64_t segment_bytes);

  Position get_last_position() const { return last_position_.load(std::memory_order_acquire); }
  // Returns nothing unless `request.from` is here.
  std::optional<HistoryPage> read(const HistoryReadRequest& request) const;

  // Either all entries have a location, or none has.
  void append(const HistoryEntry& entry, const CommandLocation* location);
  // Records the request hash through get_last_position(). It holds until that changes.
  void set_request_hash(Hash128 hash) { request_hash_ = hash; }
  void end_segment();
  // Ends the segment, and continues after `position`.
  void set_last_position(Position position);

  // Every chunk is closed, except a last one that does not end a segment.
  const Chunks& get_chunks() const { return chunks_; }
  bool has_finished_segment() const { return finished_segment_count_ > 0; }
  uint64_t get_byte_count() const { return byte_count_; }
  // The size of all chunks that were ever closed.
  uint64_t get_total_byte_count() const { return dropped_bytes_ + byte_count_; }
  ChunkBufferPool& get_pool() const { return *pool_; }
  void drop_oldest_chunks(size_t count);

 private:
  void begin_chunk(size_t min_capacity);

  const uint64_t segment_bytes_;
  const std::shared_ptr<ChunkBufferPool> pool_;
  mutable std::mutex mutex_;  // Held to change `chunks_`, and by other threads to read it.
  Chunks chunks_;
  EntryChunk* open_chunk_ = nullptr;
  std::optional<Hash128> request_hash_;
  uint64_t open_segment_bytes_ = 0;  // Without `open_chunk_`.
  uint64_t byte_count_ = 0;          // Of the closed chunks.
  uint64_t finished_segment_count_ = 0;
  uint64_t dropped_bytes_ = 0;
  std::atomic<Position> last_position_;
};

}  // namespace cidrel
