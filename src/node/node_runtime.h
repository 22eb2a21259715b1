#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "base/message_sender.h"
#include "base/metrics.h"
#include "base/peer_rpc.h"
#include "base/task_runner.h"
#include "config/cluster_settings.h"
#include "config/config.h"
#include "net/event_loop.h"
#include "protocol/types/membership_report.h"

namespace cidrel {

// Contributes to a node's status and metrics.
class StatusSource {
 public:
  virtual ~StatusSource() = default;

  // Adds fields to the `status` object, or replaces those of an earlier source.
  virtual void add_status_fields(nlohmann::json& status) const = 0;
  // Returns why the node does not serve, or nothing if it is ready.
  virtual std::optional<std::string> describe_unreadiness() const = 0;
  virtual void report_metrics(MetricSink& sink) const = 0;
};

// The role of a process: replica or proxy. Every call is made on the loop's thread.
class NodeService : public StatusSource {
 public:
  virtual void handle_message(ClockReading now, PeerId source, ByteView message) = 0;
  // Ends each loop iteration; the transport is flushed afterwards. Returns the latest time for the
  // next call. Call EventLoop::mark_busy() when the iteration served clients.
  virtual MonotonicTime poll(ClockReading now) = 0;

  // On the first SIGTERM or SIGINT. The service drains, then calls NodeRuntime::stop(). A second
  // signal stops the loop at once.
  virtual void begin_shutdown(ClockReading now) = 0;
  // It gets other nodes' Memberships, and adopts one through NodeRuntime::set_membership().
  virtual MembershipFollower* get_membership_follower() { return nullptr; }
  // On SIGHUP and the `reload` method, with the file's new contents.
  virtual Status reload_config(const Config& /*config*/) { return {}; }
};

// What replica and proxy processes share: the event loop, the clock, the UDP transport, the RPC
// server and client, background threads, injected faults, signals, logs and administrative methods.
//
//   CIDREL_ASSIGN_OR_RETURN(auto runtime, NodeRuntime::create(config, name, state_machine));
//   ExampleService service(*runtime);   // Destroyed before the runtime.
//   return runtime->run(service);
//
// Unless a comment says otherwise, functions are for the thread that calls create() and run().
class NodeRuntime {
 public:
  using AdminHandler = std::function<Result<nlohmann::json>(const nlohmann::json& request)>;

  // Binds the sockets of the node `name`. It also blocks the handled signals, ignores SIGPIPE,
  // raises the open-file limit and installs the log sink, so call it before starting any thread.
  // A replica's `membership` is that of its directory. Unless that has the replica, the call waits
  // for one that does. Without any, the replica assumes the founders of its file if no peer
  // answers.
  static Result<std::unique_ptr<NodeRuntime>> create(
      const Config& config, std::string_view name, const StateMachine& state_machine,
      const std::optional<Membership>& membership = std::nullopt);
  ~NodeRuntime();

  // As at the start; a reload does not change them.
  const Config& get_config() const;
  const NodeConfig& get_node_config() const;
  // The service gets messages and calls only from nodes that have the same settings.
  const ClusterSettings& get_cluster_settings() const;
  const Membership& get_membership() const;
  // The service then gets messages only from nodes of that generation and those versions.
  void set_membership(const Membership& membership);
  // The soft RLIMIT_NOFILE after it was raised.
  uint64_t get_open_file_limit() const;

  ClockReading read_clock() const;
  EventLoop& get_event_loop();
  MessageSender& get_message_sender();
  // Sends the queued messages now, instead of after NodeService::poll().
  void flush_messages();
  // Of the replicas that share a host, only zone relays and a leader without deadlines use I/O
  // threads. The others' would take cores that the proxies need more (journal/io-threads.md).
  void set_replica_role(bool is_leading_without_deadlines, bool is_relaying);
  TaskRunnerFactory& get_task_runner_factory();
  // Thread-safe. Injected faults apply to its calls.
  PeerRpcClient& get_peer_rpc_client();
  // Methods are registered before run().
  RpcRegistry& get_rpc_registry();
  // `handler` runs on the thread of `loop`, by default the node's, and may throw on a malformed
  // request. AdminClient calls it.
  void register_admin_method(std::string_view method, AdminHandler handler,
                             EventLoop* loop = nullptr);
  // Call it before run(). `source` is called after the service, on the thread that runs `loop`, and
  // must exist until that loop has stopped.
  void add_status_source(EventLoop& loop, const StatusSource& source);

  // Serves until stop(), and returns its argument. The RPC server has stopped by then.
  Status run(NodeService& service);
  // Ends run() after the current iteration. The first error is kept.
  void stop(Status status = {});

  // For other threads. Each waits at most `timeout` for each loop's thread, and fails if that is
  // stalled or not running. `sink` is called on the caller's thread, with a snapshot.
  Result<nlohmann::json> fetch_status(Duration timeout);
  Status fetch_metrics(MetricSink& sink, Duration timeout);

 private:
  class Implementation;
  explicit NodeRuntime(std::unique_ptr<Implementation> implementation);
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace cidrel
