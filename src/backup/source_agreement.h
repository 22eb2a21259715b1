#pragma once

#include "history/types/request_hashes.h"

// Proofs that two sources of a restore hold the same log. The functions block.

namespace cidrel {

// Returns the request hash of the writes through `position`, from the entry there or from the next
// one. Returns nothing if `source` can supply neither, or stores no hash for them.
std::optional<Hash128> find_request_hash(const HistorySource& source, Position position,
                                         const EntryHasher& hasher);

// Compares the logs through `position` by their request hashes, or else by the entry there.
// `stored_hash` is that of `stored`, if it is known. Fails if the logs differ, and returns false if
// nothing can be compared.
Result<bool> compare_sources(const HistorySource& stored, std::optional<Hash128> stored_hash,
                             const HistorySource& archive, Position position,
                             const EntryHasher& hasher);

}  // namespace cidrel
