#pragma once

#include <gtest/gtest.h>

#include <map>

#include "support/simulated_file_system.h"
#include "support/simulated_task_runner.h"
#include "wal/segmented_wal.h"

namespace cidrel {

struct RecordedReplay : WalReplayHandler {
  void handle_record(WalSequence sequence, ByteView record) override {
    EXPECT_TRUE(records.empty() || records.rbegin()->first < sequence.value);
    records[sequence.value] = record;
  }
  void handle_gap() override { gaps.push_back(get_last_sequence()); }
  uint64_t get_last_sequence() const { return records.empty() ? 0 : records.rbegin()->first; }

  std::map<uint64_t, Bytes> records;
  std::vector<uint64_t> gaps;  // The sequence of the record before each gap.
};

// A log on a simulated disk, with a model of what was appended, acknowledged and released.
class WalHarness {
 public:
  explicit WalHarness(uint64_t seed = 1) : scheduler(seed) {}

  Status open_log(Durability durability = Durability::kDisk) {
    wal.reset();
    disk.restart();
    replay = {};
    CIDREL_ASSIGN_OR_RETURN(
        wal, SegmentedWal::open({disk, runners, directory, durability, "replica",
                                 scheduler.get_random().draw_bits(), [] {}, min_free_bytes, nullptr,
                                 previous_directory},
                                options, replay));
    return {};
  }

  // Checks the replay against the model, and then makes it the model.
  void expect_complete_replay() {
    ASSERT_EQ(replay.gaps, std::vector<uint64_t>{});
    const uint64_t last_sequence = replay.get_last_sequence();
    ASSERT_GE(last_sequence, acknowledged_sequence);
    ASSERT_EQ(wal->get_flushed_sequence().value, last_sequence);
    for (uint64_t sequence = released_sequence; sequence <= last_sequence; ++sequence) {
      ASSERT_TRUE(replay.records.contains(sequence)) << sequence;
    }
    expect_no_wrong_record();
    appended = replay.records;
    acknowledged_sequence = last_sequence;
  }

  void expect_no_wrong_record() {
    for (const auto& [sequence, record] : replay.records) {
      ASSERT_TRUE(appended.contains(sequence) && appended[sequence] == record) << sequence;
    }
  }

  void append_record(size_t size) {
    Bytes record(size, static_cast<char>(scheduler.get_random().draw_bits()));
    for (size_t index = 0; index < size; index += 97) {
      record[index] = static_cast<char>(scheduler.get_random().draw_bits());
    }
    const ByteView view = record;
    appended[wal->append(view.substr(0, size / 3), view.substr(size / 3)).value] = record;
    acknowledged_sequence = wal->get_durable_sequence().value;
  }

  void release_before(uint64_t sequence) {
    released_sequence = std::max(released_sequence, sequence);
    wal->release_before({sequence});
  }

  Status poll_log() {
    Status status = wal->collect_completions(scheduler.get_time());
    acknowledged_sequence = wal->get_durable_sequence().value;
    wal->start_writes(scheduler.get_time());
    return status;
  }

  Status run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 25us) {
      CIDREL_RETURN_IF_ERROR(poll_log());
      scheduler.run_for(25us);
    }
    return {};
  }

  void flush_records(size_t count, size_t size) {
    for (size_t index = 0; index < count; ++index) {
      append_record(size);
      for (int step = 0; wal->get_flushed_sequence() != wal->get_last_sequence(); ++step) {
        ASSERT_TRUE(step < 10000 && run_for(25us));
      }
    }
  }

  static std::string get_segment_path(uint64_t segment) {
    return fmt::format("/wal/segment-{:016}", segment);
  }

  simulation::Scheduler scheduler;
  simulation::SimulatedFileSystem disk{scheduler};
  simulation::SimulatedTaskRunnerFactory runners{scheduler};
  WalOptions options{.max_bytes = 512 << 10,
                     .flushes_in_flight = 4,
                     .buffer_bytes = 64 << 10,
                     .segment_bytes = 32 << 10,
                     .flush_bytes = 12 << 10,
                     .lazy_flush_delay = 300us};
  std::string directory = "/wal";
  std::optional<std::string> previous_directory;
  uint64_t min_free_bytes = 0;
  std::unique_ptr<SegmentedWal> wal;
  RecordedReplay replay;
  std::map<uint64_t, Bytes> appended;
  uint64_t acknowledged_sequence = 0;
  uint64_t released_sequence = 1;
};

}  // namespace cidrel
