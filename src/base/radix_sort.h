#pragma once

#include <cstdint>

#include "base/huge_page_allocator.h"

namespace cidrel {

// Sorts stably by the high 32 bits, in linear time. The low 32 bits can hold an index.
void sort_by_high_half(HugePageVector<uint64_t>& values);

}  // namespace cidrel
