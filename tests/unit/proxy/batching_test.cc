#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "support/metric_table.h"
#include "unit/proxy/proxy_fixture.h"

namespace cidrel {
namespace {

using testing::ElementsAre;
using testing::MatchesRegex;
using testing::StartsWith;

class BatchingTest : public ProxyFixture {
 protected:
  std::vector<std::vector<std::string>> list_batches() {
    std::vector<std::vector<std::string>> batches;
    for (const ExecutedBatch& batch : get_application().batches) batches.push_back(batch.commands);
    return batches;
  }
};

TEST_F(BatchingTest, ConnectionsShareABatchInWhichOnlyAPipelineIsASegment) {
  start_proxy();
  const ConnectionId first = connect_client();
  const ConnectionId second = connect_client();
  send_command(first, {"LOG.APPEND", "a", ""});
  send_command(first, {"LOG.TAIL"});
  send_command(first, {"PING"});
  send_command(first, {"LOG.APPEND", "b", ""});
  send_command(second, {"LOG.APPEND", "c", ""});
  EXPECT_EQ(receive_bytes(first), ":1\r\n:1\r\n+PONG\r\n:2\r\n");
  EXPECT_EQ(receive_bytes(second), ":3\r\n");
  EXPECT_THAT(list_batches(), ElementsAre(ElementsAre("a", "LOG.TAIL", "b", "c")));
  EXPECT_THAT(get_application().batches[0].segments,
              ElementsAre(testing::Field(&StreamSegment::command_count, 3)));
  EXPECT_EQ(proxy_->get_status().fast_commits + proxy_->get_status().slow_commits, 4u);
}

TEST_F(BatchingTest, LaterCommandsWaitForALostBatchOfTheirConnectionOnly) {
  start_proxy();
  const ConnectionId first = connect_client();
  const ConnectionId second = connect_client();
  is_proxy_connected_ = false;
  send_command(first, {"LOG.APPEND", "a", ""});
  scheduler_.run_for(50us);
  is_proxy_connected_ = true;
  send_command(first, {"LOG.APPEND", "b", ""});
  send_command(second, {"LOG.APPEND", "c", ""});
  scheduler_.run_for(1s);
  EXPECT_THAT(list_batches(), ElementsAre(ElementsAre("c"), ElementsAre("a"), ElementsAre("b")));
}

TEST_F(BatchingTest, PipelinedCommandDoesNotWaitForItsPredecessor) {
  start_proxy();
  const ConnectionId id = connect_client();
  send_command(id, {"LOG.APPEND", "a", ""});
  send_command(id, {"LOG.TAIL"});
  scheduler_.run_for(60us);
  send_command(id, {"LOG.APPEND", "b", ""});
  EXPECT_EQ(receive_bytes(id, 60us), "");
  EXPECT_EQ(collect_metric_table(*proxy_).at("proxy_in_flight_batches"), 2);
  EXPECT_EQ(receive_bytes(id), ":1\r\n:1\r\n:2\r\n");
  EXPECT_THAT(list_batches(), ElementsAre(ElementsAre("a", "LOG.TAIL"), ElementsAre("b")));
}

TEST_F(BatchingTest, CommandsThatOvertakeALostBatchAreSubmittedAgainInOrder) {
  start_proxy();
  const ConnectionId id = connect_client();
  is_proxy_connected_ = false;
  send_command(id, {"LOG.APPEND", "a", ""});
  send_command(id, {"LOG.APPEND", "b", ""});
  for (const char* request_id : {"c", "d"}) {
    scheduler_.run_for(60us);
    is_proxy_connected_ = true;
    send_command(id, {"LOG.APPEND", request_id, ""});
  }
  EXPECT_EQ(receive_bytes(id, 1s), ":1\r\n:2\r\n:3\r\n:4\r\n");
  EXPECT_THAT(list_batches(), ElementsAre(ElementsAre("skipped"), ElementsAre("skipped"),
                                          ElementsAre("a", "b"), ElementsAre("c", "d")));
  const ExecutedBatch& resubmission = get_application().batches.back();
  EXPECT_GT(resubmission.segments.at(0).generation, 0u);
  EXPECT_EQ(resubmission.header.known_position, Position{0});
}

TEST_F(BatchingTest, NewCommandsNeverInheritTheKnownPositionOfAResubmission) {
  start_proxy();
  set_deferral(Deferral::kNewId);
  const ConnectionId id = connect_client();
  send_command(id, {"LOG.APPEND", "first", ""});
  send_command(id, {"LOG.APPEND", "old", ""});
  for (int count = 0; count < 200; ++count) {
    scheduler_.run_for(20us);
    send_command(id, {"LOG.APPEND", fmt::format("new-{}", count), ""});
  }
  receive_bytes(id, 1s);
  // Exactly the commands that had no effect at first are in the batch that repeats "old".
  const auto& batches = get_application().batches;
  ptrdiff_t requeued_count = 0;
  for (const ExecutedBatch& batch : batches) {
    requeued_count += std::ranges::count(batch.commands, "skipped") +
                      std::ranges::count(batch.commands, "deferred");
  }
  const auto resubmission = std::ranges::find_if(
      batches, [](const ExecutedBatch& batch) { return batch.commands.front() == "old"; });
  ASSERT_NE(resubmission, batches.end());
  EXPECT_EQ(std::ssize(resubmission->commands), requeued_count);
  EXPECT_GT(batches.back().header.known_position, resubmission->header.known_position);
}

TEST_F(BatchingTest, DeepPipelinesLeaveRoomForOthersAndRespectThePayloadLimit) {
  start_proxy();
  const ConnectionId heavy = connect_client();
  const ConnectionId light = connect_client();
  for (int index = 0; index < 3000; ++index) {
    send_command(heavy, {"LOG.APPEND", "heavy", Bytes(index % 100 == 99 ? 65536 : 500, 'x')});
  }
  send_command(light, {"LOG.APPEND", "light", ""});
  EXPECT_EQ(std::ranges::count(receive_bytes(heavy, 1s), ':'), 3000);
  EXPECT_THAT(list_batches()[0], testing::Contains("light"));
  for (const auto& batch : get_application().batches) {
    EXPECT_LE(batch.payload_size, kMaxPayloadBytes);
  }
}

TEST_F(BatchingTest, OnePollFillsTheWindow) {
  start_proxy();
  const ConnectionId id = connect_client();
  for (int index = 0; index < 500; ++index)
    send_command(id, {"LOG.APPEND", std::to_string(index), Bytes(1000, 'x')});
  proxy_->poll(scheduler_.read_clock());
  EXPECT_EQ(collect_metric_table(*proxy_).at("proxy_in_flight_batches"), 4);
}

TEST_F(BatchingTest, SegmentAtThePayloadLimitIsNeverEmpty) {
  start_proxy();
  std::array<ConnectionId, 4> ids;
  for (ConnectionId& id : ids) id = connect_client();
  // The fourth command goes from just fitting into the batch to not fitting.
  for (size_t size = 65'480; size < 65'510; size += 2) {
    for (const ConnectionId id : ids) {
      send_command(id, {"LOG.APPEND", "a", Bytes(size, 'x')});
      send_command(id, {"LOG.TAIL"});
    }
    scheduler_.run_for(10ms);
  }
  for (const ExecutedBatch& batch : get_application().batches) {
    EXPECT_LE(batch.payload_size, kMaxPayloadBytes);
    for (const StreamSegment& segment : batch.segments) EXPECT_GT(segment.command_count, 0u);
  }
}

TEST_F(BatchingTest, HeaderCarriesThePositionTheTimeAndTheLackOfSpace) {
  start_proxy();
  const ConnectionId id = connect_client();
  send_command(id, {"LOG.APPEND", "a", ""});
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
    get_application(index).is_space_available = false;
  }
  scheduler_.run_for(1s);
  const int64_t time_us = scheduler_.read_clock().local.time_since_epoch() / 1us;
  send_command(id, {"LOG.APPEND", "b", ""});
  scheduler_.run_for(1s);
  const auto& batches = get_application().batches;
  ASSERT_EQ(batches.size(), 2u);
  EXPECT_EQ(batches[0].header.kind, BatchKind::kNormal);
  EXPECT_EQ(batches[1].header.kind, BatchKind::kLookupOnly);
  EXPECT_EQ(batches[1].header.known_position, Position{1});
  EXPECT_NEAR(batches[1].header.wall_time_us, time_us, 1000);
}

TEST_F(BatchingTest, OnlyWritesThatFreeMemoryPassItsExhaustion) {
  start_proxy();
  const ConnectionId id = connect_client();
  const auto send_pipeline = [&](bool lacks_only_memory) {
    for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
      get_application(index).is_space_available = false;
      get_application(index).lacks_only_memory = lacks_only_memory;
    }
    scheduler_.run_for(2s);
    const size_t first_index = get_application().batches.size();
    send_command(connect_client(), {"LEDGER.HOLD", "first", "account", "1"});
    send_command(id, {"LEDGER.RELEASE", "release", "hold"});
    send_command(id, {"LEDGER.HOLD", "new", "account", "1"});
    // It may depend on the refused write before it.
    send_command(id, {"LEDGER.RELEASE", "dependent", "new"});
    scheduler_.run_for(1s);
    std::vector<std::string> executed_ids;
    for (const auto& batch : std::span(get_application().batches).subspan(first_index)) {
      if (batch.header.kind == BatchKind::kNormal)
        executed_ids.insert(executed_ids.end(), batch.commands.begin(), batch.commands.end());
    }
    EXPECT_THAT(list_batches().back(), testing::Contains("dependent"));
    return executed_ids;
  };
  EXPECT_THAT(send_pipeline(/*lacks_only_memory=*/true), ElementsAre("release"));
  EXPECT_THAT(send_pipeline(/*lacks_only_memory=*/false), testing::IsEmpty());
}

