#pragma once

#include <string>

#include "disk/file_system.h"

namespace cidrel {

// FileSystem::get_file_origin() of the real file system.
Result<FileOrigin> read_posix_file_origin(const std::string& path);

}  // namespace cidrel
