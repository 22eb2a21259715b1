#include "state/stream_table.h"

#include <utility>

namespace cidrel {

bool StreamRecord::admits_segment(const StreamSegment& segment, SegmentGap gap,
                                  Position known_position) const {
  if (segment.generation < generation) return false;
  // An incomplete record may lack a later generation.
  return !segment.is_dependent ||
         (segment.first_sequence <= next_sequence + gap && is_complete_for(known_position));
}

StreamTable::StreamTable(const std::vector<StreamRecord>& records)
    : record_indexes_(kSlotCount), records_(1) {
  for (const StreamRecord& record : records)
    get_or_add_slot(record.stream_id % kSlotCount) = record;
}

StreamRecord& StreamTable::get_or_add_slot(size_t slot_index) {
  uint32_t& record_index = record_indexes_[slot_index];
  if (record_index != 0) return records_[record_index];
  record_index = static_cast<uint32_t>(records_.size());
  return records_.emplace_back();
}

StreamRecord StreamTable::get_record(uint64_t stream_id) const {
  const StreamRecord& record = records_[record_indexes_[stream_id % kSlotCount]];
  if (record.stream_id == stream_id) return record;
  return {.stream_id = stream_id, .complete_position = record.end_position};
}

void StreamTable::put_record(LogIndex index, const StreamRecord& record) {
  const size_t slot_index = record.stream_id % kSlotCount;
  undo_log_.push_back({index, slot_index, std::exchange(get_or_add_slot(slot_index), record)});
}

void StreamTable::commit(LogIndex index) {
  while (!undo_log_.empty() && undo_log_.front().index <= index) undo_log_.pop_front();
}

void StreamTable::roll_back(LogIndex index) {
  for (; !undo_log_.empty() && undo_log_.back().index > index; undo_log_.pop_back()) {
    get_or_add_slot(undo_log_.back().slot_index) = undo_log_.back().old_record;
  }
}

std::vector<StreamRecord> StreamTable::list_committed_records() const {
  std::vector<StreamRecord> committed = records_;
  for (size_t count = undo_log_.size(); count > 0; --count) {
    committed[record_indexes_[undo_log_[count - 1].slot_index]] = undo_log_[count - 1].old_record;
  }
  // The order of `records_` differs between replicas, and has no meaning.
  std::erase_if(committed,
                [](const StreamRecord& record) { return record.end_position == Position{}; });
  return committed;
}

}  // namespace cidrel
