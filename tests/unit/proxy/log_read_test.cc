#include <gmock/gmock.h>

#include "unit/proxy/proxy_fixture.h"

namespace cidrel {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

class LogReadTest : public ProxyFixture {
 protected:
  void SetUp() override {
    start_proxy();
    writer_ = connect_client();
    reader_ = connect_client();
    for (int index = 0; index < 5; ++index) append_entry();
  }

  void append_entry() {
    send_command(writer_, {"LOG.APPEND", "id", "x"});
    receive_bytes(writer_);
  }

  static Bytes format_entries(int first, int last) {
    Bytes reply = fmt::format("*{}\r\n", last - first + 1);
    for (int position = first; position <= last; ++position) {
      reply += fmt::format("*3\r\n:{0}\r\n{1}:{0}\r\n", position,
                           encode_resp_command({"LOG.APPEND", "id", "x"}));
    }
    return reply;
  }

  void update_applications(const std::function<void(RecordingApplication&)>& update) {
    for (ReplicaIndex index = 0; index < kReplicaCount; ++index) update(get_application(index));
  }

  size_t count_history_reads() {
    size_t count = 0;
    update_applications([&](auto& application) { count += application.history_read_count; });
    return count;
  }

  ConnectionId writer_;
  ConnectionId reader_;
};

TEST_F(LogReadTest, WaitsUntilAReplicaHasCommittedTheTail) {
  update_applications([](auto& application) { application.visible_position = {3}; });
  send_command(reader_, {"LOG.READ", "2", "2"});
  EXPECT_EQ(receive_bytes(reader_), format_entries(2, 3));
  send_command(reader_, {"LOG.READ", "2", "10"});
  EXPECT_EQ(receive_bytes(reader_), "");
  get_application().visible_position = {5};
  EXPECT_EQ(receive_bytes(reader_, 2s), format_entries(2, 5));
}

TEST_F(LogReadTest, FailsOverToAnyWorkingReplicaAndOtherwiseTimesOut) {
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
    get_application(index).is_history_available = false;
  }
  send_command(reader_, {"LOG.READ", "1", "10"});
  EXPECT_THAT(receive_bytes(reader_, 6s), AllOf(StartsWith("-TIMEOUT"), HasSubstr("damaged")));
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
    get_application(index).is_history_available = true;
    send_command(reader_, {"LOG.READ", "1", "10"});
    EXPECT_EQ(receive_bytes(reader_), format_entries(1, 5));
    get_application(index).is_history_available = false;
  }
}

TEST_F(LogReadTest, ReadsDoNotWaitForAReplicaThatHasJustPaused) {
  for (int index = 5; index < 7; ++index) append_entry();
  for (const ReplicaIndex follower : {1, 2}) {
    paused_replica_ = follower;
    // More distinct ranges than concurrent fetches.
    std::map<int, ConnectionId> readers;
    for (int from = 1; from <= 7; ++from) {
      send_command(readers[from] = connect_client(), {"LOG.READ", std::to_string(from), "10"});
    }
    scheduler_.run_for(200ms);
    for (const auto& [from, id] : readers)
      EXPECT_EQ(receive_bytes(id, 0s), format_entries(from, 7));
    paused_replica_.reset();
    for (const auto& [from, id] : readers) EXPECT_EQ(receive_bytes(id, 1s), "");
  }
}

TEST_F(LogReadTest, AsksReplicasWithOverdueCallsLast) {
  silent_replicas_ = get_mask(1) | get_mask(2);  // The leader is asked after the followers.
  send_command(reader_, {"LOG.READ", "1", "10"});
  EXPECT_EQ(receive_bytes(reader_, 2500ms), format_entries(1, 5));
  scheduler_.run_for(10s);
  send_command(reader_, {"LOG.READ", "2", "10"});
  EXPECT_EQ(receive_bytes(reader_), format_entries(2, 5));
  silent_replicas_ = get_mask(0);
  get_application(0).is_history_available = false;
  send_command(reader_, {"LOG.READ", "3", "10"});
  EXPECT_EQ(receive_bytes(reader_, 4s), format_entries(3, 5));
}

