#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/types/options.h"
#include "unit/state/ledger_executor.h"

namespace cidrel::testing_support {
namespace {

using testing::ElementsAre;

constexpr uint64_t kStreamId = 7;
constexpr uint64_t kDisplacingStreamId = kStreamId + StreamTable::kSlotCount;

class StreamTest : public testing::Test, protected LedgerExecutor {
 protected:
  SharedBytes build_segment(StreamSegment segment, const Lines& lines,
                            BatchKind kind = BatchKind::kNormal, bool is_last_deferrable = false) {
    if (segment.stream_id == 0) segment.stream_id = kStreamId;
    BatchBuilder builder;
    builder.begin_segment(segment);
    for (const std::string& line : lines) {
      builder.add_command(*commands.find_command(line.substr(0, line.find(' '))),
                          *encode_line(commands, line));
    }
    if (is_last_deferrable) builder.mark_deferrable();
    builder.end_segment();
    builder.add_trailer({.known_index = known_index_});
    return std::make_shared<const Bytes>(
        builder.finish({.kind = kind, .known_position = get_tail()}));
  }
  // Every request ID is deferrable, as a proxy submits it.
  SharedBytes build_pipeline(StreamSegment segment, const Lines& lines, SegmentGap gap = 0,
                             uint8_t version = kBatchFormatVersion) {
    segment.stream_id = kStreamId;
    BatchBuilder builder;
    builder.begin_segment(segment, gap);
    for (const std::string& line : lines) {
      const CommandSpec& spec = *commands.find_command(line.substr(0, line.find(' ')));
      builder.add_command(spec, *encode_line(commands, line));
      if (spec.has_request_id()) builder.mark_deferrable();
    }
    builder.end_segment();
    return std::make_shared<const Bytes>(
        builder.finish({.version = version, .known_position = get_tail()}));
  }
  SharedBytes build_proved_write(const std::string& line, Position known_position,
                                 Position superseded_position) {
    BatchBuilder builder;
    builder.add_new_id_proof({.superseded_position = superseded_position});
    builder.add_command(*commands.find_command("LOG.APPEND"), *encode_line(commands, line));
    return std::make_shared<const Bytes>(builder.finish({.known_position = known_position}));
  }
  // Writes the IDs "old-1" to "old-200". The first half is then only on the disk.
  void write_old_ids() {
    for (int number = 1; number <= 200; ++number) {
      execute_line(fmt::format("LOG.APPEND old-{} x", number));
      if (number % 20 == 0) commit_and_seal();
    }
    wait_count = 0;
  }
  SharedBytes build_dependent(uint64_t sequence, const std::string& line) {
    return build_segment({.first_sequence = sequence, .is_dependent = true}, {line});
  }

  // Keeps only what a checkpoint holds.
  void restart_from_checkpoint() {
    executor.commit(get_executed_index(), *this);
    executor.reset(std::make_unique<StateTable>(), executor.get_committed());
    executor.get_streams() = StreamTable(executor.get_streams().list_committed_records());
  }

