#pragma once

#include <toml++/toml.h>

#include <optional>
#include <set>
#include <string>

#include "base/option_visitor.h"
#include "base/result.h"

namespace cidrel {

// Returns a setting's `value` for an error or a log, without the user information of any URL in it.
std::string redact_url_credentials(std::string value);

// Assigns the options that it visits from a TOML table. It keeps the first error, which begins
// with the source path and line of the offending value. Internal to this directory.
class TableReader final : public OptionVisitor {
 public:
  // Relative paths resolve against `base_directory`. `table` must outlive the reader.
  TableReader(const toml::table& table, std::string base_directory)
      : table_(table), base_directory_(std::move(base_directory)) {}

  void visit_integer(const OptionName& name, uint64_t& value, uint64_t minimum,
                     uint64_t maximum) override;
  void visit_duration(const OptionName& name, Duration& value, Duration minimum,
                      Duration maximum) override;
  void visit_boolean(const OptionName& name, bool& value) override;
  void visit_string(const OptionName& name, std::string& value) override;
  void visit_choice(const OptionName& name, size_t& index,
                    const std::vector<std::string_view>& choices) override;

  // Returns the tables of the array `[[key]]`, which may be absent.
  std::vector<const toml::table*> list_tables(std::string_view key);
  // Records an error at the line of `key`, or at the table's first line if `key` is absent.
  void reject_key(std::string_view key, std::string_view problem);
  // Returns an error for a key that was not visited, or else the first recorded error: a
  // misspelled key explains why a required one is missing.
  Status finish() const;

 private:
  const toml::node* find_value(std::string_view key);
  void reject_value(std::string_view key, std::string_view expectation);
  Status check_keys(const toml::table& table, const std::string& prefix) const;

  const toml::table& table_;
  std::string base_directory_;
  std::set<std::string> known_keys_;
  Status status_;
};

// Returns "<path>:<line>: <problem>", or `problem` alone for a source without a path.
Error make_source_error(const toml::source_region& source, std::string_view problem);

}  // namespace cidrel
