// Runs a range of seeds in worker processes, so that an abort or a hang fails only its own seed.

#include <malloc.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <cstring>
#include <ctime>
#include <span>

#include "base/assert.h"
#include "base/coverage.h"
#include "simulation/probe_exemptions.h"
#include "simulation/seed_run.h"

namespace cidrel::simulation {
namespace {

struct Arguments {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  uint64_t seed_step = 1;
  std::optional<uint64_t> config_seed;
  uint64_t job_count = 1;
  uint64_t max_failure_count = 10;
  unsigned timeout_seconds = 120;
  int trace_level = 0;
  bool prints_probes = false;
  bool requires_coverage = false;
};

struct SeedRecord {
  pid_t worker;  // While the seed runs.
  bool has_passed;
  uint64_t committed_count;
  uint64_t view_change_count;
  uint64_t fault_count;
  uint64_t event_count;
  uint64_t simulated_ms;
  uint64_t cpu_ms;
};

template <typename T>
std::span<T> allocate_shared(size_t count) {
  void* memory =
      mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CIDREL_ASSERT(memory != MAP_FAILED, "cannot map {} elements", count);
  return {static_cast<T*>(memory), count};
}

class SeedRunner {
 public:
  explicit SeedRunner(const Arguments& arguments) : arguments_(arguments) {}

  // Returns whether everything passed.
  bool run_all() {
    for (uint64_t job = 0; job < arguments_.job_count; ++job) start_worker();
    int status = 0;
    for (pid_t worker = 0; (worker = wait(&status)) > 0;) {
      if (status == 0) continue;
      const auto record = std::ranges::find(records_, worker, &SeedRecord::worker);
      report_failure(record - records_.begin(),
                     fmt::format("the process ended with wait status {:#x}", status));
      if (record != records_.end()) record->worker = 0;
      start_worker();
    }
    const bool has_median = report_statistics();
    const bool has_probes = report_probes();
    return failure_count_ == 0 && (!arguments_.requires_coverage || (has_median && has_probes));
  }

 private:
  void start_worker() {
    std::fflush(stdout);
    const pid_t worker = fork();
    CIDREL_ASSERT(worker >= 0, "fork failed with errno {}", errno);
    if (worker > 0) return;
    for (uint64_t index = 0; failure_count_ < arguments_.max_failure_count &&
                             (index = next_index_++) < records_.size();) {
      run_one(index);
    }
    std::exit(0);
  }

  void run_one(uint64_t index) {
    records_[index].worker = getpid();
    // CPU time, since a busy host must not fail a seed. SIGPROF ends the process.
    const itimerval timeout{.it_value = {.tv_sec = arguments_.timeout_seconds}};
    setitimer(ITIMER_PROF, &timeout, nullptr);
    alarm(10 * arguments_.timeout_seconds);  // For a seed that blocks without using the CPU.
    const auto counts_before = get_probe_hit_counts();
    const std::clock_t start_clock = std::clock();
    const SeedResult result =
        run_seed(arguments_.first_seed + index * arguments_.seed_step,
                 static_cast<TraceLevel>(arguments_.trace_level), arguments_.config_seed);
    size_t probe_index = 0;
    for (const auto& [name, count] : get_probe_hit_counts()) {
      probe_seed_counts_[probe_index++] += count > counts_before.at(name);
    }
    records_[index] = {0,
                       !result.violation,
                       result.committed_count,
                       result.view_change_count,
                       result.fault_count,
                       result.event_count,
                       static_cast<uint64_t>(result.simulated_time / 1ms),
                       static_cast<uint64_t>((std::clock() - start_clock) * 1000 / CLOCKS_PER_SEC)};
    if (result.violation) report_failure(index, *result.violation);
  }

  void report_failure(uint64_t index, std::string_view cause) {
    ++failure_count_;
    fmt::print("seed {} FAILED: {}\n", arguments_.first_seed + index * arguments_.seed_step, cause);
    std::fflush(stdout);
  }

