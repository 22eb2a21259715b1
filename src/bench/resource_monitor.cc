#include "bench/resource_monitor.h"

#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "base/metrics.h"
#include "clock/software_clock.h"

namespace cidrel::bench {
namespace {

// A node that misses a call is missing from the results.
constexpr Duration kTimeout = 3s;

uint64_t measure_directory(const std::string& directory) {
  constexpr uint64_t kBlockBytes = 512;
  uint64_t size = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator file(directory, error), end;
       !error && file != end; file.increment(error)) {
    struct stat status{};
    if (::lstat(file->path().c_str(), &status) == 0) size += status.st_blocks * kBlockBytes;
  }
  return size;
}

// Returns the time for which the hypervisor has kept this machine's cores waiting.
double read_steal_seconds() {
  std::ifstream file("/proc/stat");
  std::string label;
  std::array<double, 8> ticks{};
  file >> label;
  for (double& value : ticks) file >> value;
  return ticks.back() / static_cast<double>(::sysconf(_SC_CLK_TCK));
}

uint64_t get_counter(const nlohmann::json& status, const char* name) {
  return status.is_null() ? 0 : status.value(name, uint64_t{0});
}

double compute_share(uint64_t part, uint64_t total) {
  return total == 0 ? 0 : static_cast<double>(part) / static_cast<double>(total);
}

// Keeps the largest increase that any node has in each counter of blocked or throttled time.
void merge_blocked_time(const std::string& node_name, const nlohmann::json& initial_metrics,
                        const nlohmann::json& metrics, Json& maxima) {
  for (const auto& [key, value] : metrics.items()) {
    const std::string_view name = std::string_view(key).substr(0, key.find('{'));
    if (!name.ends_with("_blocked_seconds_total") && !name.ends_with("_throttled_seconds_total"))
      continue;
    const double seconds =
        value.get<double>() - (initial_metrics.is_null() ? 0 : initial_metrics.value(key, 0.0));
    if (seconds > (maxima.contains(key) ? maxima[key]["seconds"].get<double>() : 0))
      maxima[key] = {{"seconds", seconds}, {"node", node_name}};
  }
}

}  // namespace

void ResourceMonitor::add_process(const std::string& name, pid_t pid,
                                  const std::string& data_directory) {
  groups_[name].pids.push_back(pid);
  groups_[name].data_directory = data_directory;
}

void ResourceMonitor::begin_measurement() {
  if (control_) {
    initial_statuses_ = control_->call_nodes("status", kTimeout);
    initial_metrics_ = control_->call_nodes("metrics", kTimeout);
    const std::vector<NodeConfig> nodes = control_->get_config().list_nodes();
    for (size_t index = 0; index < nodes.size(); ++index) {
      const auto pid = static_cast<pid_t>(get_counter(initial_statuses_[index], "pid"));
      if (pid > 0 && ClusterControl::is_local(nodes[index])) {
        add_process(nodes[index].name, pid, nodes[index].data_directory);
      }
    }
  }
  initial_metrics_time_ = read_monotonic_time();
  initial_steal_seconds_ = read_steal_seconds();
}

void ResourceMonitor::take_sample() {
  for (auto& [name, group] : groups_) {
    Sample sample{.seconds = convert_to_seconds(read_monotonic_time() - start_time_)};
    for (const pid_t pid : group.pids) {
      const ProcessUsage usage = read_process_usage(pid).value_or(ProcessUsage{});
      sample.usage.cpu_seconds += usage.cpu_seconds;
      sample.usage.resident_bytes += usage.resident_bytes;
    }
    const bool has_process_ended =
        sample.usage.resident_bytes == 0 ||
        (!group.samples.empty() &&
         sample.usage.cpu_seconds < group.samples.back().usage.cpu_seconds);
    if (has_process_ended) continue;
    if (!group.data_directory.empty()) sample.disk_bytes = measure_directory(group.data_directory);
    group.samples.push_back(sample);
  }
}

