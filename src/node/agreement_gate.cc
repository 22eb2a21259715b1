#include "node/agreement_gate.h"

#include <algorithm>
#include <map>

#include "base/coverage.h"
#include "base/hash.h"
#include "base/logging.h"

namespace cidrel {
namespace {

constexpr Duration kAnnouncementInterval = 500ms;
constexpr Duration kMismatchTimeout = 3s;
constexpr size_t kMaxPeerCount = 4096;

// Takes the first byte, where other messages have their version. The format of an announcement is
// the same in every release, so that any two can name their difference.
constexpr char kAnnouncementMarker = 0;

struct Announcement {
  char marker = kAnnouncementMarker;
  bool needs_answer = false;
  std::string name;
  std::string zone;
  ClusterSettings settings;
  CIDREL_FIELDS(marker, needs_answer, name, zone, settings)
};

uint64_t compute_fingerprint(ClusterSettings settings, bool is_between_replicas) {
  if (!is_between_replicas) std::erase_if(settings, std::mem_fn(&ClusterSetting::is_replica_only));
  return compute_checksum(encode_values(settings));
}

bool is_proxy(PeerId peer) { return peer.value >= kMaxReplicas; }

}  // namespace

AgreementGate::AgreementGate(Parameters parameters, MessageSender& transport)
    : parameters_(std::move(parameters)),
      transport_(transport),
      proxy_fingerprint_(compute_fingerprint(parameters_.settings, false)),
      replica_fingerprint_(compute_fingerprint(parameters_.settings, parameters_.is_replica)) {}

uint64_t AgreementGate::get_fingerprint(PeerId peer) const {
  return is_proxy(peer) ? proxy_fingerprint_ : replica_fingerprint_;
}

ByteView AgreementGate::append_fingerprint(PeerId destination, ByteView message) {
  buffer_.assign(message);
  ByteWriter(buffer_).write(get_fingerprint(destination));
  return buffer_;
}

void AgreementGate::send(PeerId destination, ByteView message) {
  transport_.send(destination, append_fingerprint(destination, message));
}

void AgreementGate::multicast(ReplicaMask destinations, ByteView message) {
  transport_.multicast(destinations, append_fingerprint(PeerId{0}, message));
}

bool AgreementGate::is_announcement(ByteView bytes) {
  return bytes.starts_with(kAnnouncementMarker);
}

std::optional<ByteView> AgreementGate::admit_message(MonotonicTime now, PeerId source,
                                                     ByteView bytes) {
  if (bytes.size() <= kFingerprintBytes) return std::nullopt;
  Peer& peer = find_or_add_peer(source);
  peer.last_receive_time = now;
  const size_t message_size = bytes.size() - kFingerprintBytes;
  const bool is_agreed =
      decode_value<uint64_t>(bytes.substr(message_size)) == get_fingerprint(source);
  if (!is_agreed) [[unlikely]] {
    if (is_announcement(bytes)) {
      handle_announcement(now, source, peer, bytes);
      return std::nullopt;
    }
    CIDREL_PROBE("agreement.message_refused");
  }
  if ((!is_agreed || (is_proxy(source) && peer.name.empty())) && now >= peer.next_announcement_time)
      [[unlikely]] {
    peer.next_announcement_time = now + kAnnouncementInterval;
    send_announcement(source, true);
  }
  return is_agreed ? std::optional(bytes.substr(0, message_size)) : std::nullopt;
}

AgreementGate::Peer& AgreementGate::find_or_add_peer(PeerId source) {
  if (const auto entry = peers_.find(source.value); entry != peers_.end()) return entry->second;
  if (peers_.size() == kMaxPeerCount) {
    peers_.erase(std::ranges::min_element(
        peers_, {}, [](const auto& entry) { return entry.second.last_receive_time; }));
  }
  return peers_[source.value] = {.address = parameters_.get_peer_address(source)};
}

void AgreementGate::send_announcement(PeerId destination, bool needs_answer) {
  transport_.send(destination, encode_values(Announcement{.needs_answer = needs_answer,
                                                          .name = parameters_.name,
                                                          .zone = parameters_.zone,
                                                          .settings = parameters_.settings},
                                             parameters_.instance_id));
}

void AgreementGate::handle_announcement(MonotonicTime now, PeerId source, Peer& peer,
                                        ByteView bytes) {
  Announcement announcement;
  ByteReader reader(bytes);
  if (!reader.read(announcement)) return;
  // It follows the announcement, except in that of an earlier release.
  if (!reader.read(peer.instance_id)) peer.instance_id.clear();
  if (bool is_exit = false; reader.read(is_exit) && is_exit) {
    if (exited_proxies_.size() == kMaxExitCount) exited_proxies_.erase(exited_proxies_.begin());
    exited_proxies_.push_back(peer.instance_id);
  }
  peer.name = std::move(announcement.name);
  peer.zone = std::move(announcement.zone);
  compare_settings(now, source, peer, announcement.settings);
  if (announcement.needs_answer) send_announcement(source, false);
}

void AgreementGate::compare_settings(MonotonicTime now, PeerId source, Peer& peer,
                                     const ClusterSettings& settings) const {
  const std::string_view kind = is_proxy(source) ? "the proxy" : "the replica";
  const std::string subject = fmt::format("{} at {}", peer.name.empty() ? kind : peer.name,
                                          parameters_.get_peer_address(source));
  std::string mismatch =
      describe_mismatch(subject, settings, parameters_.name, parameters_.settings);
  if (mismatch.empty()) return;
  if (mismatch != peer.mismatch || now >= peer.mismatch_expiry_time) {
    log_event(LogLevel::kError, "settings_mismatch", "{}; its messages are refused", mismatch);
  }
  peer.mismatch = std::move(mismatch);
  peer.mismatch_expiry_time = now + kMismatchTimeout;
}

void AgreementGate::announce_exit() {
  // Replicas do not list a sender that has no zone.
  const bool is_exit = true;
  const Bytes announcement =
      encode_values(Announcement{.name = parameters_.name, .settings = parameters_.settings},
                    parameters_.instance_id, is_exit);
  for (ReplicaIndex replica = 0; replica < parameters_.replica_count; ++replica) {
    transport_.send(PeerId{replica}, announcement);
  }
}

std::vector<std::string> AgreementGate::list_mismatches(MonotonicTime now,
                                                        bool includes_proxies) const {
  std::map<uint32_t, std::string> by_peer;
  for (const auto& [id, peer] : peers_) {
    if (now < peer.mismatch_expiry_time && (includes_proxies || !is_proxy(PeerId{id}))) {
      by_peer[id] = peer.mismatch;
    }
  }
  std::vector<std::string> mismatches;
  mismatches.reserve(by_peer.size());
  for (auto& [id, mismatch] : by_peer) mismatches.push_back(std::move(mismatch));
  return mismatches;
}

std::optional<std::string_view> AgreementGate::find_proxy_name(PeerId proxy) const {
  const auto entry = peers_.find(proxy.value);
  if (entry == peers_.end() || !entry->second.is_listed()) return std::nullopt;
  return entry->second.name;
}

std::string_view AgreementGate::get_proxy_zone(PeerId proxy) const {
  const auto entry = peers_.find(proxy.value);
  return entry == peers_.end() ? std::string_view() : entry->second.zone;
}

std::vector<ReplicaIndex> AgreementGate::list_active_replicas(MonotonicTime now) const {
  std::vector<ReplicaIndex> replicas;
  for (ReplicaIndex replica = 0; replica < parameters_.replica_count; ++replica) {
    const auto entry = peers_.find(replica);
    if (entry != peers_.end() && now - entry->second.last_receive_time <= kActivityTimeout) {
      replicas.push_back(replica);
    }
  }
  return replicas;
}

std::vector<AgreementGate::KnownProxy> AgreementGate::list_proxies(MonotonicTime now,
                                                                   Duration max_silence) const {
  std::map<std::string_view, const Peer*> by_address;
  for (const auto& [id, peer] : peers_) {
    if (!is_proxy(PeerId{id}) || now - peer.last_receive_time > max_silence) continue;
    if (!peer.is_listed()) continue;
    const Peer*& newest = by_address[peer.address];
    if (newest == nullptr || peer.last_receive_time > newest->last_receive_time) newest = &peer;
  }
  std::vector<KnownProxy> proxies;
  proxies.reserve(by_address.size());
  for (const auto& [address, peer] : by_address) {
    proxies.push_back({peer->name, peer->zone, peer->address, peer->instance_id});
  }
  return proxies;
}

}  // namespace cidrel
