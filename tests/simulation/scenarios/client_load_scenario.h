#pragma once

#include <gtest/gtest-spi.h>

#include <deque>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "check/resp.h"
#include "simulation/limited_link.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {

// Three replicas with the production sizes, and scripted clients whose errors a test counts.
class ClientLoadScenario : public Scenario {
 protected:
  struct Client {
    ProxyHost* proxy = nullptr;
    std::shared_ptr<Connection> connection;
    std::vector<const Attempt*> attempts;  // Since the last collect_replies().
  };
  using Clients = std::vector<Client>;
  struct ReplyCounts {
    int error_count = 0;
    int overloaded_count = 0;
    int timeout_count = 0;
  };

  ClientLoadScenario() {
    options_.replica_count = 3;
    options_.proxy_count = 2;
    options_.replica.durability = Durability::kMemory;
    options_.replica.protocol = {};
    options_.replica.wal = {.segment_bytes = 4 << 20};
    options_.replica.storage.checkpoint_interval_bytes = 1 << 30;
    options_.replica.dedup = {.table_record_count = 1 << 16};
    options_.replica.history = {};
  }
  void TearDown() override {
    for (LimitedLink& link : links_) link.set_limits({});
    Scenario::TearDown();
  }

  LimitedLink& limit_link(HostMask sources, HostMask destinations, const LinkLimits& limits) {
    return links_.emplace_back(world_, get_network(), sources, destinations, limits);
  }

  Clients connect_clients(int client_count, uint32_t proxy_index = 0) {
    Clients clients(client_count);
    for (Client& client : clients) {
      client.proxy = &cluster_->get_proxy(proxy_index);
      client.connection = cluster_->open_connection(*client.proxy);
      client.connection->may_split_input = false;
    }
    return clients;
  }
  // Each client sends `count` commands, without waiting for earlier replies.
  void send_commands(Clients& clients, Arguments arguments, int count = 1) {
    const Bytes command = check::encode_command(arguments);
    for (Client& client : clients) {
      for (int index = 0; index < count; ++index) send_encoded_command(client, command);
    }
  }
  void send_appends(Clients& clients, size_t payload_bytes, int count = 1) {
    for (Client& client : clients) {
      for (int index = 0; index < count; ++index) send_append(client, payload_bytes);
    }
  }
  // Only the clients without an unanswered command send one.
  void send_appends_if_idle(Clients& clients, size_t payload_bytes) {
    for (Client& client : clients) {
      if (client.connection->pending_attempts.empty()) send_append(client, payload_bytes);
    }
  }
  void run_periodically(Duration duration, Duration interval, const std::function<void()>& action) {
    for (int step = 0; step < duration / interval; ++step) {
      action();
      world_.run_for(interval);
    }
  }

  // Waits for the replies to the clients' attempts, counts them, and forgets those attempts.
  ReplyCounts collect_replies(Clients& clients) {
    ReplyCounts counts;
    for (Client& client : clients) {
      for (const Attempt* attempt : std::exchange(client.attempts, {})) {
        wait_until("a reply", [&] { return attempt->is_finished; });
        const ByteView code = check::get_error_code(attempt->reply);
        if (!code.empty() || attempt->reply.empty()) ++counts.error_count;
        if (code == "OVERLOADED") ++counts.overloaded_count;
        if (code == "TIMEOUT") ++counts.timeout_count;
      }
    }
    return counts;
  }

  // Makes the reply to `LEDGER.DUEHOLDS 10 1000` have 256 KB.
  void open_due_holds() {
    ASSERT_EQ(call_command(0, {"LEDGER.CREDIT", "funds", "bank", "1000"}).status, "ok");
    Clients clients = connect_clients(1);
    for (int index = 0; index < 1000; ++index) {
      const std::string id = fmt::format("{:h<255}", index);
      send_commands(clients, {"LEDGER.HOLD", id, "bank", "1", "EXPIRESAT", "5"});
    }
    ASSERT_EQ(collect_replies(clients).error_count, 0);
  }

 private:
  void send_encoded_command(Client& client, const Bytes& command) {
    client.attempts.push_back(&cluster_->send_command(*client.proxy, *client.connection, command));
  }
  void send_append(Client& client, size_t payload_bytes) {
    const std::string id = fmt::format("append-{}", ++append_count_);
    send_encoded_command(client,
                         check::encode_command({"LOG.APPEND", id, Bytes(payload_bytes, 'x')}));
  }

  std::deque<LimitedLink> links_;
  int append_count_ = 0;
};

}  // namespace cidrel::simulation
