#include "history/history_tools.h"

#include <algorithm>

#include "history/history_archive.h"
#include "history/segment_catalog.h"

namespace cidrel {
namespace {

// Wraps a source that knows nothing about the end of the history.
HistorySource bound_source(HistorySource source, Position last_position) {
  return [source = std::move(source), last_position](const HistoryReadRequest& request) {
    Result<HistoryPage> page = request.from > last_position ? HistoryPage{} : source(request);
    if (page) page->last_position = last_position;
    return page;
  };
}

}  // namespace

Result<HistorySource> open_history_directory(FileSystem& file_system,
                                             const std::string& directory) {
  const auto catalog = std::make_shared<SegmentCatalog>(file_system, directory);
  CIDREL_RETURN_IF_ERROR(catalog->load(/*is_strict=*/true));
  const CatalogSummary summary = catalog->get_summary();
  return bound_source(
      [catalog, summary](const HistoryReadRequest& request) -> Result<HistoryPage> {
        if (request.from >= summary.first_position) return catalog->read(request);
        return HistoryPage{.is_trimmed = true, .oldest_position = summary.first_position};
      },
      summary.last_position);
}

Result<HistorySource> open_history_archive(FileSystem& file_system, const ArchiveOptions& options,
                                           const std::string& cluster_id) {
  CIDREL_ASSIGN_OR_RETURN(const auto store, create_object_store(file_system, options, ""));
  if (!store) return make_error("neither log.archive_dir nor log.archive_s3_url is set");
  const auto archive = std::make_shared<HistoryArchive>(store, cluster_id);
  CIDREL_ASSIGN_OR_RETURN(const Position last_position, archive->find_last_position());
  return bound_source([archive](const auto& request) { return archive->read(request); },
                      last_position);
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

Result<PositionRange> verify_history(const HistorySource& source) {
  CIDREL_ASSIGN_OR_RETURN(const PositionRange range, get_history_range(source));
  CIDREL_RETURN_IF_ERROR(
      visit_history(source, range, [](Position, const HistoryEntry&) { return Status{}; }));
  return range;
}

Status copy_history(const HistorySource& source, PositionRange range, FileSystem& file_system,
                    const std::string& directory) {
  CIDREL_RETURN_IF_ERROR(file_system.create_directories(directory));
  SegmentCatalog catalog(file_system, directory);
  CIDREL_RETURN_IF_ERROR(catalog.load(/*is_strict=*/true));
  if (const CatalogSummary summary = catalog.get_summary(); summary.segment_count == 0) {
    CIDREL_RETURN_IF_ERROR(catalog.trim_before(range.first, {}));
  } else if (summary.last_position + 1 != range.first) {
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

Status copy_history_to_archive(const HistorySource& source, PositionRange range,
                               FileSystem& file_system, const ArchiveOptions& options,
                               const std::string& cluster_id, const std::string& writer_name,
                               const std::string& work_directory) {
  CIDREL_ASSIGN_OR_RETURN(const auto store, create_object_store(file_system, options, writer_name));
  HistoryArchive archive(store, cluster_id);
  const HistoryOptions defaults;
  for (PositionRange uploaded; range.get_count() > 0;) {
    CIDREL_ASSIGN_OR_RETURN(const auto segment, archive.find_segment(range.first, {}));
    if (segment) {
      const Position last = std::min(segment->get_range().last, range.last);
      CIDREL_RETURN_IF_ERROR(archive.compare_entries(*segment, source, {range.first, last}, {}));
      range.first = last + 1;
    } else if (uploaded.contains(range.first)) {
      return make_error("the upload of position {} to {} cannot be read back", range.first,
                        archive.get_location());
    } else {
      CIDREL_ASSIGN_OR_RETURN(
          uploaded, archive.upload_entries(source, range, file_system, work_directory,
                                           {defaults.block_bytes, defaults.segment_bytes}));
    }
  }
  return {};
}

}  // namespace cidrel
