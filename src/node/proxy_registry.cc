#include "node/proxy_registry.h"

#include <algorithm>

#include "base/background_task.h"
#include "base/logging.h"
#include "disk/block_file.h"
#include "disk/posix_file_system.h"

namespace cidrel {
namespace {

constexpr BlockFormat kRegistryFormat{"proxies", 1};
// A data directory admits every name with the prefix of its `settings` file.
constexpr std::string_view kRegistryFileName = "settings-proxies";
constexpr Duration kSaveInterval = 500ms;
constexpr Duration kRetryDelay = 1min;

struct RegistryContent {
  std::vector<std::array<std::string, 3>> proxies;  // Address, name, zone.
  // Release 0.3.0 stored only the field above.
  std::vector<std::string> instance_ids;  // Of `proxies`.
  std::vector<std::string> exited_proxies;
  CIDREL_FIELDS(proxies, instance_ids, exited_proxies)
};

}  // namespace

ProxyRegistry::ProxyRegistry(const std::string& directory, const AgreementGate& gate,
                             TaskRunnerFactory& runner_factory, MonotonicTime now)
    : path_(join_path(directory, kRegistryFileName)),
      gate_(gate),
      start_time_(now),
      runner_(runner_factory.create_runner("proxy-registry", TaskPriority::kBackground)) {
  if (const auto encoded =
          read_metadata_file(*create_posix_file_system(), path_, kRegistryFormat)) {
    RegistryContent content;
    ByteReader(*encoded).read(content);
    content.instance_ids.resize(content.proxies.size());
    for (size_t index = 0; index < content.proxies.size(); ++index) {
      const auto& [address, name, zone] = content.proxies[index];
      loaded_entries_.push_back({address, name, zone, content.instance_ids[index]});
    }
    loaded_exits_ = std::move(content.exited_proxies);
  }
  saved_content_ = encode_content(now);
}

std::vector<ProxyRegistry::Entry> ProxyRegistry::list_proxies(MonotonicTime now) const {
  std::vector<Entry> entries;
  if (now - start_time_ <= AgreementGate::kProxyRetention) entries = loaded_entries_;
  for (const AgreementGate::KnownProxy& proxy : gate_.list_proxies(now)) {
    std::erase_if(entries, [&](const Entry& entry) { return entry[0] == proxy.address; });
    entries.push_back({proxy.address, proxy.name, proxy.zone, proxy.instance_id});
  }
  const std::vector<std::string> exits = list_exited_proxies();
  std::erase_if(entries,
                [&](const Entry& entry) { return std::ranges::count(exits, entry[3]) > 0; });
  std::ranges::sort(entries);
  return entries;
}

std::vector<std::string> ProxyRegistry::list_exited_proxies() const {
  std::vector<std::string> exits = loaded_exits_;
  std::ranges::copy(gate_.get_exited_proxies(), std::back_inserter(exits));
  if (exits.size() > AgreementGate::kMaxExitCount)
    exits.erase(exits.begin(), exits.end() - AgreementGate::kMaxExitCount);
  return exits;
}

Bytes ProxyRegistry::encode_content(MonotonicTime now) const {
  RegistryContent content{.exited_proxies = list_exited_proxies()};
  for (const auto& [address, name, zone, instance_id] : list_proxies(now)) {
    content.proxies.push_back({address, name, zone});
    content.instance_ids.push_back(instance_id);
  }
  return encode_values(content);
}

void ProxyRegistry::save_changes(MonotonicTime now) {
  if (now < next_save_time_) return;
  next_save_time_ = now + kSaveInterval;
  const Bytes encoded = encode_content(now);
  if (encoded == saved_content_) return;
  next_save_time_ = kNever;
  submit_with_result(
      *runner_,
      [this, encoded] {
        return write_metadata_file(*create_posix_file_system(), path_, kRegistryFormat, encoded);
      },
      [this, now, encoded](const Status& status) {
        next_save_time_ = now + (status ? kSaveInterval : kRetryDelay);
        if (status) {
          saved_content_ = encoded;
        } else {
          log_event(LogLevel::kWarning, "proxies_not_recorded", "{}", status.get_error().message);
        }
      });
}

}  // namespace cidrel
