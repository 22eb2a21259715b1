#include "replica/disk_wait_reporter.h"

#include <nlohmann/json.hpp>

#include "base/logging.h"
#include "protocol/types/quorum.h"

namespace cidrel {

void DiskWaitReporter::check_status(MonotonicTime now, const ReplicaStatus& status) {
  constexpr Duration kCheckInterval = 1s;
  next_check_time_ = now + kCheckInterval;
  std::optional<Wait> wait;
  if (status.awaits_disk_confirmation || status.awaited_shutdown_peers != 0)
    wait = {status.unconfirmed_replicas, status.awaited_shutdown_peers};
  if (std::exchange(previous_wait_, wait) != wait || wait == logged_wait_) return;
  logged_wait_ = wait;
  if (wait) {
    log_event(LogLevel::kWarning, "disk_wait_started", "{}", format_reason(status));
  } else {
    log_event(LogLevel::kInfo, "disk_wait_ended", "{}",
              status.reason.empty() ? "the replica serves again" : status.reason);
  }
}

std::string DiskWaitReporter::format_reason(const ReplicaStatus& status) const {
  if (status.awaited_shutdown_peers != 0) {
    return fmt::format("{}; awaited: {}", status.reason,
                       fmt::join(list_names(status.awaited_shutdown_peers), " or "));
  }
  if (!status.awaits_disk_confirmation || status.unconfirmed_replicas == 0) return status.reason;
  return fmt::format("{}; unconfirmed: {}", status.reason,
                     fmt::join(list_names(status.unconfirmed_replicas), ", "));
}

void DiskWaitReporter::add_status_fields(const ReplicaStatus& status,
                                         nlohmann::json& output) const {
  output["unconfirmed_replicas"] = list_names(status.unconfirmed_replicas);
  output["awaited_shutdown_peers"] = list_names(status.awaited_shutdown_peers);
}

void DiskWaitReporter::report_metrics(const ReplicaStatus& status, MetricSink& sink) {
  sink.add_gauge(
      {"replica_is_disk_unconfirmed", "1 while a reboot may hide a rollback of the disk."},
      is_unconfirmed(status.disk_state) ? 1 : 0);
  sink.add_gauge({"replica_awaits_disk_confirmation",
                  "1 while a connected majority needs a further replica or `cidrel confirm-disk`."},
                 status.awaits_disk_confirmation && status.awaited_shutdown_peers == 0 ? 1 : 0);
  sink.add_gauge({"replica_awaits_shutdown_peer",
                  "1 while the replica needs one of the peers that it reached at its last stop."},
                 status.awaited_shutdown_peers != 0 ? 1 : 0);
}

std::vector<std::string> DiskWaitReporter::list_names(ReplicaMask replicas) const {
  std::vector<std::string> names;
  for_each_replica(replicas,
                   [&](ReplicaIndex index) { names.push_back(replica_names_.at(index)); });
  return names;
}

}  // namespace cidrel
