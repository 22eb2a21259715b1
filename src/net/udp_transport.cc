#include "net/udp_transport.h"

#include <algorithm>
#include <bit>

#include "clock/software_clock.h"
#include "os/entropy.h"

namespace cidrel {
namespace {

constexpr size_t kMaxReassemblyBytes = size_t{32} << 20;
// An outbox beyond this size is sent without waiting for the end of the iteration.
constexpr size_t kMaxOutboxBytes = size_t{256} << 10;

}  // namespace

Result<std::unique_ptr<UdpTransport>> UdpTransport::create(EventLoop& loop,
                                                           const Parameters& parameters,
                                                           const KeyRing& key_ring,
                                                           MessageHandler handler) {
  CIDREL_ASSIGN_OR_RETURN(auto socket, UdpSocket::open(parameters.listen_address));
  std::unique_ptr<UdpTransport> transport(
      new UdpTransport(loop, parameters, key_ring, std::move(handler), std::move(socket)));
  UdpSocket* receiver = transport->socket_.get();
  UdpSocket::DatagramHandler datagram_handler =
      std::bind_front(&UdpTransport::handle_datagram, transport.get());
  CIDREL_RETURN_IF_ERROR(loop.add_descriptor(
      receiver->get_descriptor(), EPOLLIN,
      [receiver, datagram_handler](uint32_t) { receiver->receive_datagrams(datagram_handler); }));
  loop.set_urgent_descriptor(receiver->get_descriptor());
  return transport;
}

UdpTransport::UdpTransport(EventLoop& loop, const Parameters& parameters, const KeyRing& key_ring,
                           MessageHandler handler, std::unique_ptr<UdpSocket> socket)
    : loop_(loop),
      handler_(std::move(handler)),
      socket_(std::move(socket)),
      replica_addresses_(parameters.replica_count),
      packer_(parameters.options.datagram_bytes - kDatagramOverheadBytes,
              generate_random_integer()),
      max_send_frame_bytes_(packer_.get_capacity() *
                            std::min(UdpSocket::kMaxSegmentCount,
                                     UdpSocket::kMaxSendBytes / parameters.options.datagram_bytes)),
      envelope_{.header = {.sender = parameters.node_id, .session = generate_session_id()}},
      send_scheduler_(parameters.options, *socket_, parameters.node_id < kProxyBit),
      sessions_({parameters.node_id, envelope_.header.session, parameters.replica_count}, key_ring),
      parser_(kMaxReassemblyBytes),
      link_emulator_(generate_random_integer()) {
  update_session_key();
}

UdpTransport::~UdpTransport() {
  loop_.set_urgent_descriptor(-1);
  loop_.remove_descriptor(socket_->get_descriptor());
}

void UdpTransport::send(PeerId destination, ByteView message) {
  Bytes& frames = find_outbox_frames(destination);
  packer_.append_message(message, frames);
  ++sent_message_count_;
  if (frames.size() > kMaxOutboxBytes) flush_messages();
}

void UdpTransport::multicast(ReplicaMask destinations, ByteView message) {
  bool is_full = false;
  // Each copy is packed from the same state, so that equal outboxes stay equal.
  const FramePacker initial_packer = packer_;
  for (; destinations != 0; destinations &= destinations - 1) {
    Bytes& frames = find_outbox_frames({static_cast<uint32_t>(std::countr_zero(destinations))});
    packer_ = initial_packer;
    packer_.append_message(message, frames);
    ++sent_message_count_;
    is_full |= frames.size() > kMaxOutboxBytes;
  }
  if (is_full) flush_messages();
}

Bytes& UdpTransport::find_outbox_frames(PeerId destination) {
  for (Outbox& outbox : std::span(outboxes_.data(), outbox_count_)) {
    if (outbox.destination == destination) return outbox.frames;
  }
  if (outbox_count_ == outboxes_.size()) outboxes_.emplace_back();
  Outbox& outbox = outboxes_[outbox_count_++];
  outbox.destination = destination;
  return outbox.frames;
}

void UdpTransport::flush_messages() {
  if (outbox_count_ == 0) return;
  const MonotonicTime now = read_monotonic_time();
  for (size_t index = 0; index < outbox_count_; ++index) {
    Outbox& outbox = outboxes_[index];
    if (outbox.frames.empty()) continue;
    address_envelope(index);
    const SendLane lane =
        outbox.destination.value < kMaxReplicas ? SendLane::kReplicas : SendLane::kProxies;
    if (envelope_.destination_count > 0) send_frames(now, lane, outbox.frames);
    outbox.frames.clear();
  }
  outbox_count_ = 0;
}

bool UdpTransport::try_flush_messages(MonotonicTime now) {
  send_scheduler_.take_over_stalled_sends(now);
  if (outbox_count_ > 0 && send_scheduler_.is_backlogged()) return false;
  flush_messages();
  return true;
}

void UdpTransport::address_envelope(size_t index) {
  const Outbox& outbox = outboxes_[index];
  envelope_.destination_count = 0;
  envelope_.header.destination = 0;
  if (outbox.destination.value >= kMaxReplicas) {
    if (const SessionTable::Session* session = sessions_.find_proxy(outbox.destination)) {
      envelope_.header.destination = get_proxy_destination(session->id);
      envelope_.destinations[envelope_.destination_count++] = session->address;
    }
    return;
  }
  for (Outbox& other : std::span(outboxes_.data(), outbox_count_).subspan(index)) {
    const ReplicaIndex replica = other.destination.value;
    if (replica >= replica_addresses_.size()) continue;
    if (&other != &outbox) {
      if (other.frames != outbox.frames) continue;
      other.frames.clear();
    }
    if (replica_addresses_[replica].get_family() == AF_UNSPEC) continue;
    envelope_.header.destination |= 1U << replica;
    envelope_.destinations[envelope_.destination_count++] = replica_addresses_[replica];
  }
}

void UdpTransport::send_frames(MonotonicTime now, SendLane lane, ByteView frames) {
  DatagramHeader& header = envelope_.header;
  for (size_t offset = 0; offset < frames.size(); offset += max_send_frame_bytes_) {
    // One send has one key, so the last sequences of a key epoch are skipped.
    if (static_cast<uint32_t>(header.sequence) >= UINT32_MAX - UdpSocket::kMaxSegmentCount) {
      header.sequence = (uint64_t{header.get_key_epoch()} + 1) << 32;
      update_session_key();
    }
    const ByteView chunk = frames.substr(offset, max_send_frame_bytes_);
    send_scheduler_.send_frames(now, lane, envelope_, chunk);
    const size_t datagram_count = (chunk.size() - 1) / packer_.get_capacity() + 1;
    header.sequence += datagram_count;
    sent_datagram_count_ += datagram_count * envelope_.destination_count;
    sent_byte_count_ +=
        (chunk.size() + datagram_count * kDatagramOverheadBytes) * envelope_.destination_count;
  }
}

void UdpTransport::update_session_key() {
  const ClusterKey& key = get_key_ring().get_sending_key();
  envelope_.header.cluster_tag = get_short_cluster_tag(get_key_ring());
  envelope_.header.key_id = key.id;
  envelope_.session_key = derive_session_key(key, envelope_.header);
}

void UdpTransport::handle_datagram(const SocketAddress& address, std::span<char> datagram,
                                   Duration queue_time) {
  const MonotonicTime now = read_monotonic_time();
  const SessionTable::Session* session = sessions_.accept_datagram(now, address, datagram);
  if (session == nullptr) return;
  ++received_datagram_count_;
  received_byte_count_ += datagram.size();
  const ByteView frames(&datagram[sizeof(DatagramHeader)],
                        datagram.size() - kDatagramOverheadBytes);
  if (link_emulator_.is_active()) {
    link_emulator_.enqueue_datagram(now - queue_time, session->node_id, session->peer_id, frames);
  } else {
    deliver_frames(now, session->peer_id, frames);
  }
}

void UdpTransport::deliver_frames(MonotonicTime now, PeerId source, ByteView frames) {
  const auto deliver_message = [&](ByteView message) {
    ++received_message_count_;
    handler_(now, source, message);
  };
  if (parser_.parse_frames(source, frames, std::ref(deliver_message))) return;
  sessions_.record_rejection(now, get_peer_address(source), Rejection::kMalformed);
}

SocketAddress UdpTransport::get_peer_address(PeerId peer) const {
  if (peer.value < replica_addresses_.size()) return replica_addresses_[peer.value];
  const SessionTable::Session* proxy = sessions_.find_proxy(peer);
  return proxy != nullptr ? proxy->address : SocketAddress();
}

void UdpTransport::deliver_delayed_messages() {
  if (get_next_delivery_time() == kNever) return;
  link_emulator_.deliver_due_datagrams(read_monotonic_time(),
                                       [this](PeerId source, ByteView frames) {
                                         deliver_frames(read_monotonic_time(), source, frames);
                                       });
}

void UdpTransport::set_link_faults(InboundLinks links) {
  link_emulator_.set_links(std::move(links));
  // The wait in the socket counts toward a delay. Otherwise a datagram would wait for a busy thread
  // twice: before it is read, and when it is due. Reading and decrypting it do not count.
  socket_->enable_timestamps(link_emulator_.is_active());
}

SocketAddress UdpTransport::get_local_address() const {
  return SocketAddress::get_bound_address(socket_->get_descriptor());
}

void UdpTransport::set_replica_address(ReplicaIndex replica, const SocketAddress& address) {
  replica_addresses_.at(replica) = address;
}

void UdpTransport::set_key_ring(const KeyRing& key_ring) {
  // The sequence continues, so a return to an earlier key repeats no nonce.
  sessions_.set_key_ring(key_ring);
  update_session_key();
}

void UdpTransport::report_metrics(MetricSink& sink) const {
  const auto add_counters = [&](std::string_view name, std::string_view help, uint64_t sent_count,
                                uint64_t received_count) {
    sink.add_counter({name, help, R"(direction="sent")"}, sent_count);
    sink.add_counter({name, help, R"(direction="received")"}, received_count);
  };
  add_counters("network_messages_total", "Messages between nodes.", sent_message_count_,
               received_message_count_);
  add_counters("network_datagrams_total", "Datagrams between nodes.", sent_datagram_count_,
               received_datagram_count_);
  add_counters("network_bytes_total", "UDP payload bytes between nodes.", sent_byte_count_,
               received_byte_count_);
  sink.add_counter({"network_reassembly_evictions_total",
                    "Incomplete messages dropped to bound the memory for reassembly."},
                   parser_.get_eviction_count());
  socket_->report_metrics(sink);
  send_scheduler_.report_metrics(sink);
  sessions_.report_metrics(sink);
  link_emulator_.report_metrics(sink);
}

}  // namespace cidrel
