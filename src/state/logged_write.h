#pragma once

#include "base/result.h"
#include "state/prepared_batch.h"

namespace cidrel {

// Returns one write's term of the sum StateSummary::request_hash. `reply` includes the position.
inline Hash128 hash_write(const DedupKey& key, uint64_t fingerprint, ByteView reply) {
  return compute_hash128(reply, key.low ^ fingerprint);
}

// Prepares `command`, from the history entry at `position`. On success `batch` has exactly one
// request key and one fingerprint.
inline Status prepare_logged_write(BatchPreparer& preparer, Position position, ByteView command,
                                   PreparedBatch& batch) {
  preparer.prepare_batch(std::make_shared<const Bytes>(encode_values(BatchHeader(), command)),
                         batch);
  if (batch.request_keys.size() == 1) return {};
  return make_error("the entry at position {} is not a write", position);
}

}  // namespace cidrel
