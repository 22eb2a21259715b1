#include "cli/local_nodes.h"

#include <csignal>
#include <filesystem>
#include <fstream>

#include "clock/software_clock.h"

namespace cidrel {
namespace {

namespace fs = std::filesystem;

constexpr Duration kShutdownTimeout = 20s;
constexpr Duration kKillTimeout = 60s;
constexpr uint64_t kMaxLogExcerptBytes = 4096;

std::string get_pid_path(const std::string& directory, const std::string& name) {
  return fs::path(get_run_directory(directory)) / (name + ".pid");
}

uint64_t get_log_size(const fs::path& path) {
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  return error ? 0 : size;
}

std::string read_log_excerpt(const fs::path& path, uint64_t offset) {
  const uint64_t size = get_log_size(path);
  std::ifstream log(path);
  log.seekg(
      static_cast<std::streamoff>(std::max(offset, size - std::min(size, kMaxLogExcerptBytes))));
  return {std::istreambuf_iterator<char>(log), {}};
}

}  // namespace

std::string get_run_directory(const std::string& directory) { return fs::path(directory) / "run"; }

std::optional<BackgroundProcess> find_node_process(const std::string& directory,
                                                   const std::string& name) {
  return BackgroundProcess::find(get_pid_path(directory, name));
}

Status NodeLauncher::ensure_running(const NodeConfig& node) {
  const std::string directory = config_.get_directory();
  if (find_node_process(directory, node.name)) return {};
  const fs::path log_path = fs::path(directory) / "logs" / (node.name + ".log");
  const auto [entry, is_first_start] =
      log_offset_by_name_.emplace(node.name, get_log_size(log_path));
  if (!is_first_start) {
    return Error{fmt::format("{} exited; its log {} ends with:\n{}", node.name, log_path.string(),
                             read_log_excerpt(log_path, entry->second)),
                 ECHILD};
  }
  std::error_code ignored;  // spawn() reports a missing directory.
  fs::create_directories(log_path.parent_path(), ignored);
  fs::create_directories(get_run_directory(directory), ignored);
  Status status = BackgroundProcess::spawn(
      {node.is_replica() ? "replica" : "proxy", "--config", config_.path, "--name", node.name},
      get_pid_path(directory, node.name), log_path, node.is_replica());
  // A concurrent command may have started the node since the check above.
  return status || find_node_process(directory, node.name) ? Status() : status;
}

Status stop_node_processes(const std::string& directory, const std::vector<std::string>& names,
                           ShutdownMode mode) {
  std::map<std::string, BackgroundProcess> processes;
  for (const std::string& name : names) {
    if (auto process = find_node_process(directory, name)) {
      process->send_signal(SIGTERM);
      // A second signal ends the wait. It differs from the first so that the two do not merge.
      if (mode == ShutdownMode::kImmediate) process->send_signal(SIGINT);
      process->send_signal(SIGCONT);
      processes.emplace(name, std::move(*process));
    }
  }
  const MonotonicTime deadline = read_monotonic_time() + kShutdownTimeout;
  for (const auto& [name, process] : processes) {
    if (process.wait_for_exit(deadline - read_monotonic_time())) continue;
    fmt::print(stderr, "warning: killing {}, which still ran {} s after SIGTERM\n", name,
               kShutdownTimeout / 1s);
    process.send_signal(SIGKILL);
  }
  for (const auto& [name, process] : processes) {
    if (!process.wait_for_exit(kKillTimeout)) {
      return make_error("{} (PID {}) still runs after SIGKILL", name, process.get_pid());
    }
  }
  return {};
}

}  // namespace cidrel
