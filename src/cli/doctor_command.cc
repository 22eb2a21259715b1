#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/timex.h>
#include <sys/vfs.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "cli/command.h"
#include "cli/host_probes.h"
#include "cli/membership_client.h"
#include "cli/text_table.h"
#include "config/config.h"
#include "os/threads.h"

namespace cidrel {
namespace {

struct DoctorArguments {
  std::optional<std::string> config_path;
  std::optional<std::string> directory;
  std::optional<std::string> node_name;
};

// Findings, and the changes that they call for.
class Report {
 public:
  void add_finding(std::string subject, std::string value, bool needs_change = false,
                   const std::string& advice = {}) {
    if (needs_change) advice_ += fmt::format("- {}: {}\n", subject, advice);
    findings_.push_back({needs_change ? "warn" : "ok", std::move(subject), std::move(value)});
  }
  std::string format_text() const {
    return format_text_table(findings_) +
           (advice_.empty() ? "\nNothing to change.\n" : "\nTo change:\n" + advice_);
  }

 private:
  TextTable findings_;
  std::string advice_;
};

// Returns the first line of a file in /proc or /sys, or "".
std::string read_kernel_setting(const std::string& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

void check_sysctl(Report& report, const std::string& name, uint64_t minimum) {
  std::string path = name;
  std::ranges::replace(path, '.', '/');
  const std::string value = read_kernel_setting("/proc/sys/" + path);
  report.add_finding(name, value, std::strtoull(value.c_str(), nullptr, 10) < minimum,
                     fmt::format("bursts overflow it; run `sysctl -w {}={}`", name, minimum));
}

void check_limits(Report& report) {
  const size_t core_count = count_available_cores();
  report.add_finding("cores", fmt::to_string(core_count), core_count < 4,
                     "with fewer than 4, background work delays commits");
  rlimit open_files{};
  getrlimit(RLIMIT_NOFILE, &open_files);
  report.add_finding("open files", fmt::to_string(open_files.rlim_max), open_files.rlim_max < 65536,
                     "each client takes one; raise the hard limit (the systemd units do)");
  check_sysctl(report, "net.core.rmem_max", 16 << 20);
  check_sysctl(report, "net.core.wmem_max", 16 << 20);
  check_sysctl(report, "net.core.somaxconn", 4096);
  const std::string huge_pages = read_kernel_setting("/sys/kernel/mm/transparent_hugepage/enabled");
  report.add_finding("huge pages", huge_pages, huge_pages.find("[never]") != std::string::npos,
                     "write madvise to /sys/kernel/mm/transparent_hugepage/enabled");
}

void check_clock(Report& report) {
  const Duration read_time = measure_clock_read_time();
  report.add_finding(
      "clock source",
      fmt::format(
          "{}, {} ns a reading",
          read_kernel_setting("/sys/devices/system/clocksource/clocksource0/current_clocksource"),
          read_time.count()),
      read_time > 200ns, "each reading is a system call; select the tsc clock source");
  timex state{};
  report.add_finding("time service", adjtimex(&state) == TIME_ERROR
                                         ? "none; only logs and WITHTIME depend on it"
                                         : "synchronized");
}

// Returns the median flush time.
Result<Duration> check_disk(Report& report, const std::string& data_directory) {
  // The data directory need not exist yet; its file system is that of its nearest ancestor.
  std::filesystem::path directory = std::filesystem::current_path() / data_directory;
  struct statfs attributes{};
  while (statfs(directory.c_str(), &attributes) != 0) {
    if (errno != ENOENT) return make_system_error(errno, "cannot examine {}", directory.string());
    directory = directory.parent_path();
  }
  report.add_finding("disk",
                     fmt::format("{}, {} GiB free", directory.string(),
                                 attributes.f_bavail * attributes.f_bsize >> 30),
                     attributes.f_type == TMPFS_MAGIC,
                     "a tmpfs loses everything at a reboot; put data_dir on a disk");
  CIDREL_ASSIGN_OR_RETURN(const Histogram flushes, measure_flush_time(directory));
  const Duration median = flushes.get_quantile(0.5);
  report.add_finding(
      "flush", fmt::format("p50 {} us, p99 {} us", median / 1us, flushes.get_quantile(0.99) / 1us),
      median > 1ms,
      "every commit waits for one; provision more IOPS, or use durability = \"memory\". A local "
      "SSD is faster, but clouds erase it when the machine stops");
  return median;
}

// Returns the round trip to the nearest majority of the voters, if one is reachable. Before the
// cluster runs, or without its key, all replicas of the file count as voters.
std::optional<Duration> check_routes(Report& report, const Config& config) {
  if (config.replicas.empty()) return std::nullopt;
  const Result<Config> loaded = load_voter_config(config.path);
  const Config& voter_config = loaded ? *loaded : config;
  std::vector<NodeConfig> replicas = config.replicas;
  for (const NodeConfig& voter : voter_config.replicas) {
    if (!config.find_replica_index(voter.name)) replicas.push_back(voter);
  }
  std::vector<Duration> round_trips;
  for (const NodeConfig& replica : replicas) {
    const Result<RouteMeasurement> route = measure_route(replica.address);
    if (!route) {
      report.add_finding(replica.name, route.get_error().message, true,
                         fmt::format("allow TCP and UDP to {}", replica.address));
      continue;
    }
    if (voter_config.find_replica_index(replica.name)) round_trips.push_back(route->round_trip);
    report.add_finding(
        replica.name,
        fmt::format("round trip {} us, MTU allows datagrams of {} bytes", route->round_trip / 1us,
                    route->max_datagram_bytes),
        route->max_datagram_bytes < config.network.datagram_bytes,
        fmt::format("nodes will send smaller datagrams; set network.datagram_bytes to {}",
                    route->max_datagram_bytes));
  }
  std::ranges::sort(round_trips);
  const size_t index = voter_config.replicas.size() / 2;
  return index < round_trips.size() ? std::optional(round_trips[index]) : std::nullopt;
}

void check_archive(Report& report, const Config& config) {
  const bool has_archive = config.history.archive.is_enabled();
  report.add_finding("archive", has_archive ? "configured" : "none", !has_archive,
                     "the replicas' disks hold the only copies of the log, and clouds erase a "
                     "local SSD when its machine stops; set log.archive_s3_url or log.archive_dir");
}

Status examine_host(const DoctorArguments& arguments) {
  Config config;
  if (arguments.config_path) {
    CIDREL_ASSIGN_OR_RETURN(config, load_config(*arguments.config_path));
  }
  std::string directory = ".";
  if (arguments.node_name) {
    if (!arguments.config_path) return make_error("--name needs --config");
    CIDREL_ASSIGN_OR_RETURN(const NodeConfig node, config.find_node(*arguments.node_name));
    directory = node.data_directory;
  }
  directory = arguments.directory.value_or(directory);

  Report report;
  Duration flush_time{};
  if (!directory.empty()) {
    CIDREL_ASSIGN_OR_RETURN(flush_time, check_disk(report, directory));
  }
  const std::optional<Duration> round_trip = check_routes(report, config);
  if (arguments.config_path) check_archive(report, config);
  check_clock(report);
  check_limits(report);
  fmt::print("{}\n", report.format_text());

  if (arguments.config_path && !round_trip)
    return make_error("no majority of replicas is reachable");
  const bool waits_for_flush = config.durability == Durability::kDisk;
  const Duration floor = round_trip.value_or(0s) + (waits_for_flush ? flush_time : 0s);
  // Thread wake-ups and the client's own hop; see docs/performance.md for measured latencies.
  constexpr Duration kSoftwareTime = 200us;
  fmt::print("Expect a median commit latency of {} to {} us{}{}.\n", floor / 1us,
             (2 * floor + kSoftwareTime) / 1us,
             round_trip ? "" : ", plus a round trip between zones",
             waits_for_flush && directory.empty() ? ", plus a replica's flush" : "");
  return {};
}

}  // namespace

void register_doctor_command(CliCommand& root, const CliContext&) {
  CliCommand command =
      root.add_subcommand("doctor", "Measure this host, and say what to expect and to change");
  auto arguments = std::make_shared<DoctorArguments>();
  command.add_option("--config", &arguments->config_path,
                     "Also measure the routes to its replicas");
  command.add_option("--name", &arguments->node_name, "The node that will run on this host");
  command.add_option("--dir", &arguments->directory,
                     "Where to time flushes (default: the node's data_dir, or .)");
  command.set_action([arguments] { return examine_host(*arguments); });
}

}  // namespace cidrel
