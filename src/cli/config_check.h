#pragma once

#include "config/config.h"

namespace cidrel {

// Rejects settings that parse, but with which no host could start the nodes.
Status check_shared_settings(const Config& config);

// Fails if the archive's settings, or the files that they name, would stop a replica on this host
// from starting. It does not contact the store.
Status check_archive_settings(const Config& config, const std::string& replica_name);

}  // namespace cidrel
