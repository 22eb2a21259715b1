#include "protocol/membership/replica_membership_selector.h"

#include <gtest/gtest.h>

#include "protocol/membership/membership_relation.h"
#include "protocol/membership/proxy_membership_selector.h"
#include "unit/protocol/memory_wal.h"

namespace cidrel {
namespace {

using Action = MembershipDecision::Action;

constexpr LogId kOriginalId = make_log_id(1 << 3);
constexpr LogId kOtherId = make_log_id(2 << 3);

LogPoint make_point(uint64_t index, uint32_t generation) {
  return {{index}, {make_first_view(0, generation) + 1, {}, {1, index}}, {index, index}};
}

Membership make_membership(uint32_t generation, std::vector<LogId> log_ids) {
  return {.first_view = make_first_view(0, generation),
          .voters = {{.name = "a", .slot = 0}, {.name = "b", .slot = 1}, {.name = "c", .slot = 2}},
          .learners = {{.name = "d", .slot = 3}},
          .seal = make_point(uint64_t{10} * generation, generation - 1),
          .log_ids = std::move(log_ids)};
}

// The member is a learner of generation 1 that has committed index 15.
class ReplicaMembershipSelectorTest : public testing::Test {
 protected:
  LocalMember describe_member() const {
    const View view = make_first_view(0, 1) + 1;
    return {membership_, lineage_, log_, view, view, view, DiskState::kLearner};
  }

  bool accepts_announcement(const MembershipReport& report) const {
    return ReplicaMembershipSelector::accepts_announcement(describe_member(), report);
  }

  std::optional<Action> evaluate_discovery(const std::vector<MembershipReport>& reports) {
    const auto decision = selector_.evaluate_discovery(now_, describe_member(), reports);
    return decision ? std::optional(decision->action) : std::nullopt;
  }

  MembershipReport make_own_report() const {
    return {membership_, {.name = "a", .lineage = lineage_, .is_serving = true}};
  }

  // Copies of the voters have resumed at `index`, and changed their members since.
  static MembershipReport make_renewed_report(uint64_t index) {
    const LogLineage lineage{.id = kOtherId,
                             .replaced_ids = {kOriginalId},
                             .is_renewed = true,
                             .renewal_point = RenewalPoint{.view = make_first_view(0, 1) + 2,
                                                           .index = {index},
                                                           .is_from_copies = true,
                                                           .is_confirmed = true}};
    return {make_membership(2, {kOtherId, kOriginalId}),
            {.name = "a", .lineage = lineage, .is_serving = true}};
  }

  static MembershipReport make_takeover_report(bool is_established) {
    Membership forced = make_membership(2, {kOriginalId});
    forced.seal = {.hash = {1}};
    forced.epoch = is_established;
    return {forced,
            {.name = "a",
             .lineage = {kOtherId, 0, {kOriginalId}, is_established},
             .view = make_first_view(1, 2),
             .is_serving = is_established}};
  }

