// A filter file is a block file. Its blocks are the memory image of one FilterShard.

#include "dedup/filter_shard.h"

namespace cidrel {
namespace {

constexpr BlockFormat kFilterFormat{"filter", 1};

}  // namespace

struct FilterShard::FileMetadata {
  ShardRange range;
  uint32_t tag_bits = 0;
  uint32_t entry_bits = 0;
  uint32_t group_bucket_count = 0;
  uint64_t first_entry_bit = 0;
  std::vector<uint64_t> overflow;
  std::vector<BlockFileDigest> run_digests;  // By tag.
  CIDREL_FIELDS(range, tag_bits, entry_bits, group_bucket_count, first_entry_bit, overflow,
                run_digests)
};

Status FilterShard::write_file(FileSystem& file_system, const std::string& path,
                               const ShardRange& range,
                               const std::vector<IdentifiedRun>& runs) const {
  CIDREL_ASSERT(std::ranges::equal(runs, run_ids_, {}, &IdentifiedRun::id),
                "the shard for {} has other runs", path);
  FileMetadata metadata{range,    tag_bits_, entry_bits_, group_bucket_count_, first_entry_bit_,
                        overflow_};
  for (const auto& [id, run] : runs) metadata.run_digests.push_back(run->get_file().digest);
  CIDREL_ASSIGN_OR_RETURN(auto output, BlockFileWriter::create(file_system, path, kFilterFormat));
  const ByteView image(reinterpret_cast<const char*>(storage_.data()), storage_.size());
  for (size_t offset = 0; offset < image.size(); offset += kChunkBytes)
    CIDREL_RETURN_IF_ERROR(output.append_block(image.substr(offset, kChunkBytes)));
  CIDREL_RETURN_IF_ERROR(output.finish(encode_values(metadata)));
  return {};
}

Result<std::shared_ptr<FilterShard>> FilterShard::read_file(
    FileSystem& file_system, const std::string& path, const ShardRange& range,
    const std::vector<IdentifiedRun>& runs) {
  CIDREL_ASSIGN_OR_RETURN(auto reader, BlockFileReader::open(file_system, path, kFilterFormat));
  CIDREL_ASSIGN_OR_RETURN(const Bytes encoded, reader.read_metadata());
  std::optional<FileMetadata> metadata = decode_value<FileMetadata>(encoded);
  if (!metadata || metadata->range != range || metadata->entry_bits >= 64)
    return make_system_error(EBADMSG, "the filter {} has unexpected metadata", path);

  auto shard = std::make_shared<FilterShard>();
  shard->set_bit_counts(range, metadata->tag_bits, metadata->entry_bits);
  shard->group_bucket_count_ = metadata->group_bucket_count;
  shard->first_entry_bit_ = metadata->first_entry_bit;
  shard->overflow_ = std::move(metadata->overflow);
  for (const BlockFileDigest& digest : metadata->run_digests) {
    const auto match = std::ranges::find(
        runs, digest, [](const IdentifiedRun& entry) { return entry.run->get_file().digest; });
    shard->run_ids_.push_back(match == runs.end() ? 0 : match->id);
  }
  shard->storage_.reserve(reader.get_data_end());
  for (BlockScanner scanner(std::move(reader), kBulkChunkBytes);;) {
    CIDREL_ASSIGN_OR_RETURN(const std::optional<ByteView> block, scanner.read_next());
    if (!block) return shard;
    const size_t offset = shard->storage_.size();
    shard->storage_.resize(offset + block->size());
    std::memcpy(&shard->storage_[offset], block->data(), block->size());
  }
}

}  // namespace cidrel
