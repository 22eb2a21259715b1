// Drives one replica's storage, with real files and threads and without the protocol.
// An existing directory is reused, so a large state needs to be created only once.

#include <sched.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <filesystem>
#include <random>

#include "clock/software_clock.h"
#include "disk/posix_file_system.h"
#include "gated_runner_factory.h"
#include "ledger/ledger.h"
#include "net/core_reservation.h"
#include "net/interrupt_core_poller.h"
#include "net/thread_task_runner.h"
#include "node/heap_prefaulter.h"
#include "os/entropy.h"
#include "storage/offline_peers.h"
#include "storage/storage_engine.h"
#include "support/metric_table.h"
#include "wal/segmented_wal.h"

namespace cidrel {
namespace {

struct Settings {
  std::string directory;
  uint64_t account_count = 10'000'000;
  uint64_t hold_count = 0;
  uint32_t paced_seconds = 10;
  bool measures_costs = false;
  bool gates_background_work = false;
  StorageOptions storage;
};

double convert_to_microseconds(Duration duration) { return convert_to_seconds(duration) * 1e6; }

// Shows which background work a measurement has included.
void print_background_work(const StorageEngine& storage) {
  fmt::print("since the start:");
  for (const auto& [name, value] : collect_metric_table(storage)) {
    if (name == "checkpoints_total" || name == "state_files" ||
        name.find("_bytes_total") != std::string::npos) {
      fmt::print(" {} {:.0f}", name, value);
    }
  }
  fmt::print("\n");
}

void print_latencies(std::string_view label, const Histogram& histogram) {
  fmt::print("{}: p50 {:.1f} us, p99 {:.1f} us, p99.9 {:.1f} us, maximum {:.0f} us\n", label,
             convert_to_microseconds(histogram.get_quantile(0.5)),
             convert_to_microseconds(histogram.get_quantile(0.99)),
             convert_to_microseconds(histogram.get_quantile(0.999)),
             convert_to_microseconds(histogram.get_maximum()));
}

// Latencies by the phase of the gate at their end.
struct PhasedLatencies {
  void record_latency(MonotonicTime start_time, MonotonicTime end_time) {
    const GatePhase phase = get_gate_phase(end_time);
    if (phase == GatePhase::kOpen) active.record(end_time - start_time);
    if (phase == GatePhase::kClosed) suspended.record(end_time - start_time);
    overall.record(end_time - start_time);
  }
  void print_phases(std::string_view label) const {
    print_latencies(fmt::format("{}, background work active", label), active);
    print_latencies(fmt::format("{}, background work suspended", label), suspended);
    print_latencies(fmt::format("{}, overall", label), overall);
  }

  Histogram active;
  Histogram suspended;
  Histogram overall;
};

struct IgnoredReplay : WalReplayHandler {
  void handle_record(WalSequence /*sequence*/, ByteView /*record*/) override {}
  void handle_gap() override {}
};

class Workload {
 public:
  Workload(const CommandTable& commands, uint64_t account_count)
      : commands_(commands), account_count_(account_count) {}

  // Credits every account once, then opens holds.
  void add_setup_command(uint64_t number) {
    add_command(number < account_count_ ? "LEDGER.CREDIT" : "LEDGER.HOLD",
                {draw_id(), format_account(number % account_count_),
                 number < account_count_ ? "1000000000" : "5"});
  }

