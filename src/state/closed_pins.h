#pragma once

#include <vector>

#include "base/codec.h"
#include "base/types.h"

namespace cidrel {

// Summarizes the request IDs that were unpinned before the first deduplication window. The index
// has them only at their own positions, although their window starts where they were unpinned.
//
// It may overstate them, so it needs no rollback, and replicas may differ.
class ClosedPins {
 public:
  // The write at `close_position` has unpinned the request at `pin_position`.
  void add_pin(Position pin_position, Position close_position);
  // Returns the highest floor through `position` that drops no ID that was unpinned after
  // `position`.
  Position limit_floor(Position position) const;

 private:
  struct Step {
    Position pin_position;
    Position close_position;
    CIDREL_FIELDS(pin_position, close_position)
  };

  std::vector<Step> steps_;  // Both fields ascend.

 public:
  CIDREL_FIELDS(steps_)
};

}  // namespace cidrel