TEST_F(BatchingTest, ReadsShareTheBatchOfWritesThatFreeMemory) {
  start_proxy();
  const ConnectionId id = connect_client();
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
    get_application(index).is_space_available = false;
    get_application(index).lacks_only_memory = true;
  }
  scheduler_.run_for(2s);
  for (int number = 0; number < 20; ++number) {
    send_command(id, {"LEDGER.BALANCE", "account"});
    send_command(id, {"LEDGER.RELEASE", std::to_string(number), "hold"});
  }
  scheduler_.run_for(1s);
  size_t command_count = 0;
  for (const auto& batch : get_application().batches) {
    if (batch.header.kind == BatchKind::kNormal) command_count += batch.commands.size();
  }
  EXPECT_EQ(command_count, 40);
}

class ExhaustedMemoryTest : public BatchingTest {
 protected:
  ExhaustedMemoryTest() {
    start_proxy();
    for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
      get_application(index).is_space_available = false;
      get_application(index).lacks_only_memory = true;
    }
    scheduler_.run_for(2s);
  }

  // Returns the request IDs in normal batches.
  std::vector<std::string> list_admitted_ids() {
    scheduler_.run_for(1s);
    std::vector<std::string> ids;
    for (const auto& batch : get_application().batches) {
      if (batch.header.kind == BatchKind::kNormal)
        ids.insert(ids.end(), batch.commands.begin(), batch.commands.end());
    }
    return ids;
  }
};