  // Writes of about 200 bytes, a fifth of them on one merchant's account.
  void add_payment(bool is_uniform) {
    const std::string account = draw_account(is_uniform);
    const std::string id = draw_id();
    const uint64_t choice = random_() % 100;
    if (choice < 20) {
      add_command("LEDGER.TRANSFER", {id, account, "merchant", "250", "MEMO", memo_});
    } else if (choice < 45 || (choice < 70 && open_holds_.size() < 10'000)) {
      add_command("LEDGER.HOLD", {id, account, "900", "MEMO", memo_});
      open_holds_.push_back(id);
    } else if (choice < 70) {
      add_command("LEDGER.CAPTURE", {id, open_holds_.front(), "800", "MEMO", memo_});
      open_holds_.pop_front();
    } else {
      add_command(choice < 85 ? "LEDGER.DEBIT" : "LEDGER.CREDIT",
                  {id, account, "1250", "MEMO", memo_});
    }
  }

  SharedBytes take_payload(Position known_position) {
    auto payload =
        std::make_shared<const Bytes>(builder_.finish({.known_position = known_position}));
    builder_.clear();
    return payload;
  }

 private:
  static std::string format_account(uint64_t number) { return fmt::format("acct{:08}", number); }
  std::string draw_id() {
    return fmt::format("{:016x}----{:016x}", static_cast<uint64_t>(random_()),
                       static_cast<uint64_t>(random_()));
  }
  // A log-uniform rank approximates Zipf with exponent 1.
  std::string draw_account(bool is_uniform) {
    if (is_uniform) return format_account(random_() % account_count_);
    const double fraction = std::uniform_real_distribution()(random_);
    return format_account(
        static_cast<uint64_t>(std::pow(static_cast<double>(account_count_), fraction)) - 1);
  }
  void add_command(std::string_view name, std::initializer_list<ByteView> words) {
    const CommandSpec& spec = *commands_.find_command(name);
    canonical_.clear();
    *commands_.encode_command(spec, words, canonical_);
    builder_.add_command(spec, canonical_);
  }

  const CommandTable& commands_;
  const uint64_t account_count_;
  const std::string memo_ = std::string(140, 'm');
  std::mt19937_64 random_{generate_random_integer()};
  std::deque<std::string> open_holds_;
  BatchBuilder builder_;
  Bytes canonical_;
};

class Benchmark {
 public:
  explicit Benchmark(const Settings& settings)
      : settings_(settings), workload_(commands_, settings.account_count) {}

  void open_storage() {
    const MonotonicTime start = read_monotonic_time();
    HistoryOptions history_options;
    history_options.retention_bytes = uint64_t{256} << 20;
    storage_ = *StorageEngine::open({.file_system = *file_system_,
                                     .runner_factory = select_runner_factory(),
                                     .peers = peers_,
                                     .state_machine = ledger_,
                                     .directory = settings_.directory,
                                     .cluster_id = "benchmark",
                                     .request_id_key = "0123456789abcdef",
                                     .boot_nonce = generate_random_integer()},
                                    settings_.storage, {}, history_options);
    const MonotonicTime opened = read_monotonic_time();
    index_ = storage_->get_checkpoint().point.index;
    if (auto payload = storage_->propose_control_payload()) {
      commit_payload(std::make_shared<const Bytes>(*std::move(payload)));
    }
    workload_.add_payment(true);
    commit_payload(take_payload());
    fmt::print("open at position {}: {:.2f} s, first commit after {:.2f} s\n",
               storage_->get_commit_position(), convert_to_seconds(opened - start),
               convert_to_seconds(read_monotonic_time() - start));
  }

  void populate_state(uint64_t command_count) {
    Histogram batch_times;
    for (uint64_t number = 0; number < command_count;) {
      for (int count = 0; count < 100 && number < command_count; ++count) {
        workload_.add_setup_command(number++);
      }
      batch_times.record(commit_payload(take_payload()));
    }
    print_latencies("growth, batches of 100", batch_times);
  }

  void measure_cost(size_t batch_size, bool is_uniform) {
    constexpr size_t kCommandCount = 2'000'000;
    Duration total{};
    blocked_time_ = {};
    std::deque<SharedBytes> arrivals;
    for (size_t count = 0; count < kCommandCount; count += batch_size) {
      // As in a replica, a batch is prefetched on arrival, a few batches before it executes.
      arrivals.push_back(build_payments(batch_size, is_uniform));
      const MonotonicTime start = read_monotonic_time();
      storage_->prefetch(arrivals.back());
      total += read_monotonic_time() - start;
      if (arrivals.size() < 4) continue;
      total += commit_payload(arrivals.front());
      arrivals.pop_front();
    }
    fmt::print(
        "execute + commit, batches of {}, {} accounts: {:.3f} us a write; blocked {:.2f} s\n",
        batch_size, is_uniform ? "uniform" : "skewed",
        convert_to_microseconds(total) / kCommandCount, convert_to_seconds(blocked_time_));
  }

