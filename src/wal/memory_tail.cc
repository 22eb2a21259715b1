#include "wal/memory_tail.h"

#include <algorithm>
#include <array>
#include <atomic>

#include "base/codec.h"
#include "base/coverage.h"

namespace cidrel {
namespace {

// The sequence and the size, which precede each record.
using RecordPrefix = std::array<uint64_t, 2>;

// Orders the store after every earlier one, as the next process will see them.
void publish_value(uint64_t& field, uint64_t value) {
  std::atomic_ref(field).store(value, std::memory_order_release);
}

}  // namespace

// The offsets grow without bound, and are reduced modulo the ring's size on access.
struct MemoryTail::Header {
  uint64_t token;
  uint64_t flushed_sequence;
  uint64_t start_offset;
  uint64_t end_offset;
};

MemoryTail::MemoryTail(std::unique_ptr<SharedMemory> memory)
    : memory_(std::move(memory)),
      header_(reinterpret_cast<Header*>(memory_->get_bytes().data())),
      ring_(memory_->get_bytes().subspan(sizeof(Header))) {}

Result<MemoryTail> MemoryTail::create(FileSystem& file_system, const std::string& name, size_t size,
                                      uint64_t token, WalSequence flushed_sequence) {
  CIDREL_ASSERT(size > sizeof(Header), "size {}", size);
  CIDREL_ASSIGN_OR_RETURN(auto memory, file_system.map_shared_memory(name, size));
  MemoryTail tail(std::move(memory));
  *tail.header_ = {token, flushed_sequence.value, 0, 0};
  tail.last_sequence_ = tail.durable_sequence_ = flushed_sequence;
  return tail;
}

Result<bool> MemoryTail::restore(FileSystem& file_system, const std::string& name, uint64_t token,
                                 WalSequence last_sequence, std::vector<Bytes>& records) {
  auto memory = file_system.map_shared_memory(name, std::nullopt);
  if (!memory && memory.get_error().error_number == ENOENT) return false;
  CIDREL_RETURN_IF_ERROR(memory);
  if ((*memory)->get_bytes().size() <= sizeof(Header)) return false;
  const MemoryTail tail(*std::move(memory));
  const Header header = *tail.header_;
  // A copy of the directory from earlier in the same run has the right token, but is behind.
  if (header.token != token || header.flushed_sequence > last_sequence.value ||
      header.end_offset - header.start_offset > tail.ring_.size()) {
    return false;
  }
  for (uint64_t offset = header.start_offset; offset != header.end_offset;) {
    if (header.end_offset - offset < sizeof(RecordPrefix)) return false;
    const auto [sequence, size] =
        *decode_value<RecordPrefix>(tail.read_ring(offset, sizeof(RecordPrefix)));
    if (size > header.end_offset - offset) return false;
    Bytes record = tail.read_ring(offset, size);
    // A record after a skipped one that never reached the disk was not acknowledged.
    if (sequence != last_sequence.value + 1) continue;
    CIDREL_PROBE("wal.record_restored_from_memory");
    ++last_sequence;
    records.push_back(std::move(record));
  }
  return true;
}

std::string MemoryTail::get_saved_name(const std::string& name, uint64_t token) {
  return fmt::format("{}-{:016x}", name, token);
}

Status MemoryTail::save_copy(FileSystem& file_system, const std::string& name) {
  auto memory = file_system.map_shared_memory(name, std::nullopt);
  if (!memory && memory.get_error().error_number == ENOENT) return {};
  CIDREL_RETURN_IF_ERROR(memory);
  if ((*memory)->get_bytes().size() <= sizeof(Header)) return {};
  const MemoryTail tail(*std::move(memory));
  Header header = *tail.header_;
  const uint64_t size = header.end_offset - header.start_offset;
  if (header.token == 0 || size > tail.ring_.size()) return {};
  // A ring is never empty.
  CIDREL_ASSIGN_OR_RETURN(
      auto saved_memory,
      file_system.map_shared_memory(get_saved_name(name, header.token), sizeof(Header) + size + 1));
  MemoryTail copy(std::move(saved_memory));
  copy.header_->flushed_sequence = header.flushed_sequence;
  copy.write_ring(copy.header_->end_offset, tail.read_ring(header.start_offset, size));
  publish_value(copy.header_->token, header.token);
  return {};
}

void MemoryTail::append(WalSequence sequence, ByteView header, ByteView body) {
  last_sequence_ = sequence;
  const RecordPrefix prefix{sequence.value, header.size() + body.size()};
  uint64_t offset = header_->end_offset;
  if (offset - header_->start_offset + sizeof(prefix) + prefix[1] > ring_.size()) {
    last_skipped_sequence_ = sequence;
    return;
  }
  write_ring(offset, {reinterpret_cast<const char*>(&prefix), sizeof(prefix)});
  write_ring(offset, header);
  write_ring(offset, body);
  publish_value(header_->end_offset, offset);
  if (last_skipped_sequence_.value <= header_->flushed_sequence) durable_sequence_ = sequence;
}

void MemoryTail::mark_flush_start() {
  flush_marks_.push_back({last_sequence_, header_->end_offset});
}

void MemoryTail::handle_flush(WalSequence flushed_sequence) {
  publish_value(header_->flushed_sequence, flushed_sequence.value);
  for (; !flush_marks_.empty() && flush_marks_.front().sequence <= flushed_sequence;
       flush_marks_.pop_front()) {
    publish_value(header_->start_offset, flush_marks_.front().offset);
  }
  durable_sequence_ = last_skipped_sequence_ <= flushed_sequence
                          ? last_sequence_
                          : std::max(durable_sequence_, flushed_sequence);
}

void MemoryTail::write_ring(uint64_t& offset, ByteView bytes) {
  while (!bytes.empty()) {
    const std::span<char> space = ring_.subspan(offset % ring_.size());
    const size_t count = bytes.copy(space.data(), space.size());
    bytes.remove_prefix(count);
    offset += count;
  }
}

Bytes MemoryTail::read_ring(uint64_t& offset, size_t size) const {
  Bytes bytes;
  while (bytes.size() < size) {
    const std::span<char> content = ring_.subspan(offset % ring_.size());
    const size_t count = std::min(content.size(), size - bytes.size());
    bytes.append(content.data(), count);
    offset += count;
  }
  return bytes;
}

}  // namespace cidrel
