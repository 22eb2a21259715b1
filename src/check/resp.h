#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>

#include "base/bytes.h"

// The client's side of RESP: writes commands, and reads the value types that Cidrel replies with.

namespace cidrel::check {

void append_array_header(Bytes& output, size_t element_count);
void append_integer(Bytes& output, int64_t value);
void append_bulk_string(Bytes& output, ByteView value);
void append_command(Bytes& output, std::span<const ByteView> arguments);
Bytes encode_command(std::initializer_list<ByteView> arguments);

// Reads values from the front of untrusted bytes. After a failure, reads yield zeros.
class RespReader {
 public:
  enum class State { kOk, kTruncated, kMalformed };

  explicit RespReader(ByteView input) : input_(input) {}

  bool is_ok() const { return state_ == State::kOk; }
  State get_state() const { return state_; }
  ByteView get_remainder() const { return input_; }

  int64_t read_array_header() { return read_number('*'); }
  int64_t read_map_header() {
    return input_.starts_with('%') ? read_number('%') : read_array_header() / 2;
  }
  int64_t read_integer() { return read_number(':'); }
  ByteView read_bulk_string() { return read_payload(read_number('$')); }
  // Returns the encoding of the next value, of any type.
  ByteView read_value();

 private:
  static constexpr int64_t kMaxLength = int64_t{1} << 32;

  // Most numbers are counts and lengths of one or two digits.
  int64_t read_number(char type) {
    const auto is_digit = [](char byte) { return byte >= '0' && byte <= '9'; };
    if (input_.size() < 5 || input_[0] != type || !is_digit(input_[1]))
      return read_any_number(type);
    const bool has_second_digit = is_digit(input_[2]);
    const size_t end = has_second_digit ? 3 : 2;
    if (input_[end] != '\r' || input_[end + 1] != '\n') return read_any_number(type);
    const int value = has_second_digit ? 10 * (input_[1] - '0') + input_[2] - '0' : input_[1] - '0';
    input_.remove_prefix(end + 2);
    return value;
  }
  ByteView read_payload(int64_t size) {
    const bool is_size_valid = size >= 0 && size <= kMaxLength;
    const bool is_complete = input_.size() >= static_cast<size_t>(size) + 2;
    if (!is_size_valid || !is_complete || input_[size] != '\r' || input_[size + 1] != '\n') {
      mark_failed(is_size_valid && !is_complete ? State::kTruncated : State::kMalformed);
      return {};
    }
    const ByteView payload(input_.data(), size);
    input_.remove_prefix(size + 2);
    return payload;
  }
  int64_t read_any_number(char type);
  ByteView read_line();
  void mark_failed(State state);

  ByteView input_;
  State state_ = State::kOk;
};

bool is_null_reply(ByteView reply);
// Returns the first word of an error reply, or an empty string for any other reply.
ByteView get_error_code(ByteView reply);
// Renders an encoded value on one line, escaped and abbreviated.
std::string describe_value(ByteView value);
std::string describe_string(ByteView bytes);

}  // namespace cidrel::check
