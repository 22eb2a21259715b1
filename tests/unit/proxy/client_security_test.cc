#include "proxy/client_security.h"

#include <gmock/gmock.h>

#include "proxy/authenticator.h"
#include "proxy/password_hash.h"
#include "support/simulated_task_runner.h"
#include "unit/proxy/proxy_fixture.h"

namespace cidrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

const std::string& get_password_hash() {
  static const std::string hash = *hash_password("right");
  return hash;
}

class AuthenticatorTest : public testing::Test {
 protected:
  AuthenticatorTest() {
    authenticator_.replace_users({{"alice", get_password_hash()}, {"bob", get_password_hash()}});
  }

  simulation::Scheduler scheduler_;
  simulation::SimulatedTaskRunnerFactory runner_factory_{scheduler_};
  std::vector<std::pair<uint32_t, bool>> results_;
  Authenticator authenticator_{runner_factory_, [this](ConnectionId id, bool is_match) {
                                 results_.emplace_back(id.value, is_match);
                               }};
};

TEST_F(AuthenticatorTest, OneSlowHashServesEveryConnectionWithThatPassword) {
  for (uint32_t index = 0; index < 20'000; ++index) {
    authenticator_.start_attempt({index}, "alice", "right");
  }
  authenticator_.cancel_attempt({0});
  scheduler_.run_until_idle();
  EXPECT_EQ(results_.size(), 19'999u);
  EXPECT_THAT(results_, testing::Each(Pair(testing::Gt(0u), true)));
  EXPECT_LT(scheduler_.get_event_count(), 5u);
  EXPECT_TRUE(authenticator_.find_verified_user("alice", "right"));
  EXPECT_FALSE(authenticator_.find_verified_user("alice", "wrong"));
}

TEST_F(AuthenticatorTest, GuessesAtOneNameDoNotQueueAheadOfAnother) {
  authenticator_.start_attempt({0}, "alice", "wrong");
  authenticator_.start_attempt({1}, "alice", "wrong");
  authenticator_.start_attempt({2}, "nobody", "right");
  authenticator_.start_attempt({3}, "bob", "right");
  scheduler_.run_until_idle();
  EXPECT_THAT(results_, ElementsAre(Pair(0, false), Pair(3, true), Pair(2, false), Pair(1, false)));
}

TEST_F(AuthenticatorTest, ClientsWithAnOutdatedPasswordDelayALoginByOneHash) {
  for (uint32_t index = 0; index < 300; ++index) {
    authenticator_.start_attempt({index}, "alice", "outdated");
  }
  authenticator_.start_attempt({300}, "alice", "right");
  for (int step = 0; step < 1'000'000 && results_.size() < 3; ++step) scheduler_.run_for(1us);
  results_.resize(3);
  EXPECT_THAT(results_, ElementsAre(Pair(0, false), Pair(300, true), Pair(1, false)));
}

TEST_F(AuthenticatorTest, PasswordThatChangesDuringItsCheckIsRefused) {
  authenticator_.start_attempt({0}, "alice", "right");
  authenticator_.replace_users({{"alice", *hash_password("new")}});
  scheduler_.run_until_idle();
  EXPECT_THAT(results_, ElementsAre(Pair(0, false)));
}

using AuthenticationTimeoutTest = ProxyFixture;

TEST_F(AuthenticationTimeoutTest, ClosesOnlyConnectionsThatHaveNotAuthenticated) {
  start_proxy();
  proxy_->replace_users({{"alice", get_password_hash()}});
  const ConnectionId silent = connect_client();
  const ConnectionId guessing = connect_client();
  const ConnectionId authenticated = connect_client();
  close_client(connect_client());
  scheduler_.run_for(29s);
  send_command(guessing, {"AUTH", "alice", "wrong"});
  send_command(authenticated, {"AUTH", "alice", "right"});
  EXPECT_THAT(receive_bytes(guessing), HasSubstr("WRONGPASS"));
  EXPECT_FALSE(proxy_->is_finished(silent));
  scheduler_.run_for(2s);
  EXPECT_TRUE(proxy_->is_finished(silent));
  EXPECT_TRUE(proxy_->is_finished(guessing));
  send_command(authenticated, {"PING"});
  EXPECT_EQ(receive_bytes(authenticated), "+OK\r\n+PONG\r\n");
}

class RevocationTest : public ProxyFixture {
 protected:
  void SetUp() override {
    start_proxy();
    proxy_->replace_users({{"alice", get_password_hash()}, {"bob", get_password_hash()}});
    alice_ = connect_client();
    send_command(alice_, {"AUTH", "alice", "right"});
    ASSERT_EQ(receive_bytes(alice_), "+OK\r\n");
  }
  void remove_alice() { proxy_->replace_users({{"bob", get_password_hash()}}); }

  ConnectionId alice_;
};

TEST_F(RevocationTest, RemovalOfAllUsersGrantsNothingToTheirConnections) {
  proxy_->replace_users({});
  send_command(alice_, {"LEDGER.CREDIT", "id", "account", "1"});
  EXPECT_THAT(receive_bytes(alice_), HasSubstr("-NOAUTH"));
}

TEST_F(RevocationTest, BlockedReadEndsOnlyWhenItsUserIsRemoved) {
  send_command(alice_, {"LOG.READ", "1", "1", "BLOCK", "0"});
  EXPECT_EQ(receive_bytes(alice_), "");
  proxy_->replace_users({{"alice", get_password_hash()}});
  EXPECT_EQ(receive_bytes(alice_), "");
  remove_alice();
  EXPECT_THAT(receive_bytes(alice_), HasSubstr("-NOAUTH"));
}

TEST_F(RevocationTest, ReadWhoseTailIsInFlightDoesNotBlock) {
  send_command(alice_, {"LOG.READ", "1", "1", "BLOCK", "0"});
  remove_alice();
  EXPECT_THAT(receive_bytes(alice_), HasSubstr("-NOAUTH"));
}

TEST_F(RevocationTest, UserThatIsRemovedAfterMultiCanDiscardAndAuthenticate) {
  send_command(alice_, {"MULTI"});
  EXPECT_EQ(receive_bytes(alice_), "+OK\r\n");
  remove_alice();
  send_command(alice_, {"DISCARD"});
  send_command(alice_, {"AUTH", "bob", "right"});
  EXPECT_EQ(receive_bytes(alice_), "+OK\r\n+OK\r\n");
}

// No socket is opened here.
TEST(ClientSecurityTest, AddressBeyondLoopbackNeedsEachProtectionOrItsWaiver) {
  const SocketAddress address = *SocketAddress::resolve("0.0.0.0:7400");
  const auto describe_refusal = [&](const Config& config) {
    const Status status = check_client_security(config, address);
    return status ? "" : status.get_error().message;
  };
  EXPECT_TRUE(check_client_security({}, *SocketAddress::resolve("127.0.0.1:7400")));
  EXPECT_THAT(describe_refusal({.proxy = {.allow_plaintext_clients = true}}),
              HasSubstr("without authentication"));
  EXPECT_THAT(describe_refusal({.proxy = {.tls_certificate_file = "a"}}),
              HasSubstr("without authentication"));
  EXPECT_THAT(describe_refusal({.users = {{"alice", get_password_hash()}}}),
              HasSubstr("without TLS"));
  EXPECT_EQ(describe_refusal({.proxy = {.allow_unauthenticated_clients = true,
                                        .allow_plaintext_clients = true}}),
            "");
  EXPECT_EQ(describe_refusal({.proxy = {.tls_certificate_file = "a", .tls_client_ca_file = "b"}}),
            "");
  EXPECT_EQ(describe_refusal({.users = {{"alice", get_password_hash()}},
                              .proxy = {.tls_certificate_file = "a"}}),
            "");
}

TEST_F(AuthenticatorTest, AttemptKeepsTheNameOfAnUnknownUser) {
  authenticator_.start_attempt({0}, "mallory", "wrong");
  EXPECT_EQ(authenticator_.get_attempted_user({0}), "mallory");
  authenticator_.demote_attempt({0});
  EXPECT_EQ(authenticator_.get_attempted_user({0}), "mallory");
}

}  // namespace
}  // namespace cidrel
