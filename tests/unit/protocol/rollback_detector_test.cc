// Which replies make a proxy refuse a log, and which must not.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/client/submitter.h"

namespace cidrel {
namespace {

constexpr View kOldView{1};  // Led by replica 1.
constexpr View kNewView{5};  // Led by replica 0.

// A proxy of five replicas that has moved from kOldView to kNewView, and has probed in both.
class RollbackDetectorTest : public testing::Test, MessageSender, CommitListener {
 protected:
  RollbackDetectorTest() {
    old_probe_time_ = send_probes();
    deliver_replies({2, 3, 1}, kOldView, old_probe_time_);
    deliver_replies({2, 3, 0}, kNewView, old_probe_time_);
    new_probe_time_ = send_probes();
  }

  MonotonicTime send_probes() {
    now_.monotonic += kIdleProbeInterval;
    submitter_.poll(now_);
    return now_.monotonic;
  }
  void deliver_replies(std::initializer_list<uint8_t> replicas, View view, MonotonicTime probe_time,
                       ReplicaState state = ReplicaState::kNormal, bool is_leading = true) {
    for (const uint8_t replica : replicas) {
      Reply reply{.proxy_incarnation = 1,
                  .replica = replica,
                  .state = state,
                  .view = view,
                  .commit_point = {10},
                  .newest_sent = probe_time};
      if (is_leading && state == ReplicaState::kNormal && replica == view.value % 5) {
        reply.policy.emplace();
        reply.leader_start = {.boot_nonce = 1, .index = {10}};
      }
      Bytes buffer;
      submitter_.handle_message(now_, PeerId{replica},
                                encode_message(reply, make_log_id(1), buffer));
    }
  }
  bool is_log_refused() const {
    return submitter_.describe_unavailability().find("refuses") != std::string::npos;
  }

  ClockReading now_{.monotonic = MonotonicTime(1s)};
  Submitter submitter_{5, 1, ProtocolOptions(), *this, *this, now_};
  MonotonicTime old_probe_time_;
  MonotonicTime new_probe_time_;

 private:
  void send(PeerId, ByteView) override {}
  void multicast(ReplicaMask, ByteView) override {}
  void handle_commit(uint64_t, ByteView, CommitPath) override {}
};

TEST_F(RollbackDetectorTest, MajorityThatServesALowerViewIsRefusedForCommandsAndLogReads) {
  deliver_replies({1, 2}, kOldView, new_probe_time_);
  ASSERT_TRUE(submitter_.has_quorum());
  deliver_replies({3}, kOldView, new_probe_time_);
  EXPECT_TRUE(is_log_refused());
  deliver_replies({0, 1, 2, 3, 4}, View{10}, send_probes());
  EXPECT_FALSE(submitter_.has_quorum());
  EXPECT_THAT(submitter_.list_read_sources(), testing::IsEmpty());
}

TEST_F(RollbackDetectorTest, ViewChangeIsNamedAsTheCauseOfAMissingQuorum) {
  deliver_replies({1, 2, 3, 4}, kNewView + 1, new_probe_time_, ReplicaState::kViewChange);
  ASSERT_FALSE(submitter_.has_quorum());
  EXPECT_THAT(submitter_.describe_unavailability(),
              testing::HasSubstr("5 of 5 replicas answer, and a commit needs 3; 4 of those that "
                                 "answer are in a view change"));
}

TEST_F(RollbackDetectorTest, DelayedRepliesOfALowerViewAreIgnored) {
  deliver_replies({0, 1, 2, 3, 4}, kOldView, old_probe_time_);
  EXPECT_FALSE(is_log_refused());
}

TEST_F(RollbackDetectorTest, RepliesToAProbeOfThePreviousViewAreIgnored) {
  deliver_replies({2}, View{7}, new_probe_time_);
  deliver_replies({0, 1, 3, 4}, kNewView, new_probe_time_);
  send_probes();
  deliver_replies({0, 1, 3, 4}, kNewView, new_probe_time_);
  EXPECT_FALSE(is_log_refused());
}

TEST_F(RollbackDetectorTest, DuplicateRepliesOfADeposedMinorityAreIgnored) {
  deliver_replies({1, 4, 1, 4, 1, 4}, kOldView, new_probe_time_);
  deliver_replies({0, 2, 3}, kOldView, new_probe_time_, ReplicaState::kRecovering);
  EXPECT_FALSE(is_log_refused());
}

// Their view change can still wait for the holder of the later commits.
TEST_F(RollbackDetectorTest, MajorityWithoutALeaderIsNotRefused) {
  deliver_replies({2, 3, 4}, kOldView, new_probe_time_);
  deliver_replies({1}, kOldView, new_probe_time_, ReplicaState::kNormal, /*is_leading=*/false);
  EXPECT_FALSE(is_log_refused());
}

TEST_F(RollbackDetectorTest, ReplicaThatHasLeftTheLowerViewDoesNotCount) {
  deliver_replies({1, 4}, kOldView, new_probe_time_);
  deliver_replies({4}, kNewView, new_probe_time_);
  deliver_replies({3}, kOldView, new_probe_time_);
  EXPECT_FALSE(is_log_refused());
}

}  // namespace
}  // namespace cidrel
