#include "proxy/reply_renderer.h"

#include <algorithm>
#include <array>

namespace cidrel {
namespace {

void render_element(const ReplyElement& element, RespWriter& writer) {
  switch (element.type) {
    case ReplyElement::Type::kNull:
      return writer.write_null();
    case ReplyElement::Type::kInteger:
      return writer.write_number(element.integer);
    case ReplyElement::Type::kBytes:
      return writer.write_bulk_string(element.bytes);
    case ReplyElement::Type::kArray:
      return writer.write_array_header(element.integer);
  }
}

}  // namespace

void render_reply(const DecodedReply& reply, RespWriter& writer) {
  switch (reply.shape) {
    case ReplyShape::kNull:
      return writer.write_null();
    case ReplyShape::kPosition:
      return writer.write_integer(static_cast<int64_t>(reply.position.value));
    case ReplyShape::kError: {
      const std::string_view code = reply.error.substr(0, reply.error.find(' '));
      const size_t message_offset = std::min(code.size() + 1, reply.error.size());
      return writer.write_error(code, reply.error.substr(message_offset));
    }
    case ReplyShape::kLost:
      return writer.write_error(
          "TIMEOUT",
          "the reply to this pipelined read was lost in the network or a failover; send it again");
    case ReplyShape::kArray:
      writer.write_array_header(1 + reply.elements.size() - reply.nested_element_count);
      writer.write_integer(static_cast<int64_t>(reply.position.value));
      for (const ReplyElement& element : reply.get_elements()) render_element(element, writer);
  }
}

void render_log_info(const DecodedReply& reply, std::string_view log_id, RespWriter& writer) {
  constexpr std::array<std::string_view, 3> kNames = {"first_position", "archived_position",
                                                      "first_deduplicated_position"};
  const size_t count = std::min(kNames.size(), reply.elements.size());
  writer.write_map_header(2 + count);
  writer.write_field("log_id", log_id);
  writer.write_bulk_string("tail");
  writer.write_integer(static_cast<int64_t>(reply.position.value));
  for (size_t index = 0; index < count; ++index) {
    writer.write_bulk_string(kNames[index]);
    writer.write_integer(reply.elements[index].integer);
  }
}

}  // namespace cidrel