TEST_F(ExhaustedMemoryTest, CaptureThatMayCreateAnAccountIsRefused) {
  send_command(connect_client(), {"LEDGER.CAPTURE", "partial", "hold", "1", "TO", "new", "KEEP"});
  send_command(connect_client(), {"LEDGER.CAPTURE", "whole", "hold", "1", "TO", "new"});
  send_command(connect_client(), {"LEDGER.CAPTURE", "debit", "hold", "1", "MEMO", "TO"});
  EXPECT_THAT(list_admitted_ids(), ElementsAre("debit"));
}

TEST_F(ExhaustedMemoryTest, PipelineOfAlternatingWritesTakesFewBatches) {
  const ConnectionId id = connect_client();
  for (int number = 0; number < 100; ++number) {
    send_command(id, {"LEDGER.RELEASE", fmt::format("release{}", number), "hold"});
    send_command(id, {"LEDGER.HOLD", fmt::format("new{}", number), "account", "1"});
  }
  EXPECT_THAT(list_admitted_ids(), ElementsAre("release0"));
  EXPECT_THAT(list_batches().back(), testing::Contains("release99"));
  EXPECT_LE(list_batches().size(), 5);
}

TEST_F(ExhaustedMemoryTest, RefusalCoversTheRestOfAPausedPipelineButNotTheNextOne) {
  const ConnectionId id = connect_client();
  Bytes pipeline = encode_resp_command({"LEDGER.HOLD", "new", "account", "1"});
  for (size_t number = 0; number < 3 * options_.max_pipelined_commands; ++number)
    pipeline += encode_resp_command({"LEDGER.RELEASE", fmt::format("release{}", number), "new"});
  send_bytes(id, pipeline);
  EXPECT_THAT(list_admitted_ids(), testing::IsEmpty());
  EXPECT_THAT(list_batches().back().back(),
              fmt::format("release{}", 3 * options_.max_pipelined_commands - 1));
  send_command(id, {"LEDGER.RELEASE", "next", "hold"});
  EXPECT_THAT(list_admitted_ids(), ElementsAre("next"));
}

