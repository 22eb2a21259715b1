#pragma once

#include <string>

#include "bench/statistics.h"

namespace cidrel::bench {

// Divides the measured time of the JSON result of a run into ten periods, and renders a table with
// the latency, memory and disk space of each. Returns an empty string for a run under 30 s.
std::string format_trend(const Json& result);

}  // namespace cidrel::bench
