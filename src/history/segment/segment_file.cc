#include "history/segment/segment_file.h"

#include <algorithm>

#include "history/segment/history_owner.h"
#include "history/segment/log_references.h"
#include "protocol/types/command_compression.h"

namespace cidrel {
namespace {

constexpr BlockFormat kSegmentFormat{"history", 2, 1};
constexpr BlockFormat kReferenceFormat{"logrefs", 2, 1};
constexpr uint32_t kMaxRawBlockBytes = uint32_t{16} << 20;

struct SegmentIndex {
  Position first_position;
  std::vector<SegmentBlock> blocks;
  CIDREL_FIELDS(first_position, blocks)
};

bool is_valid_index(const SegmentIndex& index, PositionRange range) {
  Position previous = range.first - 1;
  for (const SegmentBlock& block : index.blocks) {
    if (block.last_position <= previous || block.raw_bytes > kMaxRawBlockBytes) return false;
    previous = block.last_position;
  }
  return index.first_position == range.first && previous == range.last;
}

std::optional<Hash128> find_hash(const std::vector<HashPoint>& points, Position position) {
  const auto point = std::ranges::lower_bound(points, position, {}, &HashPoint::position);
  if (point == points.end() || point->position != position) return std::nullopt;
  return point->hash;
}

}  // namespace

std::vector<CopiedBlock> split_into_blocks(const HistoryPage& page, uint64_t block_bytes) {
  std::vector<CopiedBlock> blocks;
  size_t entry_index = 0;
  for (ByteView entries = page.entries; !entries.empty();) {
    HistoryPage part;
    extend_page({.max_bytes = static_cast<uint32_t>(block_bytes)}, {}, entries, part);
    entries.remove_prefix(part.entries.size());
    blocks.push_back({part.entry_count, std::nullopt, std::move(part.entries), page.branches});
    if (page.request_hashes.empty()) continue;
    blocks.back().previous_hash = page.request_hashes[entry_index];
    entry_index += part.entry_count;
    blocks.back().last_hash = page.request_hashes[entry_index];
  }
  return blocks;
}

SegmentWriter::SegmentWriter(BlockFileWriter output, std::string directory, Position first_position)
    : output_(std::move(output)),
      directory_(std::move(directory)),
      range_{first_position, first_position - 1} {}

Result<SegmentWriter> SegmentWriter::create(FileSystem& file_system, const std::string& directory,
                                            Position first_position, const std::string& reused_path,
                                            std::string_view name_suffix) {
  const std::string path =
      join_path(directory, fmt::format("from-{}{}", first_position, name_suffix));
  CIDREL_ASSIGN_OR_RETURN(auto output,
                          BlockFileWriter::create(file_system, path, kSegmentFormat, reused_path));
  SegmentWriter writer(std::move(output), directory, first_position);
  writer.file_system_ = &file_system;
  writer.owner_ = read_history_owner(file_system, directory);
  return writer;
}

SegmentWriter SegmentWriter::create_in_memory(Bytes& content, Position first_position,
                                              std::string owner) {
  SegmentWriter writer(BlockFileWriter::create_in_memory(content, kSegmentFormat), "",
                       first_position);
  writer.owner_ = std::move(owner);
  return writer;
}

Result<SegmentWriter> SegmentWriter::create_for_references(FileSystem& file_system,
                                                           const std::string& directory,
                                                           Position first_position,
                                                           const ReferencedLog& log,
                                                           const std::string& reused_path) {
  CIDREL_ASSIGN_OR_RETURN(auto output,
                          BlockFileWriter::create(file_system, join_path(directory, "references"),
                                                  kReferenceFormat, reused_path));
  SegmentWriter writer(std::move(output), directory, first_position);
  writer.file_system_ = &file_system;
  writer.owner_ = read_history_owner(file_system, directory);
  writer.referenced_log_ = log;
  return writer;
}

Status SegmentWriter::append_block(ByteView entries, uint64_t entry_count, bool is_urgent) {
  compress_commands(entries, compressed_, is_urgent);
  return append_frame(compressed_, entry_count, static_cast<uint32_t>(entries.size()));
}

Status SegmentWriter::append_copied_block(const CopiedBlock& block) {
  append_branches(block.branches);
  CIDREL_RETURN_IF_ERROR(record_request_hash(block.previous_hash));
  CIDREL_RETURN_IF_ERROR(block.raw_bytes
                             ? append_frame(block.content, block.entry_count, *block.raw_bytes)
                             : append_block(block.content, block.entry_count));
  return record_request_hash(block.last_hash);
}

Status SegmentWriter::record_request_hash(const std::optional<Hash128>& hash) {
  if (!hash) return {};
  const std::optional<Hash128> recorded = find_hash(hash_points_, range_.last);
  if (!recorded) hash_points_.push_back({range_.last, *hash});
  if (!recorded || recorded == hash) return {};
  return Error{fmt::format("the entry at position {} belongs to another log than the one before it",
                           range_.last + 1),
               EBADMSG};
}

Status SegmentWriter::append_frame(ByteView frame, uint64_t entry_count, uint32_t raw_bytes) {
  CIDREL_ASSIGN_OR_RETURN(const BlockLocation location, output_.append_block(frame));
  range_.last = range_.last + entry_count;
  raw_bytes_ += raw_bytes;
  blocks_.push_back({range_.last, location, raw_bytes});
  return {};
}

Result<SegmentInfo> SegmentWriter::finish(std::string_view suffix,
                                          const UntaggedSegmentHandler& handle_untagged) {
  SegmentInfo segment{range_, 0, referenced_log_, find_hash(hash_points_, range_.first - 1),
                      find_hash(hash_points_, range_.last)};
  const std::string path = join_path(directory_, segment.format_name().append(suffix));
  const bool is_handled = handle_untagged && branches_.find_branch(range_.last).log_tag == 0;
  const std::string finished_path =
      is_handled ? fmt::format("{}.unlisted{}", path, kTemporarySuffix) : path;
  CIDREL_ASSIGN_OR_RETURN(
      const BlockFileDigest digest,
      output_.finish(encode_values(SegmentIndex{range_.first, blocks_}, owner_,
                                   branches_.select_range(range_), hash_points_),
                     finished_path));
  if (is_handled) {
    CIDREL_RETURN_IF_ERROR(handle_untagged(range_, finished_path));
    CIDREL_RETURN_IF_ERROR(file_system_->rename_file(finished_path, path));
    CIDREL_RETURN_IF_ERROR(file_system_->sync_directory(directory_));
  }
  segment.file_bytes = digest.size;
  return segment;
}

SegmentReader::SegmentReader(BlockFileReader input, std::string name, PositionRange range,
                             std::vector<SegmentBlock> blocks)
    : input_(std::move(input)), name_(std::move(name)), range_(range), blocks_(std::move(blocks)) {}

Result<SegmentReader> SegmentReader::open(std::shared_ptr<const File> file, const std::string& name,
                                          const SegmentInfo& segment, const StoredLog* log) {
  const PositionRange range = segment.range;
  if (segment.referenced_log && log == nullptr)
    return Error{name + " refers to a write-ahead log, but there is none", EBADMSG};
  CIDREL_ASSIGN_OR_RETURN(
      auto input,
      BlockFileReader::open(std::move(file), name,
                            segment.referenced_log ? kReferenceFormat : kSegmentFormat));
  CIDREL_ASSIGN_OR_RETURN(const Bytes metadata, input.read_metadata());
  ByteReader fields(metadata);
  SegmentIndex index;
  if (!fields.read(index) || !is_valid_index(index, range)) {
    return Error{fmt::format("{} does not hold positions {} to {}", name, range.first, range.last),
                 EBADMSG};
  }
  SegmentReader reader(std::move(input), name, range, std::move(index.blocks));
  reader.referenced_log_ = segment.referenced_log;
  reader.log_ = log;
  if (reader.get_version() == 1) {
    reader.owner_ = fields.get_remainder();
  } else if (!fields.read(reader.owner_, reader.branches_, reader.hash_points_)) {
    return Error{name + " has malformed metadata", EBADMSG};
  }
  return reader;
}

std::optional<Hash128> SegmentReader::find_request_hash(Position position) const {
  return find_hash(hash_points_, position);
}

Result<HistoryPage> SegmentReader::read_hashed_page(HistoryReadRequest request,
                                                    const EntryHasher& hasher) const {
  request.needs_hashes = true;
  return read_with_hashes(std::bind_front(&SegmentReader::read, this), request, hasher);
}

std::optional<ReferenceResolver> SegmentReader::create_resolver(uint64_t entry_count,
                                                                uint64_t max_bytes) const {
  if (!referenced_log_) return std::nullopt;
  const uint64_t entry_bytes = referenced_log_->entry_bytes;
  // Whole blocks are resolved, which adds one on average.
  const uint64_t expected_bytes =
      std::min(entry_bytes / range_.get_count() * entry_count, max_bytes) +
      entry_bytes / blocks_.size();
  return std::make_optional<ReferenceResolver>(*log_, referenced_log_->last_index, expected_bytes);
}

Status SegmentReader::verify() const {
  CIDREL_RETURN_IF_ERROR(input_.verify());
  auto resolver = create_resolver(range_.get_count(), UINT64_MAX);
  if (!resolver) return {};
  Position first = range_.first;
  for (const SegmentBlock& block : blocks_) {
    CIDREL_RETURN_IF_ERROR(read_entries(block, first, resolver));
    first = block.last_position + 1;
  }
  return {};
}

Result<HistoryPage> SegmentReader::read(const HistoryReadRequest& request) const {
  HistoryPage page{.last_position = range_.last};
  auto resolver = create_resolver(request.max_count, request.max_bytes);
  auto block = std::ranges::lower_bound(blocks_, request.from, {}, &SegmentBlock::last_position);
  for (; block != blocks_.end(); ++block) {
    const Position first = block == blocks_.begin() ? range_.first : block[-1].last_position + 1;
    if (const auto hash = page.hash_point ? std::nullopt : find_request_hash(first - 1)) {
      // A page has hashes for all of its entries or for none.
      if (page.entry_count > 0 && request.needs_hashes) break;
      if (page.entry_count == 0) page.hash_point = {first - 1, *hash};
    }
    const Result<Bytes> entries = read_entries(*block, first, resolver);
    if (!entries && page.entry_count == 0) return entries.get_error();
    if (!entries || !extend_page(request, first, *entries, page)) break;
  }
  page.branches = branches_.select_range({request.from, request.from + page.entry_count - 1});
  return page;
}

Result<std::vector<CopiedBlock>> SegmentReader::read_blocks(PositionRange range, size_t max_bytes,
                                                            const EntryHasher& hasher) const {
  if (referenced_log_) {
    CIDREL_ASSIGN_OR_RETURN(
        const HistoryPage page,
        read_hashed_page(
            {range.first,
             static_cast<uint32_t>(std::min(range.last, range_.last) - range.first + 1),
             static_cast<uint32_t>(max_bytes)},
            hasher));
    return split_into_blocks(page, referenced_log_->entry_bytes / blocks_.size());
  }
  // Each read queues behind the flushes of a busy disk, so one for each block would be too slow.
  constexpr size_t kCopyReadBytes = 256 << 10;
  std::optional<BlockScanner> scanner;
  std::vector<CopiedBlock> copies;
  auto block = std::ranges::lower_bound(blocks_, range.first, {}, &SegmentBlock::last_position);
  for (size_t byte_count = 0;
       block != blocks_.end() && range.get_count() > 0 && byte_count < max_bytes; ++block) {
    const Position first = block == blocks_.begin() ? range_.first : block[-1].last_position + 1;
    const auto count =
        static_cast<uint32_t>(std::min(block->last_position, range.last) - range.first + 1);
    if (count == block->last_position - first + 1) {
      if (!scanner || scanner->get_offset() != block->location.offset) {
        scanner.emplace(input_, kCopyReadBytes, block->location.offset);
      }
      CIDREL_ASSIGN_OR_RETURN(const std::optional<ByteView> frame, scanner->read_next());
      if (!frame)
        return Error{fmt::format("{} has no block at offset {}", name_, block->location.offset),
                     EBADMSG};
      copies.push_back({count, block->raw_bytes, Bytes(*frame), branches_,
                        find_request_hash(first - 1), find_request_hash(block->last_position)});
    } else {
      CIDREL_ASSIGN_OR_RETURN(const HistoryPage page,
                              read_hashed_page({range.first, count}, hasher));
      copies.push_back(std::move(split_into_blocks(page, kMaxHistoryPageBytes).front()));
      if (page.entry_count < count) break;
    }
    range.first = range.first + count;
    byte_count += copies.back().content.size();
  }
  return copies;
}

Result<Bytes> SegmentReader::read_entries(const SegmentBlock& block, Position first_position,
                                          std::optional<ReferenceResolver>& resolver) const {
  CIDREL_ASSIGN_OR_RETURN(const Bytes compressed, input_.read_block(block.location));
  Bytes entries(block.raw_bytes, '\0');
  const bool is_decompressed = decompress_commands(compressed, entries);
  if (resolver && is_decompressed) {
    Result<Bytes> resolved = resolver->resolve_block(entries);
    if (!resolved)
      return Error{fmt::format("{}: {}", name_, resolved.get_error().message),
                   resolved.get_error().error_number};
    entries = *std::move(resolved);
  }
  if (!is_decompressed || count_entries(entries) != block.last_position - first_position + 1) {
    return Error{fmt::format("{} has a malformed block at offset {}", name_, block.location.offset),
                 EBADMSG};
  }
  return entries;
}

Result<SegmentInfo> copy_to_segment(const HistorySource& source, PositionRange range,
                                    FileSystem& file_system, const std::string& directory,
                                    const SegmentCopyOptions& options) {
  const HistorySource hashed_source = [&](HistoryReadRequest request) {
    request.needs_hashes = true;
    request.max_bytes =
        std::min<uint64_t>(request.max_bytes, options.max_raw_bytes.value_or(UINT64_MAX));
    return source(request);
  };
  // The first read precedes the creation of the file, because a failed one is often repeated.
  Result<HistoryPage> page = read_next_entries(hashed_source, range);
  CIDREL_RETURN_IF_ERROR(page);
  CIDREL_ASSIGN_OR_RETURN(auto writer, SegmentWriter::create(file_system, directory, range.first,
                                                             {}, options.name_suffix));
  for (; page; page = read_next_entries(hashed_source, range)) {
    for (const CopiedBlock& block : split_into_blocks(*page, options.block_bytes)) {
      CIDREL_RETURN_IF_ERROR(writer.append_copied_block(block));
      range.first = range.first + block.entry_count;
      if (range.get_count() == 0 ||
          writer.get_raw_bytes() >= options.max_raw_bytes.value_or(UINT64_MAX)) {
        return writer.finish(options.name_suffix, options.handle_untagged);
      }
    }
  }
  if (!options.max_raw_bytes) return page.get_error();
  return writer.finish(options.name_suffix, options.handle_untagged);
}

}  // namespace cidrel