Json ResourceMonitor::finish_measurement() {
  const double seconds = convert_to_seconds(read_monotonic_time() - initial_metrics_time_);
  Json result = {{"steal_cores", (read_steal_seconds() - initial_steal_seconds_) / seconds},
                 {"processes", Json::object()}};
  for (const auto& [name, group] : groups_) {
    if (group.samples.size() < 2) continue;
    const Sample& first = group.samples.front();
    const Sample& last = group.samples.back();
    Json& process = result["processes"][name];
    process["cpu_cores"] =
        (last.usage.cpu_seconds - first.usage.cpu_seconds) / (last.seconds - first.seconds);
    for (const Sample& sample : group.samples) {
      process["seconds"].push_back(std::round(sample.seconds * 10) / 10);
      process["resident_bytes"].push_back(sample.usage.resident_bytes);
      if (!group.data_directory.empty()) process["disk_bytes"].push_back(sample.disk_bytes);
    }
  }
  if (!initial_statuses_.empty()) add_node_results(result, seconds);
  return result;
}

void ResourceMonitor::add_node_results(Json& result, double seconds) const {
  const std::vector<NodeConfig> nodes = control_->get_config().list_nodes();
  const std::vector<nlohmann::json> statuses = control_->call_nodes("status", kTimeout);
  const std::vector<nlohmann::json> metrics = control_->call_nodes("metrics", kTimeout);
  uint64_t fast_count = 0;
  uint64_t slow_count = 0;
  uint64_t batch_count = 0;
  uint64_t late_batch_count = 0;
  uint64_t view_change_count = 0;
  uint64_t cross_zone_bytes = 0;
  Json blocked_time = Json::object();
  for (size_t index = 0; index < nodes.size(); ++index) {
    const nlohmann::json& initial = initial_statuses_[index];
    const nlohmann::json& status = statuses[index];
    const bool has_restarted = get_counter(initial, "pid") != get_counter(status, "pid");
    const auto get_increase = [&](const nlohmann::json& before, const nlohmann::json& after,
                                  const char* name) {
      const uint64_t value = get_counter(after, name);
      return value - std::min(value, has_restarted ? 0 : get_counter(before, name));
    };
    fast_count += get_increase(initial, status, "fast_commits");
    slow_count += get_increase(initial, status, "slow_commits");
    const auto get_metric_increase = [&](const char* name) {
      return get_increase(initial_metrics_[index], metrics[index], name);
    };
    const auto get_core_share = [&](const char* name) {
      return static_cast<double>(get_metric_increase(name)) / 1e6 / seconds;
    };
    const uint64_t node_batch_count = get_metric_increase("replica_batches_total");
    cross_zone_bytes += get_metric_increase("network_cross_zone_bytes_total");
    batch_count += node_batch_count;
    if (!status.is_null() && status.value("role", "") == "leader") {
      result["leader"] = {
          {"name", nodes[index].name},
          {"batch_rate", std::round(static_cast<double>(node_batch_count) / seconds)},
          // A polling thread shows a full core whatever its work.
          {"loop_cores", std::max(1 - get_core_share("loop_wait_microseconds_total"), 0.0)},
          {"datagram_cores", get_core_share("network_io_microseconds_total")},
          {"execution_cores", get_core_share("execution_busy_microseconds_total")}};
    }
    late_batch_count += get_metric_increase("replica_late_batches_total");
    // A view's number names its leader, so one view change can skip several numbers.
    view_change_count = std::max(view_change_count, get_increase(initial, status, "view_changes"));
    merge_blocked_time(nodes[index].name,
                       has_restarted ? nlohmann::json() : initial_metrics_[index], metrics[index],
                       blocked_time);
    result["nodes"][nodes[index].name] = {{"status", status}, {"metrics", metrics[index]}};
  }
  result["blocked_time"] = std::move(blocked_time);
  result["fast_commits"] = fast_count;
  result["slow_commits"] = slow_count;
  result["fast_path_share"] = compute_share(fast_count, fast_count + slow_count);
  result["late_batch_share"] = compute_share(late_batch_count, batch_count);
  result["view_changes"] = view_change_count;
  result["cross_zone_bytes_per_second"] =
      std::round(static_cast<double>(cross_zone_bytes) / seconds);
}

}  // namespace cidrel::bench
