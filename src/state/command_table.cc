#include "state/command_table.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/assert.h"
#include "base/codec.h"
#include "state/client_words.h"
#include "state/declaration_check.h"

namespace cidrel {
namespace {

constexpr ArgumentSpec kRequestId{"request_id", ArgumentType::kBytes, 1, kMaxRequestIdBytes};

std::vector<CommandSpec> list_builtin_commands() {
  constexpr ArgumentSpec kSince{.name = "position",
                                .type = ArgumentType::kInteger,
                                .maximum = kMaxInteger,
                                .keyword = "SINCE",
                                .min_execution_version = 2};
  return {
      {.opcode = kLogAppendOpcode,
       .name = "LOG.APPEND",
       .kind = CommandKind::kWrite,
       .summary = "Adds an opaque payload to the log.",
       .arguments = {{"payload", ArgumentType::kBytes, 0, kMaxOpaqueBytes}}},
      {.opcode = kRequestCancelOpcode,
       .name = "REQUEST.CANCEL",
       .kind = CommandKind::kWrite,
       .summary = "Returns the reply of a committed request ID, or commits the ID as cancelled.",
       .arguments = {kSince}},
      {.opcode = kRequestGetOpcode,
       .name = "REQUEST.GET",
       .summary = "Returns the reply of a committed request ID, or null.",
       .arguments = {kSince}},
      {.opcode = kLogTailOpcode,
       .name = "LOG.TAIL",
       .summary = "Returns the position of the newest write.",
       .max_reply_bytes = kMaxEncodedIntegerBytes},
      {.opcode = kLogInfoOpcode,
       .name = "LOG.INFO",
       .summary = "Returns the log's ID, and its stored, archived and deduplicated positions.",
       .max_reply_bytes = 4 * kMaxEncodedIntegerBytes,
       .min_execution_version = 2},
  };
}

std::string format_usage(const CommandSpec& spec) {
  std::string usage(spec.name);
  if (spec.has_request_id()) usage += fmt::format(" {}", kRequestId.name);
  for (const ArgumentSpec& argument : spec.arguments) {
    const std::string_view suffix = argument.type == ArgumentType::kList ? "..." : "";
    if (argument.type == ArgumentType::kFlag) {
      usage += fmt::format(" [{}]", argument.keyword);
    } else if (argument.is_optional()) {
      usage += fmt::format(" [{} {}{}]", argument.keyword, argument.name, suffix);
    } else if (argument.type == ArgumentType::kOperations) {
      std::vector<std::string> usages;
      std::ranges::transform(spec.operations, std::back_inserter(usages), format_usage);
      usage += fmt::format(" <{}>...", fmt::join(usages, " | "));
    } else {
      usage += fmt::format(" {}{}", argument.name, suffix);
    }
  }
  return usage;
}

bool is_within_bounds(const ArgumentSpec& spec, uint64_t value) {
  return value >= spec.minimum && value <= spec.maximum;
}

Status parse_argument(const ArgumentSpec& spec, ByteView word, Argument& argument) {
  argument.is_present = true;
  if (spec.type != ArgumentType::kInteger) {
    argument.bytes = word;
    if (is_within_bounds(spec, word.size())) return {};
    return make_error("{} must have {} to {} bytes, but has {}: {}", spec.name, spec.minimum,
                      spec.maximum, word.size(), quote_client_text(word));
  }
  CIDREL_ASSIGN_OR_RETURN(argument.integer,
                          parse_number(spec.name, word, spec.minimum, spec.maximum));
  return {};
}

size_t count_required_arguments(const CommandSpec& spec) {
  return std::ranges::find_if(spec.arguments, &ArgumentSpec::is_optional) - spec.arguments.begin();
}

void write_argument(const ArgumentSpec& spec, const Argument& argument, ByteWriter& writer) {
  if (spec.type == ArgumentType::kInteger) {
    writer.write_varint(argument.integer);
  } else if (spec.type != ArgumentType::kFlag) {
    writer.write(argument.bytes);
  }
}

void append_canonical_form(const ParsedCommand& command, Bytes& output) {
  const CommandSpec& spec = *command.spec;
  ByteWriter writer(output);
  writer.write(spec.opcode);
  if (spec.has_request_id()) writer.write(command.request_id);
  uint8_t trailing_mask = 0;
  static_assert(kMaxArguments <= 8);
  for (size_t index = 0; index < spec.arguments.size(); ++index) {
    const Argument& argument = command.arguments[index];
    if (spec.arguments[index].is_trailing()) {
      if (argument.is_present) trailing_mask |= 1U << index;
      continue;
    }
    if (spec.arguments[index].is_optional()) writer.write(argument.is_present);
    if (argument.is_present) write_argument(spec.arguments[index], argument, writer);
  }
  if (trailing_mask != 0) writer.write(trailing_mask);
  for (; trailing_mask != 0; trailing_mask &= trailing_mask - 1) {
    const size_t index = std::countr_zero(trailing_mask);
    write_argument(spec.arguments[index], command.arguments[index], writer);
  }
}

// The bytes of a parsed command's arguments that are no views of its words.
struct ArgumentBuffers {
  Bytes operations;
  Bytes list;
};

// Consumes the words that follow a command's name.
class WordParser {
 public:
  explicit WordParser(std::span<const ByteView> words) : words_(words), word_count_(words.size()) {}

