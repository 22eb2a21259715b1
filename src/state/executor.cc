#include "state/executor.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/coverage.h"
#include "base/logging.h"
#include "base/prefetch.h"

namespace cidrel {
namespace {

// Approximates what an entry takes in the write-ahead log besides its payload.
constexpr uint64_t kEntryChargeBytes = 128;

constexpr TableKey kWindowKey{0, KeySpace::kSystem, "dedup-window"};

}  // namespace

Executor::Executor(const CommandTable& commands, const KeyHasher& hasher, DedupIndex& index)
    : commands_(commands),
      index_(index),
      preparer_(commands, hasher),
      transaction_(hasher, table_, index) {}

std::unique_ptr<StateTable> Executor::reset(std::unique_ptr<StateTable> table,
                                            const StateSummary& summary) {
  table_.swap(table);
  executed_ = committed_ = summary;
  speculative_entries_.clear();
  load_window();
  return table;
}

void Executor::load_window() {
  const auto encoded = table_->find(kWindowKey);
  window_ = encoded ? decode_value<DedupWindow>(*encoded).value() : DedupWindow();
}

void Executor::prefetch(const SharedBytes& payload) {
  if (preparer_.is_cache_full()) return;
  const PreparedBatch& batch = preparer_.prepare(payload);
  if (!batch.is_well_formed) return;
  // The slots of the previous batch have arrived by now. A large batch prefetches as it executes.
  table_->prefetch_records(arrival_burst_);
  arrival_burst_.clear();
  for (const KeyHint& hint : batch.hints | std::views::take(HashBurst::kCapacity / 2)) {
    arrival_burst_.add(hint.hash);
  }
  table_->prefetch_slots(arrival_burst_);
  batch.prefetch_outcome = index_.prefetch(batch.request_keys);
}

BatchOutcome Executor::classify_batch(const PreparedBatch& batch) {
  if (!batch.is_well_formed) {
    if (std::has_single_bit(++malformed_batch_count_)) {
      log_event(LogLevel::kError, "malformed_batch",
                "the batch at index {} is malformed, or has a version or command that this replica "
                "does not know (its batch format is version {}); {} such batches so far",
                executed_.point.index + 1, kBatchFormatVersion, malformed_batch_count_);
    }
    return BatchOutcome::kMalformed;
  }
  if (batch.header.kind != BatchKind::kControl &&
      window_.is_void(batch.header.known_position, executed_.position)) {
    CIDREL_PROBE("state.void_batch");
    ++void_batch_count_;
    return BatchOutcome::kVoid;
  }
  return BatchOutcome::kExecuted;
}

bool Executor::execute(const LogPoint& point, const SharedBytes& payload, Bytes* results,
                       Deduplication deduplication) {
  CIDREL_ASSERT(point.index == executed_.point.index + 1, "index {} does not follow {}",
                point.index, executed_.point.index);
  const PreparedBatch& batch = preparer_.prepare(payload);
  const BatchOutcome outcome = classify_batch(batch);
  if (outcome == BatchOutcome::kExecuted &&
      !index_.prepare_lookups(batch.request_keys, batch.prefetch_outcome)) {
    return false;
  }

  transaction_.begin_batch(window_.get_threshold(batch.header.known_position),
                           executed_.dedup_floor, window_.may_expire_ids());
  write_log_.clear();
  if (results != nullptr) results->push_back(static_cast<char>(outcome));
  if (outcome == BatchOutcome::kExecuted && batch.header.kind == BatchKind::kControl) {
    CIDREL_PROBE("state.retention_changed");
    window_.set_retention(batch.retention, executed_.position);
    transaction_.apply_mutation(kWindowKey, encode_values(window_));
  } else if (outcome == BatchOutcome::kExecuted) {
    execute_commands(batch, deduplication, results);
  }

  executed_.point = point;
  executed_.table_hash = table_->get_hash();
  executed_.log_bytes += payload->size() + kEntryChargeBytes;
  executed_.dedup_floor = window_.get_floor(executed_.position);
  executed_.dedup_window_commands = window_.get_retention().window_commands;

  const ByteView undo_log = transaction_.get_undo_log();
  const ByteView redo_log = transaction_.get_redo_log();
  SpeculativeEntry& entry = speculative_entries_.emplace_back(SpeculativeEntry{
      executed_, payload, batch.header.wall_time_us, static_cast<uint32_t>(undo_log.size()),
      static_cast<uint32_t>(redo_log.size())});
  entry.effects.reserve(undo_log.size() + redo_log.size() + write_log_.size());
  entry.effects.append(undo_log).append(redo_log).append(write_log_);
  preparer_.release(payload);
  return true;
}

void Executor::execute_commands(const PreparedBatch& batch, Deduplication deduplication,
                                Bytes* results) {
  const std::span hints(batch.hints);
  const std::span keys(batch.request_keys);
  size_t prefetched_hint_count = 0;
  // Without a window, no request is looked up among the pinned values.
  size_t prefetched_key_count = window_.may_expire_ids() ? 0 : keys.size();
  size_t key_index = 0;
  for (const PreparedCommand& prepared : batch.commands) {
    if (prefetched_key_count == key_index) {
      prefetched_key_count += transaction_.prefetch_pins(keys.subspan(key_index));
    }
    if (prefetched_hint_count < prepared.hint_end) {
      prefetched_hint_count += transaction_.prefetch_hints(hints.subspan(prefetched_hint_count));
    }
    commands_.decode_command(prepared.canonical, command_);
    transaction_.begin_command(batch.get_hints(prepared), executed_.position + 1);
    reply_.clear();
    if (!command_.spec->has_request_id()) {
      execute_read();
    } else {
      const DedupKey& key = batch.request_keys[key_index++];
      const auto record =
          deduplication == Deduplication::kEnabled ? transaction_.find_request(key) : std::nullopt;
      if (record) {
        answer_from_record(prepared, *record);
      } else if (!command_.spec->is_write()) {
        ReplyWriter(reply_).write_null();
      } else if (batch.header.kind == BatchKind::kLookupOnly) {
        ReplyWriter(reply_).write_error(
            "NOSPACE the replicas are nearly out of disk or memory, and this request ID has not "
            "committed");
      } else {
        execute_write(batch, prepared, key);
      }
    }
    if (results != nullptr) ByteWriter(*results).write(ByteView(reply_));
  }
}

void Executor::execute_read() {
  ++read_count_;
  ReplyWriter reply(reply_);
  if (command_.spec->opcode == kLogTailOpcode) {
    reply.write_position(executed_.position);
    return;
  }
  reply.begin_array(executed_.position);
  commands_.get_state_machine().apply_read(command_, transaction_, reply);
  CIDREL_ASSERT(reply_.size() <= command_.spec->max_reply_bytes, "{} replied with {} bytes",
                command_.spec->name, reply_.size());
}

void Executor::answer_from_record(const PreparedCommand& prepared, const RequestRecord& record) {
  ReplyWriter reply(reply_);
  // For this batch the ID has not expired, but a batch with a later known position has reused it.
  // The true reply is that of the replaced record, which an earlier copy of this batch may have
  // written or answered from. IDCONFLICT, which promises no effect, could be false too.
  if (command_.spec->is_write() && transaction_.hides_visible_record(record)) {
    CIDREL_PROBE("state.ambiguous_record");
    reply.write_error(
        "TIMEOUT the request ID left dedup.retention_commands and was reused while this command "
        "was in flight; the outcome is unknown");
    return;
  }
  if (prepared.fingerprint != record.fingerprint && prepared.fingerprint != 0 &&
      record.fingerprint != 0) {
    ++conflict_count_;
    reply.write_error(
        fmt::format("IDCONFLICT the request ID belongs to a different command, at position {}",
                    record.position));
    return;
  }
  ++(command_.spec->is_write() ? retry_count_ : read_count_);
  reply.begin_array(record.position);
  reply_.append(record.elements);
}

void Executor::execute_write(const PreparedBatch& batch, const PreparedCommand& prepared,
                             const DedupKey& key) {
  ReplyWriter reply(reply_);
  reply.begin_array(++executed_.position);
  const size_t elements_offset = reply_.size();
  if (command_.spec->opcode >= kFirstApplicationOpcode) {
    commands_.get_state_machine().apply_write(command_, transaction_, reply);
  } else {
    reply.add_status(command_.spec->opcode == kRequestCancelOpcode ? kStatusCancelled : kStatusOk);
  }
  CIDREL_ASSERT(reply_.size() <= command_.spec->max_reply_bytes, "{} replied with {} bytes",
                command_.spec->name, reply_.size());
  transaction_.finish_write(
      key, {executed_.position, prepared.fingerprint, ByteView(reply_).substr(elements_offset)});
  executed_.request_hash =
      executed_.request_hash + compute_hash128(reply_, key.low ^ prepared.fingerprint);

  ByteWriter writer(write_log_);
  writer.write_varint(prepared.canonical.data() - batch.payload->data());
  writer.write_varint(prepared.canonical.size());
  writer.write(ByteView(reply_));
}

void Executor::commit(LogIndex index, CommitObserver& observer) {
  CIDREL_ASSERT(index <= executed_.point.index, "commit of {}, executed through {}", index,
                executed_.point.index);
  for (; committed_.point.index < index; speculative_entries_.pop_front()) {
    const SpeculativeEntry& entry = speculative_entries_.front();
    const ByteView effects = entry.effects;
    ByteReader writes(effects.substr(entry.undo_size + entry.redo_size));
    while (committed_.position < entry.summary.position) {
      const uint64_t offset = writes.read_varint();
      const ByteView command = ByteView(*entry.payload).substr(offset, writes.read_varint());
      observer.handle_write(++committed_.position, entry.wall_time_us, command,
                            writes.read_raw(writes.read_varint()));
    }
    committed_ = entry.summary;
    observer.handle_entry(committed_, effects.substr(entry.undo_size, entry.redo_size));
  }
}

std::shared_ptr<void> Executor::roll_back(LogIndex index) {
  CIDREL_ASSERT(index >= committed_.point.index, "rollback to {}, committed through {}", index,
                committed_.point.index);
  if (index >= executed_.point.index) return nullptr;
  CIDREL_PROBE("state.rollback");
  // Entries are undone in groups, so that prefetching spans small batches.
  constexpr size_t kGroupMutations = 1024;
  const size_t kept_count = index - committed_.point.index;
  std::vector<Mutation> mutations;
  for (size_t entry_count = speculative_entries_.size(); entry_count > kept_count;) {
    for (mutations.clear(); entry_count > kept_count && mutations.size() < kGroupMutations;) {
      const SpeculativeEntry& entry = speculative_entries_[--entry_count];
      if (constexpr size_t kDistance = 8; entry_count >= kDistance) {
        prefetch_line(speculative_entries_[entry_count - kDistance].effects.data());
      }
      ByteView undo_log(entry.effects.data(), entry.undo_size);
      const auto entry_begin = static_cast<ptrdiff_t>(mutations.size());
      while (const auto mutation = Mutation::take_first(undo_log)) mutations.push_back(*mutation);
      std::reverse(mutations.begin() + entry_begin, mutations.end());
    }
    table_->apply_all(mutations);
  }
  std::shared_ptr<std::deque<SpeculativeEntry>> old_entries;
  if (speculative_entries_.size() > 2 * kept_count) {
    old_entries = std::make_shared<std::deque<SpeculativeEntry>>();
    old_entries->swap(speculative_entries_);
    std::copy_n(std::move_iterator(old_entries->begin()), kept_count,
                std::back_inserter(speculative_entries_));
  }
  speculative_entries_.resize(kept_count);
  const StateSummary& summary = kept_count == 0 ? committed_ : speculative_entries_.back().summary;
  CIDREL_ASSERT(table_->get_hash() == summary.table_hash, "rollback to {} left another state",
                index);
  rolled_back_write_count_ += executed_.position - summary.position;
  executed_ = summary;
  index_.roll_back(executed_.position);
  load_window();
  return old_entries;
}

std::optional<Bytes> Executor::propose_retention(const DedupRetention& retention) const {
  const DedupRetention& current = window_.get_retention();
  if (current == retention || (current.window_commands == 0 && retention.window_commands == 0)) {
    return std::nullopt;
  }
  return encode_values(BatchHeader{.kind = BatchKind::kControl}, retention);
}

void Executor::report_metrics(MetricSink& sink) const {
  sink.add_counter({"state_reads_total", "Reads executed."}, read_count_);
  sink.add_counter({"state_retries_total", "Writes answered with their original reply."},
                   retry_count_);
  sink.add_counter({"state_id_conflicts_total", "Writes refused with IDCONFLICT."},
                   conflict_count_);
  sink.add_counter({"state_void_batches_total", "Batches too old for the deduplication window."},
                   void_batch_count_);
  sink.add_counter({"state_malformed_batches_total", "Batches that this version cannot read."},
                   malformed_batch_count_);
  sink.add_counter({"state_rolled_back_writes_total", "Speculative writes that were undone."},
                   rolled_back_write_count_);
  sink.add_gauge({"state_speculative_writes", "Writes executed but not yet committed."},
                 static_cast<double>(executed_.position - committed_.position));
  sink.add_gauge({"state_records", "Records in the state table: accounts and open holds."},
                 static_cast<double>(table_->get_record_count()));
  sink.add_gauge({"state_memory_bytes", "Memory of the state table."},
                 static_cast<double>(table_->get_arena().get_footprint_bytes()));
}

}  // namespace cidrel
