#include <gtest/gtest.h>

#include "protocol/client/commit_tracker.h"
#include "protocol/recovery/loss_acceptance.h"

namespace cidrel {
namespace {

TEST(Quorums, FastQuorumSurvivesEveryViewChange) {
  for (const uint32_t count : {1, 3, 5, 7}) {
    const Quorums quorums(count);
    const uint32_t threshold = quorums.get_rebuild_threshold(quorums.get_majority());
    EXPECT_EQ(threshold, (count / 2 + 1) / 2 + 1);
    EXPECT_LT(count - quorums.get_fast_quorum(), threshold);
    EXPECT_EQ(quorums.get_rebuild_threshold(count), quorums.get_fast_quorum());
  }
  EXPECT_EQ(Quorums(5).get_rebuild_threshold(4), 3);
  EXPECT_EQ(Quorums(5).get_fast_quorum(), 4);
  EXPECT_EQ(Quorums(5).get_next_view_of(2, View{7}), View{12});
  EXPECT_EQ(Quorums(5).get_next_view_of(3, View{7}), View{8});
}

class CommitRuleTest : public ::testing::Test {
 protected:
  std::optional<CommitPath> decide_commit() const {
    return tracker_.decide(Quorums(5), sync_points_);
  }
  void add_result() { tracker_.add_result({1, LogIndex{10}, kHash, "results"}); }

  static constexpr Hash128 kHash{1, 2};
  CommitTracker tracker_;
  PerReplica<LogIndex> sync_points_{};
};

TEST_F(CommitRuleTest, NeedsTheLeadersResult) {
  for (ReplicaIndex replica = 0; replica < 5; ++replica) tracker_.add_vote(replica, kHash);
  EXPECT_FALSE(decide_commit());
  add_result();
  EXPECT_EQ(decide_commit(), CommitPath::kFast);
}

TEST_F(CommitRuleTest, FastPathNeedsFourOfFive) {
  add_result();
  for (ReplicaIndex replica = 0; replica < 3; ++replica) tracker_.add_vote(replica, kHash);
  tracker_.add_vote(3, {9, 9});
  EXPECT_FALSE(decide_commit());
  EXPECT_TRUE(tracker_.has_mismatch());
  sync_points_[3] = LogIndex{10};
  EXPECT_EQ(decide_commit(), CommitPath::kFast);
}

TEST_F(CommitRuleTest, SlowPathNeedsThreeSyncPointsAtTheIndex) {
  add_result();
  sync_points_ = {LogIndex{9}, LogIndex{10}, LogIndex{11}};
  EXPECT_FALSE(decide_commit());
  sync_points_[4] = LogIndex{10};
  EXPECT_EQ(decide_commit(), CommitPath::kSlow);
}

ReplicaStatus make_status(ReplicaState state, uint64_t view, uint64_t commit_point,
                          uint64_t sync_point) {
  return {.state = state,
          .view = View{view},
          .last_normal_view = View{view},
          .sync_point = LogIndex{sync_point},
          .commit_point = LogIndex{commit_point}};
}

// For logs that are prefixes of each other.
Result<Hash128> read_equal_hash(ReplicaIndex /*replica*/, LogIndex /*index*/) { return Hash128(); }

// The entries of view 1 committed in view 3. The leader of view 2 has others at their indexes.
TEST(LossAcceptance, PrefersACommittedEntryToADeposedLeaderOfALaterView) {
  const std::vector<std::optional<ReplicaStatus>> statuses{
      make_status(ReplicaState::kRecovering, 1, 20, 20),
      make_status(ReplicaState::kRecovering, 0, 0, 0),
      make_status(ReplicaState::kRestarting, 2, 10, 30)};
  const Result<LossPlan> plan =
      plan_loss_acceptance(statuses, 1, [](ReplicaIndex replica, LogIndex index) {
        return compute_hash128(encode_values(index > LogIndex{10} ? replica : 0, index));
      });
  EXPECT_EQ(Quorums(3).get_leader(plan->view), 0);
  EXPECT_EQ(plan->commit_point, LogIndex{20});

  const Result<LossPlan> longer = plan_loss_acceptance(statuses, 1, read_equal_hash);
  EXPECT_EQ(Quorums(3).get_leader(longer->view), 2);
  EXPECT_EQ(longer->commit_point, LogIndex{20});
  EXPECT_FALSE(plan_loss_acceptance(statuses, 1, [](ReplicaIndex replica, LogIndex) {
    return make_error("replica {} is unreachable", replica);
  }));
}

TEST(LossAcceptance, ChoosesTheLogWithTheCommittedEntries) {
  const ReplicaStatus empty = make_status(ReplicaState::kRecovering, 0, 0, 0);
  const ReplicaStatus damaged = make_status(ReplicaState::kRecovering, 9, 0, 0);
  const ReplicaStatus survivor = make_status(ReplicaState::kNormal, 8, 90, 100);
  const View view =
      plan_loss_acceptance({empty, damaged, std::nullopt, survivor, empty}, 1, read_equal_hash)
          ->view;
  EXPECT_EQ(Quorums(5).get_leader(view), 3);
  EXPECT_EQ(get_epoch(view), 1);

  EXPECT_FALSE(plan_loss_acceptance({survivor, survivor, empty}, 1, read_equal_hash));
  EXPECT_FALSE(plan_loss_acceptance({std::nullopt, std::nullopt, empty}, 1, read_equal_hash));
}

}  // namespace
}  // namespace cidrel
