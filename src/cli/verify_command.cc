#include "backup/stored_state.h"
#include "cli/backup_key_file.h"
#include "cli/command.h"
#include "disk/posix_file_system.h"
#include "history/history_tools.h"

namespace cidrel {
namespace {

struct VerifyArguments {
  std::optional<std::string> directory;
  std::optional<std::string> archive_config_path;
  std::optional<std::string> log_id;
};

std::string describe_range(const PositionRange& range) {
  return range.get_count() == 0 ? "no entries"
                                : fmt::format("positions {} to {}", range.first, range.last);
}

Status verify_directory(FileSystem& file_system, const std::string& directory,
                        const StateMachine& state_machine) {
  CIDREL_ASSIGN_OR_RETURN(const StoredState state, identify_stored_state(file_system, directory));
  std::optional<StateIdentity> identity;
  std::unique_ptr<File> lock;
  Bytes key;
  if (state.backup) {
    CIDREL_ASSIGN_OR_RETURN(key, load_backup_key(directory));
    identity = StateIdentity::create(state_machine, KeyHasher(key));
  } else {
    CIDREL_ASSIGN_OR_RETURN(lock, lock_directory(directory));
  }
  CIDREL_ASSIGN_OR_RETURN(const VerificationReport report,
                          verify_stored_state(file_system, state, identity));
  CIDREL_RETURN_IF_ERROR(verify_backup_entries(file_system, state, state_machine, key));
  fmt::print("intact {} of cluster {:?}: checkpoint at position {} with {} records, log with {}\n",
             state.backup ? "backup" : "data directory", state.cluster_id,
             report.checkpoint_position, report.record_count, describe_range(report.history));
  return {};
}

Status verify_archive(FileSystem& file_system, const std::string& config_path,
                      const std::optional<std::string>& log_id) {
  CIDREL_ASSIGN_OR_RETURN(const Config config, load_config(config_path));
  CIDREL_ASSIGN_OR_RETURN(
      const HistorySource archive,
      open_history_archive(file_system, config.history.archive, config.cluster_id, log_id));
  CIDREL_ASSIGN_OR_RETURN(const auto ranges, verify_history_ranges(archive));
  std::string description;
  for (const PositionRange& range : ranges)
    description += (description.empty() ? "" : ", ") + describe_range(range);
  fmt::print("intact archive of cluster {:?}: {}\n", config.cluster_id, description);
  return {};
}

}  // namespace

void register_verify_command(CliCommand& root, const CliContext& context) {
  CliCommand command = root.add_subcommand("verify", "Check a data directory, backup or archive");
  auto arguments = std::make_shared<VerifyArguments>();
  command.add_option("directory", &arguments->directory,
                     "A backup, or the data directory of a stopped replica");
  command.add_option("--archive-of", &arguments->archive_config_path,
                     "The configuration of the cluster whose archive to check");
  command.add_option("--log-id", &arguments->log_id,
                     "The log to check, if the archive has several");
  command.set_action([arguments, &state_machine = context.state_machine]() -> Status {
    if (arguments->directory.has_value() == arguments->archive_config_path.has_value()) {
      return make_error("expected either a directory or --archive-of");
    }
    if (arguments->log_id && arguments->directory) return make_error("--log-id needs --archive-of");
    const auto file_system = create_posix_file_system();
    return arguments->directory
               ? verify_directory(*file_system, *arguments->directory, state_machine)
               : verify_archive(*file_system, *arguments->archive_config_path, arguments->log_id);
  });
}

}  // namespace cidrel
