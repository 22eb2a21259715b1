#include "state/transaction.h"

#include <algorithm>

#include "base/coverage.h"

namespace cidrel {
namespace {

// A record in KeySpace::kPinned: the request's record, which outlives the index's copy, and then
// the state machine's value.
struct PinnedRecord {
  RequestRecord request;
  ByteView value;
};

// Writes `value`, with a low bit that tells whether `superseded_position` follows.
void write_positions(ByteWriter writer, uint64_t value, Position superseded_position) {
  const bool is_reuse = superseded_position != Position{};
  writer.write_varint(value << 1 | uint64_t{is_reuse});
  if (is_reuse) writer.write_varint(superseded_position.value);
}

uint64_t read_positions(ByteReader& reader, Position& superseded_position) {
  const uint64_t tagged_value = reader.read_varint();
  if ((tagged_value & 1) != 0) superseded_position = {reader.read_varint()};
  return tagged_value >> 1;
}

PinnedRecord decode_pinned_record(ByteView encoded) {
  PinnedRecord record;
  ByteReader reader(encoded);
  record.request.position = {read_positions(reader, record.request.superseded_position)};
  reader.read(record.request.fingerprint, record.request.elements);
  record.value = reader.get_remainder();
  return record;
}

}  // namespace

void Transaction::begin_batch(Position threshold, Position floor, bool may_expire_ids) {
  floor_ = floor;
  threshold_ = threshold;
  may_expire_ids_ = may_expire_ids;
  redo_log_.clear();
  undo_log_.clear();
}

size_t Transaction::prefetch_hints(std::span<const KeyHint> hints) const {
  hints = hints.first(std::min(hints.size(), HashBurst::kCapacity));
  HashBurst burst;
  for (const KeyHint& hint : hints) burst.add(hint.hash);
  table_->prefetch_keys(burst);

  burst.clear();
  for (const KeyHint& hint : hints) {
    const auto pinned =
        hint.key_offset ? table_->find(make_pinned_key(hint.request_key)) : std::nullopt;
    if (!pinned) continue;
    const ByteView value = decode_pinned_record(*pinned).value;
    burst.add(
        hasher_.hash_table_key(value.substr(std::min<size_t>(*hint.key_offset, value.size()))));
  }
  table_->prefetch_keys(burst);
  return hints.size();
}

size_t Transaction::prefetch_pins(std::span<const DedupKey> keys) const {
  keys = keys.first(std::min(keys.size(), HashBurst::kCapacity));
  HashBurst burst;
  for (const DedupKey& key : keys) burst.add(make_pinned_key(key).hash);
  table_->prefetch_slots(burst);
  return keys.size();
}

void Transaction::begin_command(std::span<const KeyHint> hints, Position position) {
  hints_ = hints;
  position_ = position;
  superseded_position_ = {};
  has_pinned_value_ = false;
}

std::optional<RequestRecord> Transaction::find_request(const DedupKey& key) {
  const auto record = index_.find(key);
  if (record && record->position > threshold_) {
    ByteReader reader(record->reply);
    Position superseded_position;
    const Position position = record->position - read_positions(reader, superseded_position);
    return RequestRecord{position, record->fingerprint, reader.get_remainder(),
                         superseded_position};
  }
  if (record && record->position > floor_) superseded_position_ = record->position;
  // Under a threshold of 0, the index has every ID.
  if (threshold_ == Position{}) return std::nullopt;
  const auto pinned = table_->find(make_pinned_key(key));
  if (!pinned) return std::nullopt;
  CIDREL_PROBE("state.request_found_by_pin");
  return decode_pinned_record(*pinned).request;
}

// The index's position is where the record's window starts. The stored reply begins with the
// distance from there back to the request's own position, which is 0 unless the ID was pinned.
void Transaction::insert_request(const DedupKey& key, const RequestRecord& record) {
  scratch_.clear();
  write_positions(ByteWriter(scratch_), position_ - record.position, record.superseded_position);
  scratch_.append(record.elements);
  index_.insert(key, {position_, record.fingerprint, scratch_});
}

void Transaction::finish_write(const DedupKey& key, RequestRecord record) {
  record.superseded_position = superseded_position_;
  insert_request(key, record);
  if (!has_pinned_value_) return;
  scratch_.clear();
  ByteWriter writer(scratch_);
  write_positions(writer, record.position.value, record.superseded_position);
  writer.write(record.fingerprint, record.elements);
  writer.write_raw(pinned_value_);
  apply_mutation(make_pinned_key(key), scratch_);
}

void Transaction::apply_mutation(const TableKey& key, std::optional<ByteView> value) {
  table_->apply(Mutation::append(redo_log_, key, value), &undo_log_);
}

const KeyHint* Transaction::find_hint(KeySpace space, ByteView source) const {
  for (const KeyHint& hint : hints_) {
    if (hint.source.data() == source.data() && hint.source.size() == source.size() &&
        hint.space == space) {
      return &hint;
    }
  }
  return nullptr;
}

TableKey Transaction::make_key(ByteView key) const {
  CIDREL_ASSERT(key.size() <= kMaxKeyBytes, "a state machine used a key of {} bytes", key.size());
  const KeyHint* hint = find_hint(KeySpace::kApplication, key);
  return {hint != nullptr ? hint->hash : hasher_.hash_table_key(key), KeySpace::kApplication, key};
}

DedupKey Transaction::hash_request_id(ByteView request_id) const {
  const KeyHint* hint = find_hint(KeySpace::kPinned, request_id);
  return hint != nullptr ? hint->request_key : hasher_.hash_request_id(request_id);
}

std::optional<ByteView> Transaction::find(ByteView key) { return table_->find(make_key(key)); }

std::optional<ByteView> Transaction::find_pinned(ByteView request_id) {
  const DedupKey key = hash_request_id(request_id);
  const auto pinned = table_->find(make_pinned_key(key));
  if (!pinned) return std::nullopt;
  return decode_pinned_record(*pinned).value;
}

void Transaction::put(ByteView key, ByteView value) {
  CIDREL_ASSERT(value.size() <= kMaxValueBytes, "a state machine put {} bytes", value.size());
  apply_mutation(make_key(key), value);
}

void Transaction::erase(ByteView key) { apply_mutation(make_key(key), std::nullopt); }

void Transaction::pin(ByteView value) {
  CIDREL_ASSERT(value.size() <= kMaxValueBytes, "a state machine pinned {} bytes", value.size());
  has_pinned_value_ = true;
  pinned_value_ = value;
}

void Transaction::unpin(ByteView request_id) {
  const DedupKey key = hash_request_id(request_id);
  const auto pinned = table_->find(make_pinned_key(key));
  if (!pinned) return;
  // The ID stays for a further window. Otherwise the first copy of a batch could find it pinned,
  // and the second copy find nothing and execute.
  if (may_expire_ids_) insert_request(key, decode_pinned_record(*pinned).request);
  apply_mutation(make_pinned_key(key), std::nullopt);
}

}  // namespace cidrel
