#pragma once

#include <sys/socket.h>

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/metrics.h"
#include "base/types.h"
#include "net/socket_address.h"

namespace cidrel {

// A non-blocking UDP socket with segmentation offload (GSO) and receive offload (GRO). It never
// lets IP fragment a datagram. send_datagrams() is thread-safe.
class UdpSocket {
 public:
  // The kernel's limits for one segmented send.
  static constexpr size_t kMaxSegmentCount = 64;
  static constexpr size_t kMaxSendBytes = 65000;

  // `queue_time` is how long the datagram waited for its read to begin, or 0 without timestamps.
  using DatagramHandler = std::function<void(const SocketAddress& source, std::span<char> datagram,
                                             Duration queue_time)>;

  static Result<std::unique_ptr<UdpSocket>> open(const SocketAddress& address);

  int get_descriptor() const { return descriptor_.get(); }
  void enable_timestamps(bool is_enabled);

  // Sends `datagrams`, each of `datagram_size` except the last, to each of at most kMaxReplicas
  // `destinations`. A failure counts as loss.
  void send_datagrams(std::span<const SocketAddress> destinations, ByteView datagrams,
                      size_t datagram_size);
  // Passes a bounded number of the waiting datagrams to `handler`.
  void receive_datagrams(const DatagramHandler& handler);

  void report_metrics(MetricSink& sink) const;

 private:
  static constexpr size_t kReceiveSlotCount = 32;

  struct ReceiveSlot {
    SocketAddress source;
    iovec vector;
    alignas(cmsghdr) std::array<char, 128> control;
    std::array<char, 65536> buffer;
  };

  explicit UdpSocket(Descriptor descriptor);
  void reset_receive_header(size_t index);
  // Passes on the datagrams in a receive slot, and returns their total size.
  size_t deliver_slot(size_t index, const DatagramHandler& handler);
  void record_send_error(const SocketAddress& destination, size_t datagram_size, int error_number);

  Descriptor descriptor_;
  std::atomic<bool> has_segmentation_offload_;
  std::atomic<uint64_t> send_error_count_ = 0;
  bool has_timestamps_ = false;
  Duration read_start_time_{};
  std::unique_ptr<ReceiveSlot[]> receive_slots_;
  std::array<mmsghdr, kReceiveSlotCount> receive_headers_{};
};

}  // namespace cidrel
