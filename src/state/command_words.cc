#include "state/command_words.h"

#include <charconv>

namespace cidrel {

CommandWords::CommandWords(const ParsedCommand& command) {
  if (!command.spec->operations.empty()) {
    digits_.reserve(kMaxArguments * (1 + command.get_operations().integer));
  }
  add_words(command);
}

void CommandWords::add_words(const ParsedCommand& command) {
  words_.push_back(command.spec->name);
  if (command.spec->has_request_id()) words_.push_back(command.request_id);
  for (size_t index = 0; index < command.spec->arguments.size(); ++index) {
    const ArgumentSpec& spec = command.spec->arguments[index];
    const Argument& argument = command.arguments[index];
    if (!argument.is_present) continue;
    if (spec.is_optional()) words_.push_back(spec.keyword);
    if (spec.type == ArgumentType::kBytes) {
      words_.push_back(argument.bytes);
    } else if (spec.type == ArgumentType::kInteger) {
      auto& digits = digits_.emplace_back();
      words_.emplace_back(digits.begin(),
                          std::to_chars(digits.begin(), digits.end(), argument.integer).ptr);
    } else if (spec.type == ArgumentType::kList) {
      for (ByteView list = argument.bytes; !list.empty();)
        words_.push_back(take_list_element(list));
    } else if (spec.type == ArgumentType::kOperations) {
      for (OperationReader reader(command); const auto* operation = reader.read_operation();) {
        add_words(*operation);
      }
    }
  }
}

}  // namespace cidrel
