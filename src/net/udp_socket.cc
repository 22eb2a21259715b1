#include "net/udp_socket.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/assert.h"
#include "base/logging.h"
#include "base/member_slot.h"
#include "clock/software_clock.h"

namespace cidrel {
namespace {

constexpr int kSocketBufferBytes = 16 << 20;
constexpr int kMinSocketBufferBytes = 4 << 20;
constexpr size_t kMaxReceiveRounds = 16;
constexpr size_t kMaxReceiveBytes = 256 << 10;

bool set_option(int socket, int level, int name, int value) {
  return setsockopt(socket, level, name, &value, sizeof(value)) == 0;
}

// The forcing option needs CAP_NET_ADMIN. The other one is capped at the limit that `sysctl` names.
void enlarge_buffer(int socket, int forcing_option, int option, std::string_view sysctl) {
  if (set_option(socket, SOL_SOCKET, forcing_option, kSocketBufferBytes)) return;
  set_option(socket, SOL_SOCKET, option, kSocketBufferBytes);
  int doubled_size = 0;
  socklen_t option_size = sizeof(doubled_size);
  getsockopt(socket, SOL_SOCKET, option, &doubled_size, &option_size);
  if (doubled_size / 2 < kMinSocketBufferBytes) {
    log_event(LogLevel::kWarning, "small_socket_buffer",
              "{} limits a UDP buffer to {} bytes, so bursts may be dropped; set it to {}", sysctl,
              doubled_size / 2, kSocketBufferBytes);
  }
}

template <typename T>
T read_control_value(const cmsghdr* control) {
  T value;
  std::memcpy(&value, CMSG_DATA(control), sizeof(value));
  return value;
}

// The control messages of one send.
class SendControl {
 public:
  template <typename T>
  void append_value(int level, int type, const T& value) {
    auto* header = new (&buffer_[size_])
        cmsghdr{.cmsg_len = CMSG_LEN(sizeof(value)), .cmsg_level = level, .cmsg_type = type};
    std::memcpy(CMSG_DATA(header), &value, sizeof(value));
    size_ += CMSG_SPACE(sizeof(value));
  }

  void append_source_address(const SocketAddress& address) {
    if (address.get_family() == AF_INET) {
      append_value(SOL_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = address.get_ipv4_host()});
    } else if (address.get_family() == AF_INET6) {
      append_value(SOL_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = address.get_ipv6_host()});
    }
  }

  char* get_data() { return buffer_.data(); }
  size_t get_size() const { return size_; }

 private:
  static constexpr size_t kCapacity =
      CMSG_SPACE(sizeof(uint16_t)) + CMSG_SPACE(sizeof(in6_pktinfo));

  alignas(cmsghdr) std::array<char, kCapacity> buffer_{};
  size_t size_ = 0;
};

std::array<uint32_t, SK_MEMINFO_VARS> read_memory_info(int socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> memory_info{};
  socklen_t size = sizeof(memory_info);
  getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory_info.data(), &size);
  return memory_info;
}

// Older kernels report EINVAL for a segmented send.
bool is_size_error(int error_number) { return error_number == EMSGSIZE || error_number == EINVAL; }

}  // namespace

