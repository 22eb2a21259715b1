#include "history/jobs/history_staging.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"
#include "history/segment/history_owner.h"

namespace cidrel {
namespace {

constexpr BlockFormat kEpochFormat{"epoch", 1};
constexpr std::string_view kEpochName = "epoch";

}  // namespace

HistoryStaging::HistoryStaging(SegmentCatalog& catalog, HistoryRepair& repair,
                               std::string directory, const HistoryOptions& options,
                               LogIdentitySource get_log_identity)
    : catalog_(catalog),
      repair_(repair),
      options_(options),
      get_log_identity_(std::move(get_log_identity)),
      staged_(catalog.get_file_system(), std::move(directory), catalog.get_cluster_id(),
              /*log=*/nullptr, /*untagged_segments=*/{}, catalog.get_hasher()) {}

Status HistoryStaging::load() {
  const Result<Bytes> epoch = read_metadata_file(
      staged_.get_file_system(), join_path(staged_.get_directory(), kEpochName), kEpochFormat);
  // Without a readable epoch, the next transfer deletes the segments.
  if (!epoch) return {};
  ByteReader(*epoch).read(epoch_.emplace(), log_id_);
  CIDREL_RETURN_IF_ERROR(
      remove_temporary_files(staged_.get_file_system(), staged_.get_directory()));
  return staged_.load(/*is_strict=*/false);
}

Status HistoryStaging::clear() {
  if (!epoch_) return {};
  CIDREL_RETURN_IF_ERROR(staged_.clear());
  epoch_.reset();
  return {};
}

bool HistoryStaging::contains(Position position) const {
  const auto staged = staged_.find_at_or_after(position);
  return staged && staged->range.contains(position);
}

// After an accepted loss, a format or a restore, the same positions hold other entries.
Status HistoryStaging::select_epoch(uint64_t epoch, Position durable_position) {
  const uint64_t log_id = get_log_identity_().value_or(LogIdentity()).id;
  if (epoch_ == epoch && log_id_ == log_id) return {};
  CIDREL_RETURN_IF_ERROR(promote_segments(durable_position));
  const std::scoped_lock removal_lock(removal_mutex_);
  epoch_.reset();
  {
    const std::scoped_lock lock(position_mutex_);
    oldest_peer_position_ = {1};
  }
  FileSystem& file_system = staged_.get_file_system();
  CIDREL_RETURN_IF_ERROR(file_system.create_directories(staged_.get_directory()));
  CIDREL_RETURN_IF_ERROR(staged_.clear());
  CIDREL_RETURN_IF_ERROR(
      claim_history_directory(file_system, staged_.get_directory(), staged_.get_cluster_id()));
  CIDREL_RETURN_IF_ERROR(write_metadata_file(file_system,
                                             join_path(staged_.get_directory(), kEpochName),
                                             kEpochFormat, encode_values(epoch, log_id)));
  epoch_ = epoch;
  log_id_ = log_id;
  return {};
}

void HistoryStaging::record_trimmed_page(const HistoryPage& page) {
  const std::scoped_lock lock(position_mutex_);
  oldest_peer_position_ = std::max(oldest_peer_position_, page.oldest_position);
}

Position HistoryStaging::get_oldest_peer_position() const {
  const std::scoped_lock lock(position_mutex_);
  return oldest_peer_position_;
}

Status HistoryStaging::drop_trimmed_segments() {
  const std::scoped_lock lock(removal_mutex_);
  while (options_.retention_bytes > 0 && get_file_bytes() > options_.retention_bytes) {
    const PositionRange oldest = staged_.find_at_or_after(Position{1})->range;
    if (oldest.last >= get_oldest_peer_position()) {
      const auto page = repair_.read_from_peers(
          {.from = oldest.last, .max_count = 1, .is_archive_allowed = false},
          /*unresponsive_mask=*/0, /*gap_peers=*/nullptr, /*awaits_members=*/false);
      if (!page || !page->is_trimmed) break;
      record_trimmed_page(*page);
    }
    CIDREL_RETURN_IF_ERROR(staged_.remove_segment(oldest));
  }
  return {};
}

Result<std::vector<PositionRange>> HistoryStaging::list_missing_ranges(PositionRange range,
                                                                       uint64_t epoch,
                                                                       Position durable_position) {
  std::vector<PositionRange> ranges;
  range.first = std::max(range.first, durable_position + 1);
  if (range.get_count() == 0) return ranges;
  CIDREL_RETURN_IF_ERROR(select_epoch(epoch, durable_position));
  range.first = std::max(range.first, get_oldest_peer_position());
  while (const auto missing = staged_.find_missing(range.first, range.last)) {
    if (missing->is_damaged) {
      const std::scoped_lock lock(removal_mutex_);
      CIDREL_RETURN_IF_ERROR(staged_.remove_segment(missing->range));
    } else {
      ranges.push_back(missing->range);
      range.first = missing->range.last + 1;
    }
  }
  return ranges;
}

Result<FetchedBlocks> HistoryStaging::fetch_blocks(PositionRange range,
                                                   std::optional<SegmentWriter>& writer) {
  range.first = std::max(range.first, get_oldest_peer_position());
  if (writer && writer->get_range().last + 1 != range.first) {
    CIDREL_RETURN_IF_ERROR(publish_segment(writer));
  }
  Result<FetchedBlocks> fetched =
      range.get_count() > 0 ? append_blocks(range, writer) : FetchedBlocks{range.first};
  if (writer && (!fetched || fetched->next_position > range.last)) {
    CIDREL_RETURN_IF_ERROR(publish_segment(writer));
  }
  return fetched;
}

Result<FetchedBlocks> HistoryStaging::append_blocks(PositionRange range,
                                                    std::optional<SegmentWriter>& writer) {
  std::vector<CopiedBlock> blocks = repair_.read_blocks_from_peer(range);
  if (blocks.empty()) {
    // Reading entries tries every peer, and finds those that are trimmed or in no segment yet.
    std::vector<ReplicaIndex> gap_peers;
    const auto page = read_next_entries(
        [&](HistoryReadRequest request) {
          request.is_archive_allowed = false;
          request.needs_hashes = true;
          auto reply = repair_.read_from_peers(request, repair_.get_timed_out_mask(), &gap_peers,
                                               /*awaits_members=*/false);
          if (reply && reply->is_trimmed) record_trimmed_page(*reply);
          return reply;
        },
        range);
    if (!page) {
      if (get_oldest_peer_position() > range.first) return FetchedBlocks{range.first};
      if (gap_peers.empty()) return page.get_error();
      // The majority may need this replica to commit. The repair keeps asking every peer.
      const Position end = repair_.find_gap_end(range, gap_peers);
      if (page.get_error().error_number == ENODATA && !repair_.has_further_sources()) {
        log_event(LogLevel::kError, "history_lost", "{}", page.get_error().message);
      } else {
        log_event(LogLevel::kWarning, "history_repair_failed",
                  "no reachable replica has the positions {} to {}", range.first, end - 1);
      }
      return FetchedBlocks{.next_position = end, .is_lost = true};
    }
    blocks = split_into_blocks(*page, options_.block_bytes);
  }
  FetchedBlocks fetched{range.first};
  for (CopiedBlock& block : blocks) {
    block.branches.commit_epoch = epoch_.value_or(0);
    if (!writer) {
      CIDREL_ASSIGN_OR_RETURN(
          writer, SegmentWriter::create(staged_.get_file_system(), staged_.get_directory(),
                                        fetched.next_position));
    }
    if (const Status appended = writer->append_copied_block(block); !appended) {
      writer.reset();
      return appended.get_error();
    }
    fetched.next_position = fetched.next_position + block.entry_count;
    fetched.raw_bytes += block.raw_bytes.value_or(block.content.size());
    if (writer->get_raw_bytes() >= options_.segment_bytes) {
      CIDREL_RETURN_IF_ERROR(publish_segment(writer));
    }
  }
  return fetched;
}

Status HistoryStaging::publish_segment(std::optional<SegmentWriter>& writer) {
  CIDREL_ASSIGN_OR_RETURN(const SegmentInfo segment, std::exchange(writer, std::nullopt)->finish());
  CIDREL_PROBE("history.segment_staged");
  return staged_.add_segment(segment);
}

Status HistoryStaging::promote_segments(Position durable_position) {
  while (true) {
    const std::scoped_lock lock(removal_mutex_);
    const auto staged = staged_.find_at_or_after(Position{1});
    if (!staged || staged->range.first > durable_position) return {};
    const bool is_passed = staged->range.last <= durable_position;
    const PositionRange range{std::max(staged->range.first, catalog_.get_summary().first_position),
                              std::min(staged->range.last, durable_position)};
    const auto missing = catalog_.find_missing(range.first, range.last);
    if (!missing || missing->is_damaged || staged->is_damaged) {
      if (!is_passed) return {};
      CIDREL_RETURN_IF_ERROR(staged_.remove_segment(staged->range));
    } else if (missing->range == staged->range) {
      CIDREL_RETURN_IF_ERROR(promote_segment(*staged));
    } else {
      CIDREL_PROBE("history.staged_segment_split");
      CIDREL_ASSIGN_OR_RETURN(
          const SegmentInfo segment,
          copy_to_segment([this](const auto& request) { return staged_.read(request); },
                          missing->range, catalog_.get_file_system(), catalog_.get_directory(),
                          {.block_bytes = options_.block_bytes,
                           .handle_untagged = catalog_.get_untagged_handler()}));
      CIDREL_RETURN_IF_ERROR(catalog_.add_segment(segment, /*is_checked=*/false));
    }
  }
}

Status HistoryStaging::promote_segment(const CatalogEntry& staged) {
  FileSystem& file_system = catalog_.get_file_system();
  const std::string path = staged_.get_path(staged.range);
  // A failure here repeats in add_segment(). The call only precedes a crash after the rename.
  std::ignore = catalog_.record_untagged_segment(staged.range, path);
  Status renamed = file_system.rename_file(path, catalog_.get_path(staged.range));
  if (renamed) {
    CIDREL_RETURN_IF_ERROR(file_system.sync_directory(catalog_.get_directory()));
    CIDREL_RETURN_IF_ERROR(catalog_.add_segment(staged, /*is_checked=*/false));
  } else if (renamed.get_error().error_number != ENOENT) {
    return renamed;
  }
  return staged_.remove_segment(staged.range);
}

}  // namespace cidrel
