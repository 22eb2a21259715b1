#include "net/udp_transport.h"

#include <gmock/gmock.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <list>

#include "unit/net/test_support.h"

namespace cidrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kReplicaCount = 3;
constexpr NodeId kProxy = kProxyBit | 1;

struct TestNode {
  std::unique_ptr<UdpTransport> transport;
  std::vector<Bytes> messages;
  std::vector<PeerId> sources;

  uint64_t count_rejections(std::string_view reason) const {
    return read_counter(*transport,
                        fmt::format("network_rejected_datagrams_total{{reason=\"{}\"}}", reason));
  }
};

// Holds the process's I/O threads in a signal handler, as if they had lost their cores.
class IoThreadSuspension {
 public:
  IoThreadSuspension() {
    should_resume = false;
    std::signal(SIGUSR1, [](int) {
      ++suspended_count;
      while (!should_resume) sched_yield();
      --suspended_count;
    });
    int thread_count = 0;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task")) {
      std::string name;
      std::ifstream(entry.path() / "comm") >> name;
      if (name == "udp-io" && tgkill(getpid(), std::stoi(entry.path().filename()), SIGUSR1) == 0)
        ++thread_count;
    }
    while (suspended_count < thread_count) sched_yield();
  }
  ~IoThreadSuspension() {
    should_resume = true;
    while (suspended_count > 0) sched_yield();
  }

 private:
  static inline std::atomic<bool> should_resume;
  static inline std::atomic<int> suspended_count;
};

class UdpTransportTest : public testing::TestWithParam<SendOffload> {
 protected:
  // Every node learns the addresses of the replicas that were added before it.
  TestNode& add_node(NodeId node_id, const KeyRing& key_ring = create_key_ring("a"),
                     const SocketAddress& address = get_ephemeral_address()) {
    TestNode& node = nodes_.emplace_back();
    node.transport =
        *UdpTransport::create(*loop_,
                              {{.poll_mode = PollMode::kOff, .send_offload = GetParam()},
                               node_id,
                               kReplicaCount,
                               address},
                              key_ring, [&node](MonotonicTime, PeerId source, ByteView message) {
                                node.messages.emplace_back(message);
                                node.sources.push_back(source);
                              });
    if (node_id < kReplicaCount) replica_addresses_[node_id] = node.transport->get_local_address();
    for (const auto& [replica, replica_address] : replica_addresses_) {
      node.transport->set_replica_address(replica, replica_address);
    }
    if (node_id < kReplicaCount && GetParam() == SendOffload::kOn) wait_for_io_threads(node, 3);
    return node;
  }

  void wait_for_io_threads(const TestNode& node, uint64_t count) {
    run_until([&] { return read_counter(*node.transport, "network_io_threads") == count; });
  }

  void run_until(const std::function<bool()>& is_done) {
    run_loop_until(*loop_, [&] {
      for (TestNode& node : nodes_) {
        node.transport->deliver_messages();
        node.transport->finish_iteration(read_monotonic_time());
      }
      return is_done();
    });
  }

  void wait_for_messages(const TestNode& node, size_t count) {
    run_until([&] { return node.messages.size() >= count; });
  }

  void wait_for_rejections(const TestNode& node, std::string_view reason, uint64_t count) {
    run_until([&] { return node.count_rejections(reason) >= count; });
  }

  // Returns the datagram in which `sender` sends `message` to replica 0, which does not get it.
  Bytes capture_datagram(TestNode& sender, ByteView message) {
    sender.transport->set_replica_address(
        0, SocketAddress::get_bound_address(raw_socket_->get_descriptor()));
    sender.transport->send(PeerId{0}, message);
    Bytes captured;
    run_until([&] {
      UdpReader().receive_datagrams(*raw_socket_,
                                    [&](const SocketAddress&, std::span<char> datagram, Duration) {
                                      // A larger one is a probe.
                                      if (datagram.size() >= kMinDatagramBytes) return;
                                      captured.assign(datagram.data(), datagram.size());
                                    });
      return !captured.empty();
    });
    sender.transport->set_replica_address(0, replica_addresses_[0]);
    return captured;
  }

