#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "os/descriptor.h"

namespace cidrel {

// A detached process that holds a POSIX lock on its PID file for as long as it lives. The kernel
// reports the lock's holder, so a stale file or a reused PID never identifies another process.
class BackgroundProcess {
 public:
  // Runs this executable with `arguments` in a new process group, appending its output to
  // `log_path`. Linux schedules each session as a unit, and sched_yield() gives way only within the
  // session. So `needs_own_session` is false for a process that takes turns with others on one
  // core. Fails with EAGAIN if a process already holds `pid_path`.
  static Status spawn(const std::vector<std::string>& arguments, const std::string& pid_path,
                      const std::string& log_path, bool needs_own_session);
  // Returns the holder of `pid_path`. A process that has been killed still holds its ports while
  // the kernel frees its memory, so this waits for its end and then returns nothing.
  static std::optional<BackgroundProcess> find(const std::string& pid_path);

  int get_pid() const { return pid_; }
  bool is_paused() const;
  void send_signal(int signal_number) const;
  // Returns false if the process still runs after `timeout`.
  bool wait_for_exit(Duration timeout) const;

 private:
  explicit BackgroundProcess(int pid);

  int pid_;
  Descriptor pid_descriptor_;
};

}  // namespace cidrel
