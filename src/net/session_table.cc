#include "net/session_table.h"

#include <algorithm>

#include "base/logging.h"
#include "net/old_release.h"

namespace cidrel {
namespace {

constexpr size_t kMaxOldSenderCount = 256;
constexpr Duration kOldSenderTimeout = 3s;

struct RejectionText {
  std::string_view labels;
  std::string_view cause;  // Empty for what also happens in normal operation, or has its own event.
};

// Indexed by Rejection. A restarted proxy receives datagrams for its previous session, and a
// network may duplicate datagrams.
constexpr std::array<RejectionText, 9> kRejectionTexts{{
    {R"(reason="truncated")", "it is shorter than a header"},
    {R"(reason="unknown_version")", "this build cannot read its format version"},
    {R"(reason="wrong_cluster")", "its sender has a different cluster_id"},
    {R"(reason="unknown_key")", "its key is not in this node's key ring"},
    {R"(reason="wrong_destination")", ""},
    {R"(reason="not_authentic")", "its authentication tag is wrong"},
    {R"(reason="replayed")", ""},
    {R"(reason="old_release")", ""},
    {R"(reason="malformed")", "its sender index or its frames are invalid"},
}};

}  // namespace

const SessionTable::Session* SessionTable::accept_datagram(MonotonicTime now,
                                                           const ReceivedDatagram& datagram) {
  const DatagramHeader& header = datagram.header;
  const auto reject_datagram = [&](Rejection rejection) {
    record_rejection(now, datagram.source, rejection, header);
    return nullptr;
  };
  if (datagram.old_message_version != 0) record_old_sender(now, datagram);
  if (datagram.rejection) return reject_datagram(*datagram.rejection);
  const auto entry = sessions_.find(header.session);
  Session* session = entry == sessions_.end() ? add_session(header) : entry->second.get();
  if (session->node_id != header.sender) return reject_datagram(Rejection::kNotAuthentic);
  if (!session->replay_window.insert_sequence(header.sequence)) {
    return reject_datagram(Rejection::kReplayed);
  }
  if (header.sequence == session->replay_window.get_highest_sequence()) {
    session->address = datagram.source;
  }
  session->last_receive_time = now;
  session->uncollected_bytes += datagram.size + kDatagramOverheadBytes;
  return session;
}

SessionTable::Session* SessionTable::add_session(const DatagramHeader& header) {
  if (sessions_.size() >= kMaxSessionCount) {
    const auto oldest = std::ranges::min_element(
        sessions_, {}, [](const auto& entry) { return entry.second->last_receive_time; });
    proxies_.erase(oldest->second->peer_id.value);
    sessions_.erase(oldest);
  }
  auto& session = sessions_[header.session];
  session = std::make_unique<Session>(
      Session{.id = header.session, .node_id = header.sender, .peer_id = PeerId{header.sender}});
  if (header.sender >= kProxyBit) {
    session->peer_id = next_proxy_id_;
    ++next_proxy_id_;
    proxies_[session->peer_id.value] = session.get();
  }
  return session.get();
}

const SessionTable::Session* SessionTable::find_proxy(PeerId peer_id) const {
  const auto iterator = proxies_.find(peer_id.value);
  return iterator == proxies_.end() ? nullptr : iterator->second;
}

uint64_t SessionTable::collect_received_bytes(const std::function<bool(PeerId)>& is_counted) {
  uint64_t total = 0;
  for (const auto& [id, session] : sessions_) {
    const uint64_t byte_count = std::exchange(session->uncollected_bytes, 0);
    if (byte_count > 0 && is_counted(session->peer_id)) total += byte_count;
  }
  return total;
}

void SessionTable::record_rejection(MonotonicTime now, const SocketAddress& source,
                                    Rejection rejection, const DatagramHeader& header) {
  const auto index = static_cast<size_t>(rejection);
  ++rejection_counts_[index];
  const std::string_view cause =
      rejection == Rejection::kWrongDestination && identity_.node_id < kProxyBit
          ? "its sender's configuration has another replica at this address"
          : kRejectionTexts[index].cause;
  if (cause.empty() || !log_limiters_[index].admit_event(now)) return;
  log_event(LogLevel::kWarning, "datagram_rejected",
            "rejected a datagram from {} (format version {}, key {:08x}): {}; {} so far",
            source.to_string(), header.version, header.key_id, cause, rejection_counts_[index]);
}

void SessionTable::record_old_sender(MonotonicTime now, const ReceivedDatagram& datagram) {
  const NodeId sender = datagram.header.sender;
  std::erase_if(old_senders_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  if (old_senders_.size() == kMaxOldSenderCount && !old_senders_.contains(sender)) return;
  OldSender& entry = old_senders_[sender];
  entry.expiry_time = now + kOldSenderTimeout;
  if (!entry.description.empty()) return;
  entry.description = describe_old_sender(
      fmt::format("{} at {}", sender < kProxyBit ? fmt::format("replica {}", sender) : "the proxy",
                  datagram.source.to_string()),
      datagram.old_message_version);
  log_event(LogLevel::kError, "settings_mismatch", "{}; its messages are refused",
            entry.description);
}

std::vector<std::string> SessionTable::list_old_senders(MonotonicTime now,
                                                        bool includes_proxies) const {
  std::vector<std::string> descriptions;
  for (const auto& [sender, entry] : old_senders_) {
    if (now < entry.expiry_time && (includes_proxies || sender < kProxyBit))
      descriptions.push_back(entry.description);
  }
  return descriptions;
}

void SessionTable::report_metrics(MetricSink& sink) const {
  static_assert(kRejectionTexts.size() == kRejectionCount);
  for (size_t index = 0; index < kRejectionCount; ++index) {
    sink.add_counter({"network_rejected_datagrams_total", "Received datagrams that were rejected.",
                      kRejectionTexts[index].labels},
                     rejection_counts_[index]);
  }
  sink.add_gauge({"network_sessions", "Peer processes, past and present, whose state is kept."},
                 static_cast<double>(sessions_.size()));
}

}  // namespace cidrel
