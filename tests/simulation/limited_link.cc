#include "simulation/limited_link.h"

#include <algorithm>
#include <functional>

namespace cidrel::simulation {
namespace {

// About the sizes of a datagram's plaintext and of its headers with the default options.
constexpr size_t kLinkPlaintextBytes = 1300;
constexpr size_t kLinkHeaderBytes = 80;

}  // namespace

LimitedLink::LimitedLink(World& world, Network& network, HostMask sources, HostMask destinations,
                         const LinkLimits& limits)
    : world_(world), sources_(sources), limits_(limits), packer_(kLinkPlaintextBytes, 1) {
  for (HostIndex host = 0; host < kMaxHosts; ++host) {
    if (!contains_replica(destinations, host) || !network.get_receiver(host)) continue;
    endpoints_[host].receiver = network.get_receiver(host);
    network.attach_host(host, std::bind_front(&LimitedLink::send_message, this));
  }
}

void LimitedLink::send_message(PeerId source, PeerId destination, const SharedBytes& message) {
  if (!contains_replica(sources_, get_host_index(source))) {
    return endpoints_.at(get_host_index(destination)).receiver(source, destination, message);
  }
  Bytes plaintexts;
  plaintexts.reserve(message->size() * 9 / 8);
  packer_.append_message(*message, plaintexts);
  for (size_t offset = 0; offset < plaintexts.size(); offset += kLinkPlaintextBytes) {
    enqueue_datagram(source, destination, ByteView(plaintexts).substr(offset, kLinkPlaintextBytes));
  }
}

void LimitedLink::enqueue_datagram(PeerId source, PeerId destination, ByteView frames) {
  const auto compute_transfer_time = [this](uint64_t byte_count) {
    return Duration(byte_count * 8000 / limits_.megabits_per_second);
  };
  const MonotonicTime now = world_.get_time();
  const MonotonicTime arrival_time =
      std::max(idle_time_, now) + compute_transfer_time(frames.size() + kLinkHeaderBytes);
  if (arrival_time - now > compute_transfer_time(limits_.queue_bytes) ||
      world_.get_random().draw_chance(limits_.loss_probability)) {
    return;
  }
  idle_time_ = arrival_time;
  world_.get_scheduler().schedule_at(
      arrival_time, [this, source, destination, datagram = Bytes(frames)] {
        Endpoint& endpoint = endpoints_.at(get_host_index(destination));
        endpoint.parser.parse_frames(source, datagram, [&](ByteView message) {
          endpoint.receiver(source, destination, std::make_shared<const Bytes>(message));
        });
      });
}

}  // namespace cidrel::simulation
