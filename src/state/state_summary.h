#pragma once

#include "base/log_point.h"
#include "state/id_horizon.h"

namespace cidrel {

// Summarizes the state after a log entry. Every field depends on the log alone.
struct StateSummary {
  LogPoint point;
  Position position;
  Hash128 table_hash;
  Hash128 request_hash;    // Of every write's ID, fingerprint and reply.
  uint64_t log_bytes = 0;  // The payloads so far, plus a fixed charge for each entry.
  Position dedup_floor;    // See DedupWindow::get_stepped_floor().
  uint64_t dedup_window_commands = 0;
  CIDREL_FIELDS(point, position, table_hash, request_hash, log_bytes, dedup_floor,
                dedup_window_commands)
  IdHorizon id_horizon;  // A manifest encodes it after its own fields.
  bool operator==(const StateSummary&) const = default;

  // Equal on replicas whose states are equal.
  Hash128 compute_state_hash() const {
    return compute_hash128(encode_values(position, table_hash, request_hash));
  }
};

}  // namespace cidrel
