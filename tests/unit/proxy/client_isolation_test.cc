// One client must not delay the others without a bound.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "proxy/password_hash.h"
#include "unit/proxy/proxy_fixture.h"

namespace cidrel {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

using ClientIsolationTest = ProxyFixture;

TEST_F(ClientIsolationTest, EachPollRunsOneCommandThatVisitsAllConnections) {
  start_proxy();
  const std::vector<ConnectionId> ids{connect_client(), connect_client(), connect_client()};
  const Bytes pipeline = encode_resp_command({"CLIENT", "KILL", "ID", "99"}) +
                         encode_resp_command({"CLIENT", "LIST"}) + encode_resp_command({"PING"});
  for (const ConnectionId id : ids) proxy_->handle_input(scheduler_.read_clock(), id, pipeline);
  EXPECT_LE(proxy_->poll(scheduler_.read_clock()), scheduler_.get_time());
  EXPECT_EQ(proxy_->get_output(ids[0]), ":0\r\n");
  EXPECT_EQ(proxy_->get_output(ids[1]), "");
  close_client(ids[1]);
  for (const ConnectionId id : {ids[0], ids[2]}) {
    EXPECT_THAT(receive_bytes(id), testing::AllOf(StartsWith(":0\r\n$"), HasSubstr("id=3 "),
                                                  testing::EndsWith("+PONG\r\n")));
  }
}

class UnreadRepliesTest : public ProxyFixture {
 protected:
  UnreadRepliesTest() {
    options_.max_client_buffer_bytes = 16 << 20;  // One connection may have 2 MiB of replies.
    start_proxy();
  }

