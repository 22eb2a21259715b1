// A fork stands for a memory snapshot that is resumed twice.

#include <gtest/gtest-spi.h>
#include <sys/wait.h>

#include <algorithm>

#include "net/datagram_sender.h"
#include "net/tls_record_layer.h"
#include "unit/net/test_support.h"

namespace cidrel {
namespace {

constexpr size_t kMessageBytes = 64;

// Calls `send_message` in two copies of this process, with different messages. It must send one
// datagram to its argument. Returns whether both datagrams have used one key stream.
bool repeats_key_stream(const std::function<void(const SocketAddress&, ByteView)>& send_message) {
  const auto socket = *UdpSocket::open(get_ephemeral_address());
  for (const char letter : {'a', 'b'}) {
    const pid_t pid = fork();
    if (pid == 0) {
      send_message(SocketAddress::get_bound_address(socket->get_descriptor()),
                   Bytes(kMessageBytes, letter));
      _exit(0);
    }
    EXPECT_EQ(waitpid(pid, nullptr, 0), pid);
  }
  std::vector<Bytes> datagrams;
  run_loop_until(**EventLoop::create(PollMode::kOff), [&] {
    UdpReader().receive_datagrams(*socket,
                                  [&](const SocketAddress&, std::span<char> datagram, Duration) {
                                    datagrams.emplace_back(datagram.data(), datagram.size());
                                  });
    return datagrams.size() == 2;
  });
  Bytes difference = datagrams.at(0);
  std::ranges::transform(difference, datagrams.at(1), difference.begin(), std::bit_xor<char>());
  return difference.find(Bytes(kMessageBytes, 'a' ^ 'b')) != Bytes::npos;
}

TEST(MemorySnapshotTest, CopiesOfADatagramSenderRepeatNoKeyStream) {
  const auto socket = *UdpSocket::open(get_ephemeral_address());
  const SharedKeyRing key_ring(create_key_ring("a"));
  const std::atomic<size_t> datagram_size = 1350;
  DatagramSender sender(*socket, 1, generate_session_id(), key_ring,
                        FramePacker(datagram_size - kDatagramOverheadBytes, 0), datagram_size);
  EXPECT_FALSE(repeats_key_stream([&](const SocketAddress& address, ByteView message) {
    const PeerRoute route{PeerId{0}, 1, address};
    sender.queue_message({&route, 1}, message);
    sender.flush_messages();
  }));
}

// TLS derives the nonce from the record's sequence number, which both copies share.
TEST(MemorySnapshotTest, CopiesOfATlsConnectionShareKeyStreamsOnlyForRecordsAfterTheSnapshot) {
  const auto socket = *UdpSocket::open(get_ephemeral_address());
  TlsRecordLayer layer(
      {.cipher_suite = 0x1301, .read_secret = Bytes(32, 'r'), .write_secret = Bytes(32, 'w')});
  Bytes earlier_record;
  layer.encrypt_output(Bytes(kMessageBytes, 'a'), earlier_record);
  for (const bool is_first_record_earlier : {true, false}) {
    EXPECT_EQ(repeats_key_stream([&](const SocketAddress& address, ByteView message) {
                Bytes record;
                layer.encrypt_output(message, record);
                if (is_first_record_earlier && message.front() == 'a') record = earlier_record;
                socket->send_datagrams({&address, 1}, record, record.size());
              }),
              !is_first_record_earlier);
  }
}

// An expected failure: see journal/bugs/memory_snapshot_repeats_nonces.md.
TEST(MemorySnapshotTest, KnownIssueCopiesOfAnOpenTlsConnectionRepeatAKeyStream) {
  const auto socket = *UdpSocket::open(get_ephemeral_address());
  TlsRecordLayer layer(
      {.cipher_suite = 0x1301, .read_secret = Bytes(32, 'r'), .write_secret = Bytes(32, 'w')});
  const bool is_repeated = repeats_key_stream([&](const SocketAddress& address, ByteView message) {
    Bytes record;
    layer.encrypt_output(message, record);
    socket->send_datagrams({&address, 1}, record, record.size());
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_repeated), "is_repeated");
}

}  // namespace
}  // namespace cidrel
