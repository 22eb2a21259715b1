#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "base/bytes.h"
#include "base/result.h"

namespace cidrel {

// Returns `value` on one line. Bytes that are not UTF-8 become U+FFFD.
template <typename Json>
std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

// Returns a JSON string, or {"base64": ...} if `bytes` is not UTF-8.
std::string format_json_bytes(ByteView bytes);

inline Result<nlohmann::json> parse_json(ByteView text) {
  nlohmann::json value = nlohmann::json::parse(text, nullptr, false);
  if (value.is_discarded()) return make_error("{} bytes of input are not valid JSON", text.size());
  return value;
}

}  // namespace cidrel
