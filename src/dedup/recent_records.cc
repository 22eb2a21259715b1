#include "dedup/recent_records.h"

#include <algorithm>

#include "base/coverage.h"

namespace cidrel {

namespace {

// Without a spare table, the owner's thread allocates one of this fraction of the size.
constexpr uint32_t kInterimTableDivisor = 16;

// A write adds a record for itself, and one for each request ID that it unpins.
uint64_t get_max_resident_record_count(const DedupOptions& options) {
  return 2 * uint64_t{options.resident_position_count};
}

using OwnedRecords = std::vector<std::pair<DedupKey, OwnedDedupRecord>>;

// Stops once `records` has more than `max_count`.
Status read_records_after(const std::shared_ptr<const Run>& run, Position position,
                          uint64_t max_count, OwnedRecords& records) {
  // A repair replaces the file, and the run may still have the damaged one open.
  CIDREL_RETURN_IF_ERROR(run->reopen());
  for (RecordCursor cursor(run, kChunkBytes);;) {
    CIDREL_ASSIGN_OR_RETURN(const bool has_record, cursor.advance());
    if (!has_record || records.size() > max_count) return {};
    if (const auto& [key, record] = cursor.get_entry(); record.position > position)
      records.emplace_back(key, copy_record(record));
  }
}

}  // namespace

ResidentRecords read_resident_records(const DedupOptions& options,
                                      const std::vector<std::shared_ptr<const Run>>& runs) {
  Position last_position;
  for (const auto& run : runs)
    last_position = std::max(last_position, run->get_summary().last_position);
  const Position position =
      last_position - std::min<uint64_t>(last_position.value, options.resident_position_count);
  const uint64_t max_count = get_max_resident_record_count(options);
  OwnedRecords records;
  for (const auto& run : runs) {
    if (run->get_summary().last_position <= position) continue;
    if (const Status status = read_records_after(run, position, max_count, records); !status)
      return {.failure = ReadFailure{run->get_file(), status.get_error()}};
    if (records.size() > max_count) return {.gap_position = last_position};
  }
  std::ranges::stable_sort(records, {}, [](const auto& entry) { return entry.second.position; });
  ResidentRecords result;
  for (const auto& [key, record] : records) {
    const size_t payload_bytes = RecentTable::count_payload_bytes(record.get_view());
    if (result.tables.empty() || !result.tables.back()->has_capacity(payload_bytes)) {
      result.tables.push_back(std::make_shared<RecentTable>(
          std::min<size_t>(records.size(), options.table_record_count),
          options.collision_prefix_bits, payload_bytes));
    }
    result.tables.back()->insert(key, record.get_view());
  }
  return result;
}

RecentRecords::RecentRecords(BackgroundContext& context) : context_(context) { add_table(0); }

void RecentRecords::add_table(size_t payload_bytes) {
  if (spare_table_ != nullptr && spare_table_->has_capacity(payload_bytes)) {
    tables_.push_back({std::move(spare_table_)});
  } else {
    const uint32_t record_count = context_.get_options().table_record_count / kInterimTableDivisor;
    tables_.push_back({std::make_shared<RecentTable>(
        std::max(record_count, 1U), context_.get_options().collision_prefix_bits, payload_bytes)});
  }
  prepare_spare_table();
}

void RecentRecords::prepare_spare_table() {
  if (spare_table_ != nullptr || std::exchange(is_preparing_spare_table_, true)) return;
  const auto store_table = [this](std::shared_ptr<RecentTable> table) {
    spare_table_ = std::move(table);
    is_preparing_spare_table_ = false;
  };
  context_.submit(
      context_.get_memory_runner(),
      [&options = context_.get_options()] {
        return std::make_shared<RecentTable>(options.table_record_count,
                                             options.collision_prefix_bits);
      },
      store_table, store_table);
}

void RecentRecords::roll_back(Position position) {
  while (true) {
    RecentTable& table = *tables_.back().records;
    while (!table.is_empty() && table.get_last_position() > position) table.remove_last();
    if (!table.is_empty() || tables_.size() == 1) return;
    CIDREL_PROBE("dedup.rollback_across_tables");
    if (spare_table_ == nullptr && !is_preparing_spare_table_) {
      spare_table_ = std::move(tables_.back().records);
    } else {
      context_.destroy_in_background(std::move(tables_.back().records));
    }
    tables_.pop_back();
  }
}

std::vector<RecentRange> RecentRecords::take_unsealed_ranges(Position position) {
  std::vector<RecentRange> ranges;
  for (Table& table : tables_) {
    if (table.records->is_empty()) continue;
    const uint32_t end_offset = table.records->find_offset_after(position);
    if (end_offset > table.sealed_offset) {
      ranges.push_back({table.records, std::exchange(table.sealed_offset, end_offset), end_offset});
    }
    if (table.records->get_last_position() > position) break;
  }
  return ranges;
}

std::optional<Position> RecentRecords::find_first_unsealed_position() const {
  for (const Table& table : tables_) {
    if (table.sealed_offset < table.records->get_end_offset())
      return table.records->load_record(table.sealed_offset).second.position;
  }
  return std::nullopt;
}

bool RecentRecords::can_release_through(Position position) const {
  const RecentTable& oldest = *tables_.front().records;
  return tables_.size() > 1 && (oldest.is_empty() || oldest.get_last_position() <= position);
}

void RecentRecords::free_released_tables() {
  if (released_tables_.empty()) return;
  const DedupOptions& options = context_.get_options();
  const auto is_resident = [&](Position position) {
    return position + options.resident_position_count >
           released_tables_.back()->get_last_position();
  };
  if (!is_resident(gap_position_)) gap_position_ = {};
  uint64_t record_count = 0;
  for (const auto& table : released_tables_) record_count += table->get_record_count();
  while (released_tables_.size() > options.cached_table_count) {
    const RecentTable& oldest = *released_tables_.front();
    record_count -= oldest.get_record_count();
    if (is_resident(oldest.get_last_position())) {
      if (record_count < get_max_resident_record_count(options)) return;
      gap_position_ = oldest.get_last_position();
    }
    context_.destroy_in_background(std::move(released_tables_.front()));
    released_tables_.erase(released_tables_.begin());
  }
}

void RecentRecords::release_through(Position position) {
  while (can_release_through(position)) {
    if (!tables_.front().records->is_empty())
      released_tables_.push_back(std::move(tables_.front().records));
    tables_.erase(tables_.begin());
    free_released_tables();
  }
}

std::optional<RunMatches> RecentRecords::search_released(const DedupKey& key,
                                                         const IdPeriods& periods) const {
  Position collision_position;
  for (auto table = released_tables_.rbegin(); table != released_tables_.rend(); ++table) {
    collision_position = std::max(collision_position, (*table)->find_collision(key, periods));
    if (const std::optional<DedupRecord> record = (*table)->find(key)) {
      CIDREL_PROBE("dedup.found_in_released_table");
      return RunMatches{copy_record(*record), collision_position};
    }
  }
  return std::nullopt;
}

void RecentRecords::clear() {
  gap_position_ = {};
  if (!released_tables_.empty())
    context_.destroy_in_background(std::exchange(released_tables_, {}));
  if (tables_.size() == 1 && tables_.front().records->is_empty()) return;
  context_.destroy_in_background(std::exchange(tables_, {}));
  add_table(0);
}

uint64_t RecentRecords::get_memory_bytes() const {
  uint64_t byte_count = spare_table_ == nullptr ? 0 : spare_table_->get_memory_bytes();
  for (const Table& table : tables_) byte_count += table.records->get_memory_bytes();
  for (const auto& table : released_tables_) byte_count += table->get_memory_bytes();
  return byte_count;
}

}  // namespace cidrel
