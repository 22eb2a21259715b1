#include "proxy/proxy_core.h"

#include "base/audit_log.h"
#include "base/logging.h"
#include "base/prefetch.h"
#include "protocol/client/submitter.h"
#include "protocol/membership/membership_change.h"
#include "protocol/membership/peer_router.h"
#include "protocol/types/log_rpc.h"
#include "protocol/types/membership.h"
#include "proxy/command_dispatcher.h"

namespace cidrel {
namespace {

constexpr size_t kLargeReadBytes = size_t{64} << 10;
constexpr size_t kSmallReadBytes = size_t{2} << 10;
// The input that is read behind a waiting LOG.READ, about as much as a default TCP window.
constexpr size_t kLogReadInputBytes = size_t{128} << 10;
// Each resumption parses about one large read at most.
constexpr size_t kMaxResumptionsPerPoll = 8;
// Otherwise clients without credentials could hold every connection that the proxy may have.
constexpr Duration kAuthenticationTimeout = 30s;

bool loses_permission(const Connection& connection, const std::vector<UserConfig>& users) {
  if (!connection.user) return !users.empty();
  const UserConfig& current = connection.user->config;
  return std::ranges::none_of(users, [&](const UserConfig& user) {
    return user.name == current.name && user.password_hash == current.password_hash &&
           user.role >= current.role;
  });
}

}  // namespace

class ProxyCore::Implementation {
 public:
  Implementation(const ProxyIdentity& identity, const ProxyOptions& options,
                 const ProtocolOptions& protocol_options, const StateMachine& state_machine,
                 MessageSender& sender, PeerRpcClient& rpc_client,
                 TaskRunnerFactory& runner_factory, ClockReading now)
      : request_timeout(options.request_timeout),
        commands(state_machine),
        catalog(commands),
        connections(options, std::bind_front(&Implementation::detach_connection, this)),
        flow(protocol_options.max_in_flight_bytes, options, protocol_options.fixed_release_delay),
        batcher(options, identity.incarnation, commands, connections, flow,
                [this](Connection& connection, Position tail) {
                  if (reauthorize_log_read(connection)) {
                    log_reader.handle_tail(current_time, connection, tail);
                  }
                }),
        router(sender, &rpc_client),
        submitter(identity.replica_count, identity.incarnation, protocol_options, router,
                  batcher.get_commit_listener(), now),
        log_rpc_client(router),
        log_reader(options, commands, connections, log_rpc_client, runner_factory,
                   [this](Connection& connection) {
                     batcher.repeat_tail_request(current_time, *connection.log_read);
                   }),
        authenticator(runner_factory, std::bind_front(&Implementation::end_password_check, this)),
        connection_commands(identity, catalog, connections, authenticator, batcher.get_slow_log(),
                            [this] { return get_status(); }),
        dispatcher(commands, catalog, connections, connection_commands, batcher, log_reader),
        current_time(now.monotonic),
        clock_offset(now.local.time_since_epoch() - now.monotonic.time_since_epoch()) {}

  void process_input(MonotonicTime now, Connection& connection, ByteView input) {
    set_time(now);
    dispatcher.process_input(now, connection, input);
    // A client that has gone looks like one that has half-closed, so its BLOCK must end.
    if (connection.has_peer_closed) {
      log_reader.limit_blocking(connection, now + request_timeout);
      authenticator.demote_attempt(connection.id);
    }
    connections.enforce_buffer_limit();
  }

  // Counts once for a connection, if it is called before `has_peer_closed` is set.
  void record_close(const Connection& connection) {
    if (connection.has_peer_closed || connection.requests.empty()) return;
    const Request& request = connection.requests.front();
    if (request.timeout_hook.is_linked())
      flow.record_abandonment(current_time - request.arrival_time);
  }

  void start_authentication_timeout(Connection& connection) {
    if (!authenticator.has_users()) return;
    connection.authentication_deadline = current_time + kAuthenticationTimeout;
    new_connections_.push_back(connection);
  }