TEST_F(LogReadTest, ServesLargePagesOverASlowLink) {
  for (int index = 0; index < 60; ++index) {
    send_command(writer_, {"LOG.APPEND", "id", Bytes(60'000, 'x')});
    receive_bytes(writer_);
  }
  transfer_time_per_byte_ = 900ns;  // A page takes 3.2 s, and its first entries 0.5 s.
  send_command(reader_, {"LOG.READ", "6", "60"});
  EXPECT_THAT(receive_bytes(reader_, 2s), StartsWith("*"));
  transfer_time_per_byte_ = 600ns;
  scheduler_.run_for(5s);
  // Small pages must not make the next large one overdue.
  for (int index = 0; index < 50; ++index) {
    send_command(reader_, {"LOG.READ", "1", "1"});
    ASSERT_EQ(receive_bytes(reader_), format_entries(1, 1));
  }
  const size_t read_count = count_history_reads();
  send_command(reader_, {"LOG.READ", "6", "60"});
  EXPECT_THAT(receive_bytes(reader_, 2500ms).substr(0, 5), "*60\r\n");
  EXPECT_EQ(count_history_reads(), read_count + 1);
}

TEST_F(LogReadTest, PrefetchesNothingOverASlowLink) {
  for (int index = 0; index < 3000; ++index) send_command(writer_, {"LOG.APPEND", "id", "x"});
  receive_bytes(writer_, 1s);
  transfer_time_per_byte_ = 60us;  // A page takes over 0.5 s.
  for (const int from : {1, 501}) {
    send_command(reader_, {"LOG.READ", std::to_string(from), "500"});
    ASSERT_EQ(receive_bytes(reader_, 2s), format_entries(from, from + 499));
  }
  EXPECT_EQ(count_history_reads(), 2U);
}

TEST_F(LogReadTest, BlockedReadersLearnThatTheProxyIsCutOff) {
  send_command(reader_, {"LOG.READ", "6", "1", "BLOCK", "0"});
  send_command(writer_, {"LOG.READ", "6", "1", "BLOCK", "3000"});
  scheduler_.run_for(100ms);
  is_proxy_connected_ = false;
  scheduler_.run_for(options_.request_timeout + 1100ms);
  for (const ConnectionId id : {reader_, writer_})
    EXPECT_THAT(receive_bytes(id, 0s), StartsWith("-TIMEOUT"));
}

TEST_F(LogReadTest, BlockOutlastsAShortLossOfTheQuorum) {
  send_command(reader_, {"LOG.READ", "6", "1", "BLOCK", "2000"});
  scheduler_.run_for(100ms);
  is_proxy_connected_ = false;
  EXPECT_EQ(receive_bytes(reader_, 3s), "");
  is_proxy_connected_ = true;
  EXPECT_EQ(receive_bytes(reader_, 1s), "*0\r\n");
}

TEST_F(LogReadTest, BlockThatEndsJustAfterAPartitionIsNotEmpty) {
  send_command(reader_, {"LOG.READ", "6", "1", "BLOCK", "500"});
  scheduler_.run_for(100ms);
  is_proxy_connected_ = false;
  EXPECT_THAT(receive_bytes(reader_, options_.request_timeout + 1s), StartsWith("-TIMEOUT"));
}

TEST_F(LogReadTest, IsTrimmedAtAProxyThatRelays) {
  update_applications([](auto& application) { application.oldest_position = {5}; });
  silent_replicas_ = unlinked_replicas_ = get_mask(0);
  for (int round = 0; round < 2; ++round) {
    send_command(reader_, {"LOG.READ", "3", "10"});
    EXPECT_THAT(receive_bytes(reader_, 2s), StartsWith("-TRIMMED"));
  }
}

TEST_F(LogReadTest, IsNotTrimmedByTheLeaderAlone) {
  get_application(0).oldest_position = {5};
  silent_replicas_ = unlinked_replicas_ = get_mask(1) | get_mask(2);
  scheduler_.run_for(2s);
  send_command(reader_, {"LOG.READ", "3", "10"});
  EXPECT_THAT(receive_bytes(reader_, 6s), StartsWith("-TIMEOUT no replica served"));
}

TEST_F(LogReadTest, IsTrimmedOnlyIfAFollowerWithoutTcpHasTrimmedThePosition) {
  update_applications([](auto& application) { application.oldest_position = {5}; });
  get_application(1).oldest_position = {3};
  append_entry();
  for (ReplicaMask* faulty_replicas : {&refusing_replicas_, &silent_replicas_}) {
    *faulty_replicas = get_mask(1);
    send_command(reader_, {"LOG.READ", "2", "10"});
    EXPECT_THAT(receive_bytes(reader_, 6s),
                AllOf(StartsWith("-TRIMMED"), HasSubstr("position is 3")));
    send_command(reader_, {"LOG.READ", "3", "10"});
    EXPECT_THAT(receive_bytes(reader_, 6s), StartsWith("-TIMEOUT"));
    *faulty_replicas = 0;
  }
}

TEST_F(LogReadTest, CallsToUnreachableReplicasDoNotOccupyEveryThread) {
  update_applications([](auto& application) { application.oldest_position = {5}; });
  silent_replicas_ = unlinked_replicas_ = get_mask(0);
  // More distinct ranges than threads.
  std::vector<ConnectionId> readers;
  for (int count = 1; count <= 20; ++count) {
    send_command(readers.emplace_back(connect_client()), {"LOG.READ", "3", std::to_string(count)});
  }
  scheduler_.run_for(2s);
  for (const ConnectionId id : readers) EXPECT_THAT(clients_[id].received, StartsWith("-TRIMMED"));
}

TEST_F(LogReadTest, PollsOfAStoppedDownloadDoNotOccupyEveryThread) {
  update_applications([](auto& application) { application.first_loaded_position = {4}; });
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
    for (int count = 1; count <= 40; ++count)
      send_command(connect_client(), {"LOG.READ", "1", std::to_string(count)});
    scheduler_.run_for(3s);  // Two replicas download each range.
    silent_replicas_ = unlinked_replicas_ = get_mask(index);
    scheduler_.run_for(1500ms);
    send_command(reader_, {"LOG.READ", "5", "1", "BLOCK", "0"});
    EXPECT_EQ(receive_bytes(reader_, 200ms), format_entries(5, 5)) << index;
    silent_replicas_ = unlinked_replicas_ = 0;
    receive_bytes(reader_, 10s);
  }
}

// Their denial is required, because they answer probes.
TEST_F(LogReadTest, TrimmedReadsThatWaitForSilentReplicasDelayNoOtherRead) {
  update_applications([](auto& application) { application.oldest_position = {5}; });
  silent_replicas_ = get_mask(1) | get_mask(2);
  for (int count = 1; count <= 40; ++count)
    send_command(connect_client(), {"LOG.READ", "3", std::to_string(count)});
  scheduler_.run_for(2500ms);
  for (int round = 0; round < 4; ++round) {
    send_command(reader_, {"LOG.READ", "5", "1"});
    EXPECT_EQ(receive_bytes(reader_, 500ms), format_entries(5, 5));
  }
}

TEST_F(LogReadTest, TimesOutWhileItsFetchIsBlockedOrQueued) {
  are_calls_dropped_ = true;
  // More distinct ranges than threads.
  std::vector<ConnectionId> readers;
  for (int count = 1; count <= 20; ++count) {
    send_command(readers.emplace_back(connect_client()), {"LOG.READ", "1", std::to_string(count)});
  }
  scheduler_.run_for(options_.request_timeout - 1ms);
  for (const ConnectionId id : readers) EXPECT_EQ(clients_[id].received, "");
  scheduler_.run_for(2ms);
  for (const ConnectionId id : readers) EXPECT_THAT(clients_[id].received, StartsWith("-TIMEOUT"));
}

TEST_F(LogReadTest, TimeoutIncludesTheCommitOfTheTailAndEndsTheFetch) {
  update_applications([](auto& application) { application.visible_position = {3}; });
  is_proxy_connected_ = false;
  send_command(reader_, {"LOG.READ", "1", "10"});
  EXPECT_EQ(receive_bytes(reader_, options_.request_timeout - 1s), "");
  is_proxy_connected_ = true;
  EXPECT_THAT(receive_bytes(reader_, 1001ms), StartsWith("-TIMEOUT no replica served"));
  update_applications([](auto& application) { application.visible_position = {5}; });
  send_command(reader_, {"LOG.READ", "6", "1", "BLOCK", "500"});
  EXPECT_EQ(receive_bytes(reader_, 1s), "*0\r\n");
}

TEST_F(LogReadTest, ResumesPromptlyAfterAPartitionOfTheProxy) {
  are_calls_dropped_ = true;
  send_command(reader_, {"LOG.READ", "1", "10"});
  scheduler_.run_for(5ms);
  is_proxy_connected_ = false;
  EXPECT_EQ(receive_bytes(reader_, 1s), "");
  is_proxy_connected_ = true;
  are_calls_dropped_ = false;
  EXPECT_EQ(receive_bytes(reader_, 500ms), format_entries(1, 5));
}

TEST_F(LogReadTest, IsTrimmedOnlyIfNoReplicaHasThePosition) {
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
    update_applications([](auto& application) { application.oldest_position = {5}; });
    get_application(index).oldest_position = {3};
    send_command(reader_, {"LOG.READ", "3", "10"});
    EXPECT_EQ(receive_bytes(reader_), format_entries(3, 5));
    send_command(reader_, {"LOG.READ", "2", "10"});
    EXPECT_THAT(receive_bytes(reader_), AllOf(StartsWith("-TRIMMED"), HasSubstr("position is 3")));
  }
}

TEST_F(LogReadTest, IsNotTrimmedWhileAReplicaCannotTell) {
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
    update_applications([](auto& application) { application.oldest_position = {5}; });
    get_application(index).is_history_available = false;
    send_command(reader_, {"LOG.READ", "3", "10"});
    EXPECT_THAT(receive_bytes(reader_, 6s), StartsWith("-TIMEOUT"));
    get_application(index).is_history_available = true;
  }
}

