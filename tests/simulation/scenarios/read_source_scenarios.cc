// The replica from which a proxy fetches a LOG.READ.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

TEST_P(Scenario, LogReadsAvoidFollowersWhoseExecutionLags) {
  start_cluster();
  // One of the two pairs contains the nearest follower.
  for (const ReplicaIndex first_index : {1U, 3U}) {
    get_replica(first_index).delay_storage_queue(ReplicaHost::kRequests, 1s);
    get_replica(first_index + 1).delay_storage_queue(ReplicaHost::kRequests, 1s);
    for (int round = 0; round < 20; ++round) {
      const std::string id = fmt::format("credit-{}-{}", first_index, round);
      const int64_t position = call_command(0, {"LEDGER.CREDIT", id, "a", "1"}).position;
      world_.run_for(30ms);
      if (round < 10) continue;
      EXPECT_THAT(
          wait_for_reply(send_command(0, {"LOG.READ", std::to_string(position), "1"})).reply,
          testing::HasSubstr(id));
    }
    world_.run_for(1s);
  }
  EXPECT_EQ(count_probe_hits("proxy.log_source_lagging"), 0);
}

}  // namespace
}  // namespace cidrel::simulation
