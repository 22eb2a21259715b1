// Of all disks that a voter has had, only the newest state may vote at once in a later generation
// or epoch.

#include "config/release.h"
#include "protocol/membership/membership_change.h"
#include "simulation/scenarios/membership_scenario.h"

namespace cidrel::simulation {
namespace {

class EntryTokenScenario : public MembershipScenario {
 protected:
  void start_three_voters(uint32_t learner_count) {
    options_.versions.cluster = kMaxClusterVersion;
    options_.proxy.request_timeout = 500ms;
    start_with_learners(learner_count);
    world_.run_for(300ms);
  }

  Membership plan_same_voters() {
    return *plan_version_change(cluster_->get_membership(), options_.versions);
  }

  // Only replicas 1 and 2 store it. No proxy then remembers it.
  void commit_debit_without_replica_0() {
    get_replica(0).crash();
    get_replica(2).start();
    world_.run_for(2s);
    ASSERT_EQ(call_command(0, {"LEDGER.DEBIT", "first", "account", "3"}).status, "ok");
    get_replica(1).crash();
    get_replica(2).crash();
    for (ProxyHost& proxy : cluster_->get_proxies()) proxy.crash();
  }

  void expect_debit_to_survive() {
    world_.run_for(3s);
    EXPECT_NE(call_command(0, {"LEDGER.DEBIT", "second", "account", "3"}).status, "ok");
  }

  // Replica 2 is replaced, and its replacement misses `change_count` changes.
  void expect_replaced_disk_to_recover(int change_count) {
    get_replica(2).crash();
    const DiskImage original = get_replica(2).get_disk().copy_image();
    get_replica(2).wipe_disk();
    get_replica(2).start();
    wait_for_convergence();
    world_.run_for(300ms);
    get_replica(2).crash();
    for (int count = 0; count < change_count; ++count) commit_change(plan_same_voters());
    commit_debit_without_replica_0();
    // The replacement's machine is lost. Peers cannot tell the original from a trusted disk.
    get_replica(2).restore_disk(original);
    for (ProxyHost& proxy : cluster_->get_proxies()) proxy.start();
    for (const HostIndex host : {0, 2}) get_replica(host).start();
    expect_debit_to_survive();
    EXPECT_EQ(get_replica(2).get_status().disk_state, DiskState::kIncomplete);
  }

  LogIndex seal_index_;
  bool awaits_seal_ = true;
};
INSTANTIATE_TEST_SUITE_P(, EntryTokenScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(EntryTokenScenario, OriginalOfAReplacedDiskRecovers) {
  options_.replica.protocol.trust_rebooted_disks = true;
  start_three_voters(0);
  expect_replaced_disk_to_recover(1);
}

TEST_P(EntryTokenScenario, OriginalWithTheTokensOfAnEarlierSealRecovers) {
  options_.replica.protocol.trust_rebooted_disks = true;
  start_three_voters(0);
  commit_change(plan_same_voters());
  wait_for_convergence();
  expect_replaced_disk_to_recover(2);
}

TEST_P(EntryTokenScenario, OriginalOfADiskThatAnAcceptedLossReplacedRecovers) {
  verifies_history_ = false;
  options_.replica.protocol.trust_rebooted_disks = true;
  start_three_voters(0);
  const DiskImage original = get_replica(2).get_disk().copy_image();
  for (const HostIndex host : {0, 2}) get_replica(host).wipe_disk();
  // Replica 0 joins the new log without ever hearing the replacement of replica 2.
  const RuleId isolation = get_network().isolate_hosts(get_replica_mask(2));
  cluster_->start_all();
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss());
  world_.run_for(2s);
  commit_credits(0, "other", 1);
  get_replica(0).crash();
  get_network().remove_rule(isolation);
  commit_debit_without_replica_0();
  get_replica(2).restore_disk(original);
  for (ProxyHost& proxy : cluster_->get_proxies()) proxy.start();
  for (const HostIndex host : {0, 2}) get_replica(host).start();
  expect_debit_to_survive();
}

TEST_P(EntryTokenScenario, PeersKnowEachIncarnationThatAnAcceptedLossGives) {
  verifies_history_ = false;
  start_three_voters(0);
  get_replica(0).wipe_disk();
  get_replica(2).lose_power();
  get_network().isolate_hosts(get_replica_mask(2));
  cluster_->start_all();
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss());
  world_.run_for(1s);
  for (const HostIndex host : {0, 1}) {
    EXPECT_EQ(get_replica(host).read_stored_metadata().incarnations.values[2],
              get_replica(2).get_status().incarnation);
  }
}

TEST_P(EntryTokenScenario, ChangeAfterAnAcceptedLossKeepsTheSurvivorConfirmed) {
  verifies_history_ = false;
  start_three_voters(0);
  commit_change(plan_same_voters());
  wait_for_convergence();
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.crash();
  get_replica(1).wipe_disk();
  for (const HostIndex host : {0, 1}) get_replica(host).start();
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss());
  world_.run_for(2s);
  commit_change(plan_same_voters());
  EXPECT_EQ(get_replica(0).get_status().disk_state, DiskState::kConfirmed);
  commit_credits(0, "other", 1);
}

