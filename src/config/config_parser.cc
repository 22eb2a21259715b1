// Parses and validates cluster.toml.

#include <algorithm>
#include <cctype>
#include <filesystem>

#include "config/address.h"
#include "config/config.h"
#include "config/option_list.h"
#include "config/table_reader.h"
#include "os/text_file.h"
#include "state/program_identity.h"

namespace cidrel {
namespace {

constexpr size_t kMaxIdentifierBytes = 64;

// The values that must differ between nodes.
struct NodeRegistry {
  std::set<std::string> names;
  std::set<std::string> zones;
  std::set<std::string> addresses;
};

// `line_number` starts at 1.
std::string_view get_source_line(std::string_view text, size_t line_number) {
  for (; line_number > 1 && !text.empty(); --line_number)
    text.remove_prefix(std::min(text.find('\n'), text.size() - 1) + 1);
  return text.substr(0, text.find('\n'));
}

Result<toml::table> parse_toml(std::string_view text, const std::string& path) {
  try {
    return toml::parse(text, path);
  } catch (const toml::parse_error& error) {
    // The description quotes the text at which the parser has stopped.
    if (get_source_line(text, error.source().begin.line).find("password") != std::string::npos) {
      return make_source_error(error.source(),
                               "invalid TOML in a line that may hold a password; expected "
                               "password_hash = \"OUTPUT OF cidrel hash-password\", once per user");
    }
    return make_source_error(error.source(), error.description());
  }
}

void check_present(TableReader& reader, std::string_view key, const std::string& value) {
  if (value.empty()) reader.reject_key(key, "required, but missing or empty");
}

// Identifiers appear in file names, metric labels and comma-separated arguments.
void check_identifier(TableReader& reader, std::string_view key, const std::string& value) {
  check_present(reader, key, value);
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
  };
  if (value.size() > kMaxIdentifierBytes || !std::ranges::all_of(value, is_allowed) ||
      value.starts_with('.') || value.starts_with('-')) {
    reader.reject_key(key, fmt::format("expected at most {} ASCII letters, digits, '_', and after "
                                       "the first character '-' or '.', got {}",
                                       kMaxIdentifierBytes, quote_string(value)));
  }
}

void check_address(TableReader& reader, std::string_view key, const std::string& value) {
  check_present(reader, key, value);
  if (const auto address = parse_host_port(value); !address) {
    reader.reject_key(key, address.get_error().message);
  }
}

void check_unique(TableReader& reader, std::string_view key, const std::string& value,
                  std::set<std::string>& earlier_values) {
  if (!earlier_values.insert(value).second) {
    reader.reject_key(key, fmt::format("{} is used twice", quote_string(value)));
  }
}

// `cidrel fault` takes a node, a zone or "all" in the same argument.
void check_unambiguous(TableReader& reader, std::string_view key, const std::string& value,
                       const std::set<std::string>& other_kind) {
  if (value == "all") reader.reject_key(key, "\"all\" is reserved");
  if (other_kind.contains(value)) {
    reader.reject_key(key, fmt::format("{} names both a node and a zone", quote_string(value)));
  }
}

Result<NodeConfig> read_node(const toml::table& table, const Config& config, NodeKind kind,
                             NodeRegistry& registry) {
  TableReader reader(table, config.get_directory());
  NodeConfig node;
  node.visit_options(reader, kind);
  check_identifier(reader, "name", node.name);
  check_unique(reader, "name", node.name, registry.names);
  check_unambiguous(reader, "name", node.name, registry.zones);
  check_identifier(reader, "zone", node.zone);
  check_unambiguous(reader, "zone", node.zone, registry.names);
  registry.zones.insert(node.zone);
  check_address(reader, "address", node.address);
  check_unique(reader, "address", node.address, registry.addresses);
  if (node.address.starts_with("0.0.0.0:") || node.address.starts_with("[::]:")) {
    reader.reject_key(
        "address", fmt::format("other nodes cannot reach the wildcard address {}", node.address));
  }
  if (!node.metrics_address.empty()) check_address(reader, "metrics_address", node.metrics_address);
  if (kind == NodeKind::kReplica) {
    check_present(reader, "data_dir", node.data_directory);
  } else {
    check_address(reader, "client_address", node.client_address);
  }
  CIDREL_RETURN_IF_ERROR(reader.finish());
  return node;
}

Result<UserConfig> read_user(const toml::table& table, std::set<std::string>& names) {
  TableReader reader(table, "");
  UserConfig user;
  user.visit_options(reader);
  check_present(reader, "name", user.name);
  check_unique(reader, "name", user.name, names);
  check_present(reader, "password_hash", user.password_hash);
  CIDREL_RETURN_IF_ERROR(reader.finish());
  return user;
}

}  // namespace