  void inject_datagram(const TestNode& receiver, ByteView datagram) {
    const SocketAddress address = receiver.transport->get_local_address();
    raw_socket_->send_datagrams({&address, 1}, datagram, datagram.size());
  }

  std::unique_ptr<EventLoop> loop_ = *EventLoop::create(PollMode::kOff);
  std::unique_ptr<UdpSocket> raw_socket_ = *UdpSocket::open(get_ephemeral_address());
  std::map<ReplicaIndex, SocketAddress> replica_addresses_;
  std::list<TestNode> nodes_;
};

INSTANTIATE_TEST_SUITE_P(IoThreads, UdpTransportTest,
                         testing::Values(SendOffload::kOff, SendOffload::kOn));

TEST_P(UdpTransportTest, KeepsTheOrderOfMixedUnicastsAndMulticastsInSharedDatagrams) {
  TestNode& first = add_node(0);
  TestNode& second = add_node(1);
  TestNode& third = add_node(2);
  TestNode& proxy = add_node(kProxy);
  proxy.transport->multicast(0b111, "all");
  proxy.transport->send(PeerId{1}, "one");
  proxy.transport->multicast(0b111, "");
  wait_for_messages(first, 2);
  wait_for_messages(second, 3);
  wait_for_messages(third, 2);
  EXPECT_THAT(first.messages, ElementsAre("all", ""));
  EXPECT_THAT(second.messages, ElementsAre("all", "one", ""));
  EXPECT_THAT(third.messages, ElementsAre("all", ""));
  EXPECT_EQ(read_counter(*proxy.transport, R"(network_datagrams_total{direction="sent"})"), 3U);
}

TEST_P(UdpTransportTest, RepliesToAProxyAndGivesARestartedOneANewPeerId) {
  TestNode& replica = add_node(0);
  for (const size_t start_count : {1, 2}) {
    TestNode& proxy = add_node(kProxy);
    proxy.transport->send(PeerId{0}, "request");
    wait_for_messages(replica, start_count);
    EXPECT_GE(replica.sources.back().value, kMaxReplicas);
    replica.transport->send(replica.sources.back(), "reply");
    replica.transport->send(PeerId{1000}, "for an unknown peer");
    wait_for_messages(proxy, 1);
    EXPECT_THAT(proxy.messages, ElementsAre("reply"));
    EXPECT_THAT(proxy.sources, ElementsAre(PeerId{0}));
  }
  EXPECT_NE(replica.sources[0], replica.sources[1]);
}

TEST_P(UdpTransportTest, ProxySecretAuthenticatesNoDatagramBetweenReplicas) {
  const KeyRing proxy_ring("cluster", create_key_ring("a").export_proxy_keys(), KeyScope::kProxy);
  TestNode& replica = add_node(0);
  TestNode& proxy = add_node(kProxy, proxy_ring);
  proxy.transport->send(PeerId{0}, "request");
  wait_for_messages(replica, 1);
  replica.transport->send(replica.sources.at(0), "reply");
  wait_for_messages(proxy, 1);

  ClusterKey key = proxy_ring.get_sending_key();
  key.cluster_secret = key.proxy_secret;
  const DatagramHeader header{.cluster_tag = get_short_cluster_tag(proxy_ring),
                              .key_id = key.id,
                              .sender = 1,
                              .destination = 1};
  Bytes datagram(kDatagramOverheadBytes, '\0');
  DatagramCipher(derive_session_key(key, header)).encrypt_datagram(header, {}, datagram.data());
  inject_datagram(replica, datagram);
  wait_for_rejections(replica, "not_authentic", 1);
}

TEST_P(UdpTransportTest, DeliversTheLargestMessageByResendsUnderLoss) {
  TestNode& receiver = add_node(0);
  TestNode& sender = add_node(1);
  receiver.transport->set_link_faults({.others = {.jitter = 50us, .loss_probability = 0.1}});
  const Bytes message = generate_message(kMaxMessageBytes);
  MonotonicTime resend_time{};
  run_until([&] {
    if (read_monotonic_time() > resend_time) {
      sender.transport->multicast(0b001, message);
      resend_time = read_monotonic_time() + 20ms;
    }
    return !receiver.messages.empty();
  });
  EXPECT_TRUE(receiver.messages.at(0) == message);
  EXPECT_GT(read_counter(*receiver.transport, "network_injected_drops_total"), 0U);
}

