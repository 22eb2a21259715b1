#pragma once

#include "node/node_runtime.h"
#include "replica/replica_node.h"

namespace cidrel {

// Returns the `state_hash` of a status.
std::string format_state_hash(const StateSummary& summary);

// The storage's part of a replica's status and metrics. It runs on the execution thread.
class StorageStatusSource final : public StatusSource {
 public:
  explicit StorageStatusSource(const ReplicaNode& node) : node_(node) {}

  void add_status_fields(nlohmann::json& status) const override;
  std::optional<std::string> describe_unreadiness() const override;
  void report_metrics(MetricSink& sink) const override { node_.report_storage_metrics(sink); }

 private:
  const ReplicaNode& node_;
};

}  // namespace cidrel
