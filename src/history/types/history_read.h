#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/peer_rpc.h"
#include "history/types/log_branches.h"

// The entries of the history, and the RPC that reads them.

namespace cidrel {

inline constexpr std::string_view kHistoryReadMethod = "history.read";
// Its request is a PositionRange, and its response the result of SegmentCatalog::verify_blocks().
inline constexpr std::string_view kHistoryVerifyMethod = "history.verify";
inline constexpr uint8_t kHistoryReadVersion = 3;
inline constexpr uint32_t kMaxHistoryPageBytes = uint32_t{4} << 20;

// The log that a history belongs to.
struct LogIdentity {
  uint64_t id = 0;                     // 0 stands for the entries from before a log had an ID.
  std::vector<uint64_t> replaced_ids;  // Newest first.
};
// Thread-safe. Returns nothing while the stored entries are not known to belong to a log.
using LogIdentitySource = std::function<std::optional<LogIdentity>()>;

// One committed write. Its position follows from its index in a page.
struct HistoryEntry {
  int64_t wall_time_us = 0;
  ByteView command;  // Canonical form: see state/command_table.h.
  ByteView reply;    // See state/reply.h.
  CIDREL_FIELDS(wall_time_us, command, reply)
};

// Where a write's command is in the replicated log.
struct CommandLocation {
  LogIndex index;
  uint32_t offset = 0;  // In the entry's payload.
};

struct HistoryReadRequest {
  Position from;  // 1 or more.
  uint32_t max_count = UINT32_MAX;
  // Capped at kMaxHistoryPageBytes. The first entry is returned whatever its size.
  uint32_t max_bytes = uint32_t{1} << 20;
  bool is_archive_allowed = true;  // If false, entries that are only archived count as trimmed.
  bool can_wait = true;            // For the archive. If false, the page may have `is_loading`.
  bool needs_hashes = false;       // See HistoryPage::request_hashes.
  CIDREL_FIELDS(from, max_count, max_bytes, is_archive_allowed, can_wait, needs_hashes)
};

// Consecutive entries from the requested position. With a `max_count` above 0, a page is empty only
// if it is trimmed or loading, or if that position is after `last_position`.
struct HistoryPage {
  Position last_position;  // The newest committed position that the source knows.
  bool is_trimmed = false;
  bool is_loading = false;  // From the archive. Ask the same source again soon.
  // If trimmed: the oldest position that can still be read. If loading: the oldest on the disk.
  Position oldest_position;
  uint32_t entry_count = 0;
  Bytes entries;              // Decode with ByteReader::read(HistoryEntry&), `entry_count` times.
  LogBranches branches;       // Of the entries.
  Position dropped_position;  // If trimmed: see HistoryBounds.
  std::optional<HashPoint> hash_point;  // Before the block that holds the first entry.
  // Empty, or the request hash before the first entry and after each one. See read_with_hashes().
  // With a `max_count` of 0, a replica may know the first without having any entry next to it.
  std::vector<Hash128> request_hashes;
  uint64_t retention_bytes = 0;  // If trimmed: the source's `log.retention_bytes`.
  CIDREL_FIELDS(last_position, is_trimmed, is_loading, oldest_position, entry_count, entries,
                branches, dropped_position, hash_point, request_hashes, retention_bytes)
};

// An Error means that this source is unreachable, lacks the range or has a damaged copy of it.
using HistorySource = std::function<Result<HistoryPage>(const HistoryReadRequest&)>;

// The error_number for an archived object that has expired, is frozen or is damaged.
inline constexpr int kUnavailableObjectError = ENODATA;

// Tells whether a source that failed with `error` is known to have no intact copy of the position.
inline bool indicates_absent_entry(const Error& error) {
  return error.error_number == ENOENT || error.error_number == EBADMSG;
}

// The same, or that an archive cannot serve it. An outage is neither.
inline bool indicates_unreadable_entry(const Error& error) {
  return indicates_absent_entry(error) || error.error_number == kUnavailableObjectError;
}

// Blocks for one RPC, and checks that the page decodes. The replica never waits for a position to
// commit. After an Error the caller should try another replica.
Result<HistoryPage> read_history_from_replica(PeerRpcClient& client, ReplicaIndex replica,
                                              const HistoryReadRequest& request);

// Returns the handler of kHistoryReadMethod that serves from `source`.
RpcHandler create_history_read_handler(HistorySource source);

// Reads the next entries of `range`, at least one. A trimmed or empty page is an Error.
Result<HistoryPage> read_next_entries(const HistorySource& source, PositionRange range,
                                      uint32_t max_bytes = HistoryReadRequest().max_bytes);

// Appends to `page` the entries that `request` asks for next, from the encoded `entries` that start
// at `first_position`. Returns false if the page is full, or if `entries` does not continue it.
bool extend_page(const HistoryReadRequest& request, Position first_position, ByteView entries,
                 HistoryPage& page);

// Returns the number of encoded entries, or nothing if `entries` is malformed.
std::optional<uint64_t> count_entries(ByteView entries);

}  // namespace cidrel
