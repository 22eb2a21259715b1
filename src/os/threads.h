#pragma once

#include <string_view>
#include <vector>

namespace cidrel {

// Returns the cores that the process could run on at the first call, which must precede any change
// of affinity.
const std::vector<int>& list_usable_cores();

// Returns how many threads can run continuously: the usable cores, or the CPU quota if it is lower.
// A control group that exceeds its quota has all its threads stopped for the rest of the period.
size_t count_available_cores();

// Names the calling thread with the first 15 characters of `name`.
void set_thread_name(std::string_view name);

}  // namespace cidrel
