#include "history/history_tools.h"

#include <algorithm>
#include <charconv>
#include <thread>

#include "base/logging.h"
#include "history/archive/archive_reader.h"
#include "history/segment/history_owner.h"
#include "history/segment/segment_catalog.h"

namespace cidrel {
namespace {

constexpr Duration kStoreRetryTimeout = 60s;
// Uploads run in parallel, so a gap near the end of a running cluster's archive closes by itself.
constexpr Duration kGapRetryDelay = 500ms;
constexpr int kGapRetryCount = 6;

// Wraps a source that knows nothing about the end of the history.
HistorySource bound_source(HistorySource source, Position last_position) {
  return [source = std::move(source), last_position](const HistoryReadRequest& request) {
    Result<HistoryPage> page = request.from > last_position ? HistoryPage{} : source(request);
    if (page) page->last_position = last_position;
    return page;
  };
}

Result<std::shared_ptr<HistoryArchive>> open_archive(FileSystem& file_system,
                                                     const ArchiveOptions& options,
                                                     const std::string& cluster_id,
                                                     const std::string& writer_name = "") {
  CIDREL_ASSIGN_OR_RETURN(
      const auto store, create_object_store(file_system, options, writer_name, kStoreRetryTimeout));
  if (!store) return make_error("neither log.archive_dir nor log.archive_s3_url is set");
  return std::make_shared<HistoryArchive>(store, cluster_id);
}

Error make_empty_archive_error(const HistoryArchive& archive) {
  return make_error("the archive {} has no entries; is it mounted?", archive.get_location());
}

Result<LogIdentity> choose_archived_log(const HistoryArchive& archive,
                                        const std::optional<std::string>& log_id) {
  std::optional<uint64_t> id;
  if (log_id) {
    const char* const end = log_id->data() + log_id->size();
    const auto parsed = std::from_chars(log_id->data(), end, id.emplace(), 16);
    if (parsed.ptr != end || parsed.ec != std::errc()) {
      return make_error("--log-id is {:?}, expected 16 hexadecimal digits", *log_id);
    }
  }
  return archive.choose_log(id);
}

// Fails unless a record explains the absence of each position before the oldest object.
Status check_oldest_objects(const HistoryArchive& archive, const ArchiveForks& forks,
                            Position last_position, bool has_expiry) {
  Position dropped_position = find_recorded_dropped_position(forks, last_position);
  if (has_expiry) {
    CIDREL_ASSIGN_OR_RETURN(const Position recent,
                            archive.find_first_recent_position(forks, nullptr));
    dropped_position = std::max(dropped_position, recent - 1);
  }
  for (int retry_count = 0;; ++retry_count) {
    CIDREL_ASSIGN_OR_RETURN(const auto oldest, archive.find_first_position(forks, nullptr));
    Status status =
        archive.check_gap(forks, {{1}, oldest ? *oldest - 1 : last_position}, dropped_position);
    if (status || retry_count == kGapRetryCount) return status;
    std::this_thread::sleep_for(kGapRetryDelay);
  }
}

// Returns the first position of `range` that is declared absent and that `reader` does not serve. A
// declaration may cover a damaged object, which is still listed.
std::optional<Position> find_declared_damage(ArchiveReader& reader, const ArchiveForks& forks,
                                             PositionRange range) {
  while (range.get_count() > 0) {
    const std::vector<PositionRange> undeclared = subtract_absent_ranges(forks, range);
    if (!undeclared.empty() && undeclared.front().first == range.first) {
      range.first = undeclared.front().last + 1;
      continue;
    }
    const Result<HistoryPage> page = reader.read({range.first}, range.last);
    if (page && page->is_trimmed) return range.first;
    if (!page || page->entry_count == 0) break;
    range.first = range.first + page->entry_count;
  }
  return std::nullopt;
}

Status check_own_range(const HistoryArchive& archive, const ArchiveForks& forks,
                       PositionRange range) {
  if (const Position last = find_unaudited_range(forks).last; range.last > last) {
    return make_error(
        "--own ends at position {}, but no unaudited fork of release 0.2.0 leads to a position "
        "after {}",
        range.last, last);
  }
  // An earlier declaration of absence hides the objects from the listing.
  ArchiveForks declared_forks = forks;
  declared_forks.push_back(
      ArchiveFork::create_declaration(ForkKind::kOwnRange, get_log_id(forks), range));
  CIDREL_ASSIGN_OR_RETURN(const auto objects,
                          archive.list_objects(declared_forks, range.first, nullptr));
  if (get_first_position(objects).value_or(kMaxPosition) <= range.last) return {};
  return make_error("the archive {} has none of the positions {} to {}", archive.get_location(),
                    range.first, range.last);
}

// A declaration that covered readable or future entries would hide their loss.
Status check_absent_range(const HistoryArchive& archive, const ArchiveForks& forks,
                          PositionRange range) {
  for (Position next = range.first;;) {
    CIDREL_ASSIGN_OR_RETURN(const auto objects, archive.list_objects(forks, next, nullptr));
    const std::optional<Position> first = get_first_position(objects);
    if (!first) {
      return make_error(
          "--absent must end before the newest archived entry, but the archive {} has none after "
          "position {}",
          archive.get_location(), range.last);
    }
    if (*first > range.last) return {};
    for (const ArchiveObject& object : objects) {
      if (object.is_unproven || object.range.first > range.last) continue;
      const Status status = archive.verify_object(object, nullptr);
      if (status) {
        return make_error("--absent includes position {}, which the archive {} serves",
                          std::max(object.range.first, next), archive.get_location());
      }
      if (status.get_error().error_number != EBADMSG) {
        return make_error("--absent includes position {}, whose object may be intact: {}",
                          std::max(object.range.first, next), status.get_error().message);
      }
    }
    next = objects.back().range.last + 1;
    if (next > range.last) return {};
  }
}

}  // namespace

Result<HistorySource> open_history_directory(FileSystem& file_system, const std::string& directory,
                                             const std::string& cluster_id,
                                             const std::shared_ptr<StoredLog>& log,
                                             const LogPrefix& prefix,
                                             const SegmentChecksums& untagged_segments,
                                             DirectoryReadMode mode) {
  const bool skips_damaged_metadata = mode != DirectoryReadMode::kStrict;
  if (const Status owned = check_history_owner(file_system, directory, cluster_id); !owned) {
    if (!skips_damaged_metadata || owned.get_error().error_number != EBADMSG)
      return owned.get_error();
    log_event(LogLevel::kWarning, "history_damaged", "{}", owned.get_error().message);
  }
  const auto catalog = std::make_shared<SegmentCatalog>(file_system, directory, cluster_id,
                                                        log.get(), untagged_segments);
  catalog->set_log_prefix(prefix);
  if (mode == DirectoryReadMode::kOrphans) catalog->select_orphans();
  CIDREL_RETURN_IF_ERROR(catalog->load(/*is_strict=*/true, skips_damaged_metadata));
  CatalogSummary summary = catalog->get_summary();
  if (mode != DirectoryReadMode::kOrphans) {
    summary.first_position = std::max(summary.first_position, catalog->get_deferred_trim().end);
    summary.last_position = std::max(summary.last_position, summary.first_position - 1);
  }
  return bound_source(
      [log, catalog, summary](const HistoryReadRequest& request) -> Result<HistoryPage> {
        if (request.from >= summary.first_position) return catalog->read(request);
        return HistoryPage{.is_trimmed = true, .oldest_position = summary.first_position};
      },
      summary.last_position);
}

Result<ArchivedLog> open_archived_log(FileSystem& file_system, const ArchiveOptions& options,
                                      const std::string& cluster_id,
                                      const std::optional<std::string>& log_id) {
  CIDREL_ASSIGN_OR_RETURN(const auto archive, open_archive(file_system, options, cluster_id));
  CIDREL_ASSIGN_OR_RETURN(const LogIdentity log, choose_archived_log(*archive, log_id));
  CIDREL_ASSIGN_OR_RETURN(const Position last_position, archive->find_last_position(log));
  if (last_position == Position()) return make_empty_archive_error(*archive);
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, archive->find_forks(log.id, nullptr));
  Status oldest_object_status;
  if (options.abandoned_location != archive->get_location())
    oldest_object_status = check_oldest_objects(*archive, forks, last_position, options.has_expiry);
  const auto reader = std::make_shared<ArchiveReader>(
      *archive, [log] { return std::optional(log); }, /*runner_factory=*/nullptr,
      /*catalog=*/nullptr, /*audit=*/nullptr,
      ArchiveReadPolicy{.has_expiry = options.has_expiry, .skips_initial_gap = true});
  HistorySource source = bound_source(
      [archive, reader, last_position,
       cluster_id](const HistoryReadRequest& request) -> Result<HistoryPage> {
        for (int retry_count = 0;; ++retry_count) {
          Result<HistoryPage> page = reader->read(request, last_position);
          // The listing of a vanished mount equals that of expired objects.
          if (page && page->is_trimmed && !archive->get_store().check_prefix(cluster_id))
            return make_empty_archive_error(*archive);
          if (page || page.get_error().error_number != kUnavailableObjectError ||
              retry_count == kGapRetryCount) {
            return page;
          }
          std::this_thread::sleep_for(kGapRetryDelay);
        }
      },
      last_position);
  return ArchivedLog{
      log.id, restrict_to_one_log(std::move(source), {}, "an object in " + archive->get_location()),
      oldest_object_status, [archive, forks, reader](PositionRange range) {
        const std::optional<Position> damaged = find_declared_damage(*reader, forks, range);
        const auto missing = archive->find_missing_position(
            forks, {range.first, damaged.value_or(range.last)}, nullptr);
        return missing && !*missing ? damaged : missing;
      }};
}

