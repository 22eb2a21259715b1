#include "state/argument_layout.h"

#include "base/logging.h"

namespace cidrel {
namespace {

// Trailing options are left out, since adding one changes no existing encoding.
void add_argument_layouts(const std::vector<CommandSpec>& commands, const std::string& prefix,
                          std::vector<ArgumentLayout>& layouts) {
  for (const CommandSpec& command : commands) {
    std::vector<std::string> words;
    if (command.has_request_id()) words.emplace_back("request_id");
    for (const ArgumentSpec& argument : command.arguments) {
      if (argument.is_trailing()) continue;
      const std::string type = argument.type == ArgumentType::kBytes     ? "bytes"
                               : argument.type == ArgumentType::kInteger ? "integer"
                               : argument.type == ArgumentType::kList    ? "list"
                                                                         : "operations";
      words.push_back(argument.is_optional() ? "[" + type + "]" : type);
    }
    const std::string name = prefix + std::to_string(command.opcode);
    layouts.push_back({name, fmt::format("({})", fmt::join(words, " "))});
    add_argument_layouts(command.operations, name + "_operation_", layouts);
  }
}

}  // namespace

std::vector<ArgumentLayout> list_argument_layouts(const StateMachine& state_machine) {
  std::vector<ArgumentLayout> layouts;
  add_argument_layouts(state_machine.list_commands(), "opcode_", layouts);
  return layouts;
}

}  // namespace cidrel
