#pragma once

#include "backup/restore.h"
#include "cli/command.h"

// What the subcommands backup, restore and export share.

namespace cidrel {

struct SourceArguments {
  std::optional<std::string> directory;
  std::optional<std::string> archive_config_path;
  std::optional<std::string> log_id;
  std::optional<uint64_t> position;
};

// Adds --archive-of and --log-id.
void add_archive_options(CliCommand& command, SourceArguments& arguments);
Result<RestoreSource> open_restore_source(FileSystem& file_system,
                                          const SourceArguments& arguments);

// Creates the directory of --to, or accepts an empty one. Returns its lock.
Result<std::unique_ptr<File>> create_output_directory(FileSystem& file_system,
                                                      const std::string& directory);

}  // namespace cidrel
