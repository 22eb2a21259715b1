#include "history/history_repair.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"
#include "protocol/command_compression.h"

namespace cidrel {
namespace {

// A reply has about this many times HistoryOptions::block_bytes, from any number of segments.
constexpr uint64_t kBlocksPerReply = 16;

struct BlockRequest {
  uint32_t version = 1;
  Position first;
  Position last;
  CIDREL_FIELDS(version, first, last)
};

}  // namespace

HistoryRepair::HistoryRepair(SegmentCatalog& catalog, HistorySource own_source,
                             PeerRpcClient& client, std::vector<ReplicaIndex> peers,
                             const HistoryOptions& options, TrimCheck check_archived)
    : catalog_(catalog),
      own_source_(std::move(own_source)),
      client_(client),
      peers_(std::move(peers)),
      options_(options),
      check_archived_(std::move(check_archived)) {}

Result<bool> HistoryRepair::run_step(Position durable_position, TaskRunner& runner) {
  Result<bool> result = catalog_.check_next_trailers();
  if (!result || *result) return result;
  Position from = catalog_.get_summary().first_position;
  uint64_t lost_count = 0;
  // A range that no source has must not hold up the ranges after it.
  while (const auto missing = catalog_.find_missing(from, durable_position)) {
    const Status repaired = repair_range(*missing, runner);
    if (repaired) return true;
    result = repaired.get_error();
    if (!runner.pause_for({})) break;
    from = missing->range.last + 1;
    if (repaired.get_error().error_number != ENODATA) continue;
    if (!missing->is_damaged) from = skip_lost_positions(missing->range);
    lost_count += from - missing->range.first;
  }
  lost_count_ = lost_count;
  return result;
}

Position HistoryRepair::skip_lost_positions(PositionRange range) {
  const auto is_lost = [this](Position position) {
    const auto page =
        read_from_peers({.from = position, .max_count = 1, .is_archive_allowed = false});
    return !page && page.get_error().error_number == ENODATA;
  };
  // An exponential search, and then a binary one.
  Position lost = range.first;
  uint64_t step = 1;
  for (; lost + step <= range.last && is_lost(lost + step); step *= 2) lost = lost + step;
  for (step /= 2; step > 0; step /= 2) {
    if (lost + step <= range.last && is_lost(lost + step)) lost = lost + step;
  }
  return lost + 1;
}

Status HistoryRepair::repair_range(const CatalogEntry& missing, TaskRunner& runner) {
  std::optional<Position> oldest_position;
  std::optional<Position> dropped_position;
  const HistorySource source = [&](HistoryReadRequest request) -> Result<HistoryPage> {
    if (missing.is_damaged) {
      auto page = own_source_(request);
      if (page && page->entry_count > 0) return page;
    }
    // A backfill stops at the peers' retention limit; otherwise it would copy the whole archive.
    request.is_archive_allowed = missing.is_damaged;
    auto page = read_from_peers(request);
    if (page) page->branches.commit_epoch = catalog_.get_branches(missing.range).commit_epoch;
    if (page && page->is_trimmed && request.from == missing.range.first) {
      oldest_position = page->oldest_position;
      if (check_archived_) dropped_position = page->dropped_position;
    }
    if (page && !runner.pause_for(Duration(page->entries.size() * 1'000'000'000 /
                                           options_.backfill_bytes_per_second))) {
      page = make_system_error(ECANCELED, "the repair was interrupted by shutdown");
    }
    return page;
  };
  const SegmentCopyOptions copy_options{
      options_.block_bytes,
      missing.is_damaged ? std::nullopt : std::optional(options_.segment_bytes)};
  const auto segment = copy_to_segment(source, missing.range, catalog_.get_file_system(),
                                       catalog_.get_directory(), copy_options);
  if (segment) {
    if (missing.is_damaged) {
      CIDREL_PROBE("history.segment_repaired");
      log_event(LogLevel::kInfo, "history_repaired", "repaired {}",
                catalog_.get_path(missing.range));
    } else {
      CIDREL_PROBE("history.segment_backfilled");
    }
    return catalog_.add_segment(*segment);
  }
  // Without a retention limit, the segments before the missing range must stay.
  const bool may_trim =
      options_.retention_bytes > 0 || missing.range.first == catalog_.get_summary().first_position;
  if (!oldest_position || *oldest_position <= missing.range.first || !may_trim ||
      missing.is_damaged) {
    return segment.get_error();
  }
  // The peers have trimmed the segments before the missing range too, so they may be the last copy.
  if (const auto oldest = catalog_.find_at_or_after(Position{1});
      check_archived_ && oldest && oldest->range.last < missing.range.first) {
    CIDREL_RETURN_IF_ERROR(check_archived_(missing.range.first - 1, runner));
  }
  CIDREL_PROBE("history.backfill_trimmed");
  return catalog_.trim_before(std::min(*oldest_position, missing.range.last + 1),
                              /*max_spare_bytes=*/0, dropped_position);
}

Result<Bytes> HistoryRepair::handle_block_request(ByteView request) const {
  const auto decoded = decode_value<BlockRequest>(request);
  if (!decoded || decoded->version != BlockRequest().version) {
    return make_error("malformed {} request, or not of version {}", kHistoryBlocksMethod,
                      BlockRequest().version);
  }
  PositionRange range{decoded->first, decoded->last};
  std::vector<CopiedBlock> reply;
  const size_t max_bytes = kBlocksPerReply * options_.block_bytes;
  for (size_t byte_count = 0; byte_count < max_bytes && range.get_count() > 0;) {
    auto blocks = catalog_.read_blocks(range, max_bytes - byte_count);
    if (!blocks && reply.empty()) return blocks.get_error();
    if (!blocks || blocks->empty()) break;
    for (CopiedBlock& block : *blocks) {
      range.first = range.first + block.entry_count;
      byte_count += block.content.size();
      reply.push_back(std::move(block));
    }
  }
  // The receiver would compress them anyway, and this replica's link is the limit.
  for (CopiedBlock& block : reply) {
    if (block.raw_bytes) continue;
    block.raw_bytes = static_cast<uint32_t>(block.content.size());
    compress_commands(std::exchange(block.content, {}), block.content);
  }
  return encode_values(reply);
}

void HistoryRepair::prefer_peer(ReplicaIndex peer) {
  const auto found = std::ranges::find(peers_, peer);
  if (found != peers_.end()) preferred_index_ = found - peers_.begin();
}

std::vector<CopiedBlock> HistoryRepair::read_blocks_from_peer(PositionRange range) {
  if (peers_.empty()) return {};
  const Result<Bytes> reply =
      client_.call(peers_[preferred_index_], kHistoryBlocksMethod,
                   encode_values(BlockRequest{.first = range.first, .last = range.last}));
  auto blocks = reply ? decode_value<std::vector<CopiedBlock>>(*reply) : std::nullopt;
  if (!blocks || blocks->empty()) return {};
  for (const CopiedBlock& block : *blocks) {
    if (block.entry_count == 0 || block.entry_count > range.get_count()) return {};
    range.first = range.first + block.entry_count;
  }
  CIDREL_PROBE("history.blocks_copied");
  return *std::move(blocks);
}

Result<HistoryPage> HistoryRepair::read_from_peers(const HistoryReadRequest& request) {
  Result<HistoryPage> failure = make_error("no peer has position {}", request.from);
  std::vector<Position> oldest_positions;
  Position dropped_position;
  size_t damaged_count = 0;
  size_t lagging_count = 0;
  const size_t first_index = preferred_index_;
  for (size_t offset = 0; offset < peers_.size(); ++offset) {
    const size_t index = (first_index + offset) % peers_.size();
    auto page = read_history_from_replica(client_, peers_[index], request);
    if (page && page->entry_count > 0) {
      if (offset > 0) preferred_index_ = index;
      return page;
    }
    if (!page) {
      damaged_count += indicates_absent_entry(page.get_error());
      // The peer has yet to join this log.
      lagging_count += page.get_error().error_number == ESTALE;
      failure = std::move(page);
    } else if (page->is_trimmed) {
      oldest_positions.push_back(page->oldest_position);
      dropped_position = std::max(dropped_position, page->dropped_position);
    } else {
      ++lagging_count;
    }
  }
  if (damaged_count > 0 && damaged_count + lagging_count == peers_.size()) {
    return Error{fmt::format("no replica has an intact copy of position {}", request.from),
                 ENODATA};
  }
  if (oldest_positions.empty() ||
      (options_.retention_bytes == 0 && 2 * oldest_positions.size() < peers_.size())) {
    return failure;
  }
  return HistoryPage{.is_trimmed = true,
                     .oldest_position = std::ranges::min(oldest_positions),
                     .dropped_position = dropped_position};
}

}  // namespace cidrel
