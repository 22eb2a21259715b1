#include "state/executor.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/coverage.h"
#include "base/logging.h"
#include "base/prefetch.h"
#include "protocol/types/batch_group.h"
#include "state/logged_write.h"

namespace cidrel {
namespace {

// Approximates what an entry takes in the write-ahead log besides its payload.
constexpr uint64_t kEntryChargeBytes = 128;

// An entry has usually left the cache by the time it commits.
constexpr size_t kPrefetchBytes = 2048;
constexpr size_t kTypicalCommandBytes = 256;

// The results of an entry are copied from the execution thread's heap to the ordering thread's.
constexpr uint64_t kResultCopyCount = 2;

// An entry defers its further writes beyond this. A change needs a new batch attribute.
constexpr uint64_t kMaxEntryMutationBytes = uint64_t{8} << 20;

// Writes count as refused until this many that free memory have followed the last refusal.
constexpr uint64_t kMaxRefusalAgeCommands = 1'000'000;

constexpr std::string_view kNoSpaceError =
    "NOSPACE the replicas are nearly out of disk or memory; an earlier attempt may still "
    "take effect, so retry with the same request ID after a delay";
constexpr std::string_view kReusedIdError =
    "TIMEOUT the request ID left dedup.retention_commands and was reused while this command "
    "was in flight; the outcome is unknown";
constexpr std::string_view kLateCancelError =
    "TIMEOUT the command was delayed beyond half of dedup.max_batch_age_commands; the outcome is "
    "unknown, so retry with the same request ID";
static_assert(sizeof(ReplyShape) + std::max({kNoSpaceError.size(), kReusedIdError.size(),
                                             kLateCancelError.size()}) <=
              kMaxWriteReplyBytes);

}  // namespace

Executor::Executor(const CommandTable& commands, const KeyHasher& hasher, DedupIndex& index,
                   std::function<LogExtent()> get_log_extent)
    : commands_(commands),
      index_(index),
      get_log_extent_(std::move(get_log_extent)),
      queue_(commands, hasher, table_, index),
      transaction_(hasher, table_, index) {}

std::unique_ptr<StateTable> Executor::reset(std::unique_ptr<StateTable> table,
                                            const StateSummary& summary) {
  table_.swap(table);
  executed_ = committed_ = summary;
  speculative_entries_.clear();
  speculative_bytes_ = 0;
  position_conflicts_.clear();
  if (id_loss_bound_index_ > summary.point.index) set_id_loss_position(kUnknownIdLossPosition);
  read_replies_ = ReadReplyCache(
      index_.get_options().read_reply_cache_bytes,
      summary.point.index == LogIndex{} ? Position{} : summary.position + 1, summary.point.index);
  load_window();
  return table;
}

void Executor::load_window() {
  const auto encoded = table_->find(kDedupWindowKey);
  window_ = encoded ? DedupWindow::decode_record(*encoded).value() : DedupWindow();
  has_legacy_hash_ = executed_.table_hash != table_->get_replayable_hash();
  align_runs();
}

void Executor::align_runs() {
  index_.set_run_alignment(window_.get_floor_step(index_.get_resident_position_count()));
}

Hash128 Executor::get_table_hash() const {
  return has_legacy_hash_ ? table_->get_hash() : table_->get_replayable_hash();
}

// Members may repeat a request ID, so all of them judge collisions alike. Without a collision, a
// lookup is exact for the records after the floor.
Position Executor::get_collision_threshold(const PreparedBatch& batch) const {
  if (std::ranges::all_of(batch.members, &PreparedMember::has_pipelined_deferral))
    return executed_.dedup_floor;
  Position threshold;
  for (const PreparedMember& member : batch.members)
    threshold = std::max(threshold, window_.get_threshold(member.header.known_position));
  return threshold;
}

BatchOutcome Executor::classify_batch(const PreparedMember& batch, Deduplication deduplication) {
  if (!batch.is_well_formed) {
    if (std::has_single_bit(++malformed_batch_count_)) {
      log_event(LogLevel::kError, "malformed_batch",
                "the batch at index {} is malformed, or has a version or command that this replica "
                "does not know (its batch format is version {}); {} such batches so far",
                executed_.point.index + 1, kBatchFormatVersion, malformed_batch_count_);
    }
    return BatchOutcome::kMalformed;
  }
  if (const Position known_position = batch.header.known_position;
      known_position > executed_.position &&
      (position_conflicts_.empty() || known_position > position_conflicts_.back().known_position)) {
    position_conflicts_.push_back({executed_.point.index + 1, known_position});
  }
  // An earlier copy may have answered a write from a record that has been expired since.
  const bool may_execute_retry =
      batch.header.kind == BatchKind::kNormal && deduplication == Deduplication::kEnabled &&
      window_.may_precede_forced_expiry(batch.header.known_position, batch.trailer.known_index,
                                        executed_.point.index + 1);
  // A second copy would ignore the record of the first.
  const bool has_foreign_proof =
      batch.has_new_id_proof && batch.header.known_position > executed_.position;
  if (may_execute_retry || has_foreign_proof ||
      (batch.header.kind < BatchKind::kControl &&
       window_.is_void(batch.header.known_position, executed_.position))) {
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
  BatchQueue::Entry& queued = queue_.advance_to(payload);
  const PreparedBatch& batch = queued.batch;
  for (const auto& prepared : batch.segments) streams_.prefetch_slot(prepared.segment.stream_id);
  const Position collision_threshold = get_collision_threshold(batch);
  if (!index_.prepare_lookups(batch.request_keys, queued.prefetch_outcome,
                              {batch.is_deferrable, collision_threshold, results != nullptr,
                               executed_.dedup_floor, batch.verified_keys, batch.id_times})) {
    return false;
  }

  for (const auto& prepared : batch.segments) {
    const StreamSegment& segment = prepared.segment;
    streams_.prefetch_record(segment.stream_id);
    read_replies_.prefetch_bucket({segment.stream_id, segment.first_sequence});
  }
  transaction_.begin_entry(collision_threshold);
  write_locations_.clear();
  write_replies_.clear();
  const bool is_group = is_batch_group(*payload);
  for (const PreparedMember& member : batch.members) {
    results_.clear();
    member_ = &member;
    execute_member(batch, deduplication);
    if (results == nullptr) continue;
    if (is_group) ByteWriter(*results).write_varint(results_.get_size());
    results->append(results_.get_view());
  }

  has_skipped_unknown_command_ = batch.has_unknown_command;
  executed_.point = point;
  executed_.table_hash = get_table_hash();
  executed_.log_bytes += payload->size() + kEntryChargeBytes;
  executed_.dedup_window_commands = window_.get_retention().window_commands;

  const ByteView undo_log = transaction_.get_undo_log();
  const ByteView redo_log = transaction_.get_redo_log();
  const ByteView locations = write_locations_.get_view();
  const ByteView replies = write_replies_.get_view();
  SpeculativeEntry& entry = speculative_entries_.emplace_back(SpeculativeEntry{
      executed_, std::move(queued.batch.payload), undo_log.size(), redo_log.size()});
  entry.effects.reserve(undo_log.size() + redo_log.size() + locations.size() + replies.size());
  entry.effects.append(undo_log).append(redo_log).append(locations).append(replies);
  entry.charged_bytes =
      entry.effects.size() + (results != nullptr ? kResultCopyCount * results->size() : 0);
  speculative_bytes_ += entry.charged_bytes;
  transaction_.finish_entry();
  periods_.finish_entry(point.index);
  queue_.pop_entry();
  return true;
}

void Executor::execute_member(const PreparedBatch& batch, Deduplication deduplication) {
  const BatchOutcome outcome = classify_batch(*member_, deduplication);
  const Position threshold = std::max(window_.get_threshold(member_->header.known_position),
                                      source_window_.get_threshold(member_->header.known_position));
  const bool is_legacy = member_->header.version <= kLastBatchVersionWithoutTrailer;
  transaction_.begin_batch(threshold, executed_.dedup_floor, window_.may_expire_ids(), is_legacy);
  transaction_.set_stores_id_times(periods_.get_executed().stores_time_at(executed_.position + 1));
  transaction_.set_kept_records(window_.get_kept_records(executed_.dedup_floor));
  queue_.set_requests_may_be_pinned(!is_legacy || window_.may_expire_ids());
  results_.append_value(outcome);
  if (id_loss_position_ == kUnknownIdLossPosition && outcome == BatchOutcome::kExecuted &&
      member_->attributes.has_exact_since) {
    id_loss_position_ = executed_.position;
    id_loss_bound_index_ = executed_.point.index + 1;
  }
  if (outcome == BatchOutcome::kExecuted && member_->header.kind == BatchKind::kControl) {
    execute_control_batch();
  } else if (outcome == BatchOutcome::kExecuted) {
    if (member_->header.kind == BatchKind::kLookupOnly) refusal_position_ = executed_.position;
    execute_commands(batch, deduplication);
  }
  const uint64_t min_floor_step =
      member_->has_pipelined_deferral() ? index_.get_resident_position_count() : UINT64_MAX;
  executed_.dedup_floor = std::max(executed_.dedup_floor,
                                   window_.get_stepped_floor(executed_.position, min_floor_step));
}

void Executor::execute_control_batch() {
  if (!member_->period_end.empty()) {
    return periods_.end_period(executed_.point.index + 1,
                               decode_value<IdPeriodEnd>(member_->period_end).value(),
                               executed_.position, executed_.dedup_floor);
  }
  if (!member_->forced_expiry) {
    CIDREL_PROBE("state.retention_changed");
    window_.set_retention(member_->retention, executed_.position,
                          member_->header.version > kLastBatchVersionWithoutTrailer
                              ? FirstExpiry::kPostponed
                              : FirstExpiry::kImmediate);
  } else if (member_->retention == window_.get_retention()) {
    window_.force_expiry(*member_->forced_expiry, executed_.position, executed_.point.index + 1);
  }
  transaction_.apply_mutation(kDedupWindowKey, window_.encode_record());
  align_runs();
}

void Executor::execute_commands(const PreparedBatch& batch, Deduplication deduplication) {
  size_t index = member_->first_command;
  const auto execute_until = [&](size_t end_index) {
    for (; index < end_index; ++index) {
      execute_command(batch, index, deduplication);
      finish_reply();
    }
  };
  for (const PreparedSegment& prepared :
       std::span(batch.segments).subspan(member_->first_segment, member_->segment_count)) {
    execute_until(prepared.first_command);
    execute_segment(batch, prepared, deduplication);
    index += prepared.segment.command_count;
  }
  execute_until(member_->first_command + member_->command_count);
}

void Executor::execute_segment(const PreparedBatch& batch, const PreparedSegment& prepared,
                               Deduplication deduplication) {
  const StreamSegment& segment = prepared.segment;
  const Position known_position = member_->header.known_position;
  StreamRecord record = streams_.get_record(segment.stream_id);
  const auto skip_commands = [&](uint32_t first_offset, bool are_predecessors_answered) {
    for (uint32_t offset = first_offset; offset < segment.command_count; ++offset) {
      skip_command(batch, batch.commands[prepared.first_command + offset],
                   are_predecessors_answered);
      are_predecessors_answered &= !decode_deferral(get_reply());
      finish_reply();
    }
  };
  if (!record.admits_segment(segment, prepared.gap, known_position)) {
    CIDREL_PROBE("state.segment_skipped");
    return skip_commands(0, /*are_predecessors_answered=*/false);
  }

  // A later copy of a write that got NOSPACE may be answered with a later position.
  const bool may_settle = member_->header.kind == BatchKind::kNormal;
  for (uint32_t offset = 0; offset < segment.command_count; ++offset) {
    const size_t index = prepared.first_command + offset;
    const ReadReplyCache::Key read_key{segment.stream_id, segment.first_sequence + offset};
    const bool may_be_deferred = !execute_command(batch, index, deduplication);
    const bool is_settled = !may_be_deferred && may_settle;
    if (const CommandSpec& spec = *batch.commands[index].parsed.spec; !spec.is_write()) {
      const bool may_be_repeated =
          read_key.sequence < record.next_sequence || !record.is_complete_for(known_position);
      const bool is_cached = may_be_repeated && restore_first_reply(read_key, spec);
      // A lost reply is cached too. This may be the first execution, and a later batch with a
      // higher known position would take a miss as proof that there was none.
      if (is_settled && !is_cached) {
        read_replies_.insert_reply(read_key, executed_.point.index + 1, executed_.position,
                                   get_reply());
      }
    }
    if (is_settled) record.next_sequence = std::max(record.next_sequence, read_key.sequence + 1);
    const bool is_deferred = may_be_deferred && decode_deferral(get_reply());
    finish_reply();
    if (may_be_deferred && member_->has_pipelined_deferral()) {
      if (offset + 1 < segment.command_count) CIDREL_PROBE("state.segment_interrupted");
      skip_commands(offset + 1, may_settle && !is_deferred);
      break;
    }
  }
  record.generation = segment.generation;
  record.end_position = executed_.position + 1;
  streams_.put_record(executed_.point.index + 1, record);
}

bool Executor::restore_first_reply(const ReadReplyCache::Key& key, const CommandSpec& spec) {
  const Position known_position = member_->header.known_position;
  const std::optional<ByteView> reply = read_replies_.find_reply(key, known_position);
  // Without a write since the known position, every execution has had the same reply.
  if (!reply && (read_replies_.is_complete_for(key, known_position, member_->trailer.known_index) ||
                 executed_.position == known_position)) {
    return false;
  }
  results_.truncate(reply_offset_);
  // A longer reply is that of another command, whose stream has the same ID.
  if (reply && reply->size() <= spec.max_reply_bytes) {
    CIDREL_PROBE("state.read_reply_restored");
    results_.append(*reply);
  } else {
    CIDREL_PROBE("state.read_reply_lost");
    ReplyWriter(results_).write_lost();
  }
  return reply.has_value();
}

bool Executor::execute_command(const PreparedBatch& batch, size_t index,
                               Deduplication deduplication) {
  if (index % BatchQueue::kGroupCommands == 0) {
    queue_.prefetch_from(index / BatchQueue::kGroupCommands);
  }
  const PreparedCommand& command = batch.commands[index];
  // Another core has prepared the batch, or later batches have displaced it from the cache.
  const size_t last_index = batch.commands.size() - 1;
  prefetch_bytes({reinterpret_cast<const char*>(&batch.commands[std::min(index + 6, last_index)]),
                  3 * kCacheLineBytes});
  const PreparedCommand& later = batch.commands[std::min(index + 3, last_index)];
  prefetch_line(batch.fingerprints.data() + later.begin.requests);
  prefetch_line(batch.id_times.data() + later.begin.requests);
  prefetch_line(batch.keys.data() + later.end.keys);
  prefetch_line(batch.pin_ids.data() + later.end.pins);
  prefetch_bytes({later.canonical.data(), std::min(later.canonical.size(), 2 * kCacheLineBytes)});
  transaction_.begin_command(batch, command, executed_.position + 1);
  begin_reply();
  if (command.parsed.spec->has_request_id()) return execute_request(batch, command, deduplication);
  execute_read(command.parsed);
  return true;
}

void Executor::begin_reply() {
  // Room for the reply's length, which usually takes one byte.
  results_.extend(1);
  reply_offset_ = results_.get_size();
}

void Executor::finish_reply() {
  constexpr size_t kMaxOneByteLength = 127;
  if (get_reply().size() <= kMaxOneByteLength) [[likely]] {
    results_.get_data()[reply_offset_ - 1] = static_cast<char>(get_reply().size());
    return;
  }
  const Bytes reply(get_reply());
  results_.truncate(reply_offset_ - 1);
  results_.append_with_length(reply);
}

bool Executor::execute_request(const PreparedBatch& batch, const PreparedCommand& command,
                               Deduplication deduplication) {
  const size_t request_index = command.begin.requests;
  if (constexpr size_t kDistance = BatchQueue::kRequestPrefetchDistance;
      request_index + kDistance < batch.request_keys.size()) {
    index_.prefetch_recent(batch.request_keys[request_index + kDistance]);
  }
  // The lookup also notes the expired record that the write supersedes.
  if (const auto record = transaction_.find_request(batch.request_keys[request_index]);
      record && deduplication == Deduplication::kEnabled) {
    answer_from_record(command.parsed, batch.fingerprints[request_index], *record);
    // Another replica may have the record on its disk only.
    return batch.is_deferrable[request_index] == 0 ||
           (member_->has_pipelined_deferral() && transaction_.has_found_resident_record());
  }
  // Whether there is a collision depends on the log alone. Its kind only selects among replies.
  const Collision collision = batch.is_deferrable[request_index] == 0
                                  ? Collision::kNone
                                  : transaction_.find_collision(batch.request_keys[request_index]);
  if (collision == Collision::kPending) {
    write_deferral(collision);
    return false;
  }
  if (const auto error = deduplication == Deduplication::kEnabled ? find_since_error(command.parsed)
                                                                  : std::nullopt) {
    ReplyWriter(results_).write_error(*error);
    // A cancel then leaves no record, so a later copy may be answered with a later position.
    if (command.parsed.spec->is_write()) return false;
  } else if (!command.parsed.spec->is_write()) {
    ReplyWriter(results_).write_null();
  } else if (member_->header.kind == BatchKind::kLookupOnly) {
    ReplyWriter(results_).write_error(kNoSpaceError);
  } else if (collision == Collision::kResolved) {
    write_deferral(collision);
  } else if (transaction_.get_mutated_bytes() > kMaxEntryMutationBytes &&
             member_->attributes.has_exact_since && batch.is_deferrable[request_index] != 0)
      [[unlikely]] {
    results_.append_value(Deferral::kReading);
    return false;
  } else {
    execute_write(batch, command);
  }
  return collision == Collision::kNone;
}

Position Executor::get_last_forgotten_position(Position known_position) const {
  // A loss precedes each batch that has a SINCE, which bounds an unknown loss position.
  return std::max(window_.get_threshold(known_position),
                  std::min(id_loss_position_, known_position));
}

std::optional<std::string> Executor::find_since_error(const ParsedCommand& command) const {
  const Opcode opcode = command.spec->opcode;
  if ((opcode != kRequestGetOpcode && opcode != kRequestCancelOpcode) ||
      !command.arguments[0].is_present) [[likely]] {
    return std::nullopt;
  }
  const Position since{command.arguments[0].integer};
  const bool is_exact = member_->attributes.has_exact_since;
  // No client has seen such a position in this log, so it proves nothing about the write's own.
  const bool is_beyond_tail = is_exact && since > executed_.position;
  if (const Position last_position = get_last_forgotten_position(member_->header.known_position);
      (is_beyond_tail ? Position() : since) < last_position) {
    return fmt::format(
        "FORGOTTEN the request ID is absent, but IDs through position {} may have expired or been "
        "discarded, and SINCE is {}",
        last_position, is_beyond_tail ? "beyond the tail" : fmt::to_string(since.value));
  }
  if (!is_exact) return std::nullopt;
  // An expired record disproves SINCE, which may be a position of a replaced log.
  const Position lookback_position = window_.get_lookback_position(
      std::max(member_->header.known_position, member_->trailer.deferred_position));
  if (const Position position = transaction_.get_superseded_position();
      position > lookback_position) {
    return fmt::format(
        "FORGOTTEN the request ID has expired, but was in use at position {}, although SINCE is {}",
        position, since);
  }
  // An earlier copy of the batch may have answered FORGOTTEN from a record that is gone.
  if (command.spec->is_write() && window_.get_floor(executed_.position) > lookback_position)
    return std::string(kLateCancelError);
  return std::nullopt;
}

void Executor::skip_command(const PreparedBatch& batch, const PreparedCommand& command,
                            bool are_predecessors_answered) {
  transaction_.begin_command(batch, command, executed_.position + 1);
  begin_reply();
  const CommandSpec& spec = *command.parsed.spec;
  if (const size_t request_index = command.begin.requests;
      member_->has_pipelined_deferral() && spec.has_request_id() &&
      batch.is_deferrable[request_index] != 0) {
    const DedupKey& key = batch.request_keys[request_index];
    const std::optional<RequestRecord> record = transaction_.find_request(key);
    // An unanswered predecessor may have had a later known position, and so reuse an expired ID.
    const bool is_record_final =
        record &&
        (are_predecessors_answered || record->position > window_.get_threshold(executed_.position));
    // A newer record may be that of a later command of the stream, which a read must not see. The
    // same write would get its reply from that record after a resubmission too.
    if (is_record_final &&
        (record->position <= member_->header.known_position ||
         (spec.is_write() && record->fingerprint == batch.fingerprints[request_index]))) {
      CIDREL_PROBE("state.retry_answered_out_of_order");
      return answer_from_record(command.parsed, batch.fingerprints[request_index], *record);
    }
    const Collision collision = record ? Collision::kNone : transaction_.find_collision(key);
    if (collision == Collision::kPending || (collision == Collision::kResolved && spec.is_write() &&
                                             !find_since_error(command.parsed))) {
      return write_deferral(collision);
    }
    // An unanswered predecessor could still write this request ID.
    if (are_predecessors_answered && !record) {
      if (const auto error = find_since_error(command.parsed))
        return ReplyWriter(results_).write_error(*error);
      if (!spec.is_write()) return ReplyWriter(results_).write_null();
    }
  }
  ++skipped_command_count_;
  results_.append_value(Deferral::kSkipped);
}

void Executor::write_deferral(Collision collision) {
  if (collision == Collision::kPending) {
    CIDREL_PROBE("state.deferred_for_read");
    return results_.append_value(Deferral::kReading);
  }
  CIDREL_PROBE("state.deferred_new_id");
  results_.append_value(Deferral::kNewId);
  if (const Position position = transaction_.get_superseded_position(); position != Position())
    results_.append_value(position);
}

void Executor::execute_read(const ParsedCommand& command) {
  ++read_count_;
  ReplyWriter reply(results_);
  if (member_->exceeds_result_bound) return reply.write_lost();
  if (command.spec->opcode == kLogTailOpcode) {
    reply.write_position(executed_.position);
    return;
  }
  reply.begin_array(executed_.position);
  if (command.spec->opcode == kLogInfoOpcode) {
    const LogExtent extent = get_log_extent_ ? get_log_extent_() : LogExtent();
    // A later retry may know the tail, and then sees fewer request IDs than this batch.
    const Position forgotten_position = get_last_forgotten_position(executed_.position);
    for (const Position position :
         {extent.first_position, extent.archived_position, forgotten_position + 1}) {
      reply.add_integer(static_cast<int64_t>(position.value));
    }
    return;
  }
  commands_.get_state_machine().apply_read(command, transaction_, reply);
  const size_t reply_bytes = get_reply().size();
  const size_t max_bytes = command.spec->max_reply_bytes;
  if (reply_bytes <= max_bytes) [[likely]]
    return;
  results_.truncate(reply_offset_);
  // The batch has reserved only `max_bytes` for the error too.
  if (max_bytes < sizeof(ReplyShape) + std::string_view("ERR ").size()) return reply.write_lost();
  reply.write_error(fmt::format("ERR too long a reply: {} bytes, but max_reply_bytes of {} is {}",
                                reply_bytes, command.spec->name, max_bytes)
                        .substr(0, max_bytes - sizeof(ReplyShape)));
}

// A resubmission has the lowest known position of its commands. A command's first batch may have a
// higher threshold, and a delayed copy of it would then execute the command.
bool Executor::has_expired_for_deferred_copy(const RequestRecord& record) const {
  const Position threshold = window_.get_threshold(member_->trailer.deferred_position);
  return record.position <= threshold &&
         threshold > window_.get_threshold(member_->header.known_position);
}

void Executor::answer_from_record(const ParsedCommand& command, uint64_t fingerprint,
                                  const RequestRecord& record) {
  ReplyWriter reply(results_);
  const bool is_conflict =
      fingerprint != record.fingerprint && fingerprint != 0 && record.fingerprint != 0;
  // For this batch the ID has not expired, but a batch with a later known position has reused it.
  // The true reply is that of the replaced record, which an earlier copy of this batch may have
  // written or answered from. IDCONFLICT, which promises no effect, could be false too.
  if (command.spec->is_write() && (transaction_.hides_visible_record(record) ||
                                   (is_conflict && has_expired_for_deferred_copy(record)))) {
    CIDREL_PROBE("state.ambiguous_record");
    reply.write_error(kReusedIdError);
    return;
  }
  if (is_conflict) {
    ++conflict_count_;
    reply.write_error(
        fmt::format("IDCONFLICT the request ID belongs to a different command, at position {}",
                    record.position));
    return;
  }
  ++(command.spec->is_write() ? retry_count_ : read_count_);
  reply.begin_array(record.position);
  results_.append(record.elements);
}

std::optional<std::string_view> Executor::apply_write(const ParsedCommand& command) {
  ReplyWriter reply(results_);
  try {
    commands_.get_state_machine().apply_write(command, transaction_, reply);
  } catch (const DeclinedWrite& declined) {
    return declined.status;
  }
  // The declared bound must not decide an effect, since a later program may widen it.
  if (get_reply().size() > kMaxWriteReplyBytes) [[unlikely]]
    return kSizeLimitStatus;
  return std::nullopt;
}

void Executor::execute_write(const PreparedBatch& batch, const PreparedCommand& command) {
  const CommandSpec& spec = *command.parsed.spec;
  const DedupKey& key = batch.request_keys[command.begin.requests];
  const uint64_t fingerprint = batch.fingerprints[command.begin.requests];
  ReplyWriter reply(results_);
  reply.begin_array(++executed_.position);
  has_legacy_hash_ = member_->header.version <= kLastBatchVersionWithoutTrailer;
  const size_t elements_offset = results_.get_size();
  if (spec.opcode < kFirstApplicationOpcode) {
    reply.add_status(spec.opcode == kRequestCancelOpcode ? kStatusCancelled : kStatusOk);
  } else if (const auto status = apply_write(command.parsed)) [[unlikely]] {
    transaction_.undo_command();
    results_.truncate(elements_offset);
    reply.add_bytes(*status);
  }
  RequestRecord record{executed_.position, fingerprint,
                       results_.get_view().substr(elements_offset)};
  transaction_.finish_write(key, record);
  periods_.record_write(executed_.position, batch.id_times[command.begin.requests],
                        executed_.dedup_window_commands);
  const Hash128 request_hash = executed_.request_hash + hash_write(key, fingerprint, get_reply());
  executed_.request_hash = request_hash;
  // A copy would load words in pairs just after their stores, and wait for all earlier stores.
  new (write_locations_.extend(sizeof(WriteLocation)))
      WriteLocation{member_->header.wall_time_us,
                    static_cast<uint32_t>(command.canonical.data() - batch.payload->data()),
                    static_cast<uint32_t>(command.canonical.size()),
                    static_cast<uint32_t>(write_replies_.get_size()), request_hash};
  write_replies_.append_with_length(get_reply());
}

void Executor::report_writes(const SpeculativeEntry& entry, Position position,
                             WriteObserver& observer) {
  const ByteView locations = ByteView(entry.effects).substr(entry.undo_size + entry.redo_size);
  const size_t write_count = entry.summary.position - position;
  const ByteView replies = locations.substr(write_count * sizeof(WriteLocation));
  const ByteView payload = *entry.payload;
  prefetch_bytes(payload.substr(0, kPrefetchBytes));
  prefetch_bytes(locations.substr(0, kPrefetchBytes));
  if (write_count > 0) observer.begin_writes(entry.summary.point, payload);
  for (size_t write_index = 0; write_index < write_count; ++write_index) {
    WriteLocation location{};
    std::memcpy(&location, &locations[write_index * sizeof(location)], sizeof(location));
    const size_t ahead = std::min(location.command_offset + kPrefetchBytes, payload.size());
    prefetch_bytes(payload.substr(ahead, kTypicalCommandBytes));
    ByteReader reply(replies.substr(location.reply_offset));
    observer.handle_write(++position, location.wall_time_us,
                          payload.substr(location.command_offset, location.command_size),
                          location.command_offset, reply.read_raw(reply.read_varint()));
    observer.handle_request_hash(location.request_hash);
  }
}

void Executor::report_uncommitted_writes(WriteObserver& observer) const {
  Position position = committed_.position;
  for (const SpeculativeEntry& entry : speculative_entries_)
    report_writes(entry, std::exchange(position, entry.summary.position), observer);
}

void Executor::commit(LogIndex index, CommitObserver& observer) {
  CIDREL_ASSERT(index <= executed_.point.index, "commit of {}, executed through {}", index,
                executed_.point.index);
  for (; committed_.point.index < index; speculative_entries_.pop_front()) {
    const SpeculativeEntry& entry = speculative_entries_.front();
    const ByteView effects = entry.effects;
    report_writes(entry, committed_.position, observer);
    committed_ = entry.summary;
    speculative_bytes_ -= entry.charged_bytes;
    streams_.commit(committed_.point.index);
    periods_.commit(committed_.point.index);
    observer.handle_entry(committed_, effects.substr(entry.undo_size, entry.redo_size));
  }
  while (position_conflicts_.size() > 1 && position_conflicts_[1].index <= index)
    position_conflicts_.pop_front();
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
      speculative_bytes_ -= entry.charged_bytes;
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
  rolled_back_write_count_ += executed_.position - summary.position;
  executed_ = summary;
  index_.roll_back(executed_.position);
  get_closed_pins().roll_back(executed_.position);
  streams_.roll_back(index);
  periods_.roll_back(index);
  if (id_loss_bound_index_ > index) set_id_loss_position(kUnknownIdLossPosition);
  read_replies_.roll_back(index);
  while (get_position_conflict_index() > index) position_conflicts_.pop_back();
  load_window();
  CIDREL_ASSERT(get_table_hash() == executed_.table_hash, "rollback to {} left another state",
                index);
  return old_entries;
}

std::optional<Bytes> Executor::propose_retention(const DedupRetention& retention) const {
  const DedupRetention& current = window_.get_retention();
  if (current == retention || (current.window_commands == 0 && retention.window_commands == 0)) {
    return std::nullopt;
  }
  return encode_values(BatchHeader{.kind = BatchKind::kControl}, retention);
}

std::optional<Bytes> Executor::propose_forced_expiry(bool accepts_only_shrinking_writes) const {
  const DedupRetention& retention = window_.get_retention();
  const Position tail = committed_.position;
  const uint64_t max_refusal_age = accepts_only_shrinking_writes ? kMaxRefusalAgeCommands : 0;
  if (!refusal_position_ || *refusal_position_ > executed_.position ||
      executed_.position - *refusal_position_ > max_refusal_age) {
    return std::nullopt;
  }
  // Once a window has committed, no rollback can add a closed pin.
  if (committed_.dedup_window_commands == 0 || retention.window_commands == 0 ||
      tail.value <= retention.max_batch_age_commands ||
      tail.value - retention.max_batch_age_commands <= retention.window_commands) {
    return std::nullopt;
  }
  const Position min_known_position = tail - retention.max_batch_age_commands;
  const Position threshold = min_known_position - retention.window_commands;
  const ClosedPins& closed_pins = transaction_.get_closed_pins();
  ForcedExpiry expiry{threshold, min_known_position};
  if (threshold < window_.get_first_change_position())
    expiry.floor = closed_pins.limit_floor(threshold);
  // Each expiry voids the writes in flight, so those that still run must not renew it every time.
  const uint64_t min_gain =
      refusal_position_ == executed_.position ? 0 : retention.window_commands / 4;
  if (expiry.floor <= window_.get_floor(executed_.position) + min_gain) return std::nullopt;
  for (const UnpinnedRecord& record : closed_pins.get_records()) {
    if (record.pin_position <= expiry.floor && record.close_position > threshold)
      expiry.kept_records.push_back(record);
  }
  return encode_values(BatchHeader{.kind = BatchKind::kControl}, retention, expiry);
}

std::optional<Bytes> Executor::propose_period_end() const {
  if (!periods_.get_proposal()) return std::nullopt;
  return encode_values(BatchHeader{.kind = BatchKind::kControl}, DedupRetention(), ForcedExpiry(),
                       *periods_.get_proposal());
}

void Executor::report_metrics(MetricSink& sink) const {
  sink.add_counter({"execution_prepared_entries_total",
                    "Entries of a backlog that another thread has decoded and hashed."},
                   queue_.get_background_entry_count());
  sink.add_counter({"state_reads_total", "Reads executed."}, read_count_);
  sink.add_counter({"state_retries_total", "Writes answered with their original reply."},
                   retry_count_);
  sink.add_counter({"state_id_conflicts_total", "Writes refused with IDCONFLICT."},
                   conflict_count_);
  sink.add_counter({"state_skipped_commands_total",
                    "Pipelined commands that were ordered before their predecessors had settled."},
                   skipped_command_count_);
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
                 static_cast<double>(table_->get_memory_bytes()));
}

}  // namespace cidrel
