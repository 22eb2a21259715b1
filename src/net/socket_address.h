#pragma once

#include <netinet/in.h>

#include <string>
#include <string_view>

#include "base/result.h"
#include "os/descriptor.h"

namespace cidrel {

// An IPv4 or IPv6 address with a port. The default value has the family AF_UNSPEC.
class SocketAddress {
 public:
  static constexpr socklen_t kCapacity = sizeof(sockaddr_in6);

  // Resolves "host:port" or "[IPv6 address]:port", which blocks for a host name. With AF_UNSPEC,
  // IPv4 is preferred.
  static Result<SocketAddress> resolve(std::string_view address, int family = AF_UNSPEC);
  // Returns the local address of a bound socket.
  static SocketAddress get_bound_address(int socket);

  int get_family() const { return storage_.sin6_family; }
  // Both families keep the port at the same offset.
  uint16_t get_port() const { return ntohs(storage_.sin6_port); }
  in_addr get_ipv4_host() const;
  in6_addr get_ipv6_host() const { return storage_.sin6_addr; }
  bool is_loopback() const;
  // Whether an interface of this host has the address. Blocks.
  bool is_local() const;
  // Returns the wildcard address of the same family, with the same port.
  SocketAddress to_wildcard() const;
  // Returns the same address with port 0, for which bind() chooses a free port.
  SocketAddress to_ephemeral_port() const;
  std::string to_string() const;

  const sockaddr* get_data() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  sockaddr* get_data() { return reinterpret_cast<sockaddr*>(&storage_); }
  socklen_t get_size() const { return get_family() == AF_INET ? sizeof(sockaddr_in) : kCapacity; }
  bool operator==(const SocketAddress& other) const;

 private:
  sockaddr_in6 storage_{};
};

// Returns the address at which a node listens, given the one at which others reach it. A numeric
// address or "localhost" is used as it is. Any other name yields the wildcard address, because
// locally it may resolve to loopback or to the public side of a NAT.
Result<SocketAddress> resolve_listen_address(std::string_view address);

// Returns a non-blocking TCP socket that listens at `address`.
Result<Descriptor> open_listening_socket(const SocketAddress& address);

}  // namespace cidrel
