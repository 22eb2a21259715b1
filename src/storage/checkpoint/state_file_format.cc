#include "storage/checkpoint/state_file_format.h"

#include <algorithm>

namespace cidrel {
namespace {

constexpr uint64_t kMaxRawBlockBytes = uint64_t{16} << 20;

Error make_format_error(const std::string& name, std::string_view part) {
  return make_system_error(EBADMSG, "state file {} has a malformed {}", name, part);
}

}  // namespace

Result<StateFileIndex> read_state_file_index(const BlockFileReader& reader) {
  CIDREL_ASSIGN_OR_RETURN(const Bytes metadata, reader.read_metadata());
  if (reader.get_version() > 1) {
    if (auto index = decode_value<StateFileIndex>(metadata)) return *std::move(index);
    return make_format_error(reader.get_name(), "index");
  }
  StateFileIndex index;
  for (BlockScanner scanner(reader, kBulkChunkBytes);;) {
    const uint64_t offset = scanner.get_offset();
    CIDREL_ASSIGN_OR_RETURN(std::optional<ByteView> block, scanner.read_next());
    if (!block) return index;
    if (const auto first = Mutation::take_first(*block))
      index.push_back({first->get_hash(), offset});
  }
}

uint64_t find_block_offset(const StateFileIndex& index, KeyHash hash) {
  const auto block = std::ranges::lower_bound(index, hash, {}, &StateBlock::first_hash);
  return block == index.begin() ? 0 : std::prev(block)->offset;
}

Status StateFileWriter::write_block() {
  // A hash table that stays in the first-level cache (journal/execution-cost.md).
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_hashLog, 10);
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_minMatch, 5);
  frame_.resize(ZSTD_compressBound(block_.size()));
  const size_t size =
      ZSTD_compress2(compressor_.get(), frame_.data(), frame_.size(), block_.data(), block_.size());
  CIDREL_ASSERT(ZSTD_isError(size) == 0, "{}", ZSTD_getErrorName(size));
  index_.push_back({Mutation(block_.data()).get_hash(), output_.get_size()});
  CIDREL_RETURN_IF_ERROR(output_.append_block(ByteView(frame_).substr(0, size)));
  block_.clear();
  return {};
}

Result<BlockFileDigest> StateFileWriter::finish() {
  if (!block_.empty()) CIDREL_RETURN_IF_ERROR(write_block());
  return output_.finish(encode_values(index_));
}

StateFileCursor::StateFileCursor(const BlockFileReader& reader, uint64_t offset, size_t chunk_bytes,
                                 ZSTD_DCtx& decompressor)
    : name_(reader.get_name()),
      scanner_(reader, chunk_bytes, offset),
      decompressor_(reader.get_version() > 1 ? &decompressor : nullptr) {}

Status StateFileCursor::read_block() {
  if (!unread_.empty()) return make_format_error(name_, "record");
  CIDREL_ASSIGN_OR_RETURN(const std::optional<ByteView> block, scanner_.read_next());
  if (!block) return {};
  unread_ = *block;
  if (decompressor_ != nullptr) {
    const uint64_t size = ZSTD_getFrameContentSize(block->data(), block->size());
    if (size > kMaxRawBlockBytes) return make_format_error(name_, "block");
    block_.resize(size);
    if (ZSTD_decompressDCtx(decompressor_, block_.data(), size, block->data(), block->size()) !=
        size) {
      return make_format_error(name_, "block");
    }
    unread_ = block_;
  }
  current_ = Mutation::take_first(unread_);
  return current_ ? Status() : make_format_error(name_, "record");
}

}  // namespace cidrel
