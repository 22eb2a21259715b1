#include "history/types/request_hashes.h"

namespace cidrel {

Result<Hash128> sum_request_terms(const HistorySource& source, PositionRange range,
                                  const EntryHasher& hasher) {
  Hash128 sum;
  while (range.get_count() > 0) {
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage page, read_next_entries(source, range));
    CIDREL_ASSIGN_OR_RETURN(const auto terms, hasher(range.first, page.entries));
    for (const Hash128 term : terms) sum = sum + term;
    range.first = range.first + page.entry_count;
  }
  return sum;
}

Result<HistoryPage> read_with_hashes(const HistorySource& source, const HistoryReadRequest& request,
                                     const EntryHasher& hasher) {
  CIDREL_ASSIGN_OR_RETURN(HistoryPage page, source(request));
  if (!request.needs_hashes || !hasher || !page.hash_point || page.entry_count == 0 ||
      !page.request_hashes.empty()) {
    return page;
  }
  CIDREL_ASSIGN_OR_RETURN(
      Hash128 hash,
      sum_request_terms(source, {page.hash_point->position + 1, request.from - 1}, hasher));
  hash = hash + page.hash_point->hash;
  CIDREL_ASSIGN_OR_RETURN(const auto terms, hasher(request.from, page.entries));
  page.request_hashes.reserve(terms.size() + 1);
  page.request_hashes.push_back(hash);
  for (const Hash128 term : terms) page.request_hashes.push_back(hash = hash + term);
  return page;
}

Result<std::optional<Hash128>> read_request_hash(const HistorySource& source, Position position,
                                                 const EntryHasher& hasher) {
  if (position == Position()) return std::optional(Hash128());
  const HistorySource hashed_source = [&](HistoryReadRequest request) {
    request.needs_hashes = true;
    return read_with_hashes(source, request, hasher);
  };
  CIDREL_ASSIGN_OR_RETURN(const HistoryPage page,
                          read_next_entries(hashed_source, {position, position}));
  return page.request_hashes.empty() ? std::nullopt : std::optional(page.request_hashes.back());
}

}  // namespace cidrel
