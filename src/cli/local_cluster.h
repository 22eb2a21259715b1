#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/types.h"
#include "config/config.h"

// A cluster of background processes on loopback, each running this executable. Its directory
// holds cluster.toml, secrets/, data/<replica>/, logs/<node>.log and run/<node>.pid.

namespace cidrel {

// An unset field takes its default in a new directory, and its earlier value in an existing one.
struct LocalClusterOptions {
  std::string directory;
  std::optional<uint64_t> replica_count;
  std::optional<uint64_t> proxy_count;
  std::optional<uint64_t> base_port;
  std::optional<std::string> durability;
  bool enable_faults = false;
  std::vector<std::string> settings;  // "KEY=VALUE".
};

// Creates the cluster on first use, starts the nodes that are down, and returns once every proxy
// serves. Data directories are formatted only at creation.
Result<Config> start_local_cluster(const LocalClusterOptions& options);
// Returns once the node's process runs. Succeeds if it ran already.
Status start_local_node(const std::string& directory, const std::string& name);
// Adds a replica to the file, makes it a learner and starts it. Returns its name.
Result<std::string> add_local_replica(const std::string& directory);
// Sends SIGTERM, and returns once the process has ended.
Status stop_local_node(const std::string& directory, const std::string& name);
// Returns once every process has ended, paused ones too.
Status stop_local_cluster(const std::string& directory);

}  // namespace cidrel
