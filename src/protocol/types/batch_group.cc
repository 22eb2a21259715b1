#include "protocol/types/batch_group.h"

#include "protocol/types/options.h"

namespace cidrel {

static_assert(kTargetGroupBytes + kMaxForwardedBytes < kMaxPayloadBytes);

Bytes omit_large_results(ByteView group_results) {
  Bytes output;
  for (ByteReader reader(group_results); !reader.get_remainder().empty();) {
    const ByteView results = reader.read_raw(reader.read_varint());
    ByteWriter(output).write(results.size() < kMaxResultBytes / kMaxGroupMembers ? results
                                                                                 : ByteView());
  }
  return output;
}

}  // namespace cidrel
