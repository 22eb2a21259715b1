#include "simulation/disk_state_checker.h"

#include <algorithm>

namespace cidrel::simulation {
namespace {

ReplicaIndex get_voter_index(const ReplicaHost& host) {
  return host.get_membership().find_voter_index(host.get_name()).value();
}

}  // namespace

void DiskStateChecker::record_message(ReplicaIndex source, const Message& message) {
  const ReplicaMask peers = quorums_.get_all_replicas() & ~get_mask(source);
  if (const auto* reply = std::get_if<RecoveryReply>(&message)) {
    for_each_replica(peers, [&](ReplicaIndex peer) {
      Evidence& evidence = replicas_[peer].evidence[reply->incarnations.values[peer]];
      View& view = evidence.recorder_views.try_emplace(source, reply->view).first->second;
      view = std::min(view, reply->view);
      evidence.reported_views.insert(reply->view);
    });
  } else if (const auto* sync = std::get_if<Sync>(&message);
             sync && source == quorums_.get_leader(sync->view)) {
    for_each_replica(peers, [&](ReplicaIndex peer) {
      Evidence& evidence = replicas_[peer].evidence[sync->incarnations.values[peer]];
      evidence.min_sync_index = std::min(evidence.min_sync_index, sync->last_index);
    });
  }
}

void DiskStateChecker::check_replica(const ReplicaHost& host, const ReplicaStatus& status) {
  ReplicaRecord& record = replicas_.at(get_voter_index(host));
  const DiskState state = status.disk_state;
  const DiskState previous_state = std::exchange(record.disk_state, state);
  const View previous_view = std::exchange(record.view, status.view);
  // The tokens in a seal may be those of an earlier boot.
  const Membership& membership = host.get_membership();
  const bool enters_after_reboot =
      !std::exchange(record.has_entered, true) && membership.get_generation() > 0 &&
      !host.has_issued_since_reboot(membership.voters[get_voter_index(host)].tokens);
  if (is_unconfirmed(state) && !is_unconfirmed(previous_state) && !host.is_rebooted() &&
      !enters_after_reboot) {
    world_.report_violation("{} is unconfirmed without a reboot", host.get_name());
  }
  if (state == DiskState::kRegistered && previous_state == DiskState::kUnregistered) {
    check_registration(host, status);
    // In the same step, the replica may have gone on to a view that no peer had recorded.
    record.adopted_view = previous_view;
    for (const View view : record.evidence[status.incarnation].reported_views) {
      if (view <= status.view) record.adopted_view = std::max(previous_view, view);
    }
  }
  if (state == DiskState::kConfirmed && record.adopted_view && !host.is_confirmed_by_operator())
    check_confirmation(host, status);
  if (state != DiskState::kRegistered) record.adopted_view.reset();
  if (state != DiskState::kConfirmed)
    record.has_skipped_registration = state == DiskState::kUnregistered;
  check_incarnation(host, status);
  const ReplicaMask named_peers = status.awaited_shutdown_peers;
  if (named_peers != 0 && count_replicas(named_peers) != quorums_.get_fault_limit()) {
    world_.report_violation("the clean shutdown of {} names {} peers instead of {}",
                            host.get_name(), count_replicas(named_peers),
                            quorums_.get_fault_limit());
  }
}

void DiskStateChecker::check_registration(const ReplicaHost& host, const ReplicaStatus& status) {
  ReplicaRecord& record = replicas_.at(get_voter_index(host));
  if (status.incarnation <= record.normal_incarnation) {
    world_.report_violation("{} has registered incarnation {}, but has been normal with {}",
                            host.get_name(), status.incarnation, record.normal_incarnation);
  }
  const auto recorder_count =
      std::ranges::count_if(record.evidence[status.incarnation].recorder_views,
                            [&](const auto& recorder) { return recorder.second <= status.view; });
  if (recorder_count < quorums_.get_majority()) {
    world_.report_violation(
        "{} has registered incarnation {}, but only {} peers recorded it in view {} or lower",
        host.get_name(), status.incarnation, recorder_count, status.view);
  }
}

void DiskStateChecker::check_confirmation(const ReplicaHost& host, const ReplicaStatus& status) {
  ReplicaRecord& record = replicas_.at(get_voter_index(host));
  const View view = status.last_normal_view;
  if (quorums_.get_leader(view) == get_voter_index(host)) {
    if (view <= record.adopted_view) {
      world_.report_violation("{} leads view {}, which its registration has adopted",
                              host.get_name(), view);
    }
  } else if (status.sync_point < record.evidence[status.incarnation].min_sync_index) {
    world_.report_violation(
        "{} is confirmed at index {}, before the end of any sync with incarnation {}",
        host.get_name(), status.sync_point, status.incarnation);
  }
}

void DiskStateChecker::check_incarnation(const ReplicaHost& host, const ReplicaStatus& status) {
  ReplicaRecord& record = replicas_.at(get_voter_index(host));
  record.highest_incarnation = std::max(record.highest_incarnation, status.incarnation);
  if (status.state != ReplicaState::kNormal) return;
  const uint64_t min_incarnation =
      record.has_skipped_registration ? record.normal_incarnation : record.highest_incarnation;
  record.normal_incarnation = status.incarnation;
  if (status.incarnation < min_incarnation) {
    world_.report_violation("{} is normal with incarnation {} after it had taken {}",
                            host.get_name(), status.incarnation, min_incarnation);
  }
}

}  // namespace cidrel::simulation
