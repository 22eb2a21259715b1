#include "wal/wal_encoder.h"

#include <array>

#include "protocol/log/wal_records.h"

namespace cidrel {
namespace {

constexpr size_t kMaxFreeBuffers = 128;
constexpr std::array<char, kBlockPayloadBytes> kPadding{};

template <typename T>
ByteView view_object(const T& object) {
  return {reinterpret_cast<const char*>(&object), sizeof(object)};
}

}  // namespace

ByteView WalWrite::build_body(uint64_t blocks_per_segment) const {
  size_t size = get_bytes().size();
  if (end_block % blocks_per_segment != 0)
    size += get_empty_block().copy(&buffer.get_bytes()[size], kWalBlockBytes);
  return view_bytes(buffer.get_bytes().first(size)).substr(kWalBlockBytes);
}

WalEncoder::WalEncoder(BlockNumber first_block, WalSequence last_sequence, Bookmark bookmark,
                       uint64_t blocks_per_segment, size_t flush_bytes)
    : blocks_per_segment_(blocks_per_segment),
      flush_bytes_(flush_bytes),
      block_number_(first_block),
      durable_end_(first_block),
      last_sequence_(last_sequence),
      bookmark_(bookmark) {}

WalSequence WalEncoder::append_record(ByteView header, ByteView body) {
  CIDREL_ASSERT(header.size() + body.size() <= kMaxWalRecordBytes, "{} + {} bytes", header.size(),
                body.size());
  const auto size = static_cast<uint32_t>(header.size() + body.size());
  Bytes encoded_size;
  ByteWriter(encoded_size).write_varint(size);
  // The size never straddles two blocks.
  if (header_.used_bytes + encoded_size.size() > kBlockPayloadBytes) end_block();
  append_bytes(encoded_size);
  remaining_record_bytes_ = size;
  ++last_sequence_;
  append_bytes(header);
  append_bytes(body);
  if (const std::optional<LogRange> range = decode_chunk_range(header)) {
    bookmark_.add_chunk(range->previous.index, range->last.index);
  }
  return last_sequence_;
}

void WalEncoder::append_gap() {
  CIDREL_ASSERT(!has_write());
  begin_block();
  header_.has_gap_before = true;
}

void WalEncoder::append_bytes(ByteView bytes) {
  while (!bytes.empty()) {
    if (header_.used_bytes == kBlockPayloadBytes) end_block();
    if (header_.used_bytes == 0) begin_block();
    const ByteView part = bytes.substr(0, kBlockPayloadBytes - header_.used_bytes);
    write_block_payload(get_open_block(), header_.used_bytes, part);
    header_.used_bytes += part.size();
    if (remaining_record_bytes_ > 0) remaining_record_bytes_ -= part.size();
    bytes.remove_prefix(part.size());
  }
}

void WalEncoder::begin_block() {
  header_ = {last_sequence_ + 1, remaining_record_bytes_, kWalBlockHeaderBytes};
  if (open_write_) return;
  if (free_buffers_.empty()) free_buffers_.emplace_back(flush_bytes_ + kWalBlockBytes);
  open_write_ = WalWrite{std::move(free_buffers_.back()), block_number_, 0, header_.first_sequence};
  free_buffers_.pop_back();
}

void WalEncoder::end_block() {
  const WalBlock block = get_open_block();
  header_.bookmark = bookmark_;
  write_block_payload(block, 0, view_object(header_));
  write_block_payload(block, header_.used_bytes, view_bytes(kPadding).substr(header_.used_bytes));
  seal_block(block, block_number_, durable_end_);
  header_.used_bytes = 0;
  ++block_number_;
  if ((block_number_ - open_write_->first_block) * kWalBlockBytes == flush_bytes_ ||
      block_number_ % blocks_per_segment_ == 0) {
    end_write();
  }
}

void WalEncoder::end_write() {
  open_write_->end_block = block_number_;
  open_write_->last_sequence = last_sequence_ - (remaining_record_bytes_ > 0 ? 1 : 0);
  open_write_->bookmark = bookmark_;
  full_writes_.push_back(*std::exchange(open_write_, std::nullopt));
}

WalWrite WalEncoder::take_write() {
  if (!has_full_write()) end_block();
  if (!has_full_write()) end_write();
  WalWrite write = std::move(full_writes_.front());
  full_writes_.pop_front();
  return write;
}

void WalEncoder::retire_write(WalWrite write) {
  durable_end_ = write.end_block;
  if (free_buffers_.size() < kMaxFreeBuffers) free_buffers_.push_back(std::move(write.buffer));
}

WalBlock WalEncoder::get_open_block() const {
  const size_t offset = (block_number_ - open_write_->first_block) * kWalBlockBytes;
  return open_write_->buffer.get_bytes().subspan(offset).first<kWalBlockBytes>();
}

}  // namespace cidrel
