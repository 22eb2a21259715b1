#pragma once

#include "base/peer_order.h"
#include "history/types/history_read.h"
#include "state/prepared_batch.h"
#include "storage/checkpoint/checkpoint_store.h"

namespace cidrel {

struct RunRepairEnvironment {
  CheckpointStore& store;
  const CommandTable& commands;
  const KeyHasher& hasher;
  DedupOptions dedup_options;
  PeerRpcClient& client;
  PeerList peers;
};

// The keys of the records that repaired runs may lack.
struct LostKeys {
  PositionRange positions{kMaxPosition, {}};  // Includes every such record.
  std::vector<uint64_t> prefixes;             // Of kMaxPrefixBits bits, ascending.
  bool may_include_any_key = false;  // The prefix blocks of a damaged run are unreadable too.

  bool is_empty() const { return positions.get_count() == 0; }
  // Whether a lost key may have the first `bit_count` bits of `key`.
  bool may_match_key(const DedupKey& key, uint32_t bit_count) const;
  std::string describe_loss() const;
  void add_keys(const LostKeys& other);
};

struct RepairedRun {
  CheckpointFile file;
  LostKeys lost_keys;  // Empty if it has every record of the damaged run that has not expired.
};

// Writes a new file in the store for the run `damaged` of `manifest`, whose files are in
// `directory`: the records of the intact blocks, and in place of the others those that `history`
// yields without execution, or that the peers' runs hold. With `unproven_source`, that member's
// records replace the peers', and the result is valid only if it has the digest of `damaged`.
// Blocks.
Result<RepairedRun> repair_run(const RunRepairEnvironment& environment,
                               const HistorySource& history, const std::string& directory,
                               const Manifest& manifest, const CheckpointFile& damaged,
                               std::optional<ReplicaIndex> unproven_source = std::nullopt);

}  // namespace cidrel
