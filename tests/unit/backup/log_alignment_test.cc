#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "backup/history_replay.h"
#include "ledger/ledger.h"
#include "support/simulated_file_system.h"
#include "wal/segmented_log.h"

namespace cidrel {
namespace {

// Each entry of the log has one write. The history has kTrimmedCount earlier writes.
class LogAlignmentTest : public testing::Test {
 protected:
  static constexpr uint64_t kTrimmedCount = 10;

  LogAlignmentTest() {
    const std::vector<ByteView> words{"id"};
    EXPECT_TRUE(commands.encode_command(*spec, words, command));
  }

  void append_entry(uint64_t known_position, std::optional<StreamSegment> segment = {}) {
    BatchBuilder builder;
    if (segment) builder.begin_segment(*segment);
    builder.add_command(*spec, command);
    if (segment) builder.end_segment();
    const BatchHeader header{.known_position = {known_position},
                             .wall_time_us = std::ssize(entries) + 1};
    entries.push_back({.payload = std::make_shared<const Bytes>(builder.finish(header))});
  }
  void append_common_entry(uint64_t known_position, std::optional<StreamSegment> segment = {}) {
    append_entry(known_position, segment);
    history_times.push_back(std::ssize(entries));
  }
  size_t count_aligned_entries() {
    const HistorySource history = [this](const HistoryReadRequest& request) -> Result<HistoryPage> {
      return HistoryPage{
          .entry_count = 1,
          .entries = encode_values(HistoryEntry{history_times[request.from.value - 1], command})};
    };
    BatchPreparer preparer(commands, hasher);
    const auto alignment = *align_log(entries, history, {history_times.size()}, preparer);
    if (!alignment) return 0;
    EXPECT_EQ(alignment->position, Position{kTrimmedCount});
    return alignment->entries.size();
  }

  const Ledger ledger;
  const CommandTable commands{ledger};
  const KeyHasher hasher{"0123456789abcdef"};
  const CommandSpec* spec = commands.find_command("REQUEST.CANCEL");
  Bytes command;
  std::vector<WalEntry> entries;
  std::vector<int64_t> history_times = std::vector<int64_t>(kTrimmedCount);
};

TEST_F(LogAlignmentTest, LogWithoutACommonWriteHasNoStart) {
  append_entry(10);
  EXPECT_EQ(count_aligned_entries(), 0);
}

TEST_F(LogAlignmentTest, StartsAtTheFirstCommonWrite) {
  append_entry(9);
  append_common_entry(10);
  append_entry(11);
  EXPECT_EQ(count_aligned_entries(), 2);
}

TEST_F(LogAlignmentTest, StreamWithACommonWriteContinues) {
  append_common_entry(10);
  append_common_entry(11, {{.stream_id = 1, .first_sequence = 5, .is_dependent = true}});
  append_entry(11, {{.stream_id = 1, .first_sequence = 6, .is_dependent = true}});
  EXPECT_EQ(count_aligned_entries(), 3);
}

TEST(WalEntriesTest, UnsyncedFastCommitIsIncluded) {
  simulation::Scheduler scheduler(1);
  simulation::SimulatedFileSystem file_system(scheduler);
  RestoredReplica restored{.pool = std::make_unique<BatchPool>()};
  restored.log.synced.push_back({{.batch_id = {1, 1}}, restored.pool->intern({1, 1}, "synced ")});
  restored.log.unsynced.push_back({{.batch_id = {1, 2}}, restored.pool->intern({1, 2}, "fast")});
  Bytes payloads;
  ASSERT_TRUE(*visit_wal_entries(restored, **SegmentedLog::open(file_system, "/wal"), {},
                                 [&](const WalEntry& entry) {
                                   payloads += *entry.payload;
                                   return Status();
                                 }));
  EXPECT_EQ(payloads, "synced fast");
}

struct ReplayEnd {
  Position last_position;
  Position confirmed_position;
  bool is_complete = true;
  bool operator==(const ReplayEnd&) const = default;
};

// Executes one debit of an empty account as the entry at index 1.
ReplayEnd execute_debit(Position known_position, bool is_synced, LogIndex commit_point,
                        bool needs_execution_hash = false) {
  simulation::Scheduler scheduler(1);
  simulation::SimulatedFileSystem file_system(scheduler);
  const Ledger ledger;
  const CommandTable commands(ledger);
  const CommandSpec& spec = *commands.find_command("LEDGER.DEBIT");
  Bytes command;
  EXPECT_TRUE(commands.encode_command(spec, std::vector<ByteView>{"id", "account", "1"}, command));
  BatchBuilder builder;
  builder.add_command(spec, command);
  const WalEntry entry{
      .point = {.index = {1}},
      .payload = std::make_shared<const Bytes>(builder.finish({.known_position = known_position})),
      .is_synced = is_synced};
  Result<LoggedWrites> writes = execute_log_entries(
      file_system,
      {"/restored", {"new", 0, 1}, ledger, "0123456789abcdef", ReplicaNodeOptions::make_tiny()},
      {.visit_entries = [&](const WalEntryVisitor& visit) { return visit(entry); },
       .commit_point = commit_point,
       .needs_execution_hash = [&](const PreparedBatch&) { return needs_execution_hash; },
       .source_directory = "/source"});
  return {writes->history({kMaxPosition, 1})->last_position, writes->confirmed_position,
          writes->incomplete_reason.empty()};
}

TEST(WalEntriesTest, UnsyncedEntryThatKnewOfAMissingWriteIsNotExecuted) {
  EXPECT_EQ(execute_debit(Position{1}, /*is_synced=*/false, {}), (ReplayEnd{.is_complete = false}));
}

// No file of a follower records that the client has got the reply.
TEST(WalEntriesTest, KnownIssueAcknowledgedFastCommitIsUnconfirmed) {
  const Position confirmed_position = execute_debit({}, /*is_synced=*/false, {}).confirmed_position;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(confirmed_position, Position{1}), "confirmed_position");
}

// The leader may have ordered a concurrent credit first, which this follower never received. Its
// files equal those of a follower whose debit is an acknowledged fast commit.
TEST(WalEntriesTest, UnsyncedEntryThatMayOvertakeAMissedWriteIsUnconfirmed) {
  EXPECT_EQ(execute_debit({}, /*is_synced=*/false, {}), (ReplayEnd{.last_position = {1}}));
}

TEST(WalEntriesTest, CommittedEntryOnAnEstimatedCheckpointIsUnconfirmedWithoutItsHash) {
  EXPECT_EQ(execute_debit({}, /*is_synced=*/true, LogIndex{1}, /*needs_execution_hash=*/true),
            (ReplayEnd{.last_position = {1}, .is_complete = false}));
}

TEST(WalEntriesTest, SyncedEntryIsConfirmedOnlyByTheCommitPoint) {
  EXPECT_EQ(execute_debit({}, /*is_synced=*/true, {}), (ReplayEnd{.last_position = {1}}));
  EXPECT_EQ(execute_debit({}, /*is_synced=*/true, LogIndex{1}), (ReplayEnd{{1}, {1}}));
}

}  // namespace
}  // namespace cidrel
