#include "backup/archive_evidence.h"

#include "base/logging.h"
#include "config/table_reader.h"
#include "disk/data_layout.h"
#include "disk/file_util.h"
#include "history/segment/segment_catalog.h"
#include "replica/log_origin.h"

namespace cidrel {
namespace {

// Returns "" if the replica has used no archive directory.
std::string read_archive_directory(FileSystem& file_system, const StoredState& stored) {
  const std::string directory = join_path(stored.directory, kHistoryDirectoryName);
  const Result<Bytes> marker =
      read_whole_file(file_system, join_path(directory, kArchiveMarkerName));
  if (!marker) return "";
  // Only the bounds have a checksum.
  const Result<HistoryBounds> bounds = read_history_bounds(file_system, directory);
  if (bounds && !bounds->archive_location.empty() && !bounds->archive_location.starts_with("http"))
    return get_parent_path(bounds->archive_location);
  // System calls end a path at a zero byte, so a recursive listing would never end.
  return marker->find('\0') == Bytes::npos ? *marker : "";
}

// Only the source's file has the credentials of an object store.
void warn_of_unlisted_store(FileSystem& file_system, const StoredState& stored,
                            const ArchiveOptions& target_archive) {
  const Result<HistoryBounds> bounds =
      read_history_bounds(file_system, join_path(stored.directory, kHistoryDirectoryName));
  if (!bounds || !bounds->archive_location.starts_with("http") ||
      bounds->archive_location == join_path(target_archive.s3_url, stored.cluster_id)) {
    return;
  }
  log_event(LogLevel::kWarning, "log_incomplete",
            "the archive {} may have later writes than {}; add --archive-of",
            redact_url_credentials(bounds->archive_location), stored.directory);
}

}  // namespace

std::string describe_later_archived_writes(FileSystem& file_system, const StoredState& stored,
                                           const ArchiveOptions& target_archive, LogId log_id,
                                           Position last_position) {
  warn_of_unlisted_store(file_system, stored, target_archive);
  const ArchiveOptions named_archive{.directory = read_archive_directory(file_system, stored)};
  std::vector<ArchiveOptions> archives;
  if (named_archive.is_enabled()) archives.push_back(named_archive);
  if (target_archive.is_enabled() &&
      (archives.empty() || target_archive.directory != named_archive.directory)) {
    archives.push_back(target_archive);
  }
  const Result<LogOrigin> origin = LogOrigin::open(file_system, stored.directory);
  for (const ArchiveOptions& archive : archives) {
    const std::string& location = archive.directory.empty() ? archive.s3_url : archive.directory;
    const auto logs = list_archived_logs(file_system, archive, stored.cluster_id);
    if (!logs) {
      if (location == named_archive.directory) {
        log_event(LogLevel::kWarning, "log_incomplete",
                  "cannot tell whether the source's archive has later writes: {}",
                  logs.get_error().message);
      }
      continue;
    }
    for (const auto& [id, position] : *logs) {
      if (position <= last_position) continue;
      if (LogId{id} == log_id) {
        return fmt::format("the archive {} has its log through position {}; add --archive-of",
                           location, position);
      }
      if (id == 0 || (origin && origin->get_lineage().replaces_log({id}))) continue;
      log_event(LogLevel::kWarning, "log_incomplete",
                "the archive {} has the log_id {} through position {}, which may continue the log "
                "of {}; see --archive-of",
                location, format_log_id({id}), position, stored.directory);
    }
  }
  return "";
}

}  // namespace cidrel
