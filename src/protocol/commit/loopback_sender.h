#pragma once

#include "base/codec.h"
#include "base/message_sender.h"
#include "protocol/types/quorum.h"

namespace cidrel {

// Queues the messages between a replica and its own ZoneRelay, and passes all others on.
class LoopbackSender final : public MessageSender {
 public:
  LoopbackSender(ReplicaIndex self, MessageSender& network) : self_(self), network_(network) {}

  void send(PeerId destination, ByteView message) override {
    if (destination.value == self_) return ByteWriter(queue_).write(message);
    network_.send(destination, message);
  }
  void multicast(ReplicaMask destinations, ByteView message) override {
    if (contains_replica(destinations, self_)) ByteWriter(queue_).write(message);
    if (const ReplicaMask peers = destinations & ~get_mask(self_))
      network_.multicast(peers, message);
  }

  bool has_messages() const { return !queue_.empty(); }
  // Messages that `handler` sends wait for the next call.
  template <typename Handler>
  void deliver_messages(Handler handler) {
    if (queue_.empty()) return;
    delivered_.swap(queue_);
    for (ByteReader reader(delivered_); !reader.get_remainder().empty();)
      handler(reader.read_raw(reader.read_varint()));
    delivered_.clear();
  }

 private:
  const ReplicaIndex self_;
  MessageSender& network_;
  Bytes queue_;
  Bytes delivered_;
};

}  // namespace cidrel
