#pragma once

#include <string>

#include "disk/file_system.h"
#include "protocol/log/write_ahead_log.h"

// A stop marker proves that no replica has opened a data directory since a clean stop. It is a file
// that names its own inode, and each start removes it, so no copy of an earlier one is valid. The
// functions block.

namespace cidrel {

inline constexpr std::string_view kStopMarkerFileName = "identity.stopped";

// Covers the fields of `file` that `chown`, `chmod` and a new extended attribute preserve. Returns
// 0 if the file system has no birth times, since inode numbers are reused.
uint64_t compute_inode_checksum(const FileOrigin& file);

// `last_sequence` is that of the closed write-ahead log.
Status write_stop_marker(FileSystem& file_system, const std::string& directory,
                         WalSequence last_sequence);
bool has_valid_stop_marker(FileSystem& file_system, const std::string& directory,
                           WalSequence last_sequence);
// Fails unless the marker has its checksum, or is empty, as after an interrupted stop.
Status verify_stop_marker(FileSystem& file_system, const std::string& directory);
// Call it before the write-ahead log gets another record.
Status remove_stop_marker(FileSystem& file_system, const std::string& directory);

}  // namespace cidrel
