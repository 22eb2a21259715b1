#include "wal/block_reader.h"

#include <algorithm>

namespace cidrel {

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

Status WalBlockReader::load_blocks(BlockNumber number) {
  const uint64_t segment = number / blocks_per_segment_;
  if (segment != segment_) CIDREL_RETURN_IF_ERROR(select_segment(segment));
  const uint64_t offset = number % blocks_per_segment_ * kWalBlockBytes;
  const std::span<char> blocks = buffer_.get_bytes().first(
      std::min(buffer_.get_bytes().size(), blocks_per_segment_ * kWalBlockBytes - offset));
  size_t read_bytes = 0;
  if (file_) {
    CIDREL_ASSIGN_OR_RETURN(read_bytes, file_->read_at(offset, blocks));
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