  void measure_rollback(size_t batch_size) {
    const LogIndex committed_index = index_;
    for (size_t count = 0; count < 1'000'000; count += batch_size) {
      execute_payload(build_payments(batch_size, true));
    }
    const MonotonicTime start = read_monotonic_time();
    storage_->roll_back(index_ = committed_index);
    fmt::print("rollback of 1,000,000 writes in batches of {}: {:.0f} ms\n", batch_size,
               convert_to_seconds(read_monotonic_time() - start) * 1e3);
  }

  // The latency counts from each batch's scheduled time, so it includes every stall. A batch is
  // durable once it has executed and a write-ahead log on the same disk has flushed it.
  void measure_paced_latency(Duration duration) {
    constexpr Duration kInterval = 20us;
    // Recycled buffers and log segments replace new ones after the first checkpoints.
    constexpr Duration kWarmup = 4s;
    constexpr uint64_t kMaxRetainedBytes = uint64_t{64} << 20;
    const std::string wal_directory = join_path(settings_.directory, "wal");
    IgnoredReplay replay;
    auto wal = *SegmentedWal::open({*file_system_, runner_factory_, wal_directory}, {}, replay);
    // As in a replica, the polling thread and the disk's interrupts have cores of their own.
    InterruptCorePoller interrupt_core_poller(runner_factory_);
    const auto reservation = CoreReservation::try_acquire();

    PhasedLatencies executed_latencies;
    PhasedLatencies durable_latencies;
    std::deque<MonotonicTime> unflushed_times;
    const MonotonicTime measurement_start = read_monotonic_time() + kWarmup;
    MonotonicTime last_durable_time = measurement_start;
    Duration longest_gap{};
    const auto poll_wal = [&] {
      const MonotonicTime now = read_monotonic_time();
      const WalSequence previous_sequence = wal->get_durable_sequence();
      *wal->collect_completions(now);
      if (now >= measurement_start && wal->get_durable_sequence() > previous_sequence) {
        longest_gap = std::max(longest_gap, now - std::exchange(last_durable_time, now));
      }
      for (; unflushed_times.size() > wal->get_last_sequence() - wal->get_durable_sequence();
           unflushed_times.pop_front()) {
        if (now >= measurement_start)
          durable_latencies.record_latency(unflushed_times.front(), now);
      }
      if (wal->get_retained_bytes() > kMaxRetainedBytes) {
        wal->release_before(wal->get_flushed_sequence());
      }
      wal->start_writes(now);
      interrupt_core_poller.mark_busy();
      // Otherwise the kernel's workers on this core would wait for a time slice.
      sched_yield();
      return now;
    };
    for (MonotonicTime due = measurement_start - kWarmup; due < measurement_start + duration;
         due += kInterval) {
      const SharedBytes payload = build_payments(6, false);
      run_until([&] { return poll_wal() >= due; });
      wal->append({}, *payload);
      unflushed_times.push_back(due);
      commit_payload(payload);
      // By then the poller has reserved its core.
      if (due == measurement_start - kWarmup / 2) avoid_reserved_cores();
      if (due >= measurement_start) executed_latencies.record_latency(due, read_monotonic_time());
    }
    fmt::print("300,000 writes/s, batches of 6\n");
    executed_latencies.print_phases("executed");
    durable_latencies.print_phases("durable");
    fmt::print("longest gap between durable batches: {:.0f} us\n",
               convert_to_microseconds(longest_gap));
    print_background_work(*storage_);
    *wal->close();
    wal.reset();
    *remove_recursively(*file_system_, wal_directory);
  }

  void write_checkpoint() {
    run_until([this] {
      storage_->request_checkpoint();
      return storage_->get_checkpoint().point.index == index_;
    });
  }

 private:
  TaskRunnerFactory& select_runner_factory() {
    if (settings_.gates_background_work) return gated_runner_factory_;
    return runner_factory_;
  }

