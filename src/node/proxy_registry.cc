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

}  // namespace

ProxyRegistry::ProxyRegistry(const std::string& directory, const AgreementGate& gate,
                             TaskRunnerFactory& runner_factory, MonotonicTime now)
    : path_(join_path(directory, kRegistryFileName)),
      gate_(gate),
      start_time_(now),
      runner_(runner_factory.create_runner("proxy-registry", TaskPriority::kBackground)) {
  if (const auto encoded =
          read_metadata_file(*create_posix_file_system(), path_, kRegistryFormat)) {
    loaded_entries_ = decode_value<std::vector<Entry>>(*encoded).value_or(std::vector<Entry>());
    saved_entries_ = loaded_entries_;
  }
}

std::vector<ProxyRegistry::Entry> ProxyRegistry::list_proxies(MonotonicTime now) const {
  std::vector<Entry> entries;
  if (now - start_time_ <= AgreementGate::kProxyRetention) entries = loaded_entries_;
  for (const AgreementGate::KnownProxy& proxy : gate_.list_proxies(now)) {
    std::erase_if(entries, [&](const Entry& entry) { return entry[0] == proxy.address; });
    entries.push_back({proxy.address, proxy.name, proxy.zone});
  }
  std::ranges::sort(entries);
  return entries;
}

void ProxyRegistry::save_changes(MonotonicTime now) {
  if (now < next_save_time_) return;
  next_save_time_ = now + kSaveInterval;
  const std::vector<Entry> entries = list_proxies(now);
  if (entries == saved_entries_) return;
  next_save_time_ = kNever;
  submit_with_result(
      *runner_,
      [this, encoded = encode_values(entries)] {
        return write_metadata_file(*create_posix_file_system(), path_, kRegistryFormat, encoded);
      },
      [this, now, entries](const Status& status) {
        next_save_time_ = now + (status ? kSaveInterval : kRetryDelay);
        if (status) {
          saved_entries_ = entries;
        } else {
          log_event(LogLevel::kWarning, "proxies_not_recorded", "{}", status.get_error().message);
        }
      });
}

}  // namespace cidrel
