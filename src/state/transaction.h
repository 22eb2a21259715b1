#pragma once

#include <memory>
#include <optional>

#include "dedup/dedup_index.h"
#include "state/closed_pins.h"
#include "state/prepared_batch.h"
#include "state/request_record.h"
#include "state/state_table.h"

namespace cidrel {

// The reads and mutations of one log entry, on the state table and the deduplication index. It
// records the table's mutations and their inverses.
class Transaction final : public StateWriter {
 public:
  // The table may be replaced between batches.
  Transaction(const KeyHasher& hasher, const std::unique_ptr<StateTable>& table, DedupIndex& index)
      : hasher_(hasher), table_(table), index_(index) {}

  // Clears both logs. `collision_threshold` is that of the entry's DeferralRule.
  void begin_entry(Position collision_threshold);
  // The batch sees the request IDs after `threshold`, which is at most the collision threshold. The
  // index of every replica has those after `floor`. It also sees pinned IDs, unless `is_legacy`
  // and `threshold` is 0.
  void begin_batch(Position threshold, Position floor, bool may_expire_ids, bool is_legacy);
  // For the current batch. See IdPeriods::stores_time_at().
  void set_stores_id_times(bool stores_id_times) { stores_id_times_ = stores_id_times; }
  // For the current batch. See DedupWindow::get_kept_records().
  void set_kept_records(std::span<const UnpinnedRecord> records) { kept_records_ = records; }
  ByteView get_redo_log() const { return redo_log_.get_view(); }
  ByteView get_undo_log() const { return undo_log_.get_view(); }
  // The bytes of the large values that the entry's writes have changed, old and new.
  // It depends on the states between the writes alone.
  uint64_t get_mutated_bytes() const { return mutated_bytes_; }
  // Frees both logs if they are large.
  void finish_entry();
  ClosedPins& get_closed_pins() { return closed_pins_; }
  const ClosedPins& get_closed_pins() const { return closed_pins_; }

  // `position` is the one that the command gets if it is a new write.
  void begin_command(const PreparedBatch& batch, const PreparedCommand& command,
                     Position position) {
    batch_ = &batch;
    command_ = &command;
    position_ = position;
    superseded_position_ = {};
    may_collide_ = true;
    has_pinned_value_ = false;
    command_redo_offset_ = redo_log_.get_size();
    command_undo_offset_ = undo_log_.get_size();
  }
  // Undoes what the state machine has done since begin_command().
  void undo_command();
  // `key` was passed to DedupIndex::prepare_lookups(). The result is valid until the next mutation.
  std::optional<RequestRecord> find_request(const DedupKey& key);
  // Follows the command's find_request(), with the same `key`.
  Collision find_collision(const DedupKey& key) const {
    return may_collide_ ? index_.find_collision(key, collision_threshold_) : Collision::kNone;
  }
  // Whether the command's find_request() has returned a record that every replica has in memory.
  bool has_found_resident_record() const { return has_found_resident_record_; }
  // Of the command's find_request(). See RequestRecord.
  Position get_superseded_position() const { return superseded_position_; }
  // Whether the batch would see an earlier record of the ID, had `record` not replaced it.
  bool hides_visible_record(const RequestRecord& record) const {
    return record.superseded_position > threshold_;
  }
  // Sets `record.superseded_position` from the command's find_request().
  void finish_write(const DedupKey& key, RequestRecord& record);

  // Sets `key` to `value`, or erases it.
  void apply_mutation(const TableKey& key, const std::optional<ByteView>& value);

  std::optional<ByteView> find(ByteView key) override;
  std::optional<ByteView> find_pinned(ByteView request_id) override;
  std::optional<ByteView> find_base_pinned(ByteView request_id) override;
  bool is_legacy_command() const override { return is_legacy_; }
  void put(ByteView key, ByteView value) override;
  void erase(ByteView key) override;
  void pin(ByteView value) override;
  void pin_base(ByteView value) override;
  void update_pinned(ByteView request_id, ByteView value) override;
  void unpin(ByteView request_id) override;
  Position get_pin_position(ByteView request_id) override;
  std::optional<ByteView> find_auxiliary(ByteView key) override;
  std::optional<ByteView> find_ordered(const OrderedKey& key) override;
  std::vector<ByteView> list_ordered(uint64_t max_rank, size_t max_count) override;
  void set_auxiliary(ByteView key, std::optional<ByteView> value) override;
  void set_ordered(const OrderedKey& key, std::optional<ByteView> value) override;
  Position get_position() const override { return position_; }

 private:
  bool is_read_pending(const DedupKey& key) const;
  void insert_record(const DedupKey& key, IdTime id_time, const RequestRecord& request);
  TableKey make_key(ByteView key, KeySpace space);
  std::optional<ByteView> find_value(ByteView key, KeySpace space);
  void set_value(ByteView key, KeySpace space, const std::optional<ByteView>& value);
  DedupKey hash_request_id(ByteView request_id) const;

  const KeyHasher& hasher_;
  const std::unique_ptr<StateTable>& table_;
  DedupIndex& index_;

  Position collision_threshold_;
  Position threshold_;
  Position floor_;
  bool may_expire_ids_ = false;
  bool is_legacy_ = false;
  bool stores_id_times_ = false;
  AppendBuffer redo_log_;
  AppendBuffer undo_log_;
  size_t compaction_bytes_ = 0;  // The logs are compacted when they exceed it together.
  uint64_t mutated_bytes_ = 0;
  ClosedPins closed_pins_;
  std::span<const UnpinnedRecord> kept_records_;

  const PreparedBatch* batch_ = nullptr;
  const PreparedCommand* command_ = nullptr;
  Position position_;
  Position superseded_position_;
  bool may_collide_ = true;
  bool has_found_resident_record_ = false;
  size_t command_redo_offset_ = 0;  // Where the command's mutations begin.
  size_t command_undo_offset_ = 0;
  bool has_pinned_value_ = false;
  bool has_extension_pin_ = false;
  AppendBuffer pinned_value_;
  AppendBuffer scratch_;
  // The last key that had no hint. A command usually reads such a key and then writes it.
  AppendBuffer unhinted_key_;
  KeyHash unhinted_key_hash_ = hasher_.hash_table_key({});
};

}  // namespace cidrel
