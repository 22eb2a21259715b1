#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <vector>

#include "base/time.h"
#include "base/types.h"

namespace cidrel {

// Finds the largest datagram that passes to every peer and back, also over a link that drops larger
// ones without an ICMP error.
//
// A round sends probes of several sizes, the smallest last, and the peer echoes each at its size. A
// size fails once the smallest has returned kFailedRoundCount times without it. So loss that
// affects all sizes, or a silent peer, changes nothing. Deterministic and not thread-safe.
class PathProber {
 public:
  static constexpr Duration kProbeInterval = 500ms;
  // The path of a peer that has sent nothing for this long limits no datagram.
  static constexpr Duration kPathTimeout = 10s;
  // A peer that sends this rarely is an idle one of many proxies. A round would cost several times
  // its own traffic, so it starts none while the largest size passes.
  static constexpr Duration kSparseInterval = 1s;
  static constexpr uint32_t kFailedRoundCount = 8;

  using ProbeSender = std::function<void(PeerId peer, size_t datagram_size)>;

  PathProber(size_t max_datagram_size, ProbeSender send_probe);

  // For each datagram from `peer`. It may start a round.
  void record_datagram(MonotonicTime now, PeerId peer);
  // It may start a round.
  void record_echo(PeerId peer, size_t datagram_size);

  size_t get_datagram_size() const { return datagram_size_; }
  // The peer whose path has last lowered get_datagram_size().
  PeerId get_limiting_peer() const { return limiting_peer_; }

 private:
  struct Path {
    MonotonicTime round_time;
    // For each of `sizes_`: the rounds that have ended since it, or a larger one, has returned.
    std::vector<uint32_t> round_counts;
    MonotonicTime receive_time;
  };

  void send_round(PeerId peer, const Path& path) const;
  void update_datagram_size();

  std::vector<size_t> sizes_;  // Descending.
  ProbeSender send_probe_;
  boost::unordered_flat_map<uint32_t, Path> paths_;  // By PeerId.
  size_t datagram_size_;
  PeerId limiting_peer_;
};

}  // namespace cidrel
