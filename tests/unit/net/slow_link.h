#pragma once

#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "net/socket_address.h"
#include "os/descriptor.h"

namespace cidrel {

// Forwards one connection at a time to `server`, and returns at most 32 KiB in each 20 ms.
inline void forward_slowly(const std::stop_token& stop_token, int listener,
                           const SocketAddress& server) {
  Bytes buffer(32 << 10, '\0');
  const auto forward_bytes = [&](const pollfd& source, const pollfd& destination) {
    if (source.revents == 0) return true;
    const ssize_t size = recv(source.fd, buffer.data(), buffer.size(), 0);
    return size > 0 && send(destination.fd, buffer.data(), size, MSG_NOSIGNAL) == size;
  };
  while (!stop_token.stop_requested()) {
    if (pollfd request{listener, POLLIN}; poll(&request, 1, 10) <= 0) continue;
    const Descriptor caller(accept(listener, nullptr, nullptr));
    const Descriptor callee(socket(AF_INET, SOCK_STREAM, 0));
    ASSERT_EQ(connect(callee.get(), server.get_data(), server.get_size()), 0);
    std::array<pollfd, 2> ends{{{caller.get(), POLLIN}, {callee.get(), POLLIN}}};
    while (!stop_token.stop_requested() && poll(ends.data(), ends.size(), 10) >= 0 &&
           forward_bytes(ends[0], ends[1]) && forward_bytes(ends[1], ends[0])) {
      if (ends[1].revents != 0) std::this_thread::sleep_for(20ms);
    }
  }
}

}  // namespace cidrel
