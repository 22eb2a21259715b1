#include "backup/offline_threads.h"
#include "backup/restore.h"
#include "base/logging.h"
#include "cli/backup_key_file.h"
#include "cli/backup_sources.h"
#include "clock/software_clock.h"
#include "disk/posix_file_system.h"
#include "os/entropy.h"
#include "replica/replica_config.h"
#include "replica/storage_status_source.h"

namespace cidrel {
namespace {

class ProgressPrinter {
 public:
  void operator()(PositionRange remainder) {
    constexpr Duration kInterval = 5s;
    const MonotonicTime now = read_monotonic_time();
    if (last_position_ && remainder.first > *last_position_) {
      if (now < last_time_ + kInterval) return;
      const double rate = static_cast<double>(remainder.first - *last_position_) /
                          convert_to_seconds(now - last_time_);
      fmt::print(stderr, "replaying position {} of {}, at {:.0f} writes/s; about {:.0f} s remain\n",
                 remainder.first, remainder.last, rate,
                 static_cast<double>(remainder.get_count()) / rate);
    }
    last_position_ = remainder.first;
    last_time_ = now;
  }

 private:
  std::optional<Position> last_position_;
  MonotonicTime last_time_;
};

struct RestoreArguments {
  std::string config_path;
  std::vector<std::string> node_names;
  SourceArguments source;
  std::optional<uint64_t> history_from;
  bool accepts_unconfirmed_writes = false;
  bool discards_lost_request_ids = false;
};

Status run_restore(const RestoreArguments& arguments, const StateMachine& state_machine) {
  set_log_sink([](LogLevel level, std::string_view /*event*/, std::string_view message) {
    if (level != LogLevel::kInfo) fmt::print(stderr, "warning: {}\n", message);
  });
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_config(arguments.config_path));
  CIDREL_ASSIGN_OR_RETURN(const Bytes key, load_request_id_key(config));
  const auto file_system = create_posix_file_system();
  CIDREL_ASSIGN_OR_RETURN(RestoreSource source,
                          open_restore_source(*file_system, arguments.source));
  source.history_from = Position{arguments.history_from.value_or(1)};
  source.accepts_unconfirmed_writes = arguments.accepts_unconfirmed_writes;
  source.discards_lost_request_ids = arguments.discards_lost_request_ids;
  source.report_unconfirmed_write = [](Position position, ByteView request_id) {
    fmt::print("unconfirmed write at position {}: request ID {:?}\n", position, request_id);
  };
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

  CIDREL_RETURN_IF_ERROR(check_replica_count(config.replicas.size()));
  for (const std::string& name : arguments.node_names) {
    CIDREL_ASSIGN_OR_RETURN(const ReplicaIndex index, config.find_replica_index(name));
    const std::string& directory = config.replicas[index].data_directory;
    CIDREL_ASSIGN_OR_RETURN(const auto lock, lock_directory(directory));
    CIDREL_ASSIGN_OR_RETURN(const auto threads, create_offline_threads());
    CIDREL_ASSIGN_OR_RETURN(
        const StateSummary summary,
        restore_data_directory(*file_system, source,
                               {directory, make_directory_identity(config, index), state_machine,
                                key, extract_replica_options(config), generate_random_integer(),
                                threads.get(), ProgressPrinter()}));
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
  command.add_option("--from", &arguments->source.directory,
                     "A backup, or the data directory of a stopped replica");
  add_archive_options(command, arguments->source);
  command.add_option("--position", &arguments->source.position,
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
