#pragma once

#include <array>
#include <memory>

#include "base/metrics.h"
#include "net/datagram_sender.h"
#include "net/network_options.h"

namespace cidrel {

// A leader's syncs and its replies each fill most of a core, so each kind has its own thread.
enum class SendLane : uint8_t { kReplicas, kProxies };
inline constexpr size_t kSendLaneCount = 2;

// Chooses the thread that encrypts and sends: the caller's, or the lane's SenderThread. Datagrams
// of one lane keep their order unless its thread stalls or is a whole ring behind.
class SendScheduler {
 public:
  // SendOffload::kAuto applies only to a replica: a cluster can have more proxies instead.
  SendScheduler(const NetworkOptions& options, UdpSocket& socket, bool is_replica);

  void send_frames(MonotonicTime now, SendLane lane_id, const SendEnvelope& envelope,
                   ByteView frames);
  // Sends the queued datagrams of a sender thread that has stalled. Call it in each iteration.
  void take_over_stalled_sends(MonotonicTime now);
  // Whether a sender thread has so much queued that a further send would only wait there.
  bool is_backlogged() const;
  void report_metrics(MetricSink& sink) const;

 private:
  struct Lane {
    Lane(UdpSocket& socket, size_t datagram_size) : inline_sender(socket, datagram_size) {}

    DatagramSender inline_sender;
    std::unique_ptr<SenderThread> thread;
    bool is_offloading = false;
    Duration sample_start_send_time{};
  };

  void update_offload_decision(MonotonicTime now);

  std::array<Lane, kSendLaneCount> lanes_;
  bool is_automatic_;
  MonotonicTime sample_start_time_{};
  uint64_t inline_send_count_ = 0;
  uint64_t offloaded_send_count_ = 0;
  uint64_t takeover_count_ = 0;
};

}  // namespace cidrel
