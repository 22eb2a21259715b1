#include "proxy/command_catalog.h"

#include <algorithm>

#include "state/client_words.h"

namespace cidrel {
namespace {

constexpr size_t kLocalCommandCount = static_cast<size_t>(LocalCommand::kCommand) + 1;
// Each name adds up to a kilobyte to the reply.
constexpr size_t kMaxDescribedNames = 64;

// In the order of LocalCommand.
std::vector<CommandDescription> list_local_commands() {
  return {
      {"LOG.READ",
       "Returns committed entries from a position on.",
       "readonly",
       {{"from", "integer"},
        {"count", "integer"},
        {"ms", "integer", true, "BLOCK"},
        {"withtime", "pure-token", true, "WITHTIME"}}},
      {"PING", "Returns PONG, or the message.", "fast", {{"message", "string", true}}, 1},
      {"ECHO", "Returns the message.", "fast", {{"message"}}, 1},
      {"HELLO",
       "Selects the protocol version, and optionally authenticates.",
       "fast",
       {{"protover", "integer", true},
        {"username password", "string", true, "AUTH"},
        {"clientname", "string", true, "SETNAME"}}},
      {"AUTH",
       "Authenticates the connection.",
       "fast",
       {{"username", "string", true}, {"password"}},
       2},
      {"QUIT", "Closes the connection after the pending replies.", "fast", {}},
      {"SELECT", "Accepts database 0, the only one.", "fast", {{"index", "integer"}}, 1},
      {"CLIENT",
       "Runs SETNAME, GETNAME, SETINFO, NUMBERS, ID, LIST or KILL ID.",
       "fast",
       {{"subcommand"}}},
      {"INFO", "Describes the proxy and its cluster.", "fast", {{"section", "string", true}}},
      {"SLOWLOG",
       "Runs GET, LEN or RESET on the slow commands of this proxy.",
       "fast",
       {{"subcommand"}, {"count", "integer", true}},
       2},
      {"MULTI", "Refuses every command until EXEC or DISCARD.", "fast", {}, 0},
      {"EXEC", "Ends MULTI with an error: there are no transactions.", "fast", {}, 0},
      {"DISCARD", "Ends MULTI.", "fast", {}, 0},
      {"COMMAND",
       "Describes commands: COUNT, LIST, INFO or DOCS.",
       "fast",
       {{"subcommand", "string", true}},
       1 + kMaxDescribedNames},
  };
}

CommandDescription describe_command(const CommandSpec& spec) {
  CommandDescription description{spec.name, spec.summary, spec.is_write() ? "write" : "readonly"};
  if (spec.has_request_id()) description.arguments.push_back({"id"});
  description.max_word_count = description.arguments.size();
  for (const ArgumentSpec& argument : spec.arguments) {
    const bool is_flag = argument.type == ArgumentType::kFlag;
    description.arguments.push_back(
        {argument.name,
         is_flag                                   ? "pure-token"
         : argument.type == ArgumentType::kInteger ? "integer"
                                                   : "string",
         argument.is_optional(), argument.keyword,
         argument.type == ArgumentType::kList || argument.type == ArgumentType::kOperations});
    if (argument.type == ArgumentType::kOperations) {
      description.max_word_count += argument.maximum * (1 + 2 * kMaxArguments);
    } else if (argument.type == ArgumentType::kList) {
      description.max_word_count += argument.max_count;
    } else {
      description.max_word_count += argument.is_optional() && !is_flag ? 2 : 1;
    }
  }
  return description;
}

void write_name(const CommandDescription& description, RespWriter& writer) {
  std::string name(description.name);
  for (char& character : name) character = static_cast<char>(std::tolower(character));
  writer.write_bulk_string(name);
}

// The ten elements of Redis 7. No command has keys, so the last seven are empty.
void write_info(const CommandDescription& description, RespWriter& writer) {
  writer.write_array_header(10);
  write_name(description, writer);
  const size_t word_count = description.count_min_words();
  const auto arity = static_cast<int64_t>(word_count + 1);
  writer.write_integer(word_count == description.max_word_count ? arity : -arity);
  writer.write_set_header(1);
  writer.write_simple_string(description.flag);
  for (int index = 0; index < 3; ++index) writer.write_integer(0);
  for (int index = 0; index < 4; ++index) writer.write_array_header(0);
}

void write_argument_docs(const ArgumentDescription& argument, RespWriter& writer) {
  const bool has_flag = argument.is_optional || argument.is_multiple;
  writer.write_map_header(2 + size_t{!argument.keyword.empty()} + size_t{has_flag});
  writer.write_field("name", argument.name);
  writer.write_field("type", argument.type);
  if (!argument.keyword.empty()) writer.write_field("token", argument.keyword);
  if (has_flag) {
    writer.write_bulk_string("flags");
    writer.write_set_header(1);
    writer.write_simple_string(argument.is_optional ? "optional" : "multiple");
  }
}

void write_docs(const CommandDescription& description, RespWriter& writer) {
  write_name(description, writer);
  writer.write_map_header(description.arguments.empty() ? 3 : 4);
  writer.write_field("summary", description.summary);
  writer.write_field("since", "0.1.0");
  writer.write_field("group", description.flag == "fast" ? "connection" : "log");
  if (description.arguments.empty()) return;
  writer.write_bulk_string("arguments");
  writer.write_array_header(description.arguments.size());
  for (const auto& argument : description.arguments) write_argument_docs(argument, writer);
}

}  // namespace

size_t CommandDescription::count_min_words() const {
  return std::ranges::count(arguments, false, &ArgumentDescription::is_optional);
}

CommandCatalog::CommandCatalog(const CommandTable& commands)
    : descriptions_(list_local_commands()) {
  for (const CommandSpec& spec : commands.get_commands()) {
    CIDREL_ASSERT(!find_local_command(spec.name), "the command name {} is reserved", spec.name);
    descriptions_.push_back(describe_command(spec));
  }
}

std::optional<LocalCommand> CommandCatalog::find_local_command(ByteView name) const {
  for (size_t index = 0; index < kLocalCommandCount; ++index) {
    if (matches_keyword(name, descriptions_[index].name)) return static_cast<LocalCommand>(index);
  }
  return std::nullopt;
}

std::vector<const CommandDescription*> CommandCatalog::select_descriptions(
    std::span<const ByteView> names) const {
  std::vector<const CommandDescription*> selection(names.size());
  for (const CommandDescription& description : descriptions_) {
    if (names.empty()) selection.push_back(&description);
    for (size_t index = 0; index < names.size(); ++index) {
      if (matches_keyword(names[index], description.name)) selection[index] = &description;
    }
  }
  return selection;
}

Status CommandCatalog::write_command_reply(std::span<const ByteView> words,
                                           RespWriter& writer) const {
  const ByteView subcommand = words.empty() ? "INFO" : words[0];
  auto selection = select_descriptions(words.empty() ? words : words.subspan(1));
  if (matches_keyword(subcommand, "INFO")) {
    writer.write_array_header(selection.size());
    for (const auto* description : selection) {
      description != nullptr ? write_info(*description, writer) : writer.write_null();
    }
  } else if (matches_keyword(subcommand, "DOCS")) {
    std::erase(selection, nullptr);
    writer.write_map_header(selection.size());
    for (const auto* description : selection) write_docs(*description, writer);
  } else if (matches_keyword(subcommand, "LIST") && words.size() == 1) {
    writer.write_array_header(selection.size());
    for (const auto* description : selection) write_name(*description, writer);
  } else if (matches_keyword(subcommand, "COUNT") && words.size() == 1) {
    writer.write_integer(static_cast<int64_t>(selection.size()));
  } else {
    return make_error(
        "unknown subcommand or wrong number of arguments for COMMAND {}; expected COUNT, LIST, "
        "INFO [name ...] or DOCS [name ...]",
        quote_client_text(subcommand));
  }
  return {};
}

}  // namespace cidrel