TEST_F(ExhaustedMemoryTest, KnownIssueRefusalCoversAnUnrelatedReleaseOfItsConnection) {
  const ConnectionId id = connect_client();
  send_command(id, {"LEDGER.HOLD", "new", "account", "1"});
  send_command(id, {"LEDGER.RELEASE", "unrelated", "hold"});
  const bool is_admitted = !list_admitted_ids().empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_admitted), "is_admitted");
}

TEST_F(ExhaustedMemoryTest, AnsweredRetryRefusesNoLaterRelease) {
  const ConnectionId id = connect_client();
  send_command(id, {"LEDGER.HOLD", "committed", "account", "1"});
  send_command(id, {"LEDGER.RELEASE", "release", "committed"});
  EXPECT_THAT(list_admitted_ids(), ElementsAre("release"));
}

TEST_F(ExhaustedMemoryTest, KnownIssueRetriesBetweenReleasesTakeACommitEach) {
  const ConnectionId id = connect_client();
  for (int number = 0; number < 20; ++number) {
    send_command(id, {"LEDGER.HOLD", fmt::format("committed{}", number), "account", "1"});
    send_command(id, {"LEDGER.RELEASE", fmt::format("release{}", number), "hold"});
  }
  EXPECT_THAT(list_admitted_ids(), testing::SizeIs(20));
  const size_t batch_count = list_batches().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(batch_count, 10), "batch_count");
}

TEST_F(ExhaustedMemoryTest, ConnectionsWithAlternatingWritesTakeFewBatches) {
  for (int number = 0; number < 100; ++number) {
    send_command(connect_client(), {"LEDGER.RELEASE", fmt::format("release{}", number), "hold"});
    send_command(connect_client(), {"LEDGER.HOLD", fmt::format("new{}", number), "account", "1"});
  }
  EXPECT_THAT(list_admitted_ids(),
              testing::AllOf(testing::SizeIs(100), testing::Each(StartsWith("release"))));
  EXPECT_LE(list_batches().size(), 10);
}

TEST_F(BatchingTest, VoidBatchYieldsTimeoutAndIsNotResubmitted) {
  start_proxy();
  const ConnectionId id = connect_client();
  get_application().outcome = BatchOutcome::kVoid;
  send_command(id, {"LOG.APPEND", "a", ""});
  EXPECT_THAT(receive_bytes(id), StartsWith("-TIMEOUT "));
  EXPECT_EQ(receive_bytes(id, 10s), "");
  EXPECT_EQ(list_batches().size(), 1u);
}

TEST_F(BatchingTest, CommandInsideAPipelineIsDeferredWithItsSuccessors) {
  start_proxy();
  const ConnectionId first = connect_client();
  const ConnectionId second = connect_client();
  set_deferral(Deferral::kNewId);
  send_command(first, {"LOG.APPEND", "old", ""});
  send_command(first, {"LOG.APPEND", "b", ""});
  send_command(second, {"LOG.APPEND", "a", ""});
  EXPECT_EQ(receive_bytes(first), ":2\r\n:3\r\n");
  EXPECT_EQ(receive_bytes(second), ":1\r\n");
  EXPECT_THAT(list_batches(),
              ElementsAre(ElementsAre("deferred", "skipped", "a"), ElementsAre("old", "b")));
  EXPECT_EQ(proxy_->get_status().fast_commits + proxy_->get_status().slow_commits, 3u);
}

