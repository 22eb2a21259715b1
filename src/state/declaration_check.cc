#include "state/declaration_check.h"

#include <algorithm>

#include "state/client_words.h"

namespace cidrel {
namespace {

bool is_upper_case(std::string_view word) { return !word.empty() && matches_keyword(word, word); }

Status check_argument(const CommandSpec& command, size_t index) {
  const std::vector<ArgumentSpec>& arguments = command.arguments;
  const ArgumentSpec& argument = arguments[index];
  const bool is_last = index + 1 == arguments.size();
  const bool is_last_required =
      !argument.is_optional() && (is_last || arguments[index + 1].is_optional());
  if (argument.is_optional()) {
    if (!is_last && !arguments[index + 1].is_optional())
      return make_error("is optional, but precedes a required argument");
    if (!is_upper_case(argument.keyword) ||
        std::ranges::count(command.operations, argument.keyword, &CommandSpec::name) > 0) {
      return make_error("has the keyword {:?}, which is not upper-case, or names an operation",
                        argument.keyword);
    }
  }
  if (argument.type == ArgumentType::kFlag)
    return argument.is_optional() ? Status() : make_error("is a flag without a keyword");
  if (argument.minimum > argument.maximum)
    return make_error("has minimum {} above maximum {}", argument.minimum, argument.maximum);
  if (argument.type == ArgumentType::kList && (!is_last || argument.max_count == 0))
    return make_error("is a list, so it must be the last argument, with a max_count above 0");
  if ((argument.type == ArgumentType::kOperations) !=
      (is_last_required && !command.operations.empty())) {
    return make_error(
        "has the wrong type: kOperations is for the last required argument of a "
        "command with `operations`, and for no other");
  }
  return {};
}

Status check_command(const CommandSpec& command) {
  if (command.arguments.size() > kMaxArguments) {
    return make_error("it has {} arguments, but the limit is {}", command.arguments.size(),
                      kMaxArguments);
  }
  for (size_t index = 0; index < command.arguments.size(); ++index) {
    if (const Status status = check_argument(command, index); !status) {
      return make_error("the argument {} {}", command.arguments[index].name,
                        status.get_error().message);
    }
  }
  if (!command.operations.empty() &&
      std::ranges::count(command.arguments, ArgumentType::kOperations, &ArgumentSpec::type) == 0) {
    return make_error("it has `operations`, but no argument of the type kOperations");
  }
  for (const CommandSpec& operation : command.operations) {
    if (!operation.operations.empty())
      return make_error("the operation {} has operations of its own", operation.name);
    if (operation.has_request_id() && !operation.is_write()) {
      return make_error("the operation {} has the opcode {}, which takes a request ID",
                        operation.name, operation.opcode);
    }
    // The parser gives such a word to the operation, so a client could not mean the other.
    for (const ArgumentSpec& argument : operation.arguments) {
      if (argument.is_optional() &&
          (std::ranges::count(command.operations, argument.keyword, &CommandSpec::name) > 0 ||
           std::ranges::count(command.arguments, argument.keyword, &ArgumentSpec::keyword) > 0)) {
        return make_error("the keyword {} of the operation {} hides an operation or an option",
                          argument.keyword, operation.name);
      }
    }
  }
  return {};
}

Status check_commands(std::span<const CommandSpec> commands) {
  for (const CommandSpec& command : commands) {
    if (!is_upper_case(command.name) ||
        std::ranges::count(commands, command.name, &CommandSpec::name) > 1 ||
        std::ranges::count(commands, command.opcode, &CommandSpec::opcode) > 1) {
      return make_error("{} repeats an opcode or a name, or is not upper-case", command.name);
    }
    Status status = check_command(command);
    if (status) status = check_commands(command.operations);
    if (!status)
      return make_error("invalid declaration of {}: {}", command.name, status.get_error().message);
  }
  return {};
}

}  // namespace

Status check_declarations(std::span<const CommandSpec> commands) {
  for (const CommandSpec& command : commands) {
    if (command.is_write() && command.max_reply_bytes > kMaxWriteReplyBytes) {
      return make_error("max_reply_bytes of the write {} is {}, but the limit is {}", command.name,
                        command.max_reply_bytes, kMaxWriteReplyBytes);
    }
  }
  return check_commands(commands);
}

}  // namespace cidrel
