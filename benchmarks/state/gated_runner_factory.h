#pragma once

#include <memory>

#include "base/task_runner.h"
#include "base/time.h"

// Suspends checkpoints, merges, file removal and trimming for a third of each 900 ms. One run then
// contains both the measurement and its control, so that slow changes of the machine cancel. The
// phase is a function of CLOCK_MONOTONIC, so all processes of a host agree on it.
// measure_background_cost.py repeats the phase boundaries.

namespace cidrel {

enum class GatePhase {
  kOpen,
  kSettling,  // The work is suspended, but requests that it has delayed may be outstanding.
  kClosed,
};

GatePhase get_gate_phase(MonotonicTime time);

class GatedRunnerFactory final : public TaskRunnerFactory {
 public:
  explicit GatedRunnerFactory(TaskRunnerFactory& factory) : factory_(factory) {}

  std::unique_ptr<TaskRunner> create_runner(std::string_view name, TaskPriority priority) override;

 private:
  TaskRunnerFactory& factory_;
};

}  // namespace cidrel
