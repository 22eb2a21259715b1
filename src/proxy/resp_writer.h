#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"

namespace cidrel {

enum class RespVersion : uint8_t { kResp2 = 2, kResp3 = 3 };

struct RespFormat {
  RespVersion version = RespVersion::kResp2;
  bool has_string_numbers = false;  // See RespWriter::write_number().
  auto operator<=>(const RespFormat&) const = default;
};

// Appends RESP values to a buffer. A header is followed by that many elements, or pairs for a map.
class RespWriter {
 public:
  RespWriter(Bytes& output, RespFormat format) : output_(output), format_(format) {}
  RespWriter(Bytes& output, RespVersion version) : RespWriter(output, RespFormat{version}) {}

  void set_version(RespVersion version) { format_.version = version; }

  void write_array_header(size_t count) { write_number_line('*', static_cast<int64_t>(count)); }
  void write_map_header(size_t pair_count);
  void write_set_header(size_t count);
  void write_integer(int64_t value) { write_number_line(':', value); }
  // Writes a value of the state machine, which may exceed 2^53: an integer, or a decimal bulk
  // string for a client that would round it.
  void write_number(int64_t value);
  void write_bulk_string(ByteView bytes);
  void write_null();
  // Writes a pair of a map.
  void write_field(std::string_view key, ByteView value) {
    write_bulk_string(key);
    write_bulk_string(value);
  }
  // Control characters in `text` and `message` become spaces, so neither can break the framing.
  void write_simple_string(std::string_view text);
  void write_error(std::string_view code, std::string_view message);

 private:
  void write_number_line(char type, int64_t number);
  void write_text_line(std::string_view text);

  Bytes& output_;
  RespFormat format_;
};

}  // namespace cidrel
