#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/message_sender.h"
#include "base/metrics.h"
#include "base/peer_rpc.h"
#include "base/task_runner.h"
#include "config/config.h"
#include "config/proxy_options.h"
#include "protocol/types/log_lineage.h"
#include "protocol/types/options.h"
#include "proxy/connection_id.h"
#include "proxy/shared_reply.h"

namespace cidrel {

class CommandTracer;
class StateMachine;
struct Connection;
struct Membership;

struct ProxyIdentity {
  std::string name;
  std::string cluster_id;      // For INFO.
  uint32_t replica_count = 0;  // Until set_membership().
  uint64_t incarnation = 0;    // Random for each start.
};

struct ProxyStatus {
  uint64_t fast_commits = 0;  // Commands, reads and retries included.
  uint64_t slow_commits = 0;
  uint64_t connection_count = 0;
  std::string log_id;  // Empty until a majority of replicas has answered.
  bool is_ready = false;
  std::string reason;        // Why the proxy is not ready, or empty.
  int64_t wall_time_us = 0;  // Since the Unix epoch.
};

// A proxy without I/O: RESP bytes and replicas' messages in, RESP bytes and messages out.
//
// After any group of calls or task completions, and at the time that poll() returned, the owner
// calls poll() and then serves each connection from take_changed_connection(): it sends
// get_output(), closes the connection if is_finished(), and reads if get_input_capacity() allows.
class ProxyCore {
 public:
  ProxyCore(const ProxyIdentity& identity, const ProxyOptions& options,
            const ProtocolOptions& protocol_options, const StateMachine& state_machine,
            MessageSender& sender, PeerRpcClient& rpc_client, TaskRunnerFactory& runner_factory,
            ClockReading now);
  ~ProxyCore();

  ConnectionId open_connection(std::string peer_address = {});
  // Commands that were not yet submitted are dropped; submitted ones may still take effect.
  void close_connection(ConnectionId id);

  // Starts loading the connection's state into the cache.
  void prefetch_connection(ConnectionId id) const;

  // The most bytes that the owner should pass to handle_input() now. 0 is backpressure, and the
  // connection is reported as changed when it ends.
  size_t get_input_capacity(ConnectionId id) const;
  void handle_input(ClockReading now, ConnectionId id, ByteView input);
  // Charges `size` bytes, which the connection's TLS layer holds, to the buffer limit.
  void set_tls_input_bytes(ClockReading now, ConnectionId id, size_t size);
  // The client has closed its sending side. Its complete commands are still answered.
  void handle_input_end(ClockReading now, ConnectionId id);
  // The same, reported ahead of the remaining input, which backpressure may keep unread.
  void handle_peer_close(ClockReading now, ConnectionId id);

  // A prefix of the unsent replies, valid until the next non-const call.
  ByteView get_output(ConnectionId id) const;
  // If it has a reply, that is a longer prefix, which stays valid and which any thread may send.
  SharedOutput get_shared_output(ConnectionId id) const;
  // Drops `size` sent bytes. Afterwards get_input_capacity() may have grown. Once the whole prefix
  // is sent, the connection is reported as changed if more output follows.
  void consume_output(ClockReading now, ConnectionId id, size_t size);
  // True when all output has been sent and none will follow.
  bool is_finished(ConnectionId id) const;
  // Returns an open connection that has new output, has finished, or accepts input again.
  std::optional<ConnectionId> take_changed_connection();

  // From now on, the owner passes only the messages of that generation. Before the first call,
  // every command is allowed.
  // LOG.READ prefers a learner in `zone`, unless that has a voter.
  void set_membership(ClockReading now, const Membership& membership, std::string_view zone);
  // The proxy never changes to the log `id`.
  void add_replaced_log(LogId id);
  // For later batches. See ProgramIdentity::get_logged_program().
  void set_logged_program(uint64_t program);
  void handle_message(ClockReading now, PeerId source, ByteView message);
  // Returns the time of the next call; one at or before `now` means that more work is ready.
  MonotonicTime poll(ClockReading now);
  // True if a call since the last poll() has changed a connection, or let one resume parsing. After
  // consume_output() and close_connection(), poll() is necessary only then.
  bool has_ready_work() const;
  // Input that is read only at this time still joins a batch that keeps the mean spacing.
  MonotonicTime get_spacing_end_time() const;

  // Stops accepting commands. Each connection finishes once its accepted commands are answered.
  void start_draining(ClockReading now);
  // Without users, as at first, every connection has the admin role.
  // A connection keeps its user, with the new role, only if the name and the hash are unchanged.
  void replace_users(const std::vector<UserConfig>& users);

  CommandTracer& get_tracer();
  ProxyStatus get_status() const;
  void report_metrics(MetricSink& sink) const;

 private:
  class Implementation;
  Connection& get_connection(ConnectionId id) const;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace cidrel
