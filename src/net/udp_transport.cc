#include "net/udp_transport.h"

#include <algorithm>
#include <bit>

#include "base/logging.h"
#include "clock/software_clock.h"
#include "os/entropy.h"

namespace cidrel {
namespace {

constexpr size_t kMaxReassemblyBytes = size_t{32} << 20;

int64_t read_min_send_allowance(const UdpSockets& sockets) {
  int64_t allowance = INT64_MAX;
  for (const auto& socket : sockets) allowance = std::min(allowance, socket->read_send_allowance());
  return allowance;
}

}  // namespace

Result<std::unique_ptr<UdpTransport>> UdpTransport::create(EventLoop& loop,
                                                           const Parameters& parameters,
                                                           const KeyRing& key_ring,
                                                           MessageHandler handler) {
  CIDREL_ASSIGN_OR_RETURN(auto socket, UdpSocket::open(parameters.listen_address));
  const LocalIdentity identity{parameters.node_id, generate_session_id(), parameters.replica_count};
  std::unique_ptr<UdpTransport> transport(new UdpTransport(
      loop, parameters.options, identity, key_ring, std::move(handler), std::move(socket)));
  CIDREL_RETURN_IF_ERROR(transport->io_.start());
  return transport;
}

UdpTransport::UdpTransport(EventLoop& loop, const NetworkOptions& options,
                           const LocalIdentity& identity, const KeyRing& key_ring,
                           MessageHandler handler, std::unique_ptr<UdpSocket> socket)
    : io_(loop, options, identity, key_ring, std::move(socket),
          std::bind_front(&UdpTransport::handle_datagram, this)),
      node_id_(identity.node_id),
      handler_(std::move(handler)),
      replica_addresses_(identity.replica_count),
      sessions_(identity),
      parser_(kMaxReassemblyBytes),
      link_emulator_(generate_random_integer()),
      prober_(options.datagram_bytes,
              [this](PeerId peer, size_t size) { send_probe(peer, false, size); }),
      silent_peer_limiter_([this] { return read_min_send_allowance(io_.get_sockets()); }) {}

void UdpTransport::send(PeerId destination, ByteView message) {
  const PeerRoute route = find_route(destination);
  if (!admit_message(route, message)) return;
  io_.queue_message({&route, 1}, message);
  ++sent_message_count_;
}

void UdpTransport::multicast(ReplicaMask destinations, ByteView message) {
  multicast_routes_.clear();
  for (; destinations != 0; destinations &= destinations - 1) {
    const PeerRoute route = find_route({static_cast<uint32_t>(std::countr_zero(destinations))});
    if (admit_message(route, message)) multicast_routes_.push_back(route);
  }
  io_.queue_message(multicast_routes_, message);
  sent_message_count_ += multicast_routes_.size();
}

PeerRoute UdpTransport::find_route(PeerId peer) const {
  if (peer.value < replica_addresses_.size())
    return {peer, 1U << peer.value, replica_addresses_[peer.value]};
  const SessionTable::Session* proxy = sessions_.find_proxy(peer);
  if (proxy == nullptr) return {};
  return {peer, get_proxy_destination(proxy->id), proxy->address};
}

bool UdpTransport::admit_message(const PeerRoute& route, ByteView message) {
  if (route.address.get_family() == AF_UNSPEC) return false;
  const MonotonicTime last_receive_time = route.peer.value < kMaxMembers
                                              ? replica_receive_times_[route.peer.value]
                                              : sessions_.find_proxy(route.peer)->last_receive_time;
  return silent_peer_limiter_.admit_message(iteration_time_, route.peer, last_receive_time,
                                            message.size());
}

void UdpTransport::handle_datagram(const ReceivedDatagram& datagram, ByteView frames) {
  const MonotonicTime now = read_monotonic_time();
  const SessionTable::Session* session = sessions_.accept_datagram(now, datagram);
  if (session == nullptr) return;
  if (session->peer_id.value < kMaxMembers) replica_receive_times_[session->peer_id.value] = now;
  if (probe_path(now, session->peer_id, frames)) return;
  if (link_emulator_.is_active()) {
    link_emulator_.enqueue_datagram(datagram.arrival_time, session->node_id, session->peer_id,
                                    frames);
  } else {
    deliver_frames(now, session->peer_id, frames);
  }
}

bool UdpTransport::probe_path(MonotonicTime now, PeerId source, ByteView frames) {
  const std::optional<ProbeFrame> probe = decode_probe_frame(frames);
  if (!probe) {
    prober_.record_datagram(now, source);
  } else if (probe->is_echo) {
    prober_.record_echo(source, probe->datagram_size);
  } else {
    send_probe(source, true, probe->datagram_size);
  }
  if (const size_t size = prober_.get_datagram_size(); size < io_.get_probed_size()) {
    log_event(LogLevel::kWarning, "datagram_size_changed",
              "sending datagrams of at most {} bytes: the path to {} silently drops larger ones",
              size, get_peer_address(prober_.get_limiting_peer()).to_string());
    io_.set_probed_size(size);
  } else if (size > io_.get_probed_size()) {
    log_event(LogLevel::kInfo, "datagram_size_changed", "datagrams of {} bytes pass again", size);
    io_.set_probed_size(size);
  }
  return probe.has_value();
}

void UdpTransport::send_probe(PeerId peer, bool is_echo, size_t datagram_size) {
  const PeerRoute route = find_route(peer);
  if (route.address.get_family() == AF_UNSPEC) return;
  io_.send_probe(route, {is_echo, static_cast<uint16_t>(datagram_size)});
}

void UdpTransport::deliver_frames(MonotonicTime now, PeerId source, ByteView frames) {
  const auto deliver_message = [&](ByteView message) {
    ++received_message_count_;
    handler_(now, source, message);
  };
  if (parser_.parse_frames(source, frames, std::ref(deliver_message))) return;
  sessions_.record_rejection(now, get_peer_address(source), Rejection::kMalformed);
}

SocketAddress UdpTransport::get_peer_address(PeerId peer) const { return find_route(peer).address; }

void UdpTransport::deliver_messages() {
  io_.deliver_datagrams();
  if (link_emulator_.get_next_delivery_time() == kNever) return;
  link_emulator_.deliver_due_datagrams(read_monotonic_time(),
                                       [this](PeerId source, ByteView frames) {
                                         deliver_frames(read_monotonic_time(), source, frames);
                                       });
}

MonotonicTime UdpTransport::finish_iteration(MonotonicTime now) {
  iteration_time_ = now;
  io_.flush_messages();
  return std::min(io_.supervise_threads(now), link_emulator_.get_next_delivery_time());
}

void UdpTransport::set_link_faults(InboundLinks links) {
  link_emulator_.set_links(std::move(links));
  for (const auto& socket : io_.get_sockets())
    socket->enable_timestamps(link_emulator_.is_active());
}

SocketAddress UdpTransport::get_local_address() const {
  return SocketAddress::get_bound_address(io_.get_sockets().front()->get_descriptor());
}

void UdpTransport::set_replica_address(ReplicaIndex replica, const SocketAddress& address) {
  replica_addresses_.at(replica) = address;
}

void UdpTransport::set_source_address(const SocketAddress& address) {
  for (const auto& socket : io_.get_sockets()) socket->set_source_address(address);
}

void UdpTransport::report_metrics(MetricSink& sink) const {
  add_direction_counters(sink, {"network_messages_total", "Messages between nodes."},
                         sent_message_count_, received_message_count_);
  sink.add_counter({"network_reassembly_evictions_total",
                    "Incomplete messages dropped to bound the memory for reassembly."},
                   parser_.get_eviction_count());
  sink.add_counter({"network_silent_peer_drops_total",
                    "Messages for silent peers dropped to keep the send buffer free."},
                   silent_peer_limiter_.get_drop_count());
  io_.report_metrics(sink);
  sessions_.report_metrics(sink);
  link_emulator_.report_metrics(sink);
}

}  // namespace cidrel
