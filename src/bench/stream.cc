#include "bench/stream.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

namespace cidrel::bench {
namespace {

Result<size_t> convert_to_size(const Transfer& transfer) {
  if (transfer.state == StreamState::kFailed) return transfer.error;
  if (transfer.state == StreamState::kEnded) return make_error("the server closed the connection");
  return transfer.size;
}

}  // namespace

Result<Stream> Stream::connect(const Endpoint& server, SSL_CTX* tls_context) {
  Descriptor owner(
      ::socket(server.address.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int socket = owner.get();
  if (socket < 0) return make_system_error(errno, "cannot create a socket");
  const int enabled = 1;
  ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  // A reset on close leaves no TIME_WAIT entry, so that consecutive runs do not exhaust the ports.
  const linger reset_on_close{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket, SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof(reset_on_close));
  if (::connect(socket, server.address.get_data(), server.address.get_size()) != 0 &&
      errno != EINPROGRESS) {
    return make_system_error(errno, "cannot connect");
  }
  return Stream(std::move(owner), tls_context, server.host.c_str());
}

Result<size_t> Stream::read_some(std::span<char> buffer) {
  return convert_to_size(stream_.read(buffer));
}

Status Stream::write_some(Bytes& output) {
  size_t offset = 0;
  while (offset < output.size()) {
    const ByteView part = ByteView(output).substr(offset, size_t{1} << 30);
    CIDREL_ASSIGN_OR_RETURN(const size_t size, convert_to_size(stream_.write(part)));
    if (size == 0) break;
    offset += size;
  }
  output.erase(0, offset);
  return {};
}

void Stream::acknowledge_input() const {
  // An even value leaves the socket in the mode that delays later acknowledgements.
  const int mode = 2;
  ::setsockopt(get_socket(), IPPROTO_TCP, TCP_QUICKACK, &mode, sizeof(mode));
}

}  // namespace cidrel::bench
