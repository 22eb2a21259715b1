#pragma once

#include <string>
#include <vector>

#include "base/codec.h"

namespace cidrel {

class StateMachine;
struct Config;
struct Membership;

// A value that must be equal on all nodes that have it. It holds no secret.
struct ClusterSetting {
  std::string name;
  std::string value;
  bool is_replica_only = false;  // A proxy does not have it.
  bool is_permanent = false;     // It cannot change after the founding, not even on all nodes.
  uint32_t min_execution_version = 1;  // It counts only from this version on.
  // It counts only if the cluster's versions are within these bounds too.
  uint32_t max_execution_version = UINT32_MAX;
  uint32_t min_cluster_version = 0;
  uint32_t max_cluster_version = UINT32_MAX;
  CIDREL_FIELDS(name, value)
};
using ClusterSettings = std::vector<ClusterSetting>;

// The sources of ClusterSettings. A process leaves out what it does not have.
struct ClusterDefinition {
  std::vector<std::string> replica_names;  // Of the founders, in order.
  const StateMachine* state_machine = nullptr;
  std::optional<Bytes> request_id_key;
  std::optional<Durability> durability;
  std::string compatible_programs;  // See ProgramIdentity.
};

std::vector<std::string> list_replica_names(const Config& config);
// The result also has this build's message version.
ClusterSettings list_cluster_settings(const ClusterDefinition& definition);
// Returns those of `settings` that count under `membership`.
ClusterSettings select_settings(ClusterSettings settings, const Membership& membership);
// A file may list further replicas after the founders, which `reference_settings` name.
ClusterSettings omit_added_replicas(ClusterSettings settings,
                                    const ClusterSettings& reference_settings);

// Compares the settings that both lists have. Returns "" if they are equal, and otherwise
// "<subject> has <name> <value>, but <reference_subject> has <value>" for each difference.
std::string describe_mismatch(std::string_view subject, const ClusterSettings& settings,
                              std::string_view reference_subject,
                              const ClusterSettings& reference_settings);

}  // namespace cidrel
