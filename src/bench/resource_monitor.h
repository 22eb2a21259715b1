#pragma once

#include <map>
#include <string>
#include <vector>

#include "bench/cluster_control.h"
#include "bench/statistics.h"
#include "os/resource_usage.h"

namespace cidrel::bench {

// Samples the CPU time, memory and disk space of local processes, and compares the nodes' counters
// before and after a measurement.
class ResourceMonitor {
 public:
  // `control` may be null. Samples are timed from `start_time`.
  ResourceMonitor(const ClusterControl* control, MonotonicTime start_time)
      : control_(control), start_time_(start_time) {}

  // Processes with the same `name` are reported as their sum.
  void add_process(const std::string& name, pid_t pid, const std::string& data_directory = {});

  // Finds the nodes' processes, and reads their counters.
  void begin_measurement();
  void take_sample();
  // Returns the fields of the result that describe the machine, the processes and the nodes.
  Json finish_measurement();

 private:
  struct Sample {
    double seconds = 0;
    ProcessUsage usage;
    uint64_t disk_bytes = 0;
  };
  struct ProcessGroup {
    std::vector<pid_t> pids;
    std::string data_directory;
    std::vector<Sample> samples;
  };

  void add_node_results(Json& result, double seconds) const;

  const ClusterControl* control_;
  MonotonicTime start_time_;
  MonotonicTime initial_metrics_time_;
  double initial_steal_seconds_ = 0;
  std::map<std::string, ProcessGroup> groups_;
  std::vector<nlohmann::json> initial_statuses_;
  std::vector<nlohmann::json> initial_metrics_;
};

}  // namespace cidrel::bench
