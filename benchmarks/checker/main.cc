// Times the history checker on the payment workload, without a cluster.
// Usage: checker_benchmark [COMMAND_COUNT [ID_WINDOW]]

#include <sys/resource.h>

#include <ctime>
#include <functional>

#include "bench/workload.h"
#include "check/checker.h"
#include "check/ledger_model.h"
#include "check/resp.h"

namespace cidrel::bench {
namespace {

// 50 ms at 300,000 commands per second, which is how often `cidrel bench` seals.
constexpr uint64_t kCommandsPerSeal = 15'000;
constexpr uint64_t kConnectionCount = 20'000;

// Answers the workload's commands from a model, one at a time.
class HistoryGenerator {
 public:
  struct Exchange {
    Request request;
    Bytes reply;
  };

  Exchange generate_exchange(Bytes& log) {
    const Request request = workload_.draw_request(MonotonicTime{}).request;
    Exchange exchange{request};
    Bytes encoding;
    encoder_.append_request(encoding, request);
    const check::Command command = check::parse_command(encoding);
    if (!is_write(command.kind)) {
      exchange.reply = model_.evaluate_read(tail_, command.kind, compute_hash128(command.key));
      return exchange;
    }
    exchange.reply = model_.apply_write(++tail_, command);
    workload_.record_reply(request, exchange.reply);
    log += fmt::format("*3\r\n:{}\r\n{}{}", tail_, encoding, exchange.reply);
    return exchange;
  }

 private:
  const WorkloadOptions options_{.retry_share = 0};
  std::vector<std::atomic<uint64_t>> funded_ = decltype(funded_)(options_.account_count / 64 + 1);
  Workload workload_{options_, 1, 2, funded_};
  RequestEncoder encoder_;
  check::LedgerModel model_;
  Position tail_;
};

Duration measure_cpu_time(const std::function<void()>& work) {
  const std::clock_t start = std::clock();
  work();
  return std::chrono::microseconds(std::clock() - start);
}

bool time_checker(uint64_t command_count, uint64_t id_window) {
  HistoryGenerator generator;
  check::HistoryChecker checker({.id_window = id_window});
  RequestEncoder encoder;
  check::EntryParser parser;
  check::ParsedAttempts attempts;
  Bytes command;
  Bytes log;
  std::vector<HistoryGenerator::Exchange> exchanges(kCommandsPerSeal);
  std::vector<check::ParsedEntry> entries;
  Duration attempt_time{};
  Duration parse_time{};
  Duration join_time{};
  MonotonicTime time;
  for (uint64_t index = 0; index < command_count;) {
    log.clear();
    for (auto& exchange : exchanges) exchange = generator.generate_exchange(log);
    attempt_time += measure_cpu_time([&] {
      for (const auto& [request, reply] : exchanges) {
        command.clear();
        encoder.append_request(command, request);
        attempts.add_attempt({index++ % kConnectionCount, time, time + 1us, command, reply});
        time += 3us;
      }
    });
    parse_time += measure_cpu_time([&] {
      entries.clear();
      for (check::RespReader reader(log); const auto entry = parser.parse_entry(reader);) {
        entries.push_back(*entry);
      }
    });
    join_time += measure_cpu_time([&] {
      checker.add_attempts(attempts);
      checker.seal(time);
      checker.add_log_entries(entries);
    });
  }
  const check::CheckReport report = checker.finish();
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  fmt::print("{} attempts, {} entries, {} violations, peak memory {} MiB\n", report.attempt_count,
             report.log_entry_count, report.violation_count, usage.ru_maxrss >> 10);
  fmt::print("CPU for each entry: join {} ns; on other threads, attempts {} ns and log {} ns\n",
             join_time.count() / report.log_entry_count,
             attempt_time.count() / report.log_entry_count,
             parse_time.count() / report.log_entry_count);
  return report.violation_count == 0;
}

}  // namespace
}  // namespace cidrel::bench

int main(int argc, char** argv) {
  const uint64_t command_count = argc > 1 ? std::max(std::stoull(argv[1]), 1ULL) : 20'000'000;
  return cidrel::bench::time_checker(command_count, argc > 2 ? std::stoull(argv[2]) : 0) ? 0 : 1;
}