// The volume may have moved to another machine, and its original must not pass for it.
TEST_P(EntryTokenScenario, DiskThatTheOperatorConfirmsTakesANewIncarnation) {
  start_three_voters(0);
  get_replica(0).crash();
  get_replica(2).lose_power();
  get_replica(2).start();
  expect_wait_and_confirm_disks();
  commit_credits(0, "other", 1);
  EXPECT_EQ(get_replica(2).get_status().incarnation, 1u);
  EXPECT_EQ(get_replica(1).read_stored_metadata().incarnations.values[2], 1u);
}

TEST_P(EntryTokenScenario, VoterThatIsConfirmedWhileItsSealIsPendingKeepsItsDisk) {
  start_three_voters(0);
  get_replica(2).lose_power();
  const RuleId rule = get_network().add_rule({.types = kMessageTypes<SyncAck>});
  const Membership next = plan_same_voters();
  ASSERT_TRUE(operator_->propose_change(next));
  world_.run_for(5ms);
  get_replica(1).crash();
  get_network().remove_rule(rule);
  get_replica(2).start();
  expect_wait_and_confirm_disks();
  wait_until("the entry", [&] { return get_generation_of(2) == next.get_generation(); });
  world_.run_for(1s);
  EXPECT_NE(get_replica(2).get_status().disk_state, DiskState::kIncomplete);
}

TEST_P(EntryTokenScenario, ConfirmationDoesNotWaitForAPeerWithAShutdownRecord) {
  options_.replica_count = 5;
  start_cluster();
  for (const HostIndex host : {3, 4}) get_replica(host).crash();
  world_.run_for(3 * kPeerTimeout);
  get_replica(1).stop_cleanly();
  world_.run_for(3 * kPeerTimeout);
  // Replica 1 keeps its record, since neither of its named peers returns.
  for (const HostIndex host : {0, 2}) get_replica(host).crash();
  get_replica(3).lose_power();
  for (const HostIndex host : {1, 3, 4}) get_replica(host).start();
  world_.run_for(1s);
  ASSERT_TRUE(get_replica(3).confirm_disk());
  wait_until(
      "the confirmation",
      [&] { return get_replica(3).get_status().disk_state == DiskState::kConfirmed; }, 1s);
}

TEST_P(EntryTokenScenario, ShutdownRecordConfirmsNoRollbackAcrossASeal) {
  start_three_voters(1);
  // Replica 2 stops beside replica 0 alone, which then stores a seal but misses its commit.
  get_replica(1).crash();
  world_.run_for(3 * kPeerTimeout);
  get_replica(2).stop_cleanly();
  const DiskImage snapshot = get_replica(2).get_disk().copy_image();
  get_replica(1).start();
  commit_credits(0, "other", 1);
  if (cluster_->find_leader() != &get_replica(1)) move_leadership_to(1);
  world_.run_for(300ms);
  const Membership next = plan_same_voters();
  ASSERT_TRUE(operator_->propose_change(next));
  get_network().add_observer([this](HostIndex source, HostMask, const Message& message) {
    const auto* ack = std::get_if<SyncAck>(&message);
    if (source != 0 || !ack || ack->durable_sync_point < seal_index_) return;
    if (std::exchange(awaits_seal_, false))
      get_network().add_rule({kAllHosts, get_replica_mask(0)});
  });
  seal_index_ = get_replica(1).get_status().last_index;
  wait_until("the seal's commit", [&] { return get_generation_of(1) == next.get_generation(); });
  ASSERT_LT(get_generation_of(0), next.get_generation());
  wait_until("the learner's entry", [&] { return get_generation_of(3) == next.get_generation(); });
  get_replica(3).crash();
  commit_debit_without_replica_0();

  get_network().remove_all_rules();
  get_replica(2).lose_power();
  get_replica(2).restore_disk(snapshot);
  // Replica 2 must not fetch the seal.
  const RuleId rule =
      get_network().add_rule({.types = kMessageTypes<Sync, ViewChangeLog>, .drops_calls = true});
  for (const HostIndex host : {0, 2}) get_replica(host).start();
  world_.run_for(1s);
  get_network().remove_rule(rule);
  get_network().partition_hosts(get_replica_mask(0), get_replica_mask(2));
  get_replica(3).start();
  world_.run_for(1s);
  get_network().remove_all_rules();
  for (ProxyHost& proxy : cluster_->get_proxies()) proxy.start();
  expect_debit_to_survive();
}

}  // namespace
}  // namespace cidrel::simulation