  // A LOG.READ may outlast its user. Returns false if it has been answered with NOAUTH.
  bool reauthorize_log_read(Connection& connection) {
    Request& request = *connection.log_read;
    RespWriter writer = ConnectionTable::start_reply(request);
    if (connection_commands.authorize(connection, UserRole::kRead, "LOG.READ", writer)) return true;
    log_reader.detach_connection(connection);
    connections.finish_request(request);
    return false;
  }

  void set_time(MonotonicTime now) {
    current_time = now;
    batcher.set_time(now);
    connections.set_time(now);
  }

  void handle_message(ClockReading now, PeerId source, ByteView message) {
    set_time(now.monotonic);
    const LogId previous_log_id = submitter.get_log_id();
    submitter.handle_message(now, router.translate_source(source), message);
    batcher.get_tracer().record_reply(submitter.get_reply_delay());
    if (submitter.get_log_id() == previous_log_id) return;
    log_rpc_client.set_log_id(submitter.get_log_id());
    dispatcher.confirm_execution_version();
    if (previous_log_id == LogId{}) return;
    // All replies on one connection come from one log, so a client need ask for log_id only once.
    log_event(LogLevel::kWarning, "log_changed", "log_id is now {:?}; closing {} connections",
              format_log_id(submitter.get_log_id()), connections.get_connection_count());
    connections.visit_connections(
        [&](Connection& connection) { connections.abort_connection(connection); });
    batcher.drop_batches();
    log_reader.drop_cached_pages();
  }

  MonotonicTime poll(ClockReading now) {
    set_time(now.monotonic);
    clock_offset = now.local.time_since_epoch() - now.monotonic.time_since_epoch();
    for (size_t count = 0; count < kMaxResumptionsPerPoll; ++count) {
      Connection* connection = connections.take_resumable_connection();
      if (connection == nullptr) break;
      process_input(now.monotonic, *connection, {});
      connections.mark_changed(*connection);
    }
    if (Connection* connection = connections.take_scanning_connection()) {
      connection->has_scan_permit = true;
      process_input(now.monotonic, *connection, {});
      connection->has_scan_permit = false;
      connections.mark_changed(*connection);
    }
    submitter.set_position_watched(log_reader.has_blocked_readers());
    MonotonicTime next_time = submitter.poll(now);
    // A new batch has resend times of its own.
    if (batcher.poll(now, submitter)) next_time = submitter.poll(now);
    next_time =
        std::min({next_time, log_reader.poll(now.monotonic, submitter),
                  batcher.get_next_poll_time(submitter), abort_unauthenticated_connections()});
    connections.enforce_buffer_limit();
    return connections.has_resumable_connection() || connections.has_scanning_connection()
               ? now.monotonic
               : next_time;
  }

  ProxyStatus get_status() const {
    const bool is_ready = !is_draining && submitter.has_quorum();
    return {.fast_commits = batcher.get_commit_count(CommitPath::kFast),
            .slow_commits = batcher.get_commit_count(CommitPath::kSlow),
            .connection_count = connections.get_connection_count(),
            .log_id = format_log_id(submitter.get_log_id()),
            .is_ready = is_ready,
            .reason = is_ready      ? ""
                      : is_draining ? "the proxy is shutting down"
                                    : submitter.describe_unavailability(),
            .wall_time_us = (current_time.time_since_epoch() + clock_offset) / 1us};
  }

  const Duration request_timeout;
  const CommandTable commands;
  const CommandCatalog catalog;
  ConnectionTable connections;
  FlowController flow;
  Batcher batcher;
  PeerRouter router;
  Submitter submitter;
  LogRpcClient log_rpc_client;
  LogReader log_reader;
  Authenticator authenticator;
  ConnectionCommands connection_commands;
  CommandDispatcher dispatcher;
  MonotonicTime current_time;
  Duration clock_offset;  // The wall time minus the monotonic time.
  bool is_draining = false;

 private:
  void detach_connection(Connection& connection) {
    record_close(connection);
    batcher.detach_connection(connection);
    log_reader.detach_connection(connection);
    if (connection.password_check == PasswordCheck::kRunning) {
      log_audit_event({"audit_login", "abandoned", authenticator.get_attempted_user(connection.id),
                       connection.peer_address, "AUTH"});
    }
    authenticator.cancel_attempt(connection.id);
  }

