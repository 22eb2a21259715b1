#include "simulation/disk_operator.h"

#include <algorithm>

#include "simulation/voters.h"

namespace cidrel::simulation {
namespace {

constexpr Duration kPollInterval = 10ms;

}  // namespace

DiskOperator::DiskOperator(Cluster& cluster)
    : cluster_(cluster),
      reaction_delay_(cluster.get_world().get_random().draw_log_uniform(10ms, 1s)) {
  if (!cluster.get_options().replica.protocol.trust_rebooted_disks) schedule_poll();
}

void DiskOperator::set_healthy_replicas(ReplicaMask replicas) {
  healthy_replicas_ = replicas;
  reaction_time_ = kNever;
}

bool DiskOperator::is_healthy(const ReplicaHost& replica) const {
  return !healthy_replicas_ || contains_replica(*healthy_replicas_, replica.get_index());
}

ReplicaMask DiskOperator::find_unhealthy_shutdown_peers() const {
  for (const ReplicaHost& replica : cluster_.get_replicas()) {
    const ReplicaMask peers = get_awaited_shutdown_hosts(replica);
    if (is_healthy(replica) && peers != 0 && (peers & healthy_replicas_.value_or(0)) == 0) {
      return peers;
    }
  }
  return 0;
}

void DiskOperator::schedule_poll() {
  cluster_.get_world().get_scheduler().schedule_after(kPollInterval, [this] {
    poll();
    schedule_poll();
  });
}

void DiskOperator::poll() {
  World& world = cluster_.get_world();
  bool is_wait_reported = false;
  std::vector<ReplicaHost*> candidates;
  for (ReplicaHost& replica : cluster_.get_replicas()) {
    if (!is_healthy(replica)) continue;
    const ReplicaStatus status = replica.get_status();
    // No original disk returns to a machine that has lost its tokens.
    if (status.reason.find("a replacement answers") != std::string::npos &&
        !replica.is_rolled_back() && !replica.is_paused())
      replica.confirm_disk();
    is_wait_reported |= status.awaits_disk_confirmation;
    if (is_unconfirmed(status.disk_state) && !replica.is_rolled_back() && !replica.is_paused()) {
      candidates.push_back(&replica);
    }
  }
  if (!is_wait_reported || candidates.empty() || (healthy_replicas_ && !is_wait_documented())) {
    reaction_time_ = kNever;
    return;
  }
  reaction_time_ = std::min(reaction_time_, world.get_time() + reaction_delay_);
  if (world.get_time() >= reaction_time_)
    world.get_random().draw_element(candidates)->confirm_disk();
}

bool DiskOperator::is_wait_documented() const {
  uint32_t complete_count = 0;
  uint32_t confirmed_count = 0;
  bool has_ambiguous_logs = false;
  uint64_t epoch = 0;
  for (const ReplicaHost* voter : list_voters(cluster_))
    epoch = std::max(epoch, get_epoch(voter->get_status().view));
  for (ReplicaHost& replica : cluster_.get_replicas()) {
    if (!is_healthy(replica) || !is_voter(cluster_, replica)) continue;
    if (!replica.get_node()) return false;
    const ReplicaStatus status = replica.get_status();
    // A disk that has returned to before an accepted loss knows nothing of the present log.
    if (replica.is_rolled_back() && get_epoch(status.view) < epoch) continue;
    const DiskState state = status.disk_state;
    has_ambiguous_logs |= status.reason.find("two orders") != std::string::npos;
    confirmed_count += state == DiskState::kConfirmed;
    complete_count +=
        state == DiskState::kConfirmed || is_unconfirmed(state) || !replica.may_be_incomplete();
  }
  const Quorums quorums = get_quorums(cluster_);
  const uint32_t majority = quorums.get_majority();
  if (confirmed_count >= majority) return false;
  // The sizes at which spec/unconfirmed_logs.pml finds two sequences that may have committed.
  const bool may_be_ambiguous =
      quorums.get_replica_count() == 5 ||
      (quorums.get_replica_count() == 7 &&
       cluster_.get_options().replica.protocol.fast_quorum == FastQuorum::kDesignated);
  return complete_count == majority ||
         (complete_count == majority + 1 && has_ambiguous_logs && may_be_ambiguous);
}

}  // namespace cidrel::simulation
