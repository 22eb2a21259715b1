#include "node/agreement_gate.h"

#include <algorithm>
#include <map>

#include "base/coverage.h"
#include "base/hash.h"
#include "base/logging.h"

namespace cidrel {
namespace {

// Commits wait for a node that has missed the announcement of a generation.
constexpr Duration kMinAnnouncementInterval = 4ms;
constexpr Duration kMaxAnnouncementInterval = 500ms;
constexpr Duration kMismatchTimeout = 3s;
constexpr size_t kMaxPeerCount = 4096;
// Release 0.4.0 announces none. A program with a higher execution version proposes that itself.
constexpr Versions kUnannouncedVersions{kFirstFoundingClusterVersion, 2};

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

uint64_t compute_fingerprint(ClusterSettings settings, const Membership& membership,
                             bool is_between_replicas) {
  if (!is_between_replicas) std::erase_if(settings, std::mem_fn(&ClusterSetting::is_replica_only));
  return compute_checksum(
      encode_values(settings, membership.first_view, membership.seal, membership.versions));
}

bool is_proxy(PeerId peer) { return !is_member(peer); }

}  // namespace

AgreementGate::AgreementGate(Parameters parameters, MessageSender& transport)
    : parameters_(std::move(parameters)),
      transport_(transport),
      may_lack_versions_(parameters_.is_replica && get_membership().versions == Versions()) {
  update_fingerprints();
}

void AgreementGate::update_fingerprints() {
  settings_ = select_settings(parameters_.settings, get_membership());
  proxy_fingerprint_ = compute_fingerprint(settings_, get_membership(), false);
  replica_fingerprint_ = compute_fingerprint(settings_, get_membership(), parameters_.is_replica);
}

MembershipReport AgreementGate::make_report() const {
  MembershipReport report{get_membership(), parameters_.describe_log()};
  report.log.name = parameters_.name;
  return report;
}

void AgreementGate::set_membership(const Membership& membership) {
  parameters_.membership = membership;
  const uint64_t previous_fingerprint = proxy_fingerprint_;
  update_fingerprints();
  if (!parameters_.is_replica || proxy_fingerprint_ == previous_fingerprint) return;
  for (const Member& member : membership.list_members()) {
    if (member.name != parameters_.name) send_announcement(PeerId{member.slot}, false);
  }
  for (auto& [id, peer] : peers_) {
    peer.next_announcement_time = {};
    peer.announcement_interval = {};
    if (is_proxy(PeerId{id}) && peer.last_receive_time + kActivityTimeout > agreement_time_)
      send_announcement(PeerId{id}, false);
  }
}

// Voters that an accepted loss has replaced may still serve each other, and send nothing here.
void AgreementGate::announce_to_silent_members(MonotonicTime now) {
  next_silence_check_time_ = now + kMaxAnnouncementInterval;
  if (!parameters_.is_replica || get_membership().get_generation() == 0) return;
  for (const Member& member : get_membership().list_members()) {
    const auto entry = peers_.find(member.slot);
    if (member.name != parameters_.name &&
        (entry == peers_.end() ||
         entry->second.last_receive_time < now - kMaxAnnouncementInterval)) {
      send_announcement(PeerId{member.slot}, true);
    }
  }
}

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
  } else if (is_member(source)) {
    if (!peer.has_announced_versions && get_membership().versions == Versions() &&
        parameters_.is_founding()) [[unlikely]] {
      send_announcement(source, true);
      return std::nullopt;
    }
    agreement_time_ = peer.agreement_time = now;
    peer.announcement_interval = {};
    poll(now);
  }
  if ((!is_agreed || (is_proxy(source) && peer.name.empty())) && now >= peer.next_announcement_time)
      [[unlikely]] {
    peer.announcement_interval =
        is_agreed ? kMaxAnnouncementInterval
                  : std::clamp(2 * peer.announcement_interval, kMinAnnouncementInterval,
                               kMaxAnnouncementInterval);
    peer.next_announcement_time = now + peer.announcement_interval;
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
  const auto peer = peers_.find(destination.value);
  const std::string echoed_instance_id = peer == peers_.end() ? "" : peer->second.instance_id;
  transport_.send(
      destination,
      encode_values(Announcement{.needs_answer = needs_answer,
                                 .name = parameters_.name,
                                 .zone = parameters_.zone,
                                 .settings = settings_},
                    parameters_.instance_id, /*is_exit=*/false, encode_membership(get_membership()),
                    parameters_.is_replica ? encode_values(make_report().log) : Bytes(),
                    echoed_instance_id, parameters_.supported_versions));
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
    peer.has_exited = true;
  }
  peer.name = std::move(announcement.name);
  peer.zone = std::move(announcement.zone);
  ByteView encoded_membership;
  bool needs_echo = false;
  if (compare_settings(now, source, peer, announcement.settings) &&
      reader.read(encoded_membership)) {
    const std::optional<Membership> membership = decode_membership(encoded_membership);
    // Earlier releases end the announcement before any of these.
    ByteView encoded_log;
    if (!reader.read(encoded_log)) encoded_log = {};
    std::string echoed_instance_id;
    const bool has_echo = reader.read(echoed_instance_id);
    if (is_member(source)) {
      Versions versions;
      parameters_.handle_supported_versions(reader.read(versions) ? versions
                                                                  : kUnannouncedVersions);
      peer.has_announced_versions = true;
    }
    if (membership && is_proxy(source)) {
      adopt_founding_versions(*membership);
      if (membership->get_generation() > get_membership().get_generation())
        parameters_.handle_report({.membership = *membership, .is_from_proxy = true});
    } else if (membership && membership->supersedes(get_membership())) {
      MembershipReport report = decode_report(*membership, encoded_log);
      report.is_unsolicited = has_echo && echoed_instance_id != parameters_.instance_id;
      if (!report.log.has_unproven_seal) {
        parameters_.handle_report(report);
        needs_echo = report.is_unsolicited && parameters_.is_replica;
      }
    }
  }
  if (announcement.needs_answer || needs_echo) send_announcement(source, needs_echo);
}

