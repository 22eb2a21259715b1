#include "dedup/run.h"

#include <algorithm>

#include "base/coverage.h"

namespace cidrel {
namespace {

constexpr uint32_t kIndexPrefixBits = 32;
// Prefix blocks are only read in bulk, so they are larger than record blocks.
constexpr uint32_t kPrefixBlockFactor = 8;

Error make_format_error(const Run& run) {
  return make_system_error(EBADMSG, "deduplication run {} has a malformed block",
                           run.get_file().name);
}

Result<BlockFileReader> open_reader(FileSystem& file_system, const std::string& path,
                                    const BlockFileDigest& digest) {
  CIDREL_ASSIGN_OR_RETURN(auto reader, BlockFileReader::open(file_system, path, kRunFormat));
  if (reader.get_digest() != digest) {
    return make_system_error(EBADMSG, "{} has checksum {:x}, expected {:x}", path,
                             reader.get_digest().checksum, digest.checksum);
  }
  return reader;
}

std::optional<RunSummary> decode_run_summary(ByteView metadata) {
  ByteReader input(metadata);
  RunSummary summary;
  input.read(summary.tier, summary.record_count, summary.first_position, summary.last_position);
  summary.record_blocks = read_block_index(input);
  summary.prefix_blocks = read_block_index(input);
  if (!input.get_remainder().empty()) input.read(summary.selection);
  if (!input.is_ok() || !input.get_remainder().empty() ||
      summary.selection.kind > RunSelection::Kind::kOutliers) {
    return std::nullopt;
  }
  return summary;
}

}  // namespace

bool RunSummary::is_split(const IdPeriods& periods) const {
  if (selection.kind == RunSelection::Kind::kAll) return false;
  const IdPeriod* period = periods.find_period(first_position, last_position);
  return period != nullptr && period->times == selection.times;
}

RetiredRecords RunSummary::classify_records(const IdPeriods& periods) const {
  if (!periods.overlaps_retired_period(first_position, last_position)) return RetiredRecords::kNone;
  if (!is_split(periods)) return RetiredRecords::kUnknown;
  return selection.kind == RunSelection::Kind::kOrdered ? RetiredRecords::kAll
                                                        : RetiredRecords::kNone;
}

bool decode_record(ByteReader& block, KeyedRecord& entry) {
  block.read(entry.key);
  entry.record.position = Position{block.read_varint()};
  entry.record.id_time = 0;
  if (entry.record.position == Position()) {
    entry.record.id_time = static_cast<IdTime>(block.read_varint());
    entry.record.position = Position{block.read_varint()};
  }
  return block.read(entry.record.fingerprint, entry.record.reply);
}

Bytes encode_run_summary(const RunSummary& summary) {
  Bytes metadata;
  metadata.reserve(sizeof(summary) + (summary.record_blocks.size() + summary.prefix_blocks.size()) *
                                         sizeof(RunBlock));
  ByteWriter output(metadata);
  output.write(summary.tier, summary.record_count, summary.first_position, summary.last_position);
  write_block_index(output, summary.record_blocks);
  write_block_index(output, summary.prefix_blocks);
  if (summary.selection.kind != RunSelection::Kind::kAll) output.write(summary.selection);
  return metadata;
}

Result<std::shared_ptr<const Run>> Run::open(FileSystem& file_system, const std::string& directory,
                                             const DedupFile& file) {
  std::string path = join_path(directory, file.name);
  CIDREL_ASSIGN_OR_RETURN(auto reader, open_reader(file_system, path, file.digest));
  CIDREL_ASSIGN_OR_RETURN(const Bytes metadata, reader.read_metadata());
  std::optional<RunSummary> summary = decode_run_summary(metadata);
  // The record count sizes a filter, so the file's size must bound it.
  if (!summary || summary->record_count > file.digest.size / sizeof(DedupKey)) {
    return make_system_error(EBADMSG, "deduplication run {} has malformed metadata", path);
  }
  return std::make_shared<const Run>(file_system, std::move(path), file, std::move(reader),
                                     *std::move(summary));
}

Run::Run(FileSystem& file_system, std::string path, DedupFile file, BlockFileReader reader,
         RunSummary summary)
    : file_system_(file_system),
      path_(std::move(path)),
      file_(std::move(file)),
      summary_(std::move(summary)),
      reader_(std::move(reader)) {
  summary_.record_blocks.shrink_to_fit();
  summary_.prefix_blocks.shrink_to_fit();
}

uint64_t Run::get_memory_bytes() const {
  return (summary_.record_blocks.size() + summary_.prefix_blocks.size()) * sizeof(RunBlock);
}

BlockFileReader Run::get_reader() const {
  const std::lock_guard lock(reader_mutex_);
  return reader_;
}

Status Run::reopen() const {
  CIDREL_ASSIGN_OR_RETURN(auto reader, open_reader(file_system_, path_, file_.digest));
  const std::lock_guard lock(reader_mutex_);
  std::swap(reader_, reader);
  return {};
}

Result<Bytes> Run::read_block(const RunBlock& block) const {
  const BlockLocation location{block.offset, block.size};
  if (Result<Bytes> payload = get_reader().read_block(location)) return payload;
  CIDREL_RETURN_IF_ERROR(reopen());
  return get_reader().read_block(location);
}

Status Run::search(const DedupKey& key, uint32_t collision_bits, const IdPeriods& periods,
                   RunMatches& matches) const {
  const BlockIndex& blocks = summary_.record_blocks;
  const uint64_t ignored_mask = UINT64_MAX >> collision_bits;
  const uint64_t first_word = key.low & ~ignored_mask;
  const uint64_t last_word = key.low | ignored_mask;
  for (size_t index = find_first_block(blocks, first_word >> (64 - kIndexPrefixBits));
       index < blocks.size() && blocks[index].first_prefix <= last_word >> (64 - kIndexPrefixBits);
       ++index) {
    CIDREL_ASSIGN_OR_RETURN(const Bytes payload, read_block(blocks[index]));
    for (ByteReader block(payload); !block.get_remainder().empty();) {
      KeyedRecord entry;
      if (!decode_record(block, entry)) return make_format_error(*this);
      if (entry.key.low < first_word) continue;
      if (entry.key.low > last_word) return {};
      const DedupRecord& record = entry.record;
      if (!periods.is_retired_record(record.position, record.id_time))
        matches.collision_position = std::max(matches.collision_position, record.position);
      if (entry.key == key && (!matches.record || record.position > matches.record->position)) {
        matches.record = copy_record(record);
      }
    }
  }
  return {};
}

Result<RunWriter> RunWriter::create(FileSystem& file_system, const std::string& directory,
                                    const std::string& name, uint32_t block_bytes,
                                    const std::string& reused_path) {
  CIDREL_ASSIGN_OR_RETURN(
      auto output,
      BlockFileWriter::create(file_system, join_path(directory, name), kRunFormat, reused_path));
  return RunWriter(file_system, directory, name, block_bytes, std::move(output));
}

RunWriter::RunWriter(FileSystem& file_system, std::string directory, std::string name,
                     uint32_t block_bytes, BlockFileWriter output)
    : file_system_(&file_system),
      directory_(std::move(directory)),
      name_(std::move(name)),
      block_bytes_(block_bytes),
      output_(std::move(output)) {}

void RunWriter::select_records(RunSelection selection, std::shared_ptr<const IdPeriods> periods) {
  summary_.selection = selection;
  periods_ = std::move(periods);
}

Status RunWriter::append(const KeyedRecord& entry) {
  if (!summary_.selection.contains(entry.record.id_time)) return {};
  if (summary_.record_count > 0 && entry.key == last_key_ &&
      (periods_ == nullptr ||
       periods_->find_period(entry.record.position) == periods_->find_period(last_position_))) {
    CIDREL_PROBE("dedup.superseded_record_dropped");
    return {};
  }
  const auto index_prefix = static_cast<uint32_t>(get_key_prefix(entry.key, kIndexPrefixBits));
  uint64_t prefix_difference = get_key_prefix(entry.key, kMaxPrefixBits);
  if (prefixes_.payload.get_size() == 0) {
    prefixes_.first_prefix = index_prefix;
  } else {
    prefix_difference -= get_key_prefix(last_key_, kMaxPrefixBits);
  }
  prefixes_.payload.append_varint(prefix_difference);

  if (records_.payload.get_size() == 0) records_.first_prefix = index_prefix;
  records_.payload.append_value(entry.key.low);
  records_.payload.append_value(entry.key.high);
  if (entry.record.id_time != 0 || entry.record.position == Position()) {
    records_.payload.append_varint(0);
    records_.payload.append_varint(entry.record.id_time);
  }
  records_.payload.append_varint(entry.record.position.value);
  records_.payload.append_value(entry.record.fingerprint);
  records_.payload.append_with_length(entry.record.reply);

  last_key_ = entry.key;
  last_position_ = entry.record.position;
  if (++summary_.record_count == 1 || entry.record.position < summary_.first_position) {
    summary_.first_position = entry.record.position;
  }
  summary_.last_position = std::max(summary_.last_position, entry.record.position);
  if (prefixes_.payload.get_size() >= block_bytes_ * kPrefixBlockFactor) {
    CIDREL_RETURN_IF_ERROR(flush_block(prefixes_, summary_.prefix_blocks));
  }
  if (records_.payload.get_size() >= block_bytes_)
    return flush_block(records_, summary_.record_blocks);
  return {};
}

Status RunWriter::flush_block(OpenBlock& block, BlockIndex& block_index) {
  if (block.payload.get_size() == 0) return {};
  CIDREL_ASSIGN_OR_RETURN(const BlockLocation location,
                          output_.append_block(block.payload.get_view()));
  block_index.push_back({location.offset, location.size, block.first_prefix});
  block.payload.clear();
  return {};
}

Result<std::shared_ptr<const Run>> RunWriter::finish(uint32_t tier) {
  summary_.tier = tier;
  CIDREL_RETURN_IF_ERROR(flush_block(prefixes_, summary_.prefix_blocks));
  CIDREL_RETURN_IF_ERROR(flush_block(records_, summary_.record_blocks));
  CIDREL_ASSIGN_OR_RETURN(const BlockFileDigest digest,
                          output_.finish(encode_run_summary(summary_)));
  // Run::open() would copy the block index several times, and the heap would keep that memory.
  std::string path = join_path(directory_, name_);
  CIDREL_ASSIGN_OR_RETURN(auto reader, open_reader(*file_system_, path, digest));
  return std::make_shared<const Run>(*file_system_, std::move(path), DedupFile{name_, digest},
                                     std::move(reader), std::move(summary_));
}

RecordCursor::RecordCursor(std::shared_ptr<const Run> run, size_t chunk_bytes)
    : run_(std::move(run)), scanner_(run_->get_reader(), chunk_bytes) {}

Result<bool> RecordCursor::advance() {
  const BlockIndex& blocks = run_->get_summary().record_blocks;
  while (block_.get_remainder().empty()) {
    if (next_block_index_ == blocks.size()) return false;
    const bool is_record_block = scanner_.get_offset() == blocks[next_block_index_].offset;
    CIDREL_ASSIGN_OR_RETURN(const std::optional<ByteView> payload, scanner_.read_next());
    if (!payload) return make_format_error(*run_);
    if (!is_record_block) continue;
    block_ = ByteReader(*payload);
    ++next_block_index_;
  }
  if (!decode_record(block_, entry_)) return make_format_error(*run_);
  return true;
}

PrefixCursor::PrefixCursor(const Run& run, uint64_t first_prefix)
    : run_(&run),
      first_prefix_(first_prefix),
      next_block_index_(find_first_block(run.get_summary().prefix_blocks,
                                         first_prefix >> (kMaxPrefixBits - kIndexPrefixBits))) {}

// A filter is built with a cursor for each run, and the heap would keep the memory of their blocks
// if those were decoded as a whole.
Status PrefixCursor::decode_prefixes() {
  constexpr size_t kMaxDecodedCount = 1024;
  if (block_offset_ == block_.size()) {
    CIDREL_ASSIGN_OR_RETURN(
        block_, run_->read_block(run_->get_summary().prefix_blocks[next_block_index_++]));
    block_offset_ = 0;
    if (block_.empty()) return make_format_error(*run_);
  }
  prefixes_.resize(kMaxDecodedCount);
  size_t count = 0;
  uint64_t prefix = block_offset_ == 0 ? 0 : last_prefix_;
  ByteReader block(ByteView(block_).substr(block_offset_));
  while (count < kMaxDecodedCount && !block.get_remainder().empty()) {
    const uint64_t difference = block.read_varint();
    prefix += difference;
    if (!block.is_ok() || (difference | prefix) >> kMaxPrefixBits != 0)
      return make_format_error(*run_);
    prefixes_[count++] = prefix;
  }
  prefixes_.resize(count);
  if (prefixes_.front() < std::exchange(last_prefix_, prefix)) return make_format_error(*run_);
  block_offset_ = block_.size() - block.get_remainder().size();
  next_prefix_index_ = std::ranges::lower_bound(prefixes_, first_prefix_) - prefixes_.begin();
  return {};
}

Result<std::span<const uint64_t>> PrefixCursor::read_below(uint64_t end_prefix) {
  while (next_prefix_index_ == prefixes_.size() &&
         (block_offset_ < block_.size() ||
          next_block_index_ < run_->get_summary().prefix_blocks.size())) {
    CIDREL_RETURN_IF_ERROR(decode_prefixes());
  }
  const auto remainder = std::span<const uint64_t>(prefixes_).subspan(next_prefix_index_);
  const size_t count = std::ranges::lower_bound(remainder, end_prefix) - remainder.begin();
  next_prefix_index_ += count;
  return remainder.first(count);
}

}  // namespace cidrel
