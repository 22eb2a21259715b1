// Measures the history with entries shaped like payment commands: zstd by level, the cost of an
// append, the highest sustained write rate, and the read rate from segments. With an archive, also
// the rates of uploading and of reading it.

#include <zstd.h>

#include <CLI/CLI.hpp>
#include <random>

#include "disk/file_util.h"
#include "disk/posix_file_system.h"
#include "history/history.h"
#include "history/history_tools.h"
#include "net/thread_task_runner.h"
#include "support/metric_table.h"

namespace cidrel {
namespace {

using Clock = std::chrono::steady_clock;

struct NoPeers : PeerRpcClient {
  Result<Bytes> call(ReplicaIndex /*replica*/, std::string_view /*method*/,
                     ByteView /*request*/) override {
    return make_error("there are no peers");
  }
};

// A UUID, an account, an amount and a memo, which is random letters or a fixed text.
std::vector<std::pair<Bytes, Bytes>> create_samples(bool has_random_memos) {
  std::mt19937_64 random(1);
  std::vector<std::pair<Bytes, Bytes>> samples(4096);
  for (auto& [command, reply] : samples) {
    Bytes memo = fmt::format("{:<110}", "card payment at a merchant's terminal, authorized online");
    for (char& character : has_random_memos ? std::span(memo) : std::span<char>()) {
      character = static_cast<char>('a' + random() % 26);
    }
    command = encode_values(uint8_t{17}, fmt::format("{:018x}{:018x}", random(), random()),
                            fmt::format("account-{}", random() % 10'000'000),
                            static_cast<uint16_t>(random()), memo);
    reply = encode_values(uint8_t{3}, random() % 100'000'000, random() % 1'000'000);
  }
  return samples;
}

double get_seconds_since(Clock::time_point start) {
  return convert_to_seconds(Clock::now() - start);
}

void measure_levels(const std::vector<std::pair<Bytes, Bytes>>& samples, size_t block_bytes) {
  Bytes block;
  for (size_t index = 0; block.size() < block_bytes; ++index) {
    ByteWriter(block).write(HistoryEntry{static_cast<int64_t>(1'800'000'000'000'000 + 3 * index),
                                         samples[index].first, samples[index].second});
  }
  Bytes compressed(ZSTD_compressBound(block.size()), '\0');
  const std::shared_ptr<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  for (const int level : {-5, -1, 1, 3, 6}) {
    size_t size = 0;
    double best_seconds = 1;
    for (int round = 0; round < 200; ++round) {
      const auto start = Clock::now();
      size = ZSTD_compressCCtx(context.get(), compressed.data(), compressed.size(), block.data(),
                               block.size(), level);
      best_seconds = std::min(best_seconds, get_seconds_since(start));
    }
    fmt::print("level {:2}: {:.0f}% of the size, {:.0f} MB/s\n", level, 100.0 * size / block.size(),
               block.size() / best_seconds / 1e6);
  }
}

void run_benchmark(const std::string& directory, uint64_t entry_count, bool has_random_memos,
                   const HistoryOptions& options) {
  const auto samples = create_samples(has_random_memos);
  measure_levels(samples, options.block_bytes);

  const auto file_system = create_posix_file_system();
  const auto loop = *EventLoop::create(PollMode::kAuto);
  ThreadTaskRunnerFactory runners(*loop);
  NoPeers peers;
  auto history =
      *History::open({*file_system, runners, peers, directory, "benchmark"}, options, {});
  Duration append_time{};
  auto start = Clock::now();
  loop->run([&] {
    const auto iteration_start = Clock::now();
    uint64_t position = history->get_last_position().value;
    for (const uint64_t end = std::min(position + 100, entry_count);
         position < end && history->has_capacity();) {
      const auto& [command, reply] = samples[++position % samples.size()];
      history->append({position}, {static_cast<int64_t>(3 * position), command, reply}, {});
    }
    if (position == entry_count) history->request_sync();
    const MonotonicTime now(iteration_start.time_since_epoch());
    const MonotonicTime wake_time = *history->poll(now);
    append_time += Clock::now() - iteration_start;
    if (history->get_durable_position().value == entry_count) loop->stop();
    return position < entry_count && history->has_capacity() ? now : wake_time;
  });
  fmt::print("write: {:.2f} million entries/s; {:.0f} ns per entry on the appending thread\n",
             entry_count / get_seconds_since(start) / 1e6,
             static_cast<double>(append_time.count()) / entry_count);

  if (options.archive.is_enabled()) {
    loop->run([&] {
      const MonotonicTime now(Clock::now().time_since_epoch());
      if (collect_metric_table(*history).at("history_unarchived_entries") == 0) loop->stop();
      return std::min(*history->poll(now), now + 10ms);
    });
    fmt::print("archive: {:.2f} million entries/s, {:.0f} MB/s\n",
               entry_count / get_seconds_since(start) / 1e6,
               collect_metric_table(*history).at("history_uploaded_bytes_total") /
                   get_seconds_since(start) / 1e6);
    start = Clock::now();
    const uint64_t read_count = entry_count / 8 + 1;
    *visit_history(*open_history_archive(*file_system, options.archive, "benchmark"),
                   {{1}, {read_count}}, [](Position, const HistoryEntry&) { return Status{}; });
    fmt::print("archive read: {:.2f} million entries/s\n",
               read_count / get_seconds_since(start) / 1e6);
  }

  start = Clock::now();
  *verify_history([&](const HistoryReadRequest& request) { return history->read(request); });
  fmt::print("read: {:.2f} million entries/s\n", entry_count / get_seconds_since(start) / 1e6);
  history.reset();
  *remove_recursively(*file_system, directory);
}

}  // namespace
}  // namespace cidrel

int main(int argument_count, char** arguments) {
  std::string directory;
  uint64_t entry_count = 10'000'000;
  bool has_random_memos = false;
  CLI::App app("History benchmark");
  app.add_option("--dir", directory)->required();
  app.add_option("--entries", entry_count)->check(CLI::PositiveNumber);
  app.add_flag("--random-memos", has_random_memos);
  cidrel::HistoryOptions options;
  app.add_option("--archive-s3-url", options.archive.s3_url);
  app.add_option("--archive-s3-credentials-file", options.archive.s3_credentials_file);
  CLI11_PARSE(app, argument_count, arguments);
  cidrel::run_benchmark(cidrel::join_path(directory, "history-benchmark"), entry_count,
                        has_random_memos, options);
}