TEST_F(LogReadTest, BlockedReadersOrderNothingWhileWaitingAndShareOneFetch) {
  std::vector<ConnectionId> readers;
  for (int index = 0; index < 1000; ++index) {
    send_command(readers.emplace_back(connect_client()), {"LOG.READ", "6", "10", "BLOCK", "0"});
  }
  scheduler_.run_for(100ms);
  const size_t batch_count = get_application().batches.size();
  close_client(readers.back());
  readers.pop_back();
  scheduler_.run_for(10s);
  EXPECT_EQ(get_application().batches.size(), batch_count);
  EXPECT_EQ(count_history_reads(), 0u);

  append_entry();
  for (const ConnectionId id : readers) EXPECT_EQ(receive_bytes(id, 1ms), format_entries(6, 6));
  EXPECT_LT(count_history_reads(), 5u);
}

TEST_F(LogReadTest, BlockEndsAtItsTimeoutAndDelaysLaterCommands) {
  send_command(reader_, {"LOG.READ", "6", "1", "BLOCK", "7000"});
  send_command(reader_, {"LOG.APPEND", "id", "x"});
  EXPECT_EQ(receive_bytes(reader_, 6999ms), "");
  EXPECT_EQ(receive_bytes(reader_), "*0\r\n:6\r\n");
}

