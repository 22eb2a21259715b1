#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <string>
#include <vector>

#include "base/message_sender.h"
#include "base/time.h"
#include "config/cluster_settings.h"
#include "protocol/types/membership_report.h"

namespace cidrel {

// Sits between a node and its transport, and passes only messages of nodes with the same
// ClusterSettings, generation and versions. So no quorum includes, or is counted by, a node that
// disagrees.
//
// Each message ends with a fingerprint of those. When that differs, or the sender is a proxy that
// is new to this replica, the two nodes exchange announcements, which have their names, settings
// and Memberships. So the one that is behind catches up. Deterministic and not thread-safe.
class AgreementGate final : public MessageSender {
 public:
  static constexpr size_t kFingerprintBytes = sizeof(uint64_t);
  // A proxy that is paused or partitioned is listed for this long.
  static constexpr Duration kProxyRetention = 10min;
  // A running node sends several messages in this time, even when idle.
  static constexpr Duration kActivityTimeout = 2s;
  // Exits do not expire, since a replica that missed one may stay down for any time.
  static constexpr size_t kMaxExitCount = 256;

  struct Parameters {
    std::string name;
    std::string zone;  // Empty for a load generator, which replicas do not list as a proxy.
    bool is_replica = false;
    Membership membership;
    ClusterSettings settings;  // For select_settings().
    // Returns "host:port" of the source of the current message.
    std::function<std::string(PeerId)> get_peer_address;
    std::string instance_id;  // Of this process.
    // Gets a member's Membership that supersedes this node's. It may call set_membership().
    std::function<void(const MembershipReport&)> handle_report = [](const MembershipReport&) {};
    std::function<ReportedLog()> describe_log = [] { return ReportedLog(); };
    Versions supported_versions;
    // While it is true, a member's messages pass only once `handle_supported_versions` has got
    // those of its binary. See MembershipFollower.
    std::function<bool()> is_founding = [] { return false; };
    std::function<void(const Versions&)> handle_supported_versions = [](const Versions&) {};
  };

  struct KnownProxy {
    std::string name;  // Empty until its announcement arrives.
    std::string zone;
    std::string address;
    std::string instance_id;
  };

  struct SilentNode {
    std::string name;
    std::string address;
  };

  AgreementGate(Parameters parameters, MessageSender& transport);

  const Membership& get_membership() const { return parameters_.membership; }
  MembershipReport make_report() const;
  // Those that count under that Membership.
  const ClusterSettings& get_settings() const { return settings_; }
  // A replica announces it to the members and to its active proxies.
  void set_membership(const Membership& membership);
  // When a member's message last passed.
  MonotonicTime get_agreement_time() const { return agreement_time_; }

  // Call it at least every second. A member whose peers have all forgotten it gets no message.
  void poll(MonotonicTime now) {
    if (now >= next_silence_check_time_) [[unlikely]]
      announce_to_silent_members(now);
  }

  // `message` is at least kFingerprintBytes below kMaxMessageBytes.
  void send(PeerId destination, ByteView message) override;
  void multicast(ReplicaMask destinations, ByteView message) override;
  // Returns the message for the node, if `bytes` from the transport hold one that it may handle.
  std::optional<ByteView> admit_message(MonotonicTime now, PeerId source, ByteView bytes);
  // Removes this proxy from the replicas' list_proxies(). The address of a deleted host refuses no
  // connection, so the proxy would otherwise appear partitioned for kProxyRetention.
  void announce_exit();
  // Returns whether a datagram of that member has arrived after `since`, and otherwise asks for
  // one.
  bool probe_member(MemberSlot slot, MonotonicTime since);

  // Describes each peer that currently disagrees: replicas, then proxies if `includes_proxies`.
  std::vector<std::string> list_mismatches(MonotonicTime now, bool includes_proxies) const;
  // The newest process at each address that has sent to this replica within `max_silence`,
  // whatever its settings.
  std::vector<KnownProxy> list_proxies(MonotonicTime now,
                                       Duration max_silence = kProxyRetention) const;
  // The instance IDs of the proxies that have announced their exit, oldest first.
  const std::vector<std::string>& get_exited_proxies() const { return exited_proxies_; }
  // Returns "" until the announcement of `proxy` arrives, and nothing if it is not to be listed.
  std::optional<std::string_view> find_proxy_name(PeerId proxy) const;
  // For a proxy, it returns "" until its announcement arrives.
  std::string_view get_peer_zone(PeerId peer) const;
  // The members that have sent to this node within kActivityTimeout, whatever their settings.
  std::vector<std::string> list_active_replicas(MonotonicTime now) const;
  // The other members that are not active, and the proxies that have been silent for between
  // kActivityTimeout and kProxyRetention, also after an exit.
  std::vector<SilentNode> list_silent_nodes(MonotonicTime now) const;

  // The other members of which no message has passed after `since`.
  std::vector<Member> list_silent_members(MonotonicTime since) const;

  static bool is_announcement(ByteView bytes);

 private:
  struct Peer {
    std::string name;
    std::string zone;
    std::string address;
    std::string instance_id;
    MonotonicTime last_receive_time;
    MonotonicTime agreement_time = MonotonicTime::min();
    MonotonicTime next_announcement_time;
    Duration announcement_interval{};
    std::string mismatch;
    MonotonicTime mismatch_expiry_time;
    bool has_exited = false;
    bool has_announced_versions = false;

    // False for a load generator, and for a proxy that has exited.
    bool is_listed() const { return name.empty() || !zone.empty(); }
  };

  void update_fingerprints();
  void announce_to_silent_members(MonotonicTime now);
  uint64_t get_fingerprint(PeerId peer) const;
  ByteView append_fingerprint(PeerId destination, ByteView message);
  Peer& find_or_add_peer(PeerId source);
  void send_announcement(PeerId destination, bool needs_answer);
  void handle_announcement(MonotonicTime now, PeerId source, Peer& peer, ByteView bytes);
  void adopt_founding_versions(const Membership& proxy_membership) const;
  // Returns whether they agree.
  bool compare_settings(MonotonicTime now, PeerId source, Peer& peer,
                        const ClusterSettings& settings) const;

  Parameters parameters_;
  MessageSender& transport_;
  const bool may_lack_versions_;  // This is a replica whose directory has stored none above 1.
  ClusterSettings settings_;
  MonotonicTime agreement_time_ = MonotonicTime::min();
  MonotonicTime next_silence_check_time_;
  uint64_t proxy_fingerprint_ = 0;                   // For messages to and from proxies.
  uint64_t replica_fingerprint_ = 0;                 // For messages to and from replicas.
  boost::unordered_flat_map<uint32_t, Peer> peers_;  // By PeerId.
  std::vector<std::string> exited_proxies_;
  Bytes buffer_;
};

}  // namespace cidrel
