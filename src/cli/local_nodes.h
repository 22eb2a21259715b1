#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "cli/background_process.h"
#include "config/config.h"

// The processes of a local cluster: their files, their start and their end.

namespace cidrel {

std::string get_run_directory(const std::string& directory);
std::optional<BackgroundProcess> find_node_process(const std::string& directory,
                                                   const std::string& name);

// Starts nodes, and reports those that exit.
class NodeLauncher {
 public:
  // `config` must outlive the launcher.
  explicit NodeLauncher(const Config& config) : config_(config) {}

  // Starts `node` if it is down. If this launcher has started it before, fails with ECHILD and its
  // output.
  Status ensure_running(const NodeConfig& node);

 private:
  const Config& config_;
  std::map<std::string, uint64_t> log_offset_by_name_;  // Where each started node's output begins.
};

enum class ShutdownMode : uint8_t {
  kGraceful,   // A proxy drains, and a leader hands over.
  kImmediate,  // A replica only closes its log.
};

// Resumes and terminates the named nodes, kills those that outlast a timeout, and waits for all.
Status stop_node_processes(const std::string& directory, const std::vector<std::string>& names,
                           ShutdownMode mode);

}  // namespace cidrel
