#include "cli/backup_sources.h"

#include <filesystem>

#include "config/config.h"
#include "disk/posix_file_system.h"
#include "history/history_tools.h"
#include "replica/data_directory.h"

namespace cidrel {
namespace {

// A replica deletes or refuses files that it does not know.
Status check_outside_data_directories(FileSystem& file_system, const std::string& directory) {
  std::error_code error;
  for (auto path =
           std::filesystem::weakly_canonical(std::filesystem::absolute(directory, error), error);
       path.has_relative_path(); path = path.parent_path()) {
    if (read_directory_identity(file_system, path))
      return make_error("--to {} is inside the data directory {}", directory, path.string());
  }
  return {};
}

}  // namespace

void add_archive_options(CliCommand& command, SourceArguments& arguments) {
  command.add_option("--archive-of", &arguments.archive_config_path,
                     "The source cluster's configuration, whose archive supplies further writes");
  command.add_option("--log-id", &arguments.log_id, "The log to read, if the archive has several");
}

Result<RestoreSource> open_restore_source(FileSystem& file_system,
                                          const SourceArguments& arguments) {
  if (!arguments.directory && !arguments.archive_config_path) {
    return make_error("--from or --archive-of is required");
  }
  if (arguments.log_id && !arguments.archive_config_path) {
    return make_error("--log-id needs --archive-of");
  }
  RestoreSource source;
  if (arguments.position) source.position = Position{*arguments.position};
  if (arguments.directory) {
    CIDREL_ASSIGN_OR_RETURN(source.stored,
                            identify_stored_state(file_system, *arguments.directory));
    source.cluster_id = source.stored->cluster_id;
  }
  if (arguments.archive_config_path) {
    CIDREL_ASSIGN_OR_RETURN(const Config config, load_config(*arguments.archive_config_path));
    if (source.stored && source.cluster_id != config.cluster_id) {
      return make_error("{} belongs to the cluster {:?}, but the archive to {:?}",
                        source.stored->directory, source.cluster_id, config.cluster_id);
    }
    source.cluster_id = config.cluster_id;
    CIDREL_ASSIGN_OR_RETURN(const ArchivedLog log,
                            open_archived_log(file_system, config.history.archive,
                                              config.cluster_id, arguments.log_id));
    source.oldest_object_status = log.oldest_object_status;
    source.archive = log.source;
    source.find_missing_position = log.find_missing_position;
    source.archive_log_id = log.id;
  }
  return source;
}

Result<std::unique_ptr<File>> create_output_directory(FileSystem& file_system,
                                                      const std::string& directory) {
  CIDREL_RETURN_IF_ERROR(check_outside_data_directories(file_system, directory));
  CIDREL_ASSIGN_OR_RETURN(auto lock, lock_directory(directory));
  CIDREL_RETURN_IF_ERROR(create_empty_directory(file_system, directory));
  return lock;
}

}  // namespace cidrel
