#pragma once

#include <deque>
#include <optional>
#include <string>

#include "simulation/proxy_host.h"

namespace cidrel::simulation {

// Checks what HistoryChecker ignores in the replies to LOG.READ: WITHTIME gives each position the
// time that it has in `timed_entries`, and BLOCK returns no empty page for a position that was
// acknowledged early in its wait. Returns the first violation.
std::optional<std::string> check_feed_replies(const std::deque<Attempt>& history,
                                              ByteView timed_entries);

}  // namespace cidrel::simulation
