// Measures the deduplication index alone, with real threads and files. It fills the index as fast
// as seals allow, then restarts it and measures misses, inserts and retries of the oldest IDs.
//
// Further arguments are data directories of stopped replicas, on the same file system. The runs are
// then added to their checkpoints as hard links, to measure a scratch cluster with a large index.
//
// With --ordered, 99% of the IDs are time-ordered, and a period has 2^PERIOD_BITS of them.

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <random>

#include "base/histogram.h"
#include "dedup/dedup_index.h"
#include "dedup/run.h"
#include "disk/data_layout.h"
#include "disk/posix_file_system.h"
#include "net/thread_task_runner.h"
#include "node/heap_prefaulter.h"
#include "os/entropy.h"
#include "os/resource_usage.h"
#include "state/id_period_tracker.h"
#include "storage/storage_engine.h"
#include "support/metric_table.h"

namespace cidrel {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kRecordsPerSeal = 280'000;
constexpr size_t kReplyBytes = 10;
constexpr uint64_t kMaxPendingSeals = 4;

double convert_to_microseconds(Duration duration) { return convert_to_seconds(duration) * 1e6; }

double count_false_positives(const DedupIndex& index) {
  return collect_metric_table(index).at(R"(dedup_disk_lookups_total{result="false_positive"})");
}

uint64_t measure_resident_bytes() { return read_process_usage(getpid()).value().resident_bytes; }

class Benchmark {
 public:
  Benchmark(std::string directory, uint64_t period_size, EventLoop& loop)
      : directory_(std::move(directory)), period_size_(period_size), loop_(loop), runners_(loop) {
    open_index();
  }

  // Executes batches of `batch_size` new IDs without pacing, as a saturated replica does.
  void insert_records(uint64_t record_count, size_t batch_size) {
    const uint64_t first_number = next_number_;
    const double first_false_positives = count_false_positives(*index_);
    Duration index_time{};
    Histogram batch_times;
    const Clock::time_point start = Clock::now();
    std::vector<DedupKey> keys;
    run_until([&] {
      for (uint64_t count = 0; count < 4096 && pending_seal_count_ < kMaxPendingSeals &&
                               index_->has_capacity() && next_number_ - first_number < record_count;
           count += batch_size) {
        const bool is_new_batch = keys.empty();
        while (keys.size() < batch_size) keys.push_back(make_key(next_number_ + keys.size()));
        const Clock::time_point batch_start = Clock::now();
        const PrefetchOutcome outcome = is_new_batch ? index_->prefetch(keys) : PrefetchOutcome();
        const bool is_executed = execute_batch(keys, next_number_, outcome);
        if (is_new_batch || is_executed) {
          const Duration elapsed = Clock::now() - batch_start;
          index_time += elapsed;
          batch_times.record(elapsed);
        }
        if (!is_executed) break;
        keys.clear();
      }
      return next_number_ - first_number >= record_count;
    });
    const auto count = static_cast<double>(next_number_ - first_number);
    fmt::print(
        "{:.1f} million new IDs, batches of {}: {:.0f} ns in the index per ID, {:.2f} million/s "
        "overall, {:.1e} false positives per ID; per batch p99.9 {:.0f} us, maximum {:.0f} us; {} "
        "runs\n",
        count / 1e6, batch_size, static_cast<double>(index_time.count()) / count,
        count / convert_to_microseconds(Clock::now() - start),
        (count_false_positives(*index_) - first_false_positives) / count,
        convert_to_microseconds(batch_times.get_quantile(0.999)),
        convert_to_microseconds(batch_times.get_maximum()),
        collect_metric_table(*index_).at("dedup_runs"));
  }

  void report_sizes() {
    seal_records();
    run_until([this] { return !index_->has_background_work(); });
    seal_records();
    run_until([this] { return !index_->has_background_work(); });
    const auto values = collect_metric_table(*index_);
    const auto count = static_cast<double>(next_number_);
    const auto get_written_bytes = [&](std::string_view cause) {
      return values.at(fmt::format(R"(dedup_written_bytes_total{{cause="{}"}})", cause));
    };
    const double recent_bytes = values.at(R"(dedup_memory_bytes{part="recent"})");
    const auto resident_bytes = static_cast<double>(measure_resident_bytes());
    fmt::print(
        "{} runs; {:.0f} MB resident, of which {:.0f} MB are recent tables; bytes per ID: {:.2f} "
        "of filters and block indexes, {:.2f} resident without recent tables, {:.1f} of disk, "
        "{:.1f} written\n",
        values.at("dedup_runs"), resident_bytes / 1e6, recent_bytes / 1e6,
        values.at(R"(dedup_memory_bytes{part="runs"})") / count,
        (resident_bytes - recent_bytes) / count, index_->get_disk_bytes() / count,
        (get_written_bytes("seal") + get_written_bytes("merge")) / count);
  }

