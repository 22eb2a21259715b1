#include "node/membership_discovery.h"

#include <gmock/gmock.h>

#include "config/member_config.h"
#include "config/secrets.h"
#include "net/rpc_server.h"
#include "node/admin_client.h"
#include "node/membership_wait.h"
#include "support/temporary_directory.h"

namespace cidrel {
namespace {

class MembershipDiscoveryTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(create_missing_secrets(config_)); }

  KeyRing load_keys() const { return *load_cluster_key_ring(config_, KeyScope::kCluster); }

  // Adds a replica to the file, which reports `generation`.
  void start_replica(uint32_t generation, bool has_unproven_seal) {
    const std::string name = fmt::format("replica-{}", servers_.size());
    Bytes answer = encode_values(
        Membership{.first_view = make_first_view(0, generation), .voters = {{"replica-0"}}},
        ReportedLog{.name = name, .has_unproven_seal = has_unproven_seal});
    RpcServer& server = add_server();
    server.register_method(kMembershipMethod, [answer](ByteView) { return answer; });
    server.start();
  }

  RpcServer& add_server() {
    RpcServer& server = *servers_.emplace_back(
        *RpcServer::create(*SocketAddress::resolve("127.0.0.1:0"), load_keys()));
    config_.replicas.resize(servers_.size());
    config_.replicas.back().name = fmt::format("replica-{}", servers_.size() - 1);
    config_.replicas.back().address = server.get_local_address().to_string();
    return server;
  }

  // Returns the generation that an operator's command finds, or 0.
  uint32_t discover_generation() const {
    RpcClient client(load_keys());
    return discover_membership(client, config_, 1min).value_or(Membership()).get_generation();
  }

  const TemporaryDirectory directory_;
  Config config_ = *parse_config(R"(
      cluster_id = "0123456789abcdef0123456789abcdef"
      [[replicas]]
      name = "replica-0"
      zone = "a"
      address = "127.0.0.1:1"
      data_dir = "replica-0")",
                                 directory_.get_path() + "/cluster.toml");
  std::vector<std::unique_ptr<RpcServer>> servers_;
};

TEST_F(MembershipDiscoveryTest, CommandUsesAnUnprovenSealOnlyWithoutAnotherAnswer) {
  start_replica(2, /*has_unproven_seal=*/true);
  EXPECT_EQ(discover_generation(), 2U);
  start_replica(1, /*has_unproven_seal=*/false);
  EXPECT_EQ(discover_generation(), 1U);
}

TEST_F(MembershipDiscoveryTest, CommandPrefersAnUnprovenSealToTheGuessOfAnEmptyFounder) {
  start_replica(0, /*has_unproven_seal=*/false);
  start_replica(2, /*has_unproven_seal=*/true);
  EXPECT_EQ(discover_generation(), 2U);
}

TEST_F(MembershipDiscoveryTest, LoadingReplicaIsRecognizedByItsErrorNumber) {
  add_server().refuse_calls("any reason");
  // As release 0.4.0 does.
  add_server().refuse_calls(
      "replica-1 is not a member, or reaches none; it waits for `cidrel member add replica-1`");
  RpcServer& waiting_server = add_server();
  waiting_server.set_caller_check([](std::string_view, KeyScope, ByteView) {
    return Status(Error{"it is starting", kMembershipWaitError});
  });
  waiting_server.start();
  RpcClient client(load_keys());
  std::vector<std::string> loading_names;
  EXPECT_TRUE(fetch_membership_reports(client, config_, 1min, {}, &loading_names).empty());
  EXPECT_THAT(loading_names, testing::ElementsAre("replica-0"));
}

TEST_F(MembershipDiscoveryTest, StartingNodeIgnoresAnUnprovenSeal) {
  start_replica(2, /*has_unproven_seal=*/true);
  EXPECT_TRUE(fetch_reports_at_start(config_, "replica-1")->empty());
}

}  // namespace
}  // namespace cidrel
