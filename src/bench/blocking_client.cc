#include "bench/blocking_client.h"

#include <poll.h>

#include <thread>

#include "check/resp.h"
#include "clock/software_clock.h"

namespace cidrel::bench {
namespace {

// A paused proxy is left after the first timeout. Each timeout doubles it, for a slow cluster.
constexpr Duration kFirstReplyTimeout = 2s;
constexpr Duration kMaxReplyTimeout = 16s;
constexpr Duration kRetryTimeout = 60s;
constexpr Duration kRetryDelay = 20ms;
constexpr size_t kReadBufferBytes = size_t{256} << 10;

}  // namespace

BlockingClient::BlockingClient(Endpoints endpoints, uint64_t first_connection_id)
    : endpoints_(std::move(endpoints)),
      connection_id_(first_connection_id),
      read_buffer_(kReadBufferBytes) {}

Result<check::Attempt> BlockingClient::call(ByteView command, size_t reply_count) {
  const MonotonicTime start = read_monotonic_time();
  reply_timeout_ = kFirstReplyTimeout;
  for (size_t failure_count = 1;; ++failure_count) {
    const Result<ByteView> reply = call_once(command, reply_count);
    const MonotonicTime now = read_monotonic_time();
    const ByteView code = reply ? check::get_error_code(*reply) : ByteView{};
    if (reply && code.empty()) return check::Attempt{connection_id_, start, now, command, *reply};

    // A cluster that has never been reached is not waited for.
    const bool is_transient =
        reply ? code == "TIMEOUT" || code == "OVERLOADED"
              : reply.get_error().error_number != EXDEV &&
                    (!endpoints_.cluster_id.empty() || failure_count < endpoints_.servers.size());
    if (!is_transient || now - start > kRetryTimeout) {
      Error error =
          make_error("{}: {}: {}", endpoints_.servers[server_index_].address.to_string(),
                     check::describe_value(command),
                     reply ? reply->substr(1, reply->size() - 3) : reply.get_error().message);
      if (is_transient || code == "NOSPACE") error.error_number = EAGAIN;
      stream_ = {};  // Further replies may follow.
      return error;
    }
    stream_ = {};
    server_index_ = (server_index_ + 1) % endpoints_.servers.size();
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Result<ByteView> BlockingClient::call_with_timeout(ByteView command, size_t reply_count,
                                                   Duration timeout) {
  reply_timeout_ = timeout;
  Result<ByteView> reply = call_once(command, reply_count);
  if (!reply || reply->starts_with('-')) stream_ = {};  // Further replies may follow.
  return reply;
}

void BlockingClient::send_ahead(ByteView command) {
  if (command_sent_ahead_ == command) return;
  // The reply to an earlier command would be taken for this one's.
  if (!std::exchange(command_sent_ahead_, Bytes(command)).empty()) stream_ = {};
  if (!stream_.is_open()) return;
  output_.append(command);
  if (!stream_.write_some(output_)) stream_ = {};
}

Result<ByteView> BlockingClient::call_once(ByteView command, size_t reply_count) {
  const Bytes command_sent_ahead = std::exchange(command_sent_ahead_, {});
  if (stream_.is_open() && !command_sent_ahead.empty()) {
    if (command_sent_ahead == command) return receive_reply();
    stream_ = {};
  }
  if (!stream_.is_open()) {
    ++connection_id_;
    CIDREL_ASSIGN_OR_RETURN(
        stream_, Stream::connect(endpoints_.servers[server_index_], endpoints_.tls_context.get()));
    output_ = endpoints_.handshake_command;
    CIDREL_ASSIGN_OR_RETURN(const ByteView reply, receive_reply());
    if (reply.starts_with('-')) return reply;
    CIDREL_RETURN_IF_ERROR(check_cluster_id());
  }
  output_ = command;
  return receive_reply(reply_count);
}

Status BlockingClient::check_cluster_id() {
  constexpr ByteView kField = "\ncluster_id:";
  output_ = check::encode_command({"INFO"});
  CIDREL_ASSIGN_OR_RETURN(const ByteView reply, receive_reply());
  const size_t field_offset = reply.find(kField);
  if (field_offset == ByteView::npos) {
    return make_error("INFO got {}, without a cluster_id", check::describe_value(reply));
  }
  ByteView cluster_id = reply.substr(field_offset + kField.size());
  cluster_id = cluster_id.substr(0, cluster_id.find('\r'));
  if (endpoints_.cluster_id.empty()) endpoints_.cluster_id = cluster_id;
  if (endpoints_.cluster_id == cluster_id) return {};
  stream_ = {};
  return Error{fmt::format("the proxy belongs to cluster {:?}, but the run began on cluster {:?}",
                           cluster_id, endpoints_.cluster_id),
               EXDEV};
}

Result<ByteView> BlockingClient::receive_reply(size_t reply_count) {
  const MonotonicTime deadline = read_monotonic_time() + reply_timeout_;
  input_.clear();
  // An array is scanned by element, so that each byte of a large reply is scanned about once.
  size_t scanned_size = 0;
  for (int64_t missing_element_count = 0; reply_count > 0 || missing_element_count > 0;) {
    check::RespReader reader(ByteView(input_).substr(scanned_size));
    int64_t element_count = 0;
    if (missing_element_count == 0 && reader.get_remainder().starts_with('*')) {
      element_count = std::max<int64_t>(reader.read_array_header(), 0);
    } else if (const ByteView value = reader.read_value();
               missing_element_count == 0 && value.starts_with('-')) {
      return value;
    }
    if (reader.is_ok()) {
      scanned_size = input_.size() - reader.get_remainder().size();
      if (missing_element_count == 0) --reply_count;
      missing_element_count =
          missing_element_count == 0 ? element_count : missing_element_count - 1;
    } else if (reader.get_state() == check::RespReader::State::kTruncated) {
      CIDREL_RETURN_IF_ERROR(wait_for_input(deadline));
    } else {
      return make_error("malformed reply at byte {} of {}", scanned_size, input_.size());
    }
  }
  return ByteView(input_);
}

Status BlockingClient::wait_for_input(MonotonicTime deadline) {
  while (read_monotonic_time() < deadline) {
    CIDREL_RETURN_IF_ERROR(stream_.write_some(output_));
    CIDREL_ASSIGN_OR_RETURN(const size_t size, stream_.read_some(read_buffer_));
    input_.append(read_buffer_.data(), size);
    if (size > 0) return {};
    // Unsent output means that the connection or its handshake is still in progress.
    pollfd readable{.fd = stream_.get_socket(), .events = POLLIN};
    ::poll(&readable, 1, output_.empty() ? 100 : 1);
  }
  const Duration timeout =
      std::exchange(reply_timeout_, std::min(2 * reply_timeout_, kMaxReplyTimeout));
  return make_error("no reply within {} s", timeout / 1s);
}

Result<Position> fetch_tail(BlockingClient& client) {
  CIDREL_ASSIGN_OR_RETURN(const check::Attempt attempt,
                          client.call(check::encode_command({"LOG.TAIL"})));
  check::RespReader reader(attempt.reply);
  const Position tail{static_cast<uint64_t>(reader.read_integer())};
  if (!reader.is_ok()) return make_error("LOG.TAIL got {}", check::describe_value(attempt.reply));
  return tail;
}

}  // namespace cidrel::bench
