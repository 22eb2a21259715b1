#include "node/agreement_gate.h"

#include <gmock/gmock.h>

namespace cidrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr MonotonicTime kStartTime{1h};
constexpr PeerId kReplica{0};
constexpr PeerId kProxy = kFirstProxyPeer;

struct TestNode : MessageSender {
  TestNode(std::string name, bool is_replica, Versions versions = {})
      : gate({std::move(name),
              "a",
              is_replica,
              {.versions = versions, .voters = {{"replica-0"}}},
              list_cluster_settings({{"replica-0"}}),
              [](PeerId) { return "127.0.0.1:1"; },
              "",
              [this](const MembershipReport& offer) {
                (offer.is_from_proxy ? proxy_versions : offered_versions)
                    .push_back(offer.membership.versions);
              },
              [] { return ReportedLog(); },
              Versions{7, 8},
              [this] { return is_founding; },
              [this](const Versions& supported) { supported_versions.push_back(supported); }},
             *this) {}
  void send(PeerId, ByteView message) override { sent_messages.emplace_back(message); }
  void multicast(ReplicaMask, ByteView message) override { sent_messages.emplace_back(message); }

  // Returns the messages that `receiver` admits.
  std::vector<Bytes> deliver_messages(MonotonicTime now, PeerId source, TestNode& receiver) {
    std::vector<Bytes> admitted;
    for (const Bytes& bytes : std::exchange(sent_messages, {})) {
      if (const auto message = receiver.gate.admit_message(now, source, bytes)) {
        admitted.emplace_back(*message);
      }
    }
    return admitted;
  }

  AgreementGate gate;
  std::vector<Bytes> sent_messages;
  std::vector<Versions> offered_versions;
  std::vector<Versions> proxy_versions;  // Of the reports that no member may adopt.
  std::vector<Versions> supported_versions;
  bool is_founding = false;
};

TEST(AgreementGateTest, FounderHearsAMemberOnlyOnceItKnowsItsVersions) {
  TestNode founder("replica-0", true);
  TestNode member("replica-1", true);
  founder.is_founding = true;
  member.gate.send(kReplica, "first");
  EXPECT_THAT(member.deliver_messages(kStartTime, PeerId{1}, founder), IsEmpty());
  founder.deliver_messages(kStartTime, kReplica, member);
  member.gate.send(kReplica, "second");
  EXPECT_THAT(member.deliver_messages(kStartTime, PeerId{1}, founder), ElementsAre("second"));
  EXPECT_THAT(founder.supported_versions, ElementsAre(Versions{7, 8}));
}

TEST(AgreementGateTest, ProxySuppliesOnlyTheVersionsThatAReplacedDiskMayLack) {
  const auto list_offers = [](Versions replica_versions, Versions proxy_versions,
                              uint32_t proxy_generation) {
    TestNode replica("replica-0", true, replica_versions);
    TestNode proxy("proxy-0", false);
    proxy.gate.set_membership({.first_view = make_first_view(0, proxy_generation),
                               .versions = proxy_versions,
                               .voters = {{"replica-0"}}});
    proxy.gate.multicast(1, "message");
    proxy.deliver_messages(kStartTime, kProxy, replica);
    replica.deliver_messages(kStartTime, kReplica, proxy);
    proxy.deliver_messages(kStartTime, kProxy, replica);
    EXPECT_EQ(replica.proxy_versions.empty(), proxy_generation == 0);
    EXPECT_THAT(replica.proxy_versions, testing::Each(proxy_versions));
    return replica.offered_versions;
  };
  EXPECT_THAT(list_offers({1, 1}, {2, 2}, 0), ElementsAre(Versions{2, 2}));
  EXPECT_THAT(list_offers({1, 1}, {3, 2}, 0), ElementsAre(Versions{3, 2}));
  EXPECT_THAT(list_offers({1, 1}, {2, 2}, 1), IsEmpty());
  EXPECT_THAT(list_offers({2, 2}, {2, 3}, 0), IsEmpty());
}

TEST(AgreementGateTest, ReplicaListsTheNewestProxyAtAnAddressUntilTheRetentionEnds) {
  TestNode replica("replica-0", true);
  MonotonicTime now = kStartTime;
  for (const uint32_t index : {0, 1}) {
    now += 1s;
    TestNode proxy(fmt::format("proxy-{}", index), false);
    proxy.gate.multicast(1, "message");
    EXPECT_THAT(proxy.deliver_messages(now, kProxy + index, replica), ElementsAre("message"));
    EXPECT_THAT(replica.deliver_messages(now, kReplica, proxy), IsEmpty());
    EXPECT_THAT(proxy.deliver_messages(now, kProxy + index, replica), IsEmpty());
    EXPECT_THAT(replica.sent_messages, IsEmpty());
  }
  EXPECT_THAT(replica.gate.list_mismatches(now, true), IsEmpty());
  now += AgreementGate::kProxyRetention;
  EXPECT_THAT(replica.gate.list_proxies(now),
              ElementsAre(testing::FieldsAre("proxy-1", "a", "127.0.0.1:1", "")));
  EXPECT_THAT(replica.gate.list_proxies(now + 1s), IsEmpty());
}

}  // namespace
}  // namespace cidrel
