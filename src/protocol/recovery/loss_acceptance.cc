#include "protocol/recovery/loss_acceptance.h"

#include <algorithm>
#include <map>

#include "base/replica_names.h"
#include "protocol/types/generation.h"
#include "protocol/types/log_description.h"
#include "protocol/types/quorum.h"

namespace cidrel {
namespace {

using Statuses = std::vector<std::optional<ReplicaStatus>>;

bool is_complete(const ReplicaStatus& status) {
  return status.state != ReplicaState::kRecovering &&
         get_epoch(status.last_normal_view) == get_epoch(status.view);
}

// A log that no majority has joined has no entries of its own, and its predecessor may have grown.
uint64_t get_log_epoch(const ReplicaStatus& status) {
  const uint64_t epoch = get_epoch(status.last_normal_view);
  const bool is_unestablished = status.lineage.id != LogId{} && !status.lineage.is_established;
  return epoch > 0 && epoch == get_epoch(status.view) && is_unestablished ? epoch - 1 : epoch;
}

// After many failed attempts, a full list of replaced logs must give up the ID of one of them, and
// not that of the log which has served. Returns that ID, or 0.
LogId find_dispensable_log_id(const ReplicaStatus& source) {
  const std::vector<LogId>& ids = source.lineage.replaced_ids;
  const bool has_failed_often =
      !source.lineage.is_established &&
      get_epoch(source.view) >= get_log_epoch(source) + kMaxReplacedLogs / 2;
  return has_failed_often && ids.size() == kMaxReplacedLogs ? ids.front() : LogId{};
}

bool continues_log(const ReplicaStatus& successor, const ReplicaStatus& other) {
  const LogLineage& lineage = successor.lineage;
  const LogId other_id = other.lineage.get_stable_id();
  if (lineage.id == other.lineage.id || lineage.get_stable_id() == other_id) return true;
  if (!lineage.is_renewed || get_epoch(successor.view) > get_epoch(other.view)) {
    return lineage.replaces_log(other_id);
  }
  return continues_by_renewal(lineage, other_id, other.last_normal_view, other.commit_point);
}

// Views and indexes rank only logs that descend from each other. Between others, only the operator
// can choose.
Status check_logs_are_related(const Statuses& statuses, std::vector<ReplicaIndex> replicas) {
  std::erase_if(replicas, [&](ReplicaIndex replica) {
    return statuses[replica]->lineage.id == LogId{} || statuses[replica]->last_index == LogIndex{};
  });
  for (const ReplicaIndex replica : replicas) {
    const ReplicaStatus& newest = *statuses[replicas.front()];
    const ReplicaStatus& other = *statuses[replica];
    if (continues_log(newest, other) ||
        (other.lineage.is_renewed && continues_log(other, newest))) {
      continue;
    }
    return make_error(
        "{} holds {}, and {} the unrelated {}; move away the data directories of "
        "the log to give up",
        describe_replica(replicas.front()),
        describe_stored_log(newest.lineage.id, newest.last_index, newest.commit_position),
        describe_replica(replica),
        describe_stored_log(other.lineage.id, other.last_index, other.commit_position));
  }
  return {};
}

// Returns those of `replicas` whose synced log has the prefix through the highest commit point of
// the newest epoch.
Result<ReplicaMask> find_committed_prefix_holders(const Statuses& statuses,
                                                  const std::vector<ReplicaIndex>& replicas,
                                                  const LogHashSource& read_log_hash) {
  const ReplicaIndex newest = std::ranges::max(replicas, {}, [&](ReplicaIndex replica) {
    const ReplicaStatus& status = *statuses[replica];
    return std::tuple(get_log_epoch(status), status.commit_point, status.last_normal_view);
  });
  const LogIndex commit_point = statuses[newest]->commit_point;
  CIDREL_ASSIGN_OR_RETURN(const Hash128 committed_hash, read_log_hash(newest, commit_point));
  ReplicaMask holders = get_mask(newest);
  for (const ReplicaIndex replica : replicas) {
    const ReplicaStatus& status = *statuses[replica];
    if (replica == newest || status.sync_point < commit_point ||
        get_log_epoch(status) != get_log_epoch(*statuses[newest]))
      continue;
    CIDREL_ASSIGN_OR_RETURN(const Hash128 hash, read_log_hash(replica, commit_point));
    if (hash == committed_hash) holders |= get_mask(replica);
  }
  return holders;
}

}  // namespace

bool continues_by_renewal(const LogLineage& lineage, LogId ancestor, View view,
                          LogIndex commit_point) {
  const RenewalPoint* point = lineage.find_renewal_point(ancestor);
  if (point == nullptr) return lineage.get_predecessor_id() == ancestor;
  return !LogLineage{.renewal_point = *point}.is_past_renewal(view, commit_point);
}

Error describe_missing_shutdown_peer(ReplicaIndex replica) {
  return make_error(
      "{} first needs a replica that it reached at its last clean stop; start one of its "
      "awaited_shutdown_peers, with an empty data directory if necessary",
      describe_replica(replica));
}

Result<LossPlan> plan_loss_acceptance(const Statuses& statuses, uint64_t random_bits,
                                      const LogHashSource& read_log_hash) {
  const Quorums quorums(static_cast<uint32_t>(statuses.size()));
  std::vector<ReplicaIndex> reachable;
  std::map<LogId, ReplicaMask> complete_replicas;
  ReplicaMask unconfirmed = 0;
  uint32_t complete_count = 0;
  for (ReplicaIndex replica = 0; replica < statuses.size(); ++replica) {
    const std::optional<ReplicaStatus>& status = statuses[replica];
    if (!status || status->state == ReplicaState::kDiverged ||
        status->state == ReplicaState::kLearning)
      continue;
    reachable.push_back(replica);
    if (is_complete(*status)) {
      const ReplicaMask members = complete_replicas[status->lineage.id] |= get_mask(replica);
      if (is_unconfirmed(status->disk_state)) unconfirmed |= get_mask(replica);
      if (quorums.is_view_change_quorum(members, unconfirmed))
        complete_count = count_replicas(members);
    }
  }
  if (reachable.size() < quorums.get_majority()) {
    return make_error(
        "{} of {} replicas are reachable, and accepting a loss needs {}; start the others, with "
        "empty data directories if necessary",
        reachable.size(), statuses.size(), quorums.get_majority());
  }
  if (complete_count >= quorums.get_majority()) {
    return make_error(
        "{} of {} replicas have complete disks, so the cluster can serve without a loss; if it "
        "does not, `cidrel status` shows what it waits for",
        complete_count, statuses.size());
  }
  for (const ReplicaIndex replica : reachable) {
    if (statuses[replica]->awaited_shutdown_peers != 0)
      return describe_missing_shutdown_peer(replica);
  }

  // A damaged disk can have a recent view and yet lack entries that are known to be committed, and
  // a deposed leader can have others at their indexes.
  CIDREL_ASSIGN_OR_RETURN(const ReplicaMask holders,
                          find_committed_prefix_holders(statuses, reachable, read_log_hash));
  const ReplicaIndex source = *std::ranges::max_element(reachable, {}, [&](ReplicaIndex replica) {
    const ReplicaStatus& status = *statuses[replica];
    return std::tuple(get_log_epoch(status), contains_replica(holders, replica),
                      status.last_normal_view, status.sync_point, status.last_index,
                      status.lineage.id != LogId{});
  });

  for (ReplicaIndex replica = 0; replica < statuses.size(); ++replica) {
    const std::optional<ReplicaStatus>& status = statuses[replica];
    if (status && status->state == ReplicaState::kDiverged &&
        status->last_index > statuses[source]->last_index) {
      return make_error(
          "{} has diverged, but holds a longer log than the others; restart it, or stop it "
          "to give that log up",
          describe_replica(replica));
    }
  }
  std::ranges::stable_sort(reachable, std::greater(),
                           [&](ReplicaIndex replica) { return statuses[replica]->view; });
  CIDREL_RETURN_IF_ERROR(check_logs_are_related(statuses, reachable));
  const View newest_view = statuses[reachable.front()]->view;
  const View first_view = make_first_view(get_epoch(newest_view) + 1, get_generation(newest_view));
  LossPlan plan{.view = quorums.get_next_view_of(source, first_view),
                .lineage = {.id = make_log_id(random_bits),
                            .origin_hash = statuses[source]->lineage.origin_hash}};
  for_each_replica(holders, [&](ReplicaIndex replica) {
    plan.commit_point = std::max(plan.commit_point, statuses[replica]->commit_point);
  });
  for (const ReplicaIndex replica : reachable) {
    const ReplicaStatus& status = *statuses[replica];
    plan.lineage.add_replaced_log(status.lineage.id);
    const bool is_voting =
        (status.state == ReplicaState::kNormal || status.state == ReplicaState::kViewChange) &&
        status.disk_state == DiskState::kConfirmed;
    const auto incarnation = static_cast<uint32_t>(status.incarnation);
    plan.incarnations.values[replica] =
        is_voting ? incarnation
                  : std::max(incarnation + 1, get_first_incarnation(get_epoch(plan.view)));
  }
  const LogId dispensable_id = find_dispensable_log_id(*statuses[source]);
  for (const ReplicaIndex replica : reachable) {
    for (const LogId id : statuses[replica]->lineage.replaced_ids) {
      if (id != dispensable_id) plan.lineage.add_replaced_log(id);
    }
  }
  return plan;
}

}  // namespace cidrel
