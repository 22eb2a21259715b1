#include "replica/bootstrap_record.h"

#include <algorithm>

#include "base/logging.h"
#include "base/member_slot.h"
#include "disk/block_file.h"
#include "protocol/types/quorum.h"
#include "state/argument_layout.h"
#include "storage/checkpoint/state_file.h"

namespace cidrel {
namespace {

constexpr BlockFormat kBootstrapRecordFormat{"settings", 1};
constexpr BlockFormat kStateMachineFormat{"machine", 1};

// Returns nothing if the file is missing or damaged.
Result<std::optional<Bytes>> read_if_intact(FileSystem& file_system, const std::string& path,
                                            const BlockFormat& format) {
  Result<Bytes> content = read_metadata_file(file_system, path, format);
  if (content) return *std::move(content);
  if (indicates_damage(content.get_error())) return std::nullopt;
  return content.get_error();
}

}  // namespace

Result<BootstrapRecord> BootstrapRecord::open(FileSystem& file_system, const std::string& directory,
                                              ClusterSettings settings,
                                              const StateMachine& state_machine,
                                              uint32_t replica_count) {
  BootstrapRecord record;
  record.file_system_ = &file_system;
  record.path_ = join_path(directory, kBootstrapRecordFileName);
  record.replica_count_ = replica_count;
  CIDREL_ASSIGN_OR_RETURN(const std::optional<Bytes> encoded,
                          read_if_intact(file_system, record.path_, kBootstrapRecordFormat));
  CIDREL_ASSIGN_OR_RETURN(const std::optional<Bytes> state_machine_name,
                          read_if_intact(file_system, join_path(directory, kStateMachineFileName),
                                         kStateMachineFormat));
  auto stored = decode_value<ClusterSettings>(encoded.value_or("")).value_or(ClusterSettings());
  record.stored_settings_ = stored;
  if (stored.empty() && state_machine_name) stored = {{"state_machine", *state_machine_name}};
  for (const ClusterSetting& setting : stored) {
    const std::string mismatch =
        describe_mismatch("this process", settings, "the directory", {setting});
    if (mismatch.empty()) continue;
    return make_error("{} belongs to {}: {}", directory,
                      setting.name == "state_machine" ? "the state machine of another program"
                                                      : "a cluster founded with other settings",
                      mismatch);
  }
  const std::vector<ArgumentLayout> layouts = list_argument_layouts(state_machine);
  uint32_t enabled_version = 1;
  for (const ClusterSetting& setting : settings)
    enabled_version = std::max(enabled_version, setting.min_execution_version);
  // No entry has an option that was never enabled, so this program's declaration replaces it.
  const size_t abandoned_count =
      std::erase_if(record.stored_settings_, [&](const ClusterSetting& setting) {
        const ArgumentLayout layout{setting.name, setting.value};
        return get_layout_version(layout) > enabled_version &&
               std::ranges::none_of(layouts, [&](const ArgumentLayout& own) {
                 return own.name == layout.name && own.types == layout.types;
               });
      });
  for (const ClusterSetting& setting : record.stored_settings_) {
    const auto types =
        find_layout_conflict({setting.name, setting.value}, layouts, enabled_version);
    if (!types) continue;
    return make_error(
        "{} was written with other arguments of a command: {}; restore them, and give "
        "the changed command a new opcode and name",
        directory,
        describe_mismatch("this program", {{setting.name, *types}}, "the directory", {setting}));
  }
  std::erase_if(settings, std::not_fn(&ClusterSetting::is_permanent));
  for (const ArgumentLayout& layout : layouts) settings.push_back({layout.name, layout.types});
  std::erase_if(settings, [&](const ClusterSetting& setting) {
    return std::ranges::count(record.stored_settings_, setting.name, &ClusterSetting::name) > 0;
  });
  record.is_write_pending_ = !settings.empty() || abandoned_count > 0;
  record.new_settings_ = std::move(settings);
  return record;
}

void BootstrapRecord::omit_request_id_key() {
  std::erase_if(new_settings_, [](const ClusterSetting& setting) {
    return setting.name == "request_id_key_fingerprint";
  });
}

void BootstrapRecord::write_if_agreed(PeerId node) {
  if (is_member(node)) agreeing_replicas_ |= get_mask(node.value);
  if (2 * count_replicas(agreeing_replicas_) <= replica_count_) return;
  is_write_pending_ = false;
  ClusterSettings settings = stored_settings_;
  settings.insert(settings.end(), new_settings_.begin(), new_settings_.end());
  // A replica with a full disk must still serve. Its next start tries again.
  const Status status =
      write_metadata_file(*file_system_, path_, kBootstrapRecordFormat, encode_values(settings));
  if (!status) {
    log_event(LogLevel::kWarning, "settings_not_recorded", "{}", status.get_error().message);
  }
}

}  // namespace cidrel
