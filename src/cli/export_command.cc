#include "backup/ledger_export.h"
#include "cli/backup_key_file.h"
#include "cli/backup_sources.h"
#include "clock/software_clock.h"
#include "disk/posix_file_system.h"
#include "ledger/ledger.h"
#include "replica/data_directory.h"

namespace cidrel {
namespace {

struct ExportArguments {
  SourceArguments source;
  std::string output_directory;
  std::string compatible_programs;
};

// Prints the start of each stage, and then at most one line a second.
ProgressReporter create_progress_printer() {
  return [last_stage = std::string(), next_time = MonotonicTime()](
             std::string_view stage, uint64_t done_count, uint64_t total_count) mutable {
    const MonotonicTime now = read_monotonic_time();
    if (stage == last_stage && now < next_time) return;
    last_stage = stage;
    next_time = now + 1s;
    fmt::print(stderr, "{}: {} of {}\n", stage, done_count, total_count);
  };
}

Status run_export(const ExportArguments& arguments, const StateMachine& state_machine) {
  if (dynamic_cast<const Ledger*>(&state_machine) == nullptr) {
    return make_error("export needs the ledger, but this program runs {:?}",
                      state_machine.get_name());
  }
  CIDREL_RETURN_IF_ERROR(parse_programs(arguments.compatible_programs));
  const auto file_system = create_posix_file_system();
  CIDREL_ASSIGN_OR_RETURN(const RestoreSource source,
                          open_restore_source(*file_system, arguments.source));
  if (!source.stored->backup) {
    return make_error("--from {} is a data directory; expected the result of `cidrel backup`",
                      source.stored->directory);
  }
  RestoreTarget target{.directory = arguments.output_directory, .state_machine = state_machine};
  target.options.storage.compatible_programs = arguments.compatible_programs;
  CIDREL_ASSIGN_OR_RETURN(target.request_id_key, load_backup_key(source.stored->directory));
  CIDREL_ASSIGN_OR_RETURN(const auto lock, create_output_directory(*file_system, target.directory));

  const ProgressReporter print_progress = create_progress_printer();
  CIDREL_ASSIGN_OR_RETURN(const StateSnapshot snapshot,
                          load_state_snapshot(*file_system, source, target, print_progress));
  CIDREL_RETURN_IF_ERROR(export_ledger(*file_system, snapshot, KeyHasher(target.request_id_key),
                                       target.directory, print_progress));
  fmt::print("exported the ledger at position {} to {}\n", snapshot.position, target.directory);
  return {};
}

}  // namespace

void register_export_command(CliCommand& root, const CliContext& context) {
  CliCommand command = root.add_subcommand(
      "export", "Write the accounts, holds and counters at one position as JSON lines");
  auto arguments = std::make_shared<ExportArguments>();
  command.add_option("--from", &arguments->source.directory, "A backup").require();
  add_archive_options(command, arguments->source);
  command.add_option(
      "--position", &arguments->source.position,
      "The last write to include (default: the last one of the backup and the archive)");
  command.add_option("--to", &arguments->output_directory, "An empty or new directory").require();
  command.add_option("--compatible-programs", &arguments->compatible_programs,
                     "For an extension of the ledger: as state_machine.compatible_programs");
  command.set_action([arguments, &state_machine = context.state_machine] {
    return run_export(*arguments, state_machine);
  });
}

}  // namespace cidrel
