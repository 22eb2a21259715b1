#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "os/descriptor.h"

// Names in the abstract socket namespace, through which the Cidrel processes of a host divide its
// cores. A name needs no file or permission, and ends with its process.

namespace cidrel {

// Returns the socket that holds `name`, or a closed descriptor if another socket holds it.
Descriptor bind_local_name(std::string_view name);

// Returns `cores` without each core for which the name "`kind`/core" is held.
std::vector<int> remove_named_cores(std::string_view kind, std::vector<int> cores);

// Returns the rest of each held name that begins with `prefix`. It reads a file with a line for
// each Unix socket of the host.
std::vector<std::string> list_local_names(std::string_view prefix);

}  // namespace cidrel