TEST_F(LogReadTest, UnlimitedBlockEndsAfterTheInputEnds) {
  send_command(reader_, {"LOG.READ", "6", "1", "BLOCK", "0"});
  scheduler_.run_for(1s);
  proxy_->handle_input_end(scheduler_.read_clock(), reader_);
  EXPECT_EQ(receive_bytes(reader_, 6s), "*0\r\n");
  EXPECT_TRUE(proxy_->is_finished(reader_));
}

TEST_F(LogReadTest, SequentialConsumerGetsEachPageFromOneFetchAtAnyPace) {
  for (int index = 5; index < 5200; ++index) send_command(writer_, {"LOG.APPEND", "id", "x"});
  scheduler_.run_for(1s);
  for (const Duration pause : {0ms, 50ms}) {
    const size_t earlier_count = count_history_reads();
    Bytes expected_replies;
    for (int from = 1; from < 5200; from += 500) {
      send_command(reader_, {"LOG.READ", std::to_string(from), "500"});
      expected_replies += format_entries(from, std::min(from + 499, 5200));
      scheduler_.run_for(pause);
      if (from == 501 && pause > 0ms) {
        EXPECT_EQ(count_history_reads() - earlier_count, 8u);
      }
    }
    EXPECT_TRUE(receive_bytes(reader_, 1s) == expected_replies);
    EXPECT_EQ(count_history_reads() - earlier_count, 11u);
  }
}

TEST_F(LogReadTest, SlowDownloadStaysWithOneReplicaAndIsNotForgotten) {
  update_applications([](auto& application) { application.is_loading = true; });
  send_command(reader_, {"LOG.READ", "1", "2"});
  EXPECT_EQ(receive_bytes(reader_, 2400ms), "");
  std::vector<RecordingApplication*> asked;
  update_applications([&](auto& application) {
    if (application.history_read_count > 0) asked.push_back(&application);
  });
  ASSERT_EQ(asked.size(), 1u);
  EXPECT_EQ(receive_bytes(reader_, 1s), "");
  asked.front()->is_loading = false;
  EXPECT_EQ(receive_bytes(reader_, 200ms), format_entries(1, 2));
}

