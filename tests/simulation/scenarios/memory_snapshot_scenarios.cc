// A peer's echo exposes a rollback of a replica's memory.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class MemorySnapshotScenario : public Scenario {};
INSTANTIATE_TEST_SUITE_P(, MemorySnapshotScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

// The simulator cannot copy a process, so the peer's echo is one that its original has caused.
TEST_P(MemorySnapshotScenario, ProcessResumedFromASnapshotRecovers) {
  start_cluster();
  commit_credits(0, "alice", 1);
  std::optional<Heartbeat> heartbeat;
  const RuleId rule =
      get_network().add_rule({.sources = get_replica_mask(1),
                              .destinations = get_replica_mask(2),
                              .predicate = [&](const Message& message) {
                                if (const auto* sent = std::get_if<Heartbeat>(&message))
                                  heartbeat = *sent;
                                return false;
                              }});
  world_.run_for(200ms);
  get_network().remove_rule(rule);
  ASSERT_TRUE(heartbeat && heartbeat->echo);
  const uint64_t incarnation = get_replica(2).get_status().incarnation;

  heartbeat->echo->sent += 10s;
  Bytes buffer;
  get_replica(2).record_loss();
  get_replica(2).get_node()->handle_message(
      get_replica(2).read_clock(), PeerId{1},
      encode_message(*heartbeat, heartbeat->lineage.id, buffer));
  EXPECT_EQ(get_replica(2).get_status().state, ReplicaState::kRecovering);
  wait_for_convergence();
  EXPECT_GT(get_replica(2).get_status().incarnation, incarnation);
}

}  // namespace
}  // namespace cidrel::simulation
