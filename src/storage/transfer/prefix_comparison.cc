#include "storage/transfer/prefix_comparison.h"

#include "base/coverage.h"
#include "base/replica_names.h"
#include "storage/transfer/transfer_messages.h"

namespace cidrel {
namespace {

Error make_foreign_prefix_error(ReplicaIndex source, Position position) {
  return {fmt::format("this replica's history differs from that of {} at position {}; move "
                      "its data directory away and start it again",
                      describe_replica(source), position),
          kForeignPrefixError};
}

}  // namespace

Status compare_history_prefix(History& history, Position last_position, const LogBranches& branches,
                              PeerRpcClient& peers, std::span<const ReplicaIndex> sources) {
  if (last_position == Position{}) return {};
  const PositionRange range{{1}, last_position};
  if (const auto conflict = history.get_branches(range).find_conflict(branches, range))
    return make_foreign_prefix_error(sources.front(), *conflict);
  const HistoryReadRequest request{
      .from = last_position, .max_count = 1, .is_archive_allowed = false, .needs_hashes = true};
  const Result<HistoryPage> local = history.read(request);
  if (!local || local->entry_count == 0) return {};
  for (const ReplicaIndex source : sources) {
    const Result<HistoryPage> remote = read_history_from_replica(peers, source, request);
    if (!remote && source == sources.front() && is_unanswered_call(remote.get_error())) {
      return remote.get_error();
    }
    if (!remote || remote->entry_count == 0) continue;
    CIDREL_PROBE("transfer.prefix_compared");
    const bool has_hashes = !local->request_hashes.empty() && !remote->request_hashes.empty();
    if (local->entries == remote->entries &&
        (!has_hashes || local->request_hashes == remote->request_hashes))
      return {};
    return make_foreign_prefix_error(source, last_position);
  }
  return {};
}

}  // namespace cidrel
