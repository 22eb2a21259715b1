#include "replica/log_origin.h"

#include <gtest/gtest.h>

#include "protocol/types/quorum.h"
#include "storage/checkpoint/state_file.h"
#include "support/simulated_file_system.h"

namespace cidrel {
namespace {

// The directory's log was renewed in view 5 at index 100, and has a checkpoint at index 200. Its
// write-ahead log ends at index 50.
class LogOriginTest : public testing::Test {
 protected:
  LogOriginTest() {
    renewed_.renewal_point = {.view = {5}, .index = {100}, .is_confirmed = true};
    manifest_.summary.point.index = {200};
    restored_.metadata.disk_state = DiskState::kConfirmed;
  }

  Status check_replica(const LogLineage& stored) {
    CIDREL_RETURN_IF_ERROR(file_system_.create_directories("/data"));
    CIDREL_RETURN_IF_ERROR(write_metadata_file(file_system_, "/data/identity.lineage",
                                               {"lineage", 1},
                                               encode_values(stored, std::optional<LogBranch>())));
    CIDREL_ASSIGN_OR_RETURN(const LogOrigin origin, LogOrigin::open(file_system_, "/data"));
    return origin.check_replica(restored_, &manifest_, "cluster");
  }

  void expect_recovery_under(const LogLineage& expected) {
    EXPECT_EQ(restored_.lineage, expected);
    EXPECT_FALSE(restored_.metadata.is_complete());
  }

  simulation::Scheduler scheduler_;
  simulation::SimulatedFileSystem file_system_{scheduler_};
  LogLineage first_ = derive_lineage("cluster", 0);
  LogLineage renewed_ = renew_lineage(first_, 1);
  Manifest manifest_{.view = {5}, .log_id = renewed_.id.value};
  RestoredReplica restored_{.lineage = first_, .held_index = {50}};
};

TEST_F(LogOriginTest, TruncatedWalTakesTheRenewedLineage) {
  ASSERT_TRUE(check_replica(renewed_));
  expect_recovery_under(renewed_);
}

TEST_F(LogOriginTest, WalTruncatedToTheFirstReleaseTakesTheRenewedLineage) {
  restored_.lineage.reset();
  ASSERT_TRUE(check_replica(renewed_));
  expect_recovery_under(renewed_);
}

TEST_F(LogOriginTest, WalTruncatedToAnotherProposalTakesTheRenewedLineage) {
  restored_.lineage = renew_lineage(first_, 2);
  ASSERT_TRUE(check_replica(renewed_));
  expect_recovery_under(renewed_);
}

TEST_F(LogOriginTest, WalTruncatedToAnotherProposalRecoversWithAnEarlierCheckpoint) {
  restored_.lineage = renew_lineage(first_, 2);
  manifest_ = {.log_id = first_.id.value};
  ASSERT_TRUE(check_replica(renewed_));
  expect_recovery_under(renew_lineage(first_, 2));
}

TEST_F(LogOriginTest, TruncatedWalKeepsAnIdThatAnAcceptedLossReplaces) {
  const LogLineage accepted{.id = make_log_id(8), .replaced_ids = {renewed_.id, first_.id}};
  // This lineage has no renewal point, so only damage explains the earlier ID.
  EXPECT_FALSE(check_replica(accepted));
  restored_.metadata.disk_state = DiskState::kIncomplete;
  ASSERT_TRUE(check_replica(accepted));
  expect_recovery_under(first_);
}

TEST_F(LogOriginTest, WalTruncatedBeforeAnAcceptedLossTakesTheEstablishedLineage) {
  LogLineage accepted{.id = make_log_id(8), .replaced_ids = {first_.id}};
  manifest_.log_id = accepted.id.value;
  manifest_.view = manifest_.summary.point.key.view = {uint64_t{1} << kEpochShift};
  restored_.metadata.view = manifest_.view;
  restored_.metadata.disk_state = DiskState::kIncomplete;
  ASSERT_TRUE(check_replica(accepted));
  accepted.is_established = true;
  expect_recovery_under(accepted);
}

TEST_F(LogOriginTest, CheckpointWithoutLogIdNeedsAnEntryOfTheRenewedLog) {
  manifest_.log_id = 0;
  manifest_.summary.point.key.view = {4};
  ASSERT_TRUE(check_replica(renewed_));
  expect_recovery_under(first_);
  manifest_.summary.point.key.view = {5};
  ASSERT_TRUE(check_replica(renewed_));
  expect_recovery_under(renewed_);
}

TEST_F(LogOriginTest, OnlyEntriesOfTheRenewedLogMayFollowAGap) {
  restored_.held_index = {202};
  restored_.metadata.disk_state = DiskState::kIncomplete;
  restored_.fragments.keys = {{}, {.view = {4}}};
  EXPECT_FALSE(check_replica(renewed_));
  restored_.fragments.keys.back().view = {5};
  ASSERT_TRUE(check_replica(renewed_));
  expect_recovery_under(renewed_);
}

TEST_F(LogOriginTest, RefusesAWalPastTheRenewalIndex) {
  restored_.held_index = {101};
  EXPECT_FALSE(check_replica(renewed_));
}

TEST_F(LogOriginTest, RefusesAWalPastTheRenewalView) {
  restored_.metadata.view = restored_.metadata.last_normal_view = {5};
  EXPECT_FALSE(check_replica(renewed_));
}

TEST_F(LogOriginTest, RefusesACheckpointOfAnotherRenewal) {
  manifest_.log_id = renew_lineage(first_, 2).id.value;
  EXPECT_FALSE(check_replica(renewed_));
}

TEST_F(LogOriginTest, RefusesACheckpointPastASecondRenewal) {
  LogLineage third = renew_lineage(renewed_, 2);
  third.renewal_point = {.view = {6}, .index = {199}, .is_confirmed = true};
  EXPECT_FALSE(check_replica(third));
}

}  // namespace
}  // namespace cidrel
