#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <list>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/time.h"
#include "base/types.h"
#include "proxy/connection_id.h"
#include "proxy/connection_stream.h"
#include "proxy/resp_parser.h"
#include "proxy/resp_writer.h"
#include "proxy/shared_reply.h"
#include "state/command.h"

namespace cidrel {

struct Connection;
struct User;

using ListHook =
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

template <typename T, ListHook T::* kHook>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::member_hook<T, ListHook, kHook>,
                                             boost::intrusive::constant_time_size<false>>;

// A command whose reply is not yet in its connection's output.
struct Request {
  enum class State : uint8_t {
    kQueued,      // `bytes` is the canonical command.
    kSubmitted,   // In an uncommitted batch.
    kReadingLog,  // A LOG.READ whose LOG.TAIL has committed.
    kAnswered,    // `bytes` is the reply, which waits for those of earlier requests.
  };

  // Null once the connection has closed; only a submitted request outlives it.
  Connection* connection = nullptr;
  const CommandSpec* spec = nullptr;
  State state = State::kQueued;
  RespFormat format;
  // It was deferred or skipped. An earlier copy of that batch may have executed it.
  bool was_requeued = false;
  bool is_in_stream = false;  // It has been submitted in a segment.
  uint8_t deferral_count = 0;
  bool is_new_id = false;  // The last deferral said so, and it is no longer deferrable.
  // It was deferred in a batch that admits writes. A delayed copy of that batch may execute it.
  bool may_execute_later = false;
  // A requeued batch had a known position below `first_known_position`.
  bool had_earlier_window = false;
  bool is_joinable = false;  // It is in Batcher::joinable_requests_.
  uint32_t charged_bytes = 0;
  uint32_t max_result_bytes = 0;
  uint32_t batch_index = 0;
  uint64_t batch_sequence = 0;
  uint64_t stream_sequence = 0;
  MonotonicTime arrival_time;
  Position first_known_position;  // Once requeued: that of its first batch.
  LogIndex first_known_index;     // Likewise.
  Position superseded_position;   // If `is_new_id`: see NewIdProof.
  Bytes bytes;

  ListHook connection_hook;
  ListHook batch_hook;  // In the connection's `queued_requests`, and then in a batch.
  ListHook timeout_hook;
};

using RequestQueue = IntrusiveList<Request, &Request::batch_hook>;

// Consecutive replies of one connection. At most one of the members is set.
struct OutputChunk {
  Bytes bytes;
  SharedReplyPointer shared_reply;

  size_t get_size() const { return shared_reply ? shared_reply->get_size() : bytes.size(); }
};

enum class PasswordCheck : uint8_t { kNone, kRunning, kAccepted, kRejected };

struct Connection {
  // The first command of `input` waits for a password check or a scan turn.
  bool is_command_deferred() const {
    return password_check == PasswordCheck::kRunning || scan_hook.is_linked();
  }

  ConnectionId id;
  RespFormat format;
  // While it runs, the AUTH or HELLO command stays in `input`; afterwards it is parsed again.
  PasswordCheck password_check = PasswordCheck::kNone;
  bool has_input_ended = false;
  bool has_peer_closed = false;    // It sends no more, but some of its input may still be unread.
  bool has_scan_permit = false;    // See ConnectionTable::acquire_scan_permit().
  bool is_closing = false;         // No further command is accepted.
  bool is_in_transaction = false;  // Between MULTI and EXEC or DISCARD.
  RespParser parser;
  Bytes input;
  // Unsent replies are `output` from `output_offset` on, then `later_outputs`. They are kept in
  // chunks, so that a large backlog is never copied.
  OutputChunk output;
  size_t output_offset = 0;
  std::list<OutputChunk> later_outputs;
  size_t output_bytes = 0;             // Of all chunks.
  bool ignores_other_buffers = false;  // See ConnectionTable::exempt_blocked_connection().
  size_t tls_input_bytes = 0;          // Received, but not yet in `input`.
  size_t charged_buffer_bytes = 0;
  MonotonicTime progress_time;  // When its buffers were last empty, or last shrank.

  IntrusiveList<Request, &Request::connection_hook> requests;  // In the order received.
  RequestQueue queued_requests;
  // A LOG.READ, always the last of `requests`: later commands must not affect its result.
  Request* log_read = nullptr;
  SharedReplyPointer log_reply;  // Replaces the `bytes` of an answered `log_read`.
  uint32_t request_count = 0;
  uint32_t submitted_count = 0;
  ConnectionStream stream;
  // The highest `request_count` since it was 0, or kPausedCount once backpressure has paused the
  // connection.
  static constexpr uint32_t kPausedCount = UINT32_MAX;
  uint32_t peak_request_count = 0;
  // Its current pipeline has grown while its replies were late.
  bool is_open_loop = false;
  // The `stream_sequence` of the first write of its current pipeline that got NOSPACE. Later ones
  // may depend on it.
  uint64_t first_refused_sequence = UINT64_MAX;
  MonotonicTime open_loop_wait_time;  // See FlowController::record_open_loop_wait().
  MonotonicTime ready_time;           // When `ready_hook` was linked, or a command last committed.
  size_t request_bytes = 0;

  ListHook ready_hook;
  ListHook changed_hook;
  ListHook resumable_hook;
  ListHook scan_hook;
  ListHook authentication_hook;
  MonotonicTime authentication_deadline;
  // Linked while its first queued request, which was deferred, waits for `backoff_end_time`.
  boost::intrusive::set_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>
      backoff_hook;
  MonotonicTime backoff_end_time;

  std::shared_ptr<const User> user;
  uint64_t client_id = 0;  // Never used again, unlike `id`.
  std::string client_name;
  std::string peer_address;
};

}  // namespace cidrel
