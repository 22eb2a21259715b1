#include "node/json_text.h"

#include <fmt/compile.h>
#include <sodium.h>

#include <algorithm>

namespace cidrel {

std::string format_json_bytes(ByteView bytes) {
  const auto is_plain = [](char byte) {
    return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\';
  };
  if (std::ranges::all_of(bytes, is_plain)) return fmt::format(FMT_COMPILE("\"{}\""), bytes);
  using ErrorHandler = nlohmann::json::error_handler_t;
  const nlohmann::json value = bytes;
  std::string text = value.dump(-1, ' ', false, ErrorHandler::replace);
  if (text == value.dump(-1, ' ', false, ErrorHandler::ignore)) return text;
  text.resize(sodium_base64_encoded_len(bytes.size(), sodium_base64_VARIANT_ORIGINAL));
  return fmt::format(
      R"({{"base64":"{}"}})",
      sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const uint8_t*>(bytes.data()),
                        bytes.size(), sodium_base64_VARIANT_ORIGINAL));
}

}  // namespace cidrel
