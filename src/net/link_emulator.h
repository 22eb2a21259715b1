#pragma once

#include <array>
#include <functional>
#include <map>
#include <random>
#include <vector>

#include "base/metrics.h"
#include "base/types.h"
#include "net/datagram_format.h"

namespace cidrel {

// Injected conditions of one direction of a link. They apply to each datagram independently.
struct LinkConditions {
  Duration delay{};
  Duration jitter{};  // The mean of an exponentially distributed extra delay.
  Duration spike{};   // An extra delay with `spike_probability`.
  double spike_probability = 0;
  double loss_probability = 0;
  double reorder_probability = 0;  // Of an extra delay of kReorderDelay.
  double duplicate_probability = 0;

  bool operator==(const LinkConditions&) const = default;
};

inline constexpr Duration kReorderDelay = 500us;

// The conditions of the links that end at one node.
struct InboundLinks {
  std::map<NodeId, LinkConditions> by_sender;
  LinkConditions others;

  bool has_faults() const;
};

// Drops, delays and duplicates datagrams at their receiver, after they have been authenticated. A
// delay then costs the sender nothing, and a duplicate reaches the protocol.
class LinkEmulator {
 public:
  using FrameHandler = std::function<void(PeerId source, ByteView frames)>;

  explicit LinkEmulator(uint64_t seed) : random_(seed) {}

  // Datagrams that are already queued keep their delivery times.
  void set_links(InboundLinks links);
  bool is_active() const { return is_active_; }

  void enqueue_datagram(MonotonicTime arrival_time, NodeId sender, PeerId source, ByteView frames);
  MonotonicTime get_next_delivery_time() const {
    return queue_.empty() ? kNever : queue_.front().delivery_time;
  }
  void deliver_due_datagrams(MonotonicTime now, const FrameHandler& handler);

  void report_metrics(MetricSink& sink) const;

 private:
  struct DelayedDatagram {
    MonotonicTime delivery_time;
    uint64_t arrival_index;
    PeerId source;
    Bytes frames;

    bool operator>(const DelayedDatagram& other) const {
      return std::tie(delivery_time, arrival_index) >
             std::tie(other.delivery_time, other.arrival_index);
    }
  };

  bool draw_event(double probability);
  Duration draw_delay(const LinkConditions& conditions);

  InboundLinks links_;
  bool is_active_ = false;
  std::mt19937_64 random_;
  std::vector<DelayedDatagram> queue_;  // A min-heap.
  std::vector<Bytes> spare_buffers_;
  size_t queued_bytes_ = 0;
  std::array<MonotonicTime, 256> last_arrival_times_{};  // By PeerId, modulo the size.
  uint64_t arrival_count_ = 0;
  uint64_t drop_count_ = 0;
  Histogram lateness_;
};

}  // namespace cidrel
