#pragma once

#include "bench/options.h"

namespace cidrel {
class StateMachine;
}  // namespace cidrel

namespace cidrel::bench {

// Runs a benchmark, with progress on standard error and a summary on standard output. Fails on a
// violation, and unless `options` tolerates them, on a failed command or a generator that lagged.
// It forks and handles signals, so it must be the main job of its process.
Status run_benchmark(BenchOptions options, const StateMachine& state_machine);

}  // namespace cidrel::bench
