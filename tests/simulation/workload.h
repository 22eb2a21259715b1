#pragma once

#include <deque>

#include "simulation/cluster.h"
#include "simulation/command_generator.h"

namespace cidrel::simulation {

struct WorkloadOptions {
  uint32_t client_count = 6;
  uint32_t max_pipeline_depth = 2;
  Duration think_time = 100us;
  // Clients send only during the first `burst_length` of each period. Bursts make batches of
  // different proxies overlap, as under a high load, with few commands.
  Duration burst_length = 2ms;
  Duration burst_period = 20ms;
  // After this long without a reply, a client closes its connection and retries elsewhere.
  Duration client_timeout = 200ms;
  double abandon_probability = 0.2;   // Of a command with an unknown outcome.
  double read_burst_probability = 0;  // Of a pipeline of reads whose result needs many datagrams.
  CommandMix mix;
};

// Closed-loop clients. It must outlive the run of its cluster.
class Workload {
 public:
  Workload(Cluster& cluster, const WorkloadOptions& options);

  void start();
  // Sends nothing more, and waits for the pending attempts.
  void stop();
  // For a stopped workload. Drops the retries, and continues with new IDs and accounts.
  void change_namespace();
  // Clients send to these proxies only.
  void restrict_proxies(HostMask proxies) { allowed_proxies_ = proxies; }
  // `observer` runs inside the proxy's iteration, so it may only schedule further work.
  void set_acknowledgement_observer(std::function<void()> observer) {
    acknowledgement_observer_ = std::move(observer);
  }

  // Replies that are not errors.
  uint64_t get_acknowledged_count() const { return acknowledged_count_; }
  // Waits for `count` more of them.
  bool require_progress(uint64_t count, Duration timeout = 20s);
  // Runs for `duration`, and returns the longest time in it without such a reply.
  Duration measure_longest_gap(Duration duration);

 private:
  struct Client {
    ProxyHost* proxy = nullptr;
    std::shared_ptr<Connection> connection;
    std::deque<Bytes> retries;
    bool is_send_scheduled = false;
    bool prefers_other_proxy = false;
  };

  void schedule_send(Client& client, Duration delay);
  void send_commands(Client& client);
  void connect(Client& client);
  void handle_finish(Client& client, const Attempt& attempt);
  void close_timed_out_connections();

  Cluster& cluster_;
  World& world_;
  WorkloadOptions options_;
  CommandGenerator generator_;
  std::vector<Client> clients_;
  HostMask allowed_proxies_ = kAllProxies;
  bool is_running_ = false;
  uint64_t pending_count_ = 0;
  uint64_t acknowledged_count_ = 0;
  MonotonicTime last_acknowledgement_time_;
  Duration longest_gap_{};
  std::function<void()> acknowledgement_observer_;
};

}  // namespace cidrel::simulation
