// A cluster that has grown from one voter.

#include "protocol/membership/membership_change.h"
#include "simulation/scenarios/membership_scenario.h"

namespace cidrel::simulation {
namespace {

class GrownClusterScenario : public MembershipScenario {};
INSTANTIATE_TEST_SUITE_P(, GrownClusterScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(GrownClusterScenario, RolledBackFounderLeavesItsOldLogAtTheFirstContact) {
  start_with_learners(2, /*founder_count=*/1);
  const DiskImage image = get_replica(0).get_disk().copy_image();
  const Membership next = *operator_->plan_voters({0, 1, 2});
  commit_change(next);
  ASSERT_EQ(call_command(0, {"LEDGER.CREDIT", "x", "alice", "10"}).status, "ok");
  wait_for_convergence();

  cluster_->set_forked_replicas(get_replica_mask(0));
  const RuleId isolation = get_network().isolate_hosts(get_replica_mask(0));
  get_replica(0).lose_power();
  get_replica(0).restore_disk(image);
  get_replica(0).start();
  world_.run_for(2s);
  ASSERT_LT(get_generation_of(0), next.get_generation());
  get_network().remove_rule(isolation);
  wait_until(
      "the founder to leave its generation",
      [&] {
        return get_generation_of(0) == next.get_generation() ||
               get_replica(0).get_status().state == ReplicaState::kDiverged;
      },
      1s);
  for (const uint32_t proxy_index : {0, 1, 2})
    EXPECT_EQ(call_command(proxy_index, {"LEDGER.BALANCE", "alice"}).balance, 10);
  if (get_replica(0).get_status().state == ReplicaState::kDiverged) get_replica(0).wipe_disk();
  cluster_->set_forked_replicas(0);
}

TEST_P(GrownClusterScenario, RebootedSoleVoterResumesBesideAnUnfinishedTakeover) {
  verifies_history_ = false;
  start_with_learners(3, /*founder_count=*/1);
  const Membership current = cluster_->get_membership();
  const Membership forced =
      *plan_forced_voters(current, {"r1", "r2", "r3"}, current.get_generation() + 1, 1);
  const LossPlan plan{
      .view = Quorums(3).get_next_view_of(0, make_first_view(1, forced.get_generation())),
      .lineage = {.id = make_log_id(1), .replaced_ids = {get_replica(0).get_status().lineage.id}}};
  cluster_->mark_log_unrelated(plan.lineage.id);
  get_replica(0).lose_power();
  ASSERT_TRUE(get_replica(1).force_membership(forced, plan));
  cluster_->set_membership(current);
  get_replica(0).start();
  EXPECT_EQ(call_command(0, {"LEDGER.CREDIT", "last", "account", "1"}).balance, 4);
  wait_until("replica 1 to have the last credit",
             [&] { return get_replica(1).get_status().commit_position == Position{4}; });
}

}  // namespace
}  // namespace cidrel::simulation
