#pragma once

#include <deque>
#include <vector>

#include "base/prefetch.h"
#include "state/batch.h"

namespace cidrel {

// The progress of one stream (see StreamSegment).
struct StreamRecord {
  uint64_t stream_id = 0;
  uint32_t generation = 0;
  uint64_t next_sequence = 0;  // Follows the last command that was executed and is settled.
  // The record reflects every segment of the stream that was executed at this tail or later.
  Position complete_position;
  Position end_position;  // Follows the tail after the last segment. 0 in an unused slot.
  CIDREL_FIELDS(stream_id, generation, next_sequence, complete_position, end_position)

  // No command is executed before the tail has reached its batch's `known_position`.
  bool is_complete_for(Position known_position) const {
    return known_position >= complete_position;
  }
  bool admits_segment(const StreamSegment& segment, SegmentGap gap, Position known_position) const;
};

// The records of the recent streams. It is replicated state, which a manifest holds whole: the
// history lacks it, and reads change it, so it is in neither the state table nor the state hash.
//
// A stream's ID selects one of a fixed number of slots, so nothing needs to expire. A stream
// displaces any other in its slot, whose next dependent segment is then skipped.
class StreamTable {
 public:
  static constexpr size_t kSlotCount = 65536;  // Part of the batch format.

  explicit StreamTable(const std::vector<StreamRecord>& records = {});

  // A lookup misses the cache twice. The second function reads what the first loads.
  void prefetch_slot(uint64_t stream_id) const {
    prefetch_line(&record_indexes_[stream_id % kSlotCount]);
  }
  void prefetch_record(uint64_t stream_id) const {
    const StreamRecord& record = records_[record_indexes_[stream_id % kSlotCount]];
    prefetch_line(&record.stream_id);
    prefetch_line(&record.end_position);
  }
  StreamRecord get_record(uint64_t stream_id) const;
  // `index` is that of the log entry being executed.
  void put_record(LogIndex index, const StreamRecord& record);

  void commit(LogIndex index);
  void roll_back(LogIndex index);
  std::vector<StreamRecord> list_committed_records() const;

 private:
  struct UndoEntry {
    LogIndex index;
    size_t slot_index;
    StreamRecord old_record;
  };

  StreamRecord& get_or_add_slot(size_t slot_index);

  // For each slot, its index in `records_`. All unused slots share the first record.
  std::vector<uint32_t> record_indexes_;
  std::vector<StreamRecord> records_;
  std::deque<UndoEntry> undo_log_;
};

}  // namespace cidrel
