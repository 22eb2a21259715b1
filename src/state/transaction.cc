#include "state/transaction.h"

#include <algorithm>
#include <array>

#include "base/coverage.h"
#include "state/id_time.h"
#include "state/mutation_log.h"

namespace cidrel {
namespace {

// Few entries have larger undo and redo logs.
constexpr size_t kMinCompactionBytes = size_t{8} << 20;

// Smaller values count in get_mutated_bytes() only if one write changes kMinLargeWriteBytes of them
// in KeySpace::kApplication. A change of either constant needs a new batch attribute.
constexpr size_t kMinLargeValueBytes = 1024;
constexpr size_t kMinLargeWriteBytes = 16 << 10;

bool has_large_value(ByteView log) {
  while (log.size() >= kMinLargeValueBytes) {
    if (Mutation::take_first(log)->get_record().get_value().size() >= kMinLargeValueBytes)
      return true;
  }
  return false;
}

// Sums the old and new values of the keys whose value a write has changed. Compatible programs
// agree on those, but not on their mutations, and replicas not on a pinned record's encoding.
uint64_t count_changed_bytes(ByteView undo_log, const StateTable& table) {
  std::vector<Mutation> mutations;
  while (const auto mutation = Mutation::take_first(undo_log)) mutations.push_back(*mutation);
  std::ranges::stable_sort(mutations, {}, &Mutation::get_key);
  mutations.erase(std::ranges::unique(mutations, {}, &Mutation::get_key).begin(), mutations.end());
  uint64_t large_value_bytes = 0;
  uint64_t small_value_bytes = 0;
  for (const Mutation mutation : mutations) {
    std::array values{mutation.get_record().get_value(),
                      table.find(mutation.get_key()).value_or(ByteView())};
    for (ByteView& value : values) {
      if (mutation.get_key().space == KeySpace::kPinned && !value.empty())
        value = decode_pinned_record(value).value;
    }
    if (values[0] == values[1]) continue;
    for (const ByteView value : values) {
      if (value.size() >= kMinLargeValueBytes) {
        large_value_bytes += value.size();
      } else if (mutation.get_key().space == KeySpace::kApplication) {
        small_value_bytes += value.size();
      }
    }
  }
  return large_value_bytes + (small_value_bytes >= kMinLargeWriteBytes ? small_value_bytes : 0);
}

void check_value_size(size_t size) {
  if (size > kMaxValueBytes) [[unlikely]]
    throw DeclinedWrite{kSizeLimitStatus};
}

}  // namespace

void Transaction::begin_entry(Position collision_threshold) {
  collision_threshold_ = collision_threshold;
  redo_log_.clear();
  undo_log_.clear();
  command_redo_offset_ = command_undo_offset_ = 0;
  compaction_bytes_ = kMinCompactionBytes;
  mutated_bytes_ = 0;
}

void Transaction::finish_entry() {
  if (compaction_bytes_ == kMinCompactionBytes) return;
  redo_log_ = AppendBuffer();
  undo_log_ = AppendBuffer();
}

void Transaction::begin_batch(Position threshold, Position floor, bool may_expire_ids,
                              bool is_legacy) {
  floor_ = floor;
  threshold_ = threshold;
  may_expire_ids_ = may_expire_ids;
  is_legacy_ = is_legacy;
}

std::optional<RequestRecord> Transaction::find_request(const DedupKey& key) {
  may_collide_ = index_.may_collide(key);
  auto record = may_collide_ ? index_.find(key) : std::nullopt;
  has_found_resident_record_ = record && record->position > threshold_ &&
                               record->position + index_.get_resident_position_count() >= position_;
  for (const UnpinnedRecord& kept :
       std::ranges::equal_range(kept_records_, key, {}, &UnpinnedRecord::key)) {
    if ((!record || record->position < kept.close_position) && !is_read_pending(key))
      record = DedupRecord{kept.close_position, kept.fingerprint, kept.reply};
  }
  if (const VerifiedKey* verified =
          find_verified_key(batch_->verified_keys, command_->begin.requests)) [[unlikely]] {
    // Only some replicas have such a record in memory.
    if (record && record->position <= verified->known_position) record.reset();
    if (verified->superseded_position > floor_)
      superseded_position_ = verified->superseded_position;
  }
  if (record && record->position > threshold_) return decode_index_record(*record);
  if (record && record->position > floor_) superseded_position_ = record->position;
  // Even under a threshold of 0, the index lacks the IDs that an operator has discarded. Earlier
  // releases executed such an ID again.
  if (is_legacy_ && threshold_ == Position{}) return std::nullopt;
  // The index has reserved the outcome of its disk read until the deferred command returns.
  if (is_read_pending(key)) return std::nullopt;
  const auto pinned = table_->find(make_pinned_key(key));
  if (!pinned) return std::nullopt;
  CIDREL_PROBE("state.request_found_by_pin");
  return decode_pinned_record(*pinned).request;
}

bool Transaction::is_read_pending(const DedupKey& key) const {
  return batch_->is_deferrable[command_->begin.requests] != 0 &&
         find_collision(key) == Collision::kPending;
}

void Transaction::insert_record(const DedupKey& key, IdTime id_time, const RequestRecord& request) {
  DedupRecord record = encode_index_record(request, position_, scratch_);
  record.id_time = stores_id_times_ ? id_time : 0;
  index_.insert(key, record);
}

void Transaction::finish_write(const DedupKey& key, RequestRecord& record) {
  record.superseded_position = superseded_position_;
  insert_record(key, batch_->id_times[command_->begin.requests], record);
  if (has_pinned_value_) {
    record.has_extension_pin = has_extension_pin_;
    apply_mutation(make_pinned_key(key),
                   encode_pinned_record(record, pinned_value_.get_view(), scratch_));
  }
  const ByteView undo_log = undo_log_.get_view().substr(command_undo_offset_);
  const ByteView redo_log = redo_log_.get_view().substr(command_redo_offset_);
  // The logs contain each old and new value, so any other write counts 0 bytes.
  if (undo_log.size() + redo_log.size() >= kMinLargeWriteBytes || has_large_value(undo_log) ||
      has_large_value(redo_log)) [[unlikely]] {
    mutated_bytes_ += count_changed_bytes(undo_log, *table_);
  }
}

void Transaction::undo_command() {
  std::vector<Mutation> mutations;
  ByteView undo_log = undo_log_.get_view().substr(command_undo_offset_);
  while (const auto mutation = Mutation::take_first(undo_log)) mutations.push_back(*mutation);
  std::ranges::reverse(mutations);
  table_->apply_all(mutations);
  undo_log_.truncate(command_undo_offset_);
  redo_log_.truncate(command_redo_offset_);
  // The effects of unpin().
  index_.roll_back(position_ - 1);
  closed_pins_.roll_back(position_ - 1);
  has_pinned_value_ = false;
}

void Transaction::apply_mutation(const TableKey& key, const std::optional<ByteView>& value) {
  table_->apply(key, Mutation::append(redo_log_, key, value), &undo_log_);
  if (redo_log_.get_size() + undo_log_.get_size() <= compaction_bytes_) return;
  // Each command of an entry may rewrite the same large value.
  command_redo_offset_ = compact_mutation_log(redo_log_, KeptMutation::kLast, command_redo_offset_);
  command_undo_offset_ =
      compact_mutation_log(undo_log_, KeptMutation::kFirst, command_undo_offset_);
  compaction_bytes_ =
      std::max(kMinCompactionBytes, 2 * (redo_log_.get_size() + undo_log_.get_size()));
}

TableKey Transaction::make_key(ByteView key, KeySpace space) {
  for (size_t index = command_->begin.keys; index < command_->end.keys; ++index) {
    if (is_same_view(batch_->keys[index], key)) {
      return {static_cast<KeyHash>(batch_->key_hashes[index]), space, key};
    }
  }
  if (!are_short_bytes_equal(unhinted_key_.get_view(), key)) {
    unhinted_key_.clear();
    unhinted_key_.append(key);
    unhinted_key_hash_ = hasher_.hash_table_key(key);
  }
  return {unhinted_key_hash_, space, key};
}

DedupKey Transaction::hash_request_id(ByteView request_id) const {
  for (size_t index = command_->begin.pins; index < command_->end.pins; ++index) {
    if (is_same_view(batch_->pin_ids[index], request_id)) return batch_->pin_keys[index];
  }
  return hasher_.hash_request_id(request_id);
}

std::optional<ByteView> Transaction::find_value(ByteView key, KeySpace space) {
  if (key.size() > kMaxKeyBytes) [[unlikely]]
    return std::nullopt;
  return table_->find(make_key(key, space));
}

void Transaction::set_value(ByteView key, KeySpace space, const std::optional<ByteView>& value) {
  if (key.size() > kMaxKeyBytes) [[unlikely]] {
    if (value) throw DeclinedWrite{kSizeLimitStatus};
    return;
  }
  if (value) check_value_size(value->size());
  const TableKey table_key = make_key(key, space);
  // get_mutated_bytes() omits an unchanged value, so it must take little memory in the logs.
  if (value &&
      (value->size() >= kMinLargeValueBytes ||
       redo_log_.get_size() - command_redo_offset_ >= kMinLargeWriteBytes / 2) &&
      table_->find(table_key) == value) [[unlikely]] {
    return;
  }
  apply_mutation(table_key, value);
}

std::optional<ByteView> Transaction::find(ByteView key) {
  return find_value(key, KeySpace::kApplication);
}

std::optional<ByteView> Transaction::find_pinned(ByteView request_id) {
  const DedupKey key = hash_request_id(request_id);
  const auto pinned = table_->find(make_pinned_key(key));
  if (!pinned) return std::nullopt;
  return decode_pinned_record(*pinned).value;
}

std::optional<ByteView> Transaction::find_base_pinned(ByteView request_id) {
  const DedupKey key = hash_request_id(request_id);
  const auto pinned = table_->find(make_pinned_key(key));
  if (!pinned) return std::nullopt;
  const PinnedRecord record = decode_pinned_record(*pinned);
  if (record.request.has_extension_pin) return std::nullopt;
  return record.value;
}

void Transaction::put(ByteView key, ByteView value) {
  set_value(key, KeySpace::kApplication, value);
}

void Transaction::erase(ByteView key) { set_value(key, KeySpace::kApplication, std::nullopt); }

void Transaction::pin(ByteView value) {
  pin_base(value);
  has_extension_pin_ = command_->canonical.starts_with(kExtensionMarker);
}

void Transaction::pin_base(ByteView value) {
  check_value_size(value.size());
  has_pinned_value_ = true;
  has_extension_pin_ = false;
  pinned_value_.clear();
  pinned_value_.append(value);
}

void Transaction::update_pinned(ByteView request_id, ByteView value) {
  check_value_size(value.size());
  const DedupKey key = hash_request_id(request_id);
  const auto pinned = table_->find(make_pinned_key(key));
  if (!pinned) return;
  apply_mutation(make_pinned_key(key),
                 encode_pinned_record(decode_pinned_record(*pinned).request, value, scratch_));
}

void Transaction::unpin(ByteView request_id) {
  const DedupKey key = hash_request_id(request_id);
  const auto pinned = table_->find(make_pinned_key(key));
  if (!pinned) return;
  // The ID stays for a further window. Otherwise the first copy of a batch could find it pinned,
  // and the second copy find nothing and execute.
  const RequestRecord request = decode_pinned_record(*pinned).request;
  if (may_expire_ids_) {
    insert_record(key, parse_id_time(request_id), request);
  } else {
    closed_pins_.add_request(key, request, position_);
  }
  apply_mutation(make_pinned_key(key), std::nullopt);
}

Position Transaction::get_pin_position(ByteView request_id) {
  const DedupKey key = hash_request_id(request_id);
  const auto pinned = table_->find(make_pinned_key(key));
  return pinned ? decode_pinned_record(*pinned).request.position : Position();
}

std::optional<ByteView> Transaction::find_auxiliary(ByteView key) {
  return find_value(key, KeySpace::kAuxiliary);
}

std::optional<ByteView> Transaction::find_ordered(const OrderedKey& key) {
  return find_value(key.get_bytes(), KeySpace::kOrdered);
}

std::vector<ByteView> Transaction::list_ordered(uint64_t max_rank, size_t max_count) {
  return table_->list_ordered(max_rank, max_count);
}

void Transaction::set_auxiliary(ByteView key, std::optional<ByteView> value) {
  set_value(key, KeySpace::kAuxiliary, value);
}

void Transaction::set_ordered(const OrderedKey& key, std::optional<ByteView> value) {
  set_value(key.get_bytes(), KeySpace::kOrdered, value);
}

}  // namespace cidrel