  SharedBytes take_payload() { return workload_.take_payload(storage_->get_commit_position()); }

  SharedBytes build_payments(size_t batch_size, bool is_uniform) {
    for (size_t count = 0; count < batch_size; ++count) workload_.add_payment(is_uniform);
    return take_payload();
  }

  // Delivers task completions and polls the storage until `condition` holds.
  void run_until(const std::function<bool()>& condition) {
    do {
      if (const MonotonicTime now = read_monotonic_time(); now >= next_poll_time_) {
        next_poll_time_ = now + 20us;
        loop_->run([&] {
          loop_->stop();
          return *storage_->poll(now);
        });
      }
    } while (!condition());
  }

  // Both return the time in the storage's calls, without the time for which it was blocked.
  Duration execute_payload(const SharedBytes& payload) {
    ++index_;
    Duration busy{};
    const MonotonicTime first_attempt = read_monotonic_time();
    run_until([&] {
      results_.clear();
      const MonotonicTime start = read_monotonic_time();
      const bool is_executed = storage_->execute({index_}, payload, &results_);
      busy = read_monotonic_time() - start;
      return is_executed;
    });
    blocked_time_ += read_monotonic_time() - first_attempt - busy;
    return busy;
  }
  Duration commit_payload(const SharedBytes& payload) {
    const Duration execution_time = execute_payload(payload);
    const MonotonicTime start = read_monotonic_time();
    storage_->commit(index_, {});
    return execution_time + (read_monotonic_time() - start);
  }

  const Settings settings_;
  const Ledger ledger_;
  const CommandTable commands_{ledger_};
  Workload workload_;
  // The log's thread always polls, so it needs no notification.
  std::unique_ptr<FileSystem> file_system_ =
      create_posix_file_system(DescriptorWatcher{[](int) { return Status{}; }, [](int) {}});
  OfflinePeers peers_;
  std::unique_ptr<EventLoop> loop_ = *EventLoop::create({});
  ThreadTaskRunnerFactory runner_factory_{*loop_};
  GatedRunnerFactory gated_runner_factory_{runner_factory_};
  std::unique_ptr<StorageEngine> storage_;
  MonotonicTime next_poll_time_;
  LogIndex index_;
  Bytes results_;
  Duration blocked_time_{};
};

int run_benchmark(const Settings& settings) {
  const bool is_new = !std::filesystem::exists(settings.directory);
  Benchmark benchmark(settings);
  benchmark.open_storage();
  if (is_new) benchmark.populate_state(settings.account_count + settings.hold_count);
  if (settings.measures_costs) {
    for (const bool is_uniform : {false, true}) {
      for (const size_t batch_size : {1, 16, 256}) benchmark.measure_cost(batch_size, is_uniform);
    }
    benchmark.measure_rollback(1);
    benchmark.measure_rollback(256);
  }
  if (settings.paced_seconds > 0) {
    benchmark.measure_paced_latency(std::chrono::seconds(settings.paced_seconds));
  }
  benchmark.write_checkpoint();
  return 0;
}

}  // namespace
}  // namespace cidrel

int main(int argument_count, char** arguments) {
  cidrel::configure_malloc();
  cidrel::Settings settings;
  CLI::App app("Storage benchmark");
  app.add_option("--dir", settings.directory)->required();
  app.add_option("--accounts", settings.account_count)->check(CLI::PositiveNumber);
  app.add_option("--holds", settings.hold_count, "Open holds in a new directory");
  app.add_option("--seconds", settings.paced_seconds, "Duration of the load of 300,000 writes/s");
  app.add_flag("--costs", settings.measures_costs, "Also time execution and rollback");
  app.add_flag("--gate", settings.gates_background_work,
               "Suspend background work periodically; without it, the phases do not differ");
  app.add_option("--checkpoint-bytes", settings.storage.checkpoint_interval_bytes);
  app.add_option("--dedup-retention", settings.storage.dedup_retention.window_commands);
  CLI11_PARSE(app, argument_count, arguments);
  return cidrel::run_benchmark(settings);
}
