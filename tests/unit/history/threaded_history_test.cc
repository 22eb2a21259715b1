#include <thread>

#include "disk/posix_file_system.h"
#include "net/thread_task_runner.h"
#include "support/temporary_directory.h"
#include "unit/history/history_harness.h"

namespace cidrel {
namespace {

// Real threads and files: entries move from memory to segments to the archive under the readers.
TEST(ThreadedHistoryTest, ConcurrentReadersSeeEveryEntry) {
  constexpr uint64_t kLastPosition = 20000;
  const TemporaryDirectory directory;
  const auto file_system = create_posix_file_system();
  const auto loop = *EventLoop::create(PollMode::kOff);
  ThreadTaskRunnerFactory runners(*loop);
  HistoryHarness no_peers(0);
  const HistoryOptions options{.retention_bytes = 200 << 10,
                               .segment_bytes = 64 << 10,
                               .scrub_interval = 1ms,
                               .archive = {directory.get_path() + "/archive"},
                               .block_bytes = 4 << 10,
                               .retry_interval = 1ms};
  const auto history = *History::open(
      {*file_system, runners, no_peers.client, directory.get_path() + "/history", "cluster"},
      options, {});
  const HistorySource source = [&](const auto& request) { return history->read(request); };

  std::atomic<bool> is_done = false;
  const auto read_until_done = [&](bool follows_tail) {
    for (Position from{1}; !is_done; std::this_thread::sleep_for(100us)) {
      const Position last = source({from, 0})->last_position;
      const Status checked = check_entries(source, {from, last});
      ASSERT_TRUE(checked) << checked.get_error().message;
      if (follows_tail) from = last + 1;
    }
  };
  const std::jthread tail_reader(read_until_done, true);
  const std::jthread full_reader(read_until_done, false);

  const auto deadline = std::chrono::steady_clock::now() + 120s;
  bool is_trimmed = false;
  loop->run([&] {
    const auto time = std::chrono::steady_clock::now();
    for (int count = 0; count < 50 && history->has_capacity(); ++count) {
      const uint64_t position = history->get_last_position().value + 1;
      if (position > kLastPosition) break;
      history->append(
          {position},
          {static_cast<int64_t>(position), make_command(position), std::to_string(position)}, {});
    }
    const MonotonicTime now(time.time_since_epoch());
    EXPECT_TRUE(history->poll(now));
    const auto page = source({Position{kLastPosition / 2}, 1, 1, /*is_archive_allowed=*/false});
    is_trimmed = page && page->is_trimmed;
    if (is_trimmed || time > deadline) loop->stop();
    return now + 200us;
  });
  is_done = true;
  EXPECT_TRUE(is_trimmed);
}

struct DirectRpcClient : PeerRpcClient {
  Result<Bytes> call(ReplicaIndex replica, std::string_view method, ByteView request) override {
    return servers.get_server(replica).dispatch(method, request);
  }

  simulation::SimulatedRpcServers servers;
};

// The streams run while the replica's own execution overtakes the first staged segments.
TEST(ThreadedHistoryTest, ParallelStagingOverlapsExecution) {
  constexpr Position kLastPosition{20000};
  const TemporaryDirectory directory;
  const auto file_system = create_posix_file_system();
  const auto loop = *EventLoop::create(PollMode::kOff);
  ThreadTaskRunnerFactory runners(*loop);
  DirectRpcClient client;
  const auto open_history = [&](ReplicaIndex index) {
    return *History::open(
        {*file_system, runners, client, fmt::format("{}/history-{}", directory.get_path(), index),
         "cluster", index, 2},
        {.segment_bytes = 32 << 10, .block_bytes = 1 << 10, .retry_interval = 1ms}, {});
  };
  const auto source = open_history(0);
  source->register_methods(client.servers.get_server(0));
  const auto history = open_history(1);
  const auto append_entry = [](History& target) {
    const uint64_t position = target.get_last_position().value + 1;
    target.append(
        {position},
        {static_cast<int64_t>(position), make_command(position), std::to_string(position)}, {});
  };
  while (source->get_last_position() < kLastPosition) append_entry(*source);
  source->request_sync();

  const auto deadline = std::chrono::steady_clock::now() + 120s;
  loop->run([&] {
    const auto time = std::chrono::steady_clock::now();
    if (history->get_last_position() < kLastPosition) {
      const Result<bool> is_staged = history->stage_through(kLastPosition, 0, 0);
      EXPECT_TRUE(is_staged);
      if (is_staged && *is_staged) {
        history->skip_to(kLastPosition);
      } else if (history->get_last_position() < Position{2000}) {
        for (int count = 0; count < 20; ++count) append_entry(*history);
      }
    } else if (history->get_durable_position() == kLastPosition &&
               history->get_missing_count() == 0) {
      loop->stop();
    }
    const MonotonicTime now(time.time_since_epoch());
    EXPECT_TRUE(source->poll(now) && history->poll(now));
    if (time > deadline) loop->stop();
    return now + 200us;
  });
  EXPECT_TRUE(check_entries([&](const auto& request) { return history->read(request); },
                            {{1}, kLastPosition}));
}

}  // namespace
}  // namespace cidrel