  const Membership membership_ = make_membership(1, {kOriginalId});
  const LogLineage lineage_{kOriginalId};
  MemoryWal wal_;
  ReplicaLog log_{wal_, {.base = make_point(15, 1), .commit_point = {15}}};
  ReplicaMembershipSelector selector_;
  MonotonicTime now_{1h};
};

TEST_F(ReplicaMembershipSelectorTest, AcceptsALaterSealOfItsLogAlsoWithoutAReportedLog) {
  EXPECT_TRUE(accepts_announcement({make_membership(2, {kOriginalId}), {.lineage = lineage_}}));
  EXPECT_TRUE(accepts_announcement({make_membership(3, {kOriginalId})}));
  EXPECT_FALSE(accepts_announcement({make_membership(2, {kOtherId})}));
}

TEST_F(ReplicaMembershipSelectorTest, RefusesASealBeforeItsCommitPoint) {
  Membership membership = make_membership(2, {kOriginalId});
  membership.seal = make_point(12, 1);
  EXPECT_FALSE(accepts_announcement({membership}));
}

TEST_F(ReplicaMembershipSelectorTest, RefusesEveryAnnouncementOfAClone) {
  for (MembershipReport report :
       {make_renewed_report(15), make_takeover_report(false), make_takeover_report(true)}) {
    EXPECT_FALSE(accepts_announcement(report));
    // A learner of the clone that has yet to join the clone's log, and one of release 0.4.0.
    report.log.lineage = lineage_;
    EXPECT_FALSE(accepts_announcement(report));
    EXPECT_FALSE(accepts_announcement({report.membership}));
  }
}

TEST_F(ReplicaMembershipSelectorTest, FollowsADiscoveredRenewalOnlyAfterItsOwnLogHasStopped) {
  EXPECT_EQ(evaluate_discovery({make_own_report(), make_renewed_report(15)}), std::nullopt);
  now_ += 5s;
  EXPECT_EQ(evaluate_discovery({make_renewed_report(15)}), std::nullopt);
  now_ += 6s;
  EXPECT_EQ(evaluate_discovery({make_renewed_report(15)}), Action::kJoinRenewal);
  EXPECT_EQ(evaluate_discovery({make_renewed_report(14)}), Action::kStop);
}

TEST_F(ReplicaMembershipSelectorTest, LeavesAServingLogOnlyForAnEstablishedSuccessor) {
  EXPECT_EQ(evaluate_discovery({make_own_report(), make_takeover_report(false)}), std::nullopt);
  EXPECT_EQ(evaluate_discovery({make_own_report(), make_takeover_report(true)}),
            Action::kJoinSuccessor);
  MembershipReport unrelated = make_takeover_report(true);
  unrelated.log.lineage.replaced_ids.clear();
  EXPECT_EQ(evaluate_discovery({unrelated}), std::nullopt);
}

TEST_F(ReplicaMembershipSelectorTest, LearnerOfARenewedLogWaitsForItsOwnSuccessor) {
  const LogLineage renewed = make_renewed_report(15).log.lineage;
  MembershipReport takeover = make_takeover_report(true);
  takeover.log.lineage.id = make_log_id(3 << 3);
  takeover.log.lineage.replaced_ids = {renewed.id, kOriginalId};
  const View view = make_first_view(0, 2);
  const LocalMember own{takeover.membership, renewed, log_, view, view, view, DiskState::kLearner};
  EXPECT_FALSE(selector_.evaluate_discovery(now_, own, {&takeover, 1}));
}

class AnnouncedSuccessorTest : public ReplicaMembershipSelectorTest {
 protected:
  // Returns whether the member is suspended after a discovery that `answer_count` members answer.
  bool discover_members(size_t answer_count) {
    std::vector<MembershipReport> reports(answer_count, make_own_report());
    for (size_t index = 0; index < answer_count; ++index)
      reports[index].log.name = membership_.list_members()[index].name;
    EXPECT_EQ(evaluate_discovery(reports), std::nullopt);
    return selector_.find_announced_successor(describe_member()) != nullptr;
  }

  bool announce_and_discover(size_t answer_count) {
    selector_ = {};
    selector_.record_announcement(describe_member(), announced_, membership_.list_members());
    EXPECT_FALSE(discover_members(answer_count));
    return discover_members(1);
  }

