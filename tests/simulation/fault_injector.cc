#include "simulation/fault_injector.h"

#include <algorithm>

#include "history/segment/segment_catalog.h"
#include "simulation/voters.h"

namespace cidrel::simulation {
namespace {

constexpr MessageTypeMask kRareMessageTypes =
    kMessageTypes<ViewChangeLog, RecoveryRequest, RecoveryReply>;
constexpr MessageTypeMask kRepairMessageTypes =
    kMessageTypes<Restamp, KeyRequest, PayloadRequest, PayloadReply>;

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, Workload& workload,
                             MembershipOperator* membership_operator)
    : cluster_(cluster),
      workload_(workload),
      membership_operator_(membership_operator),
      world_(cluster.get_world()),
      random_(world_.get_random()),
      quorums_(membership_operator ? Quorums(cluster.get_replicas().size()) : get_quorums(cluster)),
      old_disks_(cluster),
      mean_gap_(random_.draw_log_uniform(4ms, 60ms)),
      max_duration_(random_.draw_choice({2, 4, 8}) * mean_gap_ + 40ms) {
  for (const Host* host : cluster.get_hosts()) hosts_ |= host->get_host_mask();
  for (ReplicaHost& replica : cluster.get_replicas()) {
    if (!membership_operator && !is_voter(cluster, replica)) continue;
    voters_.push_back(&replica);
    voter_hosts_ |= replica.get_host_mask();
  }
  using Self = FaultInjector;
  const double probability = random_.draw_choice({0.15, 0.3, 0.5, 0.9});
  for (const Fault fault : {&Self::partition_network,
                            &Self::cut_links,
                            &Self::inject_message_faults,
                            &Self::suppress_sync,
                            &Self::split_submissions,
                            &Self::pause_host,
                            &Self::change_clocks,
                            &Self::crash_proxy,
                            &Self::crash_replicas,
                            &Self::cut_power,
                            &Self::crash_during_io,
                            &Self::restart_cleanly,
                            &Self::transfer_leadership,
                            &Self::stall_disks,
                            &Self::fill_disks,
                            &Self::fail_disk_operation,
                            &Self::wipe_disk,
                            &Self::damage_file,
                            &Self::damage_only_executed_copy,
                            &Self::restore_old_disk,
                            &Self::abort_recoveries,
                            &Self::supersede_view_change_log,
                            &Self::roll_back_disk,
                            &Self::confirm_disks,
                            &Self::restore_any_snapshot,
                            &Self::roll_back_commit_participant,
                            &Self::reboot_beside_minority,
                            &Self::damage_all_checkpoints,
                            &Self::delay_storage_queues}) {
    if (random_.draw_chance(probability)) {
      enabled_faults_.insert(enabled_faults_.end(), random_.draw_between(1, 3), fault);
    }
  }
  if (random_.draw_chance(probability)) enabled_faults_.push_back(&Self::misconfigure_node);
  if (cluster.get_options().has_archive) enabled_faults_.push_back(&Self::unmount_archive);
  // These need fixed voters, so they occur between changes of the members.
  for (const Fault fault : {&Self::damage_only_executed_copy, &Self::restore_old_disk}) {
    if (membership_operator_) std::erase(enabled_faults_, fault);
  }
  // Every run has a fault that can depose the leader.
  enabled_faults_.push_back(
      random_.draw_choice({&Self::partition_network, &Self::crash_replicas, &Self::cut_power}));

  workload.set_acknowledgement_observer([this] {
    if (!are_faults_suspended_) ++acknowledged_count_;
    if (is_waiting_for_commit_ && random_.draw_chance(0.2)) fire_trigger(std::nullopt);
  });
  cluster.get_network().add_observer([this](HostIndex source, HostMask, const Message& message) {
    if ((trigger_types_ >> message.index() & 1) != 0 && random_.draw_chance(0.5)) {
      fire_trigger(source);
    }
  });
}

void FaultInjector::start() {
  is_running_ = true;
  are_faults_suspended_ = false;
  ++trigger_count_;
  for (Host* host : cluster_.get_hosts()) schedule_start(*host);
  schedule_next_fault();
}

void FaultInjector::schedule_next_fault() {
  // A view change or a recovery is brief, so its trigger is armed at once.
  if (random_.draw_chance(0.5)) trigger_types_ = kRareMessageTypes;
  const Duration gap = random_.draw_chance(0.15) ? random_.draw_log_uniform(10us, 2ms)
                                                 : random_.draw_exponential(mean_gap_);
  const uint64_t trigger_count = trigger_count_;
  world_.get_scheduler().schedule_after(gap, [this, trigger_count] {
    if (trigger_count != trigger_count_) return;
    if (random_.draw_chance(0.25)) return fire_trigger(std::nullopt);
    is_waiting_for_commit_ = random_.draw_chance(0.8);
    if (!is_waiting_for_commit_) trigger_types_ = kRareMessageTypes | kRepairMessageTypes;
  });
  world_.get_scheduler().schedule_after(gap + 60ms, [this, trigger_count] {
    if (trigger_count == trigger_count_) fire_trigger(std::nullopt);
  });
}

void FaultInjector::fire_trigger(std::optional<ReplicaIndex> sender) {
  ++trigger_count_;
  is_waiting_for_commit_ = false;
  trigger_types_ = 0;
  const Duration delay = random_.draw_chance(0.5) ? 0us : random_.draw_log_uniform(5us, 1ms);
  world_.get_scheduler().schedule_after(delay, [this, sender] {
    if (!is_running_) return;
    if (!are_faults_suspended_) inject_fault(sender);
    schedule_next_fault();
  });
}

void FaultInjector::inject_fault(std::optional<ReplicaIndex> sender) {
  ReplicaHost* target = &random_.draw_element(cluster_.get_replicas());
  if (sender && random_.draw_chance(0.5)) {
    target = &cluster_.get_replica(*sender);
  } else if (random_.draw_chance(0.5)) {
    // The leader, or the candidate during a view change.
    View view;
    for (ReplicaHost& replica : cluster_.get_replicas()) {
      view = std::max(view, replica.get_status().view);
    }
    const std::vector<Member>& voters = cluster_.get_membership().voters;
    target = &cluster_.get_replica(voters[view.value % voters.size()].slot);
  }
  ++fault_count_;
  (this->*random_.draw_element(enabled_faults_))(*target);
}

Duration FaultInjector::draw_duration() {
  return random_.draw_chance(0.3) ? random_.draw_log_uniform(50us, max_duration_)
                                  : random_.draw_log_uniform(max_duration_ / 4, max_duration_);
}

void FaultInjector::schedule_after(Duration delay, std::function<void()> action) {
  world_.get_scheduler().schedule_after(delay, [this, action = std::move(action)] {
    if (is_running_) action();
  });
}

void FaultInjector::schedule_end(std::function<void()> end_fault) {
  schedule_after(draw_duration(), std::move(end_fault));
}

void FaultInjector::schedule_start(Host& host) {
  schedule_end([&host] { host.start(); });
}

void FaultInjector::schedule_when(const std::function<bool()>& condition, MonotonicTime deadline,
                                  const std::function<void()>& action) {
  world_.get_scheduler().schedule_after(200us, [=, this] {
    if (!is_running_) return;
    if (condition() || world_.get_time() >= deadline) return action();
    schedule_when(condition, deadline, action);
  });
}

void FaultInjector::add_temporary_rule(LinkRule rule) {
  Network& network = cluster_.get_network();
  schedule_end([&network, id = network.add_rule(std::move(rule))] { network.remove_rule(id); });
}

HostMask FaultInjector::draw_hosts(HostMask candidates, double probability) {
  HostMask hosts = 0;
  for (const Host* host : cluster_.get_hosts()) {
    if (random_.draw_chance(probability)) hosts |= host->get_host_mask() & candidates;
  }
  return hosts;
}

HostMask FaultInjector::draw_replicas(const ReplicaHost& target, uint32_t max_count) {
  HostMask replicas = target.get_host_mask();
  const uint64_t count = random_.draw_between(1, std::max(max_count, 1u));
  while (count_replicas(replicas) < count) {
    replicas |= random_.draw_element(voters_)->get_host_mask();
  }
  return replicas;
}

HostMask FaultInjector::draw_peers(const ReplicaHost& target, uint32_t count) {
  HostMask peers = 0;
  while (count_replicas(peers) < count) {
    peers |= random_.draw_element(voters_)->get_host_mask() & ~target.get_host_mask();
  }
  return peers;
}

bool FaultInjector::may_lose_data(ReplicaHost& target) {
  if (membership_operator_) return membership_operator_->tolerates_loss(target);
  const auto count = std::ranges::count_if(
      voters_, [&](ReplicaHost* voter) { return voter == &target || voter->may_be_incomplete(); });
  return count <= quorums_.get_fault_limit();
}

bool FaultInjector::may_lose_power(ReplicaHost& target) {
  return cluster_.get_options().replica.durability == Durability::kDisk || may_lose_data(target);
}

void FaultInjector::partition_network(ReplicaHost& target) {
  const HostMask side =
      draw_replicas(target, quorums_.get_fault_limit()) | draw_hosts(kAllProxies, 0.3);
  const HostMask others = hosts_ & ~side & ~draw_hosts(kAllProxies, 0.3);
  const bool is_inbound = random_.draw_chance(0.5);
  add_temporary_rule({.sources = is_inbound ? others : side,
                      .destinations = is_inbound ? side : others,
                      .action = random_.draw_chance(0.7) ? LinkRule::Action::kDrop
                                                         : LinkRule::Action::kHoldUntilRemoval,
                      .is_bidirectional = random_.draw_chance(0.7)});
}

void FaultInjector::cut_links(ReplicaHost& target) {
  const HostMask others = draw_hosts(random_.draw_choice({kAllHosts, kAllProxies}), 0.5);
  const bool is_inbound = random_.draw_chance(0.5);
  add_temporary_rule({.sources = is_inbound ? others : target.get_host_mask(),
                      .destinations = is_inbound ? target.get_host_mask() : others,
                      .probability = random_.draw_choice({1.0, 1.0, 0.9, 0.5}),
                      .is_bidirectional = random_.draw_chance(0.5)});
}

void FaultInjector::inject_message_faults(ReplicaHost& target) {
  const HostMask sources = random_.draw_choice({target.get_host_mask(), draw_hosts(hosts_, 0.6)});
  const auto types = static_cast<MessageTypeMask>(random_.draw_bits() & kAllMessageTypes);
  add_temporary_rule({.sources = sources,
                      .destinations = draw_hosts(hosts_, random_.draw_choice({0.5, 1.0})),
                      .types = types,
                      .action = static_cast<LinkRule::Action>(random_.draw_below(3)),
                      .probability = random_.draw_choice({1.0, 1.0, 0.5, 0.1}),
                      .delay = random_.draw_log_uniform(20us, 20ms)});
}

// Leaves commits to the fast path, and so to the unsynced suffixes.
void FaultInjector::suppress_sync(ReplicaHost&) {
  add_temporary_rule(
      {.destinations = draw_hosts(kAllReplicas, random_.draw_choice({0.7, 1.0})),
       .types = random_.draw_choice({kMessageTypes<Sync>, kMessageTypes<Sync, Restamp>,
                                     kMessageTypes<PayloadReply>, kMessageTypes<SyncAck>})});
}

// Makes the followers' logs differ from the leader's.
void FaultInjector::split_submissions(ReplicaHost& target) {
  add_temporary_rule({.sources = draw_hosts(kAllProxies, 0.6),
                      .destinations = draw_replicas(target, quorums_.get_majority()),
                      .types = kMessageTypes<Submit>,
                      .action = static_cast<LinkRule::Action>(random_.draw_below(3)),
                      .probability = random_.draw_choice({1.0, 0.5, 0.1}),
                      .delay = random_.draw_log_uniform(20us, 2ms)});
}

void FaultInjector::pause_host(ReplicaHost& target) {
  Host& host = random_.draw_chance(0.7) ? target : *random_.draw_element(cluster_.get_hosts());
  host.pause_for(draw_duration());
}

void FaultInjector::delay_storage_queues(ReplicaHost& target) {
  if (random_.draw_chance(0.5)) {
    // A deposed leader then rolls back entries whose results are still in the queue.
    target.delay_storage_queue(ReplicaHost::kEvents, max_duration_ + 20ms);
    return partition_network(target);
  }
  const HostMask replicas = draw_replicas(target, quorums_.get_replica_count());
  for (ReplicaHost& replica : cluster_.get_replicas()) {
    if ((replica.get_host_mask() & replicas) == 0) continue;
    const auto queue = random_.draw_choice({ReplicaHost::kRequests, ReplicaHost::kEvents});
    replica.delay_storage_queue(queue, draw_duration());
  }
}

void FaultInjector::change_clocks(ReplicaHost& target) {
  if (random_.draw_chance(0.25)) {
    // Jumps of 30 years in alternating directions, whose sum exceeds the range of cluster time.
    for (int count = 8; count >= 0; --count) {
      const Duration offset = (count == 0 ? 0 : count % 2 == 0 ? -30 : 30) * 365 * 24h;
      world_.get_scheduler().schedule_after(
          (8 - count) * 3ms, [&target, offset] { target.set_clock_error(offset, 0); });
    }
    return;
  }
  const HostMask hosts = random_.draw_choice({target.get_host_mask(), draw_hosts(hosts_, 0.3)});
  for (Host* host : cluster_.get_hosts()) {
    if ((host->get_host_mask() & hosts) == 0) continue;
    const Duration max_offset = random_.draw_choice<Duration>({1ms, 2s, 24h * 365});
    const Duration offset = random_.draw_log_uniform(10us, max_offset);
    const double drift_ppm = random_.draw_choice({0.0, 0.0, 100.0, -1e4, 2e5, -1e6});
    host->set_clock_error(random_.draw_chance(0.5) ? offset : -offset, drift_ppm);
    if (random_.draw_chance(0.5)) schedule_end([host] { host->set_clock_error({}, 0); });
  }
}

void FaultInjector::crash_proxy(ReplicaHost&) {
  ProxyHost& proxy = random_.draw_element(cluster_.get_proxies());
  proxy.crash();
  schedule_start(proxy);
}

void FaultInjector::misconfigure_node(ReplicaHost& target) {
  if (quorums_.get_fault_limit() == 0) return;
  ReplicaNodeOptions options = cluster_.get_options().replica;
  if (options.durability == Durability::kMemory && random_.draw_chance(0.5)) {
    options.durability = Durability::kDisk;
    target.override_options(options);
    target.start();
    schedule_end([&target] {
      target.repair_configuration();
      target.start();
    });
    return;
  }
  // The proxy's file lists only a prefix of the founders, and a majority of those is partitioned
  // from the other replicas.
  const uint32_t founder_limit = Quorums(cluster_.get_options().replica_count).get_fault_limit();
  if (founder_limit == 0) return;
  const auto fault_limit = static_cast<uint32_t>(random_.draw_below(founder_limit));
  ProxyHost& proxy = random_.draw_element(cluster_.get_proxies());
  proxy.crash();
  proxy.override_replica_count(2 * fault_limit + 1);
  proxy.start();
  const HostMask side = get_mask(fault_limit + 1) - 1;
  add_temporary_rule(
      {.sources = side, .destinations = kAllReplicas & ~side, .is_bidirectional = true});
  schedule_end([&proxy] {
    proxy.repair_configuration();
    proxy.start();
  });
}

void FaultInjector::crash_replicas(ReplicaHost& target) {
  const HostMask replicas =
      random_.draw_chance(0.1) ? kAllReplicas : draw_replicas(target, quorums_.get_fault_limit());
  for (ReplicaHost& replica : cluster_.get_replicas()) {
    if ((replica.get_host_mask() & replicas) == 0) continue;
    replica.crash();
    schedule_start(replica);
  }
}

void FaultInjector::cut_power(ReplicaHost& target) {
  const HostMask hosts = random_.draw_chance(0.3) ? kAllReplicas | draw_hosts(kAllProxies, 0.7)
                                                  : draw_replicas(target, quorums_.get_majority());
  for (Host* host : cluster_.get_hosts()) {
    if ((host->get_host_mask() & hosts) == 0) continue;
    auto* replica = dynamic_cast<ReplicaHost*>(host);
    replica&& may_lose_power(*replica) ? replica->lose_power() : host->crash();
    schedule_start(*host);
  }
}

void FaultInjector::crash_during_io(ReplicaHost& target) {
  target.arm_crash(random_.draw_log_uniform(1, 200) - 1,
                   random_.draw_chance(0.6) && may_lose_power(target));
}

void FaultInjector::restart_cleanly(ReplicaHost& target) {
  target.stop_cleanly();
  if (random_.draw_chance(0.5) && may_lose_power(target)) target.lose_power();
  schedule_start(target);
}

void FaultInjector::transfer_leadership(ReplicaHost& target) {
  ReplicaHost* leader = cluster_.find_leader();
  if (!leader || leader->is_paused()) return;
  leader->transfer_leadership(leader == &target
                                  ? std::nullopt
                                  : leader->get_membership().find_voter_index(target.get_name()));
}

void FaultInjector::stall_disks(ReplicaHost& target) {
  const HostMask replicas = draw_replicas(target, quorums_.get_replica_count());
  for (ReplicaHost& replica : cluster_.get_replicas()) {
    if ((replica.get_host_mask() & replicas) == 0) continue;
    const Duration duration = draw_duration();
    world_.trace("{} has a stalled disk for {} us", replica.get_name(), duration / 1us);
    replica.get_disk().stall_until(world_.get_time() + duration);
  }
}

void FaultInjector::unmount_archive(ReplicaHost& target) {
  // The operator must mount the directory before its first use.
  if (!std::ranges::all_of(cluster_.get_replicas(), [](ReplicaHost& replica) {
        return std::ranges::any_of(replica.get_disk().list_files(), [](const std::string& path) {
          return path.ends_with(kArchiveMarkerName);
        });
      })) {
    return;
  }
  const HostMask replicas = draw_replicas(target, quorums_.get_replica_count());
  cluster_.set_archive_mounted(replicas, false);
  world_.get_scheduler().schedule_after(
      4 * draw_duration(), [this, replicas] { cluster_.set_archive_mounted(replicas, true); });
  if (random_.draw_chance(0.5)) wipe_disk(target);
}

void FaultInjector::fill_disks(ReplicaHost& target) {
  const HostMask replicas = draw_replicas(target, quorums_.get_replica_count());
  for (ReplicaHost& replica : cluster_.get_replicas()) {
    if ((replica.get_host_mask() & replicas) == 0) continue;
    replica.limit_free_space(random_.draw_choice({0, 1}) * random_.draw_log_uniform(4096, 1 << 20));
    schedule_end([&replica] { replica.limit_free_space(std::nullopt); });
  }
}

void FaultInjector::fail_disk_operation(ReplicaHost& target) {
  const uint64_t skip_count = random_.draw_log_uniform(1, 30) - 1;
  const bool is_sync = random_.draw_chance(0.7);
  world_.trace("{} will fail a {} after {} more", target.get_name(), is_sync ? "sync" : "write",
               skip_count);
  is_sync ? target.get_disk().fail_next_sync(skip_count)
          : target.get_disk().fail_next_write(skip_count);
}

void FaultInjector::wipe_disk(ReplicaHost& target) {
  if (!may_lose_data(target)) return;
  target.wipe_disk();
  schedule_start(target);
}

void FaultInjector::damage_file(ReplicaHost& target) {
  if (!may_lose_data(target)) return;
  const bool is_offline = random_.draw_chance(0.8);
  if (is_offline) {
    random_.draw_chance(0.5) ? target.crash() : target.lose_power();
    schedule_start(target);
  }
  const std::vector<std::string> paths = target.get_disk().list_files();
  if (paths.empty()) return;
  const std::string& path = random_.draw_element(paths);
  const Bytes& content = target.get_disk().get_content(path);
  if (content.empty()) return;
  has_damaged_files_ = true;
  uint64_t offset = random_.draw_below(content.size());
  // Most of a write-ahead log segment is padding.
  if (random_.draw_chance(0.8)) offset = std::min(offset, content.find_last_not_of('\0', offset));
  if (!is_offline || random_.draw_chance(0.6)) {
    target.flip_bit(path, 8 * offset + random_.draw_below(8));
  } else if (random_.draw_chance(0.7)) {
    target.truncate_file(path, random_.draw_choice({offset, offset / 4096 * 4096}));
  } else if (!path.ends_with("identity")) {
    // Without its identity file, a directory is refused as one with foreign content.
    target.delete_file(path);
  }
}

// A minority misses some entries, and the other followers crash before they learn of their commit.
// The leader then loses them, and the minority's transfers skip them before those followers return.
void FaultInjector::damage_only_executed_copy(ReplicaHost&) {
  ReplicaHost* const leader = cluster_.find_leader();
  if (leader == nullptr || cluster_.get_options().replica.wal.catch_up_bytes > 0 ||
      !may_lose_data(*leader)) {
    return;
  }
  // Once in a run, since other faults would break the sequence and so must pause.
  std::erase(enabled_faults_, &FaultInjector::damage_only_executed_copy);
  are_faults_suspended_ = true;
  HostMask holders = voter_hosts_ & ~leader->get_host_mask();
  while (count_replicas(holders) >= quorums_.get_majority()) {
    ReplicaHost& replica = random_.draw_element(cluster_.get_replicas());
    if (&replica != leader) replica.crash();
    holders &= ~replica.get_host_mask();
  }
  // Whether `replica` is two segments beyond `log_bytes`, so that it trims the log before that.
  const auto is_far_beyond = [this](const ReplicaHost& replica, uint64_t log_bytes) {
    if (replica.get_node() == nullptr) return false;
    StorageEngine& storage = replica.get_node()->get_application();
    storage.request_checkpoint();
    return storage.get_committed_summary().log_bytes >=
           log_bytes + 2 * cluster_.get_options().replica.wal.segment_bytes;
  };
  const auto get_leader_log_bytes = [leader]() -> uint64_t {
    const ReplicaNode* node = leader->get_node();
    return node != nullptr ? node->get_application().get_committed_summary().log_bytes : 0;
  };
  const auto resume_holders = [=, this](RuleId rule) {
    if (may_lose_data(*leader) && random_.draw_chance(0.5)) leader->wipe_disk();
    // A restart drops the log in memory.
    for (ReplicaHost& replica : cluster_.get_replicas()) {
      if ((replica.get_host_mask() & holders) == 0) replica.crash();
      replica.start();
    }
    cluster_.get_network().remove_rule(rule);
    are_faults_suspended_ = false;
  };
  const auto damage_newest_segment = [=, this] {
    const uint64_t log_bytes = get_leader_log_bytes();
    std::vector<std::string> paths = leader->get_disk().list_files();
    std::erase_if(paths, [](const std::string& path) {
      return !path.starts_with("/data/history/") || !path.ends_with(".segment");
    });
    if (!paths.empty() && may_lose_data(*leader)) {
      has_damaged_files_ = true;
      leader->truncate_file(paths.back(), 0);
    }
    // A transfer skips a gap only if the holders answer its calls.
    const RuleId rule = cluster_.get_network().add_rule(
        {.destinations = holders, .types = kAllMessageTypes & ~kMessageTypes<Probe>});
    for (ReplicaHost& replica : cluster_.get_replicas()) replica.start();
    const auto has_caught_up = [=, this](ReplicaHost& replica) {
      return (replica.get_host_mask() & voter_hosts_ & ~holders) == 0 ||
             is_far_beyond(replica, log_bytes);
    };
    schedule_when([=, this] { return std::ranges::all_of(cluster_.get_replicas(), has_caught_up); },
                  world_.get_time() + 1s, [=] { resume_holders(rule); });
  };
  const auto crash_holders = [=, this] {
    for (ReplicaHost& replica : cluster_.get_replicas()) {
      if ((replica.get_host_mask() & holders) != 0) replica.crash();
    }
    if (ReplicaNode* node = leader->get_node()) node->get_application().request_checkpoint();
    schedule_when(
        [=] {
          const ReplicaNode* node = leader->get_node();
          return node != nullptr && node->get_application().get_checkpoint().point.index >=
                                        leader->get_status().commit_point;
        },
        world_.get_time() + 200ms, damage_newest_segment);
  };
  const auto has_only_executed_copy = [=, this, log_bytes = get_leader_log_bytes()] {
    return is_far_beyond(*leader, log_bytes) &&
           std::ranges::all_of(voters_, [&](const ReplicaHost* voter) {
             return voter == leader ||
                    voter->get_status().commit_point < leader->get_status().commit_point;
           });
  };
  schedule_when(has_only_executed_copy, world_.get_time() + 1s, crash_holders);
}

// This counts as no loss, because each replica's history yields its checkpoint again.
void FaultInjector::damage_all_checkpoints(ReplicaHost&) {
  const ReplicaNodeOptions& options = cluster_.get_options().replica;
  // With a window, an open hold that reused an ID can depend on batch boundaries.
  if (options.history.retention_bytes > 0 || options.storage.dedup_retention.window_commands > 0 ||
      std::ranges::any_of(cluster_.get_replicas(), [this](ReplicaHost& replica) {
        return (membership_operator_ || cluster_.is_member(replica)) && replica.may_be_incomplete();
      })) {
    return;
  }
  for (ReplicaHost& replica : cluster_.get_replicas()) {
    replica.crash();
    schedule_start(replica);
    std::vector<std::string> paths = replica.get_disk().list_files();
    std::erase_if(paths, [&](const std::string& path) {
      return !path.starts_with("/data/checkpoint/") || replica.get_disk().get_content(path).empty();
    });
    if (paths.empty()) continue;
    const std::string& path = random_.draw_element(paths);
    const uint64_t bit_index = random_.draw_below(8 * replica.get_disk().get_content(path).size());
    random_.draw_chance(0.7) ? replica.get_disk().flip_bit(path, bit_index)
                             : replica.get_disk().truncate_file(path, bit_index / 8);
    world_.trace("{} has damage in byte {} of {}", replica.get_name(), bit_index / 8, path);
  }
}

void FaultInjector::restore_old_disk(ReplicaHost& target) {
  if (may_lose_data(target) && old_disks_.restore_image(target)) {
    schedule_start(target);
  } else {
    old_disks_.take_image(target);
  }
}

// The image is too recent for the peers' records, and a minority has missed what followed it. The
// target then restarts with that minority alone.
void FaultInjector::roll_back_disk(ReplicaHost& target) {
  if (!target.is_normal() || target.may_be_incomplete() || !may_lose_data(target)) return;
  const HostMask minority =
      draw_replicas(target, quorums_.get_majority()) & ~target.get_host_mask();
  const RuleId isolation = cluster_.get_network().isolate_hosts(minority);
  schedule_end([=, this, &target, image = target.get_disk().copy_image(),
                start_count = target.get_start_count()] {
    cluster_.get_network().remove_rule(isolation);
    if (!target.get_node() || target.get_start_count() != start_count || !may_lose_data(target)) {
      return;
    }
    target.restore_disk(image, random_.draw_choice({RestoreEvidence::kHighWaterMark,
                                                    RestoreEvidence::kInodeNumbers}));
    // An armed power loss would erase the mark before this start has read it.
    target.repair_hardware();
    target.start();
    add_temporary_rule(
        {.sources = kAllReplicas & ~minority & ~target.get_host_mask(), .is_bidirectional = true});
  });
}

// The target takes two incarnations and loses its disk again, and the others crash and forget what
// they have not stored. Its delayed requests then arrive during or after its next recovery.
void FaultInjector::abort_recoveries(ReplicaHost& target) {
  if (!may_lose_data(target)) return;
  // Once in a run, since other faults would break the sequence and so must pause.
  std::erase(enabled_faults_, &FaultInjector::abort_recoveries);
  are_faults_suspended_ = true;
  target.wipe_disk();
  target.start();
  const uint64_t first_start = target.get_start_count();
  const auto get_incarnation = [&target] { return target.get_status().incarnation; };
  // A restarted target must reveal its first incarnation, or no peer would answer it.
  const auto first_incarnation = std::make_shared<uint32_t>(0);
  const RuleId rule =
      cluster_.get_network().add_rule({.sources = target.get_host_mask(),
                                       .types = kMessageTypes<Heartbeat, RecoveryRequest>,
                                       .action = LinkRule::Action::kHoldUntilRemoval,
                                       .predicate = [=, &target](const Message&) {
                                         return target.get_start_count() <= first_start + 1 &&
                                                get_incarnation() > *first_incarnation;
                                       }});
  const auto lose_incarnations = [this, &target, rule] {
    if (may_lose_data(target)) target.wipe_disk();
    for (ReplicaHost& replica : cluster_.get_replicas()) {
      replica.crash();
      replica.start();
    }
    const MonotonicTime deadline = world_.get_time() + 300ms;
    const bool waits_for_recovery = random_.draw_chance(0.6);
    schedule_when(
        [=, &target] {
          return waits_for_recovery ? target.is_normal() : target.get_status().incarnation > 0;
        },
        deadline,
        [this, rule] {
          cluster_.get_network().remove_rule(rule);
          are_faults_suspended_ = false;
        });
  };
  const auto restart_target = [=, this, &target] {
    *first_incarnation = get_incarnation();
    target.crash();
    target.start();
    schedule_when([=] { return get_incarnation() > *first_incarnation; }, world_.get_time() + 100ms,
                  lose_incarnations);
  };
  // A replica stores a new incarnation with its next periodic record, within 100 ms.
  schedule_when([] { return false; }, world_.get_time() + 130ms, restart_target);
}

// The leader hands over to the target, which gets no other log. The former leader then loses its
// disk and recovers from the other replicas, while the target still holds its earlier log.
void FaultInjector::supersede_view_change_log(ReplicaHost& target) {
  ReplicaHost* leader = cluster_.find_leader();
  if (quorums_.get_fault_limit() < 2 || !leader || leader == &target || leader->is_paused()) return;
  const auto successor = leader->get_membership().find_voter_index(target.get_name());
  if (!successor || !may_lose_data(*leader) || !leader->transfer_leadership(successor)) return;
  std::erase(enabled_faults_, &FaultInjector::supersede_view_change_log);
  Network& network = cluster_.get_network();
  const HostMask others = hosts_ & ~leader->get_host_mask() & ~target.get_host_mask();
  const RuleId leader_rule = network.partition_hosts(leader->get_host_mask(), others);
  const RuleId target_rule = network.partition_hosts(target.get_host_mask(), others);
  const auto replace_disk = [=, this, &network] {
    network.remove_rule(leader_rule);
    if (may_lose_data(*leader)) leader->wipe_disk();
    leader->start();
    schedule_when([leader] { return leader->is_normal(); }, world_.get_time() + 300ms,
                  [&network, target_rule] { network.remove_rule(target_rule); });
  };
  schedule_when([] { return false; }, world_.get_time() + 10ms, replace_disk);
}

}  // namespace cidrel::simulation
