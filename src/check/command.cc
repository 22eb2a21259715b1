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
constexpr size_t kMaxListSize = 1000;
constexpr size_t kMaxWords = 1 + kMaxListSize;
using Words = boost::container::small_vector<ByteView, 10>;
using IntegerTexts = boost::container::small_vector<std::array<char, 20>, 8>;
constexpr size_t kMaxIdBytes = 255;
constexpr size_t kMaxAccountBytes = 128;
constexpr size_t kMaxCurrencyBytes = 8;
constexpr size_t kMaxDataBytes = 65536;

// One letter for each argument after the name:
//   i key, an ID          k key, an account      s source account    h source hold
//   d destination         a amount               p payload           f `from`      c `count`
//   t tick or window      l limit                n `count` of holds  o operations
//   x list of holds       y list of accounts     * any further arguments
// An upper-case letter is an option: see get_keyword().
struct Syntax {
  std::string_view name;
  std::string_view fields;
};
constexpr std::array<Syntax, kCommandKindCount + 3> kSyntaxes = {{
    {"LOG.APPEND", "ip"},
    {"LEDGER.CREDIT", "isaM"},
    {"LEDGER.DEBIT", "isaFM"},
    {"LEDGER.TRANSFER", "isdaFM"},
    {"LEDGER.HOLD", "isaEM"},
    {"LEDGER.CAPTURE", "ihaTKM"},
    {"LEDGER.RELEASE", "ihM"},
    {"LEDGER.ADJUSTHOLD", "ihaEM"},
    {"LEDGER.TRANSACTION", "ioM"},
    {"LEDGER.SETACCOUNT", "isCOZM"},
    {"LEDGER.EXPIRE", "itx"},
    {"REQUEST.CANCEL", "iS"},
    {"LEDGER.BALANCE", "k"},
    {"LEDGER.GETHOLD", "i"},
    {"REQUEST.GET", "iS"},
    {"LOG.TAIL", ""},
    {"LOG.READ", "fc*"},
    {"LEDGER.GETACCOUNT", "k"},
    {"LEDGER.BALANCES", "y"},
    {"LEDGER.GETCOUNTER", "k"},
    {"LEDGER.DUEHOLDS", "tn"},
    {"LOG.INFO", ""},
    {"unknown command", ""},
    {"LEDGER.INCREMENT", "istalM"},
    {"LEDGER.DELETECOUNTER", "isM"},
}};

bool is_option(char field) { return field >= 'A' && field <= 'Z'; }

std::string_view get_keyword(char option) {
  switch (option) {
    case 'C':
      return "CURRENCY";
    case 'E':
      return "EXPIRESAT";
    case 'F':
      return "FORCE";
    case 'K':
      return "KEEP";
    case 'O':
      return "OVERDRAFT";
    case 'S':
      return "SINCE";
    case 'T':
      return "TO";
    case 'Z':
      return "FROZEN";
    default:
      return "MEMO";
  }
}

bool has_option(const Command& command, char option) {
  switch (option) {
    case 'C':
      return !command.currency.empty();
    case 'E':
    case 'S':
      return command.tick != kAbsentInteger;
    case 'F':
      return command.is_forced;
    case 'K':
      return command.keeps_hold;
    case 'O':
      return command.limit != kAbsentInteger;
    case 'T':
      return !command.destination.empty();
    case 'Z':
      return command.frozen != kAbsentInteger;
    default:
      return command.data.has_value();
  }
}

bool matches_keyword(ByteView argument, std::string_view keyword) {
  return std::ranges::equal(argument, keyword, [](char left, char right) {
    return (left >= 'a' && left <= 'z' ? left - 'a' + 'A' : left) == right;
  });
}

bool parse_integer(ByteView text, int64_t minimum, int64_t& value) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc{} && end == text.end() && value >= minimum && text.front() != '-';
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
      return parse_integer(text, 1, command.amount);
    case 'f':
      command.key = text;
      return parse_integer(text, 1, command.amount);
    case 'c':
      return parse_integer(text, 1, command.count);
    case 'n':
      return parse_integer(text, 1, command.count) &&
             std::cmp_less_equal(command.count, kMaxListSize);
    case 't':
    case 'E':
    case 'S':
      return parse_integer(text, 0, command.tick);
    case 'l':
    case 'O':
      return parse_integer(text, 0, command.limit);
    case 'C':
      return parse_name(text, kMaxCurrencyBytes, command.currency);
    case 'Z': {
      int64_t value = 0;
      if (!parse_integer(text, 0, value) || value > 1) return false;
      command.frozen = static_cast<int8_t>(value);
      return true;
    }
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
  constexpr std::array kKinds = {kCredit,     kDebit, kTransfer,   kCapture,   kRelease,
                                 kAdjustHold, kHold,  kSetAccount, kIncrement, kDeleteCounter};
  while (true) {
    const auto kind = std::ranges::find_if(kKinds, [&](CommandKind candidate) {
      return take_keyword(words, get_operation_syntax(candidate).name);
    });
    if (kind == kKinds.end()) break;
    Command& operation = command.operations.emplace_back(Command{.kind = *kind});
    if (!take_fields(get_operation_syntax(*kind).fields, words, operation)) return false;
  }
  return !command.operations.empty() && command.operations.size() <= kMaxOperations &&
         std::ranges::count(command.operations, kHold, &Command::kind) <= 1;
}

