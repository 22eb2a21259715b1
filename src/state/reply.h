#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/append_buffer.h"
#include "base/codec.h"
#include "base/types.h"

// The encoded reply of one command: a ReplyShape byte, then
//   kNull      nothing
//   kPosition  a varint
//   kError     the text, which starts with the error code
//   kArray     the position as a varint, then elements up to the end
//   kLost      nothing: the first reply of a repeated read is gone. It fits every reply bound.
// An element is a tag byte and its value. A status is the tag alone, so a ledger write's reply
// takes about 16 bytes.

namespace cidrel {

// An index into CommandTable::get_status_names().
using StatusCode = uint8_t;
inline constexpr StatusCode kStatusOk = 0;
inline constexpr StatusCode kStatusCancelled = 1;
inline constexpr StatusCode kFirstApplicationStatus = 2;
inline constexpr size_t kMaxStatusCount = 128;

// Bounds the encoding of the shape and position, of an integer, and of a string's prefix.
inline constexpr size_t kMaxEncodedIntegerBytes = 11;

enum class ReplyShape : uint8_t { kNull, kPosition, kError, kArray, kLost };

// A status is kFirstStatus plus its code.
enum class ElementTag : uint8_t {
  kNull,
  kInteger,
  kComplementedInteger,
  kBytes,
  kArray,
  kFirstStatus = 128
};

// Appends one reply to a buffer.
class ReplyWriter {
 public:
  explicit ReplyWriter(AppendBuffer& output) : output_(output) {}

  // For the executor: exactly one of these starts a reply.
  void write_null() { output_.append_value(ReplyShape::kNull); }
  void write_lost() { output_.append_value(ReplyShape::kLost); }
  void write_position(Position position) {
    output_.append_value(ReplyShape::kPosition);
    output_.append_varint(position.value);
  }
  void write_error(std::string_view text) {
    output_.append_value(ReplyShape::kError);
    output_.append(text);
  }
  void begin_array(Position position) {
    output_.append_value(ReplyShape::kArray);
    output_.append_varint(position.value);
  }

  // For a state machine: the elements that follow the position.
  void add_status(StatusCode status) {
    output_.append_value<uint8_t>(static_cast<uint8_t>(ElementTag::kFirstStatus) + status);
  }
  void add_integer(int64_t value) {
    output_.append_value(value < 0 ? ElementTag::kComplementedInteger : ElementTag::kInteger);
    output_.append_varint(static_cast<uint64_t>(value < 0 ? ~value : value));
  }
  void add_bytes(ByteView bytes) {
    output_.append_value(ElementTag::kBytes);
    output_.append_with_length(bytes);
  }
  void add_null() { output_.append_value(ElementTag::kNull); }
  // The next `element_count` elements form one nested array.
  void add_array(size_t element_count) {
    output_.append_value(ElementTag::kArray);
    output_.append_varint(element_count);
  }

 private:
  AppendBuffer& output_;
};

struct ReplyElement {
  // A status decodes as kBytes. A kArray is followed by its `integer` elements.
  enum class Type : uint8_t { kNull, kInteger, kBytes, kArray };
  Type type = Type::kNull;
  int64_t integer = 0;
  ByteView bytes;
};

// In RESP, kPosition is an integer, and kArray is [position, elements...].
struct DecodedReply {
  ReplyShape shape = ReplyShape::kNull;
  Position position;
  std::string_view error;
  std::vector<ReplyElement> elements;
  size_t nested_element_count = 0;  // Those of `elements` that belong to a nested array.

  std::span<const ReplyElement> get_elements() const { return elements; }
};

// Returns false if `encoded` is malformed. `reply` may be reused; its views point into the inputs.
bool decode_reply(ByteView encoded, std::span<const std::string_view> status_names,
                  DecodedReply& reply);

}  // namespace cidrel
