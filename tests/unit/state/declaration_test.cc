// The parser under declarations that the ledger does not have.

#include <gmock/gmock.h>

#include <random>

#include "state/declaration_check.h"
#include "unit/state/command_text.h"

namespace cidrel::testing_support {
namespace {

struct DeclaredMachine final : StateMachine {
  explicit DeclaredMachine(CommandSpec command) : spec(std::move(command)) {}

  std::string_view get_name() const override { return "declared/1"; }
  std::vector<CommandSpec> list_commands() const override { return {spec}; }
  std::vector<std::string_view> list_statuses() const override { return {}; }
  void apply_write(const ParsedCommand&, StateWriter&, ReplyWriter&) const override {}
  void apply_read(const ParsedCommand&, StateReader&, ReplyWriter&) const override {}

  CommandSpec spec;
};

constexpr ArgumentSpec kKey{"key", ArgumentType::kBytes, 1, 64};
constexpr ArgumentSpec kList{"tag", ArgumentType::kList, 1, 64, "", 10};
constexpr ArgumentSpec kListOption{"tag", ArgumentType::kList, 1, 64, "TAGS", 10};
constexpr ArgumentSpec kOperations{"operation", ArgumentType::kOperations, 1, 8};

CommandSpec declare_write(std::vector<ArgumentSpec> arguments,
                          std::vector<CommandSpec> operations = {}) {
  return {.opcode = kFirstApplicationOpcode,
          .name = "WRITE",
          .kind = CommandKind::kWrite,
          .arguments = std::move(arguments),
          .operations = std::move(operations)};
}

// Returns the words that the feed would show for `words`, or the error.
Lines encode_and_decode(const CommandSpec& spec, const Lines& words) {
  const DeclaredMachine machine(spec);
  const CommandTable commands(machine);
  const Result<Bytes> canonical = encode_words(commands, words);
  if (!canonical) return {"ERR", canonical.get_error().message};
  ParsedCommand command;
  if (!commands.decode_command(*canonical, command)) return {"undecodable"};
  const CommandWords decoded(command);
  return {decoded.get_words().begin(), decoded.get_words().end()};
}

TEST(DeclarationTest, ListInAnOperationOrAfterAKeywordKeepsItsBytes) {
  const CommandSpec add{.opcode = 17, .name = "ADD", .arguments = {kKey}};
  const CommandSpec set{.opcode = 16, .name = "SET", .arguments = {kList}};
  const CommandSpec spec = declare_write({kOperations, kListOption}, {add, set});
  for (const Lines& words : {Lines{"WRITE", "id", "SET", "0123456789abcdef"},
                             Lines{"WRITE", "id", "ADD", "key", "SET", "red", "green"},
                             Lines{"WRITE", "id", "ADD", "key", "TAGS", "red", Bytes(64, 'x')}}) {
    EXPECT_EQ(encode_and_decode(spec, words), words);
  }
}

TEST(DeclarationTest, RefusesWhatTheParserCannotServe) {
  const CommandSpec add{.opcode = 17, .name = "ADD", .arguments = {kKey}};
  const auto declare_option = [](std::string_view keyword) {
    return ArgumentSpec{"option", ArgumentType::kBytes, 1, 64, keyword};
  };
  for (const auto& [spec, cause] : std::vector<std::pair<CommandSpec, std::string>>{
           {declare_write({kList, kKey}), "must be the last argument"},
           {declare_write({{"tag", ArgumentType::kList, 1, 64}}), "max_count"},
           {declare_write({{"keep", ArgumentType::kFlag}}), "without a keyword"},
           {declare_write({{"key", ArgumentType::kBytes, 2, 1}}), "minimum 2 above maximum 1"},
           {declare_write({declare_option("lower")}), "not upper-case"},
           {declare_write({declare_option("OPTION"), kKey}), "precedes a required"},
           {declare_write({kOperations}), "wrong type"},
           {declare_write({kOperations, kKey}, {add}), "wrong type"},
           {declare_write({}, {add}), "no argument of the type"},
           {declare_write({kOperations, declare_option("ADD")}, {add}), "names an operation"},
           {declare_write({kOperations}, {add, declare_write({declare_option("ADD")})}), "hides"},
           {declare_write({kOperations, declare_option("TTL")},
                          {declare_write({declare_option("TTL")})}),
            "hides"},
           {declare_write({kOperations}, {add, {.opcode = 17, .name = "SET"}}), "repeats"},
           {declare_write({kOperations}, {{.opcode = 3, .name = "SET"}}), "takes a request ID"},
           {declare_write({kOperations}, {declare_write({kOperations}, {add})}), "of its own"},
           {declare_write({kOperations}, {declare_write(std::vector(9, kKey))}), "9 arguments"}}) {
    const Status status = check_declarations({&spec, 1});
    ASSERT_FALSE(status) << cause;
    EXPECT_THAT(status.get_error().message, testing::HasSubstr(cause));
  }
}

class RandomDeclarations {
 public:
  CommandSpec draw_command() {
    CommandSpec spec = declare_write(draw_arguments({"A", "B", "C", "D"}));
    for (size_t index = draw_below(3); index > 0; --index) {
      spec.operations.push_back({.opcode = static_cast<Opcode>(draw_below(20)),
                                 .name = index == 1 ? "ONE" : "TWO",
                                 .arguments = draw_arguments({"E", "F", "G", "H"})});
    }
    return spec;
  }

