#include "backup/restore.h"
#include "base/logging.h"
#include "cli/backup_key_file.h"
#include "cli/command.h"
#include "disk/posix_file_system.h"
#include "history/history_tools.h"
#include "os/entropy.h"
#include "replica/replica_config.h"
#include "replica/storage_status_source.h"

namespace cidrel {
namespace {

struct RestoreArguments {
  std::string config_path;
  std::vector<std::string> node_names;
  std::optional<std::string> source_directory;
  std::optional<std::string> archive_config_path;
  std::optional<std::string> log_id;
  std::optional<uint64_t> position;
  std::optional<uint64_t> history_from;
  bool accepts_unconfirmed_writes = false;
  bool discards_lost_request_ids = false;
};

Result<RestoreSource> open_source(FileSystem& file_system, const RestoreArguments& arguments) {
  if (!arguments.source_directory && !arguments.archive_config_path) {
    return make_error("--from or --archive-of is required");
  }
  if (arguments.log_id && !arguments.archive_config_path) {
    return make_error("--log-id needs --archive-of");
  }
  RestoreSource source;
  if (arguments.position) source.position = Position{*arguments.position};
  source.history_from = Position{arguments.history_from.value_or(1)};
  source.accepts_unconfirmed_writes = arguments.accepts_unconfirmed_writes;
  source.discards_lost_request_ids = arguments.discards_lost_request_ids;
  source.report_unconfirmed_write = [](Position position, ByteView request_id) {
    fmt::print("unconfirmed write at position {}: request ID {:?}\n", position, request_id);
  };
  if (arguments.source_directory) {
    CIDREL_ASSIGN_OR_RETURN(source.stored,
                            identify_stored_state(file_system, *arguments.source_directory));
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

Status run_restore(const RestoreArguments& arguments, const StateMachine& state_machine) {
  set_log_sink([](LogLevel level, std::string_view /*event*/, std::string_view message) {
    if (level != LogLevel::kInfo) fmt::print(stderr, "warning: {}\n", message);
  });
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_config(arguments.config_path));
  CIDREL_ASSIGN_OR_RETURN(const Bytes key, load_request_id_key(config));
  const auto file_system = create_posix_file_system();
  CIDREL_ASSIGN_OR_RETURN(RestoreSource source, open_source(*file_system, arguments));
  std::unique_ptr<File> source_lock;
  if (source.stored && source.stored->backup) {
    const Result<Bytes> backup_key = load_backup_key(source.stored->directory);
    if (backup_key && *backup_key != key) {
      return make_error(
          "the new cluster needs the backup's request ID key: copy {} to {} on every "
          "replica's host",
          get_backup_key_path(source.stored->directory), config.request_id_key_file);
    }
  } else if (source.stored) {
    CIDREL_ASSIGN_OR_RETURN(source_lock, lock_directory(source.stored->directory));
  }

  for (const std::string& name : arguments.node_names) {
    CIDREL_ASSIGN_OR_RETURN(const ReplicaIndex index, config.find_replica_index(name));
    const std::string& directory = config.replicas[index].data_directory;
    CIDREL_ASSIGN_OR_RETURN(const auto lock, lock_directory(directory));
    CIDREL_ASSIGN_OR_RETURN(
        const StateSummary summary,
        restore_data_directory(*file_system, source,
                               {directory, make_directory_identity(config, index), state_machine,
                                key, extract_replica_options(config), generate_random_integer()}));
    fmt::print("restored {} through position {}, with state hash {}\n", name, summary.position,
               format_state_hash(summary));
    source.report_unconfirmed_write = nullptr;  // They are the same for every replica.
  }
  return {};
}

}  // namespace

void register_restore_command(CliCommand& root, const CliContext& context) {
  CliCommand command = root.add_subcommand(
      "restore", "Found a replica of a new cluster from a backup or an archive");
  auto arguments = std::make_shared<RestoreArguments>();
  command.add_config_option(arguments->config_path);
  command.add_option("--name", &arguments->node_names, "A replica on this host; repeatable")
      .require();
  command.add_option("--from", &arguments->source_directory,
                     "A backup, or the data directory of a stopped replica");
  command.add_option("--archive-of", &arguments->archive_config_path,
                     "The source cluster's configuration, whose archive supplies further writes");
  command.add_option("--log-id", &arguments->log_id, "The log to read, if the archive has several");
  command.add_option("--position", &arguments->position,
                     "The last write to restore (default: the end of the backup)");
  command.add_option("--log-from", &arguments->history_from,
                     "The oldest position of the log to keep (default: all that the sources have)");
  command.add_option("--accept-unconfirmed-writes", &arguments->accepts_unconfirmed_writes,
                     "Include writes that the sources do not prove committed, and accept the end "
                     "of an incomplete data directory");
  command.add_option("--discard-lost-request-ids", &arguments->discards_lost_request_ids,
                     "Continue without the request IDs that no source yields. Their retries take "
                     "effect again");
  command.set_action([arguments, &state_machine = context.state_machine] {
    return run_restore(*arguments, state_machine);
  });
}

}  // namespace cidrel