  ConnectionId send_pipeline_without_reading(size_t command_count) {
    const ConnectionId id = connect_client();
    clients_[id].is_reading = false;
    for (size_t count = 0; count < command_count; ++count)
      send_command(id, {"ECHO", Bytes(10'000, 'x')});
    return id;
  }
  // No blocked connection is exempted from its share in the 8 s after this call.
  void use_up_exemption() {
    const ConnectionId id = send_pipeline_without_reading(180);
    scheduler_.run_for(3s);
    close_client(id);
  }
};

TEST_F(UnreadRepliesTest, StalledClientIsClosedOnlyOnceItBlocksAnotherPipeline) {
  const ConnectionId stalled = send_pipeline_without_reading(400);
  scheduler_.run_for(20s);
  ASSERT_FALSE(proxy_->is_finished(stalled));
  const ConnectionId other = send_pipeline_without_reading(180);
  ASSERT_FALSE(clients_[other].unsent.empty());
  scheduler_.run_for(3s);
  EXPECT_TRUE(proxy_->is_finished(stalled));
  EXPECT_TRUE(clients_[other].unsent.empty());
  scheduler_.run_for(20s);
  clients_[other].is_reading = true;
  EXPECT_EQ(receive_bytes(other).size(), 180U * 10'010);
}

TEST_F(UnreadRepliesTest, StalledClientGetsNoSmallerConnectionClosed) {
  const ConnectionId smaller = send_pipeline_without_reading(40);
  scheduler_.run_for(1s);
  send_pipeline_without_reading(400);
  scheduler_.run_for(20s);
  clients_[smaller].is_reading = true;
  EXPECT_EQ(receive_bytes(smaller).size(), 40U * 10'010);
}

TEST_F(UnreadRepliesTest, SmallerStalledClientsNeitherBlockALargerPipelineNorAreClosed) {
  std::vector<ConnectionId> smaller_ids(7);
  for (ConnectionId& id : smaller_ids) id = send_pipeline_without_reading(40);
  const ConnectionId larger = send_pipeline_without_reading(180);
  scheduler_.run_for(12s);
  EXPECT_TRUE(clients_[larger].unsent.empty());
  clients_[larger].is_reading = true;
  EXPECT_EQ(receive_bytes(larger).size(), 180U * 10'010);
  for (const ConnectionId id : smaller_ids) EXPECT_FALSE(proxy_->is_finished(id));
}

TEST_F(UnreadRepliesTest, StalledClientsDelayTheFirstLongPipelineBriefly) {
  for (int count = 0; count < 7; ++count) send_pipeline_without_reading(40);
  const ConnectionId larger = send_pipeline_without_reading(180);
  scheduler_.run_for(3s);
  EXPECT_TRUE(clients_[larger].unsent.empty());
}

TEST_F(UnreadRepliesTest, KnownIssueStalledClientsDelayASecondLongPipelineThatIsNotRead) {
  for (int count = 0; count < 7; ++count) send_pipeline_without_reading(40);
  use_up_exemption();
  const ConnectionId larger = send_pipeline_without_reading(180);
  scheduler_.run_for(5s);
  const size_t unsent_bytes = clients_[larger].unsent.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unsent_bytes, 0U), "unsent_bytes");
}

TEST_F(UnreadRepliesTest, ExemptClientsThatNeverReadGetNoSmallerConnectionClosed) {
  std::vector<ConnectionId> smaller_ids(7);
  for (ConnectionId& id : smaller_ids) id = send_pipeline_without_reading(40);
  for (int count = 0; count < 4; ++count) {
    send_pipeline_without_reading(400);
    scheduler_.run_for(25s);
  }
  const ConnectionId larger = send_pipeline_without_reading(180);
  scheduler_.run_for(15s);
  EXPECT_TRUE(clients_[larger].unsent.empty());
  for (const ConnectionId id : smaller_ids) EXPECT_FALSE(proxy_->is_finished(id));
}

TEST_F(UnreadRepliesTest, PausedPipelineResumesWhenAnotherClientLeaves) {
  const ConnectionId stalled = send_pipeline_without_reading(400);
  use_up_exemption();
  const ConnectionId other = send_pipeline_without_reading(180);
  scheduler_.run_for(5s);
  ASSERT_FALSE(clients_[other].unsent.empty());
  ASSERT_FALSE(proxy_->is_finished(stalled));
  close_client(stalled);
  scheduler_.run_for(2s);
  EXPECT_TRUE(clients_[other].unsent.empty());
}

struct LargeCommandLedger : Ledger {
  std::vector<CommandSpec> list_commands() const override {
    std::vector<CommandSpec> commands = Ledger::list_commands();
    commands.push_back({kFirstExtensionOpcode,
                        "LARGE.WRITE",
                        CommandKind::kWrite,
                        "",
                        {{"first", ArgumentType::kBytes, 0, 128 << 10},
                         {"second", ArgumentType::kBytes, 0, 128 << 10}}});
    commands.push_back(
        {kFirstExtensionOpcode + 1, "LARGE.READ", CommandKind::kRead, "", {}, kMaxResultBytes});
    return commands;
  }
};

struct DiscardingSender : MessageSender {
  void send(PeerId /*destination*/, ByteView /*message*/) override {}
  void multicast(ReplicaMask /*destinations*/, ByteView /*message*/) override {}
};

TEST(OversizedCommandTest, CommandOrReplyThatExceedsAnEmptyBatchGetsAnError) {
  simulation::Scheduler scheduler;
  simulation::SimulatedRpcServers servers;
  simulation::SimulatedRpcClient rpc_client(scheduler, servers);
  simulation::SimulatedTaskRunnerFactory runner_factory(scheduler);
  const LargeCommandLedger ledger;
  DiscardingSender sender;
  ProxyCore proxy({"proxy-0", "cluster", 3, 7}, {}, {}, ledger, sender, rpc_client, runner_factory,
                  scheduler.read_clock());
  const auto get_immediate_reply = [&](const std::vector<Bytes>& words) {
    const ConnectionId id = proxy.open_connection();
    proxy.handle_input(scheduler.read_clock(), id, encode_resp_command(words));
    return Bytes(proxy.get_output(id));
  };
  const Bytes value(128 << 10, 'x');
  EXPECT_THAT(get_immediate_reply({"LARGE.WRITE", "id", value, value}),
              StartsWith("-ERR LARGE.WRITE is too large"));
  EXPECT_THAT(get_immediate_reply({"LARGE.READ"}), StartsWith("-ERR LARGE.READ is too large"));
  EXPECT_EQ(get_immediate_reply({"LARGE.WRITE", "id", value, value.substr(1024)}), "");
  // The limit of release 0.4.0, whose acknowledged commands may be retried.
  EXPECT_EQ(get_immediate_reply({"LARGE.WRITE", "id", value, value.substr(100)}), "");
  EXPECT_THAT(get_immediate_reply({"LARGE.WRITE", "id", value, value.substr(99)}),
              StartsWith("-ERR"));
}

class LoginIsolationTest : public ProxyFixture {
 protected:
  void SetUp() override {
    start_proxy();
    proxy_->replace_users({{"alice", *hash_password("right")}});
  }

  ConnectionId start_login(const std::string& host, const Bytes& password) {
    const ConnectionId id = proxy_->open_connection(fmt::format("{}:{}", host, ++last_port_));
    clients_[id] = {};
    send_command(id, {"AUTH", "alice", password});
    return id;
  }
  bool has_reply(ConnectionId id) {
    return !clients_[id].received.empty() || !proxy_->get_output(id).empty();
  }
  // Returns the number of other clients that have a reply when `id` gets its own.
  size_t count_earlier_replies(ConnectionId id) {
    EXPECT_TRUE(scheduler_.run_until([&] { return has_reply(id); }));
    return std::ranges::count_if(
        clients_, [&](const auto& entry) { return entry.first != id && has_reply(entry.first); });
  }

  int last_port_ = 0;
};

TEST_F(LoginIsolationTest, WrongPasswordsOfAnotherHostDelayALoginByOneHash) {
  for (int index = 0; index < 20; ++index) start_login("other", fmt::format("wrong-{}", index));
  const ConnectionId id = start_login("own", "right");
  EXPECT_EQ(count_earlier_replies(id), 1u);
  EXPECT_EQ(receive_bytes(id, 0ns), "+OK\r\n");
}

TEST_F(LoginIsolationTest, HostsThatRetryDoNotKeepARoundOpen) {
  std::map<std::string, ConnectionId> logins;
  for (const std::string host : {"first", "second"}) logins[host] = start_login(host, host);
  start_login("own", "wrong");
  const ConnectionId id = start_login("own", "right");
  for (int refusal_count = 0; !has_reply(id); scheduler_.run_for(10us)) {
    for (auto& [host, login] : logins) {
      if (!has_reply(login)) continue;
      ASSERT_LT(++refusal_count, 10);
      login = start_login(host, host);
    }
  }
}

TEST_F(LoginIsolationTest, ClosedClientsShareOneTurnAndAreStillAnswered) {
  for (int index = 0; index < 6; ++index) {
    proxy_->handle_input_end(scheduler_.read_clock(),
                             start_login("own", fmt::format("wrong-{}", index)));
  }
  EXPECT_LE(count_earlier_replies(start_login("own", "right")), 2u);
  EXPECT_THAT(receive_bytes({5}, 1s), StartsWith("-WRONGPASS"));
}

TEST_F(LoginIsolationTest, CacheMissSuspendsTheLookupsOfItsHostForOneHash) {
  ASSERT_EQ(receive_bytes(start_login("own", "right")), "+OK\r\n");
  close_client(start_login("own", "wrong"));
  EXPECT_TRUE(has_reply(start_login("other", "right")));
  const ConnectionId id = start_login("own", "right");
  EXPECT_FALSE(has_reply(id));
  EXPECT_EQ(receive_bytes(id), "+OK\r\n");
  EXPECT_TRUE(has_reply(start_login("own", "right")));
  // A password that is known to be wrong is no new guess.
  start_login("own", "wrong");
  EXPECT_TRUE(has_reply(start_login("own", "right")));
}

TEST_F(LoginIsolationTest, SuspensionsEndWithoutFurtherAttempts) {
  ASSERT_EQ(receive_bytes(start_login("own", "right")), "+OK\r\n");
  for (const std::string host : {"first", "second", "third"}) close_client(start_login(host, host));
  EXPECT_FALSE(has_reply(start_login("first", "right")));
  scheduler_.run_for(1s);
  EXPECT_TRUE(has_reply(start_login("third", "right")));
}

}  // namespace
}  // namespace cidrel