  // Appends valid arguments in their canonical order. Returns false after a list, which takes all
  // remaining words.
  bool append_arguments(const CommandSpec& spec, Lines& words) {
    for (const ArgumentSpec& argument : spec.arguments) {
      if (argument.is_optional() && draw_below(2) == 0) continue;
      if (argument.is_optional()) words.emplace_back(argument.keyword);
      if (argument.type == ArgumentType::kInteger) words.push_back(std::to_string(draw_size()));
      if (argument.type == ArgumentType::kBytes) words.emplace_back(draw_size(), 'x');
      if (argument.type == ArgumentType::kList) {
        for (size_t count = 1 + draw_below(3); count > 0; --count)
          words.emplace_back(draw_size(), 'y');
        return false;
      }
      if (argument.type != ArgumentType::kOperations) continue;
      for (size_t count = 1 + draw_below(3); count > 0; --count) {
        const CommandSpec& operation = spec.operations[draw_below(spec.operations.size())];
        words.emplace_back(operation.name);
        if (!append_arguments(operation, words)) return false;
      }
    }
    return true;
  }

 private:
  size_t draw_below(size_t limit) { return generator_() % limit; }
  size_t draw_size() { return draw_below(draw_below(2) == 0 ? 20 : 200); }
  std::vector<ArgumentSpec> draw_arguments(const std::array<std::string_view, 4>& keywords) {
    std::vector<ArgumentSpec> arguments(draw_below(keywords.size() + 1));
    const size_t required_count = draw_below(keywords.size());
    for (size_t index = 0; index < arguments.size(); ++index) {
      arguments[index] = {.name = "argument",
                          .type = static_cast<ArgumentType>(draw_below(5)),
                          .maximum = 200,
                          .keyword = index < required_count ? "" : keywords[index],
                          .max_count = 3,
                          .min_execution_version = draw_below(3) == 0 ? 2U : 1U};
    }
    return arguments;
  }

  std::mt19937 generator_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST(DeclarationTest, EveryAcceptedDeclarationKeepsTheWordsOfItsCommands) {
  RandomDeclarations random;
  int operation_command_count = 0;
  for (int attempt = 0; attempt < 50'000; ++attempt) {
    const CommandSpec spec = random.draw_command();
    if (!check_declarations({&spec, 1})) continue;
    operation_command_count += spec.operations.empty() ? 0 : 1;
    Lines words{"WRITE", "id"};
    random.append_arguments(spec, words);
    ASSERT_EQ(encode_and_decode(spec, words), words) << attempt;
  }
  EXPECT_GT(operation_command_count, 100);
}

}  // namespace
}  // namespace cidrel::testing_support
