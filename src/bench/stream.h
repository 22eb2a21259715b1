#pragma once

#include <span>

#include "bench/endpoints.h"
#include "net/tcp_stream.h"

namespace cidrel::bench {

// A TcpStream whose failures and end are errors. Connecting and the TLS handshake advance inside
// the first reads and writes.
class Stream {
 public:
  Stream() = default;
  explicit Stream(Descriptor socket, SSL_CTX* tls_context = nullptr, const char* host = nullptr)
      : stream_(std::move(socket), tls_context, host) {}
  static Result<Stream> connect(const Endpoint& server, SSL_CTX* tls_context);

  bool is_open() const { return get_socket() >= 0; }
  int get_socket() const { return stream_.get_socket(); }
  void record_events(uint32_t events) { stream_.record_events(events); }
  bool is_readable() const { return stream_.is_readable(); }

  // Returns 0 if no byte is ready.
  Result<size_t> read_some(std::span<char> buffer);
  // Writes as much as the socket takes, and removes it from `output`.
  Status write_some(Bytes& output);
  // Sends the pending TCP acknowledgement now.
  void acknowledge_input() const;

 private:
  TcpStream stream_;
};

}  // namespace cidrel::bench
