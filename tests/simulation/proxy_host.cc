#include "simulation/proxy_host.h"

#include "check/resp.h"

namespace cidrel::simulation {

ProxyHost::ProxyHost(HostEnvironment& environment, uint32_t proxy_index, uint32_t replica_count,
                     const ProxyOptions& options, const ProtocolOptions& protocol_options)
    : Host(environment, kMaxReplicas + proxy_index),
      replica_count_(replica_count),
      options_(options),
      protocol_options_(protocol_options) {}

std::shared_ptr<Connection> ProxyHost::open_connection(uint64_t number) {
  auto connection = std::make_shared<Connection>(Connection{number, is_running()});
  if (connection->is_open) unaccepted_connections_.push_back(connection);
  return connection;
}

void ProxyHost::close_connection(Connection& connection) {
  connection.is_open = false;
  while (!connection.pending_attempts.empty()) finish_attempt(connection, {});
  has_client_activity_ = true;
  request_poll();
}

void ProxyHost::send_attempt(Connection& connection, Attempt& attempt) {
  attempt.connection = connection.number;
  attempt.send_time = world_.get_time();
  connection.pending_attempts.push_back(&attempt);
  if (!connection.is_open) return finish_attempt(connection, {});
  attempt.execution_version = get_membership().versions.execution;
  connection.unsent_bytes += attempt.command;
  has_client_activity_ = true;
  request_poll();
}

ProxyStatus ProxyHost::get_status() const {
  ProxyStatus status = core_ ? core_->get_status() : ProxyStatus{.reason = "down"};
  status.fast_commits += earlier_status_.fast_commits;
  status.slow_commits += earlier_status_.slow_commits;
  return status;
}

void ProxyHost::repair_configuration() {
  if (replica_count_override_ || state_machine_override_) crash();
  replica_count_override_.reset();
  state_machine_override_ = nullptr;
}

bool ProxyHost::create_process() {
  const uint32_t replica_count = replica_count_override_.value_or(replica_count_);
  const StateMachine& state_machine = state_machine_override_ ? *state_machine_override_ : ledger_;
  const ProxyIdentity identity{get_name(), "simulation", replica_count,
                               world_.get_random().draw_bits()};
  MessageSender& sender =
      create_gate({.state_machine = &state_machine}, make_founders(replica_count));
  core_.emplace(identity, options_, protocol_options_, state_machine, sender, rpc_client_,
                *runner_factory_, read_clock());
  if (environment_.checks_execution_version)
    core_->set_membership(read_clock(), get_membership(), "");
  membership_selector_.emplace(
      get_membership(),
      [this] {
        const ProxyStatus status = core_->get_status();
        return ProxyMembershipSelector::ProxyLog{parse_log_id(status.log_id), status.is_ready};
      },
      std::bind_front(&ProxyHost::adopt_membership, this),
      std::bind_front(&ProxyCore::add_replaced_log, &*core_));
  return true;
}

void ProxyHost::destroy_process() {
  earlier_status_ = get_status();
  core_.reset();
  for (const auto& connection : std::exchange(unaccepted_connections_, {})) {
    close_connection(*connection);
  }
  for (const auto& [id, connection] : std::exchange(connections_, {}))
    close_connection(*connection);
}

void ProxyHost::adopt_membership(const Membership& membership) {
  set_membership(membership);
  Membership adopted = membership;
  if (!environment_.checks_execution_version) adopted.versions.execution = UINT32_MAX;
  // Every second proxy reads the log from a learner.
  for (Member& learner : adopted.learners) learner.zone = "standby";
  core_->set_membership(read_clock(), adopted, get_index() % 2 == 0 ? "standby" : "");
}

void ProxyHost::handle_message(PeerId source, ByteView message) {
  core_->handle_message(read_clock(), source, message);
}

MonotonicTime ProxyHost::poll_process() {
  if (std::exchange(has_client_activity_, false)) pass_input();
  const MonotonicTime wake_time = core_->poll(read_clock());
  while (const std::optional<ConnectionId> id = core_->take_changed_connection()) {
    receive_output(*id);
    request_poll();
  }
  return wake_time;
}

void ProxyHost::pass_input() {
  for (auto& connection : std::exchange(unaccepted_connections_, {})) {
    connections_[core_->open_connection()] = std::move(connection);
  }
  std::erase_if(connections_, [this](const auto& entry) {
    const auto& [id, connection] = entry;
    Bytes& input = connection->unsent_bytes;
    size_t size = std::min(input.size(), input.empty() ? 0 : core_->get_input_capacity(id));
    if (size > 0) {
      if (world_.get_random().draw_chance(0.05) && connection->may_split_input) {
        size = world_.get_random().draw_between(1, size);
      }
      core_->handle_input(read_clock(), id, ByteView(input).substr(0, size));
      input.erase(0, size);
      if (!input.empty()) {
        has_client_activity_ = true;
        request_poll();
      }
    }
    return !connection->is_open && pass_close(id, *connection);
  });
}

// Half of the connections end with a reset, and half with a FIN, which looks like a half-close.
bool ProxyHost::pass_close(ConnectionId id, Connection& connection) {
  connection.unsent_bytes.clear();
  if (connection.number % 2 == 0 || core_->is_finished(id)) {
    core_->close_connection(id);
    return true;
  }
  if (!std::exchange(connection.has_input_ended, true)) core_->handle_input_end(read_clock(), id);
  has_client_activity_ |= core_->is_finished(id);
  return false;
}

void ProxyHost::receive_output(ConnectionId id) {
  Connection& connection = *connections_.at(id);
  for (ByteView output; !(output = core_->get_output(id)).empty();) {
    connection.received_bytes += output;
    core_->consume_output(read_clock(), id, output.size());
  }
  has_client_activity_ |= !connection.unsent_bytes.empty();
  while (connection.is_open && !connection.received_bytes.empty()) {
    check::RespReader reader(connection.received_bytes);
    const ByteView reply = reader.read_value();
    if (reader.get_state() == check::RespReader::State::kTruncated) break;
    if (!reader.is_ok() || connection.pending_attempts.empty()) {
      return world_.report_violation("{} sent the malformed or unrequested reply {}", get_name(),
                                     check::describe_string(connection.received_bytes));
    }
    finish_attempt(connection, reply);
    connection.received_bytes.erase(0, reply.size());
  }
  if (core_->is_finished(id)) close_connection(connection);
}

// A proxy may parse a command only after it has answered the connection's previous one.
void ProxyHost::check_reply_time(const Connection& connection, const Attempt& attempt) {
  constexpr Duration kMaxSchedulingDelay = 5ms;
  const Duration wait =
      world_.get_time() -
      std::max({attempt.send_time, connection.last_finish_time, get_runnable_time()});
  if (wait <= options_.request_timeout + kMaxSchedulingDelay ||
      attempt.command.find("\r\nBLOCK\r\n") != Bytes::npos) {
    return;
  }
  world_.report_violation("{} did not answer {} for {} ms, with a request timeout of {} ms",
                          get_name(), check::describe_value(attempt.command), wait / 1ms,
                          options_.request_timeout / 1ms);
}

void ProxyHost::finish_attempt(Connection& connection, ByteView reply) {
  Attempt& attempt = *connection.pending_attempts.front();
  connection.pending_attempts.pop_front();
  attempt.reply = reply;
  check_reply_time(connection, attempt);
  attempt.receive_time = connection.last_finish_time = world_.get_time();
  attempt.is_finished = true;
  if (world_.is_tracing(TraceLevel::kMessages)) {
    world_.trace("  {} connection {}: {} => {}", get_name(), connection.number,
                 check::describe_value(attempt.command),
                 reply.empty() ? "closed" : check::describe_value(reply));
  }
  if (connection.handle_finish) connection.handle_finish(attempt);
}

}  // namespace cidrel::simulation
