#include "wal/segmented_log.h"

#include <algorithm>
#include <bit>

#include "wal/page_builder.h"
#include "wal/segment_store.h"
#include "wal/wal_decoder.h"

namespace cidrel {
namespace {

constexpr size_t kMaxCachedProbes = 1 << 14;
// For a large page, reading a few blocks more is faster than the probes that would exclude them.
constexpr uint64_t kMaxSearchTolerance = 16;
constexpr uint64_t kPageBytesPerToleratedBlock = 16 * kWalBlockBytes;
// A page of a sparse log ends early, after this many times its size in blocks.
constexpr uint64_t kMaxReadAmplification = 8;
// A probe cannot tell unwritten blocks from damaged ones, so it reads to the end of their segment.
constexpr uint64_t kBlocksPerEndProbe = 64;

uint64_t choose_blocks_per_read(uint64_t tolerance) { return 2 + 4 * tolerance; }

class ChunkFinder final : public WalReplayHandler {
 public:
  explicit ChunkFinder(LogIndex index) : index_(index) {}

  void handle_record(WalSequence sequence, ByteView record) override {
    const std::optional<LogRange> range = decode_chunk_range(record);
    // The log has started over.
    if (range && range->previous.index.value == 0) chunk.reset();
    if (range && range->contains_index(index_)) chunk = {sequence, Bytes(record)};
  }
  void handle_gap() override { has_gap = true; }

  std::optional<ChunkRecord> chunk;
  bool has_gap = false;

