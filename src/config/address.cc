#include "config/address.h"

#include <algorithm>
#include <cctype>
#include <charconv>

namespace cidrel {

Result<HostPort> parse_host_port(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  const std::string_view punctuation = has_brackets ? ":.%-_" : ".-_";
  const bool is_host_valid = !host.empty() && std::ranges::all_of(host, [&](char character) {
    return std::isalnum(static_cast<unsigned char>(character)) != 0 ||
           punctuation.find(character) != std::string_view::npos;
  });

  uint16_t port = 0;
  const char* end = text.data() + text.size();
  if (colon == std::string_view::npos || !is_host_valid ||
      std::from_chars(text.data() + colon + 1, end, port).ptr != end || port == 0) {
    // In a URL or a connection string, a password precedes the '@' or follows a '='.
    std::string quoted(text);
    if (const size_t index = quoted.find('='); index != std::string::npos)
      quoted.replace(quoted.find('@', index) == std::string::npos ? index + 1 : 0,
                     std::string::npos, "REDACTED");
    if (const size_t index = quoted.rfind('@'); index != std::string::npos)
      quoted.replace(0, index, "REDACTED");
    return make_error("expected host:port or [IPv6 address]:port with port 1 to 65535, got '{}'",
                      quoted);
  }
  return HostPort{std::string(host), port};
}

std::string format_host_port(const HostPort& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", address.host, address.port)
                 : fmt::format("{}:{}", address.host, address.port);
}

}  // namespace cidrel