  // Returns whether the median seed commits 1,000 commands across a view change.
  bool report_statistics() const {
    std::vector<SeedRecord> passed;
    std::ranges::copy_if(records_, std::back_inserter(passed), &SeedRecord::has_passed);
    fmt::print("{} seeds passed, {} failed\n", passed.size(), failure_count_.load());
    if (passed.empty()) return false;
    const auto get_median = [&](uint64_t SeedRecord::* field) {
      const auto middle = passed.begin() + std::ssize(passed) / 2;
      std::ranges::nth_element(passed, middle, {}, field);
      return *middle.*field;
    };
    const size_t substantial_count = std::ranges::count_if(passed, [](const SeedRecord& record) {
      return record.committed_count >= 1000 && record.view_change_count > 0;
    });
    fmt::print("medians: {} commands, {} view changes, {} faults, {} events, {} ms simulated\n",
               get_median(&SeedRecord::committed_count), get_median(&SeedRecord::view_change_count),
               get_median(&SeedRecord::fault_count), get_median(&SeedRecord::event_count),
               get_median(&SeedRecord::simulated_ms));
    fmt::print("{} seeds committed 1,000 commands across a view change\n", substantial_count);
    const auto slowest = std::ranges::max_element(records_, {}, &SeedRecord::cpu_ms);
    uint64_t total_cpu_ms = 0;
    for (const SeedRecord& record : passed) total_cpu_ms += record.cpu_ms;
    fmt::print("CPU time of a seed: median {} ms, mean {} ms\n", get_median(&SeedRecord::cpu_ms),
               total_cpu_ms / passed.size());
    fmt::print("the slowest seed, {}, took {} ms of CPU time\n",
               arguments_.first_seed + (slowest - records_.begin()) * arguments_.seed_step,
               slowest->cpu_ms);
    return 2 * substantial_count > passed.size();
  }

  // Returns whether every probe without an exemption has fired.
  bool report_probes() const {
    bool is_complete = true;
    size_t probe_index = 0;
    for (const auto& [name, count] : get_probe_hit_counts()) {
      const uint64_t seed_count = probe_seed_counts_[probe_index++];
      const bool is_missing = seed_count == 0 && !is_probe_exempt(name, arguments_.seed_count);
      is_complete &= !is_missing;
      if (arguments_.prints_probes || (is_missing && arguments_.requires_coverage)) {
        fmt::print("{:>8} seeds reached {}{}\n", seed_count, name, is_missing ? "  MISSING" : "");
      }
    }
    return is_complete;
  }

  const Arguments& arguments_;
  std::span<SeedRecord> records_ = allocate_shared<SeedRecord>(arguments_.seed_count);
  std::span<std::atomic<uint64_t>> probe_seed_counts_ =
      allocate_shared<std::atomic<uint64_t>>(get_probe_hit_counts().size());
  std::atomic<uint64_t>& next_index_ = allocate_shared<std::atomic<uint64_t>>(1)[0];
  std::atomic<uint64_t>& failure_count_ = allocate_shared<std::atomic<uint64_t>>(1)[0];
};

}  // namespace
}  // namespace cidrel::simulation

int main(int argument_count, char** argument_values) {
  cidrel::simulation::Arguments arguments;
  CLI::App app("Runs the deterministic simulator.");
  app.add_option("--seed", arguments.first_seed, "The first seed");
  app.add_option("--count", arguments.seed_count, "The number of seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--config-seed", arguments.config_seed,
                 "Give every seed the configuration of this one");
  app.add_option("--step", arguments.seed_step, "Between seeds. Multiples of 5 change the members");
  app.add_option("--jobs", arguments.job_count, "Worker processes")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", arguments.max_failure_count, "Stop after this many failures")
      ->check(CLI::PositiveNumber);
  app.add_option("--timeout", arguments.timeout_seconds, "Seconds of CPU time for one seed");
  app.add_option("--trace", arguments.trace_level,
                 "1: faults and states; 2: also messages and replies; 3: also heartbeats")
      ->check(CLI::Range(0, 3));
  app.add_flag("--probes", arguments.prints_probes, "Print how many seeds reached each probe");
  app.add_flag("--require-coverage", arguments.requires_coverage,
               "Fail if a probe never fires, or unless most seeds commit 1,000 commands across a "
               "view change");
  CLI11_PARSE(app, argument_count, argument_values);
  // Each seed reuses the previous one's memory instead of faulting it in again.
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  return cidrel::simulation::SeedRunner(arguments).run_all() ? 0 : 1;
}