TEST_P(UdpTransportTest, EncryptsAndNeverRepeatsAKeyStream) {
  add_node(0);
  const Bytes message(64, 'm');
  TestNode& sender = add_node(1);
  std::set<Bytes> ciphertexts;
  for (TestNode* node : {&sender, &sender, &add_node(1)}) {
    const Bytes datagram = capture_datagram(*node, message);
    EXPECT_EQ(datagram.find("mmmmmmmm"), Bytes::npos);
    ciphertexts.insert(datagram.substr(sizeof(DatagramHeader), message.size()));
  }
  EXPECT_EQ(ciphertexts.size(), 3U);
}

TEST_P(UdpTransportTest, RejectsEveryModifiedOrTruncatedDatagram) {
  TestNode& receiver = add_node(0);
  TestNode& sender = add_node(kProxy);
  // The first round meets an unknown session, and the second a known one.
  for (const size_t round : {1, 2}) {
    const Bytes datagram = capture_datagram(sender, "authentic");
    for (size_t index = 1; index <= datagram.size(); ++index) {
      Bytes modified = datagram;
      modified[index - 1] ^= 2;
      inject_datagram(receiver, modified);
      if (index < datagram.size()) inject_datagram(receiver, datagram.substr(0, index));
    }
    sender.transport->send(PeerId{0}, "marker");
    wait_for_messages(receiver, 2 * round - 1);
    inject_datagram(receiver, datagram);
    wait_for_messages(receiver, 2 * round);
  }
  EXPECT_THAT(receiver.messages, ElementsAre("marker", "authentic", "marker", "authentic"));
  wait_for_rejections(receiver, "unknown_version", 2);
  EXPECT_EQ(receiver.count_rejections("unknown_version"), 2U);
  EXPECT_GT(receiver.count_rejections("truncated"), 0U);
  EXPECT_GT(receiver.count_rejections("not_authentic"), 0U);
  EXPECT_EQ(read_counter(*receiver.transport, "network_sessions"), 1U);
}

TEST_P(UdpTransportTest, AReplayedOrDelayedDatagramDoesNotRedirectReplies) {
  TestNode& replica = add_node(0);
  TestNode& proxy = add_node(kProxy);
  const Bytes old_datagram = capture_datagram(proxy, "old");
  proxy.transport->send(PeerId{0}, "new");
  wait_for_messages(replica, 1);
  inject_datagram(replica, old_datagram);
  inject_datagram(replica, old_datagram);
  wait_for_rejections(replica, "replayed", 1);
  EXPECT_THAT(replica.messages, ElementsAre("new", "old"));
  replica.transport->send(replica.sources[1], "reply");
  wait_for_messages(proxy, 1);
}

TEST_P(UdpTransportTest, RejectsAnotherClusterKeyOrDestination) {
  TestNode& receiver = add_node(0);
  add_node(1, create_key_ring("a", "other cluster")).transport->send(PeerId{0}, "message");
  wait_for_rejections(receiver, "wrong_cluster", 1);
  add_node(1, create_key_ring("b")).transport->send(PeerId{0}, "message");
  wait_for_rejections(receiver, "unknown_key", 1);
  EXPECT_THAT(receiver.messages, IsEmpty());

  const Bytes datagram = capture_datagram(add_node(1), "for replica 0");
  for (TestNode* other_node : {&add_node(2), &add_node(kProxy)}) {
    inject_datagram(*other_node, datagram);
    wait_for_rejections(*other_node, "wrong_destination", 1);
    EXPECT_THAT(other_node->messages, IsEmpty());
  }
}

