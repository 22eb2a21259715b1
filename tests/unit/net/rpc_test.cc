#include <gmock/gmock.h>
#include <linux/filter.h>

#include <deque>
#include <filesystem>
#include <future>
#include <thread>

#include "net/rpc_channel.h"
#include "net/rpc_client.h"
#include "net/rpc_server.h"
#include "unit/net/slow_link.h"
#include "unit/net/test_support.h"

// clang-format off
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
// clang-format on

namespace cidrel {
namespace {

using testing::HasSubstr;

asio::awaitable<void> request_large_response(RpcChannel& channel) {
  co_await channel.perform_handshake(asio::ssl::stream_base::client);
  co_await channel.write_request("large", "");
}

asio::awaitable<void> send_request(RpcChannel& channel, ByteView request) {
  co_await channel.perform_handshake(asio::ssl::stream_base::client);
  co_await channel.write_request("large_or_block", request);
}

class RpcTest : public testing::Test {
 protected:
  RpcTest() { start_server(get_ephemeral_address()); }
  ~RpcTest() override { release_.set_value(); }

  void start_server(const SocketAddress& address) {
    server_.reset();
    server_ = *RpcServer::create(address, create_key_ring("a"));
    const auto echo_request = [](ByteView request) { return Bytes(request); };
    server_->register_method("echo", echo_request);
    server_->register_admin_method("admin_echo", echo_request);
    server_->register_method("fail", [this](ByteView) {
      return Error{fmt::format("call {} failed", ++failure_count_), EAGAIN};
    });
    server_->register_method("oversize", [](ByteView) { return Bytes(kMaxRpcBytes + 1, 'x'); });
    server_->register_method("large", [](ByteView) { return Bytes(kMaxRpcBytes, 'x'); });
    server_->register_method("medium", [](ByteView) { return Bytes(2 << 20, 'x'); });
    server_->register_method("block", [this](ByteView) {
      released_.wait();
      return Bytes();
    });
    server_->register_method("large_or_block", [this](ByteView request) {
      if (request == "block") released_.wait();
      return Bytes(request.empty() ? kMaxRpcBytes : 0, 'x');
    });
    server_->start();
    address_ = server_->get_local_address();
  }

  Result<Bytes> call_method(std::string_view method, ByteView request = "request",
                            Duration timeout = kTestTimeout) {
    return client_.call(address_.to_string(), method, request, timeout);
  }

  Descriptor open_raw_connection(ByteView first_bytes) {
    Descriptor connection(socket(AF_INET, SOCK_STREAM, 0));
    EXPECT_EQ(connect(connection.get(), address_.get_data(), address_.get_size()), 0);
    EXPECT_GE(send(connection.get(), first_bytes.data(), first_bytes.size(), MSG_NOSIGNAL), 0);
    return connection;
  }

  // Makes the server's accepted sockets discard every packet. Returns their number.
  int drop_accepted_connections() {
    sock_filter discard_instruction{.code = BPF_RET | BPF_K};
    const sock_fprog program{1, &discard_instruction};
    int dropped_count = 0;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      const int descriptor = std::stoi(entry.path().filename());
      SocketAddress peer;
      socklen_t size = SocketAddress::kCapacity;
      if (SocketAddress::get_bound_address(descriptor) == address_ &&
          getpeername(descriptor, peer.get_data(), &size) == 0 &&
          setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) == 0) {
        ++dropped_count;
      }
    }
    return dropped_count;
  }

  std::atomic<int> failure_count_ = 0;
  std::promise<void> release_;
  std::shared_future<void> released_ = release_.get_future();
  std::unique_ptr<RpcServer> server_;
  SocketAddress address_;
  RpcClient client_{create_key_ring("a")};
};

