#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "dedup/background_context.h"
#include "dedup/recent_table.h"

namespace cidrel {

// Committed records in memory, which any thread may read.
struct RecentRange {
  std::shared_ptr<const RecentTable> table;
  uint32_t begin_offset = 0;
  uint32_t end_offset = 0;
};

struct ResidentRecords {
  std::vector<std::shared_ptr<RecentTable>> tables;  // Oldest first.
  Position gap_position;                             // See RecentRecords::gap_position_.
  std::optional<ReadFailure> failure;
};

// Reads the records of the newest `resident_position_count` positions of `runs`, or none if they
// are too many. Blocks.
ResidentRecords read_resident_records(const DedupOptions& options,
                                      const std::vector<std::shared_ptr<const Run>>& runs);

// The records that no searchable run holds yet, in a sequence of tables. The next table is
// allocated, and old ones are freed, in the background.
class RecentRecords {
 public:
  explicit RecentRecords(BackgroundContext& context);

  void prefetch(std::span<const DedupKey> keys) const {
    for (const Table& table : tables_) {
      for (const DedupKey& key : keys) table.records->prefetch(key);
    }
    for (const DedupKey& key : keys) tables_.back().records->prefetch_for_insert(key);
  }
  bool may_collide(const DedupKey& key) const {
    bool is_possible = false;
    for (const Table& table : tables_) is_possible |= table.records->may_collide(key);
    return is_possible;
  }
  std::optional<DedupRecord> find(const DedupKey& key) const {
    for (auto table = tables_.rbegin(); table != tables_.rend(); ++table) {
      if (std::optional<DedupRecord> record = table->records->find(key)) return record;
    }
    return std::nullopt;
  }
  bool has_collision(const DedupKey& key, Position threshold, const IdPeriods& periods) const {
    return std::ranges::any_of(tables_, [&](const Table& table) {
      return table.records->find_collision(key, periods) > threshold;
    });
  }
  // Searches the last released tables. If they have `key`, a search of the runs has this outcome.
  std::optional<RunMatches> search_released(const DedupKey& key, const IdPeriods& periods) const;
  void insert(const DedupKey& key, const DedupRecord& record) {
    const size_t payload_bytes = RecentTable::count_payload_bytes(record);
    if (!tables_.back().records->has_capacity(payload_bytes)) [[unlikely]] {
      add_table(payload_bytes);
    }
    tables_.back().records->insert(key, record);
  }
  void roll_back(Position position);

  // Returns the records through `position` that no earlier call returned, oldest first.
  std::vector<RecentRange> take_unsealed_ranges(Position position);
  std::optional<Position> find_first_unsealed_position() const;
  // Releases the full tables that have no record after `position`.
  void release_through(Position position);
  bool can_release_through(Position position) const;
  void clear();
  // Follows clear(). The tables count as released.
  void set_resident_records(ResidentRecords records) {
    released_tables_ = std::move(records.tables);
    gap_position_ = records.gap_position;
  }
  // Whether a run that ends at `last_position` may have a record of the newest
  // `resident_position_count` positions that no table has.
  bool may_lack_resident_record(Position last_position) const {
    return gap_position_ != Position() &&
           last_position + context_.get_options().resident_position_count > gap_position_;
  }
  uint64_t get_memory_bytes() const;

 private:
  struct Table {
    std::shared_ptr<RecentTable> records;
    uint32_t sealed_offset = 0;
  };

  void add_table(size_t payload_bytes);
  void prepare_spare_table();
  void free_released_tables();

  BackgroundContext& context_;
  std::vector<Table> tables_;                                  // Oldest first. Never empty.
  std::vector<std::shared_ptr<RecentTable>> released_tables_;  // Oldest first.
  // Resident records through this position were dropped to bound the memory. 0 if none is missing.
  Position gap_position_;
  std::shared_ptr<RecentTable> spare_table_;
  bool is_preparing_spare_table_ = false;
};

}  // namespace cidrel
