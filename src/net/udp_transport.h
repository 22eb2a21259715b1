#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/message_sender.h"
#include "net/datagram_io.h"
#include "net/framing.h"
#include "net/link_emulator.h"
#include "net/path_prober.h"
#include "net/session_table.h"
#include "net/silent_peer_limiter.h"

namespace cidrel {

// Encrypted, authenticated messages between nodes, on the thread of one event loop.
//
// Replicas are reached at the addresses that set_replica_address() gives. A proxy gets a PeerId
// with its first authentic datagram, and a new one when it restarts. Messages wait until
// flush_messages(), so that those for one destination share datagrams, in order.
class UdpTransport final : public MessageSender {
 public:
  // It may send.
  using MessageHandler = std::function<void(MonotonicTime now, PeerId source, ByteView message)>;

  struct Parameters {
    NetworkOptions options;
    NodeId node_id = 0;
    uint32_t replica_count = 0;
    SocketAddress listen_address;
  };

  static Result<std::unique_ptr<UdpTransport>> create(EventLoop& loop, const Parameters& parameters,
                                                      const KeyRing& key_ring,
                                                      MessageHandler handler);

  void send(PeerId destination, ByteView message) override;
  void multicast(ReplicaMask destinations, ByteView message) override;
  void flush_messages() { io_.flush_messages(); }

  // Passes on the messages that I/O threads have received, and those whose injected delay has
  // ended. Call it at the start of the loop's iteration hook.
  void deliver_messages();
  // Flushes, and returns the latest time for the next iteration. Call it at the end of the hook.
  MonotonicTime finish_iteration(MonotonicTime now);

  void set_io_thread_limit(size_t thread_limit) { io_.set_thread_limit(thread_limit); }
  void set_link_faults(InboundLinks links);

  SocketAddress get_local_address() const;
  // The result has the family AF_UNSPEC if the address is unknown.
  SocketAddress get_peer_address(PeerId peer) const;
  // Until a replica has an address, messages to it are dropped.
  void set_replica_address(ReplicaIndex replica, const SocketAddress& address);
  // See UdpSocket::set_source_address().
  void set_source_address(const SocketAddress& address);
  NodeId get_node_id() const { return node_id_; }
  KeyRing get_key_ring() { return io_.get_key_ring().copy_key_ring(); }
  void set_key_ring(const KeyRing& key_ring) { io_.get_key_ring().set_key_ring(key_ring); }

  // The largest UDP payload that passes to every peer and back. Thread-safe.
  size_t get_probed_size() const { return io_.get_probed_size(); }

  const SessionTable& get_sessions() const { return sessions_; }
  SessionTable& get_sessions() { return sessions_; }
  void report_metrics(MetricSink& sink) const;

 private:
  UdpTransport(EventLoop& loop, const NetworkOptions& options, const LocalIdentity& identity,
               const KeyRing& key_ring, MessageHandler handler, std::unique_ptr<UdpSocket> socket);

  // The address has the family AF_UNSPEC if `peer` is unknown.
  PeerRoute find_route(PeerId peer) const;
  // Returns false if the peer of `route` is unknown, or if SilentPeerLimiter drops the message.
  bool admit_message(const PeerRoute& route, ByteView message);
  void handle_datagram(const ReceivedDatagram& datagram, ByteView frames);
  // Returns whether `frames` are a probe or its echo.
  bool probe_path(MonotonicTime now, PeerId source, ByteView frames);
  void send_probe(PeerId peer, bool is_echo, size_t datagram_size);
  void deliver_frames(MonotonicTime now, PeerId source, ByteView frames);

  DatagramIo io_;
  const NodeId node_id_;
  MessageHandler handler_;
  std::vector<SocketAddress> replica_addresses_;
  std::vector<PeerRoute> multicast_routes_;
  SessionTable sessions_;
  FrameParser parser_;
  LinkEmulator link_emulator_;
  PathProber prober_;
  SilentPeerLimiter silent_peer_limiter_;
  std::array<MonotonicTime, kMaxMembers> replica_receive_times_{};
  MonotonicTime iteration_time_;  // Of the last finish_iteration().
  uint64_t sent_message_count_ = 0;
  uint64_t received_message_count_ = 0;
};

}  // namespace cidrel
