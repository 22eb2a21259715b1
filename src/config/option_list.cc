#include "config/option_list.h"

#include <algorithm>
#include <bit>

#include "base/assert.h"

namespace cidrel {
namespace {

std::string format_maximum(uint64_t maximum) {
  const bool is_large_power = std::has_single_bit(maximum) && maximum >= uint64_t{1} << 20;
  return is_large_power ? fmt::format("2^{}", std::countr_zero(maximum)) : fmt::to_string(maximum);
}

}  // namespace

Duration get_duration_unit(std::string_view key) {
  if (key.ends_with("_us")) return 1us;
  CIDREL_ASSERT(key.ends_with("_ms"), "duration option {} has no unit suffix", key);
  return 1ms;
}

bool is_path_key(std::string_view key) { return key.ends_with("_file") || key.ends_with("_dir"); }

std::string quote_string(std::string_view text) {
  std::string literal = "\"";
  for (const char character : text) {
    const auto code = static_cast<uint8_t>(character);
    if (character == '"' || character == '\\') literal += '\\';
    literal +=
        code < 0x20 || code == 0x7f ? fmt::format("\\u{:04x}", code) : std::string(1, character);
  }
  return literal + '"';
}

void OptionList::visit_integer(const OptionName& name, uint64_t& value, uint64_t minimum,
                               uint64_t maximum) {
  add_entry(name, fmt::to_string(value),
            maximum >= INT64_MAX ? fmt::format("{} or more", minimum)
                                 : fmt::format("{} to {}", minimum, format_maximum(maximum)));
}

void OptionList::visit_duration(const OptionName& name, Duration& value, Duration minimum,
                                Duration maximum) {
  const Duration unit = get_duration_unit(name.key);
  uint64_t count = value / unit;
  visit_integer(name, count, minimum / unit, maximum / unit);
}

void OptionList::visit_boolean(const OptionName& name, bool& value) {
  add_entry(name, fmt::to_string(value), "`true`, `false`");
}

void OptionList::visit_string(const OptionName& name, std::string& value) {
  std::string_view text = value;
  const bool is_path = is_path_key(name.key);
  if (is_path && !base_directory_.empty() && text.starts_with(base_directory_ + '/')) {
    text.remove_prefix(base_directory_.size() + 1);
  }
  add_entry(name, quote_string(text), is_path ? "path" : "string");
}

void OptionList::visit_choice(const OptionName& name, size_t& index,
                              const std::vector<std::string_view>& choices) {
  add_entry(name, quote_string(choices.at(index)), fmt::format("`{}`", fmt::join(choices, "`, `")));
}

void OptionList::add_entry(const OptionName& name, std::string literal, std::string range) {
  const bool is_string = literal.starts_with('"');
  entries_.push_back({std::string(name.key), std::string(name.description), std::move(literal),
                      std::move(range), is_string});
}

}  // namespace cidrel
