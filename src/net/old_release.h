#pragma once

#include <fmt/format.h>

#include <string>

#include "base/result.h"

namespace cidrel {

// `node` is a name or an address. Release 0.1.0 announces no settings that could be compared.
inline std::string describe_old_release(std::string_view node) {
  return fmt::format("{} runs release 0.1.0, with message version 4", node);
}

// Both earlier releases send datagram version 1.
inline std::string describe_old_sender(std::string_view node, uint8_t message_version) {
  return message_version == 4 ? describe_old_release(node)
                              : fmt::format("{} runs release 0.2.0, with message version 5", node);
}

// Whether a call has failed because the node's release lacks the method.
inline bool indicates_missing_method(const Error& error) {
  return error.message.find("has no method") != std::string::npos;
}

}  // namespace cidrel
