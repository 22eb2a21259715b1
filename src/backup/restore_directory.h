#pragma once

#include <string>

#include "backup/restore.h"

// The progress of a restore in its target directory. A replica refuses the directory from
// prepare_target() until finish_target() has made everything else durable. The functions block.

namespace cidrel {

// Temporary storages in the target directory. The first may precede prepare_target().
inline constexpr std::string_view kWalReplayDirectoryName = "incomplete-restore.wal";
inline constexpr std::string_view kBaseReplayDirectoryName = "incomplete-restore.base";

// Creates the directory, or accepts one in which a restore with the same `description` has begun.
// Returns true if that restore has finished, and no replica has served from the directory since.
Result<bool> prepare_target(FileSystem& file_system, const RestoreTarget& target,
                            ByteView description);

// Makes a directory with a complete checkpoint and history a founding member of its cluster.
Status finish_target(FileSystem& file_system, const RestoreTarget& target);

}  // namespace cidrel
