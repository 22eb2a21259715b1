#pragma once

#include <string>

#include "bench/statistics.h"

namespace cidrel::bench {

// Renders a table with the latency, memory and disk space of each tenth of the measured time, from
// the JSON result of a run. Returns an empty string for a run under 30 s.
std::string format_trend(const Json& result);

}  // namespace cidrel::bench
