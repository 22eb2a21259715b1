#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "config/config.h"

namespace cidrel {

inline constexpr uint64_t kDefaultBasePort = 7400;
// Every port of a generated configuration lies in [base_port, base_port + kPortRangeSize).
inline constexpr uint64_t kPortRangeSize = 1000;
inline constexpr uint64_t kMaxProxiesPerHost = 300;

struct NodePlacement {
  std::string host;
  std::string zone;
};

struct ClusterLayout {
  std::string directory;  // Receives cluster.toml and secrets/.
  std::string data_root;  // The parent of the data directories.
  uint64_t base_port = kDefaultBasePort;
  std::vector<NodePlacement> replicas;
  std::vector<NodePlacement> proxies;
};

std::string get_config_path(const std::string& directory);

// Returns a valid configuration with a new cluster ID, and writes nothing. Relative to base_port,
// a host's Nth proxy has the client port N, the node port 300 + N and the metrics port 600 + N; its
// Nth replica has the node port 900 + N and the metrics port 910 + N.
Result<Config> generate_config(const ClusterLayout& layout,
                               const std::vector<std::string>& settings);

// Appends the next replica to the `config` of a local cluster. Replicas from the tenth on have the
// ports of the one ten before them, plus 20.
Result<Config> append_local_replica(Config config, uint64_t base_port);

// Returns `config` with each "KEY=VALUE" of `settings` applied, validated as a whole.
Result<Config> apply_settings(Config config, const std::vector<std::string>& settings);

Status save_config(const Config& config);

}  // namespace cidrel
