#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class FoundingScenario : public Scenario {};
INSTANTIATE_TEST_SUITE_P(, FoundingScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

// No peer learns that replica 0 has led view 0. Its formatted disk must not lead it again.
TEST_P(FoundingScenario, FirstLeaderIsRolledBackBeforeAnyPeerHearsIt) {
  options_.replica_count = 3;
  options_.replica.protocol.ordering = Ordering::kLeader;
  cluster_.emplace(world_, options_);
  ReplicaHost& leader = get_replica(0);
  const DiskImage formatted_image = leader.get_disk().copy_image();
  const RuleId leader_rule = get_network().add_rule(
      {.sources = get_replica_mask(0),
       .destinations = kAllReplicas,
       .predicate = [&leader](const Message& message) {
         const auto* heartbeat = std::get_if<Heartbeat>(&message);
         return heartbeat ? heartbeat->own_mark > DiskMark{0, WalSequence{1}} : leader.is_normal();
       }});
  get_network().add_rule({get_proxy_mask(0), get_replica_mask(1, 2), kMessageTypes<Submit>});
  cluster_->start_all();
  wait_until("proxy 0 to be ready", [&] { return cluster_->get_proxy(0).get_status().is_ready; });
  const Attempt& credit = send_command(0, {"LEDGER.CREDIT", "x", "alice", "10"});
  world_.run_for(5ms);
  ASSERT_FALSE(credit.is_finished);

  get_network().isolate_hosts(get_proxy_mask(0));
  for (const uint32_t index : {1, 2}) cluster_->get_proxy(index).crash();
  leader.lose_power();
  leader.restore_disk(formatted_image);
  cluster_->reset_invariants();
  get_network().remove_rule(leader_rule);
  // Otherwise they would replace the restarting leader.
  get_network().partition_hosts(get_replica_mask(1), get_replica_mask(2));
  cluster_->start_all();
  send_command(1, {"LEDGER.CREDIT", "y", "bob", "3"});
  world_.run_for(200ms);
  get_network().remove_all_rules();

  ASSERT_EQ(parse_reply(wait_for_reply(credit)).balance, 10);
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 10);
}

// The heartbeat that follows the founding is often refused, since the versions change with it.
TEST_P(FoundingScenario, StopJustAfterTheFoundingAwaitsNoParticularPeer) {
  options_.replica_count = 3;
  cluster_.emplace(world_, options_);
  const RuleId rule = get_network().add_rule({.sources = get_replica_mask(1),
                                              .destinations = get_replica_mask(2),
                                              .types = kMessageTypes<Heartbeat>,
                                              .predicate = [](const Message& message) {
                                                return std::get<Heartbeat>(message).disk_state !=
                                                       DiskState::kNewlyFormatted;
                                              }});
  cluster_->start_all();
  wait_until("the founding", [&] {
    return get_replica(0).is_normal() && get_replica(1).is_normal() && get_replica(2).is_normal();
  });
  world_.run_for(kIdleHeartbeatInterval);
  get_replica(2).stop_cleanly();
  get_network().remove_rule(rule);
  get_replica(0).crash();
  get_replica(2).start();
  commit_credits(0, "alice", 1);
}

}  // namespace
}  // namespace cidrel::simulation
