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

 private:
  void send(PeerId /*destination*/, ByteView /*message*/) override { ++sent_message_count_; }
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
