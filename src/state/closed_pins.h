#pragma once

#include <vector>

#include "base/codec.h"
#include "base/types.h"
#include "state/request_record.h"

namespace cidrel {

// The record that the index would have got when `key` was unpinned, had there been a window.
struct UnpinnedRecord {
  DedupKey key;
  Position pin_position;
  Position close_position;
  uint64_t fingerprint = 0;
  Bytes reply;  // As in the index.
  CIDREL_FIELDS(key, pin_position, close_position, fingerprint, reply)

  uint64_t get_pin_duration() const { return close_position - pin_position; }
};

// Summarizes the request IDs that were unpinned before the first deduplication window. The index
// has them only at their own positions, although their window starts where they were unpinned.
//
// It has the records of those that were pinned longest. It may overstate the others, and replicas
// may differ.
class ClosedPins {
 public:
  static constexpr size_t kMaxRecordCount = 64;

  // Keeps the record of the unpinned `request`, or passes it or a displaced one to add_pin().
  void add_request(const DedupKey& key, const RequestRecord& request, Position close_position);
  // Removes the records of the requests that were unpinned after `position`.
  void roll_back(Position position);
  const std::vector<UnpinnedRecord>& get_records() const { return records_; }
  // The write at `close_position` has unpinned the request at `pin_position`.
  void add_pin(Position pin_position, Position close_position);
  // Returns the highest floor through `position` that drops no ID that was unpinned after
  // `position`, except those of get_records().
  Position limit_floor(Position position) const;

 private:
  struct Step {
    Position pin_position;
    Position close_position;
    CIDREL_FIELDS(pin_position, close_position)
  };

  std::vector<Step> steps_;              // Both fields ascend.
  std::vector<UnpinnedRecord> records_;  // By descending duration.

 public:
  CIDREL_FIELDS(steps_, records_)
};

}  // namespace cidrel
