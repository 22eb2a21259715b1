#include "config/cluster_settings.h"

#include <algorithm>

#include "config/config.h"
#include "protocol/types/membership.h"
#include "protocol/types/messages.h"
#include "state/command_table.h"
#include "state/key_hasher.h"
#include "state/program_identity.h"

namespace cidrel {

std::vector<std::string> list_replica_names(const Config& config) {
  std::vector<std::string> names(config.replicas.size());
  std::ranges::transform(config.replicas, names.begin(), &NodeConfig::name);
  return names;
}

// The names are part of the wire and disk formats.
ClusterSettings list_cluster_settings(const ClusterDefinition& definition) {
  ClusterSettings settings{{.name = "message_version", .value = fmt::to_string(kMessageVersion)},
                           {.name = "replicas",
                            .value = fmt::to_string(fmt::join(definition.replica_names, ",")),
                            .is_permanent = true}};
  if (const StateMachine* state_machine = definition.state_machine) {
    settings.push_back({.name = "state_machine",
                        .value = std::string(state_machine->get_name()),
                        .is_permanent = true});
    const uint32_t max_version = CommandTable(*state_machine).get_max_execution_version();
    for (uint32_t version = 1; version <= max_version; ++version) {
      settings.push_back(
          {.name = version == 1 ? "command_fingerprint"
                                : fmt::format("command_fingerprint_{}", version),
           .value = fmt::format("{:016x}", compute_command_fingerprint(*state_machine, version)),
           .min_execution_version = version});
    }
    const ProgramIdentity identity(*state_machine, definition.compatible_programs);
    settings.push_back({.name = "program",
                        .value = format_program(identity.get_logged_program()),
                        .max_cluster_version = kVersionedProgramClusterVersion - 1});
    // Each has its own name, so that a node learns of a new version from one that has it already.
    for (uint32_t version = 1; version <= max_version; ++version) {
      settings.push_back({.name = fmt::format("program_{}", version),
                          .value = format_program(identity.get_logged_program(
                              {kVersionedProgramClusterVersion, version})),
                          .min_execution_version = version,
                          .max_execution_version = version,
                          .min_cluster_version = kVersionedProgramClusterVersion});
    }
  }
  if (const std::optional<Bytes>& key = definition.request_id_key) {
    settings.push_back({.name = "request_id_key_fingerprint",
                        .value = fmt::format("{:016x}", KeyHasher(*key).get_key_fingerprint()),
                        .is_replica_only = true,
                        .is_permanent = true});
  }
  if (definition.durability) {
    settings.push_back({.name = "durability",
                        .value = definition.durability == Durability::kDisk ? "disk" : "memory",
                        .is_replica_only = true});
  }
  return settings;
}

ClusterSettings select_settings(ClusterSettings settings, const Membership& membership) {
  for (ClusterSetting& setting : settings) {
    if (setting.name == "replicas")
      setting.value = fmt::to_string(fmt::join(list_member_names(membership.voters), ","));
  }
  std::erase_if(settings, [&](const ClusterSetting& setting) {
    const Versions& versions = membership.versions;
    return versions.execution < setting.min_execution_version ||
           versions.execution > setting.max_execution_version ||
           versions.cluster < setting.min_cluster_version ||
           versions.cluster > setting.max_cluster_version ||
           (setting.name == "replicas" && membership.get_generation() > 0);
  });
  return settings;
}

ClusterSettings omit_added_replicas(ClusterSettings settings,
                                    const ClusterSettings& reference_settings) {
  const auto listed = std::ranges::find(settings, "replicas", &ClusterSetting::name);
  const auto founders = std::ranges::find(reference_settings, "replicas", &ClusterSetting::name);
  if (listed != settings.end() && founders != reference_settings.end() &&
      listed->value.starts_with(founders->value + ',')) {
    listed->value = founders->value;
  }
  return settings;
}

std::string describe_mismatch(std::string_view subject, const ClusterSettings& settings,
                              std::string_view reference_subject,
                              const ClusterSettings& reference_settings) {
  std::vector<std::string> differences;
  for (const ClusterSetting& reference : reference_settings) {
    const auto setting = std::ranges::find(settings, reference.name, &ClusterSetting::name);
    if (setting == settings.end() || setting->value == reference.value) continue;
    std::string label = reference.name.starts_with("program_") ? "program" : reference.name;
    std::ranges::replace(label, '_', ' ');
    differences.push_back(fmt::format("{} has {} {}, but {} has {}", subject, label, setting->value,
                                      reference_subject, reference.value));
    if (label == "program" && differences.size() == 1)
      differences.back() += fmt::format(
          " (run one program, or list both in {}, the older one first)", kCompatibleProgramsKey);
  }
  return fmt::to_string(fmt::join(differences, "; "));
}

}  // namespace cidrel