// They may come in any order.
bool take_options(std::string_view options, std::span<const ByteView>& words, Command& command) {
  while (true) {
    const auto option = std::ranges::find_if(options, [&](char candidate) {
      return !has_option(command, candidate) && take_keyword(words, get_keyword(candidate));
    });
    if (option == options.end()) return true;
    if (*option == 'K' || *option == 'F') {
      (*option == 'K' ? command.keeps_hold : command.is_forced) = true;
    } else if (!take_field(*option, words, command)) {
      return false;
    }
  }
}

bool take_list(char element_field, size_t max_size, std::span<const ByteView>& words,
               Command& command) {
  while (!words.empty()) {
    if (!take_field(element_field, words, command.operations.emplace_back())) return false;
  }
  return !command.operations.empty() && command.operations.size() <= max_size;
}

bool take_fields(std::string_view fields, std::span<const ByteView>& words, Command& command) {
  for (; !fields.empty() && !is_option(fields.front()); fields.remove_prefix(1)) {
    const char field = fields.front();
    if (field == 'x') return take_list('h', kMaxOperations, words, command);
    if (field == 'y') return take_list('s', kMaxListSize, words, command);
    if (field == '*') {
      words = {};
    } else if (!(field == 'o' ? take_operations(words, command)
                              : take_field(field, words, command))) {
      return false;
    }
  }
  return take_options(fields, words, command);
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
    if (is_option(field)) {
      if (!has_option(command, field)) continue;
      add(get_keyword(field));
    }
    if (field == 'i' || field == 'k') add(command.key);
    if (field == 's' || field == 'h') add(command.source);
    if (field == 'd' || field == 'T') add(command.destination);
    if (field == 'a' || field == 'f') add_integer(command.amount);
    if (field == 'c' || field == 'n') add_integer(command.count);
    if (field == 't' || field == 'E' || field == 'S') add_integer(command.tick);
    if (field == 'l' || field == 'O') add_integer(command.limit);
    if (field == 'Z') add_integer(command.frozen);
    if (field == 'C') add(command.currency);
    if (field == 'p' || field == 'M') add(command.data.value_or(ByteView{}));
    if (field != 'o' && field != 'x' && field != 'y') continue;
    for (const Command& element : command.operations) {
      field == 'o' ? add_canonical_words(get_operation_syntax(element.kind), element, words, texts)
                   : add(element.source);
    }
  }
}

}  // namespace

std::string_view get_command_name(CommandKind kind) {
  return kSyntaxes[static_cast<size_t>(kind)].name;
}

Command parse_command(ByteView encoding) {
  RespReader reader(encoding);
  const auto count = static_cast<size_t>(reader.read_array_header());
  const ByteView name = reader.read_bulk_string();
  const auto syntax = std::ranges::find_if(
      kSyntaxes.begin(), kSyntaxes.begin() + kCommandKindCount,
      [&](const Syntax& candidate) { return matches_keyword(name, candidate.name); });
  Command command{.kind = static_cast<CommandKind>(syntax - kSyntaxes.begin())};
  if (command.kind == CommandKind::kOther || count == 0 || count > kMaxWords) return command;
  Words arguments(count - 1);
  for (ByteView& argument : arguments) argument = reader.read_bulk_string();
  std::span<const ByteView> words(arguments.data(), arguments.size());
  command.is_valid = reader.is_ok() && take_fields(syntax->fields, words, command) && words.empty();
  return command;
}

uint64_t compute_fingerprint(const Command& command) {
  const std::array<uint64_t, 11> parts = {
      static_cast<uint64_t>(command.kind),      static_cast<uint64_t>(command.keeps_hold),
      static_cast<uint64_t>(command.amount),    compute_checksum(command.source),
      compute_checksum(command.destination),    command.data ? compute_checksum(*command.data) : 0,
      static_cast<uint64_t>(command.is_forced), static_cast<uint64_t>(command.frozen),
      static_cast<uint64_t>(command.tick),      static_cast<uint64_t>(command.limit),
      compute_checksum(command.currency)};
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
  texts.reserve(3 * command.operations.size());
  add_canonical_words(syntax, command, words, texts);
  append_command(output, {words.data(), words.size()});
}

}  // namespace cidrel::check