TEST_F(RpcTest, CarriesEverySizeUpToTheLimit) {
  for (const size_t size : {size_t{0}, size_t{100'000}, kMaxRpcBytes}) {
    const Bytes request = generate_message(size);
    EXPECT_TRUE(*call_method("echo", request) == request);
  }
  EXPECT_EQ(call_method("echo", Bytes(kMaxRpcBytes + 1, 'x')).get_error().error_number, EMSGSIZE);
  EXPECT_THAT(call_method("oversize").get_error().message, HasSubstr("exceeds"));
}

TEST_F(RpcTest, ReplacesASilentlyDroppedConnectionWithinTheCall) {
  ASSERT_TRUE(call_method("echo"));
  ASSERT_EQ(drop_accepted_connections(), 1);
  EXPECT_TRUE(call_method("echo"));
}

TEST_F(RpcTest, DoesNotRepeatASlowCallOnAReusedConnection) {
  ASSERT_TRUE(call_method("echo"));
  EXPECT_EQ(call_method("block", "", 700ms).get_error().error_number, ETIMEDOUT);
  EXPECT_LE(read_counter(*server_, "rpc_calls_total"), 2U);
}

// The response takes at least 1.3 s.
TEST_F(RpcTest, RepeatedCallReceivesAResponseThatTakesLongerThanItsTimeout) {
  const Descriptor listener = *open_listening_socket(get_ephemeral_address());
  const std::jthread link(forward_slowly, listener.get(), address_);
  const std::string address = SocketAddress::get_bound_address(listener.get()).to_string();
  const auto call_slow_link = [&] { return client_.call(address, "medium", "", 400ms); };
  bool has_response = false;
  for (int count = 0; count < 20 && !has_response; ++count) has_response = bool{call_slow_link()};
  EXPECT_TRUE(has_response);

  client_.stop_extending_calls();
  EXPECT_FALSE(call_slow_link());
}

TEST_F(RpcTest, CallWhoseTimeoutHasPassedSendsNothing) {
  EXPECT_EQ(call_method("echo", "", 0s).get_error().error_number, ETIMEDOUT);
  EXPECT_EQ(read_counter(*server_, "rpc_calls_total"), 0U);
}

TEST_F(RpcTest, BacklogOfOneMethodDoesNotDelayAnother) {
  while (read_counter(*server_, "rpc_calls_total") < 12) {
    ASSERT_EQ(call_method("block", "", 30ms).get_error().error_number, ETIMEDOUT);
  }
  EXPECT_TRUE(call_method("echo"));
}

TEST_F(RpcTest, ReturnsHandlerErrorsUnchangedAndDoesNotRepeatTheCall) {
  ASSERT_TRUE(call_method("echo"));
  const Error error = call_method("fail").get_error();
  EXPECT_EQ(error.message, "call 1 failed");
  EXPECT_EQ(error.error_number, EAGAIN);
  EXPECT_EQ(call_method("absent").get_error().error_number, 0);
  EXPECT_THAT(call_method("absent").get_error().message, HasSubstr("no method 'absent'"));
}

TEST_F(RpcTest, RefusesAWrongKeyOrCluster) {
  for (const KeyRing& key_ring : {create_key_ring("b"), create_key_ring("a", "other cluster")}) {
    client_.set_key_ring(key_ring);
    EXPECT_EQ(call_method("echo").get_error().error_number, EACCES);
  }
  EXPECT_EQ(read_counter(*server_, "rpc_calls_total"), 0U);
}

TEST_F(RpcTest, FollowsAKeyRotationAndClosesConnectionsOfARemovedKey) {
  ASSERT_TRUE(call_method("echo"));
  server_->set_key_ring(create_key_ring("ba"));
  EXPECT_TRUE(call_method("echo"));
  server_->set_key_ring(create_key_ring("b"));
  EXPECT_EQ(call_method("echo").get_error().error_number, EACCES);
  client_.set_key_ring(create_key_ring("b"));
  EXPECT_TRUE(call_method("echo"));
}

TEST_F(RpcTest, ReconnectsToARestartedServer) {
  ASSERT_TRUE(call_method("echo"));
  start_server(address_);
  EXPECT_TRUE(call_method("echo"));
  server_.reset();
  EXPECT_EQ(call_method("echo").get_error().error_number, ECONNREFUSED);
}

TEST_F(RpcTest, TimesOutOnAServerThatNeverAccepts) {
  const Descriptor listener = *open_listening_socket(get_ephemeral_address());
  address_ = SocketAddress::get_bound_address(listener.get());
  EXPECT_EQ(call_method("echo", "request", 20ms).get_error().error_number, ETIMEDOUT);
}

TEST_F(RpcTest, ServesAdministrativeCallsWhileEveryBulkThreadIsBlocked) {
  while (read_counter(*server_, "rpc_calls_total") < 12) {
    EXPECT_EQ(call_method("block", "", 30ms).get_error().error_number, ETIMEDOUT);
  }
  EXPECT_TRUE(call_method("admin_echo"));
}

TEST_F(RpcTest, StalledAndInvalidConnectionsHarmNoOther) {
  ASSERT_TRUE(call_method("echo"));
  constexpr size_t kStalledCount = RpcServer::kMaxUnauthenticatedConnections + 20;
  std::vector<Descriptor> connections;
  connections.reserve(kStalledCount + 1);
  for (size_t index = 0; index < kStalledCount; ++index) {
    // The start of a TLS record.
    connections.push_back(open_raw_connection("\x16\x03"));
  }
  connections.push_back(open_raw_connection("GET / HTTP/1.0\r\n\r\n"));
  EXPECT_TRUE(call_method("echo"));
  EXPECT_TRUE(
      RpcClient(create_key_ring("a")).call(address_.to_string(), "echo", "new", kTestTimeout));
  char byte = 0;
  EXPECT_LE(recv(connections.front().get(), &byte, 1, 0), 0) << "the oldest one is displaced";
}

// Callers that send their request, and never read.
TEST_F(RpcTest, UnreadResponsesAreBoundedAndStopNoOtherCaller) {
  constexpr size_t kCallerCount = RpcServer::kBulkThreadCount + 4;
  asio::io_context context;
  const auto tls_context = create_rpc_tls_context();
  std::deque<RpcChannel> channels;
  for (size_t count = 0; count < kCallerCount; ++count) {
    RpcChannel& channel = channels.emplace_back(
        asio::ip::tcp::socket(context, asio::ip::tcp::v4(), open_raw_connection("").release()),
        *tls_context, std::make_shared<KeyRing>(create_key_ring("a")));
    asio::co_spawn(context, request_large_response(channel), asio::detached);
  }
  context.run();
  while (read_counter(*server_, "rpc_calls_total") < kCallerCount) std::this_thread::yield();
  ASSERT_TRUE(call_method("large", "", 120s));
  // This call and four others got their threads from callers that were disconnected.
  size_t disconnected_count = 0;
  for (RpcChannel& channel : channels) {
    asio::co_spawn(context, channel.read_response(),
                   [&](const std::exception_ptr& error, const Result<Bytes>&) {
                     disconnected_count += error ? 1 : 0;
                   });
  }
  context.restart();
  context.run();
  EXPECT_GE(disconnected_count, kCallerCount + 1 - RpcServer::kBulkThreadCount);
}

TEST_F(RpcTest, SlowHostLeavesThreadsToOtherHosts) {
  asio::io_context context;
  const auto tls_context = create_rpc_tls_context();
  std::deque<RpcChannel> channels;
  const auto start_slow_call = [&](ByteView request) {
    asio::ip::tcp::socket socket(context, {asio::ip::make_address("127.0.0.2"), 0});
    EXPECT_EQ(connect(socket.native_handle(), address_.get_data(), address_.get_size()), 0);
    channels.emplace_back(std::move(socket), *tls_context,
                          std::make_shared<KeyRing>(create_key_ring("a")));
    asio::co_spawn(context, send_request(channels.back(), request), asio::detached);
    context.restart();
    context.run();
    while (read_counter(*server_, "rpc_calls_total") < channels.size()) std::this_thread::yield();
  };
  start_slow_call("");
  channels.front().get_socket().wait(asio::socket_base::wait_read);
  std::this_thread::sleep_for(600ms);
  channels.front().close_socket();
  // A handler that blocks stands for a response that is read slowly, but without a stall.
  for (size_t count = 0; count < RpcServer::kBulkThreadCount; ++count) start_slow_call("block");
  EXPECT_TRUE(call_method("large_or_block", "prompt"));
}

TEST_F(RpcTest, ServesConcurrentCallers) {
  std::vector<std::jthread> callers;
  callers.reserve(8);
  for (uint32_t seed = 0; seed < 8; ++seed) {
    callers.emplace_back([this, request = generate_message(20'000, seed)] {
      for (int round = 0; round < 20; ++round) EXPECT_EQ(*call_method("echo", request), request);
    });
  }
}

TEST(SocketAddressTest, ResolvesAndFormats) {
  EXPECT_EQ(SocketAddress::resolve("localhost:80")->to_string(), "127.0.0.1:80");
  EXPECT_EQ(SocketAddress::resolve("[::1]:7400")->to_string(), "[::1]:7400");
  EXPECT_EQ(resolve_listen_address("127.0.0.2:80")->to_string(), "127.0.0.2:80");
  EXPECT_TRUE(resolve_listen_address("localhost:80")->is_loopback());
  EXPECT_FALSE(SocketAddress::resolve("0.0.0.0:80")->is_loopback());
  EXPECT_THAT(SocketAddress::resolve("[::2]:80", AF_INET).get_error().message, HasSubstr("IPv4"));
  EXPECT_FALSE(SocketAddress::resolve("127.0.0.1"));
}

}  // namespace
}  // namespace cidrel
