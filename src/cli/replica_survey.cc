#include "cli/replica_survey.h"

#include <map>
#include <thread>

#include "clock/software_clock.h"
#include "net/old_release.h"
#include "replica/replica_status_json.h"

namespace cidrel {

Result<std::optional<ReplicaStatus>> parse_reachable_status(const nlohmann::json& fields) {
  std::optional<ReplicaStatus> status;
  if (!is_node_reachable(fields)) return status;
  if (!fields.contains("settings")) return Error{describe_old_release(fields.value("name", ""))};
  CIDREL_ASSIGN_OR_RETURN(status, parse_replica_status(fields));
  return status;
}

Result<ReplicaStatuses> fetch_replica_statuses(AdminClient& client, const Config& config,
                                               Duration timeout) {
  ReplicaStatuses statuses;
  for (const nlohmann::json& node_status : fetch_node_statuses(client, config.replicas, timeout)) {
    CIDREL_ASSIGN_OR_RETURN(statuses.emplace_back(), parse_reachable_status(node_status));
  }
  return statuses;
}

LogId find_served_log(const ReplicaStatuses& statuses) {
  std::map<LogId, size_t> normal_counts;
  for (const std::optional<ReplicaStatus>& status : statuses) {
    if (!status || status->state != ReplicaState::kNormal) continue;
    if (++normal_counts[status->lineage.id] > statuses.size() / 2) return status->lineage.id;
  }
  return {};
}

std::optional<ReplicaIndex> find_leader(const ReplicaStatuses& statuses) {
  const LogId log_id = find_served_log(statuses);
  std::optional<ReplicaIndex> leader;
  for (ReplicaIndex index = 0; index < statuses.size(); ++index) {
    const std::optional<ReplicaStatus>& status = statuses[index];
    if (!status || !status->is_leader || status->state != ReplicaState::kNormal) continue;
    if (status->lineage.id != log_id) continue;
    if (!leader || status->view > statuses[*leader]->view) leader = index;
  }
  return leader;
}

Result<ReplicaIndex> wait_for_leader(AdminClient& client, const Config& config, View minimum_view,
                                     std::optional<LogId> log_id) {
  constexpr Duration kTimeout = 30s;
  const MonotonicTime deadline = read_monotonic_time() + kTimeout;
  while (read_monotonic_time() < deadline) {
    CIDREL_ASSIGN_OR_RETURN(const ReplicaStatuses statuses,
                            fetch_replica_statuses(client, config, kStatusTimeout));
    const std::optional<ReplicaIndex> leader = find_leader(statuses);
    if (leader && statuses[*leader]->view >= minimum_view &&
        (!log_id || statuses[*leader]->lineage.id == log_id)) {
      fmt::print("{} leads view {}\n", config.replicas[*leader].name, statuses[*leader]->view);
      return *leader;
    }
    std::this_thread::sleep_for(20ms);
  }
  if (minimum_view == View{})
    return make_error("no replica became the leader within {} s; see `cidrel status`",
                      kTimeout / 1s);
  return make_error("no replica led view {} or a later one within {} s; see `cidrel status`",
                    minimum_view, kTimeout / 1s);
}

}  // namespace cidrel
