#include "check/observation_index.h"

#include "base/prefetch.h"

namespace cidrel::check {

void ObservationIndex::insert_observation(Observation&& observation) {
  const uint64_t position = observation.position.value;
  std::unique_ptr<Block>& block = blocks_[position / kBlockPositionCount];
  if (!block && free_blocks_.empty()) {
    block = std::make_unique<Block>();
  } else if (!block) {
    block = std::move(free_blocks_.back());
    free_blocks_.pop_back();
  }
  uint32_t& first_link = block->first_links[position % kBlockPositionCount];
  block->nodes.emplace_back(std::move(observation), first_link);
  first_link = block->nodes.size();
}

void ObservationIndex::find_observations(Position position,
                                         std::vector<const Observation*>& observations) {
  constexpr size_t kPrefetchDistance = 8;
  observations.clear();
  const uint64_t number = position.value / kBlockPositionCount;
  if (!blocks_.empty() && blocks_.begin()->first < number) {
    Block& finished = *free_blocks_.emplace_back(std::move(blocks_.begin()->second));
    blocks_.erase(blocks_.begin());
    finished.first_links = {};
    finished.nodes.clear();
  }
  if (blocks_.empty() || blocks_.begin()->first != number) return;
  const Block& block = *blocks_.begin()->second;
  const size_t offset = position.value % kBlockPositionCount;
  if (const uint32_t link = block.first_links[(offset + kPrefetchDistance) % kBlockPositionCount]) {
    prefetch_object(block.nodes[link - 1]);
  }
  append_list(block, offset, observations);
}

std::vector<const Observation*> ObservationIndex::list_observations_after(Position position) const {
  std::vector<const Observation*> observations;
  for (const auto& [number, block] : blocks_) {
    for (size_t offset = 0; offset < kBlockPositionCount; ++offset) {
      if (number * kBlockPositionCount + offset > position.value) {
        append_list(*block, offset, observations);
      }
    }
  }
  return observations;
}

void ObservationIndex::append_list(const Block& block, size_t offset,
                                   std::vector<const Observation*>& observations) {
  for (uint32_t link = block.first_links[offset]; link != 0;
       link = block.nodes[link - 1].next_link) {
    observations.push_back(&block.nodes[link - 1].observation);
  }
}

}  // namespace cidrel::check
