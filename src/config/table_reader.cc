#include "config/table_reader.h"

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "config/option_list.h"
#include "config/removed_keys.h"

namespace cidrel {

Error make_source_error(const toml::source_region& source, std::string_view problem) {
  if (!source.path) return Error{std::string(problem)};
  return make_error("{}:{}: {}", *source.path, std::max(source.begin.line, 1U), problem);
}

void TableReader::visit_integer(const OptionName& name, uint64_t& value, uint64_t minimum,
                                uint64_t maximum) {
  const toml::node* node = find_value(name.key);
  if (node == nullptr) return;
  const int64_t number = node->value_exact<int64_t>().value_or(-1);
  if (number < 0 || std::cmp_less(number, minimum) || std::cmp_greater(number, maximum)) {
    reject_value(name.key, fmt::format("an integer from {} to {}", minimum,
                                       std::min<uint64_t>(maximum, INT64_MAX)));
    return;
  }
  value = number;
}

void TableReader::visit_duration(const OptionName& name, Duration& value, Duration minimum,
                                 Duration maximum) {
  const Duration unit = get_duration_unit(name.key);
  uint64_t count = value / unit;
  visit_integer(name, count, minimum / unit, maximum / unit);
  if (table_.at_path(name.key)) value = static_cast<int64_t>(count) * unit;
}

void TableReader::visit_boolean(const OptionName& name, bool& value) {
  const toml::node* node = find_value(name.key);
  if (node == nullptr) return;
  if (!node->is_boolean()) reject_value(name.key, "true or false");
  value = node->value_exact<bool>().value_or(value);
}

void TableReader::visit_string(const OptionName& name, std::string& value) {
  if (const toml::node* node = find_value(name.key)) {
    if (!node->is_string()) reject_value(name.key, "a string in quotes");
    value = node->value_exact<std::string>().value_or(value);
    if (value.find('\0') != std::string::npos) reject_key(name.key, "contains a NUL character");
  }
  // As a relative path, it would be another directory on each host, and trims would lose entries.
  if (name.key == "log.archive_dir" && (value.find("://") != std::string::npos ||
                                        value.starts_with('~') || value.starts_with('$'))) {
    reject_key(
        name.key,
        "must be the path of a directory that all replicas share, and neither a URL nor `~` nor "
        "a variable is expanded; for S3, set log.archive_s3_url");
  }
  if (is_path_key(name.key) && !value.empty()) {
    value = (std::filesystem::path(base_directory_) / value).string();
  }
}

void TableReader::visit_choice(const OptionName& name, size_t& index,
                               const std::vector<std::string_view>& choices) {
  const toml::node* node = find_value(name.key);
  if (node == nullptr) return;
  const auto choice = std::ranges::find(choices, node->value_or(std::string_view()));
  if (choice == choices.end()) {
    reject_value(name.key, fmt::format("one of \"{}\"", fmt::join(choices, "\", \"")));
    return;
  }
  index = choice - choices.begin();
}

std::vector<const toml::table*> TableReader::list_tables(std::string_view key) {
  std::vector<const toml::table*> tables;
  const toml::node* node = find_value(key);
  if (node == nullptr) return tables;
  const toml::array* array = node->as_array();
  if (array == nullptr || !(array->empty() || array->is_array_of_tables())) {
    reject_key(key, fmt::format("expected tables that each begin with [[{}]]", key));
    return tables;
  }
  for (const toml::node& element : *array) tables.push_back(element.as_table());
  return tables;
}

void TableReader::reject_key(std::string_view key, std::string_view problem) {
  if (!status_) return;
  const toml::node* node = table_.at_path(key).node();
  status_ = make_source_error(node != nullptr ? node->source() : table_.source(),
                              fmt::format("{}: {}", key, problem));
}

std::string redact_url_credentials(std::string value) {
  const size_t start = value.find("://");
  const size_t end = value.rfind('@');
  if (end != std::string::npos && start < end) value.replace(start, end - start, "://REDACTED");
  return value;
}

Status TableReader::finish() const {
  CIDREL_RETURN_IF_ERROR(check_keys(table_, ""));
  return status_;
}

const toml::node* TableReader::find_value(std::string_view key) {
  known_keys_.emplace(key);
  return table_.at_path(key).node();
}

void TableReader::reject_value(std::string_view key, std::string_view expectation) {
  std::ostringstream actual;
  // A value of the wrong type may be the password itself.
  if (key == "password_hash") {
    actual << "a value of the type " << table_.at_path(key).type();
  } else {
    actual << table_.at_path(key);
  }
  reject_key(key,
             fmt::format("expected {}, got {}", expectation, redact_url_credentials(actual.str())));
}

Status TableReader::check_keys(const toml::table& table, const std::string& prefix) const {
  for (const auto& [name, node] : table) {
    // A quoted name with a dot is one key, which at_path() would never find.
    const bool has_dot = name.str().find('.') != std::string_view::npos;
    const std::string key = prefix + (has_dot ? quote_string(name.str()) : std::string(name.str()));
    if (known_keys_.contains(key)) continue;
    if (const auto* removed = std::ranges::find(kRemovedKeys, key, &RemovedKey::key);
        removed != std::end(kRemovedKeys)) {
      return make_source_error(
          name.source(), fmt::format("{} was removed in release {}; delete it from the file: {}",
                                     key, removed->release, removed->reason));
    }
    const auto first_member = known_keys_.lower_bound(key + '.');
    if (node.is_table() && first_member != known_keys_.end() &&
        first_member->starts_with(key + '.')) {
      CIDREL_RETURN_IF_ERROR(check_keys(*node.as_table(), key + '.'));
      continue;
    }
    std::set<std::string> siblings;
    for (const std::string& known : known_keys_) {
      if (!known.starts_with(prefix)) continue;
      siblings.insert(known.substr(prefix.size(), known.find('.', prefix.size()) - prefix.size()));
    }
    return make_source_error(name.source(), fmt::format("unknown key {}; the keys here are: {}",
                                                        key, fmt::join(siblings, ", ")));
  }
  return {};
}

}  // namespace cidrel
