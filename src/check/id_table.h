#pragma once

#include "base/types.h"
#include "check/hash_map.h"

namespace cidrel::check {

// What the log says about one request ID.
struct IdRecord {
  Position position;
  uint32_t fingerprint = 0;
  uint32_t reply_checksum : 31 = 0;
  uint32_t is_cancelled : 1 = 0;
};

// The request IDs of the log. With a `window`, it keeps the first `window` IDs and between one and
// two windows of the last.
class IdTable {
 public:
  explicit IdTable(uint64_t window) : window_(window) {}

  // Returns the newest record of `id`, or null.
  const IdRecord* find_record(Hash128 id) const;
  void prefetch_record(Hash128 id) const;
  // Returns true if the insertion discarded a window of records.
  bool insert_record(Hash128 id, const IdRecord& record);
  // False if the record of the entry at `position` has been discarded.
  bool covers_position(Position position) const;
  bool has_discarded_records() const { return last_discarded_.value > 0; }

 private:
  struct Generation {
    HashMap<IdRecord> records;
    Position last_position;
  };

  uint64_t window_;
  Generation current_;
  Generation previous_;
  Generation first_;
  Position last_discarded_;
};

}  // namespace cidrel::check
