#include "disk/block_file.h"

#include <algorithm>
#include <array>
#include <limits>

#include "base/hash.h"

namespace cidrel {
namespace {

constexpr uint32_t kLayoutVersion = 2;
constexpr size_t kKindBytes = 8;
constexpr size_t kTrailerBytes = 48;

// Between the salt, which each block verifies, and its own checksum. Every layout version must keep
// `layout_version` at this distance from the end of the file, and the checksum's extent.
struct Trailer {
  std::array<char, kKindBytes> kind{};
  uint64_t metadata_offset = 0;
  uint64_t running_checksum = 0;
  uint32_t version = 0;
  uint32_t layout_version = kLayoutVersion;
  CIDREL_FIELDS(kind, metadata_offset, running_checksum, version, layout_version)
};

struct BlockHeader {
  uint64_t checksum = 0;
  uint32_t payload_size = 0;
  CIDREL_FIELDS(checksum, payload_size)
};

uint64_t extend_running_checksum(uint64_t running_checksum, uint64_t block_checksum) {
  return compute_checksum(encode_values(block_checksum), running_checksum);
}

Error make_damage_error(const std::string& name, std::string_view part, uint64_t offset) {
  return Error{
      fmt::format("{} is damaged or truncated: invalid {} at offset {}", name, part, offset),
      EBADMSG};
}

BlockHeader decode_block_header(ByteView block) {
  BlockHeader header;
  ByteReader(block).read(header);
  return header;
}

uint64_t compute_block_checksum(ByteView payload, uint64_t offset, uint64_t salt) {
  return compute_checksum(payload, offset == 0 ? 0 : salt + offset);
}

bool is_valid_block(ByteView block, uint64_t offset, uint64_t salt) {
  const BlockHeader header = decode_block_header(block);
  return block.size() == kBlockHeaderBytes + header.payload_size &&
         (offset > 0 || header.checksum == salt) &&
         header.checksum == compute_block_checksum(block.substr(kBlockHeaderBytes), offset, salt);
}

}  // namespace

BlockFileWriter::BlockFileWriter(std::unique_ptr<SequentialFileWriter> output,
                                 const BlockFormat& format)
    : output_(std::move(output)), kind_(format.kind), version_(format.version) {
  CIDREL_ASSERT(!kind_.empty() && kind_.size() <= kKindBytes, "kind '{}'", kind_);
}

Result<BlockFileWriter> BlockFileWriter::create(FileSystem& file_system, const std::string& path,
                                                const BlockFormat& format,
                                                const std::string& reused_path) {
  CIDREL_ASSIGN_OR_RETURN(auto output,
                          SequentialFileWriter::create(file_system, path, reused_path));
  return BlockFileWriter(std::move(output), format);
}

BlockFileWriter BlockFileWriter::create_in_memory(Bytes& content, const BlockFormat& format) {
  BlockFileWriter writer(nullptr, format);
  writer.content_ = &content;
  return writer;
}

Status BlockFileWriter::append_bytes(ByteView bytes) {
  if (output_) return output_->append(bytes);
  content_->append(bytes);
  return {};
}

Result<BlockLocation> BlockFileWriter::append_block(ByteView payload) {
  CIDREL_ASSERT(payload.size() <= std::numeric_limits<uint32_t>::max() - kBlockHeaderBytes);
  const uint64_t offset = get_size();
  const BlockHeader header{compute_block_checksum(payload, offset, salt_),
                           static_cast<uint32_t>(payload.size())};
  if (offset == 0) salt_ = header.checksum;
  running_checksum_ = extend_running_checksum(running_checksum_, header.checksum);
  CIDREL_RETURN_IF_ERROR(append_bytes(encode_values(header)));
  CIDREL_RETURN_IF_ERROR(append_bytes(payload));
  return BlockLocation{offset, static_cast<uint32_t>(get_size() - offset)};
}

Result<BlockFileDigest> BlockFileWriter::finish(ByteView metadata, const std::string& path) {
  CIDREL_ASSIGN_OR_RETURN(const BlockLocation location, append_block(metadata));
  Trailer trailer{{}, location.offset, running_checksum_, version_};
  std::ranges::copy(kind_, trailer.kind.begin());
  const uint64_t checksum = compute_checksum(encode_values(trailer));
  CIDREL_RETURN_IF_ERROR(append_bytes(encode_values(salt_, trailer, checksum)));
  if (output_) CIDREL_RETURN_IF_ERROR(output_->finish(path));
  return BlockFileDigest{get_size(), checksum};
}

Result<BlockFileReader> BlockFileReader::open(FileSystem& file_system, const std::string& path,
                                              const BlockFormat& format, Caching caching) {
  CIDREL_ASSIGN_OR_RETURN(auto file, file_system.open_file(path, OpenMode::kRead, caching));
  return open(std::move(file), path, format);
}

Result<BlockFileReader> BlockFileReader::open(std::shared_ptr<const File> file, std::string name,
                                              const BlockFormat& format) {
  CIDREL_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  if (size < kTrailerBytes) return make_damage_error(name, "trailer", 0);
  const uint64_t trailer_offset = size - kTrailerBytes;
  CIDREL_ASSIGN_OR_RETURN(const Bytes bytes, read_file_range(*file, trailer_offset, kTrailerBytes));
  Trailer trailer;
  uint64_t checksum = 0;
  uint64_t salt = 0;
  if (!ByteReader(bytes).read(salt, trailer, checksum) ||
      checksum != compute_checksum(encode_values(trailer))) {
    return make_damage_error(name, "trailer", trailer_offset);
  }
  if (trailer.layout_version != kLayoutVersion) {
    return Error{fmt::format("{} has block layout version {}, but this build reads version {}",
                             name, trailer.layout_version, kLayoutVersion),
                 EPROTO};
  }
  BlockFileReader reader;
  const std::string kind(trailer.kind.begin(), std::ranges::find(trailer.kind, '\0'));
  if (!format.kind.empty() && (kind != format.kind || trailer.version > format.version ||
                               trailer.version < format.oldest_version)) {
    return Error{fmt::format("{} has format '{}' version {}, but this build reads '{}' version {}",
                             name, kind, trailer.version, format.kind, format.version),
                 EPROTO};
  }
  if (trailer.metadata_offset > trailer_offset) {
    return make_damage_error(name, "trailer", trailer_offset);
  }
  reader.file_ = std::move(file);
  reader.name_ = std::move(name);
  reader.digest_ = {size, checksum};
  reader.version_ = trailer.version;
  reader.salt_ = salt;
  reader.metadata_offset_ = trailer.metadata_offset;
  reader.running_checksum_ = trailer.running_checksum;
  return reader;
}

Result<Bytes> BlockFileReader::read_metadata() const {
  const uint64_t size = digest_.size - kTrailerBytes - metadata_offset_;
  return read_block({metadata_offset_, static_cast<uint32_t>(size)});
}

Result<Bytes> BlockFileReader::read_block(BlockLocation location) const {
  if (location.offset > digest_.size || location.size > digest_.size - location.offset) {
    return make_damage_error(name_, "block location", location.offset);
  }
  CIDREL_ASSIGN_OR_RETURN(Bytes block, read_file_range(*file_, location.offset, location.size));
  if (!is_valid_block(block, location.offset, salt_)) {
    return make_damage_error(name_, "block", location.offset);
  }
  block.erase(0, kBlockHeaderBytes);
  return block;
}

Status BlockFileReader::verify(size_t chunk_bytes) const {
  // The scanner treats the metadata block as a data block of this copy.
  BlockFileReader extended = *this;
  extended.metadata_offset_ = digest_.size - kTrailerBytes;
  BlockScanner scanner(std::move(extended), chunk_bytes);
  while (true) {
    CIDREL_ASSIGN_OR_RETURN(const auto payload, scanner.read_next());
    if (!payload) break;
  }
  if (scanner.running_checksum_ != running_checksum_) return make_damage_error(name_, "digest", 0);
  return {};
}

BlockScanner::BlockScanner(BlockFileReader reader, size_t chunk_bytes, uint64_t offset)
    : reader_(std::move(reader)),
      chunk_bytes_(chunk_bytes),
      offset_(offset),
      buffer_offset_(offset) {}

Result<std::optional<ByteView>> BlockScanner::read_next() {
  if (offset_ >= reader_.get_data_end()) return std::optional<ByteView>();
  CIDREL_ASSIGN_OR_RETURN(const ByteView header_bytes, load_bytes(kBlockHeaderBytes));
  const BlockHeader header = decode_block_header(header_bytes);
  CIDREL_ASSIGN_OR_RETURN(const ByteView block,
                          load_bytes(kBlockHeaderBytes + header.payload_size));
  if (!is_valid_block(block, offset_, reader_.salt_))
    return make_damage_error(reader_.name_, "block", offset_);
  running_checksum_ = extend_running_checksum(running_checksum_, header.checksum);
  offset_ += block.size();
  return std::optional(block.substr(kBlockHeaderBytes));
}

Result<ByteView> BlockScanner::load_bytes(size_t size) {
  if (size > reader_.get_data_end() - offset_) {
    return make_damage_error(reader_.name_, "block size", offset_);
  }
  while (buffer_offset_ + buffer_.size() < offset_ + size) {
    buffer_.erase(0, offset_ - buffer_offset_);
    buffer_offset_ = offset_;
    CIDREL_ASSIGN_OR_RETURN(
        const Bytes chunk,
        read_file_range(*reader_.file_, buffer_offset_ + buffer_.size(), chunk_bytes_));
    if (chunk.empty()) return make_damage_error(reader_.name_, "block", offset_);
    buffer_ += chunk;
  }
  return ByteView(buffer_).substr(offset_ - buffer_offset_, size);
}

uint64_t BlockStreamVerifier::get_unit_size(ByteView bytes) const {
  if (offset_ + kTrailerBytes >= digest_.size) return kTrailerBytes;
  if (bytes.size() < kBlockHeaderBytes) return kBlockHeaderBytes;
  return kBlockHeaderBytes + decode_block_header(bytes).payload_size;
}

bool BlockStreamVerifier::verify_unit(ByteView unit) {
  const uint64_t offset = std::exchange(offset_, offset_ + unit.size());
  if (offset + kTrailerBytes < digest_.size) {
    const uint64_t block_checksum = decode_block_header(unit).checksum;
    if (offset == 0) salt_ = block_checksum;
    running_checksum_ = extend_running_checksum(running_checksum_, block_checksum);
    return offset_ + kTrailerBytes <= digest_.size && is_valid_block(unit, offset, salt_);
  }
  Trailer trailer;
  uint64_t checksum = 0;
  uint64_t salt = 0;
  return ByteReader(unit).read(salt, trailer, checksum) && salt == salt_ &&
         checksum == digest_.checksum && checksum == compute_checksum(encode_values(trailer)) &&
         trailer.running_checksum == running_checksum_;
}

bool BlockStreamVerifier::append(ByteView bytes) {
  while (!bytes.empty()) {
    const uint64_t unit_size = get_unit_size(partial_unit_.empty() ? bytes : partial_unit_);
    if (unit_size > digest_.size - offset_) return false;
    ByteView unit = bytes.substr(0, unit_size - partial_unit_.size());
    bytes.remove_prefix(unit.size());
    if (unit.size() < unit_size) unit = partial_unit_.append(unit);
    if (unit.size() < get_unit_size(unit)) continue;
    if (!verify_unit(unit)) return false;
    partial_unit_.clear();
  }
  return offset_ + partial_unit_.size() < digest_.size || partial_unit_.empty();
}

Result<BlockFileDigest> verify_block_file(FileSystem& file_system, const std::string& path) {
  CIDREL_ASSIGN_OR_RETURN(const auto reader, BlockFileReader::open(file_system, path, {}));
  CIDREL_RETURN_IF_ERROR(reader.verify());
  return reader.get_digest();
}

Status write_metadata_file(FileSystem& file_system, const std::string& path,
                           const BlockFormat& format, ByteView metadata) {
  CIDREL_ASSIGN_OR_RETURN(auto writer, BlockFileWriter::create(file_system, path, format));
  CIDREL_RETURN_IF_ERROR(writer.finish(metadata));
  return {};
}

Result<Bytes> read_metadata_file(FileSystem& file_system, const std::string& path,
                                 const BlockFormat& format) {
  CIDREL_ASSIGN_OR_RETURN(const auto reader, BlockFileReader::open(file_system, path, format));
  return reader.read_metadata();
}

}  // namespace cidrel
