#include "net/socket_address.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <netdb.h>

#include <array>
#include <cstring>
#include <memory>

namespace cidrel {
namespace {

std::string extract_host(std::string_view address) {
  std::string_view host = address.substr(0, address.rfind(':'));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return std::string(host);
}

bool is_numeric_host(const std::string& host) {
  in_addr ipv4_address{};
  return host.find(':') != std::string::npos ||
         inet_pton(AF_INET, host.c_str(), &ipv4_address) == 1;
}

}  // namespace

Result<SocketAddress> SocketAddress::resolve(std::string_view address, int family) {
  const size_t colon_offset = address.rfind(':');
  if (colon_offset == std::string_view::npos) {
    return Error{fmt::format("address '{}' is not of the form host:port", address), EINVAL};
  }
  const std::string port(address.substr(colon_offset + 1));
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_family = family, .ai_socktype = SOCK_DGRAM};
  addrinfo* list = nullptr;
  if (const int code = getaddrinfo(extract_host(address).c_str(), port.c_str(), &hints, &list)) {
    const char* family_text = family == AF_INET ? " to IPv4" : family == AF_INET6 ? " to IPv6" : "";
    return Error{fmt::format("cannot resolve '{}'{}: {}", address, family_text, gai_strerror(code)),
                 EHOSTUNREACH};
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> list_owner(list, freeaddrinfo);
  const addrinfo* chosen = list;
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (chosen == nullptr) chosen = list;
  SocketAddress result;
  std::memcpy(result.get_data(), chosen->ai_addr, std::min(chosen->ai_addrlen, kCapacity));
  return result;
}

SocketAddress SocketAddress::get_bound_address(int socket) {
  SocketAddress result;
  socklen_t size = kCapacity;
  getsockname(socket, result.get_data(), &size);
  return result;
}

in_addr SocketAddress::get_ipv4_host() const {
  sockaddr_in ipv4_address{};
  std::memcpy(&ipv4_address, &storage_, sizeof(ipv4_address));
  return ipv4_address.sin_addr;
}

bool SocketAddress::is_loopback() const {
  if (get_family() != AF_INET) return IN6_IS_ADDR_LOOPBACK(&storage_.sin6_addr);
  return ntohl(get_ipv4_host().s_addr) >> 24 == IN_LOOPBACKNET;
}

// A successful bind() would prove nothing under net.ipv4.ip_nonlocal_bind.
bool SocketAddress::is_local() const {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) return false;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list_owner(list, freeifaddrs);
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != get_family()) continue;
    SocketAddress local_address;
    std::memcpy(local_address.get_data(), entry->ifa_addr, get_size());
    if (local_address == to_ephemeral_port()) return true;
  }
  return false;
}

SocketAddress SocketAddress::to_wildcard() const {
  SocketAddress result;
  result.storage_.sin6_family = storage_.sin6_family;
  result.storage_.sin6_port = storage_.sin6_port;
  return result;
}

SocketAddress SocketAddress::to_ephemeral_port() const {
  SocketAddress address = *this;
  address.storage_.sin6_port = 0;
  return address;
}

std::string SocketAddress::to_string() const {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(get_data(), get_size(), host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return get_family() == AF_INET6 ? fmt::format("[{}]:{}", host.data(), get_port())
                                  : fmt::format("{}:{}", host.data(), get_port());
}

bool SocketAddress::operator==(const SocketAddress& other) const {
  return std::memcmp(get_data(), other.get_data(), get_size()) == 0;
}

Result<SocketAddress> resolve_listen_address(std::string_view address) {
  CIDREL_ASSIGN_OR_RETURN(const SocketAddress resolved, SocketAddress::resolve(address));
  const std::string host = extract_host(address);
  return host == "localhost" || is_numeric_host(host) ? resolved : resolved.to_wildcard();
}

Result<Descriptor> open_listening_socket(const SocketAddress& address) {
  Descriptor listener(socket(address.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  // The kernel caps the backlog at net.core.somaxconn.
  constexpr int kBacklog = 65535;
  if (!listener.is_open() ||
      setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      bind(listener.get(), address.get_data(), address.get_size()) != 0 ||
      listen(listener.get(), kBacklog) != 0) {
    const int error_number = errno;
    return make_system_error(error_number, "cannot listen on TCP {}", address.to_string());
  }
  return listener;
}

}  // namespace cidrel
