// A learner with a damaged write-ahead log has the last copy of writes that a loss has given up.

#include "simulation/scenarios/abandoned_writes.h"
#include "simulation/scenarios/membership_scenario.h"

namespace cidrel::simulation {
namespace {

class DamagedLearnerScenario : public MembershipScenario {
 protected:
  static constexpr HostIndex kLearner = 3;

  // Leaves the learner stopped, with the damage in the record of "damaged".
  void abandon_learner_writes() {
    verifies_history_ = false;
    options_.replica.storage.checkpoint_interval_bytes = 1 << 20;
    start_with_learners(1);
    get_replica(2).stop_cleanly();
    Position position = get_replica(kLearner).get_status().commit_position;
    for (const std::string request_id : {"before", "damaged", "after-1", "after-2"}) {
      call_command(0, {"LOG.APPEND", request_id, generate_payload()});
      ++position;
      wait_until("the learner to have the write",
                 [&] { return get_replica(kLearner).get_status().commit_position == position; });
      world_.run_for(100ms);
    }
    ReplicaHost& learner = get_replica(kLearner);
    learner.crash();
    for (const HostIndex host : {0, 1}) get_replica(host).wipe_disk();
    for (const HostIndex host : {0, 1, 2}) get_replica(host).start();
    world_.run_for(1s);
    ASSERT_TRUE(cluster_->accept_loss());
    world_.run_for(2s);

    learner.get_disk().restart();
    for (const std::string& path : learner.get_disk().list_files()) {
      const size_t offset = learner.get_disk().get_content(path).find("damaged");
      if (path.starts_with("/data/wal/") && offset != std::string::npos)
        learner.flip_bit(path, 8 * offset);
    }
  }

  void expect_saved_writes() {
    wait_until("the discard", [&] { return count_probe_hits("storage.state_discarded") > 0; });
    const std::string writes = read_abandoned_files(get_replica(kLearner));
    for (const char* text : {R"("before")", "omitted_indexes", R"("after-1")", R"("after-2")"})
      EXPECT_TRUE(writes.find(text) != std::string::npos) << text;
  }

 private:
  // Incompressible, so that the writes fill several segments of the write-ahead log.
  std::string generate_payload() {
    std::string payload(40 << 10, '\0');
    for (char& byte : payload) byte = static_cast<char>(random_.draw_bits());
    return payload;
  }

  Random random_{1};
};
INSTANTIATE_TEST_SUITE_P(, DamagedLearnerScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(DamagedLearnerScenario, WritesAfterTheDamageAreSaved) {
  abandon_learner_writes();
  get_replica(kLearner).start();
  expect_saved_writes();
}

TEST_P(DamagedLearnerScenario, CheckpointAndRestartWithoutASourceKeepTheWritesAfterTheDamage) {
  abandon_learner_writes();
  ReplicaHost& learner = get_replica(kLearner);
  const RuleId isolation = get_network().isolate_hosts(get_replica_mask(kLearner));
  learner.start();
  world_.run_for(500ms);
  learner.get_node()->get_application().request_checkpoint();
  world_.run_for(500ms);
  learner.stop_cleanly();
  get_network().remove_rule(isolation);
  learner.start();
  expect_saved_writes();
}

}  // namespace
}  // namespace cidrel::simulation
