#pragma once

#include <string>

#include "disk/file_system.h"

// A history directory names its cluster in a file, and each segment written there repeats the name.
// Those of release 0.1.0 name none, and are accepted. The functions block.

namespace cidrel {

inline constexpr std::string_view kOwnerFileName = "cluster";

// Returns an empty string if the file is missing or unreadable.
std::string read_history_owner(FileSystem& file_system, const std::string& directory);
// Fails if `directory` names another cluster than `cluster_id`, or with EBADMSG if the file is
// damaged.
Status check_history_owner(FileSystem& file_system, const std::string& directory,
                           const std::string& cluster_id);
// Fails only for another cluster. Otherwise it records `cluster_id`, unless the disk is full.
Status claim_history_directory(FileSystem& file_system, const std::string& directory,
                               const std::string& cluster_id);

}  // namespace cidrel