// If every disk lacks its Membership, only a proxy may still have the versions of generation 0.
// Unless they are 1, a member has told them to it.
void AgreementGate::adopt_founding_versions(const Membership& proxy_membership) const {
  const Versions& own_versions = get_membership().versions;
  if (!may_lack_versions_ || get_membership().get_generation() > 0 ||
      proxy_membership.get_generation() > 0 || proxy_membership.versions == own_versions ||
      !proxy_membership.versions.includes(own_versions)) {
    return;
  }
  Membership membership = get_membership();
  membership.versions = proxy_membership.versions;
  parameters_.handle_report({membership});
}

bool AgreementGate::compare_settings(MonotonicTime now, PeerId source, Peer& peer,
                                     const ClusterSettings& settings) const {
  const std::string_view kind = is_proxy(source) ? "the proxy" : "the replica";
  const std::string subject = fmt::format("{} at {}", peer.name.empty() ? kind : peer.name,
                                          parameters_.get_peer_address(source));
  std::string mismatch = describe_mismatch(subject, settings, parameters_.name, settings_);
  if (mismatch.empty()) return true;
  if (mismatch != peer.mismatch || now >= peer.mismatch_expiry_time) {
    log_event(LogLevel::kError, "settings_mismatch", "{}; its messages are refused", mismatch);
  }
  peer.mismatch = std::move(mismatch);
  peer.mismatch_expiry_time = now + kMismatchTimeout;
  return false;
}

bool AgreementGate::probe_member(MemberSlot slot, MonotonicTime since) {
  const auto entry = peers_.find(slot);
  if (entry != peers_.end() && entry->second.last_receive_time > since) return true;
  send_announcement(PeerId{slot}, true);
  return false;
}

void AgreementGate::announce_exit() {
  // Replicas do not list a sender that has no zone.
  const bool is_exit = true;
  const Bytes announcement =
      encode_values(Announcement{.name = parameters_.name, .settings = settings_},
                    parameters_.instance_id, is_exit);
  for (const Member& member : get_membership().list_members()) {
    transport_.send(PeerId{member.slot}, announcement);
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

std::string_view AgreementGate::get_peer_zone(PeerId peer) const {
  for (const auto* members : {&get_membership().voters, &get_membership().learners}) {
    const auto member = std::ranges::find(*members, peer.value, &Member::slot);
    if (member != members->end()) return member->zone;
  }
  const auto entry = peers_.find(peer.value);
  return entry == peers_.end() ? std::string_view() : entry->second.zone;
}

std::vector<std::string> AgreementGate::list_active_replicas(MonotonicTime now) const {
  std::vector<std::string> replicas;
  for (const Member& member : get_membership().list_members()) {
    const auto entry = peers_.find(member.slot);
    if (entry != peers_.end() && now - entry->second.last_receive_time <= kActivityTimeout) {
      replicas.push_back(member.name);
    }
  }
  return replicas;
}

std::vector<AgreementGate::SilentNode> AgreementGate::list_silent_nodes(MonotonicTime now) const {
  std::vector<SilentNode> nodes;
  const std::vector<std::string> active_replicas = list_active_replicas(now);
  for (const Member& member : get_membership().list_members()) {
    if (member.name != parameters_.name && std::ranges::count(active_replicas, member.name) == 0)
      nodes.push_back({member.name, parameters_.get_peer_address(PeerId{member.slot})});
  }
  std::map<std::string_view, const Peer*> by_address;
  for (const auto& [id, peer] : peers_) {
    if (!is_proxy(PeerId{id}) || !(peer.is_listed() || peer.has_exited)) continue;
    const Peer*& newest = by_address[peer.address];
    if (newest == nullptr || peer.last_receive_time > newest->last_receive_time) newest = &peer;
  }
  for (const auto& [address, peer] : by_address) {
    const Duration silence = now - peer->last_receive_time;
    if (silence > kActivityTimeout && silence <= kProxyRetention)
      nodes.push_back({peer->name, peer->address});
  }
  return nodes;
}

std::vector<Member> AgreementGate::list_silent_members(MonotonicTime since) const {
  std::vector<Member> members = get_membership().list_members();
  std::erase_if(members, [&](const Member& member) {
    const auto entry = peers_.find(member.slot);
    return member.name == parameters_.name ||
           (entry != peers_.end() && entry->second.agreement_time > since);
  });
  return members;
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