  Membership announced_ = make_takeover_report(true).membership;
};

TEST_F(AnnouncedSuccessorTest, UnknownVotersSuspendOnlyWhileTwoMembersAreSilent) {
  EXPECT_FALSE(announce_and_discover(1));  // A clone has the same names.
  for (Member& voter : announced_.voters) voter.name += "-new";
  EXPECT_FALSE(announce_and_discover(3));
  EXPECT_TRUE(announce_and_discover(2));
  EXPECT_FALSE(discover_members(3));
}

TEST_F(AnnouncedSuccessorTest, KnownVotersSuspendOnlyAfterAFinishedTakeoverAtTheirAddresses) {
  for (const Member& voter : announced_.voters)
    announced_.takeover_voters.push_back({0, voter.get_id(), "clone"});
  announced_.takeover_voters[0].address = membership_.voters[0].address;
  EXPECT_FALSE(announce_and_discover(1));
  announced_.takeover_voters[1].address = membership_.voters[1].address;
  EXPECT_TRUE(announce_and_discover(1));
  announced_.epoch = 0;
  EXPECT_FALSE(announce_and_discover(1));
}

TEST_F(AnnouncedSuccessorTest, CloneInheritsTheTakeoverThatBeganTheOwnEpoch) {
  for (const Member& voter : announced_.voters)
    announced_.takeover_voters.push_back({0, voter.get_id(), voter.address});
  announced_.epoch = 2;
  LocalMember own = describe_member();
  own.view = make_first_view(1, 1);
  selector_.record_announcement(own, announced_, membership_.list_members());
  const MembershipReport report = make_own_report();
  for (int count = 0; count < 2; ++count)
    EXPECT_FALSE(selector_.evaluate_discovery(now_, own, {&report, 1}));
  EXPECT_EQ(selector_.find_announced_successor(own), nullptr);
}

TEST_F(AnnouncedSuccessorTest, UnnamedAnswerCountsAsOneMember) {
  for (Member& voter : announced_.voters) voter.name += "-new";
  selector_.record_announcement(describe_member(), announced_, membership_.list_members());
  // A stalled peer neither prevents nor ends the suspension.
  for (int count = 0; count < 3; ++count)
    EXPECT_EQ(evaluate_discovery({make_own_report(), {membership_}}), std::nullopt);
  EXPECT_NE(selector_.find_announced_successor(describe_member()), nullptr);
  // Members of release 0.4.0 end it.
  EXPECT_EQ(evaluate_discovery({make_own_report(), {membership_}, {membership_}}), std::nullopt);
  EXPECT_EQ(selector_.find_announced_successor(describe_member()), nullptr);
}

TEST_F(ReplicaMembershipSelectorTest, LoneAcceptorDiscardsOnlyEntriesOfTheServingLog) {
  const auto decide_after_timeout = [&](std::vector<LogId> replaced_ids) {
    const MembershipReport takeover = make_takeover_report(false);
    const LogLineage lineage{.id = make_log_id(3 << 3), .replaced_ids = std::move(replaced_ids)};
    const View view = takeover.log.view;
    const LocalMember own{takeover.membership,  lineage, log_, view, view, view,
                          DiskState::kConfirmed};
    std::vector reports(2, make_own_report());
    reports[1].log.name = "b";
    ReplicaMembershipSelector selector;
    EXPECT_FALSE(selector.evaluate_discovery(now_, own, reports));
    const auto decision = selector.evaluate_discovery(now_ + 11s, own, reports);
    return decision ? std::optional(decision->action) : std::nullopt;
  };
  EXPECT_EQ(decide_after_timeout({kOriginalId}), Action::kDiscard);
  EXPECT_EQ(decide_after_timeout({kOtherId, kOriginalId}), Action::kStop);
}

TEST_F(ReplicaMembershipSelectorTest, ServingLogStopsForAnUnfinishedTakeoverOfItsSuccessor) {
  MembershipReport second = make_takeover_report(false);
  second.membership.first_view = make_first_view(1, 3);
  second.membership.epoch = 1;
  second.log.lineage = {.id = make_log_id(3 << 3), .replaced_ids = {kOtherId, kOriginalId}};
  second.log.view = make_first_view(2, 3);
  EXPECT_EQ(evaluate_discovery({second}), std::nullopt);
  EXPECT_EQ(evaluate_discovery({make_own_report(), second}), Action::kStop);
}

TEST_F(ReplicaMembershipSelectorTest, EmptyDiskWithTheMembershipOfACloneProvesNoTakeover) {
  const Membership membership = make_takeover_report(true).membership;
  EXPECT_EQ(evaluate_discovery({{membership, {.name = "e"}}}), std::nullopt);
  // Release 0.4.0 reports neither a name nor a log.
  EXPECT_EQ(evaluate_discovery({{membership}}), Action::kJoinSuccessor);
}

TEST_F(ReplicaMembershipSelectorTest, WaitsForASuccessorWhoseMembershipLacksItsEpoch) {
  MembershipReport report = make_takeover_report(true);
  report.membership.epoch = 0;
  EXPECT_EQ(evaluate_discovery({report}), std::nullopt);
}

TEST_F(ReplicaMembershipSelectorTest, SealedGenerationPrecedesAnUnfinishedTakeoverOfItsNumber) {
  const std::vector<MembershipReport> reports{
      make_takeover_report(false), {make_membership(2, {kOriginalId}), {.lineage = lineage_}}};
  EXPECT_EQ(choose_current_report(reports), &reports.back());
}

TEST_F(ReplicaMembershipSelectorTest, NodeWithoutALogPrefersTheServingOneUnlessItIsReplaced) {
  std::vector<MembershipReport> reports{make_own_report(),
                                        {make_membership(5, {kOtherId}), {.lineage = {kOtherId}}}};
  EXPECT_EQ(choose_current_report(reports), &reports.front());
  reports.back() = make_takeover_report(false);
  EXPECT_EQ(choose_current_report(reports), &reports.front());
  reports.back() = make_takeover_report(true);
  reports.back().log.is_serving = false;
  EXPECT_EQ(choose_current_report(reports), &reports.back());
}

TEST_F(ReplicaMembershipSelectorTest, NodeWithoutALogPrefersAServingLogThatIsAheadOfItsRenewal) {
  std::vector<MembershipReport> reports{make_renewed_report(15), make_own_report()};
  reports.front().log.view = make_first_view(0, 2);
  ReportedLog& original = reports.back().log;
  original.view = make_first_view(0, 2);
  // Voters that have just returned yield to the renewal at their first discovery.
  EXPECT_EQ(choose_current_report(reports), &reports.front());
  original.has_served_recently = true;
  EXPECT_EQ(choose_current_report(reports), &reports.back());
  original.view = make_first_view(0, 1);
  EXPECT_EQ(choose_current_report(reports), &reports.front());
}

TEST_F(ReplicaMembershipSelectorTest, StartingProxyDiscoversBeforeItFollowsAnAnnouncedRenewal) {
  Membership membership{.voters = membership_.voters};
  std::vector<LogId> replaced_ids;
  ProxyMembershipSelector selector(
      membership, [] { return ProxyMembershipSelector::ProxyLog{}; },
      [&](const Membership& next) { membership = next; },
      [&](LogId id) { replaced_ids.push_back(id); });
  MembershipReport renewal = make_renewed_report(15);
  renewal.membership = membership_;
  renewal.log.view = make_first_view(0, 1) + 2;
  MembershipReport original = make_own_report();
  original.membership = make_membership(2, {kOriginalId});
  original.log.view = make_first_view(0, 2);
  original.log.has_served_recently = true;
  EXPECT_FALSE(selector.handle_announcement(renewal));
  selector.handle_discovery({renewal, original});
  EXPECT_EQ(membership.get_generation(), 2);
  EXPECT_TRUE(replaced_ids.empty());
}

TEST(ProxyMembershipSelectorTest, EpochOfAnotherLogDoesNotHideALaterGeneration) {
  Membership membership = make_membership(1, {kOriginalId});
  ProxyMembershipSelector selector(
      membership, [] { return ProxyMembershipSelector::ProxyLog{kOriginalId}; },
      [&](const Membership& next) { membership = next; }, [](LogId) {});
  Membership foreign = membership;
  foreign.epoch = 1;
  selector.handle_discovery({{foreign, {.name = "d"}}});
  EXPECT_EQ(membership.epoch, 0);
  membership = foreign;
  selector.handle_discovery(
      {{make_membership(2, {kOriginalId}), {.name = "a", .lineage = {kOriginalId}}}});
  EXPECT_EQ(membership.get_generation(), 2);
}

}  // namespace
}  // namespace cidrel
