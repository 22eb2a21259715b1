#pragma once

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {

// For disks that may have been rolled back across a reboot, which leaves no local evidence.
class RebootedDiskScenario : public Scenario {
 protected:
  using Indexes = std::initializer_list<ReplicaIndex>;

  void start_cluster_with_credits() {
    start_cluster();
    commit_credits(0, "bob", 20);
    commit_credits(1, "bob", 20);
    wait_for_convergence();
    log_id_ = get_replica(0).get_status().lineage.id;
    world_.run_for(1s);
  }

  // Returns once the others consider them down.
  void crash_replicas(Indexes indexes) {
    for (const ReplicaIndex index : indexes) get_replica(index).crash();
    world_.run_for(2 * kPeerTimeout);
  }
  void start_replicas(Indexes indexes) {
    for (const ReplicaIndex index : indexes) get_replica(index).start();
  }
  void reboot_replicas(Indexes indexes) {
    for (const ReplicaIndex index : indexes) get_replica(index).lose_power();
    start_replicas(indexes);
  }

  // The proxies restart, because their records of disk marks and commits would expose the disk.
  void roll_back_disk(ReplicaIndex index, const DiskImage& image) {
    for (ProxyHost& proxy : cluster_->get_proxies()) proxy.crash();
    get_replica(index).lose_power();
    get_replica(index).restore_disk(image);
    cluster_->reset_invariants();
    world_.run_for(10ms);
    for (ProxyHost& proxy : cluster_->get_proxies()) proxy.start();
  }

  DiskState get_disk_state(ReplicaIndex index) {
    return get_replica(index).get_status().disk_state;
  }
  void wait_for_disk_state(ReplicaIndex index, DiskState state) {
    wait_until("a disk state", [&] { return get_disk_state(index) == state; });
  }

  // Expects that a new write stays uncommitted, and that `indexes` explain why. Returns the write.
  const Attempt& expect_wait(Indexes indexes) {
    world_.run_for(2s);
    const Attempt& write =
        send_command(2, {"LEDGER.CREDIT", fmt::format("waiting-{}", ++wait_count_), "carol", "1"});
    world_.run_for(1s);
    EXPECT_FALSE(write.is_finished) << write.reply;
    for (const ReplicaIndex index : indexes) {
      const ReplicaStatus status = get_replica(index).get_status();
      EXPECT_TRUE(status.awaits_disk_confirmation) << index << ": " << status.reason;
      EXPECT_THAT(status.reason, testing::HasSubstr("confirm-disk"));
    }
    return write;
  }

  void expect_resumption(const Attempt& write, int64_t alice_balance = 0) {
    ASSERT_EQ(parse_reply(wait_for_reply(write)).status, "ok");
    EXPECT_EQ(call_command(2, {"LEDGER.BALANCE", "alice"}).balance, alice_balance);
    const ReplicaStatus status = cluster_->find_leader()->get_status();
    EXPECT_EQ(status.lineage.id, log_id_);
    world_.run_for(2 * kIdleHeartbeatInterval);
    EXPECT_FALSE(cluster_->find_leader()->get_status().awaits_disk_confirmation);
  }

 private:
  LogId log_id_;
  int wait_count_ = 0;
};

}  // namespace cidrel::simulation
