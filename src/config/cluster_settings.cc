#include "config/cluster_settings.h"

#include <algorithm>

#include "config/config.h"
#include "protocol/types/messages.h"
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
    settings.push_back(
        {.name = "command_fingerprint",
         .value = fmt::format("{:016x}", compute_command_fingerprint(*state_machine))});
    const ProgramIdentity identity(*state_machine, definition.compatible_programs);
    settings.push_back({.name = "program", .value = format_program(identity.get_logged_program())});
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

std::string describe_mismatch(std::string_view subject, const ClusterSettings& settings,
                              std::string_view reference_subject,
                              const ClusterSettings& reference_settings) {
  std::vector<std::string> differences;
  for (const ClusterSetting& reference : reference_settings) {
    const auto setting = std::ranges::find(settings, reference.name, &ClusterSetting::name);
    if (setting == settings.end() || setting->value == reference.value) continue;
    std::string label = reference.name;
    std::ranges::replace(label, '_', ' ');
    differences.push_back(fmt::format("{} has {} {}, but {} has {}", subject, label, setting->value,
                                      reference_subject, reference.value));
    if (reference.name == "program" && differences.size() == 1)
      differences.back() += fmt::format(
          " (run one program, or list both in {}, the older one first)", kCompatibleProgramsKey);
  }
  return fmt::to_string(fmt::join(differences, "; "));
}

}  // namespace cidrel