Result<HistorySource> open_history_archive(FileSystem& file_system, const ArchiveOptions& options,
                                           const std::string& cluster_id,
                                           const std::optional<std::string>& log_id) {
  CIDREL_ASSIGN_OR_RETURN(ArchivedLog log,
                          open_archived_log(file_system, options, cluster_id, log_id));
  CIDREL_RETURN_IF_ERROR(log.oldest_object_status);
  return std::move(log.source);
}

Result<uint64_t> declare_archived_range(FileSystem& file_system, const ArchiveOptions& options,
                                        const std::string& cluster_id,
                                        const std::optional<std::string>& log_id, ForkKind kind,
                                        PositionRange range, const std::string& writer_name) {
  CIDREL_ASSIGN_OR_RETURN(const auto archive,
                          open_archive(file_system, options, cluster_id, writer_name));
  CIDREL_ASSIGN_OR_RETURN(const LogIdentity log, choose_archived_log(*archive, log_id));
  const ArchiveFork declaration = ArchiveFork::create_declaration(kind, log.id, range);
  CIDREL_ASSERT(declaration.is_declaration() && range.get_count() > 0, "{}",
                declaration.format_name());
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, archive->find_forks(log.id, nullptr));
  CIDREL_RETURN_IF_ERROR(kind == ForkKind::kOwnRange ? check_own_range(*archive, forks, range)
                                                     : check_absent_range(*archive, forks, range));
  CIDREL_RETURN_IF_ERROR(archive->add_fork(declaration, nullptr));
  return log.id;
}

