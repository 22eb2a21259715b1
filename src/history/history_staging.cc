#include "history/history_staging.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"

namespace cidrel {
namespace {

constexpr BlockFormat kEpochFormat{"epoch", 1};
constexpr std::string_view kEpochName = "epoch";
// The caller limits the rate, so the pauses only notice a shutdown. The replica casts no votes
// that large writes could delay.
constexpr uint64_t kWriteBytesPerSecond = uint64_t{1} << 60;
constexpr size_t kWriteBytes = 512 << 10;

}  // namespace

HistoryStaging::HistoryStaging(SegmentCatalog& catalog, HistoryRepair& repair,
                               std::string directory, const HistoryOptions& options)
    : catalog_(catalog),
      repair_(repair),
      options_(options),
      staged_(catalog.get_file_system(), std::move(directory)) {}

Status HistoryStaging::load() {
  const Result<Bytes> epoch = read_metadata_file(
      staged_.get_file_system(), join_path(staged_.get_directory(), kEpochName), kEpochFormat);
  // Without a readable epoch, the next transfer deletes the segments.
  if (!epoch) return {};
  epoch_ = decode_value<uint64_t>(*epoch);
  CIDREL_RETURN_IF_ERROR(
      remove_temporary_files(staged_.get_file_system(), staged_.get_directory()));
  return staged_.load(/*is_strict=*/false);
}

Status HistoryStaging::clear(TaskRunner& runner) {
  if (!epoch_) return {};
  CIDREL_RETURN_IF_ERROR(staged_.clear({&runner}));
  epoch_.reset();
  return {};
}

bool HistoryStaging::contains(Position position) const {
  const auto staged = staged_.find_at_or_after(position);
  return staged && staged->range.contains(position);
}

// After an accepted loss, the same positions hold other entries.
Status HistoryStaging::select_epoch(uint64_t epoch, TaskRunner& runner) {
  if (epoch_ == epoch) return {};
  epoch_.reset();
  oldest_peer_position_ = {1};
  FileSystem& file_system = staged_.get_file_system();
  CIDREL_RETURN_IF_ERROR(file_system.create_directories(staged_.get_directory()));
  CIDREL_RETURN_IF_ERROR(staged_.clear({&runner}));
  CIDREL_RETURN_IF_ERROR(write_metadata_file(file_system,
                                             join_path(staged_.get_directory(), kEpochName),
                                             kEpochFormat, encode_values(epoch)));
  epoch_ = epoch;
  return {};
}

// A long transfer would otherwise stage more than the retention limit.
Status HistoryStaging::drop_trimmed_segment(TaskRunner& runner) {
  if (options_.retention_bytes == 0 || staged_.get_summary().file_bytes <= options_.retention_bytes)
    return {};
  const PositionRange oldest = staged_.find_at_or_after(Position{1})->range;
  const auto page =
      repair_.read_from_peers({.from = oldest.last, .max_count = 1, .is_archive_allowed = false});
  if (!page || !page->is_trimmed) return {};
  oldest_peer_position_ = std::max(oldest_peer_position_, page->oldest_position);
  return staged_.remove_segment(oldest, {&runner});
}

Result<bool> HistoryStaging::fetch_next_segment(PositionRange range, uint64_t epoch,
                                                TaskRunner& runner) {
  if (range.get_count() == 0) return true;
  CIDREL_RETURN_IF_ERROR(select_epoch(epoch, runner));
  CIDREL_RETURN_IF_ERROR(drop_trimmed_segment(runner));
  const Position first = std::max(range.first, oldest_peer_position_);
  const auto missing = staged_.find_missing(first, range.last);
  if (!missing) return true;

  const HistorySource source = [this](HistoryReadRequest request) {
    request.is_archive_allowed = false;
    auto page = repair_.read_from_peers(request);
    if (page && page->is_trimmed) {
      oldest_peer_position_ = std::max(oldest_peer_position_, page->oldest_position);
    }
    return page;
  };
  const IoPacing pacing{&runner, kWriteBytesPerSecond, kWriteBytes};
  auto segment = repair_.copy_blocks(missing->range, staged_.get_directory(), pacing);
  // Reading entries tries every peer, and finds those that are trimmed or in no segment yet.
  if (!segment) {
    segment =
        copy_to_segment(source, missing->range, staged_.get_file_system(), staged_.get_directory(),
                        {options_.block_bytes, options_.segment_bytes, {}, pacing});
  }
  if (segment) {
    CIDREL_PROBE("history.segment_staged");
    CIDREL_RETURN_IF_ERROR(staged_.add_segment(*segment));
    return !staged_.find_missing(first, range.last);
  }
  if (oldest_peer_position_ > missing->range.first) return false;
  if (segment.get_error().error_number != ENODATA) return segment.get_error();
  // Waiting would keep this replica out of the cluster forever. The repair goes on looking.
  log_event(LogLevel::kError, "history_lost", "{}", segment.get_error().message);
  return true;
}

Status HistoryStaging::promote_segments(Position durable_position, TaskRunner& runner) {
  while (true) {
    const auto staged = staged_.find_at_or_after(Position{1});
    if (!staged || staged->range.first > durable_position) return {};
    const bool is_passed = staged->range.last <= durable_position;
    const PositionRange range{std::max(staged->range.first, catalog_.get_summary().first_position),
                              std::min(staged->range.last, durable_position)};
    const auto missing = catalog_.find_missing(range.first, range.last);
    if (!missing || missing->is_damaged || staged->is_damaged) {
      if (!is_passed) return {};
      CIDREL_RETURN_IF_ERROR(staged_.remove_segment(staged->range, {&runner}));
    } else if (missing->range == staged->range) {
      CIDREL_RETURN_IF_ERROR(promote_segment(*staged, runner));
    } else {
      CIDREL_PROBE("history.staged_segment_split");
      CIDREL_ASSIGN_OR_RETURN(
          const SegmentInfo segment,
          copy_to_segment([this](const auto& request) { return staged_.read(request); },
                          missing->range, catalog_.get_file_system(), catalog_.get_directory(),
                          {options_.block_bytes, std::nullopt, {}, {&runner}}));
      CIDREL_RETURN_IF_ERROR(catalog_.add_segment(segment));
    }
  }
}

Status HistoryStaging::promote_segment(const CatalogEntry& staged, TaskRunner& runner) {
  FileSystem& file_system = catalog_.get_file_system();
  Status renamed =
      file_system.rename_file(staged_.get_path(staged.range), catalog_.get_path(staged.range));
  if (renamed) {
    CIDREL_RETURN_IF_ERROR(file_system.sync_directory(catalog_.get_directory()));
    CIDREL_RETURN_IF_ERROR(catalog_.add_segment(staged));
  } else if (renamed.get_error().error_number != ENOENT) {
    return renamed;
  }
  return staged_.remove_segment(staged.range, {&runner});
}

}  // namespace cidrel