TEST_F(LogReadTest, AnyReplicaThatReachesTheArchiveServesTheReadOrItsRetry) {
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
    update_applications([](auto& application) { application.is_loading = true; });
    send_command(reader_, {"LOG.READ", "1", "2"});
    scheduler_.run_for(10ms);
    get_application(index).is_loading = false;
    Bytes reply = receive_bytes(reader_, 6s);
    if (reply.starts_with("-TIMEOUT")) {
      send_command(reader_, {"LOG.READ", "1", "2"});
      reply = receive_bytes(reader_, 6s);
    }
    EXPECT_EQ(reply, format_entries(1, 2));
  }
}

TEST_F(LogReadTest, PrefetchFromTheArchiveIsAtMostHalfOfWhatWasRead) {
  for (int index = 5; index < 9000; ++index) send_command(writer_, {"LOG.APPEND", "id", "x"});
  scheduler_.run_for(1s);
  update_applications([](auto& application) { application.is_loading = true; });
  send_command(reader_, {"LOG.READ", "9000", "1"});
  scheduler_.run_for(10ms);
  update_applications([](auto& application) { application.is_loading = false; });
  scheduler_.run_for(100ms);
  const size_t earlier_count = count_history_reads();
  for (size_t page_count = 1; page_count <= 8; ++page_count) {
    send_command(reader_, {"LOG.READ", std::to_string(page_count * 500), "500"});
    scheduler_.run_for(50ms);
    EXPECT_EQ(count_history_reads() - earlier_count, page_count + (page_count - 1) / 2);
  }
}

TEST_F(LogReadTest, NewLogIsNotTakenForArchivedLikeTheReplacedOne) {
  update_applications([](auto& application) { application.is_loading = true; });
  send_command(reader_, {"LOG.READ", "5", "1"});
  scheduler_.run_for(10ms);
  format_replicas();
  scheduler_.run_for(10s);
  writer_ = connect_client();
  reader_ = connect_client();
  for (int index = 0; index < 9000; ++index) send_command(writer_, {"LOG.APPEND", "id", "x"});
  scheduler_.run_for(1s);
  const size_t earlier_count = count_history_reads();
  for (const char* from : {"500", "1000"}) {
    send_command(reader_, {"LOG.READ", from, "500"});
    scheduler_.run_for(50ms);
  }
  // Two pages of an archive cause no prefetch.
  EXPECT_GT(count_history_reads() - earlier_count, 2u);
}

TEST_F(LogReadTest, FailedOrExpiredPrefetchDoesNotAffectALaterRead) {
  for (int index = 5; index < 3000; ++index) send_command(writer_, {"LOG.APPEND", "id", "x"});
  scheduler_.run_for(1s);
  update_applications([](auto& application) { application.visible_position = {1700}; });
  send_command(reader_, {"LOG.READ", "1", "500"});
  send_command(reader_, {"LOG.READ", "501", "500"});
  receive_bytes(reader_, 6s);
  update_applications([](auto& application) { application.visible_position = {3000}; });
  for (const int from : {1501, 1001}) {
    send_command(reader_, {"LOG.READ", std::to_string(from), "500"});
    EXPECT_TRUE(receive_bytes(reader_) == format_entries(from, from + 499));
  }
}

// Consumer N has read through position N, for N from 1 to 5.
class LiveFeedTest : public LogReadTest {
 protected:
  void SetUp() override {
    LogReadTest::SetUp();
    for (int last = 1; last <= 5; ++last) {
      send_command(consumers_[last] = connect_client(), {"LOG.READ", "1", std::to_string(last)});
      ASSERT_EQ(receive_bytes(consumers_[last]), format_entries(1, last));
    }
  }

  void append_entries(int count) {
    for (; count > 0; --count) send_command(writer_, {"LOG.APPEND", "id", "x"});
    receive_bytes(writer_, 300ms);
  }

  void continue_consumers() {
    for (const auto& [last, id] : consumers_)
      send_command(id, {"LOG.READ", std::to_string(last + 1), "10000"});
  }

  std::map<int, ConnectionId> consumers_;
};

