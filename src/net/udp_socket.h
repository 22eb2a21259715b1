#pragma once

#include <sys/socket.h>

#include <array>
#include <atomic>
#include <forward_list>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "base/types.h"
#include "net/socket_address.h"

namespace cidrel {

// Returns the kernel's MTU of the route to `address`, less the IP and UDP headers.
Result<uint64_t> read_max_datagram_bytes(const SocketAddress& address);

// A non-blocking UDP socket with segmentation offload (GSO) and receive offload (GRO). It never
// lets IP fragment a datagram. Thread-safe.
class UdpSocket {
 public:
  // The kernel's limits for one segmented send.
  static constexpr size_t kMaxSegmentCount = 64;
  static constexpr size_t kMaxSendBytes = 65000;

  static Result<std::unique_ptr<UdpSocket>> open(const SocketAddress& address) {
    return bind_socket(address, false);
  }
  // Opens another socket at this one's address. The kernel gives each peer to one of them.
  Result<std::unique_ptr<UdpSocket>> open_sibling();

  int get_descriptor() const { return descriptor_.get(); }
  void enable_timestamps(bool is_enabled);
  // Makes a socket at the wildcard address send from the local `address`. With the family
  // AF_UNSPEC, the route decides again. Only one thread may call it.
  void set_source_address(const SocketAddress& address);

  // Sends `datagrams`, each of `datagram_size` except the last, to each of at most kMaxMembers
  // `destinations`. A failure counts as loss. Returns a destination for which the kernel refused
  // `datagram_size`, or null.
  const SocketAddress* send_datagrams(std::span<const SocketAddress> destinations,
                                      ByteView datagrams, size_t datagram_size);

  // The datagrams that the kernel dropped because the receive buffer was full.
  uint64_t read_drop_count() const;
  // A quarter of the send buffer, less the bytes that wait in it. It may be negative.
  int64_t read_send_allowance() const;
  uint64_t get_send_error_count() const { return send_error_count_; }

 private:
  static Result<std::unique_ptr<UdpSocket>> bind_socket(const SocketAddress& address,
                                                        bool shares_port);
  explicit UdpSocket(Descriptor descriptor);
  void record_send_error(const SocketAddress& destination, size_t datagram_size, int error_number);

  Descriptor descriptor_;
  std::atomic<bool> has_segmentation_offload_;
  std::atomic<uint64_t> send_error_count_ = 0;
  // Keeps each distinct source address, since another thread may still read an earlier one.
  std::forward_list<SocketAddress> source_addresses_{SocketAddress()};
  std::atomic<const SocketAddress*> source_address_ = &source_addresses_.front();
};

using UdpSockets = std::vector<std::unique_ptr<UdpSocket>>;

// One thread's buffers for reading from UdpSockets.
class UdpReader {
 public:
  // `queue_time` is how long the datagram waited for its read to begin, or 0 without timestamps.
  using DatagramHandler = std::function<void(const SocketAddress& source, std::span<char> datagram,
                                             Duration queue_time)>;

  UdpReader();

  // Passes waiting datagrams to `handler`: at most 256 reads, and at most 1.25 MiB.
  void receive_datagrams(const UdpSocket& socket, const DatagramHandler& handler);

 private:
  static constexpr size_t kReceiveSlotCount = 16;

  struct ReceiveSlot {
    SocketAddress source;
    iovec vector;
    alignas(cmsghdr) std::array<char, 128> control;
    std::array<char, 65536> buffer;
  };

  void reset_receive_header(size_t index);
  // Passes on the datagrams in a receive slot, and returns their total size.
  size_t deliver_slot(size_t index, Duration read_start_time, const DatagramHandler& handler);

  std::unique_ptr<ReceiveSlot[]> receive_slots_;
  std::array<mmsghdr, kReceiveSlotCount> receive_headers_{};
};

}  // namespace cidrel
