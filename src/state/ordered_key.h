#pragma once

#include "base/codec.h"
#include "base/types.h"

namespace cidrel {

// The key of an ordered value. Keys sort by `rank`, and then by `position`.
struct OrderedKey {
  uint64_t rank = 0;
  Position position;
  CIDREL_FIELDS(rank, position)
  auto operator<=>(const OrderedKey&) const = default;

  // The encoding of the fields. It points into the object.
  ByteView get_bytes() const { return {reinterpret_cast<const char*>(this), sizeof(*this)}; }
};

}  // namespace cidrel
