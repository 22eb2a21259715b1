#pragma once

#include <atomic>
#include <vector>

#include "history/history_retention.h"

namespace cidrel {

inline constexpr std::string_view kHistoryBlocksMethod = "history.blocks";

// Fetches missing ranges and replaces damaged segments, one segment in each blocking step. It has
// no durable state: what is missing follows from the catalog.
class HistoryRepair {
 public:
  // `own_source` reads this replica's intact blocks, and the archive.
  HistoryRepair(SegmentCatalog& catalog, HistorySource own_source, PeerRpcClient& client,
                std::vector<ReplicaIndex> peers, const HistoryOptions& options,
                TrimCheck check_archived);

  // Every position through `durable_position` should be in the catalog. Returns true if the step
  // made progress.
  Result<bool> run_step(Position durable_position, TaskRunner& runner);

  // The rest is thread-safe. Reads start with `peer`, until another one answers in its place.
  void prefer_peer(ReplicaIndex peer);
  // The page is trimmed only if enough peers say so for this replica to give the position up.
  // Fails with ENODATA if every peer has answered, none has the position, and some should have it.
  Result<HistoryPage> read_from_peers(const HistoryReadRequest& request);
  // `range` starts with a position that gives ENODATA. Returns the end of the damage, within it.
  Position skip_lost_positions(PositionRange range);
  // How many of the missing positions no replica has, as of the last step without progress.
  uint64_t get_lost_count() const { return lost_count_; }
  bool has_peers() const { return !peers_.empty(); }
  // Returns blocks from the start of `range`, or none if the preferred peer sends no valid ones. It
  // is several times faster than reading entries, since nothing has to be compressed again.
  std::vector<CopiedBlock> read_blocks_from_peer(PositionRange range);
  // Serves the peers' read_blocks_from_peer().
  Result<Bytes> handle_block_request(ByteView request) const;

 private:
  Status repair_range(const CatalogEntry& missing, TaskRunner& runner);

  SegmentCatalog& catalog_;
  const HistorySource own_source_;
  PeerRpcClient& client_;
  const std::vector<ReplicaIndex> peers_;
  std::atomic<size_t> preferred_index_ = 0;  // In `peers_`.
  std::atomic<uint64_t> lost_count_ = 0;
  const HistoryOptions options_;
  const TrimCheck check_archived_;  // Empty without an archive.
};

}  // namespace cidrel
