#pragma once

#include "config/config.h"

namespace cidrel {

// Rejects settings that parse, but with which no host could start the nodes.
Status check_shared_settings(const Config& config);

}  // namespace cidrel
