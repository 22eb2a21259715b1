#pragma once

#include "base/codec.h"
#include "base/hash.h"
#include "base/types.h"

namespace cidrel {

// The end of a committed prefix of the log of `view`, after which a replica stores that log.
struct GapAnchor {
  View view;
  LogIndex index;
  Hash128 hash;
  LogIndex view_start_index;  // The end of the log that the view began with.
  uint8_t designated_quorum = 0;
  // The position at `index`, or 0 if unknown. Release 0.4.0 may have stored a slightly lower one.
  Position min_position;
  CIDREL_FIELDS(view, index, hash, view_start_index, designated_quorum, min_position)
  bool operator==(const GapAnchor&) const = default;
};

}  // namespace cidrel