  // Stops before the first word that is no argument of `spec`. `buffers` is empty, and `command`
  // points into it.
  Status parse_command(const CommandSpec& spec, ParsedCommand& command, ArgumentBuffers& buffers) {
    command.spec = &spec;
    if (spec.has_request_id()) {
      Argument request_id;
      CIDREL_RETURN_IF_ERROR(parse_value(spec, kRequestId, request_id));
      command.request_id = request_id.bytes;
    }
    const size_t required_count = count_required_arguments(spec);
    for (size_t index = 0; index < required_count; ++index) {
      CIDREL_RETURN_IF_ERROR(take_argument(command, index, buffers));
    }
    while (!words_.empty()) {
      size_t index = required_count;
      while (index < spec.arguments.size() &&
             (command.arguments[index].is_present ||
              !matches_keyword(words_.front(), spec.arguments[index].keyword))) {
        ++index;
      }
      if (index == spec.arguments.size()) break;
      take_word();
      CIDREL_RETURN_IF_ERROR(take_argument(command, index, buffers));
    }
    return {};
  }

  Status check_end(const CommandSpec& spec) const {
    if (words_.empty()) return {};
    if (count_required_arguments(spec) == spec.arguments.size() && spec.operations.empty()) {
      return make_count_error(spec);
    }
    return make_error("unknown {}or repeated option {}: expected {}",
                      spec.operations.empty() ? "" : "operation, or unknown ",
                      quote_client_text(words_.front()), format_usage(spec));
  }

 private:
  ByteView take_word() { return std::exchange(words_, words_.subspan(1)).front(); }

  Error make_count_error(const CommandSpec& spec) const {
    return make_error("wrong number of arguments for '{}': got {}, expected {}", spec.name,
                      word_count_, format_usage(spec));
  }

  // Consumes the words of an argument that follow its keyword, if it has one.
  Status take_argument(ParsedCommand& command, size_t index, ArgumentBuffers& buffers) {
    const ArgumentSpec& spec = command.spec->arguments[index];
    Argument& argument = command.arguments[index];
    argument.is_present = true;
    if (spec.type == ArgumentType::kOperations) {
      CIDREL_RETURN_IF_ERROR(parse_operations(*command.spec, spec, buffers.operations));
      argument.bytes = buffers.operations;
    } else if (spec.type == ArgumentType::kList) {
      argument.integer = words_.size();
      CIDREL_RETURN_IF_ERROR(parse_list(*command.spec, spec, buffers.list));
      argument.bytes = buffers.list;
    } else if (spec.type != ArgumentType::kFlag) {
      return parse_value(*command.spec, spec, argument);
    }
    return {};
  }

  Status parse_value(const CommandSpec& command, const ArgumentSpec& spec, Argument& argument) {
    if (words_.empty()) return make_count_error(command);
    const Status status = parse_argument(spec, take_word(), argument);
    if (status) return {};
    return make_error("{} (in {})", status.get_error().message, command.name);
  }

  Status parse_list(const CommandSpec& command, const ArgumentSpec& spec, Bytes& output) {
    if (words_.empty()) return make_count_error(command);
    if (words_.size() > spec.max_count) {
      return make_error("{} takes 1 to {} values of {}, but got {}", command.name, spec.max_count,
                        spec.name, words_.size());
    }
    for (Argument element; !words_.empty(); ByteWriter(output).write(element.bytes)) {
      CIDREL_RETURN_IF_ERROR(parse_value(command, spec, element));
    }
    return {};
  }