TEST_F(BatchingTest, DeferredCommandBacksOffAndHoldsUpOnlyItsConnection) {
  start_proxy();
  const ConnectionId first = connect_client();
  const ConnectionId second = connect_client();
  set_deferral(Deferral::kReading);
  send_command(first, {"LOG.APPEND", "old", ""});
  EXPECT_EQ(receive_bytes(first, 50ms), "");
  send_command(first, {"LOG.APPEND", "b", ""});
  send_command(second, {"LOG.APPEND", "a", ""});
  EXPECT_EQ(receive_bytes(second, 50ms), ":1\r\n");
  EXPECT_EQ(receive_bytes(first, 1s), "");
  EXPECT_LT(list_batches().size(), 50u);
  set_deferral(std::nullopt);
  EXPECT_EQ(receive_bytes(first), ":2\r\n:3\r\n");
  // A later known position could hide an execution by an earlier copy of a batch.
  EXPECT_EQ(get_application().batches.end()[-2].header.known_position, Position{0});
}

TEST_F(BatchingTest, ResubmissionNamesWhatItsFirstBatchKnew) {
  start_proxy();
  const ConnectionId id = connect_client();
  send_command(id, {"LOG.APPEND", "a", ""});
  EXPECT_EQ(receive_bytes(id), ":1\r\n");
  set_deferral(Deferral::kReading);
  send_command(id, {"LOG.APPEND", "old", ""});
  EXPECT_EQ(receive_bytes(id), "");
  set_deferral(std::nullopt);
  EXPECT_EQ(receive_bytes(id), ":2\r\n");
  const BatchTrailer& trailer = get_application().batches.back().trailer;
  EXPECT_EQ(trailer.deferred_position, Position{1});
  EXPECT_EQ(trailer.known_index, LogIndex{1});
}

// Without its mark, the command would make every replica wait for the read.
TEST_F(BatchingTest, CommandStaysDeferrableForAnyCountOfDeferrals) {
  start_proxy();
  const ConnectionId id = connect_client();
  set_deferral(Deferral::kReading);
  send_command(id, {"LOG.APPEND", "old", ""});
  EXPECT_EQ(receive_bytes(id, 4s), "");
  EXPECT_GT(list_batches().size(), 100u);
  EXPECT_THAT(list_batches(), ::testing::Each(ElementsAre("deferred")));
  set_deferral(std::nullopt);
  EXPECT_EQ(receive_bytes(id), ":1\r\n");
}

TEST_F(BatchingTest, BacklogOfDeferredCommandsIsSubmittedAtABoundedRate) {
  start_proxy();
  set_deferral(Deferral::kReading);
  for (int count = 0; count < 2000; ++count)
    send_command(connect_client(), {"LOG.APPEND", "old", ""});
  const auto count_deferrals = [&] {
    return collect_metric_table(*proxy_).at("proxy_deferrals_total");
  };
  scheduler_.run_for(300ms);
  const double first_count = count_deferrals();
  scheduler_.run_for(200ms);
  EXPECT_NEAR(count_deferrals() - first_count, 200ms / 50us, 400);
}

TEST_F(BatchingTest, DeferredCommandThatExpiresHasAnUnknownOutcome) {
  options_.request_timeout = 50ms;
  start_proxy();
  const ConnectionId id = connect_client();
  set_deferral(Deferral::kReading);
  send_command(id, {"LOG.APPEND", "old", ""});
  EXPECT_THAT(receive_bytes(id, 51ms), StartsWith("-TIMEOUT "));
  send_command(id, {"LOG.APPEND", "a", ""});
  EXPECT_EQ(receive_bytes(id, 5ms), ":1\r\n");
}

