#include "backup/source_agreement.h"

namespace cidrel {

std::optional<Hash128> find_request_hash(const HistorySource& source, Position position,
                                         const EntryHasher& hasher) {
  if (const auto hash = read_request_hash(source, position, hasher); hash && *hash) return *hash;
  const Result<HistoryPage> next = read_with_hashes(
      source, {.from = position + 1, .max_count = 1, .needs_hashes = true}, hasher);
  if (!next || next->request_hashes.empty()) return std::nullopt;
  return next->request_hashes.front();
}

Result<bool> compare_sources(const HistorySource& stored, std::optional<Hash128> stored_hash,
                             const HistorySource& archive, Position position,
                             const EntryHasher& hasher) {
  if (!stored_hash) stored_hash = find_request_hash(stored, position, hasher);
  const std::optional<Hash128> archived_hash = find_request_hash(archive, position, hasher);
  bool is_equal = stored_hash == archived_hash;
  if (!stored_hash || !archived_hash) {
    const Result<HistoryPage> stored_page = read_next_entries(stored, {position, position});
    if (!stored_page) return false;
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage archived_page, archive({position, 1}));
    if (archived_page.entry_count == 0) return false;
    is_equal = stored_page->entries == archived_page.entries;
  }
  if (is_equal) return true;
  return make_error(
      "the archive and --from hold different writes through position {}: they belong to different "
      "logs, or to another request ID key",
      position);
}

}  // namespace cidrel
