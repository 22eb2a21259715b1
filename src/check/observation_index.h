#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <memory>
#include <vector>

#include "check/observation.h"

namespace cidrel::check {

// The observations that wait for the log to reach their position. They are stored in blocks of
// consecutive positions, which are reused, so that neither an insertion nor a lookup allocates.
class ObservationIndex {
 public:
  void insert_observation(Observation&& observation);

  // Replaces `observations` by those at `position`, which are valid until the next call of any
  // method. Each call must name the position after that of the previous call, and later insertions
  // must have later positions.
  void find_observations(Position position, std::vector<const Observation*>& observations);

  // Returns the observations after `position`, in the order of their positions.
  std::vector<const Observation*> list_observations_after(Position position) const;

 private:
  static constexpr size_t kBlockPositionCount = 256;

  // A linked list for each position. A link is 1 plus an index in `nodes`, or 0 at the end.
  struct Node {
    Observation observation;
    uint32_t next_link = 0;
  };
  struct Block {
    std::array<uint32_t, kBlockPositionCount> first_links{};
    std::vector<Node> nodes;
  };

  static void append_list(const Block& block, size_t offset,
                          std::vector<const Observation*>& observations);

  absl::btree_map<uint64_t, std::unique_ptr<Block>> blocks_;  // By position / kBlockPositionCount.
  std::vector<std::unique_ptr<Block>> free_blocks_;
};

}  // namespace cidrel::check
