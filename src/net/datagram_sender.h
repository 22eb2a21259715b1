#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "net/datagram_format.h"
#include "net/framing.h"
#include "net/shared_key_ring.h"
#include "net/udp_socket.h"

namespace cidrel {

struct PeerRoute {
  PeerId peer;
  uint32_t destination = 0;  // For DatagramHeader.
  SocketAddress address;
};

// A count that one thread increases, without a locked instruction, and any thread reads.
class SharedCounter {
 public:
  void add(uint64_t count) { value_.store(get_value() + count, std::memory_order_relaxed); }
  uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

// Packs messages into datagrams, encrypts them and sends them. Each thread has its own, with a
// session of its own, so threads share no sequence numbers.
class DatagramSender {
 public:
  struct Counters {
    SharedCounter send_count;  // Of one or more datagrams to one destination.
    SharedCounter datagram_count;
    SharedCounter byte_count;
  };

  // `session` must never be given to another sender. Any thread may change `probed_size`, which
  // limits the datagrams after the next flush.
  DatagramSender(UdpSocket& socket, NodeId node_id, const SessionId& session,
                 const SharedKeyRing& key_ring, const FramePacker& packer,
                 const std::atomic<size_t>& probed_size);

  // Messages wait for flush_messages(), so that those for one peer share datagrams, in order.
  void queue_message(std::span<const PeerRoute> routes, ByteView message);
  bool has_messages() const { return outbox_count_ > 0; }
  // Serves peers in the order of their first messages. Replicas whose messages are all the same
  // share one encryption.
  void flush_messages();
  // Sends at once. The datagram has the size that `probe` names, or the route's MTU if that is
  // less.
  void send_probe(const PeerRoute& route, const ProbeFrame& probe);

  const Counters& get_counters() const { return counters_; }

 private:
  // The frames that wait for one peer.
  struct Outbox {
    PeerRoute route;
    Bytes frames;
  };

  void set_datagram_size(size_t size);
  // Sets `route_size_` from the MTU towards `limiting_address_`.
  void apply_route_mtu();
  Bytes& find_outbox_frames(const PeerRoute& route);
  // `frames` are few enough for one UdpSocket::send_datagrams().
  void send_frames(std::span<const SocketAddress> addresses, ByteView frames, size_t datagram_size);
  DatagramCipher& prepare_cipher();

  UdpSocket& socket_;
  SharedKeyRing::Reader key_ring_;
  FramePacker packer_;
  size_t datagram_size_;
  size_t max_send_frame_bytes_;
  DatagramHeader header_;                                 // Holds the next unused sequence.
  std::array<std::optional<DatagramCipher>, 2> ciphers_;  // Indexed by KeyScope.
  // The first `outbox_count_` are in use. The others keep their buffers.
  std::vector<Outbox> outboxes_;
  size_t outbox_count_ = 0;
  std::vector<SocketAddress> addresses_;
  std::vector<char> buffer_;
  Counters counters_;
  const size_t configured_datagram_size_;
  const std::atomic<size_t>& probed_size_;
  size_t route_size_;
  // The last destination whose route refused a datagram, until it takes the configured size.
  std::optional<SocketAddress> limiting_address_;
  MonotonicTime next_mtu_check_time_;
};

}  // namespace cidrel
