#include "simulation/invariant_checker.h"

#include "simulation/message_text.h"

namespace cidrel::simulation {

InvariantChecker::ReplicaRecord& InvariantChecker::get_record(const ReplicaHost& host) {
  ReplicaRecord& record = replicas_.at(host.get_index());
  if (std::exchange(record.start_count, host.get_start_count()) != host.get_start_count()) {
    record.checked_index = {};
    if (std::exchange(record.loss_count, host.get_loss_count()) != host.get_loss_count()) {
      record.promised_view = {};
    }
  }
  return record;
}

DiskStateChecker* InvariantChecker::find_disk_state_checker(const ReplicaHost& host) {
  const Membership& membership = host.get_membership();
  if (!host.get_node() || !membership.find_voter_index(host.get_name())) return nullptr;
  if (membership.get_generation() > 0) {
    const ReplicaStatus status = host.get_status();
    if (status.state == ReplicaState::kLearning ||
        get_generation(status.view) != membership.get_generation()) {
      return nullptr;
    }
  }
  return &disk_states_.try_emplace(membership.first_view, world_, membership.get_voter_count())
              .first->second;
}

void InvariantChecker::check_replica(const ReplicaHost& host) {
  ReplicaRecord& record = get_record(host);
  ReplicaStatus status = host.get_status();
  // The node reports an earlier view while its accepted loss is not established.
  if (const ReplicaNode* node = host.get_node(); node && !status.lineage.is_established) {
    const Replica& replica = node->get_replica();
    status.last_normal_view = replica.describe_member(host.get_membership()).last_normal_view;
  }
  if (status.state != record.status.state || status.view != record.status.view ||
      status.is_leader != record.status.is_leader ||
      status.disk_state != record.status.disk_state) {
    world_.trace("{} is {}", host.get_name(), describe_status(status));
  }
  // A host that has crashed during this poll reports the default status.
  if (DiskStateChecker* checker = find_disk_state_checker(host))
    checker->check_replica(host, status);
  record.status = std::move(status);
  highest_epoch_ = std::max(highest_epoch_, get_epoch(record.status.view));
  if (host.get_node() && host.get_node()->get_generations().is_log_replaced()) {
    if (highest_epoch_ <= get_epoch(record.status.view))
      world_.report_violation("{} is suspended, but no log has replaced its own", host.get_name());
  } else if (record.status.state == ReplicaState::kDiverged) {
    world_.report_violation("{} has diverged: {}", host.get_name(), record.status.reason);
  }
  if (record.status.state == ReplicaState::kRecovering &&
      record.status.disk_state == DiskState::kConfirmed) {
    world_.report_violation("{} counts as complete before its recovery has ended", host.get_name());
  }
  const bool may_lack_votes =
      host.has_hidden_rollback() && is_unconfirmed(record.status.disk_state);
  if (!views_.empty() && !may_lack_votes &&
      (record.status.state == ReplicaState::kNormal ||
       record.status.state == ReplicaState::kViewChange)) {
    votes_.check_replica(host, record.status, views_.rbegin()->first);
  }
  // Until it is normal, a replica may still hold the log of an earlier epoch.
  const bool is_learning = record.status.state == ReplicaState::kLearning &&
                           host.get_node()->get_replica().get_stored_log_id() != LogId{};
  if (record.status.state != ReplicaState::kNormal && !is_learning) {
    record.checked_index = {};
    return;
  }
  check_committed_prefix(host, record);
  check_digest(host, record);
}

void InvariantChecker::check_committed_prefix(const ReplicaHost& host, ReplicaRecord& record) {
  const ReplicaLog& log = host.get_node()->get_replica().get_log();
  const LogIndex commit_point = log.get_commit_point();
  if (commit_point < record.checked_index) {
    return world_.report_violation("the commit point of {} fell from {} to {}", host.get_name(),
                                   record.checked_index, commit_point);
  }
  for (LogIndex index = std::max(record.checked_index + 1, log.get_base_index());
       index <= commit_point; ++index) {
    record_commit(host, record.status.view, log.get_point(index));
    if (index > log.get_base_index() &&
        seals_generation(log.get_point(index - 1).key, log.get_point(index).key.view))
      world_.report_violation("{} committed index {} after a seal", host.get_name(), index);
  }
  record.checked_index = commit_point;
}

void InvariantChecker::record_commit(const ReplicaHost& host, View view, const LogPoint& point) {
  std::vector<Hash128>& hashes = committed_hashes_[get_epoch(view)];
  hashes.resize(std::max<size_t>(hashes.size(), point.index.value + 1));
  Hash128& hash = hashes[point.index.value];
  if (hash != Hash128{} && hash != point.hash) {
    world_.report_violation("{} committed a different log through index {}", host.get_name(),
                            point.index);
  }
  hash = point.hash;
}

void InvariantChecker::check_digest(const ReplicaHost& host, ReplicaRecord& record) {
  const StateDigest digest = host.get_node()->get_application().get_newest_digest();
  if (std::exchange(record.checked_digest, digest) == digest) return;
  const auto known =
      digests_.try_emplace({get_epoch(record.status.view), digest.index}, digest.hash).first;
  if (known->second != digest.hash) {
    world_.report_violation("{} has a different state digest at index {}", host.get_name(),
                            digest.index);
  }
}

void InvariantChecker::check_message(const ReplicaHost& source, const Message& message) {
  const Membership& membership = source.get_membership();
  const uint32_t fault_limit = membership.get_voter_count() / 2;
  if (DiskStateChecker* checker = find_disk_state_checker(source))
    checker->record_message(*membership.find_voter_index(source.get_name()), message);
  if (const auto* log = std::get_if<ViewChangeLog>(&message)) {
    check_promise(source, log->view, true);
  } else if (const auto* ack = std::get_if<SyncAck>(&message)) {
    check_promise(source, ack->view, false);
    votes_.record_sync_point(source.get_index(), ack->view, ack->durable_sync_point);
  } else if (const auto* reply = std::get_if<Reply>(&message)) {
    if (reply->replica != membership.find_voter_index(source.get_name()))
      return;  // It is being relayed.
    if (!reply->votes.empty()) check_promise(source, reply->view, false);
    // A follower passes on the results of batch groups, which have no hash.
    if (std::ranges::any_of(reply->results, [&](const BatchResult& result) {
          return result.hash || reply->policy;
        })) {
      check_leader(source, reply->view);
    }
    for (const BatchResult& result : reply->results) {
      const ReplicaMask members = result.designated_quorum;
      if (members != 0 && (count_replicas(members) != fault_limit + 1 ||
                           !contains_replica(members, reply->replica))) {
        world_.report_violation(
            "the designated quorum {:b} of view {} is not a majority with its leader", members,
            reply->view);
      }
    }
    for (const LogPoint& point :
         votes_.record_reply(source, *reply, fault_limit + (fault_limit + 1) / 2 + 1)) {
      record_commit(source, reply->view, point);
    }
  } else if (const auto* results = std::get_if<GroupResults>(&message)) {
    check_leader(source, results->view);
  } else if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) {
    if (heartbeat->is_leading) check_leader(source, heartbeat->view);
  } else if (const auto* sync = std::get_if<Sync>(&message)) {
    const ReplicaStatus status = source.get_status();
    if (!status.is_leader || status.state != ReplicaState::kNormal || status.view != sync->view) {
      return;
    }
    auto& hashes = check_leader(source, sync->view).hashes;
    if (hashes.try_emplace(sync->last_index, sync->last_hash).first->second != sync->last_hash) {
      world_.report_violation("{} changed its log through index {} while leading view {}",
                              source.get_name(), sync->last_index, sync->view);
    }
  }
}

void InvariantChecker::check_promise(const ReplicaHost& source, View view, bool is_promise) {
  View& promised_view = get_record(source).promised_view;
  if (view < promised_view) {
    world_.report_violation("{} acted in view {} after it had sent its log for view {}",
                            source.get_name(), view, promised_view);
  }
  if (is_promise) promised_view = view;
}

InvariantChecker::ViewRecord& InvariantChecker::check_leader(const ReplicaHost& source, View view) {
  check_promise(source, view, false);
  ViewRecord& record = views_.try_emplace(view, ViewRecord{source.get_start_count()}).first->second;
  if (record.start_count != source.get_start_count()) {
    world_.report_violation("{} leads view {} again after a restart", source.get_name(), view);
  }
  return record;
}

}  // namespace cidrel::simulation
