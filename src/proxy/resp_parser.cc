#include "proxy/resp_parser.h"

#include <algorithm>
#include <array>

#include "state/client_words.h"

namespace cidrel {
namespace {

// Those of load balancers' health checks. Any other line, such as an HTTP request's first, ends the
// connection.
constexpr std::array<std::string_view, 4> kInlineCommands{"PING", "INFO", "AUTH", "QUIT"};
constexpr size_t kMaxInlineBytes = 512;
constexpr size_t kMinBulkStringBytes = sizeof("$0\r\n\r\n") - 1;
constexpr size_t kMaxLengthDigits = 18;

enum class HeaderState { kComplete, kIncomplete, kMalformed };

// Parses `type`, a decimal number and CRLF at `offset`, which it advances only on success.
HeaderState parse_header(ByteView input, char type, size_t& offset, uint64_t& number) {
  if (offset == input.size()) return HeaderState::kIncomplete;
  if (input[offset] != type) return HeaderState::kMalformed;
  const size_t first_digit = offset + 1;
  size_t end = first_digit;
  number = 0;
  for (; end < input.size() && input[end] >= '0' && input[end] <= '9'; ++end) {
    if (end - first_digit == kMaxLengthDigits) return HeaderState::kMalformed;
    number = number * 10 + static_cast<uint64_t>(input[end] - '0');
  }
  if (end == input.size()) return HeaderState::kIncomplete;
  if (end == first_digit || input[end] != '\r') return HeaderState::kMalformed;
  if (end + 1 == input.size()) return HeaderState::kIncomplete;
  if (input[end + 1] != '\n') return HeaderState::kMalformed;
  offset = end + 2;
  return HeaderState::kComplete;
}

Error make_header_error(std::string_view expected, ByteView found) {
  return make_error("Protocol error: expected {}, got {}", expected,
                    quote_client_text(found.substr(0, kMaxLengthDigits + 3)));
}

Error make_size_error(uint64_t size) {
  return make_error("Protocol error: the command announces at least {} bytes; the limit is {}",
                    size, kMaxCommandFrameBytes);
}

// Without `is_complete`, `line` may be any prefix of a command.
bool is_inline_command(ByteView line, bool is_complete) {
  const ByteView name = line.substr(0, line.find(' '));
  const bool has_arguments = name.size() < line.size();
  return std::ranges::any_of(kInlineCommands, [&](std::string_view command) {
    const size_t name_size = is_complete || has_arguments ? command.size() : name.size();
    return matches_keyword(name, command.substr(0, name_size));
  });
}

// Accepts kInlineCommands, and the empty line that `redis-cli --pipe` sends.
Result<size_t> parse_inline(ByteView input, std::vector<ByteView>& arguments) {
  const ByteView start = input.substr(0, kMaxInlineBytes);
  const size_t line_feed_index = start.find('\n');
  ByteView line = start.substr(0, line_feed_index);
  const bool has_terminator = line_feed_index != ByteView::npos || line.ends_with('\r');
  if (line.ends_with('\r')) line.remove_suffix(1);
  if (!line.empty() && !is_inline_command(line, has_terminator)) {
    // A later word may be a password.
    const size_t word_end = input.find_first_of(" \t\r\n", input.find_first_not_of(" \t"));
    return make_header_error("a RESP array or an inline PING, INFO, AUTH or QUIT",
                             input.substr(0, word_end));
  }
  if (line_feed_index == ByteView::npos) {
    if (start.size() < kMaxInlineBytes) return size_t{0};
    return make_error("Protocol error: an inline command has at most {} bytes", kMaxInlineBytes);
  }
  while (!line.empty()) {
    const ByteView word = line.substr(0, line.find(' '));
    line.remove_prefix(std::min(word.size() + 1, line.size()));
    if (word.starts_with('"') || word.starts_with('\''))
      return make_error("Protocol error: an inline command has no quoting; send a RESP array");
    if (!word.empty()) arguments.push_back(word);
  }
  return line_feed_index + 1;
}

}  // namespace

Result<size_t> RespParser::parse_command(ByteView input, std::vector<ByteView>& arguments) {
  arguments.clear();
  if (input.empty()) return size_t{0};
  if (input.front() != '*') return parse_inline(input, arguments);
  if (offset_ != 0) {
    // Views from earlier calls are gone, so a completed command is parsed once more from its start.
    CIDREL_ASSIGN_OR_RETURN(const size_t size, parse_array(input, arguments));
    if (size == 0) return size;
    arguments.clear();
  }
  return parse_array(input, arguments);
}

Result<size_t> RespParser::parse_array(ByteView input, std::vector<ByteView>& arguments) {
  size_t offset = offset_;
  uint64_t remaining_count = remaining_argument_count_;
  if (offset == 0) {
    const HeaderState state = parse_header(input, '*', offset, remaining_count);
    if (state == HeaderState::kIncomplete) return size_t{0};
    if (state == HeaderState::kMalformed) return make_header_error("an array length", input);
    const uint64_t minimum_size = offset + remaining_count * kMinBulkStringBytes;
    if (minimum_size > kMaxCommandFrameBytes) return make_size_error(minimum_size);
  }
  for (; remaining_count > 0; --remaining_count) {
    size_t start = offset;
    uint64_t length = 0;
    const HeaderState state = parse_header(input, '$', start, length);
    if (state == HeaderState::kIncomplete) break;
    if (state == HeaderState::kMalformed) {
      return make_header_error("'$' and a bulk string length", input.substr(offset));
    }
    const uint64_t end = start + length + 2;
    const uint64_t minimum_size = end + (remaining_count - 1) * kMinBulkStringBytes;
    if (minimum_size > kMaxCommandFrameBytes) return make_size_error(minimum_size);
    if (end > input.size()) break;
    if (input[end - 2] != '\r' || input[end - 1] != '\n') {
      return make_error("Protocol error: a bulk string of {} bytes is not followed by CRLF",
                        length);
    }
    arguments.emplace_back(input.data() + start, length);
    offset = end;
  }
  remaining_argument_count_ = static_cast<uint32_t>(remaining_count);
  offset_ = remaining_count == 0 ? 0 : static_cast<uint32_t>(offset);
  return remaining_count == 0 ? offset : 0;
}

}  // namespace cidrel
