#include "node/reload_relay.h"

#include "base/background_task.h"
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
  if (!encoded) return;
  for (const StoredReload& reload :
       decode_value<std::vector<StoredReload>>(*encoded).value_or(std::vector<StoredReload>())) {
    ids_[reload.proxy_name] = reload.id;
  }
}

void ReloadRelay::record_reload(ReloadId id, const std::vector<std::string>& proxy_names) {
  if (proxy_names.empty()) ids_ = {{"", id}};
  for (const std::string& name : proxy_names) ids_[name] = id;
  std::vector<StoredReload> reloads;
  reloads.reserve(ids_.size());
  for (const auto& [name, stored_id] : ids_) reloads.push_back({name, stored_id});
  submit_with_result(
      *runner_,
      [this, encoded = encode_values(reloads)] {
        return write_metadata_file(*create_posix_file_system(), path_, kReloadsFormat, encoded);
      },
      [](const Status& status) {
        if (status) return;
        log_event(LogLevel::kWarning, "reload_not_recorded", "{}", status.get_error().message);
      });
  for (const auto& [proxy, confirmed_id] : confirmed_ids_) send_notice(PeerId{proxy});
}

bool ReloadRelay::admit_message(PeerId source, ByteView message) {
  if (source.value < kMaxReplicas) return true;
  if (confirmed_ids_.size() == kMaxConfirmationCount) confirmed_ids_.clear();
  ReloadId& confirmed_id = confirmed_ids_[source.value];
  if (const std::optional<ReloadId> id = decode_reload_message(message)) {
    confirmed_id = *id;
    return false;
  }
  if (!ids_.empty()) send_notice(source);
  return true;
}

void ReloadRelay::send_notice(PeerId proxy) {
  const std::optional<std::string_view> name = gate_.find_proxy_name(proxy);
  if (!name) return;
  auto entry = ids_.find(*name);
  if (entry == ids_.end()) entry = ids_.find("");
  if (entry == ids_.end() || entry->second == confirmed_ids_.at(proxy.value)) return;
  gate_.send(proxy, encode_values(kReloadMarker, entry->second));
}

ReloadListener::ReloadListener(MessageSender& sender, ReloadStarter start_reload)
    : sender_(sender), start_reload_(std::move(start_reload)) {}

void ReloadListener::finish_reload(ReloadId id) {
  running_ids_.erase(id);
  finished_ids_.insert(id);
}

bool ReloadListener::admit_message(MonotonicTime now, PeerId source, ByteView message) {
  const std::optional<ReloadId> id = decode_reload_message(message);
  if (!id) return running_ids_.empty() || now >= refusal_end_time_;
  if (finished_ids_.contains(*id)) {
    sender_.send(source, message);
  } else if (running_ids_.insert(*id).second) {
    refusal_end_time_ = now + kMaxRefusalDuration;
    start_reload_(*id);
  }
  return false;
}

}  // namespace cidrel
