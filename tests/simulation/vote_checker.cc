#include "simulation/vote_checker.h"

namespace cidrel::simulation {

VoteChecker::Obligation* VoteChecker::find_obligation(ReplicaIndex replica, View view) {
  Obligation& obligation = obligations_.at(replica);
  if (view > obligation.view) obligation = {view};
  return view == obligation.view ? &obligation : nullptr;
}

std::vector<LogPoint> VoteChecker::record_reply(const ReplicaHost& source, const Reply& reply,
                                                uint32_t fast_quorum) {
  std::vector<LogPoint> committed_points;
  const auto bind_voters = [&](const Ballot& ballot) {
    if (!ballot.point) return;
    const ReplicaMask members = ballot.designated_quorum;
    if (members != 0 ? (ballot.voters & members) == members
                     : count_replicas(ballot.voters) >= fast_quorum) {
      committed_points.push_back(*ballot.point);
    }
    for_each_replica(ballot.hosts, [&](ReplicaIndex voter) {
      Obligation* obligation = find_obligation(voter, reply.view);
      if (obligation && obligation->voted_point.index < ballot.point->index) {
        obligation->voted_point = *ballot.point;
      }
    });
  };
  const ReplicaLog& log = source.get_node()->get_replica().get_log();
  for (const BatchResult& result : reply.results) {
    if (!result.hash || result.index < log.get_base_index()) continue;
    Ballot& ballot = ballots_[result.hash->low];
    ballot.designated_quorum = result.designated_quorum;
    ballot.point = log.get_point(result.index);
    bind_voters(ballot);
  }
  for (const Vote& vote : reply.votes) {
    Ballot& ballot = ballots_[vote.hash.low];
    ballot.voters |= get_mask(reply.replica);
    ballot.hosts |= source.get_host_mask();
    bind_voters(ballot);
  }
  record_sync_point(source.get_index(), reply.view, reply.durable_sync_point);
  return committed_points;
}

void VoteChecker::record_sync_point(ReplicaIndex replica, View view, LogIndex sync_point) {
  if (sync_point.value == 0) return;
  if (Obligation* obligation = find_obligation(replica, view)) {
    obligation->sync_point = std::max(obligation->sync_point, sync_point);
  }
}

void VoteChecker::check_replica(const ReplicaHost& host, const ReplicaStatus& status,
                                View newest_view) {
  const auto& [view, sync_point, voted_point] = obligations_.at(host.get_index());
  if (view < newest_view || status.last_normal_view > view ||
      get_epoch(status.view) > get_epoch(view) ||
      get_generation(status.view) != get_generation(view)) {
    return;
  }
  const ReplicaLog& log = host.get_node()->get_replica().get_log();
  const GapSuffix& suffix = host.get_node()->get_replica().get_gap_suffix();
  const bool is_in_suffix = suffix.get_anchor() && suffix.get_anchor()->view == view &&
                            suffix.get_last_index() >= sync_point;
  if (!is_in_suffix && (status.last_normal_view < view || status.sync_point < sync_point)) {
    world_.report_violation("{} has lost its acknowledgement of index {} in view {}",
                            host.get_name(), sync_point, view);
  } else if (voted_point.index > log.get_base_index() &&
             (voted_point.index > status.last_index ||
              log.get_point(voted_point.index) != voted_point)) {
    world_.report_violation("{} has lost the log that it voted for at index {} in view {}",
                            host.get_name(), voted_point.index, view);
  }
}

}  // namespace cidrel::simulation
