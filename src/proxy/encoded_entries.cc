#include "proxy/encoded_entries.h"

#include <utility>

#include "base/assert.h"
#include "proxy/resp_writer.h"

namespace cidrel {
namespace {

constexpr size_t kEntryBlockBytes = size_t{63} << 10;

}  // namespace

void EncodedEntries::append_entry(ByteView entry, size_t expected_remaining_bytes) {
  if (blocks_.empty() ||
      blocks_.back()->bytes.size() + entry.size() > blocks_.back()->bytes.capacity()) {
    Block& block = *blocks_.emplace_back(std::make_shared<Block>());
    block.first_position = next_position_;
    block.bytes.reserve(
        std::max(entry.size(), std::min(expected_remaining_bytes, kEntryBlockBytes)));
    allocated_bytes_ += block.bytes.capacity();
  }
  Block& block = *blocks_.back();
  block.bytes.append(entry);
  block.offsets.push_back(static_cast<uint32_t>(block.bytes.size()));
  next_position_ = next_position_ + 1;
}

void EncodedEntries::append_entries(const EncodedEntries& later) {
  CIDREL_ASSERT(later.get_first_position() == next_position_, "position {} is not the next, {}",
                later.get_first_position(), next_position_);
  blocks_.insert(blocks_.end(), later.blocks_.begin(), later.blocks_.end());
  next_position_ = later.next_position_;
  allocated_bytes_ += later.allocated_bytes_;
}

void EncodedEntries::trim_to(size_t max_bytes) {
  for (; allocated_bytes_ > max_bytes; blocks_.pop_front())
    allocated_bytes_ -= blocks_.front()->bytes.capacity();
}

EncodedEntries::Reply EncodedEntries::build_reply(Position from, uint32_t max_count,
                                                  size_t max_bytes) const {
  CIDREL_ASSERT(from >= get_first_position() && from < next_position_,
                "position {} is outside [{}, {})", from, get_first_position(), next_position_);
  const auto first_block = std::prev(std::ranges::upper_bound(
      blocks_, from, {}, [](const auto& block) { return block->first_position; }));
  std::vector<ByteView> slices;
  uint32_t entry_count = 0;
  size_t byte_count = 0;
  for (auto block = first_block;
       block != blocks_.end() && entry_count < max_count && byte_count < max_bytes; ++block) {
    const std::vector<uint32_t>& offsets = (*block)->offsets;
    const auto begin =
        offsets.begin() + static_cast<ptrdiff_t>(from + entry_count - (*block)->first_position);
    const auto limit =
        begin + std::min<ptrdiff_t>(max_count - entry_count, offsets.end() - 1 - begin);
    const auto end = std::partition_point(
        begin, limit, [&](uint32_t offset) { return offset - *begin < max_bytes - byte_count; });
    slices.push_back(ByteView((*block)->bytes).substr(*begin, *end - *begin));
    entry_count += static_cast<uint32_t>(end - begin);
    byte_count += slices.back().size();
  }

  auto reply = std::make_shared<SharedReply>();
  Bytes copied;
  RespWriter(copied, RespVersion::kResp2).write_array_header(entry_count);
  auto block = first_block;
  for (const ByteView slice : slices) {
    if (2 * slice.size() < (*block)->bytes.capacity()) {
      copied.append(slice);
    } else {
      if (!copied.empty()) reply->append_copy(std::exchange(copied, {}));
      reply->append_slice(*block, slice);
    }
    ++block;
  }
  if (!copied.empty()) reply->append_copy(copied);
  return {std::move(reply), entry_count};
}

}  // namespace cidrel
