#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bench/options.h"
#include "bench/stage_breakdown.h"
#include "node/admin_client.h"

namespace cidrel::bench {

// Administrative access to the nodes of a configuration file. The const methods are thread-safe.
class ClusterControl {
 public:
  static Result<std::unique_ptr<ClusterControl>> create(const std::string& config_path);

  const Config& get_config() const { return config_; }
  uint64_t get_dedup_retention_commands() const;
  // Calls `method` on every node, in the order of Config::list_nodes(). No answer yields null.
  std::vector<nlohmann::json> call_nodes(std::string_view method,
                                         std::optional<Duration> timeout = {}) const;
  // True if `node` runs on this machine, so that its process ID and directory are meaningful.
  static bool is_local(const NodeConfig& node);

  // A proxy that does not answer one of these two calls contributes no traces.
  void start_tracing(const StageBreakdown& stages) const;
  void finish_tracing(const Endpoints& endpoints, StageBreakdown& stages) const;

  // Kills as many followers as the cluster tolerates.
  Status kill_followers();
  // Starts them again. The configuration file is that of `cidrel cluster start`.
  Status restart_followers();
  // Injects the faults that last for the whole run.
  Status inject_standing_faults(const BenchOptions& options);
  // Returns the action that carries out a fault of the present leader.
  Result<std::function<Status()>> prepare_leader_fault(const std::string& fault);
  // Ends the injected network and clock faults, and resumes a paused leader.
  Status clear_faults();

 private:
  Status run_fault_command(std::vector<std::string> arguments);
  Status inject_network_faults(const BenchOptions& options);
  // Sets `statuses` to the answers that named the leader.
  Result<size_t> wait_for_leader(std::vector<nlohmann::json>& statuses) const;
  Result<std::vector<size_t>> list_minority_of_followers(
      std::vector<nlohmann::json>& statuses) const;
  Result<size_t> find_leader(const std::vector<nlohmann::json>& statuses) const;
  Result<pid_t> get_local_pid(size_t replica, const std::vector<nlohmann::json>& statuses) const;

  Config config_;
  std::unique_ptr<AdminClient> admin_;
  bool has_injected_faults_ = false;
  pid_t paused_pid_ = 0;
  std::vector<std::string> killed_followers_;
};

std::vector<std::string> list_fault_names();
bool is_leader_fault(std::string_view fault);

}  // namespace cidrel::bench
