#pragma once

#include <memory>
#include <optional>
#include <span>

#include "dedup/dedup_index.h"
#include "state/prepared_batch.h"
#include "state/state_table.h"

namespace cidrel {

// What is remembered of a committed or speculative write.
struct RequestRecord {
  Position position;
  uint64_t fingerprint = 0;  // 0 for a cancelled ID.
  ByteView elements;         // The encoded reply, after its position.
  // If the write reused an expired ID: where the window of the ID's previous record started. It is
  // 0 if no batch could see that record any more.
  Position superseded_position;
};

// The reads and mutations of one batch, on the state table and the deduplication index. It records
// the table's mutations and their inverses.
class Transaction final : public StateWriter {
 public:
  // The table may be replaced between batches.
  Transaction(const KeyHasher& hasher, const std::unique_ptr<StateTable>& table, DedupIndex& index)
      : hasher_(hasher), table_(table), index_(index) {}

  // Clears both logs. The batch sees the request IDs after `threshold`. The index of every
  // replica has those after `floor`.
  void begin_batch(Position threshold, Position floor, bool may_expire_ids);
  ByteView get_redo_log() const { return redo_log_; }
  ByteView get_undo_log() const { return undo_log_; }

  // Each prefetches for one burst from the start of its argument, and returns the burst's size.
  size_t prefetch_hints(std::span<const KeyHint> hints) const;
  size_t prefetch_pins(std::span<const DedupKey> keys) const;

  // `position` is the one that the command gets if it is a new write.
  void begin_command(std::span<const KeyHint> hints, Position position);
  // `key` was passed to DedupIndex::prepare_lookups(). The result is valid until the next mutation.
  std::optional<RequestRecord> find_request(const DedupKey& key);
  // Whether the batch would see an earlier record of the ID, had `record` not replaced it.
  bool hides_visible_record(const RequestRecord& record) const {
    return record.superseded_position > threshold_;
  }
  // Sets `record.superseded_position` from the command's find_request().
  void finish_write(const DedupKey& key, RequestRecord record);

  // Sets `key` to `value`, or erases it.
  void apply_mutation(const TableKey& key, std::optional<ByteView> value);

  std::optional<ByteView> find(ByteView key) override;
  std::optional<ByteView> find_pinned(ByteView request_id) override;
  void put(ByteView key, ByteView value) override;
  void erase(ByteView key) override;
  void pin(ByteView value) override;
  void unpin(ByteView request_id) override;

 private:
  const KeyHint* find_hint(KeySpace space, ByteView source) const;
  TableKey make_key(ByteView key) const;
  DedupKey hash_request_id(ByteView request_id) const;
  void insert_request(const DedupKey& key, const RequestRecord& record);

  const KeyHasher& hasher_;
  const std::unique_ptr<StateTable>& table_;
  DedupIndex& index_;

  Position threshold_;
  Position floor_;
  bool may_expire_ids_ = false;
  Bytes redo_log_;
  Bytes undo_log_;

  std::span<const KeyHint> hints_;
  Position position_;
  Position superseded_position_;
  bool has_pinned_value_ = false;
  Bytes pinned_value_;
  Bytes scratch_;
};

}  // namespace cidrel
