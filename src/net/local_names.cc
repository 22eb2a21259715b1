#include "net/local_names.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>

namespace cidrel {
namespace {

// `call` is bind() or connect().
bool call_with_name(const Descriptor& socket, std::string_view name,
                    int (*call)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(&address.sun_path[1], sizeof(address.sun_path) - 1, "cidrel/{}", name);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

Descriptor open_local_socket() { return Descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)); }

}  // namespace

Descriptor bind_local_name(std::string_view name) {
  Descriptor socket = open_local_socket();
  if (!call_with_name(socket, name, bind)) return {};
  return socket;
}

std::vector<int> remove_named_cores(std::string_view kind, std::vector<int> cores) {
  const Descriptor socket = open_local_socket();
  std::erase_if(cores, [&](int core) {
    return call_with_name(socket, fmt::format("{}/{}", kind, core), connect);
  });
  return cores;
}

// The file shows each null byte of a name, the leading one and the padding, as '@'.
std::vector<std::string> list_local_names(std::string_view prefix) {
  const std::string marker = fmt::format(" @cidrel/{}", prefix);
  std::vector<std::string> names;
  std::ifstream file("/proc/thread-self/net/unix");
  for (std::string line; std::getline(file, line);) {
    const size_t offset = line.find(marker);
    if (offset == std::string::npos) continue;
    const size_t start = offset + marker.size();
    names.push_back(line.substr(start, line.find('@', start) - start));
  }
  return names;
}

}  // namespace cidrel
