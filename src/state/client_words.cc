#include "state/client_words.h"

#include <algorithm>
#include <charconv>

namespace cidrel {

Result<uint64_t> parse_number(std::string_view name, ByteView word, uint64_t minimum,
                              uint64_t maximum) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), value);
  if (error != std::errc() || end != word.data() + word.size() || value < minimum ||
      value > maximum) {
    return make_error("{} must be an integer in decimal digits, from {} to {}, but is {}", name,
                      minimum, maximum, quote_client_text(word));
  }
  return value;
}

bool matches_keyword(ByteView text, std::string_view keyword) {
  return std::ranges::equal(text, keyword, [](char character, char expected) {
    return (character >= 'a' && character <= 'z' ? character - ('a' - 'A') : character) == expected;
  });
}

std::string quote_client_text(ByteView text) {
  constexpr size_t kMaxQuotedBytes = 64;
  std::string quoted = "'";
  for (const char character : text.substr(0, kMaxQuotedBytes)) {
    const bool is_plain = character >= ' ' && character <= '~' && character != '\\';
    quoted += is_plain ? std::string(1, character)
                       : fmt::format("\\x{:02x}", static_cast<uint8_t>(character));
  }
  return quoted + (text.size() > kMaxQuotedBytes ? "...'" : "'");
}

}  // namespace cidrel
