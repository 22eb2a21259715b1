#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/result.h"
#include "os/descriptor.h"

namespace cidrel {

enum class StreamState { kOpen, kBlocked, kEnded, kFailed };

struct Transfer {
  StreamState state = StreamState::kOpen;
  size_t size = 0;  // Positive exactly in the state kOpen.
  Error error{};    // In the state kFailed.
};

// Must be called on each context that is passed to a TcpStream.
void prepare_stream_context(SSL_CTX* context);

// A non-blocking TCP socket, with or without TLS, for edge-triggered epoll. It infers from a short
// read that the socket is empty, so a request costs one read and not two. OpenSSL performs the
// handshake. With TLS 1.3, a TlsRecordLayer then replaces it. The process must ignore SIGPIPE.
class TcpStream {
 public:
  TcpStream();
  // `tls_context` may be null. With a `server_host` the stream is a client, which verifies that
  // name.
  TcpStream(Descriptor socket, SSL_CTX* tls_context, const char* server_host = nullptr);
  TcpStream(TcpStream&& other) noexcept;
  TcpStream& operator=(TcpStream&& other) noexcept;
  ~TcpStream();

  int get_socket() const { return socket_.get(); }

  // Advances the TLS handshake, and returns whether it is complete. It may run on any thread, while
  // no other function is called. Otherwise read() and write() advance the handshake.
  Result<bool> continue_handshake();

  // Records the EPOLL* bits of an event.
  void record_events(uint32_t events);
  // False if read() is known to block until the next event. It may be true after kBlocked.
  bool is_readable() const { return is_socket_readable_ || has_buffered_input_; }
  // The memory of received TLS records that read() has not returned.
  size_t get_buffered_input_bytes() const;

  Transfer read(std::span<char> buffer);
  // After kBlocked, the next call must start with the same bytes.
  Transfer write(ByteView bytes);
  // Ends TLS and the sending side. Later reads return raw bytes, for the caller to discard.
  void shut_down();

 private:
  struct OpenSslSession;
  struct RecordSession;
  friend void prepare_stream_context(SSL_CTX* context);

  Transfer read_socket(std::span<char> buffer);
  Transfer write_socket(ByteView bytes);
  Transfer read_records(std::span<char> buffer);
  Transfer write_records(ByteView bytes);
  void send_final_alert();
  // Returns the state kOpen once the handshake is complete.
  Transfer advance_handshake();
  Transfer convert_openssl_result(int result);

  Descriptor socket_;
  bool is_socket_readable_ = true;
  bool has_buffered_input_ = false;
  bool has_peer_closed_ = false;
  // At most one is set.
  std::unique_ptr<OpenSslSession> openssl_session_;
  std::unique_ptr<RecordSession> record_session_;
};

}  // namespace cidrel