TEST_P(UdpTransportTest, RotatesTheKeyWithoutLosingAMessage) {
  TestNode& replica = add_node(0);
  TestNode& proxy = add_node(kProxy);
  const Bytes old_key_datagram = capture_datagram(proxy, "old key");
  size_t exchange_count = 0;
  for (const char* key_letters : {"ab", "ba", "b"}) {
    for (TestNode* node : {&replica, &proxy}) {
      node->transport->set_key_ring(create_key_ring(key_letters));
      proxy.transport->send(PeerId{0}, "request");
      wait_for_messages(replica, ++exchange_count);
      replica.transport->send(replica.sources.front(), "reply");
      wait_for_messages(proxy, exchange_count);
    }
  }
  inject_datagram(replica, old_key_datagram);
  wait_for_rejections(replica, "unknown_key", 1);
  EXPECT_EQ(replica.messages.size(), exchange_count);
}

TEST_P(UdpTransportTest, WorksOverIpv6) {
  const SocketAddress address = *SocketAddress::resolve("[::1]:0");
  if (!UdpSocket::open(address)) GTEST_SKIP() << "IPv6 loopback is unavailable";
  TestNode& receiver = add_node(0, create_key_ring("a"), address);
  add_node(1, create_key_ring("a"), address).transport->send(PeerId{0}, generate_message(5000));
  wait_for_messages(receiver, 1);
  EXPECT_THAT(receiver.messages, ElementsAre(generate_message(5000)));
}

TEST_P(UdpTransportTest, RefusesTheAddressOfAnotherTransport) {
  EXPECT_FALSE(UdpTransport::create(
      *loop_,
      {{.send_offload = GetParam()}, 0, kReplicaCount, add_node(0).transport->get_local_address()},
      create_key_ring("a"), {}));
}

// The kernel spreads the source ports over the sockets, and so over the threads.
TEST_P(UdpTransportTest, AcceptsADatagramOnceFromAnyNumberOfSourcePorts) {
  constexpr uint64_t kCopyCount = 30;
  TestNode& replica = add_node(0);
  const Bytes datagram = capture_datagram(add_node(kProxy), "once");
  for (uint64_t index = 0; index < kCopyCount; ++index) {
    raw_socket_ = *UdpSocket::open(get_ephemeral_address());
    inject_datagram(replica, datagram);
  }
  wait_for_rejections(replica, "replayed", kCopyCount - 1);
  EXPECT_THAT(replica.messages, ElementsAre("once"));
}

TEST_P(UdpTransportTest, CommunicatesWhileItsThreadsAreSuspended) {
  TestNode& replica = add_node(0);
  TestNode& proxy = add_node(kProxy);
  const auto exchange_messages = [&](size_t count) {
    proxy.transport->send(PeerId{0}, "request");
    wait_for_messages(replica, count);
    replica.transport->send(replica.sources.at(0), "reply");
    wait_for_messages(proxy, count);
  };
  {
    const IoThreadSuspension suspension;
    wait_for_io_threads(replica, 0);
    exchange_messages(1);
  }
  wait_for_io_threads(replica, GetParam() == SendOffload::kOn ? 3 : 0);
  exchange_messages(2);
  EXPECT_THAT(proxy.messages, ElementsAre("reply", "reply"));
}

TEST_P(UdpTransportTest, SendsTheQueueOfASuspendedThreadOnceAndInOrder) {
  TestNode& replica = add_node(0);
  TestNode& proxy = add_node(kProxy);
  proxy.transport->send(PeerId{0}, "request");
  wait_for_messages(replica, 1);
  const uint64_t thread_count = GetParam() == SendOffload::kOn ? 3 : 0;
  wait_for_io_threads(replica, thread_count);
  {
    const IoThreadSuspension suspension;
    for (const char* message : {"1", "2"}) replica.transport->send(replica.sources.at(0), message);
    wait_for_io_threads(replica, 0);
    replica.transport->send(replica.sources.at(0), "3");
    wait_for_messages(proxy, 3);
  }
  wait_for_io_threads(replica, thread_count);
  replica.transport->send(replica.sources.at(0), "4");
  wait_for_messages(proxy, 4);
  EXPECT_THAT(proxy.messages, ElementsAre("1", "2", "3", "4"));
}