TEST_F(LiveFeedTest, ConsumersAtDifferentPositionsShareOneFetch) {
  append_entries(4995);
  const size_t earlier_count = count_history_reads();
  continue_consumers();
  for (const auto& [last, id] : consumers_) {
    send_command(id, {"PING"});
    EXPECT_TRUE(receive_bytes(id) == format_entries(last + 1, 5000) + "+PONG\r\n") << last;
  }
  EXPECT_EQ(count_history_reads(), earlier_count + 1);
}

TEST_F(LiveFeedTest, CachedPagesOfAnySizeHaveTheRequestedEntries) {
  append_entries(4995);
  const size_t earlier_count = count_history_reads();
  int from = 2;
  for (const int count : {1, 7, 1300, 2, 700, 2600, 388}) {
    send_command(consumers_[1], {"LOG.READ", std::to_string(from), std::to_string(count)});
    EXPECT_TRUE(receive_bytes(consumers_[1]) == format_entries(from, from + count - 1)) << from;
    from += count;
  }
  EXPECT_EQ(count_history_reads(), earlier_count + 1);
}

TEST_F(LiveFeedTest, CacheOmitsNoAcknowledgedWrite) {
  send_command(consumers_[1], {"LOG.READ", "2", "1"});
  ASSERT_EQ(receive_bytes(consumers_[1]), format_entries(2, 2));
  update_applications([](auto& application) { application.visible_position = {5}; });
  append_entry();
  send_command(consumers_[1], {"LOG.READ", "3", "10"});
  EXPECT_EQ(receive_bytes(consumers_[1]), "");
  update_applications([](auto& application) { application.visible_position = {6}; });
  EXPECT_EQ(receive_bytes(consumers_[1], 1s), format_entries(3, 6));
}

TEST_F(LiveFeedTest, OtherFormatsShareNoEntries) {
  send_command(consumers_[1], {"LOG.READ", "2", "10", "WITHTIME"});
  EXPECT_THAT(receive_bytes(consumers_[1]), StartsWith("*4\r\n*4\r\n"));
  send_command(consumers_[2], {"LOG.READ", "3", "10"});
  EXPECT_EQ(receive_bytes(consumers_[2]), format_entries(3, 5));
}

TEST_F(LiveFeedTest, DoesNotWaitForSlowReadsOfOlderEntries) {
  append_entries(4995);
  send_command(reader_, {"LOG.READ", "4999", "1"});
  ASSERT_EQ(receive_bytes(reader_), format_entries(4999, 4999));
  transfer_time_per_byte_ = 5us;  // The whole log takes about 0.5 s.
  for (int from = 1; from <= 10; ++from)
    send_command(connect_client(), {"LOG.READ", std::to_string(from), "10000"});
  scheduler_.run_for(20ms);
  send_command(reader_, {"LOG.READ", "5000", "1"});
  EXPECT_EQ(receive_bytes(reader_, 20ms), format_entries(5000, 5000));
}

TEST_F(LiveFeedTest, ConsumerAtTheTailDoesNotWaitForTheBacklogOfAnother) {
  append_entries(4995);
  send_command(reader_, {"LOG.READ", "5000", "1"});
  ASSERT_EQ(receive_bytes(reader_), format_entries(5000, 5000));
  transfer_time_per_byte_ = 20us;  // The backlog takes about 2 s.
  send_command(consumers_[1], {"LOG.READ", "2", "1"});
  for (int position = 5001; position <= 5003; ++position) {
    send_command(reader_, {"LOG.READ", std::to_string(position), "1", "BLOCK", "0"});
    send_command(writer_, {"LOG.APPEND", "id", "x"});
    ASSERT_EQ(receive_bytes(reader_, 30ms), format_entries(position, position));
  }
}

TEST_F(LiveFeedTest, NewConnectionAtTheTailDoesNotWaitForBacklogs) {
  append_entries(4995);
  transfer_time_per_byte_ = 20us;
  for (int index = 0; index < 40; ++index)
    send_command(connect_client(), {"LOG.READ", std::to_string(10 + index), "900"});
  scheduler_.run_for(5ms);
  const ConnectionId blocking_reader = connect_client();
  const ConnectionId polling_reader = connect_client();
  send_command(blocking_reader, {"LOG.READ", "5001", "1", "BLOCK", "0"});
  send_command(polling_reader, {"LOG.READ", "5001", "1"});
  ASSERT_EQ(receive_bytes(polling_reader, 10ms), "*0\r\n");
  send_command(writer_, {"LOG.APPEND", "id", "x"});
  EXPECT_EQ(receive_bytes(blocking_reader, 30ms), format_entries(5001, 5001));
  send_command(polling_reader, {"LOG.READ", "5001", "1"});
  EXPECT_EQ(receive_bytes(polling_reader, 30ms), format_entries(5001, 5001));
}

