#include "node/node_runtime.h"

#include <gmock/gmock.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "config/secrets.h"
#include "history/types/history_read.h"
#include "ledger/ledger.h"
#include "net/rpc_server.h"
#include "node/admin_client.h"
#include "node/metric_snapshot.h"
#include "support/temporary_directory.h"
#include "unit/net/slow_link.h"

namespace cidrel {
namespace {

class IdleService final : public NodeService {
 public:
  void handle_message(ClockReading, PeerId, ByteView) override {}
  MonotonicTime poll(ClockReading) override { return kNever; }
  void add_status_fields(nlohmann::json& status) const override { status["service_field"] = 1; }
  std::optional<std::string> describe_unreadiness() const override { return std::nullopt; }
  void report_metrics(MetricSink& sink) const override { sink.add_gauge({"service_gauge", ""}, 1); }
  void begin_shutdown(ClockReading) override {}
};

class LockingSource final : public StatusSource {
 public:
  void add_status_fields(nlohmann::json& status) const override {
    const std::lock_guard lock(mutex);
    status["source_field"] = 2;
  }
  std::optional<std::string> describe_unreadiness() const override { return "source is unready"; }
  void report_metrics(MetricSink& sink) const override { sink.add_gauge({"source_gauge", ""}, 2); }

  mutable std::mutex mutex;
};

Config create_config(const TemporaryDirectory& directory, const std::string& more_tables = "") {
  return *parse_config(R"(
      cluster_id = "0123456789abcdef0123456789abcdef"
      [[replicas]]
      name = "replica-0"
      zone = "a"
      address = "127.0.0.1:1"
      data_dir = "replica-0")" +
                           more_tables,
                       directory.get_path() + "/cluster.toml");
}

TEST(NodeRuntimeTest, ReplicaServesOnlyHistoryReadsToTheProxyKey) {
  const TemporaryDirectory directory;
  Config config = create_config(directory);
  ASSERT_TRUE(create_missing_secrets(config));
  config.replicas[0].address = "127.0.0.1:0";
  const auto runtime = *NodeRuntime::create(config, "replica-0", Ledger());
  auto& server = dynamic_cast<RpcServer&>(runtime->get_rpc_registry());
  for (const std::string_view method : {kHistoryReadMethod, {"checkpoint.pin"}}) {
    server.register_method(method, [](ByteView) -> Result<Bytes> { return Bytes(); });
  }
  const auto call_method = [&](KeyScope scope, std::string_view method) {
    RpcClient client(*load_cluster_key_ring(config, scope),
                     encode_values(runtime->get_cluster_settings()));
    return client.call(server.get_local_address().to_string(), method, "{}", 1min);
  };
  std::promise<void> has_started;
  runtime->get_event_loop().post([&] { has_started.set_value(); });
  const std::jthread caller([&, future = has_started.get_future()] {
    future.wait();
    EXPECT_TRUE(call_method(KeyScope::kProxy, kHistoryReadMethod));
    EXPECT_TRUE(call_method(KeyScope::kCluster, "checkpoint.pin"));
    for (const char* method : {"checkpoint.pin", "status", "reload", "fault"}) {
      const Result<Bytes> response = call_method(KeyScope::kProxy, method);
      EXPECT_THAT(response ? "" : response.get_error().message,
                  testing::HasSubstr("needs the cluster key"))
          << method;
    }
    runtime->get_event_loop().stop();
  });
  IdleService service;
  EXPECT_TRUE(runtime->run(service));
}

// The response takes at least 10 s. A replica would wait for it in its second call.
TEST(NodeRuntimeTest, ProxyExtendsNoCallOverASlowLink) {
  const TemporaryDirectory directory;
  Config config = create_config(directory, R"(
      [[proxies]]
      name = "proxy-0"
      zone = "a"
      address = "127.0.0.1:2"
      client_address = "127.0.0.1:3")");
  ASSERT_TRUE(create_missing_secrets(config));
  const SocketAddress ephemeral_address = *SocketAddress::resolve("127.0.0.1:0");
  const Descriptor listener = *open_listening_socket(ephemeral_address);
  config.replicas[0].address = SocketAddress::get_bound_address(listener.get()).to_string();
  config.proxies[0].address = "127.0.0.1:0";
  const auto runtime = *NodeRuntime::create(config, "proxy-0", Ledger());
  const auto server =
      *RpcServer::create(ephemeral_address, *load_cluster_key_ring(config, KeyScope::kCluster));
  server->set_caller_check([](std::string_view, KeyScope, ByteView) { return Status(); });
  server->register_method(kHistoryReadMethod, [](ByteView) { return Bytes(kMaxRpcBytes, 'x'); });
  server->start();
  const std::jthread link(forward_slowly, listener.get(), server->get_local_address());
  for (int count = 0; count < 2; ++count) {
    const Result<Bytes> response = runtime->get_peer_rpc_client().call(0, kHistoryReadMethod, "");
    ASSERT_FALSE(response);
    EXPECT_EQ(response.get_error().error_number, ETIMEDOUT) << response.get_error().message;
  }
}

TEST(NodeRuntimeTest, BlockedStatusSourceFailsTheRequestButDoesNotBlockTheEventLoop) {
  const TemporaryDirectory directory;
  const Config config = create_config(directory);
  ASSERT_TRUE(create_missing_secrets(config));
  Config ephemeral_config = config;
  ephemeral_config.replicas[0].address = "127.0.0.1:0";
  const auto runtime = *NodeRuntime::create(ephemeral_config, "replica-0", Ledger());
  const auto worker_loop = *EventLoop::create(PollMode::kOff);
  const LockingSource source;
  runtime->add_status_source(*worker_loop, source);

  const std::jthread worker([&] { worker_loop->run([] { return kNever; }); });
  const std::jthread monitor([&] {
    {
      const std::lock_guard lock(source.mutex);
      EXPECT_FALSE(runtime->fetch_status(100ms));
      const auto has_run = std::make_shared<std::promise<void>>();
      const std::future<void> future = has_run->get_future();
      runtime->get_event_loop().post([has_run] { has_run->set_value(); });
      EXPECT_EQ(future.wait_for(1min), std::future_status::ready);
    }
    const nlohmann::json status = *runtime->fetch_status(1min);
    EXPECT_EQ(status.at("service_field"), 1);
    EXPECT_EQ(status.at("source_field"), 2);
    EXPECT_EQ(status.at("ready"), false);
    EXPECT_EQ(status.at("reason"), "source is unready");
    MetricSnapshot metrics;
    EXPECT_TRUE(runtime->fetch_metrics(metrics, 1min));
    EXPECT_EQ(metrics.convert_to_json().at("service_gauge"), 1);
    EXPECT_EQ(metrics.convert_to_json().at("source_gauge"), 2);
    runtime->get_event_loop().stop();
    worker_loop->stop();
  });
  IdleService service;
  EXPECT_TRUE(runtime->run(service));
}

}  // namespace
}  // namespace cidrel
