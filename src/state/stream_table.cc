#include "state/stream_table.h"

namespace cidrel {

bool StreamRecord::admits_segment(const StreamSegment& segment, Position known_position) const {
  if (segment.generation < generation) return false;
  // An incomplete record may lack a later generation.
  return !segment.is_dependent ||
         (segment.first_sequence <= next_sequence && is_complete_for(known_position));
}

StreamTable::StreamTable(const std::vector<StreamRecord>& records) : slots_(kSlotCount) {
  for (const StreamRecord& record : records) slots_[record.stream_id % kSlotCount] = record;
}

StreamRecord StreamTable::get_record(uint64_t stream_id) const {
  const StreamRecord& record = slots_[stream_id % kSlotCount];
  if (record.stream_id == stream_id) return record;
  return {.stream_id = stream_id, .complete_position = record.end_position};
}

void StreamTable::put_record(LogIndex index, const StreamRecord& record) {
  const size_t slot_index = record.stream_id % kSlotCount;
  undo_log_.push_back({index, slot_index, slots_[slot_index]});
  slots_[slot_index] = record;
}

void StreamTable::commit(LogIndex index) {
  while (!undo_log_.empty() && undo_log_.front().index <= index) undo_log_.pop_front();
}

void StreamTable::roll_back(LogIndex index) {
  for (; !undo_log_.empty() && undo_log_.back().index > index; undo_log_.pop_back()) {
    slots_[undo_log_.back().slot_index] = undo_log_.back().old_record;
  }
}

std::vector<StreamRecord> StreamTable::list_committed_records() const {
  std::vector<StreamRecord> records = slots_;
  for (size_t count = undo_log_.size(); count > 0; --count) {
    records[undo_log_[count - 1].slot_index] = undo_log_[count - 1].old_record;
  }
  std::erase_if(records,
                [](const StreamRecord& record) { return record.end_position == Position{}; });
  return records;
}

}  // namespace cidrel
