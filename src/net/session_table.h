#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>

#include "base/member_slot.h"
#include "base/metrics.h"
#include "base/types.h"
#include "net/datagram_receiver.h"
#include "net/log_limiter.h"
#include "net/replay_window.h"
#include "net/socket_address.h"

namespace cidrel {

// Tracks the sessions that have sent datagrams, and rejects replays. Only an authentic
// datagram that has not been seen before changes a session.
class SessionTable {
 public:
  // Beyond this count, the session that has been silent the longest expires.
  static constexpr size_t kMaxSessionCount = 4096;

  struct Session {
    SessionId id;
    NodeId node_id;
    PeerId peer_id;
    SocketAddress address;  // The source of the datagram with the highest sequence.
    MonotonicTime last_receive_time;
    uint64_t uncollected_bytes = 0;
    ReplayWindow replay_window;
  };

  explicit SessionTable(const LocalIdentity& identity) : identity_(identity) {}

  // Returns the session of `datagram`, which is valid until the next call. For a rejected datagram
  // it counts and logs the cause, and returns null.
  const Session* accept_datagram(MonotonicTime now, const ReceivedDatagram& datagram);
  // Returns null if the session has expired.
  const Session* find_proxy(PeerId peer_id) const;

  // Returns the bytes received since the last call from the peers that `is_counted` selects.
  uint64_t collect_received_bytes(const std::function<bool(PeerId)>& is_counted);

  void record_rejection(MonotonicTime now, const SocketAddress& source, Rejection rejection,
                        const DatagramHeader& header = {});
  // Describes the recent senders of old releases: replicas, then proxies if `includes_proxies`.
  std::vector<std::string> list_old_senders(MonotonicTime now, bool includes_proxies) const;
  void report_metrics(MetricSink& sink) const;

 private:
  static constexpr size_t kRejectionCount = static_cast<size_t>(Rejection::kMalformed) + 1;

  struct OldSender {
    std::string description;
    MonotonicTime expiry_time;
  };

  Session* add_session(const DatagramHeader& header);
  void record_old_sender(MonotonicTime now, const ReceivedDatagram& datagram);

  LocalIdentity identity_;
  boost::unordered_flat_map<SessionId, std::unique_ptr<Session>, SessionIdHash> sessions_;
  boost::unordered_flat_map<uint32_t, const Session*> proxies_;  // By PeerId.
  std::map<NodeId, OldSender> old_senders_;  // Unauthenticated, so only for reports.
  PeerId next_proxy_id_ = kFirstProxyPeer;
  std::array<uint64_t, kRejectionCount> rejection_counts_{};
  std::array<LogLimiter, kRejectionCount> log_limiters_{};
};

}  // namespace cidrel
