#include "config/config_changes.h"

#include <algorithm>

#include "base/hash.h"
#include "config/option_list.h"
#include "config/table_reader.h"

namespace cidrel {

SettingValues list_reloadable_settings(const Config& config, NodeKind kind) {
  SettingValues values;
  for (const NodeConfig& replica : config.replicas) {
    values[replica.name + ".address"] = quote_string(replica.address);
  }
  if (kind == NodeKind::kReplica) return values;
  // The paths may differ between hosts.
  if (!config.proxy.tls_certificate_file.empty()) values["proxy.tls_certificate_file"] = "set";
  if (!config.proxy.tls_client_ca_file.empty()) values["proxy.tls_client_ca_file"] = "set";
  for (const UserConfig& user : config.users) {
    values["user " + quote_string(user.name)] =
        fmt::format("role {} with password hash checksum {:08x}",
                    quote_string(kRoleNames[static_cast<size_t>(user.role)]),
                    static_cast<uint32_t>(compute_checksum(user.password_hash)));
  }
  return values;
}

SettingValues list_startup_settings(Config config, std::string_view name) {
  SettingValues values;
  OptionList options(config.get_directory());
  config.visit_options(options);
  for (const OptionEntry& entry : options.get_entries()) {
    if (!entry.key.ends_with("key_ring_file") && !entry.key.starts_with("proxy.tls_") &&
        !entry.key.starts_with("proxy.allow_")) {
      values[entry.key] = entry.literal;
    }
  }
  if (Result<NodeConfig> node = config.find_node(name)) {
    OptionList node_options(config.get_directory());
    node->visit_options(node_options, node->is_replica() ? NodeKind::kReplica : NodeKind::kProxy);
    for (const OptionEntry& entry : node_options.get_entries()) {
      values[fmt::format("{}.{}", name, entry.key)] = entry.literal;
    }
  }
  for (const NodeConfig& replica : config.replicas) {
    values[replica.name + ".zone"] = quote_string(replica.zone);
  }
  return values;
}

std::vector<std::string> list_setting_differences(const SettingValues& actual,
                                                  const SettingValues& expected) {
  const auto get_value = [](const SettingValues& values, const std::string& key) {
    return values.contains(key) ? values.at(key) : "absent";
  };
  SettingValues all_values = actual;
  all_values.insert(expected.begin(), expected.end());
  std::vector<std::string> differences;
  for (const auto& [key, value] : all_values) {
    if (get_value(actual, key) == get_value(expected, key)) continue;
    // The log names the members, so files may list different ones.
    const bool is_of_replica = key.ends_with(".address") || key.ends_with(".zone");
    if (is_of_replica && actual.contains(key) != expected.contains(key)) continue;
    differences.push_back(fmt::format("{} is {}, not {}", key,
                                      redact_url_credentials(get_value(actual, key)),
                                      redact_url_credentials(get_value(expected, key))));
  }
  return differences;
}

}  // namespace cidrel
