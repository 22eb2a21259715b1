#include "storage/chunk_supply.h"

namespace cidrel {
namespace {

constexpr size_t kRunnerCount = 4;

}  // namespace

ChunkSupply::ChunkSupply(TaskRunnerFactory& runner_factory) {
  while (runners_.size() < kRunnerCount) {
    runners_.push_back(runner_factory.create_runner("load-prefault", TaskPriority::kBackground));
    add_chunk();
  }
}

std::shared_ptr<MemoryChunk> ChunkSupply::take_chunk() {
  add_chunk();
  std::shared_ptr<MemoryChunk> chunk = std::move(chunks_.front());
  chunks_.pop_front();
  return chunk;
}

void ChunkSupply::add_chunk() {
  runners_[added_count_++ % kRunnerCount]->submit(
      [chunk = chunks_.emplace_back(std::make_shared<MemoryChunk>())] { chunk->populate_pages(); },
      {});
}

}  // namespace cidrel
