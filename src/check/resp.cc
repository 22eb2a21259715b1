#include "check/resp.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace cidrel::check {
namespace {

constexpr size_t kMaxNumberLineBytes = 24;

// Returns the end of the line.
char* write_number_line(char* output, char type, int64_t value) {
  *output = type;
  char* end = std::to_chars(output + 1, output + kMaxNumberLineBytes - 2, value).ptr;
  return std::copy_n("\r\n", 2, end);
}

void append_number_line(Bytes& output, char type, int64_t value) {
  char line[kMaxNumberLineBytes];
  output.append(line, write_number_line(line, type, value) - line);
}

// Appends the concatenation of the bulk strings with one resize of `output`.
void append_bulk_strings(Bytes& output, std::span<const ByteView> values) {
  const size_t offset = output.size();
  size_t max_size = offset;
  for (const ByteView value : values) max_size += kMaxNumberLineBytes + value.size() + 2;
  output.resize(max_size);
  char* end = output.data() + offset;
  for (const ByteView value : values) {
    end = write_number_line(end, '$', std::ssize(value));
    end = std::copy_n("\r\n", 2, std::ranges::copy(value, end).out);
  }
  output.erase(end - output.data());
}

std::string describe_nested_value(ByteView value, int depth) {
  constexpr int kMaxDepth = 4;
  constexpr int64_t kMaxElements = 10;
  if (is_null_reply(value)) return "null";
  RespReader reader(value);
  std::string text;
  if (value.starts_with(':')) {
    text = std::to_string(reader.read_integer());
  } else if (value.starts_with('$')) {
    text = describe_string(reader.read_bulk_string());
  } else if (value.starts_with('*') && depth < kMaxDepth) {
    const int64_t count = reader.read_array_header();
    for (int64_t index = 0; index < std::min(count, kMaxElements); ++index) {
      text += (index > 0 ? ", " : "") + describe_nested_value(reader.read_value(), depth + 1);
    }
    text = fmt::format("[{}{}]", text, count > kMaxElements ? ", ..." : "");
  }
  return reader.is_ok() && !text.empty() ? text : describe_string(value);
}

}  // namespace

void append_array_header(Bytes& output, size_t element_count) {
  append_number_line(output, '*', static_cast<int64_t>(element_count));
}

void append_integer(Bytes& output, int64_t value) { append_number_line(output, ':', value); }

void append_bulk_string(Bytes& output, ByteView value) { append_bulk_strings(output, {&value, 1}); }

void append_command(Bytes& output, std::span<const ByteView> arguments) {
  append_array_header(output, arguments.size());
  append_bulk_strings(output, arguments);
}

Bytes encode_command(std::initializer_list<ByteView> arguments) {
  Bytes output;
  append_command(output, arguments);
  return output;
}

void RespReader::mark_failed(State state) {
  if (is_ok()) state_ = state;
  input_ = {};
}

int64_t RespReader::read_any_number(char type) {
  if (!input_.empty() && input_.front() == type) {
    int64_t value = 0;
    const char* input_end = input_.data() + input_.size();
    const auto [end, error] = std::from_chars(input_.data() + 1, input_end, value);
    if (error == std::errc{} && input_end - end >= 2 && end[0] == '\r' && end[1] == '\n') {
      input_.remove_prefix(end + 2 - input_.data());
      return value;
    }
  }
  const bool may_continue =
      input_.empty() || (input_.front() == type && input_.size() < kMaxNumberLineBytes &&
                         input_.find('\n') == ByteView::npos);
  mark_failed(may_continue ? State::kTruncated : State::kMalformed);
  return 0;
}

ByteView RespReader::read_line() {
  const size_t size = input_.find("\r\n");
  if (size != ByteView::npos) return read_payload(static_cast<int64_t>(size));
  mark_failed(State::kTruncated);
  return {};
}

ByteView RespReader::read_value() {
  const ByteView start = input_;
  for (int64_t remaining_count = 1; remaining_count > 0 && is_ok(); --remaining_count) {
    const char type = input_.empty() ? ':' : input_.front();
    if (type == ':') {
      read_integer();
    } else if (type == '$' || type == '=') {
      if (const int64_t size = read_number(type); size != -1) read_payload(size);
    } else if (type == '*' || type == '%') {
      const int64_t count = read_number(type);
      if (count < -1 || count > kMaxLength) {
        mark_failed(State::kMalformed);
      } else if (count > 0) {
        remaining_count += type == '%' ? 2 * count : count;
      }
    } else if (type == '+' || type == '-' || type == '_') {
      read_line();
    } else {
      mark_failed(State::kMalformed);
    }
  }
  return is_ok() ? start.substr(0, start.size() - input_.size()) : ByteView{};
}

bool is_null_reply(ByteView reply) {
  return reply == "$-1\r\n" || reply == "*-1\r\n" || reply == "_\r\n";
}

ByteView get_error_code(ByteView reply) {
  return reply.starts_with('-') ? reply.substr(1, reply.find_first_of(" \r") - 1) : ByteView{};
}

std::string describe_value(ByteView value) { return describe_nested_value(value, 0); }

std::string describe_string(ByteView bytes) {
  constexpr size_t kMaxBytes = 160;
  std::string text = "\"";
  for (const char byte : bytes.substr(0, kMaxBytes)) {
    const bool is_plain = byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\';
    text += is_plain ? std::string(1, byte) : fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
  }
  return text + (bytes.size() > kMaxBytes ? "\"..." : "\"");
}

}  // namespace cidrel::check
