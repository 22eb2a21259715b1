#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/message_sender.h"
#include "net/event_loop.h"
#include "net/framing.h"
#include "net/link_emulator.h"
#include "net/send_scheduler.h"
#include "net/session_table.h"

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
  ~UdpTransport() override;

  void send(PeerId destination, ByteView message) override;
  void multicast(ReplicaMask destinations, ByteView message) override;
  // Serves destinations in the order of their first messages. Replicas whose messages are all the
  // same share one encryption.
  void flush_messages();
  // Like flush_messages(), unless the sender threads are behind. The messages then wait where later
  // ones can share their datagrams, and the result is false: call it again soon. Call it in each
  // iteration, since it also sends what a stalled sender thread has left.
  bool try_flush_messages(MonotonicTime now);

  // Passes on the messages whose injected delay has ended. Call it in each iteration, and no later
  // than get_next_delivery_time().
  void deliver_delayed_messages();
  MonotonicTime get_next_delivery_time() const { return link_emulator_.get_next_delivery_time(); }
  void set_link_faults(InboundLinks links);

  SocketAddress get_local_address() const;
  // The result has the family AF_UNSPEC if the address is unknown.
  SocketAddress get_peer_address(PeerId peer) const;
  // Until a replica has an address, messages to it are dropped.
  void set_replica_address(ReplicaIndex replica, const SocketAddress& address);
  const KeyRing& get_key_ring() const { return sessions_.get_key_ring(); }
  void set_key_ring(const KeyRing& key_ring);

  void report_metrics(MetricSink& sink) const;

 private:
  // The frames that wait for one destination.
  struct Outbox {
    PeerId destination;
    Bytes frames;
  };

  UdpTransport(EventLoop& loop, const Parameters& parameters, const KeyRing& key_ring,
               MessageHandler handler, std::unique_ptr<UdpSocket> socket);

  Bytes& find_outbox_frames(PeerId destination);
  // Fills in the destinations of `envelope_` for the outbox at `index`, and empties the later
  // outboxes that it covers too.
  void address_envelope(size_t index);
  void send_frames(MonotonicTime now, SendLane lane, ByteView frames);
  void update_session_key();

  void handle_datagram(const SocketAddress& address, std::span<char> datagram, Duration queue_time);
  void deliver_frames(MonotonicTime now, PeerId source, ByteView frames);

  EventLoop& loop_;
  MessageHandler handler_;
  std::unique_ptr<UdpSocket> socket_;
  std::vector<SocketAddress> replica_addresses_;

  FramePacker packer_;
  size_t max_send_frame_bytes_;
  SendEnvelope envelope_;  // Its header holds the next unused sequence.
  // The first `outbox_count_` are in use. The others keep their buffers.
  std::vector<Outbox> outboxes_;
  size_t outbox_count_ = 0;
  SendScheduler send_scheduler_;

  SessionTable sessions_;
  FrameParser parser_;
  LinkEmulator link_emulator_;

  uint64_t sent_message_count_ = 0;
  uint64_t sent_datagram_count_ = 0;
  uint64_t sent_byte_count_ = 0;
  uint64_t received_message_count_ = 0;
  uint64_t received_datagram_count_ = 0;
  uint64_t received_byte_count_ = 0;
};

}  // namespace cidrel
