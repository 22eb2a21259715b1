#pragma once

#include <atomic>

#include "bench/load_plan.h"

namespace cidrel::bench {

// In memory shared with the parent. Zero means not yet.
struct WorkerControl {
  std::atomic<MonotonicTime> start_time;
  std::atomic<bool> should_stop;
  std::atomic<bool> is_paused;  // Applies to a closed loop.
};

// Runs one worker's share of `plan` on the calling thread: opens its connections, waits for the
// start, sends on schedule, retries, and waits for the last replies. It computes no statistics, and
// writes AttemptRecords to the non-blocking `pipe`.
void run_worker(const LoadPlan& plan, size_t worker_index, const WorkerControl& control, int pipe);

}  // namespace cidrel::bench
