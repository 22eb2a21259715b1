#include "config/release.h"

#include "state/command_table.h"

namespace cidrel {

std::string_view get_release_name() { return CIDREL_VERSION; }

Versions get_supported_versions(const StateMachine& state_machine) {
  return {kMaxClusterVersion, CommandTable(state_machine).get_max_execution_version()};
}

}  // namespace cidrel