 private:
  LogIndex index_;
};

}  // namespace

Result<std::shared_ptr<SegmentedLog>> SegmentedLog::open(FileSystem& file_system,
                                                         const std::string& directory) {
  std::shared_ptr<SegmentedLog> log(new SegmentedLog(file_system, directory));
  const auto store = SegmentStore::load(file_system, directory, WalOptions().segment_bytes);
  if (!store && store.get_error().error_number == ENOENT) return log;
  CIDREL_RETURN_IF_ERROR(store);
  log->blocks_per_segment_ = store->get_blocks_per_segment();
  log->first_unsealed_segment_ = store->get_manifest().first_segment;
  log->immutable_end_block_ = store->get_first_block();
  log->end_block_ = store->get_end_block();
  CIDREL_RETURN_IF_ERROR(log->sealed_segments_.load(log->first_unsealed_segment_));
  return log;
}

Result<std::shared_ptr<SegmentedLog>> SegmentedLog::open_offline(FileSystem& file_system,
                                                                 const std::string& directory) {
  CIDREL_ASSIGN_OR_RETURN(auto log, open(file_system, directory));
  log->is_offline_ = true;
  const auto last = log->find_last_block([](const auto&) { return true; }, 0, kBlocksPerEndProbe);
  // An unreadable file fails only the reads that need it.
  if (!last) return log;
  log->end_block_ = *last ? (*last)->number + 1 : 0;
  if (*last) log->flushed_bookmark_ = (*last)->header.bookmark;
  return log;
}

void SegmentedLog::attach_writer(uint64_t blocks_per_segment, BlockNumber end_block) {
  CIDREL_ASSERT(!is_offline_, "the log in {} was opened by open_offline()", directory_);
  blocks_per_segment_ = blocks_per_segment;
  immutable_end_block_ = end_block_ = end_block;
}

void SegmentedLog::record_flush(BlockNumber end_block, Bookmark bookmark) {
  flushed_bytes_ += (end_block - end_block_) * kWalBlockBytes;
  immutable_end_block_ = end_block_ = end_block;
  const std::lock_guard lock(bookmark_mutex_);
  flushed_bookmark_ = bookmark;
}

Result<std::optional<WalBlockHeader>> SegmentedLog::find_last_header() const {
  CIDREL_ASSIGN_OR_RETURN(const auto last, find_last_block([](const auto&) { return true; }, 0));
  return last ? std::optional(last->header) : std::nullopt;
}

uint64_t SegmentedLog::count_sealed_bytes_from(LogIndex index) const {
  return sealed_segments_.count_needed_from(index) * blocks_per_segment_ * kWalBlockBytes;
}

BlockNumber SegmentedLog::get_first_block() const {
  const std::optional<SealedSegment> oldest = sealed_segments_.get_oldest();
  return (oldest ? oldest->number : first_unsealed_segment_.load()) * blocks_per_segment_;
}

BlockNumber SegmentedLog::skip_removed_segments(BlockNumber number) const {
  const uint64_t segment = number / blocks_per_segment_;
  const uint64_t first_unsealed_segment = first_unsealed_segment_;
  if (segment >= first_unsealed_segment) return number;
  const uint64_t next_segment = std::min(
      sealed_segments_.find_number_from(segment).value_or(UINT64_MAX), first_unsealed_segment);
  return std::max(number, next_segment * blocks_per_segment_);
}

WalBlockReader SegmentedLog::create_reader(uint64_t blocks_per_read) const {
  return {[this](uint64_t segment) { return sealed_segments_.open_segment(segment); },
          blocks_per_segment_, blocks_per_read};
}

Result<std::optional<SegmentedLog::LocatedHeader>> SegmentedLog::probe_blocks(
    WalBlockReader& reader, BlockNumber first_block, BlockNumber end_block) const {
  {
    const std::lock_guard lock(cache_mutex_);
    const auto cached = probe_cache_.find(first_block);
    if (cached != probe_cache_.end() && cached->second.number < end_block) return cached->second;
  }
  const BlockNumber immutable_end_block = immutable_end_block_;
  for (BlockNumber number = skip_removed_segments(first_block); number < end_block;
       number = skip_removed_segments(number + 1)) {
    // From `immutable_end_block` on, an unreadable block could hide the log's end.
    CIDREL_ASSIGN_OR_RETURN(const ConstWalBlock block, number < immutable_end_block
                                                           ? reader.read_optional_block(number)
                                                           : reader.read_block(number));
    const BlockInspection inspection = inspect_block(block, number);
    if (inspection.has_stale_sector && number >= immutable_end_block) break;
    const auto header =
        inspection.is_complete() ? decode_block_header(read_block_payload(block)) : std::nullopt;
    if (!header) continue;
    const std::lock_guard lock(cache_mutex_);
    if (probe_cache_.size() == kMaxCachedProbes) probe_cache_.clear();
    if (number < immutable_end_block || is_offline_) probe_cache_[first_block] = {number, *header};
    return LocatedHeader{number, *header};
  }
  return std::nullopt;
}

Result<std::optional<SegmentedLog::LocatedHeader>> SegmentedLog::find_last_block(
    const std::function<bool(const WalBlockHeader&)>& is_before, uint64_t tolerance,
    uint64_t blocks_per_read) const {
  WalBlockReader reader = create_reader(blocks_per_read);
  std::optional<LocatedHeader> found;
  for (BlockNumber low = get_first_block(), high = end_block_;
       low + (found ? tolerance : 0) < high;) {
    // The block in the range with the most trailing zero bits. Unlike the midpoint, it stays the
    // same while the log's ends move, so the cache holds all but the last few probes.
    const BlockNumber pivot = (high - 1) & -std::bit_floor((low - 1) ^ (high - 1));
    CIDREL_ASSIGN_OR_RETURN(const auto probe, probe_blocks(reader, pivot, high));
    if (probe && is_before(probe->header)) {
      found = probe;
      low = probe->number + 1;
    } else {
      high = pivot;
    }
  }
  return found;
}

Result<std::optional<SegmentedLog::LocatedHeader>> SegmentedLog::find_record(
    WalSequence sequence, uint64_t tolerance) const {
  return find_last_block([&](const auto& header) { return header.first_sequence <= sequence; },
                         tolerance);
}

Status SegmentedLog::scan_blocks(BlockNumber first_block, uint64_t blocks_per_read,
                                 WalReplayHandler& handler,
                                 const std::function<bool(Bookmark)>& is_finished) const {
  WalBlockReader reader = create_reader(blocks_per_read);
  WalDecoder decoder(handler);
  for (BlockNumber number = first_block; number < end_block_; ++number) {
    CIDREL_ASSIGN_OR_RETURN(const ConstWalBlock block, reader.read_block(number));
    const BlockInspection inspection = inspect_block(block, number);
    if (inspection.has_stale_sector && number >= immutable_end_block_) break;
    if (inspection.is_complete()) {
      decoder.decode_block(read_block_payload(block));
    } else {
      decoder.report_gap();
      number = skip_removed_segments(number + 1) - 1;
    }
    if (is_finished(decoder.get_bookmark())) break;
  }
  return {};
}

Result<std::optional<ChunkRecord>> SegmentedLog::find_chunk_at(Bookmark bookmark,
                                                               uint64_t tolerance) const {
  const auto is_before = [&](const WalBlockHeader& header) { return header.bookmark < bookmark; };
  CIDREL_ASSIGN_OR_RETURN(auto start, find_last_block(is_before, tolerance));
  // The chunk ends after this block. If the block is inside one record, that may be the chunk.
  uint64_t blocks_per_read = tolerance + 2;
  if (start && start->header.continuation_bytes + start->header.get_size() > kBlockPayloadBytes) {
    blocks_per_read = choose_blocks_per_read(tolerance);
    CIDREL_ASSIGN_OR_RETURN(start, find_record(start->header.first_sequence - 1, tolerance));
  }
  ChunkFinder finder(bookmark.get_index());
  const auto is_finished = [&](Bookmark last) {
    if (last < bookmark) finder.chunk.reset();  // It is of an earlier generation.
    return last >= bookmark;
  };
  CIDREL_RETURN_IF_ERROR(
      scan_blocks(start ? start->number : get_first_block(), blocks_per_read, finder, is_finished));
  if (finder.chunk || !finder.has_gap) return std::move(finder.chunk);
  return make_system_error(EBADMSG, "the index record of entry {} in {} is damaged",
                           bookmark.get_index(), directory_);
}

Result<Bookmark> SegmentedLog::find_bookmark_before(Bookmark end) const {
  const auto is_before = [&](const WalBlockHeader& header) { return header.bookmark < end; };
  CIDREL_ASSIGN_OR_RETURN(const auto last, find_last_block(is_before, 0));
  return last ? last->header.bookmark : Bookmark{};
}

Result<Bookmark> SegmentedLog::find_last_bookmark() const {
  {
    const std::lock_guard lock(bookmark_mutex_);
    if (flushed_bookmark_ != Bookmark{}) return flushed_bookmark_;
  }
  return find_bookmark_before({.restart_count = UINT32_MAX});
}

std::optional<uint64_t> SegmentedLog::find_last_segment_through(LogIndex index) const {
  const Result<Bookmark> last = find_last_bookmark();
  if (!last) return std::nullopt;
  // The newest generation may have repeated the entry.
  const Bookmark end = last->replace_index(index);
  const auto previous =
      find_last_block([&](const WalBlockHeader& header) { return header.bookmark < end; }, 0);
  if (!previous) return std::nullopt;
  WalBlockReader reader = create_reader(1);
  const auto next =
      probe_blocks(reader, *previous ? (*previous)->number + 1 : get_first_block(), end_block_);
  if (!next || !*next || (*next)->header.bookmark < end) return std::nullopt;
  return (*next)->number / blocks_per_segment_;
}

Result<ChunkRecord> SegmentedLog::find_chunk(LogIndex index, uint64_t tolerance) const {
  CIDREL_ASSIGN_OR_RETURN(Bookmark last, find_last_bookmark());
  Error error = make_system_error(ENOENT, "{} does not hold entry {}", directory_, index);
  for (const Bookmark log_start = last.get_log_start(); last > log_start;) {
    if (index <= last.get_index()) {
      auto chunk = find_chunk_at(last.replace_index(index), tolerance);
      if (chunk && *chunk) return **std::move(chunk);
      if (!chunk) error = chunk.get_error();
    }
    if (last.replace_index({}) == log_start) break;
    CIDREL_ASSIGN_OR_RETURN(last, find_bookmark_before(last.replace_index({})));
  }
  return error;
}

std::optional<uint64_t> SegmentedLog::find_segment(LogIndex index, bool includes_payloads) const {
  const Result<ChunkRecord> chunk = find_chunk(index, 0);
  if (!chunk || !read_page(index, index, 0)) return std::nullopt;
  WalSequence sequence = chunk->sequence;
  if (includes_payloads)
    sequence = std::min(sequence, PageBuilder(*chunk, index, index, 0).get_first_needed_sequence());
  const auto start = find_record(sequence, 0);
  if (!start || !*start) return std::nullopt;
  return (*start)->number / blocks_per_segment_;
}

bool SegmentedLog::has_whole_files(LogIndex first_index, LogIndex last_index) const {
  const std::optional<uint64_t> first = find_segment(first_index, /*includes_payloads=*/true);
  const std::optional<uint64_t> last = find_segment(last_index, /*includes_payloads=*/false);
  if (!first || !last || *first > *last) return false;
  for (uint64_t segment = *first; segment <= *last; ++segment) {
    if (!sealed_segments_.is_intact(segment, blocks_per_segment_ * kWalBlockBytes)) return false;
  }
  return true;
}

Result<LogPage> SegmentedLog::read_page(LogIndex first_index, LogIndex last_index,
                                        size_t max_bytes) const {
  const uint64_t tolerance = std::min(max_bytes / kPageBytesPerToleratedBlock, kMaxSearchTolerance);
  CIDREL_ASSIGN_OR_RETURN(const ChunkRecord chunk, find_chunk(first_index, tolerance));
  PageBuilder builder(chunk, first_index, last_index, max_bytes);
  const auto scan_from = [&](WalSequence sequence, bool may_skip) -> Status {
    CIDREL_ASSIGN_OR_RETURN(const auto start, find_record(sequence, tolerance));
    if (!start) {
      return make_system_error(ENOENT, "{} has trimmed entry {}", directory_, first_index);
    }
    uint64_t extra_bytes = 0;
    return scan_blocks(start->number, choose_blocks_per_read(tolerance), builder, [&](Bookmark) {
      if (builder.has_entries()) extra_bytes += kWalBlockBytes;
      return builder.is_finished() || extra_bytes / kMaxReadAmplification > max_bytes ||
             builder.can_skip_to_next_payload() || (may_skip && builder.can_skip_to_first_chunk());
    });
  };
  if (!builder.is_finished()) {
    CIDREL_RETURN_IF_ERROR(scan_from(builder.get_first_needed_sequence(), /*may_skip=*/true));
  }
  // A view change can put payloads into one chunk that were logged far apart.
  while (builder.can_skip_to_next_payload()) {
    CIDREL_RETURN_IF_ERROR(scan_from(builder.skip_to_next_payload(), /*may_skip=*/true));
  }
  if (builder.can_skip_to_first_chunk()) {
    CIDREL_RETURN_IF_ERROR(scan_from(chunk.sequence, /*may_skip=*/false));
  }
  if (std::optional<LogPage> page = builder.take_page()) return *std::move(page);
  return make_system_error(EBADMSG, "the records near entry {} in {} are damaged", first_index,
                           directory_);
}

}  // namespace cidrel