Result<uint64_t> read_max_datagram_bytes(const SocketAddress& address) {
  const bool is_ipv4 = address.get_family() == AF_INET;
  const Descriptor datagrams(socket(address.get_family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  int mtu = 0;
  socklen_t size = sizeof(mtu);
  if (connect(datagrams.get(), address.get_data(), address.get_size()) != 0 ||
      getsockopt(datagrams.get(), is_ipv4 ? SOL_IP : SOL_IPV6, is_ipv4 ? IP_MTU : IPV6_MTU, &mtu,
                 &size) != 0) {
    return make_system_error(errno, "cannot read the MTU towards {}", address.to_string());
  }
  return static_cast<uint64_t>(mtu - (is_ipv4 ? 28 : 48));
}

// The first socket binds without SO_REUSEPORT, so that a second process cannot take the address.
Result<std::unique_ptr<UdpSocket>> UdpSocket::open_sibling() {
  set_option(descriptor_.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  return bind_socket(SocketAddress::get_bound_address(descriptor_.get()), true);
}

Result<std::unique_ptr<UdpSocket>> UdpSocket::bind_socket(const SocketAddress& address,
                                                          bool shares_port) {
  Descriptor descriptor(socket(address.get_family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int socket = descriptor.get();
  if (shares_port && descriptor.is_open()) set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  if (!descriptor.is_open() || bind(socket, address.get_data(), address.get_size()) != 0) {
    const int error_number = errno;
    return make_system_error(error_number, "cannot bind UDP {}", address.to_string());
  }
  if (address.get_family() == AF_INET) {
    set_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  } else {
    set_option(socket, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO);
  }
  enlarge_buffer(socket, SO_RCVBUFFORCE, SO_RCVBUF, "net.core.rmem_max");
  enlarge_buffer(socket, SO_SNDBUFFORCE, SO_SNDBUF, "net.core.wmem_max");
  // Without this option the kernel splits segments before it queues them, which is only slower.
  set_option(socket, SOL_UDP, UDP_GRO, 1);
  return std::unique_ptr<UdpSocket>(new UdpSocket(std::move(descriptor)));
}

UdpSocket::UdpSocket(Descriptor descriptor)
    : descriptor_(std::move(descriptor)),
      has_segmentation_offload_(set_option(descriptor_.get(), SOL_UDP, UDP_SEGMENT, 0)) {}

void UdpSocket::enable_timestamps(bool is_enabled) {
  set_option(descriptor_.get(), SOL_SOCKET, SO_TIMESTAMPNS, is_enabled ? 1 : 0);
}

void UdpSocket::set_source_address(const SocketAddress& address) {
  const auto entry = std::ranges::find(source_addresses_, address);
  source_address_ =
      entry != source_addresses_.end() ? &*entry : &source_addresses_.emplace_front(address);
}

const SocketAddress* UdpSocket::send_datagrams(std::span<const SocketAddress> destinations,
                                               ByteView datagrams, size_t datagram_size) {
  const SocketAddress* refused_destination = nullptr;
  const bool is_segmented = datagrams.size() > datagram_size;
  if (is_segmented && !has_segmentation_offload_.load(std::memory_order_relaxed)) {
    for (size_t offset = 0; offset < datagrams.size(); offset += datagram_size) {
      const SocketAddress* destination =
          send_datagrams(destinations, datagrams.substr(offset, datagram_size), datagram_size);
      if (destination != nullptr) refused_destination = destination;
    }
    return refused_destination;
  }

  SendControl control;
  if (is_segmented)
    control.append_value(SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(datagram_size));
  control.append_source_address(*source_address_.load(std::memory_order_acquire));
  iovec vector{const_cast<char*>(datagrams.data()), datagrams.size()};
  std::array<mmsghdr, kMaxMembers> headers;
  CIDREL_ASSERT(destinations.size() <= headers.size(), "{} destinations", destinations.size());
  for (size_t index = 0; index < destinations.size(); ++index) {
    headers[index].msg_hdr = {.msg_name = const_cast<sockaddr*>(destinations[index].get_data()),
                              .msg_namelen = destinations[index].get_size(),
                              .msg_iov = &vector,
                              .msg_iovlen = 1,
                              .msg_control = control.get_data(),
                              .msg_controllen = control.get_size()};
  }
  for (size_t index = 0; index < destinations.size();) {
    const int sent_count =
        sendmmsg(descriptor_.get(), &headers[index], destinations.size() - index, 0);
    if (sent_count > 0) {
      index += sent_count;
    } else if (is_segmented && errno == EIO) {
      // The device cannot compute checksums.
      has_segmentation_offload_ = false;
      log_event(LogLevel::kWarning, "no_segmentation_offload",
                "the network device lacks UDP segmentation offload; large messages cost more CPU");
      return send_datagrams(destinations.subspan(index), datagrams, datagram_size);
    } else {
      if (is_size_error(errno)) refused_destination = &destinations[index];
      record_send_error(destinations[index++], std::min(datagram_size, datagrams.size()), errno);
    }
  }
  return refused_destination;
}

void UdpSocket::record_send_error(const SocketAddress& destination, size_t datagram_size,
                                  int error_number) {
  const uint64_t error_count = ++send_error_count_;
  if (!std::has_single_bit(error_count)) return;
  log_event(LogLevel::kWarning, "send_failed", "cannot send {} bytes to {}: {}; {} so far",
            datagram_size, destination.to_string(), std::generic_category().message(error_number),
            error_count);
}

uint64_t UdpSocket::read_drop_count() const {
  return read_memory_info(descriptor_.get())[SK_MEMINFO_DROPS];
}

int64_t UdpSocket::read_send_allowance() const {
  const auto memory_info = read_memory_info(descriptor_.get());
  return int64_t{memory_info[SK_MEMINFO_SNDBUF]} / 4 - memory_info[SK_MEMINFO_WMEM_ALLOC];
}

UdpReader::UdpReader()
    : receive_slots_(std::make_unique_for_overwrite<ReceiveSlot[]>(kReceiveSlotCount)) {
  for (size_t index = 0; index < kReceiveSlotCount; ++index) reset_receive_header(index);
}

void UdpReader::reset_receive_header(size_t index) {
  ReceiveSlot& slot = receive_slots_[index];
  slot.vector = {slot.buffer.data(), slot.buffer.size()};
  receive_headers_[index].msg_hdr = {.msg_name = slot.source.get_data(),
                                     .msg_namelen = SocketAddress::kCapacity,
                                     .msg_iov = &slot.vector,
                                     .msg_iovlen = 1,
                                     .msg_control = slot.control.data(),
                                     .msg_controllen = slot.control.size()};
}

void UdpReader::receive_datagrams(const UdpSocket& socket, const DatagramHandler& handler) {
  // Under a backlog, a larger group lets the replies to each peer share a send.
  size_t byte_count = 0;
  for (size_t round = 0; round < kMaxReceiveRounds && byte_count < kMaxReceiveBytes; ++round) {
    const Duration read_start_time = read_wall_time();
    const int count =
        recvmmsg(socket.get_descriptor(), receive_headers_.data(), kReceiveSlotCount, 0, nullptr);
    for (int index = 0; index < count; ++index)
      byte_count += deliver_slot(index, read_start_time, handler);
    if (count != kReceiveSlotCount) return;
  }
}

size_t UdpReader::deliver_slot(size_t index, Duration read_start_time,
                               const DatagramHandler& handler) {
  msghdr& header = receive_headers_[index].msg_hdr;
  const size_t total_size = receive_headers_[index].msg_len;
  size_t datagram_size = total_size;
  Duration queue_time{};
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      datagram_size = read_control_value<int>(control);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      const auto time = read_control_value<timespec>(control);
      queue_time = std::max(read_start_time - (time.tv_sec * 1s + time.tv_nsec * 1ns), 0ns);
    }
  }
  ReceiveSlot& slot = receive_slots_[index];
  for (size_t offset = 0; offset < total_size; offset += datagram_size) {
    handler(slot.source, {&slot.buffer[offset], std::min(datagram_size, total_size - offset)},
            queue_time);
  }
  reset_receive_header(index);
  return total_size;
}

}  // namespace cidrel