TEST_P(UdpTransportTest, EchoesSeveralRingsOfMessagesIntact) {
  TestNode& replica = add_node(0);
  TestNode& proxy = add_node(kProxy);
  for (uint32_t count = 1; count <= 70; ++count) {
    const Bytes message = generate_message(100'000 + count, count);
    proxy.transport->send(PeerId{0}, message);
    wait_for_messages(replica, count);
    replica.transport->send(replica.sources.at(0), replica.messages.back());
    wait_for_messages(proxy, count);
    ASSERT_TRUE(proxy.messages.back() == message);
  }
}

TEST(SessionTableTest, NamesTheReleaseOfAnOldSender) {
  const KeyRing key_ring = create_key_ring("a");
  const LocalIdentity identity{.node_id = 0, .replica_count = 3};
  const SharedKeyRing shared_key_ring(key_ring);
  DatagramReceiver receiver(identity, shared_key_ring);
  SessionTable table(identity);
  const NodeId proxy = kProxyBit | 1;
  for (const NodeId sender : {NodeId{1}, NodeId{2}, proxy}) {
    const DatagramHeader header{.version = 1,
                                .cluster_tag = get_short_cluster_tag(key_ring),
                                .key_id = key_ring.get_sending_key().id,
                                .sender = sender,
                                .destination = 1};
    Bytes frames;
    FramePacker(1000, 0).append_message(sender == 1 ? "\4" : "\5", frames);
    Bytes datagram(get_overhead_bytes(header) + frames.size(), '\0');
    DatagramCipher(derive_session_key(key_ring.get_sending_key(), header))
        .encrypt_datagram(header, frames, datagram.data());
    if (sender == proxy) datagram.back() ^= 1;  // A proxy of 0.1.0 derives another key.
    EXPECT_EQ(table.accept_datagram({}, receiver.open_datagram(datagram)), nullptr);
  }
  EXPECT_THAT(table.list_old_senders({}, true).back(), testing::HasSubstr("release 0.1.0"));
  EXPECT_THAT(table.list_old_senders({}, false), ElementsAre(testing::HasSubstr("release 0.1.0"),
                                                             testing::HasSubstr("release 0.2.0")));
}

TEST(SessionTableTest, FollowsKeyEpochsAndExpiresTheLongestSilentSession) {
  const KeyRing key_ring = create_key_ring("a");
  const LocalIdentity identity{.node_id = 0, .replica_count = 1};
  const SharedKeyRing shared_key_ring(key_ring);
  DatagramReceiver receiver(identity, shared_key_ring);
  SessionTable table(identity);
  MonotonicTime now{};
  const auto receive_datagram = [&](uint32_t session_index, uint64_t sequence) {
    const DatagramHeader header{.cluster_tag = get_short_cluster_tag(key_ring),
                                .key_id = key_ring.get_sending_key().id,
                                .sender = kProxy,
                                .destination = 1,
                                .session = {session_index},
                                .sequence = sequence};
    Bytes datagram(kDatagramOverheadBytes, '\0');
    DatagramCipher(derive_session_key(key_ring.get_sending_key(), header))
        .encrypt_datagram(header, {}, datagram.data());
    const auto* session = table.accept_datagram(now += 1s, receiver.open_datagram(datagram));
    return session != nullptr ? session->peer_id : PeerId{};
  };
  const PeerId active_peer = receive_datagram(0, 0);
  const PeerId inactive_peer = receive_datagram(1, 0);
  EXPECT_EQ(receive_datagram(0, uint64_t{1} << 32), active_peer);
  for (uint32_t index = 2; index <= SessionTable::kMaxSessionCount; ++index) {
    receive_datagram(index, 0);
  }
  EXPECT_NE(table.find_proxy(active_peer), nullptr);
  EXPECT_EQ(table.find_proxy(inactive_peer), nullptr);
  EXPECT_GT(receive_datagram(1, 1), inactive_peer);
}

}  // namespace
}  // namespace cidrel
