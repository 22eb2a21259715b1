#pragma once

#include <deque>
#include <memory>
#include <set>
#include <vector>

#include "simulation/invariant_checker.h"
#include "simulation/limited_link.h"
#include "simulation/mountable_store.h"
#include "simulation/proxy_host.h"
#include "simulation/replica_host.h"

namespace cidrel::simulation {

inline constexpr uint32_t kLedgerExecutionVersion = 2;  // It enables every command.

struct ClusterOptions {
  uint32_t replica_count = 5;  // Of the founders.
  uint32_t proxy_count = 3;
  ReplicaNodeOptions replica = ReplicaNodeOptions::make_tiny();
  ProxyOptions proxy;
  NetworkConditions network;
  bool has_archive = false;
  uint32_t spare_replica_count = 0;  // They wait until they are added.
  Versions versions;                 // That the replicas support at first.
  // Otherwise the proxies accept every command, whatever the cluster's versions are.
  bool checks_execution_version = false;
};

// The production replicas and proxies on simulated machines, and the record of what their clients
// saw. The functions that wait report a violation when they time out.
class Cluster {
 public:
  // Formats the disks. No process runs yet.
  Cluster(World& world, const ClusterOptions& options);

  World& get_world() { return world_; }
  const ClusterOptions& get_options() const { return options_; }
  Network& get_network() { return network_; }
  SimulatedRpcServers& get_rpc_servers() { return environment_.rpc_servers; }
  ReplicaHost& get_replica(ReplicaIndex index) { return replicas_.at(index); }
  ProxyHost& get_proxy(uint32_t index) { return proxies_.at(index); }
  std::deque<ReplicaHost>& get_replicas() { return replicas_; }
  std::deque<ProxyHost>& get_proxies() { return proxies_; }
  const std::vector<Host*>& get_hosts() const { return hosts_; }
  size_t get_view_count() const { return invariants_->get_view_count(); }
  // The newest that any replica has adopted.
  const Membership& get_membership() const { return environment_.membership; }
  // Call it when the cluster returns to an earlier generation.
  void set_membership(const Membership& membership);
  bool is_member(const Host& host) const { return get_membership().find_member(host.get_name()); }
  // The normal leader with the highest view, or null.
  ReplicaHost* find_leader();
  uint64_t count_fast_commits() const;
  std::string describe_nodes() const;

  std::shared_ptr<Connection> open_connection(ProxyHost& proxy);
  // Sends `command`, which is in RESP, and records the attempt in the history.
  const Attempt& send_command(ProxyHost& proxy, Connection& connection, Bytes command);
  // The same on a new connection, which is closed after the reply.
  const Attempt& send_command(ProxyHost& proxy, Bytes command);
  const std::deque<Attempt>& get_history() const { return history_; }
  // Exempts attempts from the check, for a loss that the operator has accepted.
  // If the first is among them, the log may have entries that no attempt accounts for.
  void exclude_attempts(size_t first_index, size_t end_index);
  // For an accepted loss from a disk with a history gap: entries through `position` may be lost.
  void allow_lost_entries(Position position) { environment_.last_losable_position = position; }
  // Whether the ERR in `attempt` is due to such an entry, or to an upgrade that is not finalized.
  bool is_error_expected(const Attempt& attempt) const;
  // For a loss of the writes after `time`: the later replies become unknown outcomes.
  void erase_replies_after(MonotonicTime time);

  void start_all();
  // heal() keeps these limits.
  void limit_link(HostMask sources, HostMask destinations, const LinkLimits& limits);
  void remove_link_limits();
  void set_archive_mounted(HostMask replicas, bool is_mounted);
  // Ends every network, clock and hardware fault, and starts what is down.
  void heal();
  // Does what `cidrel accept-loss` does. Returns whether the plan and every replica accepted it.
  bool accept_loss(ReplicaMask unreachable = 0);
  // Call it after rolling all disks back. The invariants then cover only later logs.
  void abandon_served_logs();
  // Call it after a rollback that the replica itself cannot detect, which breaks its votes.
  void reset_invariants() { invariants_.emplace(world_); }
  // Whether the replica holds a log that the last accept_loss() knew nothing of. It must then stop.
  bool has_unrelated_log(const ReplicaHost& replica) const;
  void mark_log_unrelated(LogId id) { unrelated_log_ids_.insert(id); }
  // For replicas whose log has the cluster's LogId, but has forked from it in a rollback.
  void set_forked_replicas(HostMask replicas) { forked_replicas_ = replicas; }
  bool has_unrelated_logs() const { return !unrelated_log_ids_.empty(); }
  bool require(std::string_view expectation, const std::function<bool()>& condition,
               Duration timeout = 20s);
  // Waits until all voters are normal in one view, and all members have the same log, all of it
  // committed and executed, and until every proxy is ready. No client may be sending.
  bool wait_for_convergence();
  // For a converged cluster. Reads the log through a proxy, checks the history against it, and
  // compares each replica's state and stored entries.
  void verify_history();
  // Returns the entries after `start` as LOG.READ encodes them.
  Bytes read_log(Position start = {}, bool includes_times = false);

 private:
  bool is_converged();
  void update_upgrade_time();
  Position find_last_lost_position();
  void compare_replicas(Position start);

  World& world_;
  ClusterOptions options_;
  Network network_{world_};
  HostEnvironment environment_{world_, network_};
  std::optional<InvariantChecker> invariants_{std::in_place, world_};
  SimulatedFileSystem archive_disk_{world_.get_scheduler()};
  std::vector<std::shared_ptr<MountableStore>> archive_stores_;
  std::deque<Attempt> history_;
  std::deque<ReplicaHost> replicas_;
  std::deque<ProxyHost> proxies_;
  std::vector<Host*> hosts_;
  std::set<LogId> served_log_ids_;
  std::set<LogId> unrelated_log_ids_;
  HostMask forked_replicas_ = 0;
  // Since when every member and proxy has had kLedgerExecutionVersion, or kNever.
  MonotonicTime upgrade_time_;
  std::deque<LimitedLink> limited_links_;
  uint64_t connection_count_ = 0;
};

}  // namespace cidrel::simulation
