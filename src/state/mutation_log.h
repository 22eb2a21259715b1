#pragma once

#include "state/record.h"

namespace cidrel {

enum class KeptMutation : uint8_t { kFirst, kLast };

// Leaves one mutation for each key in `log`, which is a concatenation of mutations, and keeps their
// order. An undo log needs only the first, and a redo log only the last. The parts before and after
// `split_offset` are compacted separately, and the new offset between them is returned.
size_t compact_mutation_log(AppendBuffer& log, KeptMutation kept, size_t split_offset);

}  // namespace cidrel
