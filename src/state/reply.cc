#include "state/reply.h"

namespace cidrel {
namespace {

bool decode_element(ByteReader& reader, std::span<const std::string_view> status_names,
                    ReplyElement& element) {
  using enum ElementTag;
  ElementTag tag{};
  reader.read(tag);
  if (tag >= kFirstStatus) {
    const size_t status = static_cast<size_t>(tag) - static_cast<size_t>(kFirstStatus);
    if (status >= status_names.size()) return false;
    element = {.type = ReplyElement::Type::kBytes, .bytes = status_names[status]};
  } else if (tag == kInteger || tag == kComplementedInteger) {
    const auto value = static_cast<int64_t>(reader.read_varint());
    element = {.type = ReplyElement::Type::kInteger, .integer = tag == kInteger ? value : ~value};
  } else if (tag == kBytes) {
    element = {.type = ReplyElement::Type::kBytes, .bytes = reader.read_raw(reader.read_varint())};
  } else if (tag == kArray) {
    const uint64_t element_count = reader.read_varint();
    if (element_count > reader.get_remainder().size()) return false;
    element = {.type = ReplyElement::Type::kArray, .integer = static_cast<int64_t>(element_count)};
  } else if (tag == kNull) {
    element = {};
  } else {
    return false;
  }
  return reader.is_ok();
}

}  // namespace

bool decode_reply(ByteView encoded, std::span<const std::string_view> status_names,
                  DecodedReply& reply) {
  ByteReader reader(encoded);
  reply.position = {};
  reply.error = {};
  reply.elements.clear();
  reply.nested_element_count = 0;
  if (!reader.read(reply.shape) || reply.shape > ReplyShape::kLost) return false;
  if (reply.shape == ReplyShape::kError) {
    reply.error = reader.get_remainder();
    return true;
  }
  if (reply.shape == ReplyShape::kPosition || reply.shape == ReplyShape::kArray) {
    reply.position = {reader.read_varint()};
  }
  size_t missing_count = 0;  // Of the nested arrays so far.
  while (!reader.get_remainder().empty()) {
    if (reply.shape != ReplyShape::kArray) return false;
    ReplyElement& element = reply.elements.emplace_back();
    if (!decode_element(reader, status_names, element)) return false;
    if (missing_count > 0) --missing_count;
    if (element.type != ReplyElement::Type::kArray) continue;
    missing_count += element.integer;
    reply.nested_element_count += element.integer;
  }
  return reader.is_ok() && missing_count == 0;
}

}  // namespace cidrel