  Status parse_operations(const CommandSpec& command, const ArgumentSpec& spec, Bytes& output) {
    uint64_t count = 0;
    Bytes canonical;
    while (!words_.empty()) {
      const auto operation_spec = std::ranges::find_if(command.operations, [&](const auto& other) {
        return matches_keyword(words_.front(), other.name);
      });
      if (operation_spec == command.operations.end() || ++count > spec.maximum) break;
      WordParser parser(words_.subspan(1));
      ParsedCommand operation;
      ArgumentBuffers buffers;
      if (const Status status = parser.parse_command(*operation_spec, operation, buffers);
          !status) {
        return make_error("operation {}: {}", count, status.get_error().message);
      }
      words_ = parser.words_;
      canonical.clear();
      append_canonical_form(operation, canonical);
      ByteWriter(output).write(ByteView(canonical));
    }
    if (is_within_bounds(spec, count)) return {};
    const std::string actual = count > spec.maximum ? "more"
                               : words_.empty()     ? std::to_string(count)
                                                    : quote_client_text(words_.front());
    return make_error("expected {} to {} operations, but got {}; usage: {}", spec.minimum,
                      spec.maximum, actual, format_usage(command));
  }

  std::span<const ByteView> words_;
  size_t word_count_;
};

// Stores the count in `argument`. Returns false unless it and each length are valid.
bool count_list_elements(const ArgumentSpec& spec, Argument& argument) {
  for (ByteReader reader(argument.bytes); !reader.get_remainder().empty(); ++argument.integer) {
    ByteView element;
    if (!reader.read(element) || !is_within_bounds(spec, element.size())) return false;
  }
  return argument.integer >= 1 && argument.integer <= spec.max_count;
}

inline bool decode_argument(const ArgumentSpec& spec, ByteReader& reader, Argument& argument) {
  const uint64_t length_or_value = reader.read_varint();
  if (spec.type == ArgumentType::kInteger) {
    argument.integer = length_or_value;
  } else {
    argument.bytes = reader.read_raw(length_or_value);
  }
  if (spec.type == ArgumentType::kList) return count_list_elements(spec, argument);
  return is_within_bounds(spec, length_or_value) || spec.type == ArgumentType::kOperations;
}

bool decode_trailing_options(ByteReader reader, ParsedCommand& command) {
  const std::vector<ArgumentSpec>& specs = command.spec->arguments;
  uint8_t mask = 0;
  if (!reader.read(mask) || mask == 0) return false;
  for (; mask != 0; mask &= mask - 1) {
    const size_t index = std::countr_zero(mask);
    if (index >= specs.size() || !specs[index].is_trailing()) return false;
    command.arguments[index].is_present = true;
    if (specs[index].type != ArgumentType::kFlag &&
        !decode_argument(specs[index], reader, command.arguments[index])) {
      return false;
    }
  }
  return reader.is_ok() && reader.get_remainder().empty();
}

// `encoded` is the canonical form without its opcode.
bool decode_arguments(const CommandSpec& spec, ByteView encoded, ParsedCommand& command) {
  ByteReader reader(encoded);
  command.spec = &spec;
  command.request_id = {};
  if (spec.has_request_id()) {
    reader.read(command.request_id);
    if (!is_within_bounds(kRequestId, command.request_id.size())) return false;
  }
  Argument* next_argument = command.arguments.data();
  for (const ArgumentSpec& argument_spec : spec.arguments) {
    Argument& argument = *next_argument++;
    argument = {.is_present = !argument_spec.is_trailing()};
    if (argument.is_present && argument_spec.is_optional()) reader.read(argument.is_present);
    if (argument.is_present && !decode_argument(argument_spec, reader, argument)) return false;
  }
  return reader.is_ok() &&
         (reader.get_remainder().empty() || decode_trailing_options(reader, command));
}

// Stores the count in the argument. Returns false unless it and each operation are valid.
bool count_operations(ParsedCommand& command) {
  const size_t index = count_required_arguments(*command.spec) - 1;
  OperationReader reader(command);
  while (reader.read_operation() != nullptr) ++command.arguments[index].integer;
  return reader.is_at_end() &&
         is_within_bounds(command.spec->arguments[index], command.arguments[index].integer);
}

uint32_t find_max_execution_version(const std::vector<CommandSpec>& commands) {
  uint32_t version = 1;
  for (const CommandSpec& spec : commands) {
    version = std::max(
        {version, spec.min_execution_version, find_max_execution_version(spec.operations)});
    for (const ArgumentSpec& argument : spec.arguments)
      version = std::max(version, argument.min_execution_version);
  }
  return version;
}

}  // namespace

CommandTable::CommandTable(const StateMachine& state_machine)
    : state_machine_(state_machine),
      commands_(list_builtin_commands()),
      status_names_{"ok", "cancelled"} {
  for (CommandSpec& spec : state_machine.list_commands()) {
    CIDREL_ASSERT(spec.opcode >= kFirstApplicationOpcode, "{} has the reserved opcode {}",
                  spec.name, spec.opcode);
    commands_.push_back(std::move(spec));
  }
  const Status status = check_declarations(commands_);
  CIDREL_ASSERT(status.is_ok(), "{}", status.get_error().message);
  for (const CommandSpec& spec : commands_) commands_by_opcode_[spec.opcode] = &spec;
  max_execution_version_ = find_max_execution_version(commands_);
  std::ranges::copy(state_machine.list_statuses(), std::back_inserter(status_names_));
  CIDREL_ASSERT(status_names_.size() <= kMaxStatusCount, "{} statuses", status_names_.size());
}

const CommandSpec* CommandTable::find_command(std::string_view name) const {
  for (const CommandSpec& spec : commands_) {
    if (matches_keyword(name, spec.name)) return &spec;
  }
  return nullptr;
}

Status CommandTable::encode_command(const CommandSpec& spec, std::span<const ByteView> words,
                                    Bytes& output) const {
  ParsedCommand command;
  ArgumentBuffers buffers;
  WordParser parser(words);
  CIDREL_RETURN_IF_ERROR(parser.parse_command(spec, command, buffers));
  CIDREL_RETURN_IF_ERROR(parser.check_end(spec));
  // validate_command() must see what it sees in decode_command().
  if (!spec.operations.empty()) count_operations(command);
  if (spec.opcode >= kFirstApplicationOpcode) {
    CIDREL_RETURN_IF_ERROR(state_machine_.validate_command(command));
  }
  append_canonical_form(command, output);
  return {};
}

bool CommandTable::decode_command(ByteView canonical, ParsedCommand& command) const {
  canonical = strip_extension_marker(canonical);
  if (canonical.empty()) return false;
  const CommandSpec* spec = commands_by_opcode_[static_cast<Opcode>(canonical[0])];
  return spec != nullptr && decode_arguments(*spec, canonical.substr(1), command) &&
         (spec->operations.empty() || count_operations(command)) &&
         (spec->opcode < kFirstApplicationOpcode || state_machine_.validate_command(command));
}

const Argument& ParsedCommand::get_operations() const {
  return arguments[count_required_arguments(*spec) - 1];
}

uint32_t get_min_execution_version(const ParsedCommand& command) {
  const CommandSpec& spec = *command.spec;
  uint32_t version = spec.min_execution_version;
  for (size_t index = 0; index < spec.arguments.size(); ++index) {
    if (command.arguments[index].is_present)
      version = std::max(version, spec.arguments[index].min_execution_version);
  }
  if (spec.operations.empty()) return version;
  for (OperationReader reader(command); const auto* operation = reader.read_operation();) {
    version = std::max(version, get_min_execution_version(*operation));
  }
  return version;
}

ByteView take_list_element(ByteView& list) {
  ByteReader reader(list);
  const ByteView element = reader.read_raw(reader.read_varint());
  list = reader.get_remainder();
  return element;
}

const ParsedCommand* OperationReader::read_operation() {
  ByteReader reader(remainder_);
  ByteView canonical;
  if (!reader.read(canonical) || canonical.empty()) return nullptr;
  const auto spec =
      std::ranges::find(specs_, static_cast<Opcode>(canonical[0]), &CommandSpec::opcode);
  if (spec == specs_.end() || !decode_arguments(*spec, canonical.substr(1), operation_)) {
    return nullptr;
  }
  remainder_ = reader.get_remainder();
  return &operation_;
}

}  // namespace cidrel
