#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "protocol/commit/batch_grouper.h"
#include "protocol/execution/storage_queues.h"
#include "protocol/recovery/divergence_detector.h"
#include "support/instant_wal.h"
#include "support/silent_page_source.h"

namespace cidrel {
namespace {

// Replica 0 of 3 leads view 0.
class DivergenceTest : public testing::Test, private MessageSender {
 protected:
  DivergenceTest() { inputs_.state = ReplicaState::kNormal; }

  void execute_through(LogIndex index, Position position) {
    queues_.events.get_staged().push_back(
        {.content = StorageProgress{.final_index = index,
                                    .commit_position = position,
                                    .position_conflict_index = kDisputedIndex}});
    queues_.events.flush();
    ASSERT_TRUE(execution_.receive_events());
    detector_.record_own_progress();
  }

  void receive_heartbeat(ReplicaIndex peer, LogIndex index, Position position) {
    detector_.compare_heartbeat(peer, {.state = ReplicaState::kNormal,
                                       .commit_position = position,
                                       .execution = {.final_index = index}});
  }

  void report_state_hash(LogIndex index, uint64_t hash) {
    queues_.events.get_staged().push_back(
        {.content = StorageProgress{.final_index = index, .digest = {index, {.low = hash}}}});
    queues_.events.flush();
    ASSERT_TRUE(execution_.receive_events());
  }

  void receive_state_hash(ReplicaIndex peer, LogIndex index, uint64_t hash) {
    inputs_.peers[peer].last_receive_time = inputs_.now.monotonic;
    detector_.compare_heartbeat(peer,
                                {.state = ReplicaState::kNormal, .digest = {index, {.low = hash}}});
  }

  static constexpr LogIndex kDisputedIndex{10};

  ReplicaInputs inputs_{{MonotonicTime(1000s), LocalTime(1000s)}, PeerTable(0b110)};
  InstantWal wal_;
  SilentPageSource page_source_;
  StorageQueues queues_;
  StorageClient execution_{queues_};
  ReplicaContext context_{{.index = 0, .replica_count = 3},
                          {},
                          inputs_,
                          *WalReplay({}).finish(),
                          *this,
                          wal_,
                          page_source_,
                          execution_};
  DivergenceDetector detector_{context_};
  size_t sent_message_count_ = 0;
  Bytes last_message_;

 private:
  void send(PeerId /*destination*/, ByteView message) override {
    ++sent_message_count_;
    last_message_ = message;
  }
  void multicast(ReplicaMask /*destinations*/, ByteView /*message*/) override {}
};

TEST_F(DivergenceTest, OnlyAnExactMatchEndsADispute) {
  execute_through(kDisputedIndex, {100});
  execute_through({20}, {200});
  receive_heartbeat(1, {15}, {150});
  EXPECT_EQ(detector_.find_disputed_index(), kDisputedIndex);
  receive_heartbeat(1, {20}, {200});
  EXPECT_EQ(detector_.find_disputed_index(), std::nullopt);
}

// Until the third replica reports, the leader has the same evidence whether it is right or wrong.
TEST_F(DivergenceTest, KnownIssueTwoReplicasThatDisagreeAnswerNothingWithoutTheThird) {
  execute_through({20}, {200});
  receive_heartbeat(1, {20}, {200});
  execute_through({30}, {300});
  receive_heartbeat(1, {30}, {301});
  const bool is_disputed = detector_.find_disputed_index().has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_disputed), "is_disputed");

  DivergenceDetector wrong_detector = detector_;
  wrong_detector.compare_heartbeat(2, {.state = ReplicaState::kNormal,
                                       .commit_position = {301},
                                       .execution = {.final_index = {30}}});
  EXPECT_NE(wrong_detector.find_divergence(), std::nullopt);
  receive_heartbeat(2, {30}, {300});
  EXPECT_EQ(detector_.find_disputed_index(), std::nullopt);
  EXPECT_EQ(detector_.find_divergence(), std::nullopt);
}

TEST_F(DivergenceTest, StateHashBetweenCheckpointsIsDisputedAndThenStopsTheReplica) {
  report_state_hash({3}, 1);
  EXPECT_EQ(detector_.choose_heartbeat_digest(1).index, LogIndex{3});
  receive_state_hash(1, {3}, 2);
  EXPECT_EQ(detector_.find_disputed_index(), LogIndex{3});
  EXPECT_EQ(detector_.find_divergence(), std::nullopt);
  receive_state_hash(2, {3}, 2);
  EXPECT_EQ(detector_.find_divergence(), "the state hash at index 3 differs from a majority's");
}

