#pragma once

#include <span>
#include <vector>

#include "dedup/run.h"
#include "storage/checkpoint/checkpoint_store.h"
#include "storage/transfer/transfer_messages.h"

// Replicas divide the same records into different runs. So a peer that has no copy of a damaged run
// can still supply the records of its lost blocks. The functions block.

namespace cidrel {

struct RunRecord {
  DedupKey key;
  Position position;
  uint64_t fingerprint = 0;
  Bytes reply;
  IdTime id_time = 0;
  CIDREL_FIELDS(key, position, fingerprint, reply, id_time)

  KeyedRecord get_view() const { return {key, {position, fingerprint, reply, id_time}}; }
};

// Serves `request` from the published checkpoint of `store`.
Result<Bytes> read_run_records(const CheckpointStore& store, const ReadRunRecordsRequest& request);
// See ReadUnprovenRecordsRequest.
Result<Bytes> read_unproven_records(const CheckpointStore& store,
                                    const ReadRunRecordsRequest& request);

// Asks `peers` in turn for each part of `request`, and appends the records to `records`. Returns
// whether it got every part. It removes from `peers` those that do not answer.
bool fetch_run_records(PeerRpcClient& client, std::vector<ReplicaIndex>& peers,
                       ReadRunRecordsRequest request, std::vector<RunRecord>& records,
                       bool allows_unproven = false);

}  // namespace cidrel
