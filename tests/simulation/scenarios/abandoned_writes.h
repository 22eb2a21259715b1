#pragma once

#include "simulation/replica_host.h"

namespace cidrel::simulation {

// Returns the concatenated files of the directory `abandoned`.
inline std::string read_abandoned_files(ReplicaHost& replica) {
  std::string text;
  for (const std::string& path : replica.get_disk().list_files()) {
    if (path.starts_with("/data/abandoned/")) text += replica.get_disk().get_content(path);
  }
  return text;
}

}  // namespace cidrel::simulation