  void restart(bool keeps_filters) {
    index_.reset();
    if (!keeps_filters) std::filesystem::remove_all(get_filter_directory());
    const Clock::time_point start = Clock::now();
    const std::clock_t cpu_start = std::clock();
    open_index();
    fmt::print("restart {} stored filters: {:.2f} s, {:.2f} s of CPU time\n",
               keeps_filters ? "with" : "without", convert_to_seconds(Clock::now() - start),
               static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC);
  }

  // Retries of the oldest IDs, in batches of 64 that wait for their reads. Checks every reply.
  void retry_oldest_records(uint64_t record_count) {
    const Clock::time_point start = Clock::now();
    std::vector<DedupKey> keys(64);
    for (uint64_t first_number = 0; first_number < record_count; first_number += keys.size()) {
      for (size_t index = 0; index < keys.size(); ++index)
        keys[index] = make_key(first_number + index);
      run_until([&] { return execute_batch(keys, first_number, {}); });
    }
    fmt::print("retries of the oldest IDs: {:.0f}/s\n",
               static_cast<double>(record_count) / convert_to_seconds(Clock::now() - start));
  }

  // All replicas must have the same checkpoint, since a replayed write could now collide.
  Status add_runs_to_checkpoint(const std::string& data_directory) const {
    const std::string directory = join_path(data_directory, kCheckpointDirectoryName);
    CIDREL_ASSIGN_OR_RETURN(Manifest manifest, read_manifest(*file_system_, directory));
    for (const DedupFile& file : files_) {
      CIDREL_ASSIGN_OR_RETURN(const auto run, Run::open(*file_system_, directory_, file));
      // The positions of the first tier's runs would be taken for those of the replica's seals.
      if (run->get_summary().tier == 0) continue;
      std::filesystem::create_hard_link(join_path(directory_, file.name),
                                        join_path(directory, file.name));
      manifest.dedup_files.push_back(file);
    }
    return write_manifest(*file_system_, directory, manifest);
  }

 private:
  std::string get_filter_directory() const { return join_path(directory_, "filters"); }

  DedupKey make_key(uint64_t number) const {
    return compute_hash128({reinterpret_cast<const char*>(&number), sizeof(number)}, seed_);
  }

  // A period takes half an hour, as at 300,000 writes a second.
  IdTime get_time(uint64_t number) const {
    if (period_size_ == 0 || number % 100 == 0) return 0;
    return static_cast<IdTime>((1 << 24) + number * 27 / period_size_);
  }

  // `keys` have consecutive numbers. Checks every answer.
  bool execute_batch(std::span<const DedupKey> keys, uint64_t number,
                     const PrefetchOutcome& outcome) {
    times_.resize(keys.size());
    for (size_t index = 0; index < keys.size(); ++index) times_[index] = get_time(number + index);
    if (!index_->prepare_lookups(keys, outcome, {.id_times = times_})) return false;
    for (const DedupKey& key : keys) {
      const bool has_time = periods_->get_executed().stores_time_at(Position{number + 1});
      const DedupRecord expected{Position{number + 1},
                                 key.high ^ number,
                                 {reinterpret_cast<const char*>(&key), kReplyBytes},
                                 has_time ? get_time(number) : 0};
      const std::optional<DedupRecord> record = index_->find(key);
      if (number++ < next_number_) {
        CIDREL_ASSERT(record == expected, "wrong record for position {}", expected.position);
        continue;
      }
      CIDREL_ASSERT(!record, "new ID {} was found", number);
      index_->insert(key, expected);
      periods_->record_write(expected.position, get_time(next_number_++), 0);
    }
    if (const std::optional<IdPeriodEnd> end = periods_->get_proposal()) {
      const LogIndex index{next_number_};
      periods_->end_period(index, *end, Position{next_number_}, {});
      periods_->finish_entry(index);
      periods_->commit(index);
    }
    if (next_number_ - sealed_count_ >= kRecordsPerSeal) seal_records();
    return true;
  }

