#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "base/time.h"

namespace cidrel {

// Runs blocking or long work off the owner's thread: on a thread in production, and as a later
// event in the simulator.
//
// Tasks of one runner run one at a time, in submission order. The destructor waits for the running
// task, and discards the queued tasks and every undelivered completion.
class TaskRunner {
 public:
  virtual ~TaskRunner() = default;

  // Runs `work` in the background, then `completion` on the owner's thread, which polls its node
  // afterwards. `completion` may be empty. Captures of `work` are destroyed in the background.
  virtual void submit(std::function<void()> work, std::function<void()> completion) = 0;

  // For use inside `work`, to pace I/O. Returns false, at once, when the runner is being destroyed;
  // the task should then return. In the simulator it only delays the completion.
  virtual bool pause_for(Duration duration) = 0;
};

// The order in which runners get the disk. Those from kCheckpoint on also have a low CPU priority.
enum class TaskPriority {
  kLatencySensitive,  // The write-ahead log, and other work that is never delayed.
  kCatchUp,           // Fetching, serving or loading what a replica lacks.
  kLookup,            // Reads that a client waits for.
  kPrefill,           // Empty segments for the write-ahead log.
  kCheckpoint,        // Writes that release memory or the write-ahead log.
  kMerge,             // Merges, compression and the removal of files.
  kArchive,
  kScrub,
  kBackground,  // Work without bulk I/O.
};

class TaskRunnerFactory {
 public:
  virtual ~TaskRunnerFactory() = default;
  virtual std::unique_ptr<TaskRunner> create_runner(std::string_view name,
                                                    TaskPriority priority) = 0;
};

}  // namespace cidrel