Result<std::map<uint64_t, Position>> list_archived_logs(FileSystem& file_system,
                                                        const ArchiveOptions& options,
                                                        const std::string& cluster_id) {
  CIDREL_ASSIGN_OR_RETURN(const auto archive, open_archive(file_system, options, cluster_id));
  CIDREL_ASSIGN_OR_RETURN(auto last_positions, archive->find_last_positions());
  if (last_positions.empty()) return make_empty_archive_error(*archive);
  return last_positions;
}

HistorySource restrict_to_one_log(HistorySource source, LogPrefix prefix, std::string name) {
  return [source = std::move(source), prefix = std::move(prefix), name = std::move(name),
          previous_range = PositionRange(), previous_branches = LogBranches()](
             const HistoryReadRequest& request) mutable -> Result<HistoryPage> {
    CIDREL_ASSIGN_OR_RETURN(HistoryPage page, source(request));
    if (page.entry_count == 0) return page;
    const PositionRange range{request.from - 1, request.from + page.entry_count - 1};
    CIDREL_RETURN_IF_ERROR(prefix.check_range(page.branches, range, name));
    CIDREL_RETURN_IF_ERROR(previous_branches.check_range(
        page.branches,
        {std::max(range.first, previous_range.first), std::min(range.last, previous_range.last)},
        name));
    previous_range = range;
    previous_branches = page.branches;
    return page;
  };
}

HistorySource create_cluster_history_source(PeerRpcClient& client,
                                            std::vector<ReplicaIndex> replicas) {
  return [&client, replicas = std::move(replicas)](const HistoryReadRequest& request) mutable {
    Result<HistoryPage> best = make_error("no replica was given");
    for (auto replica = replicas.begin(); replica != replicas.end(); ++replica) {
      Result<HistoryPage> page = read_history_from_replica(client, *replica, request);
      if (page && page->entry_count > 0) {
        std::rotate(replicas.begin(), replica, replicas.end());
        return page;
      }
      const auto rank_page = [](const HistoryPage& candidate) {
        return std::tuple(candidate.is_trimmed, ~candidate.oldest_position.value,
                          candidate.last_position);
      };
      if (!best || (page && rank_page(*page) > rank_page(*best))) best = std::move(page);
    }
    return best;
  };
}

Status visit_history(const HistorySource& source, PositionRange range,
                     const std::function<Status(Position, const HistoryEntry&)>& visit) {
  while (range.get_count() > 0) {
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage page, read_next_entries(source, range));
    ByteReader reader(page.entries);
    for (HistoryEntry entry; reader.read(entry); ++range.first) {
      CIDREL_RETURN_IF_ERROR(visit(range.first, entry));
    }
  }
  return {};
}

