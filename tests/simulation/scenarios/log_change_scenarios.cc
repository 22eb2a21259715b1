// Commands that are in flight at a proxy while the log_id changes.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

TEST_P(Scenario, RetryAfterAChangeOfTheLogJoinsNoDroppedBatch) {
  options_.replica_count = 3;
  verifies_history_ = false;
  start_cluster();
  commit_credits(0, "alice", 1);
  wait_for_convergence();
  const std::string log_id = cluster_->get_proxy(0).get_status().log_id;
  for (ReplicaHost& replica : cluster_->get_replicas()) {
    replica.crash();
    replica.restore_disk(replica.get_disk().copy_image(), RestoreEvidence::kInodeNumbers);
  }
  send_command(0, {"LEDGER.CREDIT", "in-flight", "bob", "1"});
  world_.run_for(200ms);
  send_command(0, {"LOG.TAIL"});
  cluster_->start_all();
  wait_until("a ready proxy with a new log_id", [&] {
    const ProxyStatus status = cluster_->get_proxy(0).get_status();
    return status.log_id != log_id && status.is_ready;
  });
  EXPECT_EQ(call_command(0, {"LEDGER.CREDIT", "in-flight", "bob", "1"}).balance, 1);
}

}  // namespace
}  // namespace cidrel::simulation
