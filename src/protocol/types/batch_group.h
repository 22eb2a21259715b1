#pragma once

#include <cstddef>

#include "base/bytes.h"

// A batch group is one log entry that holds the small batches of several proxies.
//
// Its payload is kBatchGroupMarker, then the payload of each member with a varint length. The
// application executes the members in that order, each as if it were an entry of its own. The
// results are those of each member, with a varint length.

namespace cidrel {

// Never the first byte of a batch's payload.
inline constexpr char kBatchGroupMarker = '\xff';
// It bounds the results of a group.
inline constexpr size_t kMaxGroupMembers = 64;

inline bool is_batch_group(ByteView payload) { return payload.starts_with(kBatchGroupMarker); }

}  // namespace cidrel
