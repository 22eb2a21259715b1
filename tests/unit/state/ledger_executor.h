#pragma once

#include "ledger/ledger.h"
#include "protocol/types/batch_group.h"
#include "state/executor.h"
#include "support/simulated_file_system.h"
#include "support/simulated_task_runner.h"
#include "unit/state/command_text.h"

namespace cidrel::testing_support {

// An executor of the ledger, with its deduplication index on a simulated disk.
struct LedgerExecutor : CommitObserver {
  LedgerExecutor() { CIDREL_ASSERT(file_system.create_directories("/index").is_ok()); }

  LogIndex get_executed_index() const { return executor.get_executed().point.index; }
  Position get_tail() const { return executor.get_executed().position; }

  Lines execute_payload(const SharedBytes& payload) {
    Bytes results;
    const LogPoint point{get_executed_index() + 1};
    while (!executor.execute(point, payload, &results)) {
      CIDREL_ASSERT(results.empty() && scheduler.run_next());
      ++wait_count;
    }
    if (!is_batch_group(*payload)) return format_results(commands, results);
    Lines lines;
    for (ByteReader reader(results); !reader.get_remainder().empty();) {
      const Lines member_lines = format_results(commands, reader.read_raw(reader.read_varint()));
      lines.insert(lines.end(), member_lines.begin(), member_lines.end());
    }
    return lines;
  }
  SharedBytes build_batch(const Lines& lines, BatchKind kind = BatchKind::kNormal) const {
    return build_payload(commands, lines, {.kind = kind, .known_position = get_tail()});
  }
  std::string execute_line(const std::string& line) {
    return execute_payload(build_batch({line})).at(0);
  }
  void set_retention(uint64_t window_commands, uint64_t max_batch_age_commands) {
    if (auto payload = executor.propose_retention({window_commands, max_batch_age_commands})) {
      execute_payload(std::make_shared<const Bytes>(*payload));
    }
  }
  // Commits everything, moves the request IDs to disk, and lets merges drop the forgotten ones.
  void commit_and_seal() {
    executor.commit(get_executed_index(), *this);
    const StateSummary summary = executor.get_committed();
    index.seal(summary.position, [&](const std::vector<DedupFile>&) {
      index.expire_through(summary.dedup_floor, summary.dedup_window_commands);
      index.drop_retired_filters(executor.get_periods().get_committed());
    });
    scheduler.run_until_idle();
  }

  void handle_write(Position position, int64_t /*wall_time_us*/, ByteView command,
                    uint32_t /*command_offset*/, ByteView reply) override {
    ParsedCommand parsed;
    CIDREL_ASSERT(commands.decode_command(command, parsed));
    history.push_back(fmt::format("{}: {} -> {}", position,
                                  fmt::join(CommandWords(parsed).get_words(), " "),
                                  format_reply(commands, reply)));
  }
  void handle_entry(const StateSummary& /*summary*/, ByteView mutations) override {
    while (const auto mutation = Mutation::take_first(mutations)) {
      committed_table.apply(*mutation, nullptr);
    }
  }

  simulation::Scheduler scheduler;
  simulation::SimulatedFileSystem file_system{scheduler};
  simulation::SimulatedTaskRunnerFactory runner_factory{scheduler};
  DedupIndex index{DedupOptions::make_tiny(), file_system, "/index", runner_factory, 1};
  Ledger ledger;
  CommandTable commands{ledger};
  KeyHasher hasher{"0123456789abcdef"};
  Executor executor{commands, hasher, index};

  uint64_t wait_count = 0;
  Lines history;
  StateTable committed_table;  // Built from the committed mutations alone.
};

}  // namespace cidrel::testing_support
