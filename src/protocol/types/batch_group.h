#pragma once

#include <cstddef>

#include "base/codec.h"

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
inline constexpr size_t kTypicalGroupMembers = 16;
// A group of this size takes no further member.
inline constexpr size_t kTargetGroupBytes = 16 << 10;

inline bool is_batch_group(ByteView payload) { return payload.starts_with(kBatchGroupMarker); }

// Calls `function` with each member of a group, or else with `payload` itself.
template <typename Function>
void for_each_batch(ByteView payload, Function function) {
  if (!is_batch_group(payload)) return function(payload);
  ByteReader reader(payload.substr(sizeof(kBatchGroupMarker)));
  while (!reader.get_remainder().empty()) function(reader.read_raw(reader.read_varint()));
}

// Makes a group's results fit one message, by replacing the large ones with empty strings.
Bytes omit_large_results(ByteView group_results);

}  // namespace cidrel
