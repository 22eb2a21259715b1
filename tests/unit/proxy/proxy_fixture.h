#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "ledger/ledger.h"
#include "protocol/execution/application.h"
#include "protocol/replica.h"
#include "proxy/proxy_core.h"
#include "state/batch.h"
#include "state/command_table.h"
#include "support/simulated_peer_rpc.h"
#include "support/simulated_task_runner.h"

namespace cidrel {

Bytes encode_resp_command(const std::vector<Bytes>& words);

struct ExecutedBatch {
  BatchHeader header;
  size_t payload_size = 0;
  BatchTrailer trailer;
  std::vector<std::string> commands;  // The request ID of a write, or the name of a read.
  std::vector<StreamSegment> segments;
};

// Gives every write the next position, and answers every read with the newest one.
class RecordingApplication : public Application {
 public:
  explicit RecordingApplication(const CommandTable& commands) : commands_(commands) {}

  bool execute(const LogPoint&, const SharedBytes& payload, Bytes* results) override;
  void commit(LogIndex index, View) override { commit_index_ = index; }
  Position get_commit_position() const override { return positions_[commit_index_.value]; }
  bool has_space() const override { return is_space_available; }
  bool accepts_shrinking_writes() const override { return lacks_only_memory; }
  Position get_oldest_position() const override {
    return is_history_available ? oldest_position : Position{};
  }

  void roll_back(LogIndex index) override { ASSERT_EQ(index.value, batches.size()); }
  void prefetch(const SharedBytes&) override {}
  CheckpointPoint get_checkpoint() const override { return {}; }
  std::optional<Bytes> propose_control_payload() override { return {}; }
  StateDigest get_newest_digest() const override { return {}; }
  void request_state_transfer(LogIndex, const std::vector<ReplicaIndex>&) override {}
  std::optional<CheckpointPoint> take_transferred_checkpoint() override { return {}; }
  void discard_state() override {}
  void request_checkpoint() override {}

  Result<Bytes> read_history(ByteView request);

  std::vector<ExecutedBatch> batches;
  bool is_space_available = true;
  bool lacks_only_memory = false;
  BatchOutcome outcome = BatchOutcome::kExecuted;
  std::optional<Deferral> deferral;  // The reply to the deferrable request ID "old".
  // These affect read_history() and get_oldest_position() only.
  bool is_history_available = true;
  bool is_loading = false;            // Every entry is archived, and its download has not ended.
  Position first_loaded_position{1};  // Likewise for the entries before it.
  Position oldest_position{1};
  Position visible_position{UINT64_MAX};
  size_t history_read_count = 0;

 private:
  const CommandTable& commands_;
  Bytes history_;
  std::vector<Position> positions_{Position{}};  // After each entry.
  std::map<uint64_t, uint64_t> next_sequences_;  // By stream ID.
  LogIndex commit_index_;
};

// A ProxyCore and three real replicas on a simulated network with a fixed delay.
class ProxyFixture : public testing::Test {
 protected:
  static constexpr uint32_t kReplicaCount = 3;
  static constexpr PeerId kProxyPeer{kMaxReplicas};

  ProxyFixture();
  ~ProxyFixture() override;

  // Creates the proxy from `options_`, and waits until it is ready.
  void start_proxy();
  // Replaces all replicas by those of an empty log with a new log_id.
  void format_replicas();
  ConnectionId connect_client();
  // Queues bytes, which the proxy reads as its backpressure allows.
  void send_bytes(ConnectionId id, ByteView bytes);
  void send_command(ConnectionId id, const std::vector<Bytes>& words);
  // Runs for `duration`, then takes what the client has received.
  Bytes receive_bytes(ConnectionId id, Duration duration = 100ms);
  void close_client(ConnectionId id);
  void poll_proxy();
  RecordingApplication& get_application(ReplicaIndex index = 0);
  // Applies to every replica, since replicas whose positions differ send no results.
  void set_deferral(std::optional<Deferral> deferral);

  struct Client {
    Bytes unsent;
    Bytes received;
    bool is_reading = true;
  };

  simulation::Scheduler scheduler_;
  ProxyOptions options_;
  bool is_proxy_connected_ = true;
  // It receives no message, and a call to it times out after 3 s.
  std::optional<ReplicaIndex> paused_replica_;
  bool are_calls_dropped_ = false;     // Every call times out in that way.
  ReplicaMask silent_replicas_ = 0;    // Calls to these do.
  ReplicaMask refusing_replicas_ = 0;  // Calls to these fail at once.
  ReplicaMask unlinked_replicas_ = 0;  // They exchange no message with the proxy.
  Duration transfer_time_per_byte_{};  // Of a page of the history.
  std::map<ConnectionId, Client> clients_;

 private:
  class Sender;
  struct Node;

  void deliver_message(PeerId source, PeerId destination, ByteView message);
  void poll_replica(ReplicaIndex index);
  void schedule_poll(MonotonicTime time, MonotonicTime& scheduled_time, std::function<void()> poll);
  bool transfer_bytes(ConnectionId id);

  Ledger ledger_;
  CommandTable commands_{ledger_};
  simulation::SimulatedRpcServers rpc_servers_;
  simulation::SimulatedRpcClient rpc_client_{scheduler_, rpc_servers_};
  simulation::SimulatedTaskRunnerFactory runner_factory_{scheduler_, [this] { poll_proxy(); }};
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::unique_ptr<Node>> replaced_nodes_;  // Scheduled events refer to them.
  std::unique_ptr<Sender> proxy_sender_;
  MonotonicTime proxy_poll_time_ = kNever;

 protected:
  std::unique_ptr<ProxyCore> proxy_;
};

}  // namespace cidrel
