#include "proxy/reply_renderer.h"

#include <algorithm>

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
      writer.write_array_header(1 + reply.elements.size());
      writer.write_integer(static_cast<int64_t>(reply.position.value));
      for (const ReplyElement& element : reply.get_elements()) render_element(element, writer);
  }
}

}  // namespace cidrel
