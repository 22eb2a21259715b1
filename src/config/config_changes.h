#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/config.h"

namespace cidrel {

// Values by key, as a reload reports them. No value is a secret or a password's hash.
using SettingValues = std::map<std::string, std::string>;

// What a node of `kind` applies at a reload and should share with the operator's file: the
// replicas' addresses and, for a proxy, the users.
SettingValues list_reloadable_settings(const Config& config, NodeKind kind);
// What the node `name` reads only at its start.
SettingValues list_startup_settings(Config config, std::string_view name);

// Returns "<key> is <actual value>, not <expected value>" for each key that differs.
std::vector<std::string> list_setting_differences(const SettingValues& actual,
                                                  const SettingValues& expected);

}  // namespace cidrel
