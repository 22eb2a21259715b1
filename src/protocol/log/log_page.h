#pragma once

#include <optional>
#include <vector>

#include "base/log_point.h"

namespace cidrel {

Hash128 compute_key_hash(const OrderKey& key);
// Returns the prefix that ends with `key`, which follows `previous`.
inline LogPoint extend_point(const LogPoint& previous, const OrderKey& key) {
  return {previous.index + 1, key, previous.hash + compute_key_hash(key)};
}

// The view and the sequence number are varints, so a key takes about 21 bytes instead of 32.
void write_compact_key(ByteWriter& writer, const OrderKey& key);
OrderKey read_compact_key(ByteReader& reader);

// The committed entries after `previous`, through `last`.
struct LogRange {
  LogPoint previous;
  LogPoint last;
  View view;  // A view in which they were known to be committed.
  CIDREL_FIELDS(previous, last, view)

  bool contains_index(LogIndex index) const {
    return index > previous.index && index <= last.index;
  }
};

struct LogPageEntry {
  LogPoint point;
  ByteView payload;
};

// Consecutive committed entries, in the form in which replicas exchange them.
struct LogPage {
  LogRange range;
  Bytes entries;  // For each: a compact key, and the payload with a varint length.
  Bytes frame;    // Empty, or `entries` as a zstd frame, in which form they are sent and stored.

  // Returns nothing if `frame` is malformed. decode_entries() verifies the content.
  static std::optional<LogPage> decompress_frame(const LogRange& range, ByteView frame);
  // For the body of a PageRecord, which release 0.2.0 did not compress.
  static LogPage decode_record_body(const LogRange& range, ByteView body);
  // Sets `frame`, unless it is set. It takes about 2 ms for 1 MiB.
  void compress_entries();

  // Requires an empty `frame`.
  void append_entry(const OrderKey& key, ByteView payload);
  // The payloads point into `entries`. Returns nothing unless the keys lead from `range.previous`
  // to `range.last`.
  std::optional<std::vector<LogPageEntry>> decode_entries() const;
  // Drops the entries through `index`, which is before the last one. The page is valid.
  void drop_entries_through(LogIndex index);
};

}  // namespace cidrel