  void seal_records() {
    sealed_count_ = next_number_;
    ++pending_seal_count_;
    index_->seal(Position{sealed_count_}, [this](std::vector<DedupFile> files) {
      --pending_seal_count_;
      files_ = std::move(files);
      index_->drop_retired_filters(periods_->get_committed());
      removal_runner_->submit(
          [this, obsolete = index_->take_obsolete_files()] {
            for (const DedupFile& file : obsolete) {
              std::ignore = remove_file_gradually(*file_system_, join_path(directory_, file.name));
            }
          },
          {});
    });
  }

  void open_index() {
    const IdPeriods periods = periods_ ? periods_->get_committed() : IdPeriods();
    DedupOptions options;
    if (period_size_ != 0) options.id_period_size = period_size_;
    index_ = std::make_unique<DedupIndex>(options, *file_system_, directory_, runners_, random_(),
                                          nullptr, get_filter_directory());
    periods_.emplace(*index_).reset(periods);
    index_->reset(files_, periods);
    run_until([this] { return index_->is_loaded(); });
  }

  void run_until(const std::function<bool()>& run_step) {
    loop_.run([&] {
      const Status& status = index_->get_fatal_status();
      CIDREL_ASSERT(status.is_ok(), "{}", status.get_error().message);
      if (run_step()) loop_.stop();
      return MonotonicTime();
    });
  }

  const std::string directory_;
  const uint64_t period_size_;  // 0 if no ID is time-ordered.
  EventLoop& loop_;
  std::mt19937_64 random_{generate_random_integer()};
  const uint64_t seed_ = random_();
  const std::unique_ptr<FileSystem> file_system_ = create_posix_file_system();
  ThreadTaskRunnerFactory runners_;
  std::vector<DedupFile> files_;
  uint64_t next_number_ = 0;
  uint64_t sealed_count_ = 0;
  uint64_t pending_seal_count_ = 0;
  std::vector<IdTime> times_;
  std::unique_ptr<DedupIndex> index_;
  std::optional<IdPeriodTracker> periods_;
  std::unique_ptr<TaskRunner> removal_runner_ =
      runners_.create_runner("remove", TaskPriority::kBackground);
};

Status run_benchmark(const std::string& parent_directory, uint64_t record_count,
                     uint64_t period_size, const std::vector<std::string>& data_directories) {
  const auto file_system = create_posix_file_system();
  const std::string directory =
      join_path(parent_directory, fmt::format("dedup-benchmark-{}", getpid()));
  CIDREL_RETURN_IF_ERROR(file_system->create_directories(directory));
  CIDREL_ASSIGN_OR_RETURN(const auto loop, EventLoop::create(PollMode::kAuto));
  {
    Benchmark benchmark(directory, period_size, *loop);
    benchmark.insert_records(200'000, 8);  // Before the first seal, as the baseline.
    for (int part = 0; part < 5; ++part) benchmark.insert_records(record_count / 5, 64);
    benchmark.report_sizes();
    for (const bool keeps_filters : {true, true, false, false}) benchmark.restart(keeps_filters);
    for (const size_t batch_size : {64, 8, 1}) benchmark.insert_records(2'000'000, batch_size);
    benchmark.report_sizes();
    benchmark.retry_oldest_records(100'000);
    for (const std::string& data_directory : data_directories) {
      CIDREL_RETURN_IF_ERROR(benchmark.add_runs_to_checkpoint(data_directory));
    }
  }
  return remove_recursively(*file_system, directory);
}

}  // namespace
}  // namespace cidrel

int main(int argc, char** argv) {
  uint64_t period_size = 0;
  if (argc >= 3 && std::string_view(argv[1]) == "--ordered") {
    period_size = uint64_t{1} << std::clamp<uint64_t>(std::strtoull(argv[2], nullptr, 10), 20, 40);
    argc -= 2;
    argv += 2;
  }
  const uint64_t millions = argc >= 3 ? std::strtoull(argv[2], nullptr, 10) : 0;
  if (millions == 0) {
    fmt::print(stderr,
               "usage: dedup_benchmark [--ordered PERIOD_BITS] DIRECTORY MILLIONS_OF_IDS "
               "[DATA_DIRECTORY...]\n");
    return 2;
  }
  cidrel::configure_malloc();
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const cidrel::Status status =
      cidrel::run_benchmark(argv[1], millions * 1'000'000, period_size, {argv + 3, argv + argc});
  if (!status) fmt::print(stderr, "{}\n", status.get_error().message);
  return status ? 0 : 1;
}
