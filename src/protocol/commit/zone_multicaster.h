#pragma once

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// Sends a zone relay's multicasts across each link between zones once: the first receiver in a zone
// copies them to its neighbors. Zones are inferred from round trips. Only latency and the number of
// bytes depend on this class.
class ZoneMulticaster final : public MessageSender {
 public:
  ZoneMulticaster(const ReplicaContext& context, MessageSender& sender)
      : context_(context), sender_(sender) {}

  void send(PeerId destination, ByteView message) override { sender_.send(destination, message); }
  void multicast(ReplicaMask destinations, ByteView message) override;
  // `replica` has received a message that the relay sent at `send_time`.
  void record_delivery(ReplicaIndex replica, MonotonicTime send_time) {
    delivered_send_times_[replica] = std::max(delivered_send_times_[replica], send_time);
  }

 private:
  void update_neighbors(ReplicaMask destinations);

  const ReplicaContext& context_;
  MessageSender& sender_;
  PerReplica<MonotonicTime> delivered_send_times_{};
  PerReplica<MonotonicTime> exclusion_end_times_{};
  PerReplica<ReplicaMask> neighbors_{};  // Those to which each replica may copy.
  // The multicast whose delivery the next update checks.
  MonotonicTime sample_time_;
  ReplicaMask sample_destinations_ = 0;
  MonotonicTime next_update_time_;
  Bytes buffer_;
};

}  // namespace cidrel
