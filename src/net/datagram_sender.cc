#include "net/datagram_sender.h"

#include <algorithm>

#include "base/logging.h"
#include "clock/software_clock.h"
#include "net/network_options.h"

namespace cidrel {
namespace {

// An outbox beyond this size is sent without waiting for the flush.
constexpr size_t kMaxOutboxBytes = size_t{256} << 10;
constexpr Duration kMtuCheckInterval = 1s;

size_t compute_max_send_frame_bytes(size_t datagram_size) {
  return (datagram_size - kDatagramOverheadBytes) *
         std::min(UdpSocket::kMaxSegmentCount, UdpSocket::kMaxSendBytes / datagram_size);
}

}  // namespace

DatagramSender::DatagramSender(UdpSocket& socket, NodeId node_id, const SessionId& session,
                               const SharedKeyRing& key_ring, const FramePacker& packer,
                               const std::atomic<size_t>& probed_size)
    : socket_(socket),
      key_ring_(key_ring),
      packer_(packer),
      datagram_size_(packer.get_capacity() + kDatagramOverheadBytes),
      max_send_frame_bytes_(compute_max_send_frame_bytes(datagram_size_)),
      header_{.sender = node_id, .session = session},
      buffer_(UdpSocket::kMaxSendBytes),
      configured_datagram_size_(datagram_size_),
      probed_size_(probed_size),
      route_size_(datagram_size_) {}

void DatagramSender::set_datagram_size(size_t size) {
  datagram_size_ = size;
  packer_.set_capacity(size - kDatagramOverheadBytes);
  max_send_frame_bytes_ = compute_max_send_frame_bytes(size);
}

// All peers get one size, because replicas share encrypted datagrams.
void DatagramSender::apply_route_mtu() {
  if (!limiting_address_ || read_monotonic_time() < next_mtu_check_time_) return;
  next_mtu_check_time_ = read_monotonic_time() + kMtuCheckInterval;
  const Result<uint64_t> route_limit = read_max_datagram_bytes(*limiting_address_);
  if (!route_limit) return;
  const size_t size =
      std::min(std::max(*route_limit, kMinDatagramBytes), configured_datagram_size_);
  if (size != route_size_) {
    log_event(
        LogLevel::kWarning, "datagram_size_changed",
        "sending datagrams of {} bytes: the route to {} takes {}, and network.datagram_bytes is {}",
        size, limiting_address_->to_string(), *route_limit, configured_datagram_size_);
    route_size_ = size;
  }
  if (size == configured_datagram_size_) limiting_address_.reset();
}

void DatagramSender::queue_message(std::span<const PeerRoute> routes, ByteView message) {
  bool is_full = false;
  // All copies are one attempt, so that equal outboxes stay equal.
  const FramePacker::Attempt attempt = packer_.begin_attempt(message);
  for (const PeerRoute& route : routes) {
    Bytes& frames = find_outbox_frames(route);
    packer_.append_attempt(attempt, frames);
    is_full |= frames.size() > kMaxOutboxBytes;
  }
  if (is_full) flush_messages();
}

Bytes& DatagramSender::find_outbox_frames(const PeerRoute& route) {
  for (Outbox& outbox : std::span(outboxes_.data(), outbox_count_)) {
    if (outbox.route.peer == route.peer) return outbox.frames;
  }
  if (outbox_count_ == outboxes_.size()) outboxes_.emplace_back();
  Outbox& outbox = outboxes_[outbox_count_++];
  outbox.route = route;
  return outbox.frames;
}

void DatagramSender::flush_messages() {
  for (size_t index = 0; index < outbox_count_; ++index) {
    Outbox& outbox = outboxes_[index];
    if (outbox.frames.empty()) continue;
    addresses_.assign(1, outbox.route.address);
    header_.destination = outbox.route.destination;
    for (size_t next = index + 1; header_.destination < kProxyBit && next < outbox_count_; ++next) {
      Outbox& other = outboxes_[next];
      if (other.route.destination >= kProxyBit || other.frames != outbox.frames) continue;
      addresses_.push_back(other.route.address);
      header_.destination |= other.route.destination;
      other.frames.clear();
    }
    for (size_t offset = 0; offset < outbox.frames.size(); offset += max_send_frame_bytes_) {
      send_frames(addresses_, ByteView(outbox.frames).substr(offset, max_send_frame_bytes_),
                  datagram_size_);
    }
    outbox.frames.clear();
  }
  outbox_count_ = 0;
  apply_route_mtu();
  const size_t size = std::min(route_size_, probed_size_.load(std::memory_order_relaxed));
  if (size != datagram_size_) set_datagram_size(size);
}

void DatagramSender::send_probe(const PeerRoute& route, const ProbeFrame& probe) {
  const Result<uint64_t> route_limit = read_max_datagram_bytes(route.address);
  const size_t size =
      std::clamp(std::min<size_t>(probe.datagram_size, route_limit ? *route_limit : SIZE_MAX),
                 kMinDatagramBytes, UdpSocket::kMaxSendBytes);
  header_.destination = route.destination;
  send_frames({&route.address, 1}, encode_probe_frame(probe, size - kDatagramOverheadBytes), size);
}

void DatagramSender::send_frames(std::span<const SocketAddress> addresses, ByteView frames,
                                 size_t datagram_size) {
  const size_t capacity = datagram_size - kDatagramOverheadBytes;
  DatagramCipher& cipher = prepare_cipher();
  const uint64_t first_sequence = header_.sequence;
  size_t size = 0;
  for (size_t offset = 0; offset < frames.size(); offset += capacity) {
    const ByteView plaintext = frames.substr(offset, capacity);
    cipher.encrypt_datagram(header_, plaintext, &buffer_[size]);
    ++header_.sequence;
    size += plaintext.size() + kDatagramOverheadBytes;
  }
  counters_.send_count.add(addresses.size());
  counters_.datagram_count.add((header_.sequence - first_sequence) * addresses.size());
  counters_.byte_count.add(size * addresses.size());
  if (const SocketAddress* refused_address =
          socket_.send_datagrams(addresses, {buffer_.data(), size}, datagram_size)) {
    limiting_address_ = *refused_address;
    next_mtu_check_time_ = {};
  }
}

// The sequence continues across keys, so a return to an earlier key repeats no nonce.
DatagramCipher& DatagramSender::prepare_cipher() {
  // One send has one key, so the last sequences before a rekey are skipped.
  if (static_cast<uint32_t>(header_.sequence) >= UINT32_MAX - UdpSocket::kMaxSegmentCount) {
    header_.sequence = (uint64_t{header_.get_rekey_count()} + 1) << 32;
    ciphers_ = {};
  }
  const KeyRing& key_ring = key_ring_.get_key_ring();
  const ClusterKey& key = key_ring.get_sending_key();
  if (header_.key_id != key.id) ciphers_ = {};
  std::optional<DatagramCipher>& cipher = ciphers_[static_cast<size_t>(header_.get_key_scope())];
  if (cipher) return *cipher;
  header_.cluster_tag = get_short_cluster_tag(key_ring);
  header_.key_id = key.id;
  return cipher.emplace(derive_session_key(key, header_));
}

}  // namespace cidrel
