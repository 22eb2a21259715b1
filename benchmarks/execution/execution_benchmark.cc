// Measures the CPU time of a leader's execution thread for the commands of `cidrel bench`: the
// StorageServer over a StorageEngine with real files and background threads.
//
//   execution_benchmark DIRECTORY BATCH_SIZE QUEUED_BATCHES [COMMANDS=8000000] [ACCOUNTS=10000000]
//                       [STREAMS=0]
//
// With STREAMS, a fifth of the commands are reads, and each command belongs to a random one of that
// many streams, as when a backlog has formed on many connections.
// DIRECTORY must not exist, and is removed at the end. The commands are generated between the
// measured rounds, so payloads are out of the core's caches, and background work keeps up.

#include <filesystem>

#include "../state/cpu_time.h"
#include "bench/workload.h"
#include "clock/software_clock.h"
#include "disk/posix_file_system.h"
#include "ledger/ledger.h"
#include "net/thread_task_runner.h"
#include "node/heap_prefaulter.h"
#include "os/threads.h"
#include "protocol/execution/storage_server.h"
#include "proxy/resp_parser.h"
#include "storage/offline_peers.h"
#include "storage/storage_engine.h"

namespace cidrel {
namespace {

constexpr uint64_t kRoundCommands = 50'000;
// The writes that are executed but not committed, and the delay of a hold's reply, in commands.
constexpr uint64_t kCommandsInFlight = 256;

class PayloadGenerator {
 public:
  PayloadGenerator(const CommandTable& commands, uint64_t account_count, uint64_t stream_count)
      : commands_(commands),
        next_sequences_(stream_count),
        funded_(account_count / 64 + 1),
        workload_({.account_count = account_count,
                   .balance_share = stream_count > 0 ? 0.2 : 0,
                   .retry_share = 0},
                  1, 2, funded_) {}

  SharedBytes generate_payload(uint64_t command_count) {
    builder_.clear();
    while (builder_.get_command_count() < command_count) {
      const bench::Request request = workload_.draw_request(MonotonicTime{}).request;
      workload_.record_reply(request, "\nok\r");
      frame_.clear();
      encoder_.append_request(frame_, request);
      *parser_.parse_command(frame_, words_);
      const CommandSpec& spec = *commands_.find_command(words_[0]);
      canonical_.clear();
      *commands_.encode_command(spec, std::span(words_).subspan(1), canonical_);
      if (!next_sequences_.empty()) {
        const uint64_t stream_id = random_.draw_below(next_sequences_.size());
        builder_.begin_segment(
            {.stream_id = stream_id + 1, .first_sequence = next_sequences_[stream_id]++});
      }
      builder_.add_command(spec, canonical_);
      if (!next_sequences_.empty()) builder_.end_segment();
    }
    return std::make_shared<const Bytes>(builder_.finish({}));
  }

 private:
  const CommandTable& commands_;
  std::vector<uint64_t> next_sequences_;
  Random random_{1};
  std::vector<std::atomic<uint64_t>> funded_;
  bench::Workload workload_;
  bench::RequestEncoder encoder_;
  RespParser parser_;
  Bytes frame_;
  std::vector<ByteView> words_;
  Bytes canonical_;
  BatchBuilder builder_;
};

class Benchmark {
 public:
  Benchmark(const std::string& directory, uint64_t account_count, uint64_t stream_count)
      : generator_(commands_, account_count, stream_count),
        storage_(*StorageEngine::open({.file_system = *file_system_,
                                       .runner_factory = runner_factory_,
                                       .peers = peers_,
                                       .state_machine = ledger_,
                                       .directory = directory,
                                       .cluster_id = "benchmark",
                                       .request_id_key = "0123456789abcdef"},
                                      {}, {}, {.retention_bytes = uint64_t{256} << 20})) {}