TEST_F(LiveFeedTest, ConsumerJustBeforeANewFeedDoesNotWaitForBacklogs) {
  append_entries(4995);
  transfer_time_per_byte_ = 20us;
  for (int index = 0; index < 40; ++index)
    send_command(connect_client(), {"LOG.READ", std::to_string(10 + index), "900"});
  scheduler_.run_for(5ms);
  for (const int position : {5000, 4999}) {
    const ConnectionId consumer = connect_client();
    send_command(consumer, {"LOG.READ", std::to_string(position), "1", "BLOCK", "0"});
    EXPECT_EQ(receive_bytes(consumer, 30ms), format_entries(position, position));
  }
}

TEST_F(LiveFeedTest, ConsumerAtTheTailReplacesOneOfTheLaggingFeeds) {
  append_entries(4995);
  // Each of these consumers begins a feed, which then falls behind.
  for (int position = 5002; position <= 5008; position += 2) {
    send_command(writer_, {"LOG.APPEND", "id", "x"});
    send_command(writer_, {"LOG.APPEND", "id", "x"});
    receive_bytes(writer_, 60ms);
    send_command(reader_, {"LOG.READ", std::to_string(position), "1", "BLOCK", "0"});
    ASSERT_EQ(receive_bytes(reader_, 10ms), format_entries(position, position));
  }
  transfer_time_per_byte_ = 20us;
  for (int index = 0; index < 40; ++index)
    send_command(connect_client(), {"LOG.READ", std::to_string(10 + index), "900"});
  append_entries(400);
  send_command(reader_, {"LOG.READ", "5100", "1000", "BLOCK", "0"});
  EXPECT_TRUE(receive_bytes(reader_, 300ms) == format_entries(5100, 5408));
}

TEST_F(LiveFeedTest, ConsumerGetsSmallerPagesAfterATimeoutOnASlowLink) {
  for (int index = 0; index < 100; ++index) {
    send_command(writer_, {"LOG.APPEND", "id", Bytes(60'000, 'x')});
    receive_bytes(writer_);
  }
  transfer_time_per_byte_ = 4us;  // The entries take 24 s.
  int from = 6;
  for (int timeout_count = 0; from <= 105;) {
    send_command(consumers_[5], {"LOG.READ", std::to_string(from), "1000"});
    const Bytes reply = receive_bytes(consumers_[5], options_.request_timeout + 100ms);
    if (reply.starts_with('*')) {
      from += std::stoi(reply.substr(1));
    } else {
      ASSERT_THAT(reply, StartsWith("-TIMEOUT"));
      ASSERT_LE(++timeout_count, 3) << from;
    }
  }
}

TEST_F(LiveFeedTest, UnreadableEntriesDelayOnlyTheirReaders) {
  append_entries(4995);
  update_applications([](auto& application) { application.first_loaded_position = {3}; });
  continue_consumers();
  scheduler_.run_for(500ms);
  for (const auto& [last, id] : consumers_)
    EXPECT_TRUE(receive_bytes(id, 0s) == (last == 1 ? "" : format_entries(last + 1, 5000))) << last;
}

TEST_F(LiveFeedTest, ContinuesBesideSilentReplicas) {
  append_entry();
  silent_replicas_ = get_mask(1) | get_mask(2);
  continue_consumers();
  scheduler_.run_for(2500ms);
  for (const auto& [last, id] : consumers_)
    EXPECT_EQ(receive_bytes(id, 0s), format_entries(last + 1, 6));
}

TEST_F(LogReadTest, ReaderMayCloseAtAnyMoment) {
  for (Duration delay = 0us; delay < 3ms; delay += 20us) {
    send_command(reader_, {"LOG.READ", "1", "10"});
    scheduler_.run_for(delay);
    close_client(reader_);
    reader_ = connect_client();
    send_command(reader_, {"LOG.READ", "2", "1"});
    EXPECT_EQ(receive_bytes(reader_, 20ms), format_entries(2, 2));
  }
}

}  // namespace
}  // namespace cidrel
