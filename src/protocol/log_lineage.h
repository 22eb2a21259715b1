#pragma once

#include <string>
#include <vector>

#include "base/codec.h"
#include "base/types.h"

namespace cidrel {

// Names one history. Founding, restoring and accepting a loss each yield a new one. 0 is none.
using LogId = Ordinal<struct LogIdTag>;

// Returns a LogId that is not 0 and is valid in a message.
constexpr LogId make_log_id(uint64_t random_bits) { return {random_bits >> 3 | uint64_t{1} << 61}; }
// The form in INFO and in a status: 16 hexadecimal digits, or nothing for 0.
std::string format_log_id(LogId id);
// Returns 0 for text of any other form.
LogId parse_log_id(std::string_view text);

// A log's identity, and what it descends from.
struct LogLineage {
  LogId id;
  uint64_t origin_hash = 0;  // Of the restored state at founding, or 0.
  // The logs whose further entries the operator has given up in favor of this one, newest first.
  std::vector<LogId> replaced_ids;
  // A majority has joined this log after an accepted loss. Until then, the loss may never happen.
  bool is_established = false;
  CIDREL_FIELDS(id, origin_hash, replaced_ids, is_established)
  bool operator==(const LogLineage&) const = default;

  bool replaces_log(LogId other) const;
  // Only the first few are kept, so that a heartbeat fits in a datagram.
  void add_replaced_log(LogId other);
};

// Release 0.1.0 stored no lineage. All its replicas of one epoch derive the same one.
LogLineage derive_lineage(std::string_view cluster_id, uint64_t epoch);

}  // namespace cidrel