  // Returns the time of the next call.
  MonotonicTime abort_unauthenticated_connections() {
    for (; !new_connections_.empty(); new_connections_.pop_front()) {
      Connection& connection = new_connections_.front();
      if (connection.authentication_deadline > current_time)
        return connection.authentication_deadline;
      if (!connection.user && authenticator.has_users()) connections.abort_connection(connection);
    }
    return kNever;
  }

  void end_password_check(ConnectionId id, bool is_match) {
    Connection& connection = connections.get_connection(id);
    connection.password_check = is_match ? PasswordCheck::kAccepted : PasswordCheck::kRejected;
    connections.mark_resumable(connection);
  }

  IntrusiveList<Connection, &Connection::authentication_hook> new_connections_;  // By deadline.
};

ProxyCore::ProxyCore(const ProxyIdentity& identity, const ProxyOptions& options,
                     const ProtocolOptions& protocol_options, const StateMachine& state_machine,
                     MessageSender& sender, PeerRpcClient& rpc_client,
                     TaskRunnerFactory& runner_factory, ClockReading now)
    : implementation_(std::make_unique<Implementation>(identity, options, protocol_options,
                                                       state_machine, sender, rpc_client,
                                                       runner_factory, now)) {}

ProxyCore::~ProxyCore() = default;

Connection& ProxyCore::get_connection(ConnectionId id) const {
  return implementation_->connections.get_connection(id);
}

ConnectionId ProxyCore::open_connection(std::string peer_address) {
  Connection& connection = implementation_->connections.open_connection(std::move(peer_address));
  if (implementation_->is_draining) implementation_->connections.stop_accepting(connection);
  implementation_->start_authentication_timeout(connection);
  return connection.id;
}

void ProxyCore::close_connection(ConnectionId id) {
  implementation_->connections.close_connection(get_connection(id));
}

void ProxyCore::prefetch_connection(ConnectionId id) const { prefetch_object(get_connection(id)); }

size_t ProxyCore::get_input_capacity(ConnectionId id) const {
  const Connection& connection = get_connection(id);
  const ConnectionTable& connections = implementation_->connections;
  if (connection.has_input_ended) return 0;
  // The input of a closing connection is discarded, so that a client that sends its whole pipeline
  // before it reads gets to the replies.
  if (connection.is_closing) return kLargeReadBytes;
  if (connections.accepts_command(connection) && !connection.resumable_hook.is_linked()) {
    return connections.is_buffer_memory_low() ? kSmallReadBytes : kLargeReadBytes;
  }
  // A little is read during backpressure too, to notice when a blocked reader goes away.
  // A close_notify of TLS is found only by reading up to it.
  const bool is_reading_ahead = connection.log_read != nullptr && connections.allows_read_ahead();
  return connection.input.size() < (is_reading_ahead ? kLogReadInputBytes : kSmallReadBytes)
             ? kSmallReadBytes
             : 0;
}

void ProxyCore::handle_input(ClockReading now, ConnectionId id, ByteView input) {
  implementation_->process_input(now.monotonic, get_connection(id), input);
}

void ProxyCore::set_tls_input_bytes(ClockReading now, ConnectionId id, size_t size) {
  Connection& connection = get_connection(id);
  if (std::exchange(connection.tls_input_bytes, size) == size) return;
  implementation_->set_time(now.monotonic);
  implementation_->connections.record_input(connection, /*has_parsed_command=*/false);
  implementation_->connections.enforce_buffer_limit();
}

void ProxyCore::handle_input_end(ClockReading now, ConnectionId id) {
  get_connection(id).has_input_ended = true;
  handle_peer_close(now, id);
}

void ProxyCore::handle_peer_close(ClockReading now, ConnectionId id) {
  implementation_->set_time(now.monotonic);
  implementation_->record_close(get_connection(id));
  get_connection(id).has_peer_closed = true;
  implementation_->process_input(now.monotonic, get_connection(id), {});
}

ByteView ProxyCore::get_output(ConnectionId id) const {
  const Connection& connection = get_connection(id);
  const auto& [bytes, shared_reply] = connection.output;
  return shared_reply ? shared_reply->get_bytes_at(connection.output_offset)
                      : ByteView(bytes).substr(connection.output_offset);
}

SharedOutput ProxyCore::get_shared_output(ConnectionId id) const {
  const Connection& connection = get_connection(id);
  return {connection.output.shared_reply, connection.output_offset};
}

void ProxyCore::consume_output(ClockReading now, ConnectionId id, size_t size) {
  implementation_->set_time(now.monotonic);
  implementation_->connections.consume_output(get_connection(id), size);
}

bool ProxyCore::is_finished(ConnectionId id) const {
  const Connection& connection = get_connection(id);
  return connection.is_closing && connection.requests.empty() && connection.output_bytes == 0;
}

std::optional<ConnectionId> ProxyCore::take_changed_connection() {
  const Connection* connection = implementation_->connections.take_changed_connection();
  return connection != nullptr ? std::optional(connection->id) : std::nullopt;
}

void ProxyCore::set_membership(ClockReading now, const Membership& membership,
                               std::string_view zone) {
  const auto learner = std::ranges::find(membership.learners, zone, &Member::zone);
  const bool uses_learner = learner != membership.learners.end() &&
                            std::ranges::count(membership.voters, zone, &Member::zone) == 0;
  implementation_->router.set_learner_route(uses_learner ? learner->slot : kMaxMembers);
  implementation_->log_reader.set_uses_learner(uses_learner);
  implementation_->dispatcher.set_execution_version(membership.versions.execution);
  implementation_->batcher.set_cluster_version(membership.versions.cluster);
  implementation_->router.set_routes(membership.list_voter_slots());
  publish_replica_names(membership, membership.list_voter_slots());
  implementation_->submitter.enter_generation(now, membership.get_voter_count());
}

void ProxyCore::add_replaced_log(LogId id) { implementation_->submitter.add_replaced_log(id); }

void ProxyCore::set_logged_program(uint64_t program) {
  implementation_->batcher.set_logged_program(program);
}

void ProxyCore::handle_message(ClockReading now, PeerId source, ByteView message) {
  implementation_->handle_message(now, source, message);
}

MonotonicTime ProxyCore::poll(ClockReading now) { return implementation_->poll(now); }

bool ProxyCore::has_ready_work() const {
  const ConnectionTable& connections = implementation_->connections;
  return connections.has_changed_connection() || connections.has_resumable_connection();
}

MonotonicTime ProxyCore::get_spacing_end_time() const {
  return implementation_->flow.get_spacing_end_time(implementation_->submitter.get_load());
}

void ProxyCore::start_draining(ClockReading now) {
  implementation_->is_draining = true;
  implementation_->batcher.start_draining();
  implementation_->connections.visit_connections([&](Connection& connection) {
    implementation_->connections.stop_accepting(connection);
    implementation_->log_reader.limit_blocking(connection, now.monotonic);
  });
}

void ProxyCore::replace_users(const std::vector<UserConfig>& users) {
  // The commands that a cut-off proxy holds may have arrived after the `reload` that it has missed.
  if (!implementation_->submitter.has_quorum()) {
    implementation_->connections.visit_connections([&](Connection& connection) {
      if (!connection.queued_requests.empty() && loses_permission(connection, users)) {
        implementation_->connections.abort_connection(connection);
      }
    });
  }
  implementation_->authenticator.replace_users(users);
  implementation_->connections.visit_connections([&](Connection& connection) {
    if (connection.log_read != nullptr &&
        connection.log_read->state == Request::State::kReadingLog) {
      implementation_->reauthorize_log_read(connection);
    }
  });
}

CommandTracer& ProxyCore::get_tracer() { return implementation_->batcher.get_tracer(); }

ProxyStatus ProxyCore::get_status() const { return implementation_->get_status(); }

void ProxyCore::report_metrics(MetricSink& sink) const {
  implementation_->connections.report_metrics(sink);
  implementation_->batcher.report_metrics(sink);
  implementation_->flow.report_metrics(sink);
  implementation_->log_reader.report_metrics(sink);
  implementation_->submitter.report_metrics(sink);
}

}  // namespace cidrel
