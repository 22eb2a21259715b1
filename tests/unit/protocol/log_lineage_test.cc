#include <gmock/gmock.h>

#include "protocol/log/wal_replay.h"
#include "protocol/recovery/loss_acceptance.h"

namespace cidrel {
namespace {

std::optional<LogLineage> replay_lineage(const Metadata& metadata, ByteView payload) {
  Bytes record;
  encode_tagged<WalRecord>(kWalRecordVersion, metadata, record);
  WalReplay replay({});
  replay.handle_record(WalSequence{1}, record.append(payload));
  return replay.finish()->lineage;
}

TEST(LogLineage, IsDerivedOnlyForAFoundedLogOfTheFirstRelease) {
  const LogLineage lineage{.id = make_log_id(7), .replaced_ids = {make_log_id(99)}};
  EXPECT_EQ(replay_lineage({}, encode_values(lineage, uint8_t{0})), lineage);
  EXPECT_EQ(replay_lineage({.disk_state = DiskState::kNewlyFormatted}, ""), LogLineage{});
  EXPECT_EQ(replay_lineage({.disk_state = DiskState::kConfirmed}, ""), std::nullopt);
}

TEST(LogLineage, DerivedIdDependsOnClusterAndEpoch) {
  EXPECT_NE(derive_lineage("a", 0).id, derive_lineage("b", 0).id);
  EXPECT_THAT(derive_lineage("a", 2).replaced_ids,
              testing::ElementsAre(derive_lineage("a", 1).id, derive_lineage("a", 0).id));
  EXPECT_FALSE(derive_lineage("a", 2).replaces_log(derive_lineage("a", 2).id));
}

// For logs that are prefixes of each other.
Result<Hash128> read_equal_hash(ReplicaIndex /*replica*/, LogIndex /*index*/) { return Hash128(); }

TEST(LossAcceptance, LeavesTheChoiceBetweenUnrelatedLogsToTheOperator) {
  const auto make_status = [](uint64_t epoch, const LogLineage& lineage) {
    const View view{epoch << kEpochShift};
    return ReplicaStatus{
        .view = view, .last_normal_view = view, .last_index = {10}, .lineage = lineage};
  };
  const ReplicaStatus empty{.state = ReplicaState::kRecovering};
  const ReplicaStatus newest = make_status(2, derive_lineage("a", 2));
  const auto plan = plan_loss_acceptance({make_status(1, derive_lineage("a", 1)), newest, empty}, 8,
                                         read_equal_hash);
  EXPECT_EQ(plan->lineage.replaced_ids, derive_lineage("a", 3).replaced_ids);
  EXPECT_THAT(plan_loss_acceptance({make_status(1, derive_lineage("b", 1)), newest, empty}, 8,
                                   read_equal_hash)
                  .get_error()
                  .message,
              testing::ContainsRegex("with 10 batches .* unrelated log_id .* with 10 batches"));
}

TEST(LossAcceptance, ComparesALogWithTheFirstOfTwoRenewals) {
  const LogLineage first{.id = make_log_id(8)};
  LogLineage third = first;
  for (const uint64_t count : {1, 2}) {
    third = renew_lineage(third, count);
    third.renewal_point = {.view = {count}, .index = {10 * count}, .is_confirmed = true};
  }
  const auto is_related = [&](View view, LogIndex commit_point) {
    const ReplicaStatus old{.view = view,
                            .last_normal_view = view,
                            .last_index = commit_point,
                            .commit_point = commit_point,
                            .lineage = first};
    const ReplicaStatus current{
        .view = {2}, .last_normal_view = {2}, .last_index = {30}, .lineage = third};
    return plan_loss_acceptance({old, current, std::nullopt}, 8, read_equal_hash).is_ok();
  };
  EXPECT_TRUE(is_related({0}, {10}));
  EXPECT_FALSE(is_related({0}, {11}));
  EXPECT_FALSE(is_related({1}, {10}));
}

TEST(LossAcceptance, PrefersALongerLogToAnAcceptanceThatNoMajorityJoined) {
  const ReplicaStatus longer{.last_index = {30},
                             .sync_point = {30},
                             .commit_point = {30},
                             .lineage = derive_lineage("a", 0)};
  const View view{uint64_t{1} << kEpochShift};
  ReplicaStatus source{.view = view,
                       .last_normal_view = view,
                       .last_index = {10},
                       .sync_point = {10},
                       .lineage = derive_lineage("a", 1)};
  const auto choose_source = [&] {
    return Quorums(3).get_leader(
        plan_loss_acceptance({longer, source, std::nullopt}, 8, read_equal_hash)->view);
  };
  EXPECT_EQ(choose_source(), 1);
  source.lineage.is_established = false;
  EXPECT_EQ(choose_source(), 0);
}

TEST(LossAcceptance, DoesNotIgnoreTheLongerLogOfADivergedReplica) {
  const ReplicaStatus empty{.state = ReplicaState::kRecovering};
  const ReplicaStatus diverged{.state = ReplicaState::kDiverged, .last_index = {10}};
  EXPECT_FALSE(plan_loss_acceptance({empty, empty, diverged}, 8, read_equal_hash));
  EXPECT_TRUE(plan_loss_acceptance({empty, empty, std::nullopt}, 8, read_equal_hash));
}

}  // namespace
}  // namespace cidrel