TEST_F(DivergenceTest, OnlyAMatchAfterTheDifferingStateHashEndsTheDispute) {
  report_state_hash({2}, 1);
  report_state_hash({3}, 2);
  receive_state_hash(1, {3}, 9);
  receive_state_hash(1, {2}, 1);
  receive_state_hash(2, {2}, 1);
  EXPECT_EQ(detector_.find_disputed_index(), LogIndex{3});
  receive_state_hash(2, {3}, 2);
  EXPECT_EQ(detector_.find_disputed_index(), std::nullopt);
}

TEST_F(DivergenceTest, PeerThatSendsOnlyBoundaryHashesEndsTheDispute) {
  report_state_hash({3}, 1);
  receive_state_hash(1, {3}, 2);
  inputs_.peers[2].last_receive_time = inputs_.now.monotonic;
  detector_.compare_heartbeat(
      2, {.state = ReplicaState::kNormal, .execution = {.final_index = {3}}, .sequence = 1});
  EXPECT_EQ(detector_.find_disputed_index(), std::nullopt);
}

TEST_F(DivergenceTest, PeriodicStateHashIsComparedWithAPeerThatIsFarAheadOrBehind) {
  constexpr LogIndex kPeriodicIndex{DigestHistory::kPeriod};
  receive_state_hash(1, kPeriodicIndex, 2);
  for (LogIndex index{1}; index.value <= 50'000; ++index) report_state_hash(index, 1);
  receive_state_hash(1, {60'000}, 2);
  receive_state_hash(2, kPeriodicIndex, 2);
  EXPECT_NE(detector_.find_divergence(), std::nullopt);
  EXPECT_EQ(detector_.choose_heartbeat_digest(2).index.value % DigestHistory::kPeriod, 0U);
}

// The proxy would take it for the commit of a deposed leader's result at that index.
TEST_F(DivergenceTest, FollowerReportsNoCommitPointThatOnlyAPageHasRaised) {
  const OrderKey key{.batch_id = {1, 1}};
  LogPage page;
  page.append_entry(key, "payload");
  context_.log.append_page(std::move(page));
  ASSERT_EQ(context_.log.get_commit_point(), LogIndex{1});
  ProxyTable proxies(context_);
  const auto fetch_commit_point = [&] {
    proxies.record_message({.incarnation = 1}, kFirstProxyPeer);
    proxies.queue_reply(1);
    proxies.flush();
    return std::get<Reply>(decode_message(last_message_).value_or(Message())).commit_point;
  };
  EXPECT_EQ(fetch_commit_point(), LogIndex{});
  proxies.set_known_commit_point({1});
  EXPECT_EQ(fetch_commit_point(), LogIndex{1});
}

TEST_F(DivergenceTest, BatchWithAWithheldResultIsNoLongerBuffered) {
  constexpr BatchId kId{1, 1};
  ProxyTable proxies(context_);
  proxies.record_message({.incarnation = kId.proxy_incarnation}, kFirstProxyPeer);
  proxies.record_buffered_batch(kId);
  ASSERT_TRUE(proxies.is_buffered(kId));
  proxies.set_results_withheld(true);
  proxies.queue_grouped_result(kId, {1}, "results");
  EXPECT_FALSE(proxies.is_buffered(kId));
}

TEST_F(DivergenceTest, WithheldResultsReachNoResponder) {
  ProxyTable proxies(context_);
  BatchGrouper grouper(context_, proxies);
  for (const bool is_withheld : {true, false}) {
    const LogIndex index = context_.log.get_last_index() + 1;
    grouper.add_batch({1, index.value}, 1, "payload");
    const BatchPointer group = grouper.close_group();
    context_.log.append_synced({.batch_id = group->id}, group);
    ASSERT_TRUE(grouper.record_entry(group->id, index));
    context_.log.get_entry(index).results = encode_values(ByteView("results"));
    grouper.collect_results(index);
    proxies.set_results_withheld(is_withheld);
    grouper.send_results();
    EXPECT_EQ(sent_message_count_, is_withheld ? 0U : 1U);
  }
}

}  // namespace
}  // namespace cidrel
