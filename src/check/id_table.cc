#include "check/id_table.h"

namespace cidrel::check {

const IdRecord* IdTable::find_record(Hash128 id) const {
  for (const Generation* generation : {&current_, &previous_, &first_}) {
    const auto record = generation->records.find(id);
    if (record != generation->records.end()) return &record->second;
  }
  return nullptr;
}

void IdTable::prefetch_record(Hash128 id) const {
  for (const Generation* generation : {&current_, &previous_, &first_}) {
    generation->records.prefetch(id);
  }
}

bool IdTable::insert_record(Hash128 id, const IdRecord& record) {
  current_.records[id] = record;
  current_.last_position = record.position;
  if (current_.records.size() != window_) return false;
  std::swap(current_, first_.records.empty() ? first_ : previous_);
  if (current_.records.empty()) return false;
  last_discarded_ = current_.last_position;
  // Unlike clear(), this keeps the memory.
  current_.records.erase(current_.records.begin(), current_.records.end());
  return true;
}

bool IdTable::covers_position(Position position) const {
  return position <= first_.last_position || position > last_discarded_;
}

}  // namespace cidrel::check