  void run(uint64_t batch_size, uint64_t queued_batch_count, uint64_t command_count) {
    std::vector<double> costs;
    Duration total{};
    for (uint64_t count = 0; count < command_count; count += kRoundCommands) {
      set_thread_name("generation");
      std::vector<SharedBytes> payloads(kRoundCommands / batch_size);
      for (SharedBytes& payload : payloads) payload = generator_.generate_payload(batch_size);
      set_thread_name("execution");
      const Duration start = read_cpu_time();
      execute_round(payloads, queued_batch_count, kCommandsInFlight / batch_size);
      const Duration elapsed = read_cpu_time() - start;
      total += elapsed;
      costs.push_back(static_cast<double>(elapsed.count()) /
                      static_cast<double>(payloads.size() * batch_size));
    }
    std::ranges::sort(costs);
    fmt::print("ns a command: mean {}; of rounds: p10 {:.0f}, p50 {:.0f}, p90 {:.0f}\n",
               total.count() / (client_.get_submitted_index().value * batch_size),
               costs[costs.size() / 10], costs[costs.size() / 2], costs[costs.size() * 9 / 10]);
    fmt::print("us a slice, wall clock: p50 {:.1f}, p99 {:.1f}, p99.9 {:.1f}, p99.99 {:.1f}\n",
               get_slice_microseconds(0.5), get_slice_microseconds(0.99),
               get_slice_microseconds(0.999), get_slice_microseconds(0.9999));
    fmt::print("state hash {:016x}\n", storage_->get_committed_summary().compute_state_hash().low);
  }

 private:
  double get_slice_microseconds(double quantile) const {
    return convert_to_seconds(slice_times_.get_quantile(quantile)) * 1e6;
  }

  void execute_round(const std::vector<SharedBytes>& payloads, uint64_t queued_batch_count,
                     uint64_t uncommitted_batch_count) {
    const LogIndex last_index = client_.get_submitted_index() + payloads.size();
    auto next = payloads.begin();
    loop_->run([&] {
      MonotonicTime now = read_monotonic_time();
      // The loop's own system call is not part of a slice, so it runs only now and then.
      for (const MonotonicTime end_time = now + 200us; now < end_time;) {
        while (next != payloads.end() &&
               client_.get_submitted_index() - client_.get_executed_index() < queued_batch_count) {
          client_.submit({client_.get_submitted_index() + 1}, *next++, true);
        }
        const LogIndex index = client_.get_executed_index();
        client_.set_commit_point(
            index == last_index ? index : index - std::min(index.value, uncommitted_batch_count),
            {});
        client_.send_requests(now);
        const bool has_advanced = server_.poll(now).has_advanced;
        *client_.receive_events();
        const MonotonicTime start_time = std::exchange(now, read_monotonic_time());
        slice_times_.record(now - start_time);
        while (client_.get_collected_index() < client_.get_executed_index()) {
          client_.collect_results();
        }
        if (client_.get_final_index() == last_index) {
          loop_->stop();
          break;
        }
        if (!has_advanced) return now + 100us;
      }
      return now;
    });
  }

  const Ledger ledger_;
  const CommandTable commands_{ledger_};
  PayloadGenerator generator_;
  std::unique_ptr<FileSystem> file_system_ = create_posix_file_system();
  OfflinePeers peers_;
  std::unique_ptr<EventLoop> loop_ = *EventLoop::create(PollMode::kOff);
  ThreadTaskRunnerFactory runner_factory_{*loop_};
  std::unique_ptr<StorageEngine> storage_;
  StorageServer server_{*storage_};
  StorageClient client_{server_.get_queues()};
  Histogram slice_times_;
};

}  // namespace
}  // namespace cidrel

int main(int argument_count, char** arguments) {
  if (argument_count < 4 || std::filesystem::exists(arguments[1])) {
    fmt::print(stderr, "usage: {} NEW_DIRECTORY BATCH_SIZE QUEUED_BATCHES [COMMANDS] [ACCOUNTS]\n",
               arguments[0]);
    return 1;
  }
  const auto parse_argument = [&](int index, uint64_t default_value = 0) {
    return index < argument_count ? std::stoull(arguments[index]) : default_value;
  };
  cidrel::configure_malloc();
  cidrel::Benchmark(arguments[1], parse_argument(5, 10'000'000), parse_argument(6))
      .run(parse_argument(2), parse_argument(3), parse_argument(4, 8'000'000));
  std::filesystem::remove_all(arguments[1]);
  return 0;
}
