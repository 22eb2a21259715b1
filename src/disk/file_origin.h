#pragma once

#include <string>

#include "disk/file_system.h"

namespace cidrel {

// FileSystem::get_file_origin() of the real file system. Fails unless `path` is a regular file.
Result<FileOrigin> read_posix_file_origin(const std::string& path);
// FileSystem::get_mount_instance() of the real file system.
uint64_t read_posix_mount_instance(const std::string& path);

}  // namespace cidrel
