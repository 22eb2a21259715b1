#pragma once

#include <string_view>

namespace cidrel {

// Returns the host of "host:port". Clients share the work before their login by host.
inline std::string_view get_peer_host(std::string_view peer_address) {
  return peer_address.substr(0, peer_address.rfind(':'));
}

}  // namespace cidrel
