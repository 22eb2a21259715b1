#pragma once

#include <optional>
#include <vector>

#include "storage/checkpoint/checkpoint_store.h"

// Terms of the request hash, from the deduplication records of a checkpoint. The functions block.

namespace cidrel {

// The sum of hash_write() over some positions of `range`.
struct WriteDigest {
  PositionRange range;
  Hash128 hash;
  std::vector<bool> is_included;  // By offset in `range`. Empty if every position is included.
};

// Sums the writes of `range` that have a record in a run of `manifest`. A record is absent if it
// has expired, or if a merge has dropped it for a reuse of its request ID.
Result<WriteDigest> hash_dedup_records(FileSystem& file_system, const std::string& directory,
                                       const Manifest& manifest, PositionRange range);

// A RequestHashDeriver for the published checkpoint of `store`.
Result<std::vector<Hash128>> derive_request_hashes(const CheckpointStore& store,
                                                   PositionRange range, const HashPoint& anchor);

// The positions whose request IDs can have neither expired nor been reused.
PositionRange get_unexpired_range(const Manifest& manifest);

// Releases 0.1.0 and 0.2.0 discarded request IDs without counting that. So this raises an
// `id_loss_count` of 0 if a position of get_unexpired_range() has no record, and clears
// `may_have_uncounted_id_loss`. It changes nothing if damage prevents the check.
Status count_earlier_id_loss(FileSystem& file_system, const std::string& directory,
                             Manifest& manifest);

// A WriteHashSource for the published checkpoint of `store`.
Result<std::optional<Hash128>> find_write_hash(const CheckpointStore& store, Position position);

}  // namespace cidrel
