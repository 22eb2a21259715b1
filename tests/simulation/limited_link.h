#pragma once

#include <map>

#include "net/framing.h"
#include "simulation/network.h"

namespace cidrel::simulation {

struct LinkLimits {
  uint64_t megabits_per_second = 100'000;
  uint64_t queue_bytes = 1 << 30;
  double loss_probability = 0;  // Of each datagram.
};

// One tail-drop queue for all traffic from `sources` to `destinations`. Unlike a LinkRule, it
// acts on datagrams, which the production code packs and reassembles. It must outlive the run.
class LimitedLink {
 public:
  LimitedLink(World& world, Network& network, HostMask sources, HostMask destinations,
              const LinkLimits& limits);
  LimitedLink(const LimitedLink&) = delete;
  LimitedLink& operator=(const LimitedLink&) = delete;

  void set_limits(const LinkLimits& limits) { limits_ = limits; }

 private:
  struct Endpoint {
    Network::Receiver receiver;
    FrameParser parser{64 << 20};
  };

  void send_message(PeerId source, PeerId destination, const SharedBytes& message);
  void enqueue_datagram(PeerId source, PeerId destination, ByteView frames);

  World& world_;
  HostMask sources_;
  LinkLimits limits_;
  FramePacker packer_;
  std::map<HostIndex, Endpoint> endpoints_;
  MonotonicTime idle_time_;  // When the queue becomes empty.
};

}  // namespace cidrel::simulation