TEST_F(BatchingTest, DeferredWriteGetsNoSpaceOnlyIfNoEarlierCopyCanExecute) {
  start_proxy();
  const ConnectionId id = connect_client();
  const auto resubmit_without_space = [&] {
    set_deferral(Deferral::kReading);
    send_command(id, {"LOG.APPEND", "old", ""});
    scheduler_.run_for(10ms);
    for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
      get_application(index).is_space_available = false;
    }
    scheduler_.run_for(500ms);
    set_deferral(std::nullopt);
    Bytes reply = receive_bytes(id);
    EXPECT_THAT(list_batches().back(), ElementsAre("refused"));
    return reply;
  };
  EXPECT_THAT(resubmit_without_space(), StartsWith("-TIMEOUT "));
  EXPECT_THAT(resubmit_without_space(), StartsWith("-NOSPACE "));
}

// See DedupWindowTest.DelayedCopyWithAnEarlierWindowCancelsAfterForgotten.
TEST_F(BatchingTest, DeferredCancelGetsForgottenOnlyIfNoEarlierCopyCanExecute) {
  start_proxy();
  const ConnectionId id = connect_client();
  const ConnectionId other_id = connect_client();
  const auto defer_cancel = [&] {
    set_deferral(Deferral::kReading);
    send_command(id, {"REQUEST.CANCEL", "old", "SINCE", "0"});
    scheduler_.run_for(500ms);
    set_deferral(std::nullopt);
    return receive_bytes(id);
  };
  set_deferral(Deferral::kReading);
  send_command(id, {"LOG.APPEND", "old", ""});
  send_command(other_id, {"LOG.APPEND", "a", ""});
  EXPECT_EQ(receive_bytes(other_id), ":1\r\n");
  // The cancel's first batch has known position 1, and its resubmissions with the append have 0.
  for (const size_t count = list_batches().size(); list_batches().size() == count;)
    scheduler_.run_for(10us);
  EXPECT_THAT(defer_cancel(), StartsWith(":2\r\n-TIMEOUT "));
  EXPECT_THAT(defer_cancel(), StartsWith("-FORGOTTEN "));
}

// See journal/bugs/forgotten_cancels_take_a_commit_each.md.
TEST_F(BatchingTest, KnownIssueSkippedCancelBesideAnOlderResubmissionGetsTimeout) {
  start_proxy();
  const ConnectionId id = connect_client();
  const ConnectionId other_id = connect_client();
  set_deferral(Deferral::kReading);
  send_command(id, {"LOG.APPEND", "old", ""});
  send_command(other_id, {"LOG.APPEND", "a", ""});
  ASSERT_EQ(receive_bytes(other_id), ":1\r\n");
  for (const size_t count = list_batches().size(); list_batches().size() == count;)
    scheduler_.run_for(10us);
  send_command(id, {"REQUEST.CANCEL", "absent", "SINCE", "0"});
  scheduler_.run_for(500ms);
  set_deferral(std::nullopt);
  const Bytes replies = receive_bytes(id);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(replies, StartsWith(":2\r\n-FORGOTTEN ")), "SINCE left");
}

TEST_F(BatchingTest, EachCommandTimesOutByItsOwnArrivalAndIsThenAbandoned) {
  start_proxy();
  const ConnectionId id = connect_client();
  is_proxy_connected_ = false;
  send_command(id, {"LOG.APPEND", "a", ""});
  EXPECT_EQ(receive_bytes(id, 900ms), "");
  send_command(id, {"LOG.READ", "1", "1"});
  send_command(id, {"PING"});
  EXPECT_EQ(receive_bytes(id, 4099ms), "");
  EXPECT_THAT(receive_bytes(id, 2ms), MatchesRegex("-TIMEOUT [^\n]*5000 ms[^\n]*\n"));
  EXPECT_THAT(receive_bytes(id, 1s), MatchesRegex("-TIMEOUT [^\n]*\n\\+PONG\r\n"));
  is_proxy_connected_ = true;
  scheduler_.run_for(100ms);
  send_command(id, {"LOG.TAIL"});
  EXPECT_EQ(receive_bytes(id), ":0\r\n");
}

