#pragma once

#include <deque>
#include <map>
#include <memory>

#include "ledger/ledger.h"
#include "protocol/membership/proxy_membership_selector.h"
#include "proxy/proxy_core.h"
#include "simulation/host.h"

namespace cidrel::simulation {

// One transmission of a command, as its client saw it.
struct Attempt {
  uint64_t connection = 0;
  MonotonicTime send_time;
  MonotonicTime receive_time;
  Bytes command;
  Bytes reply;               // Empty if none came.
  bool is_finished = false;  // By its reply or by the end of its connection.
  bool is_excluded = false;
  uint32_t execution_version = 0;  // That the proxy had at the send.
};

// The client's end of a TCP connection. It has no delay, which makes the real-time constraints of
// the history as tight as possible.
struct Connection {
  uint64_t number = 0;
  bool is_open = true;
  bool has_input_ended = false;  // The proxy has been told so, and still holds the connection.
  bool may_split_input = true;
  Bytes unsent_bytes;
  Bytes received_bytes;
  std::deque<Attempt*> pending_attempts;
  MonotonicTime last_finish_time;
  // Runs inside the proxy's iteration, so it may only schedule further work.
  std::function<void(const Attempt&)> handle_finish;
};

class ProxyHost final : public Host {
 public:
  ProxyHost(HostEnvironment& environment, uint32_t proxy_index, uint32_t replica_count,
            const ProxyOptions& options, const ProtocolOptions& protocol_options);

  // The connection is already closed if the proxy is down.
  std::shared_ptr<Connection> open_connection(uint64_t number);
  void close_connection(Connection& connection);
  // `attempt` must stay valid until it is finished.
  void send_attempt(Connection& connection, Attempt& attempt);

  // As at SIGTERM, but the process stays.
  void start_draining() { core_->start_draining(read_clock()); }

  // Each applies from the next start.
  void override_replica_count(uint32_t count) { replica_count_override_ = count; }
  void override_state_machine(const StateMachine* machine) { state_machine_override_ = machine; }
  // Ends the overrides, and a process that has any.
  void repair_configuration();

  // The counters include earlier processes.
  ProxyStatus get_status() const;

 private:
  bool create_process() override;
  void destroy_process() override;
  MembershipFollower* get_membership_follower() override { return &*membership_selector_; }
  void adopt_membership(const Membership& membership);
  void handle_message(PeerId source, ByteView message) override;
  MonotonicTime poll_process() override;

  void pass_input();
  // Returns whether the proxy has released the connection, which its client has closed.
  bool pass_close(ConnectionId id, Connection& connection);
  void receive_output(ConnectionId id);
  void finish_attempt(Connection& connection, ByteView reply);
  void check_reply_time(const Connection& connection, const Attempt& attempt);

  uint32_t replica_count_;
  ProxyOptions options_;
  ProtocolOptions protocol_options_;
  Ledger ledger_;
  std::optional<uint32_t> replica_count_override_;
  const StateMachine* state_machine_override_ = nullptr;
  std::optional<ProxyCore> core_;
  std::optional<ProxyMembershipSelector> membership_selector_;
  std::vector<std::shared_ptr<Connection>> unaccepted_connections_;
  std::map<ConnectionId, std::shared_ptr<Connection>> connections_;
  bool has_client_activity_ = false;
  ProxyStatus earlier_status_;
};

}  // namespace cidrel::simulation
