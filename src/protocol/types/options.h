#pragma once

#include <cstdint>

#include "base/option_visitor.h"
#include "base/time.h"

namespace cidrel {

enum class Ordering : uint8_t { kAuto, kDeadline, kLeader };
enum class FastQuorum : uint8_t { kSuper, kDesignated };

// The largest payload of one batch, and the largest encoded results of one batch.
inline constexpr size_t kMaxPayloadBytes = size_t{256} << 10;
inline constexpr size_t kMaxResultBytes = size_t{960} << 10;
// A larger batch costs more for its bytes than for its sends, and forwarding would only move those
// bytes to the leader's link.
inline constexpr size_t kMaxForwardedBytes = 8192;

// Settings shared by replicas and proxies.
struct ProtocolOptions {
  Ordering ordering = Ordering::kAuto;
  // A fixed hold makes deadlines independent of the delay estimates. It is off because those follow
  // the network, while a wrong constant delays every batch or makes it late. Set it to measure the
  // effect of one hold. See journal/ordering-selection.md.
  Duration fixed_release_delay = 0us;
  uint64_t forwarding_datagram_rate = 20000;
  // A longer interval saves datagrams, and delays each batch. It is off because no constant was
  // consistently faster than the interval that follows the commit latency. Set it to compare
  // intervals on another network. See journal/zone-relays.md.
  Duration fixed_relay_interval = 0us;
  // Saves a third of the bytes between zones. It is off because the extra hop lengthens every hold.
  // Turn it on where that traffic is billed or scarce. See journal/zone-relays.md.
  bool copy_within_zones = false;
  // kDesignated needs 6 packets a batch instead of 10, and keeps the fast path with a zone down. It
  // is off because each change of its members is a view change, and forwarding is faster under
  // load. Use it with Ordering::kDeadline. See journal/commit-path.md.
  FastQuorum fast_quorum = FastQuorum::kSuper;
  // Lets f+1 replicas resume after a reboot without an operator. It is off because one disk that
  // was rolled back across a reboot can then lose acknowledged writes. Turn it on only if no disk
  // is ever rolled back. See journal/rebooted-disks.md.
  bool trust_rebooted_disks = false;
  Duration leader_timeout = 25ms;
  Duration slow_leader_timeout = 2s;
  Duration disk_stall_timeout = 500ms;
  uint64_t max_uncommitted_bytes = uint64_t{128} << 20;
  uint64_t log_memory_bytes = uint64_t{128} << 20;
  // Exercises the path of late batches, which clock errors alone do not reach. It is off because it
  // only adds latency. Set it in benchmarks and tests. See journal/ordering-selection.md.
  uint64_t injected_late_percent = 0;
  uint64_t max_in_flight_bytes = uint64_t{1} << 20;

  // A deadline further ahead than this is treated as late.
  Duration get_max_release_delay() const { return 2 * fixed_release_delay + 50ms; }

  void visit_options(OptionVisitor& visitor);
};

}  // namespace cidrel