TEST_F(BatchingTest, CommandThatIsAboutToTimeOutIsRefusedAndNeverSubmitted) {
  options_.request_timeout = 20s;
  start_proxy();
  const ConnectionId id = connect_client();
  is_proxy_connected_ = false;
  send_command(id, {"LOG.TAIL"});
  scheduler_.run_for(50us);
  send_command(id, {"LOG.APPEND", "a", ""});
  scheduler_.run_for(18100ms);
  is_proxy_connected_ = true;
  EXPECT_THAT(receive_bytes(id, 5s), StartsWith(":0\r\n-OVERLOADED "));
  EXPECT_THAT(list_batches(), ElementsAre(ElementsAre("LOG.TAIL")));
}

TEST_F(BatchingTest, ReusedConnectionIdGetsNoReplyOfItsPredecessor) {
  start_proxy();
  const ConnectionId id = connect_client();
  send_command(id, {"LOG.APPEND", "submitted", ""});
  scheduler_.run_for(50us);
  send_command(id, {"LOG.APPEND", "queued", ""});
  close_client(id);
  ASSERT_EQ(connect_client(), id);
  EXPECT_EQ(receive_bytes(id), "");
  EXPECT_THAT(list_batches(), ElementsAre(ElementsAre("submitted")));
}

TEST_F(BatchingTest, BackpressurePausesAClientThatDoesNotReadAndLosesNothing) {
  options_.max_client_buffer_bytes = 1 << 20;
  options_.max_pipelined_commands = 3;
  start_proxy();
  const ConnectionId id = connect_client();
  clients_[id].is_reading = false;
  const Bytes message(10'000, 'x');
  Bytes expected_replies;
  for (int index = 1; index <= 200; ++index) {
    send_command(id, {"LOG.APPEND", "a", ""});
    send_command(id, {"ECHO", message});
    expected_replies += fmt::format(":{}\r\n$10000\r\n{}\r\n", index, message);
  }
  scheduler_.run_for(1s);
  EXPECT_EQ(proxy_->get_input_capacity(id), 0u);
  EXPECT_GT(clients_[id].unsent.size(), 1'500'000u);
  clients_[id].is_reading = true;
  EXPECT_TRUE(receive_bytes(id, 1s) == expected_replies);
}

TEST_F(BatchingTest, EvictionTakesTheLongestStalledConnections) {
  options_.max_client_buffer_bytes = 1 << 20;
  start_proxy();
  const ConnectionId small = connect_client();
  send_bytes(small, "*1\r\n$4\r\nPI");
  std::vector<ConnectionId> stalled;
  for (int index = 0; index < 4; ++index) {
    scheduler_.run_for(1ms);
    send_bytes(stalled.emplace_back(connect_client()), "*1\r\n$900000\r\n" + Bytes(300'000, 'x'));
  }
  EXPECT_TRUE(proxy_->is_finished(stalled[0]));
  EXPECT_FALSE(proxy_->is_finished(stalled[3]));
  send_bytes(small, "NG\r\n");
  EXPECT_EQ(receive_bytes(small), "+PONG\r\n");
}

TEST_F(BatchingTest, LongStalledConnectionDoesNotKeepMemoryLowForOthers) {
  options_.max_client_buffer_bytes = 1 << 20;
  start_proxy();
  const ConnectionId stalled = connect_client();
  const ConnectionId other = connect_client();
  const size_t normal_capacity = proxy_->get_input_capacity(other);
  send_bytes(stalled, "*1\r\n$900000\r\n" + Bytes(600'000, 'x'));
  scheduler_.run_for(9s);
  EXPECT_FALSE(proxy_->is_finished(stalled));
  EXPECT_LT(proxy_->get_input_capacity(other), normal_capacity);
  scheduler_.run_for(3s);
  EXPECT_TRUE(proxy_->is_finished(stalled));
  EXPECT_EQ(proxy_->get_input_capacity(other), normal_capacity);
}

TEST_F(BatchingTest, PipelineOfAlternatingReadsAndWritesTakesOneBatch) {
  options_.request_timeout = 20ms;
  start_proxy();
  const ConnectionId id = connect_client();
  Bytes expected_replies;
  for (int position = 1; position <= 400; ++position) {
    send_command(id, {"LOG.APPEND", "a", ""});
    send_command(id, {"LOG.TAIL"});
    expected_replies += fmt::format(":{0}\r\n:{0}\r\n", position);
  }
  EXPECT_TRUE(receive_bytes(id, 1s) == expected_replies);
  EXPECT_EQ(list_batches().size(), 1u);
}

TEST_F(BatchingTest, RetryOfAnOverdueWriteSharesItsCommitAndKeepsItsConnectionsOrder) {
  start_proxy();
  const std::array ids = {connect_client(), connect_client(), connect_client(), connect_client()};
  is_proxy_connected_ = false;
  send_command(ids[0], {"LOG.APPEND", "a", "x"});
  send_command(ids[0], {"LOG.TAIL"});
  scheduler_.run_for(150ms);
  close_client(ids[0]);
  send_command(ids[1], {"LOG.APPEND", "a", "x"});
  send_command(ids[1], {"LOG.APPEND", "b", "x"});
  send_command(ids[2], {"LOG.APPEND", "a", "other"});
  send_command(ids[3], {"LOG.TAIL"});
  scheduler_.run_for(1ms);
  is_proxy_connected_ = true;
  EXPECT_EQ(receive_bytes(ids[1], 1s), ":1\r\n:3\r\n");
  EXPECT_THAT(list_batches(), ElementsAre(ElementsAre("a", "LOG.TAIL"),
                                          ElementsAre("a", "LOG.TAIL"), ElementsAre("b")));
}

TEST_F(BatchingTest, CoalescedRetryTimesOutByItsOwnArrival) {
  start_proxy();
  const std::array ids = {connect_client(), connect_client()};
  is_proxy_connected_ = false;
  send_command(ids[0], {"LOG.APPEND", "a", ""});
  scheduler_.run_for(150ms);
  send_command(ids[1], {"LOG.APPEND", "a", ""});
  EXPECT_EQ(receive_bytes(ids[1], 4999ms), "");
  EXPECT_THAT(receive_bytes(ids[1], 2ms), StartsWith("-TIMEOUT "));
  EXPECT_EQ(collect_metric_table(*proxy_).at("proxy_coalesced_commands_total"), 1);
}

TEST_F(BatchingTest, ProxyWithoutAQuorumRefusesNewCommandsOnceOneHasWaitedForASecond) {
  start_proxy();
  const std::array ids = {connect_client(), connect_client()};
  is_proxy_connected_ = false;
  send_command(ids[0], {"LOG.TAIL"});
  scheduler_.run_for(1100ms);
  send_command(ids[1], {"LOG.APPEND", "a", ""});
  EXPECT_THAT(receive_bytes(ids[1], 1ms), MatchesRegex("-OVERLOADED .*no leader answers.*"));
  send_command(ids[0], {"LOG.APPEND", "b", ""});
  EXPECT_THAT(receive_bytes(ids[0], 1ms), MatchesRegex("-TIMEOUT [^\n]*\n-OVERLOADED [^\n]*\n"));
  send_command(ids[1], {"LOG.APPEND", "c", ""});
  send_command(ids[1], {"LOG.APPEND", "d", ""});
  EXPECT_THAT(receive_bytes(ids[1], 1ms), MatchesRegex("(-OVERLOADED [^\n]*\n){2}"));
  is_proxy_connected_ = true;
  scheduler_.run_for(100ms);
  send_command(ids[1], {"LOG.TAIL"});
  EXPECT_EQ(receive_bytes(ids[1]), ":0\r\n");
}

TEST_F(BatchingTest, DrainingAnswersAcceptedCommandsAndNoOthers) {
  start_proxy();
  const ConnectionId id = connect_client();
  send_command(id, {"LOG.APPEND", "a", ""});
  send_command(id, {"LOG.READ", "9", "1", "BLOCK", "0"});
  proxy_->start_draining(scheduler_.read_clock());
  send_command(id, {"LOG.APPEND", "b", ""});
  EXPECT_FALSE(proxy_->is_finished(id) || proxy_->get_status().is_ready);
  EXPECT_EQ(receive_bytes(id), ":1\r\n*0\r\n");
  EXPECT_TRUE(proxy_->is_finished(id));
}

}  // namespace
}  // namespace cidrel
