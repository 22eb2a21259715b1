#pragma once

#include <memory>
#include <string>

#include "bench/options.h"

namespace cidrel::bench {

// A local cluster in a new directory. The destructor stops it and deletes the directory.
class ScratchCluster {
 public:
  static Result<std::unique_ptr<ScratchCluster>> start(const BenchOptions& options);
  ScratchCluster(std::string directory, bool keeps_data)
      : directory_(std::move(directory)), keeps_data_(keeps_data) {}
  ScratchCluster(const ScratchCluster&) = delete;
  ~ScratchCluster();

  std::string get_config_path() const { return directory_ + "/cluster.toml"; }
  // Prints the end of each node's log on standard error.
  void print_log_tails() const;

 private:
  // Restarts the cluster with a loopback address of its own for each of the first proxies.
  Status separate_proxies(size_t proxy_count) const;

  std::string directory_;
  bool keeps_data_;
};

}  // namespace cidrel::bench
