// Entries that the leader proposes itself.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

TEST_P(Scenario, LeaderWithALastingBacklogLogsAChangedRetention) {
  options_.replica_count = 3;
  options_.replica.storage.dedup_retention = {5, 1'000'000};
  verifies_history_ = false;
  start_cluster();
  // The leader alone has the new value, until a follower restarts under load.
  get_replica(0).set_dedup_retention({});
  get_replica(0).stop_cleanly();
  get_replica(0).start();
  wait_for_convergence();
  move_leadership_to(0);
  const size_t view_count = cluster_->get_view_count();

  // The two queues to the execution thread open in turns, so the ordering thread learns of each
  // result only after it has ordered a further batch.
  int write_count = 0;
  const auto run_load = [&](Duration duration) {
    for (const MonotonicTime end_time = world_.get_time() + duration;
         world_.get_time() < end_time;) {
      get_replica(0).delay_storage_queue(ReplicaHost::kRequests, 3ms);
      get_replica(0).delay_storage_queue(ReplicaHost::kEvents, 2ms);
      send_command(0, {"LOG.APPEND", std::to_string(++write_count), "x"});
      world_.run_for(2500us);
      get_replica(0).delay_storage_queue(ReplicaHost::kEvents, 2ms);
      world_.run_for(1ms);
    }
  };
  run_load(100ms);
  get_replica(1).set_dedup_retention({});
  get_replica(1).stop_cleanly();
  get_replica(1).start();
  run_load(3s);
  const Attempt& credit = send_command(0, {"LEDGER.CREDIT", "credit", "alice", "1"});
  run_load(100ms);
  EXPECT_EQ(parse_reply(wait_for_reply(credit)).balance, 1);
  EXPECT_EQ(call_command(0, {"LEDGER.CREDIT", "credit", "alice", "1"}).balance, 1);
  EXPECT_EQ(cluster_->get_view_count(), view_count);
}

TEST_P(Scenario, RetentionIsRemovedAlthoughTheBatchAgesDiffer) {
  options_.replica_count = 3;
  options_.replica.storage.dedup_retention = {5, 1'000'000};
  verifies_history_ = false;
  start_cluster();
  world_.run_for(1500ms);
  for (ReplicaIndex index = 0; index < 3; ++index) {
    get_replica(index).set_dedup_retention({0, 1000 + index});
    get_replica(index).stop_cleanly();
    get_replica(index).start();
    wait_for_convergence();
  }
  world_.run_for(1500ms);
  const auto position = call_command(0, {"LEDGER.CREDIT", "credit", "alice", "1"}).position;
  commit_credits(0, "other", 20);
  EXPECT_EQ(call_command(0, {"LEDGER.CREDIT", "credit", "alice", "1"}).position, position);
}

}  // namespace
}  // namespace cidrel::simulation
