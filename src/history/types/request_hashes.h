#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "history/types/history_read.h"

// StateSummary::request_hash is a sum with one term for each write, which covers its position,
// request ID, command and reply. So two logs with an equal hash at a position are equal through it.
// Segments store the hash at each block boundary, except for entries that release 0.2.0 or an
// earlier one has stored. The functions block.

namespace cidrel {

// Returns the term of each of the encoded `entries`, which start at `first_position`. Thread-safe.
using EntryHasher =
    std::function<Result<std::vector<Hash128>>(Position first_position, ByteView entries)>;

// Returns the term of the write at `position` from its deduplication record, or nothing if the
// newest checkpoint has none. Thread-safe.
using WriteHashSource = std::function<Result<std::optional<Hash128>>(Position position)>;

// Returns the hashes through the last positions of `range`, in ascending order: `anchor`, which is
// at or after `range.last`, minus the terms of the newest checkpoint's deduplication records. A
// position gets a hash only if every later one through `anchor` has a record. Thread-safe.
using RequestHashDeriver =
    std::function<Result<std::vector<Hash128>>(PositionRange range, const HashPoint& anchor)>;

// Executed writes that are not known to be committed.
struct UncommittedEntries {
  Position first_position;
  HistoryPage page;  // With `branches` and `request_hashes`.
};

// Returns the sum of the terms of the entries of `range`, which may be empty.
Result<Hash128> sum_request_terms(const HistorySource& source, PositionRange range,
                                  const EntryHasher& hasher);

// Reads from `source`. For a request with `needs_hashes`, it also sets HistoryPage::request_hashes,
// unless `hasher` is empty or the page has no `hash_point`.
Result<HistoryPage> read_with_hashes(const HistorySource& source, const HistoryReadRequest& request,
                                     const EntryHasher& hasher);

// Returns the hash of the writes through `position`, or nothing if `source` stores none there.
// Fails if the entry is unavailable. A running replica as `source` needs no `hasher`.
Result<std::optional<Hash128>> read_request_hash(const HistorySource& source, Position position,
                                                 const EntryHasher& hasher);

}  // namespace cidrel