  LogIndex known_index_;  // Of the batches that are built next.
};

TEST_F(StreamTest, DependentNeedsItsPredecessorEarlierInTheLog) {
  const SharedBytes first = build_segment({}, {"LOG.APPEND a x", "LOG.APPEND b x"});
  const SharedBytes second = build_dependent(2, "LOG.APPEND c x");
  const SharedBytes third = build_dependent(3, "LOG.APPEND d x");
  EXPECT_THAT(execute_payload(second), ElementsAre("skipped"));
  execute_payload(first);
  EXPECT_THAT(execute_payload(third), ElementsAre("skipped"));
  EXPECT_THAT(executor.get_streams().list_committed_records(), testing::IsEmpty());
  executor.roll_back({0});
  EXPECT_THAT(execute_payload(second), ElementsAre("skipped"));

  execute_payload(first);
  restart_from_checkpoint();
  EXPECT_THAT(execute_payload(second), ElementsAre("3 ok"));
  EXPECT_THAT(execute_payload(first), ElementsAre("1 ok", "2 ok"));
  EXPECT_THAT(execute_payload(third), ElementsAre("4 ok"));
}

TEST_F(StreamTest, NoSpaceAndADeferrableRetrySettleNothing) {
  const SharedBytes dependent = build_dependent(1, "LOG.APPEND b x");
  EXPECT_THAT(execute_payload(build_segment({}, {"LOG.APPEND a x"}, BatchKind::kLookupOnly)),
              ElementsAre("NOSPACE"));
  EXPECT_THAT(execute_payload(dependent), ElementsAre("skipped"));

  execute_line("LOG.APPEND a x");
  for (uint64_t number = 0; number < index.get_resident_position_count(); ++number)
    execute_line(fmt::format("LOG.APPEND later-{} x", number));
  EXPECT_THAT(execute_payload(build_segment({}, {"LOG.APPEND a x"}, BatchKind::kNormal, true)),
              ElementsAre("1 ok"));
  EXPECT_THAT(execute_payload(dependent), ElementsAre("skipped"));
}

TEST_F(StreamTest, RetryOfAResidentIdSettlesExceptInABatchOfVersion4) {
  execute_line("LOG.APPEND a x");
  const SharedBytes dependent = build_dependent(1, "LOG.APPEND b x");
  EXPECT_THAT(execute_payload(build_pipeline({}, {"LOG.APPEND a x"}, 0, 4)), ElementsAre("1 ok"));
  EXPECT_THAT(execute_payload(dependent), ElementsAre("skipped"));
  EXPECT_THAT(execute_payload(build_pipeline({}, {"LOG.APPEND a x", "LOG.APPEND b x"})),
              ElementsAre("1 ok", "2 ok"));
}

TEST_F(StreamTest, AllOldIdsOfAPipelineAreReadTogetherWithoutAWait) {
  write_old_ids();
  const SharedBytes first =
      build_pipeline({}, {"LOG.APPEND old-1 x", "LOG.APPEND a x", "REQUEST.GET old-2"});
  const SharedBytes second = build_pipeline({.first_sequence = 3, .is_dependent = true},
                                            {"LOG.APPEND old-3 y", "LOG.TAIL"});
  EXPECT_THAT(execute_payload(first), ElementsAre("reading", "skipped", "reading"));
  EXPECT_THAT(execute_payload(second), ElementsAre("reading", "skipped"));
  scheduler.run_until_idle();
  EXPECT_THAT(execute_payload(first), ElementsAre("1 ok", "skipped", "2 ok"));
  EXPECT_THAT(execute_payload(second), ElementsAre("IDCONFLICT", "skipped"));

  const SharedBytes read =
      build_pipeline({.first_sequence = 4, .is_dependent = true}, {"LOG.TAIL"}, 2);
  EXPECT_THAT(execute_payload(read), ElementsAre("skipped"));
  EXPECT_THAT(execute_payload(build_pipeline({.first_sequence = 1}, {"LOG.APPEND a x"})),
              ElementsAre("201 ok"));
  EXPECT_THAT(execute_payload(read), ElementsAre("201"));
  EXPECT_EQ(wait_count, 0);
}

TEST_F(StreamTest, ProvedWriteSearchesNoRunAndTakesEffectOnce) {
  set_retention(100, 1000);
  write_old_ids();
  const SharedBytes reuse = build_pipeline({}, {"LOG.APPEND old-1 y"});
  EXPECT_THAT(execute_payload(reuse), ElementsAre("reading"));
  scheduler.run_until_idle();
  Bytes results;
  ASSERT_TRUE(executor.execute({get_executed_index() + 1}, reuse, &results));
  EXPECT_EQ(results,
            encode_values(BatchOutcome::kExecuted, encode_values(Deferral::kNewId, Position{1})));

  // No outcome of a search is cached for this ID, as on a follower.
  EXPECT_THAT(execute_payload(build_proved_write("LOG.APPEND old-2 y", {201}, {2})),
              ElementsAre("void"));
  const SharedBytes proved = build_proved_write("LOG.APPEND old-2 y", {200}, {2});
  EXPECT_THAT(execute_payload(proved), ElementsAre("201 ok"));
  EXPECT_THAT(execute_payload(proved), ElementsAre("201 ok"));
  // This batch would see the superseded record.
  EXPECT_THAT(
      execute_payload(build_payload(commands, {"LOG.APPEND old-2 x"}, {.known_position = {50}})),
      ElementsAre("TIMEOUT"));
  EXPECT_EQ(wait_count, 0);
}

TEST_F(StreamTest, NoIdNearTheRetentionLimitWaitsForARead) {
  set_retention(500, 30);
  for (int number = 1; number <= 1500; ++number) {
    execute_line(fmt::format("LOG.APPEND old-{} x", number));
    if (number % 19 == 0) commit_and_seal();
  }
  wait_count = 0;
  for (int number = 1; number <= 1500; ++number) {
    const SharedBytes lookup = build_payload(commands, {fmt::format("REQUEST.GET old-{}", number)},
                                             {.known_position = get_tail()}, true);
    execute_payload(lookup);
    scheduler.run_until_idle();
    ASSERT_THAT(execute_payload(lookup),
                ElementsAre(number <= 1000 ? "null" : fmt::format("{} ok", number)));
  }
  EXPECT_EQ(wait_count, 0);
  EXPECT_GT(index.count_merge_steps(), 0);
}

TEST_F(StreamTest, SkippedSegmentHasNoEffectAfterItsResubmissionGotNoSpace) {
  const SharedBytes first = build_segment({}, {"LOG.APPEND a x"});
  const SharedBytes second = build_dependent(1, "LOG.APPEND b x");
  execute_payload(second);
  execute_payload(first);
  EXPECT_THAT(execute_payload(build_segment({.generation = 1, .first_sequence = 1},
                                            {"LOG.APPEND b x"}, BatchKind::kLookupOnly)),
              ElementsAre("NOSPACE"));
  EXPECT_THAT(execute_payload(second), ElementsAre("skipped"));

  execute_payload(build_segment({.stream_id = kDisplacingStreamId}, {"LOG.TAIL"}));
  execute_payload(first);
  EXPECT_THAT(execute_payload(second), ElementsAre("skipped"));
}

TEST_F(StreamTest, RepeatedReadNeverSeesALaterWriteOfItsStream) {
  const SharedBytes batch = build_segment({}, {"LOG.TAIL", "REQUEST.GET a", "LOG.APPEND a x"});
  const Lines expected{"0", "null", "1 ok"};
  EXPECT_EQ(execute_payload(batch), expected);
  EXPECT_EQ(execute_payload(batch), expected);
  execute_payload(build_segment({.stream_id = kDisplacingStreamId}, {"LOG.TAIL"}));
  EXPECT_EQ(execute_payload(batch), expected);

  restart_from_checkpoint();
  EXPECT_THAT(execute_payload(batch), ElementsAre("TIMEOUT", "TIMEOUT", "1 ok"));
  EXPECT_THAT(
      execute_payload(build_segment({.stream_id = kStreamId + 1}, {"LOG.APPEND b x", "LOG.TAIL"})),
      ElementsAre("2 ok", "2"));
}

// A resubmission has the lowest known position of its commands, and a further one may have a
// higher.
TEST_F(StreamTest, ReadThatGotTimeoutAtItsFirstExecutionIsNotTakenForANewOne) {
  const Lines lines{"LOG.TAIL", "LOG.APPEND a x"};
  const SharedBytes low_batch = build_segment({}, lines);
  execute_line("LOG.APPEND first x");
  execute_payload(build_segment({.stream_id = kDisplacingStreamId}, {"LOG.TAIL"}));
  restart_from_checkpoint();
  execute_line("LOG.APPEND second x");
  const SharedBytes high_batch = build_segment({.generation = 1}, lines);
  EXPECT_THAT(execute_payload(low_batch), ElementsAre("TIMEOUT", "3 ok"));
  EXPECT_THAT(execute_payload(high_batch), ElementsAre("TIMEOUT", "3 ok"));
}

// It leaves no record, so a later copy may be answered with a later position.
TEST_F(StreamTest, CancelThatGotForgottenSettlesNothing) {
  set_retention(3, 1000);
  for (int number = 1; number <= 5; ++number) execute_line(fmt::format("LOG.APPEND {} x", number));
  const SharedBytes batch = build_pipeline({}, {"REQUEST.CANCEL a SINCE 0", "LOG.APPEND b x"});
  EXPECT_THAT(execute_payload(batch), ElementsAre("FORGOTTEN", "skipped"));
  EXPECT_EQ(execute_line("LOG.APPEND a x"), "6 ok");
  EXPECT_THAT(execute_payload(batch), ElementsAre("6 ok", "7 ok"));
}

TEST_F(StreamTest, RollbackDiscardsTheReplyOfARead) {
  const SharedBytes batch = build_segment({}, {"LOG.TAIL", "LOG.APPEND a x"});
  execute_line("LOG.APPEND other x");
  EXPECT_THAT(execute_payload(batch), ElementsAre("1", "2 ok"));
  executor.roll_back({0});
  execute_payload(build_segment({.stream_id = kDisplacingStreamId}, {"LOG.TAIL"}));
  EXPECT_THAT(execute_payload(batch), ElementsAre("0", "1 ok"));
}

TEST_F(StreamTest, RepeatedReadWhoseReplyWasEvictedGetsTimeout) {
  const SharedBytes batch = build_segment({}, {"LOG.TAIL", "LOG.APPEND a x"});
  execute_payload(batch);
  const Hash128 state_hash = executor.get_executed().compute_state_hash();
  for (uint64_t sequence = 2; sequence < DedupOptions().read_reply_cache_bytes / 64;
       sequence += 1000) {
    execute_payload(build_segment({.first_sequence = sequence}, Lines(1000, "LOG.TAIL")));
  }
  EXPECT_EQ(executor.get_executed().compute_state_hash(), state_hash);
  EXPECT_THAT(execute_payload(batch), ElementsAre("TIMEOUT", "1 ok"));
}

TEST_F(StreamTest, EvictionsOfAnotherStreamWithoutAWriteCauseNoTimeout) {
  for (uint64_t sequence = 0; sequence < DedupOptions().read_reply_cache_bytes / 64;
       sequence += 1000) {
    execute_payload(build_segment({.first_sequence = sequence}, Lines(1000, "LOG.TAIL")));
  }
  EXPECT_THAT(execute_payload(build_segment({.stream_id = kDisplacingStreamId},
                                            {"LOG.APPEND a x", "LOG.TAIL"})),
              ElementsAre("1 ok", "1"));
}

TEST_F(StreamTest, LostRepliesStayWithinTheResultBoundOfTheirBatch) {
  const size_t read_count =
      kMaxResultBytes / get_max_result_bytes(*commands.find_command("LOG.TAIL")) - 1;
  const SharedBytes batch = build_segment({}, Lines(read_count, "LOG.TAIL"));
  execute_payload(batch);
  execute_line("LOG.APPEND a x");
  restart_from_checkpoint();
  Bytes results;
  ASSERT_TRUE(executor.execute({get_executed_index() + 1}, batch, &results));
  EXPECT_LE(results.size(), kMaxResultBytes);
  EXPECT_TRUE(format_results(commands, results) == Lines(read_count, "TIMEOUT"));
}

TEST_F(StreamTest, CachedReplyBeyondTheBoundOfTheCommandIsNotRestored) {
  const std::string account(Ledger::kMaxAccountNameBytes, 'a');
  execute_line("LEDGER.CREDIT c " + account + " 5");
  execute_line("LEDGER.HOLD h " + account + " 5");
  execute_payload(build_segment({}, {"LEDGER.GETHOLD h"}));
  EXPECT_THAT(execute_payload(build_segment({}, {"LOG.TAIL"})), ElementsAre("TIMEOUT"));
}

TEST_F(StreamTest, KnownIndexProvesThatAReadIsNewAfterManyStreamsWithoutAWrite) {
  const Lines pipeline{"LOG.TAIL", "LOG.APPEND a x", "LOG.TAIL"};
  const SharedBytes old_batch = build_segment({}, {"LOG.TAIL"});
  execute_payload(old_batch);
  for (uint64_t number = 1; number <= StreamTable::kSlotCount; ++number) {
    execute_payload(build_segment({.stream_id = kStreamId + number}, Lines(4, "LOG.TAIL")));
  }
  known_index_ = get_executed_index();
  std::vector<SharedBytes> batches;
  for (uint64_t number = 1; number <= 100; ++number) {
    batches.push_back(build_segment({.stream_id = kDisplacingStreamId + number}, pipeline));
  }
  execute_line("LOG.APPEND a x");
  for (const SharedBytes& batch : batches) {
    ASSERT_THAT(execute_payload(batch), ElementsAre("1", "1 ok", "1"));
  }
  EXPECT_THAT(execute_payload(old_batch), ElementsAre("TIMEOUT"));
}

TEST_F(StreamTest, KnownIssueFirstExecutionOfADelayedReadGetsTimeout) {
  const SharedBytes delayed_batch = build_segment({}, {"LOG.TAIL"});
  for (uint64_t number = 1; number <= StreamTable::kSlotCount; ++number) {
    execute_payload(build_segment({.stream_id = kStreamId + number}, Lines(4, "LOG.TAIL")));
  }
  execute_line("LOG.APPEND a x");
  const Lines replies = execute_payload(delayed_batch);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(replies, ElementsAre("1")), "TIMEOUT");
}

// The proxy submits the skipped commands again with the same known position.
TEST_F(StreamTest, LateCopyOfAPipelineIsAnsweredAtOnce) {
  const SharedBytes batch =
      build_pipeline({}, {"LOG.APPEND a x", "LOG.APPEND b x", "LOG.APPEND c x"});
  const Lines first_replies = execute_payload(batch);
  ASSERT_EQ(execute_payload(batch), first_replies);
  write_old_ids();
  execute_payload(batch);
  scheduler.run_until_idle();
  const Lines replies = execute_payload(batch);
  ASSERT_EQ(replies.front(), first_replies.front());
  EXPECT_EQ(replies, first_replies);
}

TEST_F(StreamTest, SkippedCommandIsAnsweredFromANewerRecordOnlyIfThatIsOfTheSameWrite) {
  const SharedBytes batch =
      build_pipeline({.first_sequence = 1, .is_dependent = true},
                     {"REQUEST.GET a", "LOG.APPEND a y", "LOG.APPEND a x", "LOG.APPEND b x"});
  execute_line("LOG.APPEND a x");
  EXPECT_THAT(execute_payload(batch), ElementsAre("skipped", "skipped", "1 ok", "skipped"));
}

TEST_F(StreamTest, SegmentThatExceedsItsBatchIsMalformed) {
  Bytes payload = *build_segment({}, {"LOG.APPEND a x", "LOG.TAIL"});
  payload.resize(payload.size() - (1 + kBatchTrailerBytes) - 2);
  EXPECT_THAT(execute_payload(std::make_shared<const Bytes>(payload)), ElementsAre("malformed"));
}

TEST_F(StreamTest, BatchOfVersion2IsExecuted) {
  EXPECT_THAT(
      execute_payload(build_payload(commands, {"LOG.APPEND a x", "LOG.TAIL"}, {.version = 2})),
      ElementsAre("1 ok", "1"));
}

}  // namespace
}  // namespace cidrel::testing_support
