// A block-level clone has the cluster's LogId, and may reach a member whose address it has kept.

#include "config/cluster_settings.h"
#include "protocol/membership/membership_change.h"
#include "simulation/scenarios/membership_scenario.h"

namespace cidrel::simulation {
namespace {

// It sends under the slot of replica 0, and receives nothing.
class CloneScenario : public MembershipScenario, private MessageSender {
 protected:
  Membership make_cloned_membership() {
    const Membership current = cluster_->get_membership();
    const ReplicaStatus status = get_replica(0).get_status();
    Membership cloned = *plan_version_change(current, current.versions);
    cloned.log_ids = {status.lineage.id};
    cloned.seal = {.index = status.last_index + 1000};
    cloned.seal.key.view = status.view + 1;
    return cloned;
  }

  // `isolated` hears the clone while the other members are down. They return one after the other.
  void announce_during_outage(HostIndex isolated = 3, bool restarts = false) {
    start_with_learners(1);
    const Membership current = cluster_->get_membership();
    const Membership cloned = make_cloned_membership();
    std::vector<HostIndex> others{0, 1, 2, 3};
    std::erase(others, isolated);
    for (const HostIndex host : others) get_replica(host).crash();
    world_.run_for(3s);
    announce_from_clone(cloned, isolated);
    world_.run_for(100ms);
    ASSERT_EQ(get_generation_of(isolated), cloned.get_generation());
    if (restarts) {
      get_replica(isolated).lose_power();
      get_replica(isolated).start();
      world_.run_for(1s);
    }
    cluster_->set_membership(current);
    for (const HostIndex host : others) {
      get_replica(host).start();
      world_.run_for(1s);
    }
  }

  void expect_return_to_original() {
    commit_credits(0, "account", 1);
    wait_for_convergence();
    for (const HostIndex host : {0, 1, 2, 3}) EXPECT_EQ(get_generation_of(host), 1);
  }

  void announce_from_clone(const Membership& membership, HostIndex receiver = 3) {
    const ReplicaStatus status = get_replica(0).get_status();
    AgreementGate gate({"r0", "zone", true, membership,
                        list_cluster_settings(
                            {.state_machine = &ledger_, .durability = options_.replica.durability}),
                        [](PeerId) { return "clone"; }, "clone", [](const MembershipReport&) {},
                        [&] {
                          return ReportedLog{.lineage = status.lineage,
                                             .view = membership.first_view,
                                             .is_serving = true};
                        }},
                       *this);
    gate.probe_member(receiver, world_.get_time());
  }

 private:
  void send(PeerId destination, ByteView message) override {
    get_network().send(PeerId{0}, destination, message);
  }
  void multicast(ReplicaMask, ByteView) override {}

  Ledger ledger_;
};
INSTANTIATE_TEST_SUITE_P(, CloneScenario, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(CloneScenario, SealOfACloneMovesNoMember) {
  start_with_learners(1);
  world_.run_for(1s);
  const Membership current = cluster_->get_membership();
  const Membership cloned = make_cloned_membership();
  for (int count = 0; count < 20; ++count) {
    announce_from_clone(cloned);
    commit_credits(0, "account", 1);
    world_.run_for(100ms);
    ASSERT_TRUE(cluster_->get_membership().is_same_generation(current));
  }
}

TEST_P(CloneScenario, IsolatedLearnerPassesTheSealOfACloneToNobody) {
  announce_during_outage();
  for (const HostIndex host : {0, 1, 2}) EXPECT_EQ(get_generation_of(host), 1);
  commit_credits(0, "account", 1);
}

TEST_P(CloneScenario, IsolatedLearnerReturnsFromTheSealOfAClone) {
  announce_during_outage();
  expect_return_to_original();
}

TEST_P(CloneScenario, RestartedLearnerReturnsFromTheSealOfAClone) {
  announce_during_outage(3, /*restarts=*/true);
  expect_return_to_original();
}

TEST_P(CloneScenario, RestartedVoterReturnsFromTheSealOfAClone) {
  announce_during_outage(2, /*restarts=*/true);
  expect_return_to_original();
}

TEST_P(CloneScenario, ServingVoterIgnoresACloneWhileAMemberIsDown) {
  start_with_learners(1);
  commit_change(*operator_->plan_voters({0, 1, 3}));
  get_replica(2).crash();
  world_.run_for(2s);
  const Membership current = cluster_->get_membership();
  const Membership cloned = make_cloned_membership();
  for (int count = 0; count < 20; ++count) {
    announce_from_clone(cloned);
    world_.run_for(70ms);
    ASSERT_TRUE(cluster_->get_membership().is_same_generation(current));
  }
}

}  // namespace
}  // namespace cidrel::simulation
