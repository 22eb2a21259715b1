#include "wal/block_reader.h"

#include <algorithm>
#include <array>

namespace cidrel {
namespace {

// More of them mean that the device has failed.
constexpr uint64_t kMaxUnreadableBlockCount = 64;

}  // namespace

WalBlockReader::WalBlockReader(SegmentOpener open_segment, uint64_t blocks_per_segment,
                               uint64_t blocks_per_read)
    : open_segment_(std::move(open_segment)),
      blocks_per_segment_(blocks_per_segment),
      buffer_(std::min(blocks_per_read, blocks_per_segment) * kWalBlockBytes) {}

Result<ConstWalBlock> WalBlockReader::read_block(BlockNumber number) {
  if (number < first_block_ || number >= end_block_) CIDREL_RETURN_IF_ERROR(load_blocks(number));
  return buffer_.get_bytes()
      .subspan((number - first_block_) * kWalBlockBytes)
      .first<kWalBlockBytes>();
}

Result<ConstWalBlock> WalBlockReader::read_optional_block(BlockNumber number) {
  Result<ConstWalBlock> block = read_block(number);
  if (block || block.get_error().error_number != EIO ||
      ++unreadable_count_ > kMaxUnreadableBlockCount) {
    return block;
  }
  static constexpr std::array<char, kWalBlockBytes> kZeros{};
  return ConstWalBlock(kZeros);
}

Status WalBlockReader::load_blocks(BlockNumber number) {
  const uint64_t segment = number / blocks_per_segment_;
  if (segment != segment_) CIDREL_RETURN_IF_ERROR(select_segment(segment));
  const uint64_t offset = number % blocks_per_segment_ * kWalBlockBytes;
  std::span<char> blocks = buffer_.get_bytes().first(
      std::min(buffer_.get_bytes().size(), blocks_per_segment_ * kWalBlockBytes - offset));
  size_t read_bytes = 0;
  if (file_) {
    // A failed read may have changed the buffer.
    first_block_ = end_block_ = 0;
    Result<size_t> result = file_->read_at(offset, blocks);
    // The unreadable sector may be in a block that nobody needs.
    if (!result && result.get_error().error_number == EIO && blocks.size() > kWalBlockBytes) {
      blocks = blocks.first(kWalBlockBytes);
      result = file_->read_at(offset, blocks);
    }
    CIDREL_ASSIGN_OR_RETURN(read_bytes, std::move(result));
  }
  std::ranges::fill(blocks.subspan(read_bytes), 0);
  first_block_ = number;
  end_block_ = number + blocks.size() / kWalBlockBytes;
  return {};
}

Status WalBlockReader::select_segment(uint64_t segment) {
  segment_ = segment;
  file_.reset();
  file_size_ = 0;
  auto file = open_segment_(segment);
  if (!file && file.get_error().error_number == ENOENT) return {};
  CIDREL_ASSIGN_OR_RETURN(file_, std::move(file));
  CIDREL_ASSIGN_OR_RETURN(file_size_, file_->get_size());
  return {};
}

}  // namespace cidrel
