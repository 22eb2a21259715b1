#include "node/reload_relay.h"

#include "base/logging.h"
#include "disk/block_file.h"
#include "disk/posix_file_system.h"

namespace cidrel {
namespace {

constexpr BlockFormat kReloadsFormat{"reloads", 1};
// A data directory admits every name with the prefix of its `settings` file.
constexpr std::string_view kReloadsFileName = "settings-reloads";
// Takes the first byte of a notice and of its confirmation, where other messages have their
// version. The ReloadId follows.
constexpr char kReloadMarker = 1;
// The same between replicas, before all their IDs.
constexpr char kExchangeMarker = 2;
constexpr Duration kExchangeInterval = 500ms;
constexpr size_t kMaxConfirmationCount = 4096;
// A reload that blocks on a file system must not stop the proxy.
constexpr Duration kMaxRefusalDuration = 2s;

struct StoredReload {
  std::string proxy_name;
  ReloadId id = 0;
  CIDREL_FIELDS(proxy_name, id)
};

std::optional<ReloadId> decode_reload_message(ByteView message) {
  if (!message.starts_with(kReloadMarker)) return std::nullopt;
  return decode_value<ReloadId>(message.substr(1));
}

}  // namespace

ReloadRelay::ReloadRelay(const std::string& directory, AgreementGate& gate,
                         TaskRunnerFactory& runner_factory)
    : path_(join_path(directory, kReloadsFileName)),
      gate_(gate),
      runner_(runner_factory.create_runner("reload-relay", TaskPriority::kBackground)) {
  const auto encoded = read_metadata_file(*create_posix_file_system(), path_, kReloadsFormat);
  if (encoded) merge_ids(*encoded);
}

ReloadId ReloadRelay::find_id(std::string_view proxy_name) const {
  auto entry = ids_.find(proxy_name);
  if (entry == ids_.end()) entry = ids_.find("");
  return entry == ids_.end() ? 0 : entry->second;
}

bool ReloadRelay::raise_id(const std::string& proxy_name, ReloadId id) {
  if (id <= find_id(proxy_name)) return false;
  if (proxy_name.empty())
    std::erase_if(ids_, [id](const auto& entry) { return entry.second <= id; });
  ids_[proxy_name] = id;
  return true;
}

bool ReloadRelay::merge_ids(ByteView encoded) {
  bool has_risen = false;
  for (const StoredReload& reload :
       decode_value<std::vector<StoredReload>>(encoded).value_or(std::vector<StoredReload>())) {
    has_risen |= raise_id(reload.proxy_name, reload.id);
  }
  return has_risen;
}

Bytes ReloadRelay::encode_ids() const {
  std::vector<StoredReload> reloads;
  reloads.reserve(ids_.size());
  for (const auto& [name, id] : ids_) reloads.push_back({name, id});
  return encode_values(reloads);
}

std::shared_future<Status> ReloadRelay::record_reload(ReloadId id,
                                                      const std::vector<std::string>& proxy_names) {
  // The command takes `id` from its clock, which may be behind that of an earlier one.
  for (const auto& [name, stored_id] : ids_) {
    if (stored_id > id) id = stored_id + 1;
  }
  if (proxy_names.empty()) raise_id("", id);
  for (const std::string& name : proxy_names) raise_id(name, id);
  return publish_ids();
}

std::shared_future<Status> ReloadRelay::publish_ids() {
  const auto promise = std::make_shared<std::promise<Status>>();
  std::shared_future<Status> future = promise->get_future();
  runner_->submit(
      [this, promise, encoded = encode_ids()] {
        const Status status =
            write_metadata_file(*create_posix_file_system(), path_, kReloadsFormat, encoded);
        if (!status)
          log_event(LogLevel::kWarning, "reload_not_recorded", "{}", status.get_error().message);
        promise->set_value(status);
      },
      nullptr);
  next_exchange_times_ = {};
  for (const auto& [proxy, confirmed_id] : confirmed_ids_) send_notice(PeerId{proxy});
  return future;
}

bool ReloadRelay::admit_replica_message(MonotonicTime now, PeerId source, ByteView message) {
  if (message.starts_with(kExchangeMarker)) {
    if (merge_ids(message.substr(1))) publish_ids();
    return false;
  }
  if (!ids_.empty() && now >= next_exchange_times_[source.value]) {
    next_exchange_times_[source.value] = now + kExchangeInterval;
    gate_.send(source, kExchangeMarker + encode_ids());
  }
  return true;
}

bool ReloadRelay::admit_message(MonotonicTime now, PeerId source, ByteView message) {
  if (source.value < kMaxMembers) return admit_replica_message(now, source, message);
  if (confirmed_ids_.size() == kMaxConfirmationCount) confirmed_ids_.clear();
  ReloadId& confirmed_id = confirmed_ids_[source.value];
  if (const std::optional<ReloadId> id = decode_reload_message(message)) {
    confirmed_id = std::max(confirmed_id, *id);
    return false;
  }
  if (ids_.empty()) return true;
  send_notice(source);
  // A reload by name may apply to a proxy whose announcement has yet to arrive.
  return ids_.rbegin()->first.empty() || gate_.find_proxy_name(source) != "";
}

void ReloadRelay::send_notice(PeerId proxy) {
  const std::optional<std::string_view> name = gate_.find_proxy_name(proxy);
  const ReloadId id = name ? find_id(*name) : 0;
  if (id > confirmed_ids_.at(proxy.value)) gate_.send(proxy, encode_values(kReloadMarker, id));
}

ReloadListener::ReloadListener(MessageSender& sender, ReloadStarter start_reload)
    : sender_(sender), start_reload_(std::move(start_reload)) {}

bool ReloadListener::admit_message(MonotonicTime now, PeerId source, ByteView message) {
  const std::optional<ReloadId> id = decode_reload_message(message);
  if (!id) return started_id_ <= finished_id_ || now >= refusal_end_time_;
  if (*id == called_id_) finish_reload(*id);
  if (*id <= finished_id_) {
    sender_.send(source, message);
  } else if (*id > started_id_) {
    started_id_ = *id;
    refusal_end_time_ = now + kMaxRefusalDuration;
    start_reload_(*id);
  }
  return false;
}

}  // namespace cidrel
