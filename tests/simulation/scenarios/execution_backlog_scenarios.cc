// A leader that has executed much less of the log than its followers.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

TEST_P(Scenario, LeaderWithExecutionBacklogIsNotReadyAndHandsOver) {
  start_three_replicas_with_long_log();
  // The view of replica 1 begins before the stop, and completes after the restart.
  get_replica(1).stop_cleanly();
  ASSERT_TRUE(get_replica(0).transfer_leadership(1));
  world_.run_for(2ms);
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.stop_cleanly();
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.start();
  get_replica(1).delay_storage_queue(ReplicaHost::kRequests, 15s);
  ASSERT_EQ(wait_for_leader_after(View{}).get_index(), 1);

  wait_until("the followers to execute the log",
             [&] { return get_replica(1).get_status().lag_commands > 50'000; });
  ASSERT_TRUE(get_replica(1).get_status().is_leader);
  EXPECT_THAT(get_replica(1).get_status().reason, testing::HasSubstr("commands behind"));

  const MonotonicTime start_time = world_.get_time();
  EXPECT_EQ(call_command(0, {"LEDGER.CREDIT", "last", "a", "1"}).balance, kLongLogWriteCount + 1);
  EXPECT_LT(world_.get_time() - start_time, 500ms);
  world_.run_for(1s);
  EXPECT_EQ(wait_for_leader_after(View{}).get_index(), 2);
}

}  // namespace
}  // namespace cidrel::simulation
