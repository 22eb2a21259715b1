#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "node/agreement_gate.h"
#include "node/discovery_timer.h"
#include "simulation/network.h"
#include "support/simulated_peer_rpc.h"
#include "support/simulated_task_runner.h"

namespace cidrel::simulation {

class Host;

Membership make_founders(uint32_t replica_count);

// Returns the lowest versions that include both.
inline Versions combine_versions(const Versions& first, const Versions& second) {
  return {std::max(first.cluster, second.cluster), std::max(first.execution, second.execution)};
}

// What the hosts of one cluster share.
struct HostEnvironment {
  World& world;
  Network& network;
  SimulatedRpcServers rpc_servers;
  std::array<const Host*, kMaxHosts> hosts{};
  // The newest that a replica has published. It stands for the answers to a discovery.
  Membership membership;
  Membership abandoned_membership;  // The newest of a log that was given up.
  HostMask abandoned_hosts = 0;     // Those that may still follow `abandoned_membership`.
  uint64_t epoch = 0;               // Of the newest loss that the operator has accepted.
  Versions highest_versions;        // Of all proposed and published memberships.
  bool checks_execution_version = false;
  Position last_losable_position;  // See Cluster::allow_lost_entries().
};

// A machine with one process: its clocks, its event loop and its end of the network. None of its
// functions may be called from inside the process.
class Host : protected MessageSender {
 public:
  Host(HostEnvironment& environment, HostIndex index);

  HostIndex get_index() const { return index_; }
  HostMask get_host_mask() const { return get_mask(index_); }
  const std::string& get_name() const { return name_; }
  bool is_running() const { return is_running_; }
  bool is_paused() const { return world_.get_time() < resume_time_; }
  uint64_t get_start_count() const { return start_count_; }
  ClockReading read_clock() const;
  // These two are for a host that has been started.
  void inject_message(PeerId destination, ByteView message) { gate_->send(destination, message); }
  PeerId get_peer_id() const { return peer_id_; }
  std::vector<std::string> list_mismatches() const {
    return gate_->list_mismatches(read_clock().monotonic, true);
  }
  const Membership& get_membership() const { return gate_->get_membership(); }

  // Each does nothing if the process is already in that state.
  void start();
  void crash();
  // Like SIGSTOP. Messages wait in a bounded socket buffer.
  void pause_for(Duration duration);
  void set_clock_error(Duration offset, double drift_ppm);
  void stop_clock_drift();
  // The mean delays from an event to the next poll, and of a background task.
  void set_scheduling_delays(Duration poll_delay, Duration task_delay);
  // The processor time for each byte of a message that the event loop sends or receives.
  void set_time_per_byte(Duration time_per_byte) { time_per_byte_ = time_per_byte; }

  // Of the running process.
  SimulatedTaskRunnerFactory& get_runner_factory() { return *runner_factory_; }

 protected:
  // Returns false if the process exits at once.
  virtual bool create_process() = 0;
  virtual void destroy_process() = 0;
  virtual void handle_message(PeerId source, ByteView message) = 0;
  // Null while the process starts.
  virtual MembershipFollower* get_membership_follower() = 0;
  // Returns the time of the next poll, on the host's monotonic clock.
  virtual MonotonicTime poll_process() = 0;

  void send(PeerId destination, ByteView message) override;
  void multicast(ReplicaMask destinations, ByteView message) override;

  // Returns the sender for a new process, which then gets only messages that match `definition`.
  MessageSender& create_gate(const ClusterDefinition& definition, const Membership& membership);
  void set_membership(const Membership& membership) { gate_->set_membership(membership); }
  void request_poll();
  // For a failure inside the process: it sends nothing more, and is destroyed by the next event.
  void begin_crash(std::function<void()> finish_crash);
  bool is_crashing() const { return is_crashing_; }
  // The end of the newest pause, or of the processor time that messages have taken.
  MonotonicTime get_runnable_time() const { return std::max(resume_time_, busy_until_); }
  // After a reboot, the monotonic clock has a new origin.
  void reset_monotonic_clock();

  HostEnvironment& environment_;
  World& world_;
  std::optional<SimulatedTaskRunnerFactory> runner_factory_;
  SimulatedRpcClient rpc_client_;

 private:
  void receive_message(PeerId source, const SharedBytes& message);
  void run_iteration();
  // Does what NodeRuntime does. Every node's file lists all replicas.
  void start_discovery(DiscoveryTimer::Request request);
  void arm_timer();
  void charge_message(ByteView message, uint32_t copy_count = 1);

  HostIndex index_;
  std::string name_;
  PeerId peer_id_;
  std::optional<AgreementGate> gate_;
  DiscoveryTimer discovery_timer_;
  bool is_running_ = false;
  bool is_crashing_ = false;
  uint64_t start_count_ = 0;

  Duration monotonic_offset_{};
  Duration clock_offset_{};
  double drift_ppm_ = 0;
  MonotonicTime drift_origin_{};

  Duration poll_delay_ = 2us;
  Duration task_delay_ = 20us;
  Duration time_per_byte_{};
  MonotonicTime busy_until_{};
  MonotonicTime resume_time_{};
  std::deque<std::pair<PeerId, SharedBytes>> socket_buffer_;
  MonotonicTime poll_time_ = kNever;
  MonotonicTime timer_time_ = kNever;  // Of the earliest scheduled event that tests `poll_time_`.
};

}  // namespace cidrel::simulation
