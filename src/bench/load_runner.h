#pragma once

#include <sys/types.h>

#include "bench/attempt_record.h"
#include "bench/load_plan.h"

namespace cidrel::bench {

// Its methods run on the thread that called run_load().
class LoadObserver {
 public:
  virtual ~LoadObserver() = default;
  // Every connection is open, and the schedule begins at `start_time`, shortly afterwards.
  virtual void handle_start(MonotonicTime start_time, const std::vector<pid_t>& worker_pids) = 0;
  virtual void handle_record(const AttemptRecord& record, ByteView reply) = 0;
  // Every attempt sent before `send_time`, and every reply before `receive_time`, has been passed.
  // An error ends the load at once.
  virtual Status handle_progress(MonotonicTime send_time, MonotonicTime receive_time) = 0;
  // While this is true, a preload sends no further command.
  virtual bool is_backlogged() const = 0;
};

// Runs `plan` in worker processes, each of which has a limit of its own on open files. An interrupt
// ends the schedule early.
Status run_load(const LoadPlan& plan, LoadObserver& observer);

}  // namespace cidrel::bench
