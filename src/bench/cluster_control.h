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

  // Injects the faults that last for the whole run.
  Status inject_standing_faults(const BenchOptions& options);
  // Selects the nodes for a fault or repair of schedule.h, and returns the function that applies
  // it.
  Result<std::function<Status()>> prepare_action(std::string_view action);
  // Ends the injected network and clock faults, and resumes the paused replicas.
  Status clear_faults();

 private:
  Status run_fault_command(std::vector<std::string> arguments);
  Status inject_network_faults(const BenchOptions& options);
  // Sets `statuses` to the answers that named the leader.
  Result<size_t> wait_for_leader(std::vector<nlohmann::json>& statuses) const;
  // As many as the cluster tolerates to lose.
  std::vector<size_t> list_minority_of_followers(size_t leader) const;
  // Cuts `leader` off from the other nodes, except for its zone's proxies if `keeps_zone_proxies`.
  Status partition_leader(size_t leader, bool keeps_zone_proxies);
  Status signal_replica(size_t replica, const std::vector<nlohmann::json>& statuses, int signal);
  // The configuration file is that of `cidrel cluster start`.
  Status restart_replicas();
  Status resume_replicas();
  Result<size_t> find_leader(const std::vector<nlohmann::json>& statuses) const;
  Result<pid_t> get_local_pid(size_t replica, const std::vector<nlohmann::json>& statuses) const;

  Config config_;
  std::unique_ptr<AdminClient> admin_;
  bool has_injected_faults_ = false;
  std::vector<pid_t> paused_pids_;
  std::vector<std::string> stopped_replicas_;
};

}  // namespace cidrel::bench
