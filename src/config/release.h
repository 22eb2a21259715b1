#pragma once

#include <string_view>

#include "protocol/types/membership.h"

namespace cidrel {

class StateMachine;

// 1: a cluster that was upgraded from release 0.3.0 or an earlier one. 2: release 0.4.0.
// 3: release 0.4.1.
inline constexpr uint32_t kMaxClusterVersion = 3;

std::string_view get_release_name();
// The newest versions under which this binary can run.
Versions get_supported_versions(const StateMachine& state_machine);

}  // namespace cidrel
