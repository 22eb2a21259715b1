#pragma once

#include <cerrno>
#include <string_view>

#include "base/codec.h"
#include "base/peer_rpc.h"
#include "disk/block_file.h"
#include "history/types/log_branches.h"

// The calls with which a replica or a backup reads a replica's checkpoint. A request is
// kTransferVersion followed by one of these structs. Every call may be repeated.

namespace cidrel {

inline constexpr uint32_t kTransferVersion = 1;

// Returns the published manifest, whose files stay until the lease is reused, released or expired.
// Fails with EAGAIN if there is no checkpoint at or after `minimum_index`.
struct PinCheckpointRequest {
  static constexpr std::string_view kMethod = "checkpoint.pin";
  uint64_t lease_id = 0;
  LogIndex minimum_index;
  bool requests_checkpoint = false;  // After EAGAIN, the source takes a checkpoint soon.
  CIDREL_FIELDS(lease_id, minimum_index, requests_checkpoint)
};

// Returns a range of the file with `digest`, and renews the lease. Fails with ENOENT unless the
// file is in the lease's manifest or in the published or the replaced one.
struct ReadCheckpointFileRequest {
  static constexpr std::string_view kMethod = "checkpoint.read";
  uint64_t lease_id = 0;
  BlockFileDigest digest;
  uint64_t offset = 0;
  uint32_t size = 0;
  CIDREL_FIELDS(lease_id, digest, offset, size)
};

// The caller's copy of the file with `digest` was invalid, so the source verifies its own.
struct ReportDamageRequest {
  static constexpr std::string_view kMethod = "checkpoint.report";
  BlockFileDigest digest;
  CIDREL_FIELDS(digest)
};

// Returns the deduplication records of `positions` whose keys begin with one of the first few of
// the given 32-bit prefixes. Fails unless the published checkpoint has each of them. If a block
// with some of them is damaged, the reply names its prefixes instead.
struct ReadRunRecordsRequest {
  static constexpr std::string_view kMethod = "checkpoint.records";
  Position checkpoint_position;  // Of the caller's checkpoint.
  PositionRange positions;
  uint32_t first_prefix = 0;
  uint32_t last_prefix = 0;
  Position dedup_floor;        // Of the caller's checkpoint, which needs all later records.
  uint32_t id_loss_count = 0;  // Likewise.
  CIDREL_FIELDS(checkpoint_position, positions, first_prefix, last_prefix, dedup_floor,
                id_loss_count)
};

// The same from the replaced checkpoint, or else the published one, with whatever records it has.
// They may be of another log, so only the digest of the run that they complete can prove them.
struct ReadUnprovenRecordsRequest : ReadRunRecordsRequest {
  static constexpr std::string_view kMethod = "checkpoint.read_records";
};
static_assert(ReadUnprovenRecordsRequest::kMethod.starts_with(ReadCheckpointFileRequest::kMethod),
              "a replica of any log must serve both; see LogRpcRegistry");

// Returns the newest records of the source's StateHashLog and checkpoint through `last_index`.
struct ReadStateHashesRequest {
  static constexpr std::string_view kMethod = "checkpoint.hashes";
  LogIndex last_index;
  CIDREL_FIELDS(last_index)
};

struct ReleaseCheckpointRequest {
  static constexpr std::string_view kMethod = "checkpoint.release";
  uint64_t lease_id = 0;
  CIDREL_FIELDS(lease_id)
};

// A source is given up after this many consecutive calls without an answer. Giving it up after one
// would discard the staged files so often that a transfer over a lossy link never ends.
inline constexpr uint32_t kMaxUnansweredCalls = 3;

// Whether a call may succeed if it is repeated, because the connection failed and not the handler.
inline bool is_unanswered_call(const Error& error) {
  const int error_number = error.error_number;
  return error_number == ETIMEDOUT || error_number == ECONNRESET || error_number == EPIPE;
}

template <typename Request>
Result<Bytes> call_checkpoint_source(PeerRpcClient& peers, ReplicaIndex source,
                                     const Request& request) {
  return peers.call(source, Request::kMethod, encode_values(kTransferVersion, request));
}

}  // namespace cidrel
