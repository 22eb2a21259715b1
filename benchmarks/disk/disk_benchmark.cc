// Measures the unit costs of a disk without the write-ahead log: several processes each keep a
// fixed number of direct requests outstanding, on a file of its own.

#include <fcntl.h>
#include <liburing.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/metrics.h"
#include "clock/software_clock.h"
#include "disk/file_util.h"
#include "disk/posix_file_system.h"

namespace cidrel {
namespace {

constexpr uint64_t kFileBytes = uint64_t{16} << 20;
constexpr uint64_t kUnwrittenFileBytes = uint64_t{512} << 20;

struct Settings {
  std::string directory;
  std::string operation = "dsync";
  std::string space = "written";
  int interval_us = 0;
  size_t process_count = 5;
  size_t depth = 1;
  size_t request_bytes = 16384;
  int milliseconds = 500;
  double background_megabytes_per_second = 0;
  size_t background_chunk_bytes = 128 << 10;
  uint64_t background_file_bytes = uint64_t{32} << 20;
  bool overwrites_background_file = false;
};

std::string get_file_path(const Settings& settings, size_t index) {
  return join_path(settings.directory, fmt::format("disk-benchmark-{}", index));
}

void run_requests(const Settings& settings, File& file, MonotonicTime end_time,
                  Histogram& latencies) {
  io_uring ring{};
  CIDREL_ASSERT(io_uring_queue_init(2 * settings.depth, &ring, 0) == 0);
  const AlignedBuffer buffer(settings.request_bytes);
  std::ranges::fill(buffer.get_bytes(), 'w');
  const int descriptor = get_posix_descriptor(file);
  uint64_t offset = 0;
  // The user data is the start time, with bit 0 set if a flush must follow the completion.
  const auto submit_request = [&](bool is_flush, uint64_t start_ns) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    if (is_flush) {
      io_uring_prep_fsync(entry, descriptor, IORING_FSYNC_DATASYNC);
    } else {
      if (settings.space == "written" && offset + settings.request_bytes > kFileBytes) offset = 0;
      io_uring_prep_write(entry, descriptor, buffer.get_bytes().data(), settings.request_bytes,
                          offset);
      offset += settings.request_bytes;
      if (settings.operation == "dsync") entry->rw_flags = RWF_DSYNC;
    }
    entry->user_data = (start_ns & ~1) | (!is_flush && settings.operation == "write-flush" ? 1 : 0);
    io_uring_submit(&ring);
  };
  size_t outstanding_count = 0;
  MonotonicTime next_request_time;
  for (MonotonicTime now; (now = read_monotonic_time()) < end_time || outstanding_count > 0;) {
    const uint64_t now_ns = (now - MonotonicTime()).count();
    io_uring_cqe* entry = nullptr;
    if (outstanding_count < settings.depth && now < end_time && now >= next_request_time) {
      next_request_time = now + settings.interval_us * 1us;
      ++outstanding_count;
      submit_request(settings.operation == "flush", now_ns);
    } else if (io_uring_peek_cqe(&ring, &entry) == 0) {
      CIDREL_ASSERT(entry->res >= 0, "errno {}", -entry->res);
      const uint64_t start_ns = entry->user_data;
      io_uring_cqe_seen(&ring, entry);
      if (start_ns % 2 == 1) {
        submit_request(true, start_ns);
      } else {
        --outstanding_count;
        latencies.record(Duration(now_ns - start_ns));
      }
    } else {
      sched_yield();
    }
  }
}

// Writes one file after another at a fixed rate, and syncs each. Returns the number of bytes.
uint64_t run_background_writes(const Settings& settings, FileSystem& file_system,
                               MonotonicTime end_time) {
  const std::string path = get_file_path(settings, settings.process_count);
  const AlignedBuffer buffer(settings.background_chunk_bytes);
  std::ranges::fill(buffer.get_bytes(), 'b');
  const MonotonicTime start_time = read_monotonic_time();
  uint64_t byte_count = 0;
  for (bool is_first = true; read_monotonic_time() < end_time; is_first = false) {
    const bool is_new = is_first || !settings.overwrites_background_file;
    const auto file = *file_system.open_file(path, is_new ? OpenMode::kCreate : OpenMode::kUpdate,
                                             Caching::kDirect);
    for (uint64_t offset = 0;
         offset < settings.background_file_bytes && read_monotonic_time() < end_time;
         offset += settings.background_chunk_bytes) {
      *file->write_at(offset, view_bytes(buffer.get_bytes()));
      byte_count += settings.background_chunk_bytes;
      const Duration due(static_cast<int64_t>(static_cast<double>(byte_count) * 1e3 /
                                              settings.background_megabytes_per_second));
      std::this_thread::sleep_for(start_time + due - read_monotonic_time());
    }
    *file->sync();
  }
  return byte_count;
}

int run_benchmark(const Settings& settings) {
  const auto file_system = create_posix_file_system();
  std::vector<std::unique_ptr<File>> files;
  for (size_t index = 0; index < settings.process_count; ++index) {
    const std::string path = get_file_path(settings, index);
    *replace_file_atomically(*file_system, path,
                             Bytes(settings.space == "written" ? kFileBytes : 0, 'f'));
    files.push_back(*file_system->open_file(path, OpenMode::kUpdate, Caching::kDirect));
    if (settings.space != "unwritten") continue;
    CIDREL_ASSERT(::fallocate(get_posix_descriptor(*files.back()), 0, 0, kUnwrittenFileBytes) == 0);
    *files.back()->sync();
  }
  static_assert(std::is_trivially_copyable_v<Histogram>);
  auto* const latencies =
      static_cast<Histogram*>(::mmap(nullptr, sizeof(Histogram) * files.size(),
                                     PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  const Duration duration = std::chrono::milliseconds(settings.milliseconds);
  const MonotonicTime end_time = read_monotonic_time() + duration;
  for (size_t index = 0; index < files.size(); ++index) {
    if (::fork() != 0) continue;
    run_requests(settings, *files[index], end_time, *new (&latencies[index]) Histogram());
    ::_exit(0);
  }
  const uint64_t background_bytes = settings.background_megabytes_per_second > 0
                                        ? run_background_writes(settings, *file_system, end_time)
                                        : 0;
  for (int status = 0; ::wait(&status) > 0;) CIDREL_ASSERT(status == 0, "wait status {}", status);
  Histogram total;
  for (size_t index = 0; index < files.size(); ++index) total.merge(latencies[index]);
  for (size_t index = 0; index <= files.size(); ++index) {
    *file_system->remove_file(get_file_path(settings, index));
  }
  const double seconds = convert_to_seconds(duration);
  const auto get_us = [&](double quantile) {
    return convert_to_seconds(total.get_quantile(quantile)) * 1e6;
  };
  const double request_rate = static_cast<double>(total.get_count()) / seconds;
  fmt::print(
      "{} of {} bytes, {} x {}: {:.0f}/s, {:.0f} MB/s; p50 {:.0f} p99 {:.0f} p99.9 {:.0f} us; "
      "background {:.0f} MB/s\n",
      settings.operation, settings.request_bytes, settings.process_count, settings.depth,
      request_rate, request_rate * static_cast<double>(settings.request_bytes) / 1e6, get_us(0.5),
      get_us(0.99), get_us(0.999), static_cast<double>(background_bytes) / seconds / 1e6);
  return 0;
}

}  // namespace
}  // namespace cidrel

int main(int argument_count, char** arguments) {
  cidrel::Settings settings;
  CLI::App app("Disk benchmark");
  app.add_option("--dir", settings.directory)->required();
  app.add_option("--operation", settings.operation)
      ->check(CLI::IsMember({"write", "flush", "write-flush", "dsync"}));
  app.add_option("--space", settings.space, "The state of the blocks that requests go to")
      ->check(CLI::IsMember({"written", "unwritten", "unallocated"}));
  app.add_option("--interval-us", settings.interval_us, "Least time between two requests");
  app.add_option("--processes", settings.process_count)->check(CLI::Range(1, 64));
  app.add_option("--depth", settings.depth)->check(CLI::Range(1, 64));
  app.add_option("--bytes", settings.request_bytes)->check(CLI::Range(512, 4 << 20));
  app.add_option("--milliseconds", settings.milliseconds)->check(CLI::PositiveNumber);
  app.add_option("--background-rate", settings.background_megabytes_per_second, "MB/s");
  app.add_option("--background-chunk-bytes", settings.background_chunk_bytes);
  app.add_option("--background-file-bytes", settings.background_file_bytes);
  app.add_flag("--background-overwrite", settings.overwrites_background_file);
  CLI11_PARSE(app, argument_count, arguments);
  return cidrel::run_benchmark(settings);
}
