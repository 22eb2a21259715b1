#pragma once

#include "history/history_read.h"
#include "state/prepared_batch.h"
#include "storage/checkpoint_store.h"

namespace cidrel {

struct RunSalvageEnvironment {
  CheckpointStore& store;
  const CommandTable& commands;
  const KeyHasher& hasher;
  DedupOptions dedup_options;
  PeerRpcClient& client;
  std::vector<ReplicaIndex> peers;
};

// The keys of the records that salvaged runs may lack.
struct LostKeys {
  std::vector<uint64_t> prefixes;    // Of kMaxPrefixBits bits, ascending.
  bool may_include_any_key = false;  // The prefix blocks of a damaged run are unreadable too.

  void add_keys(const LostKeys& other);
};

struct SalvagedRun {
  CheckpointFile file;
  PositionRange positions;   // Includes every record of the damaged run that has not expired.
  bool is_complete = false;  // It has every such record.
  LostKeys lost_keys;        // Empty if `is_complete`.
};

// Writes a new file in the store for the run `damaged` of `manifest`: the records of the intact
// blocks, and in place of the others those that `history` yields without execution, or that the
// peers' runs hold. Blocks.
Result<SalvagedRun> salvage_run(const RunSalvageEnvironment& environment,
                                const HistorySource& history, const Manifest& manifest,
                                const CheckpointFile& damaged);

}  // namespace cidrel
