#pragma once

#include <optional>
#include <vector>

#include "storage/checkpoint_store.h"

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

// A WriteHashSource for the published checkpoint of `store`.
Result<std::optional<Hash128>> find_write_hash(const CheckpointStore& store, Position position);

}  // namespace cidrel
