#include "bench/scratch_cluster.h"

#include <filesystem>

#include "bench/process.h"
#include "config/config.h"
#include "os/text_file.h"

namespace cidrel::bench {

Result<std::unique_ptr<ScratchCluster>> ScratchCluster::start(const BenchOptions& options) {
  std::string directory = options.data_directory + "/cidrel-bench-XXXXXX";
  if (!::mkdtemp(directory.data())) {
    return make_system_error(errno, "cannot create a directory in {}", options.data_directory);
  }
  auto cluster = std::make_unique<ScratchCluster>(directory, options.keeps_data);
  std::vector<std::string> arguments = {"cluster",
                                        "start",
                                        "--dir=" + directory,
                                        fmt::format("--replicas={}", options.replica_count),
                                        fmt::format("--proxies={}", options.proxy_count),
                                        fmt::format("--base-port={}", options.base_port),
                                        "--durability=" + options.durability};
  if (!options.faults.empty() || !options.schedule.empty() || options.zone_round_trip_us > 0) {
    arguments.emplace_back("--enable-faults");
  }
  for (const std::string& setting : options.settings) arguments.push_back("--set=" + setting);
  CIDREL_RETURN_IF_ERROR(run_subcommand(arguments));
  CIDREL_RETURN_IF_ERROR(cluster->separate_proxies(options.dedicated_proxy_count));
  return cluster;
}

// A proxy whose host no other node has takes a core of its own, as it would on its own machine.
Status ScratchCluster::separate_proxies(size_t proxy_count) const {
  if (proxy_count == 0) return {};
  CIDREL_ASSIGN_OR_RETURN(Config config, load_config(get_config_path()));
  for (size_t index = 0; index < proxy_count; ++index) {
    std::string& address = config.proxies[index].address;
    address = fmt::format("127.0.0.{}{}", index + 2, address.substr(address.rfind(':')));
  }
  CIDREL_RETURN_IF_ERROR(write_text_file(config.path, format_config(config), 0644));
  CIDREL_RETURN_IF_ERROR(run_subcommand({"cluster", "stop", "--dir=" + directory_}));
  return run_subcommand({"cluster", "start", "--dir=" + directory_});
}

ScratchCluster::~ScratchCluster() {
  std::error_code error;
  const bool is_stopped = !std::filesystem::exists(get_config_path(), error) ||
                          run_subcommand({"cluster", "stop", "--dir=" + directory_});
  if (keeps_data_ || !is_stopped) {
    fmt::print(stderr, "the cluster's directory remains at {}\n", directory_);
  } else {
    std::filesystem::remove_all(directory_, error);
  }
}

void ScratchCluster::print_log_tails() const {
  constexpr size_t kTailBytes = 600;
  std::error_code error;
  for (const auto& file : std::filesystem::directory_iterator(directory_ + "/logs", error)) {
    const Result<std::string> text = read_text_file(file.path());
    if (!text) continue;
    const size_t start =
        text->size() > kTailBytes ? text->rfind('\n', text->size() - kTailBytes) + 1 : 0;
    fmt::print(stderr, "--- {}\n{}", file.path().filename().string(), text->substr(start));
  }
}

}  // namespace cidrel::bench
