#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "simulation/world.h"

namespace cidrel::simulation {

struct SeedResult {
  std::optional<std::string> violation;
  uint64_t committed_count = 0;  // Acknowledged commands.
  uint64_t view_change_count = 0;
  uint64_t fault_count = 0;
  uint64_t event_count = 0;
  Duration simulated_time{};
  bool operator==(const SeedResult&) const = default;
};

// Draws a cluster and a workload from `seed`, and runs three phases under load: random faults; a
// healthy majority, which must commit while the other faults stay; and no fault, in which every
// replica must return and the fast path must work. Then it checks the history.
// In every fifth seed, the members and the versions change during the faults instead.
// With `config_seed`, the options of the cluster, the workload and the faults are those of that
// seed.
SeedResult run_seed(uint64_t seed, TraceLevel trace_level = TraceLevel::kOff,
                    std::optional<uint64_t> config_seed = std::nullopt);

}  // namespace cidrel::simulation
