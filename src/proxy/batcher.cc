#include "proxy/batcher.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/prefetch.h"
#include "proxy/reply_renderer.h"

namespace cidrel {
namespace {

// The least that a connection may add in its turn, so that a pipeline's replies share a write.
constexpr size_t kMinByteQuota = 4096;

// A read usually ends within one commit, so the first deferrals are followed by no delay. The delay
// then doubles, up to 32 ms.
constexpr uint8_t kImmediateDeferralCount = 2;
constexpr int kMaxDeferralDoublings = 6;
constexpr uint8_t kSaturatedDeferralCount = kImmediateDeferralCount + 1 + kMaxDeferralDoublings;
constexpr Duration kFirstDeferralDelay = 500us;
// Delayed commands are also spaced out, so that a backlog of them adds little load. They must
// still return before the leader drops their records (dedup/disk_lookups.h).
constexpr Duration kDeferralSpacing = 50us;
constexpr Duration kMaxDeferralDelay = 500ms;

// A proxy without a quorum refuses new commands once an earlier one has waited for this fraction of
// the request timeout. It continues until a batch commits, or none has arrived for kRefusalPeriod.
constexpr int kQuorumWaitDivisor = 5;
constexpr Duration kRefusalPeriod = 500ms;
// On a long path it waits for longer, since a failover or two may take this many round trips.
constexpr int kRoundTripsPerFailover = 16;

// A reply restarts the timeouts of a paused pipeline once this fraction of them has passed.
constexpr int kRestartDivisor = 4;
constexpr uint32_t kReplyDecayDivisor = 8;

constexpr std::string_view kUnknownOutcome =
    "the outcome is unknown, so retry with the same request ID";

int64_t convert_to_milliseconds(Duration duration) { return duration / 1ms; }

// The batches of a connection may commit in any order.
void insert_in_order(Connection& connection, Request& request) {
  RequestQueue& queue = connection.queued_requests;
  const auto previous = std::ranges::find(
      std::reverse_iterator(connection.requests.iterator_to(request)),
      std::reverse_iterator(connection.requests.begin()), Request::State::kQueued, &Request::state);
  queue.insert(previous.base() == connection.requests.begin()
                   ? queue.begin()
                   : std::next(queue.iterator_to(*previous)),
               request);
}

}  // namespace

Batcher::Batcher(const ProxyOptions& options, uint64_t first_stream_id,
                 const CommandTable& commands, ConnectionTable& connections, FlowController& flow,
                 TailHandler tail_handler)
    : request_timeout_(options.request_timeout),
      commands_(commands),
      slow_log_(commands, options.slow_command_threshold),
      connections_(connections),
      flow_(flow),
      tail_handler_(std::move(tail_handler)),
      stream_id_increment_(options.stream_id_increment),
      last_stream_id_(first_stream_id),
      // Every release admits the same commands. has_capacity_for() makes room for later attributes.
      empty_batch_({.program = kBuiltinProgram + 1}),
      builder_(attributes_) {
  recent_reply_bytes_.fill(kMaxResultBytes);
}

void Batcher::set_logged_program(ProgramFingerprint program) {
  attributes_.program = program;
  builder_ = BatchBuilder(attributes_);
}

void Batcher::drop_batches() {
  for (Batch& batch : batches_) {
    while (!batch.requests.empty()) {
      Request& request = batch.requests.front();
      unindex_request(request);
      unlink_request(request);
      connections_.fail_request(request, "TIMEOUT",
                                fmt::format("the log_id has changed; {}", kUnknownOutcome));
    }
  }
  drop_finished_batches();
}

void Batcher::set_cluster_version(uint32_t version) {
  attributes_.has_exact_since = version >= kExactSinceClusterVersion;
  builder_ = BatchBuilder(attributes_);
  for (const CommandSpec& spec : commands_.get_commands()) {
    marked_opcodes_[spec.opcode] =
        attributes_.has_exact_since && commands_.get_state_machine().is_extension_write(spec);
  }
}

void Batcher::repeat_tail_request(MonotonicTime now, Request& request) {
  request.bytes = encode_values(kLogTailOpcode);
  request.was_requeued = false;
  request.is_in_stream = false;
  request.had_earlier_window = false;
  enqueue_request(now, request);
}

void Batcher::enqueue_request(MonotonicTime now, Request& request) {
  request.state = Request::State::kQueued;
  request.arrival_time = now;
  unanswered_requests_.push_back(request);
  Connection& connection = *request.connection;
  request.stream_sequence = connection.stream.next_sequence++;
  connection.stream.record_arrival(connection.request_count > 1);
  if (connection.request_count == 1) {
    connection.peak_request_count = 1;
    connection.is_open_loop = false;
  } else if (connection.request_count > connection.peak_request_count) {
    connection.peak_request_count = connection.request_count;
    connection.is_open_loop |=
        now - connection.requests.front().arrival_time > 2 * flow_.get_target_delay();
  }
  if (!connections_.accepts_command(connection)) {
    connection.peak_request_count = Connection::kPausedCount;
  }
  connection.queued_requests.push_back(request);
  update_readiness(connection);
}

void Batcher::detach_connection(Connection& connection) {
  connection.queued_requests.clear();
  connection.backoff_hook.unlink();
  update_readiness(connection);
}

void Batcher::update_readiness(Connection& connection) {
  const bool is_ready = (connection.submitted_count == 0 || connection.stream.accepts_dependents) &&
                        !connection.queued_requests.empty() && !connection.backoff_hook.is_linked();
  if (is_ready == connection.ready_hook.is_linked()) return;
  if (is_ready) {
    const bool is_resubmission = connection.queued_requests.front().was_requeued;
    (is_resubmission ? resubmitting_connections_ : ready_connections_).push_back(connection);
    connection.ready_time = now_;
    ++ready_count_;
  } else {
    connection.ready_hook.unlink();
    --ready_count_;
  }
}

bool Batcher::poll(ClockReading now, Submitter& submitter) {
  now_ = now.monotonic;
  log_id_ = submitter.get_log_id();
  slow_log_.set_wall_time(now.local.time_since_epoch());
  while (!unanswered_requests_.empty() &&
         unanswered_requests_.front().arrival_time + request_timeout_ <= now_) {
    expire_request(unanswered_requests_.front(), submitter);
  }
  if (!unanswered_requests_.empty() && !submitter.has_quorum()) refuse_without_quorum(submitter);
  while (!backoff_connections_.empty() && backoff_connections_.begin()->backoff_end_time <= now_) {
    Connection& connection = *backoff_connections_.begin();
    connection.backoff_hook.unlink();
    update_readiness(connection);
  }
  const SubmitLoad load = submitter.get_load();
  flow_.update_state(
      now_, {connections_.get_request_bytes(), ready_count_, submitter.get_known_position()}, load);
  if (ready_count_ == 0 || flow_.get_next_submit_time(load, ready_count_) > now_) return false;
  index_overdue_batches();
  // One pass over the sockets can read many batches, and what remained would be refused.
  bool has_submitted = false;
  do {
    const bool has_resubmitted = submit_batch(now, submitter, true);
    if (!submit_batch(now, submitter, false) && !has_resubmitted) break;
    has_submitted = true;
  } while (flow_.get_next_submit_time(submitter.get_load(), ready_count_) <= now_);
  return has_submitted;
}

MonotonicTime Batcher::get_next_poll_time(const Submitter& submitter) const {
  if (unanswered_requests_.empty()) return kNever;
  return std::min(
      {unanswered_requests_.front().arrival_time + request_timeout_,
       ready_count_ > 0 ? flow_.get_next_submit_time(submitter.get_load(), ready_count_) : kNever,
       backoff_connections_.empty() ? kNever : backoff_connections_.begin()->backoff_end_time});
}

bool Batcher::submit_batch(ClockReading now, Submitter& submitter, bool is_resubmission) {
  auto& connections = is_resubmission ? resubmitting_connections_ : ready_connections_;
  if (connections.empty()) return false;
  builder_.clear();
  read_replies_ = {};
  separates_shrinking_writes_ = !submitter.has_space() && submitter.accepts_shrinking_writes(now_);
  const RequestQueue& first_queue = connections.front().queued_requests;
  const bool has_space =
      submitter.has_space() ||
      (separates_shrinking_writes_ && !first_queue.empty() &&
       (may_free_memory(first_queue.front()) || !first_queue.front().spec->is_write()));
  header_ = {.kind = has_space ? BatchKind::kNormal : BatchKind::kLookupOnly,
             .known_position = submitter.get_known_position(),
             .wall_time_us = now.local.time_since_epoch() / 1us};
  trailer_ = {.known_index = submitter.get_commit_point()};
  RequestQueue requests;
  const size_t target_bytes = flow_.get_target_batch_bytes();
  const size_t end_size = get_batch_size() + target_bytes;
  const size_t byte_quota =
      std::max(std::min(kMinByteQuota, target_bytes), target_bytes / ready_count_);
  IntrusiveList<Connection, &Connection::ready_hook> skipped_connections;
  while (!connections.empty() && get_batch_size() < end_size) {
    if (needs_other_batch_kind(connections.front().queued_requests.front())) [[unlikely]] {
      skipped_connections.splice(skipped_connections.end(), connections, connections.begin());
    } else if (!take_requests(connections.front(), byte_quota, is_resubmission, requests)) {
      break;
    }
  }
  connections.splice(connections.begin(), skipped_connections);
  if (requests.empty()) return false;

  const auto awaited =
      std::ranges::upper_bound(batches_, last_committed_sequence_, {}, &Batch::sequence);
  flow_.record_submission(!connections.empty(),
                          awaited == batches_.end() ? 0ns : now_ - awaited->submit_time);
  builder_.add_trailer(trailer_);
  const size_t size = get_batch_size();
  if (header_.kind == BatchKind::kLookupOnly) CIDREL_PROBE("proxy.lookup_only_batch");
  const uint64_t sequence = submitter.submit(now, builder_.finish(header_), read_replies_);
  CIDREL_ASSERT(batches_.empty() || batches_.back().sequence < sequence);
  for (Request& request : requests) request.batch_sequence = sequence;
  batches_.push_back({sequence, now_, header_.kind, header_.known_position, trailer_.known_index,
                      builder_.get_command_count(), size, submitter.get_load().pending_bytes,
                      std::move(requests)});
  return true;
}

bool Batcher::take_requests(Connection& connection, size_t byte_quota, bool is_resubmission,
                            RequestQueue& requests) {
  record_open_loop_wait(connection);
  refuse_delayed_requests(connection);
  if (!connection.ready_hook.is_linked()) return true;
  RequestQueue& queue = connection.queued_requests;
  if (queue.front().was_requeued != is_resubmission) {
    connection.ready_hook.unlink();
    --ready_count_;
    update_readiness(connection);
    return true;
  }
  if (!joinable_requests_.empty() && join_equal_request(connection)) return true;
  if (needs_other_batch_kind(queue.front())) return true;
  if (!has_capacity_for(queue.front())) return false;

  const size_t end_size = get_batch_size() + byte_quota;
  const bool is_segment = begin_segment(connection);
  // A retry can make execution skip the segments behind it, which then commit again.
  const bool accepts_dependents = is_segment && header_.kind == BatchKind::kNormal &&
                                  !(flow_.is_overloaded() && flow_.has_retries());
  bool has_capacity = true;
  const uint64_t first_sequence = queue.front().stream_sequence;
  for (uint64_t sequence = first_sequence;
       !queue.empty() && queue.front().stream_sequence == sequence &&
       queue.front().was_requeued == is_resubmission && get_batch_size() < end_size;
       ++sequence) {
    Request& request = queue.front();
    if (needs_other_batch_kind(request)) [[unlikely]]
      break;
    // The check of the first request included the segment's header.
    has_capacity = sequence == first_sequence || has_capacity_for(request);
    if (!has_capacity) break;
    request.state = Request::State::kSubmitted;
    request.is_in_stream = is_segment;
    request.batch_index = static_cast<uint32_t>(builder_.get_command_count());
    if (request.is_new_id)
      builder_.add_new_id_proof({.superseded_position = request.superseded_position});
    if (marked_opcodes_[request.spec->opcode]) [[unlikely]] {
      builder_.add_command(*request.spec, kExtensionMarker + request.bytes);
    } else {
      builder_.add_command(*request.spec, request.bytes);
    }
    if (!request.spec->is_write()) {
      read_replies_.max_bytes += request.max_result_bytes;
      read_replies_.expected_bytes +=
          std::min(request.max_result_bytes, recent_reply_bytes_[request.spec->opcode]);
    }
    if (request.spec->has_request_id() && !request.is_new_id) builder_.mark_deferrable();
    connection.stream.submitted_end_sequence = sequence + 1;
    if (request.was_requeued) {
      // Against a later window, the command's own earlier execution could have expired.
      header_.known_position = std::min(header_.known_position, request.first_known_position);
      trailer_.known_index = std::min(trailer_.known_index, request.first_known_index);
      if (request.may_execute_later) {
        trailer_.deferred_position =
            std::max(trailer_.deferred_position, request.first_known_position);
      }
    } else {
      queue_latency_.record(now_ - request.arrival_time);
      flow_.record_queue_delay(compute_queue_delay(request));
    }
    queue.pop_front();
    requests.push_back(request);
    ++connection.submitted_count;
  }
  if (is_segment) builder_.end_segment();
  // Two updates, so that a connection that stays ready moves behind the others.
  connection.stream.accepts_dependents = false;
  update_readiness(connection);
  // A new ID waits until the stream is idle, which the remaining resubmissions do not postpone.
  const bool has_resubmission = !queue.empty() && queue.front().was_requeued;
  connection.stream.accepts_dependents =
      accepts_dependents && (has_resubmission || !connection.stream.needs_new_id());
  update_readiness(connection);
  return has_capacity;
}

// A pipeline's wait for its own earlier commands is no sign of an overload, so only the wait for
// the connection's turn counts. An open-loop client is allowed the time of one commit instead.
Duration Batcher::compute_queue_delay(const Request& request) const {
  const Connection& connection = *request.connection;
  const MonotonicTime end_time = flow_.get_delay_end_time();
  const Duration age = std::max(end_time - request.arrival_time, 0ns);
  const Duration turn_delay =
      connection.submitted_count > 0 ? 0ns : std::clamp(end_time - connection.ready_time, 0ns, age);
  return connection.is_open_loop ? std::max(turn_delay, age - flow_.get_max_commit_latency())
                                 : turn_delay;
}

// A client that backpressure has paused no longer adds to the backlog.
void Batcher::record_open_loop_wait(Connection& connection) {
  if (connection.is_open_loop && connection.peak_request_count != Connection::kPausedCount &&
      compute_queue_delay(connection.queued_requests.front()) > flow_.get_target_delay()) {
    flow_.record_open_loop_wait(connection.open_loop_wait_time);
  }
}

void Batcher::refuse_delayed_requests(Connection& connection) {
  while (!connection.queued_requests.empty()) {
    Request& request = connection.queued_requests.front();
    // A command that is submitted just before its timeout would cost a commit, and still time out.
    const bool is_expiring = now_ - request.arrival_time > request_timeout_ * 9 / 10;
    const bool is_shed = flow_.is_overloaded() && !request.was_requeued &&
                         compute_queue_delay(request) > flow_.get_target_delay();
    if (!is_expiring && !is_shed) return;
    flow_.record_refusal(now_);
    // Execution would skip a segment that depends on the refused command.
    connection.stream.accepts_dependents = false;
    refuse_request(request);
  }
}

// A client retries only a command that is late, so the others need not be hashed.
void Batcher::index_overdue_batches() {
  const MonotonicTime max_submit_time = now_ - 2 * flow_.get_max_commit_latency();
  if (batches_.empty() || batches_.front().submit_time > max_submit_time) return;
  for (auto batch =
           std::ranges::upper_bound(batches_, last_indexed_sequence_, {}, &Batch::sequence);
       batch != batches_.end() && batch->submit_time <= max_submit_time; ++batch) {
    last_indexed_sequence_ = batch->sequence;
    // The NOSPACE of another kind may be outdated when a later attempt arrives.
    if (batch->kind != BatchKind::kNormal) continue;
    for (Request& request : batch->requests) {
      request.is_joinable = request.spec->is_write() && !request.was_requeued &&
                            joinable_requests_.try_emplace(request.bytes, &request).second;
    }
  }
}

bool Batcher::join_equal_request(Connection& connection) {
  Request& request = connection.queued_requests.front();
  // Execution cannot order the shared command after others of this connection.
  if (connection.submitted_count > 0 || request.was_requeued) return false;
  const auto found = joinable_requests_.find(request.bytes);
  if (found == joinable_requests_.end()) return false;
  Batch& batch = *find_batch(found->second->batch_sequence);
  // Retries must not keep a batch pending that cannot commit.
  if (now_ - batch.submit_time > request_timeout_ / 2) return false;
  CIDREL_PROBE("proxy.retry_coalesced");
  ++coalesced_count_;
  request.state = Request::State::kSubmitted;
  request.batch_sequence = batch.sequence;
  request.batch_index = found->second->batch_index;
  connection.queued_requests.pop_front();
  batch.requests.push_back(request);
  ++batch.joined_count;
  ++connection.submitted_count;
  connection.stream.accepts_dependents = false;
  update_readiness(connection);
  return true;
}

void Batcher::unindex_request(Request& request) {
  if (std::exchange(request.is_joinable, false)) joinable_requests_.erase(request.bytes);
}

bool Batcher::may_free_memory(const Request& request) const {
  if (!request.spec->frees_memory ||
      request.stream_sequence > request.connection->first_refused_sequence) {
    return false;
  }
  ParsedCommand command;
  CIDREL_ASSERT(commands_.decode_command(request.bytes, command));
  for (size_t index = 0; index < request.spec->arguments.size(); ++index) {
    if (request.spec->arguments[index].may_grow_state && command.arguments[index].is_present)
      return false;
  }
  return true;
}

bool Batcher::needs_other_batch_kind(const Request& request) const {
  return separates_shrinking_writes_ && request.spec->is_write() &&
         may_free_memory(request) != (header_.kind == BatchKind::kNormal);
}

bool Batcher::has_capacity_for(const Request& request) const {
  // Without a submitted command, the connection's segment has no gap. In those bytes, the largest
  // command has room for its marker and for BatchAttributes::has_exact_since.
  const size_t unused_bytes = request.connection->submitted_count == 0 ? sizeof(SegmentGap) : 0;
  const size_t marker_bytes = marked_opcodes_[request.spec->opcode] ? sizeof(kExtensionMarker) : 0;
  return builder_.has_capacity_for(*request.spec, marker_bytes + request.bytes.size(),
                                   kMaxPayloadBytes + unused_bytes, kMaxResultBytes);
}

bool Batcher::begin_segment(Connection& connection) {
  ConnectionStream& stream = connection.stream;
  const Request& first = connection.queued_requests.front();
  const bool is_dependent = connection.submitted_count > 0;
  const bool is_alone = !is_dependent && &first == &connection.queued_requests.back();
  if (is_alone && !first.is_in_stream && !stream.expects_overlap()) return false;
  if (stream.needs_new_id() && !is_dependent && !first.is_in_stream) {
    stream.id = last_stream_id_ += stream_id_increment_;
    stream.generation = 0;
  }
  builder_.begin_segment(
      {.stream_id = stream.id,
       .generation = stream.generation,
       .first_sequence = first.stream_sequence,
       .is_dependent = is_dependent},
      is_dependent ? static_cast<SegmentGap>(first.stream_sequence - stream.submitted_end_sequence)
                   : 0);
  return true;
}

void Batcher::handle_commit(uint64_t sequence, ByteView results, CommitPath path) {
  Batch* batch = find_batch(sequence);
  if (batch == nullptr || batch->requests.empty()) return;
  last_committed_sequence_ = std::max(last_committed_sequence_, sequence);
  refusal_end_time_ = {};
  commit_counts_[static_cast<size_t>(path)] += batch->command_count + batch->joined_count;
  commit_latency_.record(now_ - batch->submit_time, batch->command_count);
  if (batch->loss_count > 0) {
    flow_.record_resent_commit(now_, batch->size);
  } else {
    flow_.record_commit(now_, batch->submit_time, batch->size, batch->pending_bytes);
  }

  const std::optional<BatchOutcome> outcome = decode_batch_results(results, encoded_replies_);
  const bool is_executed =
      outcome == BatchOutcome::kExecuted && encoded_replies_.size() == batch->command_count;
  if (outcome == BatchOutcome::kVoid) CIDREL_PROBE("proxy.void_batch");
  for (const Request& request : batch->requests) {
    if (request.connection != nullptr) prefetch_object(*request.connection);
  }
  while (!batch->requests.empty()) {
    Request& request = batch->requests.front();
    unindex_request(request);
    if (const auto deferral =
            is_executed ? decode_deferral(encoded_replies_[request.batch_index]) : std::nullopt) {
      --commit_counts_[static_cast<size_t>(path)];
      requeue_request(request, *deferral, *batch);
      continue;
    }
    unlink_request(request);
    if (is_executed) {
      tracer_.record_commit(commands_, request.bytes,
                            {0, request.arrival_time, batch->submit_time, now_});
      Connection* connection = request.connection;
      // The client gets any other reply only after those to earlier commands.
      const bool is_first = connection != nullptr && &connection->requests.front() == &request;
      answer_request(request, encoded_replies_[request.batch_index], *batch);
      if (is_first && !is_draining_) restart_timeouts(*connection);
    } else if (outcome == BatchOutcome::kMalformed) {
      connections_.fail_request(
          request, "ERR",
          fmt::format("the replicas cannot execute this proxy's batches (format version {})",
                      kBatchFormatVersion));
    } else {
      connections_.fail_request(
          request, "TIMEOUT",
          fmt::format("{}; {}",
                      outcome == BatchOutcome::kVoid
                          ? "the command was delayed beyond dedup.retention_commands"
                          : "the leader's results are malformed",
                      kUnknownOutcome));
    }
  }
  drop_finished_batches();
}

void Batcher::handle_loss(uint64_t sequence, MonotonicTime send_time) {
  Batch* batch = find_batch(sequence);
  if (batch == nullptr) return;
  flow_.record_loss(now_, send_time, batch->size, ++batch->loss_count);
}

void Batcher::requeue_request(Request& request, Deferral deferral, const Batch& batch) {
  if (request.connection == nullptr) return connections_.finish_request(request);
  Connection& connection = *request.connection;
  if (!std::exchange(request.was_requeued, true)) {
    request.first_known_position = batch.known_position;
    request.first_known_index = batch.known_index;
  }
  request.had_earlier_window |= batch.known_position < request.first_known_position;
  if (deferral == Deferral::kSkipped) {
    ++connection.stream.generation;
  } else {
    ++deferral_count_;
    request.deferral_count = std::min<uint8_t>(request.deferral_count + 1, kSaturatedDeferralCount);
    request.is_new_id = deferral == Deferral::kNewId;
    request.superseded_position = decode_superseded_position(encoded_replies_[request.batch_index]);
    request.may_execute_later |= batch.kind == BatchKind::kNormal;
  }
  request.state = Request::State::kQueued;
  request.batch_hook.unlink();
  insert_in_order(connection, request);
  --connection.submitted_count;
  connection.stream.accepts_dependents = false;
  if (deferral == Deferral::kReading && request.deferral_count > kImmediateDeferralCount) {
    CIDREL_PROBE("proxy.deferral_backoff");
    connection.backoff_hook.unlink();
    connection.backoff_end_time =
        now_ + kFirstDeferralDelay * (1 << (request.deferral_count - kImmediateDeferralCount - 1));
    last_spaced_time_ =
        std::clamp(last_spaced_time_ + kDeferralSpacing, now_, now_ + kMaxDeferralDelay);
    connection.backoff_end_time = std::max(connection.backoff_end_time, last_spaced_time_);
    backoff_connections_.insert(connection);
  }
  update_readiness(connection);
}

// The client of a paused connection cannot tell the proxy's queue from that of its socket, where no
// timeout runs. So its pipeline is served however slowly it advances.
void Batcher::restart_timeouts(Connection& connection) {
  if (connection.peak_request_count != Connection::kPausedCount || connection.requests.empty() ||
      now_ - connection.requests.front().arrival_time < request_timeout_ / kRestartDivisor) {
    return;
  }
  for (Request& request : connection.requests) {
    if (!request.timeout_hook.is_linked()) continue;
    request.arrival_time = now_;
    request.timeout_hook.unlink();
    unanswered_requests_.push_back(request);
  }
}

void Batcher::record_reply(const Request& request, size_t reply_bytes, const Batch& batch) {
  if (request.spec->is_write()) return flow_.record_write(reply_.position, batch.known_position);
  uint32_t& recent_bytes = recent_reply_bytes_[request.spec->opcode];
  recent_bytes = std::max(static_cast<uint32_t>(reply_bytes),
                          recent_bytes - recent_bytes / kReplyDecayDivisor);
}

void Batcher::answer_request(Request& request, ByteView encoded_reply, const Batch& batch) {
  request_latency_.record(now_ - request.arrival_time);
  if (!decode_reply(encoded_reply, commands_.get_status_names(), reply_)) {
    return connections_.fail_request(
        request, "TIMEOUT",
        fmt::format("this proxy cannot decode the leader's reply; {}", kUnknownOutcome));
  }
  record_reply(request, encoded_reply.size(), batch);
  const bool is_refused = reply_.error.starts_with("NOSPACE");
  if (is_refused && request.connection != nullptr) [[unlikely]] {
    uint64_t& sequence = request.connection->first_refused_sequence;
    sequence = std::min(sequence, request.stream_sequence);
  }
  // In a batch group, the delayed copy is classified against a later window, where its request ID
  // may no longer collide. NOSPACE would promise that the attempt has no effect.
  if (request.may_execute_later && is_refused) {
    return connections_.fail_request(
        request, "TIMEOUT",
        fmt::format("the replicas ran out of disk or memory while the command was deferred; {}",
                    kUnknownOutcome));
  }
  // SINCE may be inside that window, where a delayed copy of the batch cancels the request ID.
  if (request.had_earlier_window && request.spec->is_write() &&
      reply_.error.starts_with("FORGOTTEN")) {
    return connections_.fail_request(
        request, "TIMEOUT",
        fmt::format("SINCE left dedup.retention_commands while the command was deferred; {}",
                    kUnknownOutcome));
  }
  Connection* connection = request.connection;
  if (connection != nullptr && connection->log_read == &request &&
      reply_.shape == ReplyShape::kPosition) {
    request.state = Request::State::kReadingLog;
    return tail_handler_(*connection, reply_.position);
  }
  RespWriter writer = ConnectionTable::start_reply(request);
  if (request.spec->opcode == kLogInfoOpcode && reply_.shape == ReplyShape::kArray) {
    render_log_info(reply_, format_log_id(log_id_), writer);
  } else {
    render_reply(reply_, writer);
  }
  connections_.finish_request(request);
}

void Batcher::expire_request(Request& request, Submitter& submitter) {
  const bool is_submitted = request.state == Request::State::kSubmitted;
  const bool has_quorum = submitter.has_quorum();
  if (!is_submitted && has_quorum) return refuse_request(request);
  CIDREL_PROBE("proxy.request_timeout");
  if (Connection* connection = request.connection;
      !has_quorum && connection != nullptr && !connections_.accepts_command(*connection) &&
      (connection->log_read == nullptr || !connection->input.empty())) {
    // Each further command of the paused pipeline would otherwise start a timeout of its own.
    if (now_ > refusal_end_time_) refusal_start_time_ = now_;
    refusal_end_time_ = now_ + kRefusalPeriod;
  }
  unindex_request(request);
  unlink_request(request);
  if (is_submitted && find_batch(request.batch_sequence)->requests.empty()) {
    submitter.abandon(request.batch_sequence);
    drop_finished_batches();
  }
  connections_.fail_request(
      request, "TIMEOUT",
      fmt::format("no quorum committed the command within {} ms{}; {}",
                  convert_to_milliseconds(std::min(request_timeout_, now_ - request.arrival_time)),
                  has_quorum ? "" : fmt::format(" ({})", submitter.describe_unavailability()),
                  kUnknownOutcome));
}

void Batcher::refuse_request(Request& request) {
  unlink_request(request);
  if (request.was_requeued) {
    return connections_.fail_request(
        request, "TIMEOUT",
        fmt::format("the command was deferred for {} ms; {}",
                    convert_to_milliseconds(now_ - request.arrival_time), kUnknownOutcome));
  }
  connections_.fail_request(
      request, "OVERLOADED",
      fmt::format("this attempt was refused after {} ms in the proxy's queue; {}",
                  convert_to_milliseconds(now_ - request.arrival_time), kOverloadAdvice));
}

void Batcher::refuse_without_quorum(Submitter& submitter) {
  if (now_ > refusal_end_time_) {
    refusal_start_time_ = unanswered_requests_.front().arrival_time +
                          std::max(request_timeout_ / kQuorumWaitDivisor,
                                   kRoundTripsPerFailover * submitter.get_round_trip());
  }
  const auto is_unsent = [](const Request& request) {
    return request.state == Request::State::kQueued && !request.was_requeued;
  };
  std::string message;
  while (!unanswered_requests_.empty()) {
    const Request& newest = unanswered_requests_.back();
    if (newest.arrival_time < refusal_start_time_ || !is_unsent(newest)) return;
    refusal_end_time_ = now_ + kRefusalPeriod;
    // The refusal reaches the client only after the replies to its earlier commands.
    Request& request = newest.connection->requests.front();
    if (!is_unsent(request)) {
      expire_request(request, submitter);
      continue;
    }
    if (message.empty()) {
      message = fmt::format("this attempt was refused without a quorum ({}); {}",
                            submitter.describe_unavailability(), kOverloadAdvice);
    }
    unlink_request(request);
    connections_.fail_request(request, "OVERLOADED", message);
  }
}

void Batcher::unlink_request(Request& request) {
  if (slow_log_.is_slow(now_ - request.arrival_time)) [[unlikely]] {
    const Batch* batch =
        request.state == Request::State::kSubmitted ? find_batch(request.batch_sequence) : nullptr;
    const MonotonicTime submit_time =
        batch != nullptr ? std::max(batch->submit_time, request.arrival_time) : now_;
    slow_log_.add_entry(request, submit_time - request.arrival_time, now_ - submit_time);
  }
  request.batch_hook.unlink();
  request.timeout_hook.unlink();
  if (request.connection == nullptr) return;
  if (request.deferral_count > 0) request.connection->backoff_hook.unlink();
  if (request.state == Request::State::kSubmitted) {
    --request.connection->submitted_count;
    request.connection->ready_time = now_;
  }
  update_readiness(*request.connection);
}

Batcher::Batch* Batcher::find_batch(uint64_t sequence) {
  const auto batch = std::ranges::lower_bound(batches_, sequence, {}, &Batch::sequence);
  return batch != batches_.end() && batch->sequence == sequence ? &*batch : nullptr;
}

void Batcher::drop_finished_batches() {
  while (!batches_.empty() && batches_.front().requests.empty()) batches_.pop_front();
}

void Batcher::report_metrics(MetricSink& sink) const {
  constexpr std::string_view kCommitsName = "proxy_commits_total";
  constexpr std::string_view kCommitsHelp = "Committed commands, reads and retries included.";
  sink.add_counter({kCommitsName, kCommitsHelp, "path=\"fast\""},
                   get_commit_count(CommitPath::kFast));
  sink.add_counter({kCommitsName, kCommitsHelp, "path=\"slow\""},
                   get_commit_count(CommitPath::kSlow));
  sink.add_counter({"proxy_deferrals_total",
                    "Commands submitted again because their request ID needed a disk read."},
                   deferral_count_);
  sink.add_counter(
      {"proxy_coalesced_commands_total", "Retries that shared the commit of an earlier attempt."},
      coalesced_count_);
  sink.add_histogram({"proxy_queue_seconds", "From parsing a command to submitting its batch."},
                     queue_latency_);
  sink.add_histogram({"proxy_commit_seconds", "From submitting a command to its commit."},
                     commit_latency_);
  sink.add_histogram({"proxy_request_seconds", "From parsing a command to its commit."},
                     request_latency_);
}

}  // namespace cidrel
