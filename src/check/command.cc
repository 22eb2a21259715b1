#include "check/command.h"

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <charconv>
#include <utility>

#include "base/hash.h"
#include "check/resp.h"

namespace cidrel::check {
namespace {

constexpr size_t kMaxOperations = 64;
constexpr size_t kMaxWords = 4 + 6 * kMaxOperations;
using Words = boost::container::small_vector<ByteView, 10>;
using IntegerTexts = boost::container::small_vector<std::array<char, 20>, 2>;
constexpr size_t kMaxIdBytes = 255;
constexpr size_t kMaxAccountBytes = 128;
constexpr size_t kMaxDataBytes = 65536;

// One letter for each argument after the name:
//   i key, an ID          k key, an account      s source account    h source hold
//   d destination         a amount               p payload           f `from`      c `count`
//   T optional TO clause  M optional MEMO clause * any further arguments
//   K optional KEEP       O operations
struct Syntax {
  std::string_view name;
  std::string_view fields;
};
constexpr std::array<Syntax, kCommandKindCount> kSyntaxes = {{
    {"LOG.APPEND", "ip"},
    {"LEDGER.CREDIT", "isaM"},
    {"LEDGER.DEBIT", "isaM"},
    {"LEDGER.TRANSFER", "isdaM"},
    {"LEDGER.HOLD", "isaM"},
    {"LEDGER.CAPTURE", "ihaTKM"},
    {"LEDGER.RELEASE", "ihM"},
    {"LEDGER.ADJUSTHOLD", "ihaM"},
    {"LEDGER.TRANSACTION", "iOM"},
    {"REQUEST.CANCEL", "i"},
    {"LEDGER.BALANCE", "k"},
    {"LEDGER.GETHOLD", "i"},
    {"REQUEST.GET", "i"},
    {"LOG.TAIL", ""},
    {"LOG.READ", "fc*"},
}};

bool matches_keyword(ByteView argument, std::string_view keyword) {
  return std::ranges::equal(argument, keyword, [](char left, char right) {
    return (left >= 'a' && left <= 'z' ? left - 'a' + 'A' : left) == right;
  });
}

bool parse_positive_integer(ByteView text, int64_t& value) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc{} && end == text.end() && value > 0;
}

bool parse_name(ByteView text, size_t max_bytes, ByteView& name) {
  name = text;
  return !text.empty() && text.size() <= max_bytes;
}

bool parse_field(char field, ByteView text, Command& command) {
  switch (field) {
    case 'i':
      return parse_name(text, kMaxIdBytes, command.key);
    case 'k':
      return parse_name(text, kMaxAccountBytes, command.key);
    case 's':
      return parse_name(text, kMaxAccountBytes, command.source);
    case 'h':
      return parse_name(text, kMaxIdBytes, command.source);
    case 'd':
      return parse_name(text, kMaxAccountBytes, command.destination) && text != command.source;
    case 'T':
      return parse_name(text, kMaxAccountBytes, command.destination);
    case 'a':
      return parse_positive_integer(text, command.amount);
    case 'f':
      command.key = text;
      return parse_positive_integer(text, command.amount);
    case 'c':
      return parse_positive_integer(text, command.count);
    default:
      command.data = text;
      return text.size() <= kMaxDataBytes;
  }
}

// The syntax of a command inside a transaction.
Syntax get_operation_syntax(CommandKind kind) {
  const auto [name, fields] = kSyntaxes.at(static_cast<size_t>(kind));
  return {name.substr(name.find('.') + 1), fields.substr(1, fields.size() - 2)};
}

bool take_keyword(std::span<const ByteView>& words, std::string_view keyword) {
  if (words.empty() || !matches_keyword(words.front(), keyword)) return false;
  words = words.subspan(1);
  return true;
}

bool take_field(char field, std::span<const ByteView>& words, Command& command) {
  return !words.empty() &&
         parse_field(field, std::exchange(words, words.subspan(1)).front(), command);
}

bool take_fields(std::string_view fields, std::span<const ByteView>& words, Command& command);

bool take_operations(std::span<const ByteView>& words, Command& command) {
  using enum CommandKind;
  constexpr std::array kKinds = {kCredit, kDebit, kTransfer, kCapture, kRelease, kAdjustHold};
  while (true) {
    const auto kind = std::ranges::find_if(kKinds, [&](CommandKind candidate) {
      return take_keyword(words, get_operation_syntax(candidate).name);
    });
    if (kind == kKinds.end()) break;
    Command& operation = command.operations.emplace_back(Command{.kind = *kind});
    if (!take_fields(get_operation_syntax(*kind).fields, words, operation)) return false;
  }
  return !command.operations.empty() && command.operations.size() <= kMaxOperations;
}

// `fields` are clauses, which may come in any order.
bool take_clauses(std::string_view fields, std::span<const ByteView>& words, Command& command) {
  const auto take_clause = [&](char field, std::string_view keyword) {
    return fields.find(field) != std::string_view::npos && take_keyword(words, keyword);
  };
  while (true) {
    if (command.destination.empty() && take_clause('T', "TO")) {
      if (!take_field('T', words, command)) return false;
    } else if (!command.data && take_clause('M', "MEMO")) {
      if (!take_field('M', words, command)) return false;
    } else if (!command.keeps_hold && take_clause('K', "KEEP")) {
      command.keeps_hold = true;
    } else {
      return true;
    }
  }
}

bool take_fields(std::string_view fields, std::span<const ByteView>& words, Command& command) {
  for (const char field : fields) {
    if (field == 'T' || field == 'M') return take_clauses(fields, words, command);
    if (field == '*') {
      words = {};
    } else if (!(field == 'O' ? take_operations(words, command)
                              : take_field(field, words, command))) {
      return false;
    }
  }
  return true;
}

// `texts` has the capacity for all integers, whose words point into it.
void add_canonical_words(const Syntax& syntax, const Command& command, Words& words,
                         IntegerTexts& texts) {
  const auto add = [&](auto... values) { (words.emplace_back(values), ...); };
  const auto add_integer = [&](int64_t value) {
    auto& text = texts.emplace_back();
    words.emplace_back(text.begin(), std::to_chars(text.begin(), text.end(), value).ptr);
  };
  add(syntax.name);
  for (const char field : syntax.fields) {
    if (field == 'i' || field == 'k') add(command.key);
    if (field == 's' || field == 'h') add(command.source);
    if (field == 'd') add(command.destination);
    if (field == 'a' || field == 'f') add_integer(command.amount);
    if (field == 'c') add_integer(command.count);
    if (field == 'p') add(command.data.value_or(ByteView{}));
    if (field == 'T' && !command.destination.empty()) add("TO", command.destination);
    if (field == 'K' && command.keeps_hold) add("KEEP");
    if (field == 'M' && command.data) add("MEMO", *command.data);
    if (field != 'O') continue;
    for (const Command& operation : command.operations) {
      add_canonical_words(get_operation_syntax(operation.kind), operation, words, texts);
    }
  }
}

}  // namespace

