// What a diverged replica reports about the log that it keeps.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class DivergedStatusScenario : public Scenario {};
INSTANTIATE_TEST_SUITE_P(, DivergedStatusScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(DivergedStatusScenario, ReasonCountsTheUnexecutedBatches) {
  options_.replica.storage.checkpoint_interval_bytes = 1 << 20;
  start_cluster();
  commit_credits(0, "kept", 10);
  wait_for_convergence();
  ReplicaHost& subject = get_replica(4);
  LossPlan plan{.view = Quorums(5).get_next_view_of(4, View{uint64_t{1} << kEpochShift}),
                .lineage = {.id = make_log_id(1)}};
  plan.lineage.add_replaced_log(subject.get_status().lineage.id);
  cluster_->mark_log_unrelated(plan.lineage.id);
  const RuleId partition = get_network().isolate_hosts(subject.get_host_mask());
  world_.run_for(1s);
  ASSERT_TRUE(subject.accept_loss(plan));
  world_.run_for(10ms);
  subject.crash();
  get_network().remove_rule(partition);
  subject.start();
  subject.delay_storage_queue(ReplicaHost::kRequests, 1s);

  wait_until("replica 4 to stop",
             [&] { return subject.get_status().state == ReplicaState::kDiverged; });
  const ReplicaStatus status = subject.get_status();
  ASSERT_EQ(status.commit_position, Position{0});
  ASSERT_GE(status.last_index, LogIndex{10});
  EXPECT_THAT(status.reason, testing::HasSubstr(fmt::format("with {} batches", status.last_index)));
  EXPECT_THAT(status.reason, testing::Not(testing::HasSubstr("through position 0")));
  subject.wipe_disk();
}

}  // namespace
}  // namespace cidrel::simulation
