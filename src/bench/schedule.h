#pragma once

#include <string>
#include <vector>

#include "bench/load_plan.h"

namespace cidrel::bench {

// The action that runs BenchOptions::fault_command.
inline constexpr std::string_view kFaultCommandAction = "fault-command";

struct ScheduledEvent {
  Duration offset{};  // From the end of the warm-up.
  std::string action;
  double rate = 0;  // Commands per second from then on. 0: `action` is a fault or a repair.
};

// Combines `--at` with the timed ones among `--fault` and `--fault-command`, by ascending offset.
Result<std::vector<ScheduledEvent>> build_schedule(const BenchOptions& options);

// Returns a step for the warm-up, and one from the start of the measurement and from each distinct
// offset of `events`.
std::vector<RateStep> plan_rate_steps(const BenchOptions& options,
                                      const std::vector<ScheduledEvent>& events);

// The choices of `--fault`.
std::vector<std::string> list_fault_names();
bool is_repair_action(std::string_view action);
Duration convert_to_duration(double seconds);

}  // namespace cidrel::bench
