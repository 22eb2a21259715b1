#include "protocol/recovery/recovery.h"

#include <gtest/gtest.h>

#include "protocol/execution/storage_queues.h"
#include "support/instant_wal.h"
#include "support/silent_page_source.h"

namespace cidrel {
namespace {

// Replica 2 of 3 recovers, and replica 0 leads view 0.
class RecoveryTest : public testing::Test, private MessageSender {
 protected:
  RecoveryTest() {
    inputs_.state = ReplicaState::kRecovering;
    for (const ReplicaIndex replica : {0, 1}) {
      Peer& peer = inputs_.peers[replica];
      peer.heartbeat.state = ReplicaState::kNormal;
      peer.has_answered = true;
      peer.last_receive_time = inputs_.now.monotonic;
    }
  }

  // Returns whether the recovery has begun to copy the leader's log.
  bool answer_requests() {
    for (int round = 0; round < 4 && recovery_.get_installer() == nullptr; ++round) {
      recovery_.poll();
      for (const ReplicaIndex replica : {0, 1}) {
        recovery_.handle_reply(replica, {.nonce = request_.nonce,
                                         .is_leading = replica == 0,
                                         .last_index = {5},
                                         .incarnations = request_.incarnations});
      }
    }
    return recovery_.get_installer() != nullptr;
  }

  LogInstaller::Progress receive_contradictory_sync() {
    recovery_.get_installer()->handle_sync(
        {.first_index = {2}, .previous_hash = {1}, .last_index = {5}});
    return recovery_.poll();
  }

  ReplicaInputs inputs_{{MonotonicTime(1000s), LocalTime(1000s)}, PeerTable(0b011)};
  InstantWal wal_;
  SilentPageSource page_source_;
  StorageQueues queues_;
  StorageClient execution_{queues_};
  ReplicaContext context_{{.index = 2, .replica_count = 3},
                          {},
                          inputs_,
                          *WalReplay({}).finish(),
                          *this,
                          wal_,
                          page_source_,
                          execution_};
  Recovery recovery_{context_, 1};

 private:
  void send(PeerId /*destination*/, ByteView /*message*/) override {}
  void multicast(ReplicaMask /*destinations*/, ByteView message) override {
    const std::optional<Message> decoded = decode_message(message);
    if (decoded && std::holds_alternative<RecoveryRequest>(*decoded))
      request_ = std::get<RecoveryRequest>(*decoded);
  }

  RecoveryRequest request_;
};

// The page was committed in a later view, but its source has restarted and labels it with view 0.
TEST_F(RecoveryTest, ContradictionAfterAPageCountsOnlyIfAMajorityConfirmsTheLeaderAgain) {
  ASSERT_TRUE(answer_requests());
  LogPage page;
  page.append_entry({.batch_id = {1, 1}}, "payload");
  context_.log.append_page(std::move(page));
  recovery_.restart_copy();
  ASSERT_EQ(receive_contradictory_sync(), LogInstaller::Progress::kFetching);

  ASSERT_TRUE(answer_requests());
  EXPECT_EQ(receive_contradictory_sync(), LogInstaller::Progress::kContradiction);
}

}  // namespace
}  // namespace cidrel
