#include "proxy/resp_writer.h"

#include <array>
#include <charconv>

namespace cidrel {

void RespWriter::write_map_header(size_t pair_count) {
  if (format_.version == RespVersion::kResp3) {
    write_number_line('%', static_cast<int64_t>(pair_count));
  } else {
    write_array_header(2 * pair_count);
  }
}

void RespWriter::write_set_header(size_t count) {
  write_number_line(format_.version == RespVersion::kResp3 ? '~' : '*',
                    static_cast<int64_t>(count));
}

void RespWriter::write_number(int64_t value) {
  format_.has_string_numbers ? write_bulk_string(std::to_string(value)) : write_integer(value);
}

void RespWriter::write_bulk_string(ByteView bytes) {
  write_number_line('$', static_cast<int64_t>(bytes.size()));
  output_.append(bytes);
  output_.push_back('\r');
  output_.push_back('\n');
}

void RespWriter::write_null() {
  output_.append(format_.version == RespVersion::kResp3 ? "_\r\n" : "$-1\r\n");
}

void RespWriter::write_simple_string(std::string_view text) {
  output_.push_back('+');
  write_text_line(text);
}

void RespWriter::write_error(std::string_view code, std::string_view message) {
  output_.append("-").append(code).append(" ");
  write_text_line(message);
}

void RespWriter::write_number_line(char type, int64_t number) {
  std::array<char, 24> line;
  line[0] = type;
  char* end = std::to_chars(line.data() + 1, line.data() + line.size() - 2, number).ptr;
  *end++ = '\r';
  *end++ = '\n';
  output_.append(line.data(), static_cast<size_t>(end - line.data()));
}

void RespWriter::write_text_line(std::string_view text) {
  for (const char character : text) {
    output_.push_back(static_cast<uint8_t>(character) < ' ' ? ' ' : character);
  }
  output_.append("\r\n");
}

}  // namespace cidrel
