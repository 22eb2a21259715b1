#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/log_point.h"
#include "base/types.h"

namespace cidrel {

// Names one history. Founding, restoring, renewal and accept-loss each yield a new one. 0 is none.
using LogId = Ordinal<struct LogIdTag>;

inline constexpr size_t kMaxReplacedLogs = 16;

// Returns a LogId that is not 0 and is valid in a message.
constexpr LogId make_log_id(uint64_t random_bits) { return {random_bits >> 3 | uint64_t{1} << 61}; }
// The form in INFO and in a status: 16 hexadecimal digits, or nothing for 0.
std::string format_log_id(LogId id);
// Returns 0 for text of any other form.
LogId parse_log_id(std::string_view text);

// The view that proposes a renewed LogId, and the end of the log that it begins with.
struct RenewalPoint {
  View view;
  LogIndex index;
  // The renewed log has every entry that its predecessor ever committed under a key up to this one.
  OrderKey settled_key;
  // The view change had no majority of original disks, so it read the log of every replica.
  bool is_from_copies = false;
  bool is_confirmed = false;  // A majority has durably installed `view`.
  Hash128 hash;               // Of the log through `index`.
  // The low halves of the hashes of the logs that a view change from copies has read.
  std::vector<uint64_t> source_hashes;
  CIDREL_FIELDS(view, index, settled_key, is_from_copies, is_confirmed, hash, source_hashes)
  bool operator==(const RenewalPoint&) const = default;

  // Whether this point proves that a log of the predecessor that ends at `last` has no committed
  // entry that the renewed log lacks.
  bool covers_log(const LogPoint& last) const;
};

// A log's identity, and what it descends from.
struct LogLineage {
  LogId id;
  uint64_t origin_hash = 0;  // Of the restored state at founding, or 0.
  // The logs that this one succeeds through an accepted loss or a renewal, newest first.
  std::vector<LogId> replaced_ids;
  // A majority has joined this log after an accepted loss. Until then, the loss may never happen.
  bool is_established = false;
  bool is_derived = false;  // By derive_lineage(). No replica votes under such an ID.
  // It continues the first of `replaced_ids` in the same epoch, from disks that may be snapshots.
  bool is_renewed = false;
  std::optional<RenewalPoint> renewal_point;
  // Where renewals continued the second and later of `replaced_ids`, as far as known.
  std::vector<RenewalPoint> earlier_renewals;
  CIDREL_FIELDS(id, origin_hash, replaced_ids, is_established, is_derived, is_renewed,
                renewal_point, earlier_renewals)
  bool operator==(const LogLineage&) const = default;

  // While this holds, the replica has no entry of `id`, and may take another ID.
  bool is_renewal_pending() const {
    return is_renewed && !(renewal_point && renewal_point->is_confirmed);
  }
  // Only a confirmed renewal has entries of its own. Returns whether `last_key` proves that anew.
  bool confirm_renewal_by_key(const OrderKey& last_key);
  // Returns 0 unless `is_renewed`.
  LogId get_predecessor_id() const;
  // Returns the ID of the log that the replica's entries come from.
  LogId get_stable_id() const { return is_renewal_pending() ? get_predecessor_id() : id; }
  // Whether a disk of the predecessor, last normal in `view`, has run past `renewal_point`.
  bool is_past_renewal(View view, LogIndex commit_point) const;
  // Returns the point at which a renewal continued `ancestor`, or null if none is known.
  const RenewalPoint* find_renewal_point(LogId ancestor) const;
  bool replaces_log(LogId other) const;
  // Only the first few are kept, so that a heartbeat fits in a datagram.
  void add_replaced_log(LogId other);
};

// Decodes a stored lineage, also one of release 0.2.0.
std::optional<LogLineage> decode_lineage(ByteView bytes);

// Returns a pending renewal of `lineage`, or of its predecessor if `lineage` is itself pending.
LogLineage renew_lineage(LogLineage lineage, uint64_t random_bits);

// Release 0.1.0 stored no lineage. All its replicas of one epoch derive the same one.
LogLineage derive_lineage(std::string_view cluster_id, uint64_t epoch);

}  // namespace cidrel
