#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "base/time.h"
#include "protocol/types/replica_status.h"

namespace cidrel {

// Tells the operator, in the log, the status and the metrics, that a replica cannot serve until a
// further replica returns or a disk is confirmed.
class DiskWaitReporter {
 public:
  explicit DiskWaitReporter(std::vector<std::string> replica_names)
      : replica_names_(std::move(replica_names)) {}

  bool is_check_due(MonotonicTime now) const { return now >= next_check_time_; }
  // Logs a wait that two consecutive checks find, and its end.
  void check_status(MonotonicTime now, const ReplicaStatus& status);
  // Returns ReplicaStatus::reason, which has replica indexes, with the names that commands take.
  std::string format_reason(const ReplicaStatus& status) const;
  void add_status_fields(const ReplicaStatus& status, nlohmann::json& output) const;
  static void report_metrics(const ReplicaStatus& status, MetricSink& sink);

 private:
  // ReplicaStatus::unconfirmed_replicas and ReplicaStatus::awaited_shutdown_peers.
  using Wait = std::pair<ReplicaMask, ReplicaMask>;

  std::vector<std::string> list_names(ReplicaMask replicas) const;

  std::vector<std::string> replica_names_;
  MonotonicTime next_check_time_;
  std::optional<Wait> previous_wait_;
  std::optional<Wait> logged_wait_;
};

}  // namespace cidrel
