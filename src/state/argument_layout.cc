#include "state/argument_layout.h"

#include <algorithm>
#include <charconv>

#include "base/logging.h"

namespace cidrel {
namespace {

// The names and the texts are part of the disk format.
constexpr std::string_view kTrailingInfix = "_argument_";
constexpr std::string_view kVersionInfix = " since execution version ";

std::string get_type_name(ArgumentType type) {
  return type == ArgumentType::kBytes     ? "bytes"
         : type == ArgumentType::kInteger ? "integer"
         : type == ArgumentType::kList    ? "list"
         : type == ArgumentType::kFlag    ? "flag"
                                          : "operations";
}

// Each trailing option has a layout of its own, since adding one changes no existing encoding. So
// has each keyword, which reveals a swap of two options of one type.
void add_argument_layouts(const std::vector<CommandSpec>& commands, const std::string& prefix,
                          std::vector<ArgumentLayout>& layouts) {
  for (const CommandSpec& command : commands) {
    const std::string name = prefix + std::to_string(command.opcode);
    const size_t command_index = layouts.size();
    layouts.push_back({name, {}});
    std::vector<std::string> words;
    if (command.has_request_id()) words.emplace_back("request_id");
    for (size_t index = 0; index < command.arguments.size(); ++index) {
      const ArgumentSpec& argument = command.arguments[index];
      const std::string type = get_type_name(argument.type);
      if (argument.is_optional() &&
          std::ranges::count(command.arguments, argument.keyword, &ArgumentSpec::keyword) == 1) {
        layouts.push_back({fmt::format("{}_keyword_{}", name, argument.keyword),
                           argument.is_trailing()
                               ? fmt::format("as argument {}{}{}", index, kVersionInfix,
                                             argument.min_execution_version)
                               : fmt::format("as field {}", words.size())});
      }
      if (argument.is_trailing()) {
        layouts.push_back(
            {fmt::format("{}{}{}", name, kTrailingInfix, index),
             fmt::format("{}{}{}", type, kVersionInfix, argument.min_execution_version)});
      } else {
        words.push_back(argument.is_optional() ? "[" + type + "]" : type);
      }
    }
    layouts[command_index].types = fmt::format("({})", fmt::join(words, " "));
    // A required argument with a later version is trailing, and so not among `words`.
    layouts.push_back(
        {name + "_required_count",
         std::to_string(std::ranges::count(command.arguments, false, &ArgumentSpec::is_optional))});
    add_argument_layouts(command.operations, name + "_operation_", layouts);
  }
}

std::string_view remove_version(std::string_view types) {
  return types.substr(0, types.find(kVersionInfix));
}

}  // namespace

std::vector<ArgumentLayout> list_argument_layouts(const StateMachine& state_machine) {
  std::vector<ArgumentLayout> layouts;
  add_argument_layouts(state_machine.list_commands(), "opcode_", layouts);
  return layouts;
}

uint32_t get_layout_version(const ArgumentLayout& layout) {
  const std::string_view types = layout.types;
  const size_t infix_index = types.find(kVersionInfix);
  uint32_t version = 1;
  if (infix_index != std::string_view::npos)
    std::from_chars(types.data() + infix_index + kVersionInfix.size(), types.end(), version);
  return version;
}

std::optional<std::string> find_layout_conflict(const ArgumentLayout& stored,
                                                std::span<const ArgumentLayout> layouts,
                                                uint32_t enabled_version) {
  const auto find_layout = [&](std::string_view name) {
    const auto layout = std::ranges::find(layouts, name, &ArgumentLayout::name);
    return layout == layouts.end() ? nullptr : &*layout;
  };
  if (const ArgumentLayout* layout = find_layout(stored.name)) {
    // Another option has taken the index of one that commands may have used.
    const bool is_replaced = get_layout_version(stored) <= enabled_version &&
                             get_layout_version(*layout) > enabled_version;
    if (remove_version(layout->types) == remove_version(stored.types) && !is_replaced)
      return std::nullopt;
    return layout->types;
  }
  const size_t infix_index = stored.name.rfind(kTrailingInfix);
  const bool is_removed_option =
      infix_index != std::string::npos &&
      find_layout(std::string_view(stored.name).substr(0, infix_index)) != nullptr &&
      get_layout_version(stored) <= enabled_version;
  return is_removed_option ? std::optional<std::string>("none") : std::nullopt;
}

}  // namespace cidrel
