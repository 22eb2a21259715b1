#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "base/task_runner.h"
#include "state/arena.h"

namespace cidrel {

// Memory for a state table that is being loaded. Its page faults would take half of the loading
// time, so other threads take them ahead of the loader. It never waits for those threads.
class ChunkSupply {
 public:
  explicit ChunkSupply(TaskRunnerFactory& runner_factory);

  std::shared_ptr<MemoryChunk> take_chunk();

 private:
  void add_chunk();

  std::deque<std::shared_ptr<MemoryChunk>> chunks_;
  size_t added_count_ = 0;
  std::vector<std::unique_ptr<TaskRunner>> runners_;
};

}  // namespace cidrel
