#include "state/command_table.h"

#include <algorithm>
#include <charconv>

#include "base/assert.h"
#include "base/codec.h"
#include "state/client_words.h"

namespace cidrel {
namespace {

constexpr ArgumentSpec kRequestId{"request_id", ArgumentType::kBytes, 1, kMaxRequestIdBytes};

std::vector<CommandSpec> list_builtin_commands() {
  return {
      {.opcode = kLogAppendOpcode,
       .name = "LOG.APPEND",
       .kind = CommandKind::kWrite,
       .summary = "Adds an opaque payload to the log.",
       .arguments = {{"payload", ArgumentType::kBytes, 0, kMaxOpaqueBytes}}},
      {.opcode = kRequestCancelOpcode,
       .name = "REQUEST.CANCEL",
       .kind = CommandKind::kWrite,
       .summary = "Returns the reply of a committed request ID, or commits the ID as cancelled."},
      {.opcode = kRequestGetOpcode,
       .name = "REQUEST.GET",
       .summary = "Returns the reply of a committed request ID, or null."},
      {.opcode = kLogTailOpcode,
       .name = "LOG.TAIL",
       .summary = "Returns the position of the newest write.",
       .max_reply_bytes = kMaxEncodedIntegerBytes},
  };
}

std::string format_usage(const CommandSpec& spec) {
  std::string usage(spec.name);
  if (spec.has_request_id()) usage += fmt::format(" {}", kRequestId.name);
  for (const ArgumentSpec& argument : spec.arguments) {
    usage += argument.is_optional() ? fmt::format(" [{} {}]", argument.keyword, argument.name)
                                    : fmt::format(" {}", argument.name);
  }
  return usage;
}

bool is_within_bounds(const ArgumentSpec& spec, uint64_t value) {
  return value >= spec.minimum && value <= spec.maximum;
}

Status parse_argument(const ArgumentSpec& spec, ByteView word, Argument& argument) {
  argument.is_present = true;
  if (spec.type == ArgumentType::kBytes) {
    argument.bytes = word;
    if (is_within_bounds(spec, word.size())) return {};
    return make_error("{} must have {} to {} bytes, but has {}", spec.name, spec.minimum,
                      spec.maximum, word.size());
  }
  CIDREL_ASSIGN_OR_RETURN(argument.integer,
                          parse_number(spec.name, word, spec.minimum, spec.maximum));
  return {};
}

Status parse_command(const CommandSpec& spec, std::span<const ByteView> words,
                     ParsedCommand& command) {
  const auto required_count = static_cast<size_t>(
      std::ranges::find_if(spec.arguments, &ArgumentSpec::is_optional) - spec.arguments.begin());
  const size_t minimum_words = required_count + (spec.has_request_id() ? 1 : 0);
  const size_t maximum_words = minimum_words + 2 * (spec.arguments.size() - required_count);
  if (words.size() < minimum_words || words.size() > maximum_words ||
      (words.size() - minimum_words) % 2 != 0) {
    return make_error("wrong number of arguments for '{}': got {}, expected {}", spec.name,
                      words.size(), format_usage(spec));
  }
  command.spec = &spec;
  auto word = words.begin();
  if (spec.has_request_id()) {
    Argument request_id;
    CIDREL_RETURN_IF_ERROR(parse_argument(kRequestId, *word++, request_id));
    command.request_id = request_id.bytes;
  }
  for (size_t index = 0; index < required_count; ++index) {
    CIDREL_RETURN_IF_ERROR(
        parse_argument(spec.arguments[index], *word++, command.arguments[index]));
  }
  for (; word != words.end(); word += 2) {
    size_t index = required_count;
    while (index < spec.arguments.size() &&
           !matches_keyword(*word, spec.arguments[index].keyword)) {
      ++index;
    }
    if (index == spec.arguments.size() || command.arguments[index].is_present) {
      return make_error("unknown or repeated option {}: expected {}", quote_client_text(*word),
                        format_usage(spec));
    }
    CIDREL_RETURN_IF_ERROR(
        parse_argument(spec.arguments[index], word[1], command.arguments[index]));
  }
  return {};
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
  for (const CommandSpec& spec : commands_) {
    CIDREL_ASSERT(commands_by_opcode_[spec.opcode] == nullptr && find_command(spec.name) == &spec,
                  "{} repeats an opcode or a name, or is not upper-case", spec.name);
    CIDREL_ASSERT(spec.arguments.size() <= kMaxArguments &&
                      std::ranges::is_sorted(spec.arguments, {}, &ArgumentSpec::is_optional),
                  "{} has more than {} arguments, or a required one after an optional one",
                  spec.name, kMaxArguments);
    CIDREL_ASSERT(!spec.is_write() || spec.max_reply_bytes <= kMaxWriteReplyBytes,
                  "max_reply_bytes of the write {} exceeds {}", spec.name, kMaxWriteReplyBytes);
    commands_by_opcode_[spec.opcode] = &spec;
  }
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
  CIDREL_RETURN_IF_ERROR(parse_command(spec, words, command));
  if (spec.opcode >= kFirstApplicationOpcode) {
    CIDREL_RETURN_IF_ERROR(state_machine_.validate_command(command));
  }
  ByteWriter writer(output);
  writer.write(spec.opcode);
  if (spec.has_request_id()) writer.write(command.request_id);
  for (size_t index = 0; index < spec.arguments.size(); ++index) {
    const Argument& argument = command.arguments[index];
    if (spec.arguments[index].is_optional()) writer.write(argument.is_present);
    if (!argument.is_present) continue;
    if (spec.arguments[index].type == ArgumentType::kBytes) {
      writer.write(argument.bytes);
    } else {
      writer.write_varint(argument.integer);
    }
  }
  return {};
}

bool CommandTable::decode_command(ByteView canonical, ParsedCommand& command) const {
  ByteReader reader(canonical);
  Opcode opcode = 0;
  reader.read(opcode);
  const CommandSpec* spec = commands_by_opcode_[opcode];
  if (spec == nullptr) return false;
  command.spec = spec;
  command.request_id = {};
  if (spec->has_request_id()) {
    reader.read(command.request_id);
    if (!is_within_bounds(kRequestId, command.request_id.size())) return false;
  }
  Argument* next_argument = command.arguments.data();
  for (const ArgumentSpec& argument_spec : spec->arguments) {
    Argument& argument = *next_argument++;
    argument = {.is_present = true};
    if (argument_spec.is_optional()) reader.read(argument.is_present);
    if (!argument.is_present) continue;
    const uint64_t length_or_value = reader.read_varint();
    if (!is_within_bounds(argument_spec, length_or_value)) return false;
    if (argument_spec.type == ArgumentType::kBytes) {
      argument.bytes = reader.read_raw(length_or_value);
    } else {
      argument.integer = length_or_value;
    }
  }
  return reader.is_ok() && reader.get_remainder().empty() &&
         (opcode < kFirstApplicationOpcode || state_machine_.validate_command(command));
}

CommandWords::CommandWords(const ParsedCommand& command) {
  words_[word_count_++] = command.spec->name;
  if (command.spec->has_request_id()) words_[word_count_++] = command.request_id;
  for (size_t index = 0; index < command.spec->arguments.size(); ++index) {
    const ArgumentSpec& spec = command.spec->arguments[index];
    const Argument& argument = command.arguments[index];
    if (!argument.is_present) continue;
    if (spec.is_optional()) words_[word_count_++] = spec.keyword;
    auto& digits = digits_[index];
    words_[word_count_++] =
        spec.type == ArgumentType::kBytes
            ? argument.bytes
            : ByteView(digits.begin(),
                       std::to_chars(digits.begin(), digits.end(), argument.integer).ptr);
  }
}

}  // namespace cidrel
