#pragma once

#include <span>

#include "base/result.h"
#include "state/command.h"

namespace cidrel {

// Fails for a declaration that CommandTable could not parse, encode or decode as it is written.
Status check_declarations(std::span<const CommandSpec> commands);

}  // namespace cidrel
