#pragma once

#include "config/config.h"
#include "replica/replica_node.h"

namespace cidrel {

inline ReplicaNodeOptions extract_replica_options(const Config& config) {
  return {config.durability, config.protocol, config.wal,
          config.storage,    DedupOptions(),  config.history};
}

inline DirectoryIdentity make_directory_identity(const Config& config, ReplicaIndex index) {
  return {config.cluster_id, index, static_cast<uint32_t>(config.replicas.size())};
}

}  // namespace cidrel