std::string_view get_command_name(CommandKind kind) {
  return kind == CommandKind::kOther ? "unknown command"
                                     : kSyntaxes[static_cast<size_t>(kind)].name;
}

Command parse_command(ByteView encoding) {
  RespReader reader(encoding);
  const auto count = static_cast<size_t>(reader.read_array_header());
  const ByteView name = reader.read_bulk_string();
  const auto syntax = std::ranges::find_if(
      kSyntaxes, [&](const Syntax& candidate) { return matches_keyword(name, candidate.name); });
  Command command{.kind = static_cast<CommandKind>(syntax - kSyntaxes.begin())};
  if (syntax == kSyntaxes.end() || count == 0 || count > kMaxWords) return command;
  Words arguments(count - 1);
  for (ByteView& argument : arguments) argument = reader.read_bulk_string();
  std::span<const ByteView> words(arguments.data(), arguments.size());
  command.is_valid = reader.is_ok() && take_fields(syntax->fields, words, command) && words.empty();
  return command;
}

uint64_t compute_fingerprint(const Command& command) {
  const std::array<uint64_t, 6> parts = {
      static_cast<uint64_t>(command.kind),   static_cast<uint64_t>(command.keeps_hold),
      static_cast<uint64_t>(command.amount), compute_checksum(command.source),
      compute_checksum(command.destination), command.data ? compute_checksum(*command.data) : 0};
  uint64_t fingerprint =
      compute_checksum({reinterpret_cast<const char*>(parts.data()), sizeof(parts)});
  for (const Command& operation : command.operations) {
    const uint64_t part = compute_fingerprint(operation);
    fingerprint =
        compute_checksum({reinterpret_cast<const char*>(&part), sizeof(part)}, fingerprint);
  }
  return fingerprint;
}

void append_canonical_command(Bytes& output, const Command& command) {
  const Syntax& syntax = kSyntaxes.at(static_cast<size_t>(command.kind));
  Words words;
  IntegerTexts texts;
  texts.reserve(command.operations.size());
  add_canonical_words(syntax, command, words, texts);
  append_command(output, {words.data(), words.size()});
}

}  // namespace cidrel::check
