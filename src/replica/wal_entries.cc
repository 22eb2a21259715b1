#include "replica/wal_entries.h"

#include <utility>

#include "history/types/history_read.h"

namespace cidrel {
namespace {

constexpr size_t kLogPageBytes = size_t{1} << 20;

bool is_same_prefix(const LogPoint& left, const LogPoint& right) {
  return left.index == right.index && left.hash == right.hash;
}

}  // namespace

Status visit_stored_entries(const StoredLog& stored_log, LogPoint& point, LogIndex last_index,
                            const WalEntryVisitor& visit) {
  while (point.index < last_index) {
    const Result<LogPage> page = stored_log.read_page(point.index + 1, last_index, kLogPageBytes);
    if (!page && !indicates_absent_entry(page.get_error())) return page.get_error();
    const auto entries = page ? page->decode_entries() : std::nullopt;
    if (!entries || !is_same_prefix(page->range.previous, point)) return {};
    for (const LogPageEntry& entry : *entries) {
      CIDREL_RETURN_IF_ERROR(
          visit({std::exchange(point, entry.point), entry.point,
                 std::make_shared<const Bytes>(entry.payload), page->range.view}));
    }
  }
  return {};
}

Result<bool> visit_wal_entries(const RestoredReplica& restored, const StoredLog& stored_log,
                               LogPoint point, const WalEntryVisitor& visit) {
  CIDREL_RETURN_IF_ERROR(visit_stored_entries(stored_log, point, restored.log.base.index, visit));
  if (!is_same_prefix(restored.log.base, point)) return false;
  for (const auto* entries : {&restored.log.synced, &restored.log.unsynced}) {
    for (const KeyedBatch& entry : *entries) {
      const LogPoint previous = std::exchange(point, extend_point(point, entry.key));
      CIDREL_RETURN_IF_ERROR(visit({previous, point, entry.batch->payload, restored.commit_view,
                                    /*is_synced=*/entries == &restored.log.synced}));
    }
  }
  return true;
}

}  // namespace cidrel
