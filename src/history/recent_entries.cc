#include "history/recent_entries.h"

#include <algorithm>

#include "base/prefetch.h"

namespace cidrel {
namespace {

constexpr size_t kMinPooledBuffers = 8;
constexpr size_t kMinBufferBytes = 64;    // Above the capacity of a string without an allocation.
constexpr size_t kMaxEntryOverhead = 18;  // The time and two lengths.

}  // namespace

Bytes ChunkBufferPool::take_buffer(size_t min_capacity) {
  Bytes buffer;
  if (const std::scoped_lock lock(mutex_); min_capacity <= buffer_bytes_ && !buffers_.empty()) {
    buffer = std::move(buffers_.back());
    buffers_.pop_back();
  }
  buffer.clear();
  buffer.reserve(std::max(min_capacity, buffer_bytes_));
  return buffer;
}

void ChunkBufferPool::return_buffer(Bytes buffer) {
  const std::scoped_lock lock(mutex_);
  if (buffer.capacity() == buffer_bytes_) buffers_.push_back(std::move(buffer));
}

void ChunkBufferPool::refill_buffers() {
  std::unique_lock lock(mutex_);
  const size_t buffer_count = buffers_.size();
  lock.unlock();
  for (size_t count = buffer_count; count < kMinPooledBuffers; ++count) {
    return_buffer(Bytes(buffer_bytes_, '\0'));
  }
}

EntryChunk::EntryChunk(std::shared_ptr<ChunkBufferPool> pool, Position first_position,
                       size_t min_capacity, std::optional<Hash128> previous_hash)
    : pool_(std::move(pool)),
      first_position_(first_position),
      previous_hash_(previous_hash),
      buffer_(pool_->take_buffer(min_capacity)),
      data_(buffer_.data()) {}

void EntryChunk::append(const HistoryEntry& entry) {
  // A store that misses the cache holds up those after it.
  constexpr size_t kPrefetchDistanceBytes = 1024;
  constexpr size_t kTypicalEntryBytes = 256;
  prefetch_bytes(ByteView(data_, buffer_.capacity())
                     .substr(std::min(buffer_.size() + kPrefetchDistanceBytes, buffer_.capacity()),
                             kTypicalEntryBytes));
  ByteWriter(buffer_).write(entry);
  ++entry_count_;
  size_.store(buffer_.size(), std::memory_order_release);
}

RecentEntries::RecentEntries(Position last_position, uint64_t block_bytes, uint64_t segment_bytes)
    : segment_bytes_(segment_bytes),
      pool_(std::make_shared<ChunkBufferPool>(std::max(block_bytes, kMinBufferBytes))),
      last_position_(last_position) {}

std::optional<HistoryPage> RecentEntries::read(const HistoryReadRequest& request) const {
  HistoryPage page;
  while (true) {
    std::unique_lock lock(mutex_);
    const auto next = std::ranges::upper_bound(chunks_, request.from + page.entry_count, {},
                                               &EntryChunk::get_first_position);
    if (next == chunks_.begin()) break;
    const std::shared_ptr<const EntryChunk> chunk = next[-1];
    lock.unlock();
    const uint32_t old_count = page.entry_count;
    if (const auto& hash = chunk->get_previous_hash(); hash && old_count == 0)
      page.hash_point = {chunk->get_first_position() - 1, *hash};
    if (!extend_page(request, chunk->get_first_position(), chunk->get_entries(), page) ||
        page.entry_count == old_count) {
      break;
    }
  }
  if (page.entry_count == 0) return std::nullopt;
  return page;
}

void RecentEntries::append(const HistoryEntry& entry, const CommandLocation* location) {
  const size_t max_size = entry.command.size() + entry.reply.size() + kMaxEntryOverhead;
  if (open_chunk_ == nullptr || !open_chunk_->has_capacity_for(max_size)) begin_chunk(max_size);
  open_chunk_->append(entry);
  request_hash_.reset();
  if (location != nullptr) open_chunk_->locations.push_back(*location);
  last_position_.store(get_last_position() + 1, std::memory_order_release);
}

void RecentEntries::begin_chunk(size_t min_capacity) {
  if (open_chunk_ != nullptr) {
    open_chunk_->last_hash = request_hash_;
    const size_t size = open_chunk_->get_entries().size();
    open_segment_bytes_ += size;
    if (open_segment_bytes_ >= segment_bytes_) {
      end_segment();
    } else {
      byte_count_ += size;
    }
  }
  auto chunk =
      std::make_shared<EntryChunk>(pool_, get_last_position() + 1, min_capacity, request_hash_);
  if (!chunks_.empty()) chunk->locations.reserve(chunks_.back()->locations.size() / 4 * 5);
  open_chunk_ = chunk.get();
  const std::scoped_lock lock(mutex_);
  chunks_.push_back(std::move(chunk));
}

void RecentEntries::end_segment() {
  if (open_chunk_ == nullptr) return;
  byte_count_ += open_chunk_->get_entries().size();
  open_chunk_->last_hash = request_hash_;
  std::exchange(open_chunk_, nullptr)->ends_segment = true;
  ++finished_segment_count_;
  open_segment_bytes_ = 0;
}

void RecentEntries::set_last_position(Position position) {
  end_segment();
  request_hash_.reset();
  last_position_.store(position, std::memory_order_release);
}

void RecentEntries::drop_oldest_chunks(size_t count) {
  const std::scoped_lock lock(mutex_);
  for (; count > 0; --count) {
    dropped_bytes_ += chunks_.front()->get_entries().size();
    byte_count_ -= chunks_.front()->get_entries().size();
    finished_segment_count_ -= chunks_.front()->ends_segment;
    chunks_.pop_front();
  }
}

}  // namespace cidrel
