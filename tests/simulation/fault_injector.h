#pragma once

#include <optional>
#include <vector>

#include "simulation/membership_operator.h"
#include "simulation/old_disk_tracker.h"
#include "simulation/workload.h"

namespace cidrel::simulation {

// Injects random faults, each of which ends by itself, and stays within the promises: at most f
// replicas may lack a complete disk at once, and at most one has a rollback that nothing may
// expose.
//
// Each run enables a random subset of the kinds, so that none always masks another. Most faults
// wait for a trigger, such as a commit or a view-change message, and target its sender or the
// leader.
class FaultInjector {
 public:
  // With a `membership_operator`, those promises hold for each generation. Without one, the voters
  // must not change.
  FaultInjector(Cluster& cluster, Workload& workload,
                MembershipOperator* membership_operator = nullptr);

  void start();
  // Injects nothing more. The faults in force no longer end by themselves.
  void stop() { is_running_ = false; }
  bool has_damaged_files() const { return has_damaged_files_; }
  uint64_t get_fault_count() const { return fault_count_; }
  // The commands that were acknowledged while no fault suspended the others.
  uint64_t get_acknowledged_count() const { return acknowledged_count_; }

 private:
  using Fault = void (FaultInjector::*)(ReplicaHost& target);

  void schedule_next_fault();
  void fire_trigger(std::optional<ReplicaIndex> sender);
  void inject_fault(std::optional<ReplicaIndex> sender);
  void schedule_end(std::function<void()> end_fault);
  void schedule_start(Host& host);
  // Calls `action` once `condition` holds, or at `deadline`, unless the injector has stopped.
  void schedule_when(const std::function<bool()>& condition, MonotonicTime deadline,
                     const std::function<void()>& action);
  void schedule_after(Duration delay, std::function<void()> action);
  void add_temporary_rule(LinkRule rule);
  Duration draw_duration();
  HostMask draw_hosts(HostMask candidates, double probability);
  // `target` and a random number of further replicas, up to `max_count` in all.
  HostMask draw_replicas(const ReplicaHost& target, uint32_t max_count);
  HostMask draw_peers(const ReplicaHost& target, uint32_t count);
  bool may_lose_data(ReplicaHost& target);
  bool may_lose_power(ReplicaHost& target);

  void partition_network(ReplicaHost& target);
  void cut_links(ReplicaHost& target);
  void inject_message_faults(ReplicaHost& target);
  void suppress_sync(ReplicaHost& target);
  void split_submissions(ReplicaHost& target);
  void pause_host(ReplicaHost& target);
  void change_clocks(ReplicaHost& target);
  void crash_proxy(ReplicaHost& target);
  void misconfigure_node(ReplicaHost& target);
  void crash_replicas(ReplicaHost& target);
  void cut_power(ReplicaHost& target);
  void crash_during_io(ReplicaHost& target);
  void restart_cleanly(ReplicaHost& target);
  void transfer_leadership(ReplicaHost& target);
  void stall_disks(ReplicaHost& target);
  void unmount_archive(ReplicaHost& target);
  void fill_disks(ReplicaHost& target);
  void fail_disk_operation(ReplicaHost& target);
  void wipe_disk(ReplicaHost& target);
  void delay_storage_queues(ReplicaHost& target);
  void damage_file(ReplicaHost& target);
  void damage_all_checkpoints(ReplicaHost& target);
  void damage_only_executed_copy(ReplicaHost& target);
  void restore_old_disk(ReplicaHost& target);
  void roll_back_disk(ReplicaHost& target);
  void abort_recoveries(ReplicaHost& target);
  void supersede_view_change_log(ReplicaHost& target);

  // These are in rollback_faults.cc.
  void confirm_disks(ReplicaHost& target);
  void restore_any_snapshot(ReplicaHost& target);
  void roll_back_commit_participant(ReplicaHost& target);
  void reboot_beside_minority(ReplicaHost& target);
  bool may_roll_back(ReplicaHost& target);
  void restart_hosts(HostMask hosts, double reboot_probability);
  // Returns false if the run has had enough of them.
  bool begin_rollback_sequence();
  // Commits without `lagging_peers`, and then restores a snapshot of `target`.
  void commit_and_roll_back(ReplicaHost& target, HostMask lagging_peers);
  void hide_forgotten_commits(ReplicaHost& target, HostMask lagging_peers);

  Cluster& cluster_;
  Workload& workload_;
  MembershipOperator* membership_operator_;
  World& world_;
  Random& random_;
  Quorums quorums_;
  HostMask hosts_ = 0;
  // The voters, or with a `membership_operator_` every replica, since each may become one.
  std::vector<ReplicaHost*> voters_;
  HostMask voter_hosts_ = 0;
  OldDiskTracker old_disks_;
  std::vector<Fault> enabled_faults_;
  Duration mean_gap_;
  Duration max_duration_;

  bool is_running_ = false;
  bool has_damaged_files_ = false;
  bool are_faults_suspended_ = false;
  uint64_t fault_count_ = 0;
  uint64_t rollback_sequence_count_ = 0;
  uint64_t acknowledged_count_ = 0;
  uint64_t trigger_count_ = 0;
  bool is_waiting_for_commit_ = false;
  MessageTypeMask trigger_types_ = 0;
};

}  // namespace cidrel::simulation