Result<Config> load_config(const std::string& path) {
  CIDREL_ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  return parse_config(text, path);
}

Result<Config> parse_config(std::string_view text, const std::string& path) {
  CIDREL_ASSIGN_OR_RETURN(const toml::table root, parse_toml(text, path));
  Config config;
  config.path = std::filesystem::absolute(path);
  TableReader reader(root, config.get_directory());
  config.visit_options(reader);
  const auto replica_tables = reader.list_tables("replicas");
  const auto proxy_tables = reader.list_tables("proxies");
  const auto user_tables = reader.list_tables("users");
  check_identifier(reader, "cluster_id", config.cluster_id);
  check_present(reader, "secrets.key_ring_file", config.key_ring_file);
  check_present(reader, "secrets.request_id_key_file", config.request_id_key_file);
  if (replica_tables.empty()) reader.reject_key("replicas", "expected at least one table");
  if (config.protocol.injected_late_percent > 0 && !config.enable_faults) {
    reader.reject_key("protocol.injected_late_percent", "needs enable_faults = true");
  }
  if (const auto programs = parse_programs(config.storage.compatible_programs); !programs) {
    reader.reject_key(kCompatibleProgramsKey, programs.get_error().message);
  }
  // Logs and errors name the archive by its URL.
  if (config.history.archive.s3_url.find_first_of("@?") != std::string::npos) {
    reader.reject_key("log.archive_s3_url",
                      "must have no credentials and no query; use log.archive_s3_credentials_file");
  }
  CIDREL_RETURN_IF_ERROR(reader.finish());

  NodeRegistry registry;
  for (const toml::table* table : replica_tables) {
    CIDREL_ASSIGN_OR_RETURN(config.replicas.emplace_back(),
                            read_node(*table, config, NodeKind::kReplica, registry));
  }
  for (const toml::table* table : proxy_tables) {
    CIDREL_ASSIGN_OR_RETURN(config.proxies.emplace_back(),
                            read_node(*table, config, NodeKind::kProxy, registry));
  }
  std::set<std::string> user_names;
  for (const toml::table* table : user_tables) {
    CIDREL_ASSIGN_OR_RETURN(config.users.emplace_back(), read_user(*table, user_names));
  }
  return config;
}

Status add_unlisted_proxy(Config& config, const NodeConfig& proxy) {
  if (config.find_node(proxy.name)) {
    return make_error("{} already lists {}; choose another name, or give no zone and no addresses",
                      config.path, proxy.name);
  }
  NodeRegistry registry;
  for (const NodeConfig& node : config.list_nodes()) {
    registry.names.insert(node.name);
    registry.zones.insert(node.zone);
    registry.addresses.insert(node.address);
  }
  const toml::table table{{"name", proxy.name},
                          {"zone", proxy.zone},
                          {"address", proxy.address},
                          {"client_address", proxy.client_address},
                          {"metrics_address", proxy.metrics_address}};
  const Result<NodeConfig> node = read_node(table, config, NodeKind::kProxy, registry);
  if (!node) return make_error("proxy {}: {}", quote_string(proxy.name), node.get_error().message);
  config.proxies.push_back(*node);
  return {};
}

Status apply_setting(Config& config, std::string_view assignment) {
  const std::string quoted = redact_url_credentials(std::string(assignment));
  const size_t separator = assignment.find('=');
  if (separator == std::string_view::npos) {
    return make_error("expected KEY=VALUE, got '{}'", quoted);
  }
  const std::string_view key = assignment.substr(0, separator);
  std::string value(assignment.substr(separator + 1));
  OptionList options;
  config.visit_options(options);
  const auto entry = std::ranges::find(options.get_entries(), key, &OptionEntry::key);
  const bool is_numeric = entry != options.get_entries().end() && !entry->is_string;
  if (!is_numeric && !value.starts_with('"')) value = quote_string(value);

  // A value that is not TOML is read as a string, so that the error says what the key expects.
  auto table = parse_toml(fmt::format("{} = {}", key, value), "");
  if (!table) table = parse_toml(fmt::format("{} = {}", key, quote_string(value)), "");
  if (!table) return make_error("cannot set '{}': {}", quoted, table.get_error().message);
  TableReader reader(*table, config.get_directory());
  config.visit_options(reader);
  if (const Status status = reader.finish(); !status) {
    return make_error("cannot set '{}': {}", quoted, status.get_error().message);
  }
  return {};
}

}  // namespace cidrel