Result<PositionRange> get_history_range(const HistorySource& source) {
  CIDREL_ASSIGN_OR_RETURN(const HistoryPage page, source({Position{1}, 1}));
  return PositionRange{page.is_trimmed ? page.oldest_position : Position{1}, page.last_position};
}

Result<std::vector<PositionRange>> verify_history_ranges(const HistorySource& source) {
  CIDREL_ASSIGN_OR_RETURN(PositionRange unread, get_history_range(source));
  std::vector<PositionRange> ranges{unread};
  while (unread.get_count() > 0) {
    const Result<HistoryPage> page = read_next_entries(source, unread);
    if (page) {
      unread.first = unread.first + page->entry_count;
      continue;
    }
    if (page.get_error().error_number != 0) return page.get_error();
    const Result<HistoryPage> gap = source({unread.first, 1});
    if (!gap || !gap->is_trimmed || gap->oldest_position <= unread.first) return page.get_error();
    ranges.back().last = std::exchange(unread.first, gap->oldest_position) - 1;
    ranges.push_back(unread);
  }
  return ranges;
}

Result<PositionRange> verify_history(const HistorySource& source) {
  CIDREL_ASSIGN_OR_RETURN(const auto ranges, verify_history_ranges(source));
  return ranges.back();
}

Status copy_history(const HistorySource& source, PositionRange range, FileSystem& file_system,
                    const std::string& directory, const std::string& cluster_id,
                    const LogBranches& branches, std::optional<Position> dropped_position) {
  CIDREL_RETURN_IF_ERROR(file_system.create_directories(directory));
  CIDREL_RETURN_IF_ERROR(claim_history_directory(file_system, directory, cluster_id));
  SegmentCatalog catalog(file_system, directory, cluster_id);
  catalog.append_branches(branches);
  CIDREL_RETURN_IF_ERROR(catalog.load(/*is_strict=*/true));
  if (const CatalogSummary summary = catalog.get_summary(); summary.segment_count == 0) {
    CIDREL_RETURN_IF_ERROR(
        catalog.trim_before(range.first, /*max_spare_bytes=*/0, dropped_position));
  } else if (summary.last_position + 1 >= range.first && summary.last_position <= range.last) {
    range.first = summary.last_position + 1;
  } else {
    return make_error("{} ends at position {}, so it cannot continue at position {}", directory,
                      summary.last_position, range.first);
  }
  const HistoryOptions defaults;
  while (range.get_count() > 0) {
    CIDREL_ASSIGN_OR_RETURN(const SegmentInfo segment,
                            copy_to_segment(source, range, file_system, directory,
                                            {defaults.block_bytes, defaults.segment_bytes}));
    range.first = segment.range.last + 1;
  }
  return {};
}

Status record_archive_location(FileSystem& file_system, const std::string& directory,
                               const ArchiveOptions& options, const std::string& cluster_id) {
  CIDREL_ASSIGN_OR_RETURN(const auto store,
                          create_object_store(file_system, options, "restore", kStoreRetryTimeout));
  SegmentCatalog catalog(file_system, directory, cluster_id);
  return catalog.record_archive_location(HistoryArchive(store, cluster_id).get_location());
}

Status copy_history_to_archive(const HistorySource& source, PositionRange range,
                               FileSystem& file_system, const ArchiveOptions& options,
                               const std::string& cluster_id, const std::string& writer_name) {
  CIDREL_ASSIGN_OR_RETURN(
      const auto store, create_object_store(file_system, options, writer_name, kStoreRetryTimeout));
  HistoryArchive archive(store, cluster_id);
  const HistoryOptions defaults;
  while (range.get_count() > 0) {
    CIDREL_ASSIGN_OR_RETURN(const auto objects, archive.list_objects({}, range.first, nullptr));
    const auto next = std::ranges::min_element(
        objects, {}, [](const ArchiveObject& object) { return object.range.first; });
    PositionRange part = range;
    if (next != objects.end() && next->range.contains(range.first)) {
      part.last = std::min(range.last, next->range.last);
      CIDREL_ASSIGN_OR_RETURN(
          const ObjectComparison comparison,
          archive.compare_object({next->key, next->stored_range, part}, source, nullptr));
      if (comparison.last_position != part.last) {
        return make_error("the archive {} holds different entries from position {} on",
                          archive.get_location(), comparison.last_position + 1);
      }
    } else {
      if (next != objects.end()) part.last = std::min(range.last, next->range.first - 1);
      CIDREL_RETURN_IF_ERROR(archive.upload_range({}, source, part, defaults.block_bytes,
                                                  defaults.archive_object_bytes, nullptr));
    }
    range.first = part.last + 1;
  }
  return {};
}

}  // namespace cidrel
