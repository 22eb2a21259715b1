#include "net/tcp_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <boost/algorithm/hex.hpp>

#include "base/prefetch.h"
#include "net/tls_error.h"
#include "net/tls_record_layer.h"

namespace cidrel {
namespace {

// Bounds the ciphertext that a connection holds while its socket is full.
constexpr size_t kMaxEncryptedWriteBytes = size_t{32} << 10;

Transfer convert_socket_result(ssize_t result) {
  if (result > 0) return {StreamState::kOpen, static_cast<size_t>(result)};
  if (result == 0) return {StreamState::kEnded};
  if (errno == EAGAIN) return {StreamState::kBlocked};
  return {StreamState::kFailed, 0, make_system_error(errno, "the connection failed")};
}

// Returns the thread's empty scratch buffer.
Bytes& get_scratch_buffer() {
  thread_local Bytes buffer;
  buffer.clear();
  return buffer;
}

}  // namespace

struct TcpStream::OpenSslSession {
  explicit OpenSslSession(SSL_CTX* context) : ssl(SSL_new(context)) {}
  OpenSslSession(const OpenSslSession&) = delete;
  OpenSslSession& operator=(const OpenSslSession&) = delete;
  ~OpenSslSession() {
    SSL_free(ssl);
    for (Bytes* secret : {&parameters.read_secret, &parameters.write_secret}) {
      OPENSSL_cleanse(secret->data(), secret->size());
    }
  }

  SSL* ssl;
  TlsRecordLayer::Parameters parameters;
};

struct TcpStream::RecordSession {
  explicit RecordSession(const TlsRecordLayer::Parameters& parameters) : records(parameters) {}

  Bytes unread_plaintext;
  // The rest of a blocked write, and the number of plaintext bytes in that write.
  Bytes unsent_ciphertext;
  TlsRecordLayer records;
  size_t blocked_write_size = 0;
};

void prepare_stream_context(SSL_CTX* context) {
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_KTLS);  // The system's configuration may set it.
  // A session ticket would be a record under the traffic secret that the record layer takes over.
  SSL_CTX_set_num_tickets(context, 0);
  // This is OpenSSL's only interface to the secrets. A line is "LABEL CLIENT_RANDOM SECRET".
  SSL_CTX_set_keylog_callback(context, [](const SSL* ssl, const char* text) {
    auto& parameters = static_cast<TcpStream::OpenSslSession*>(SSL_get_app_data(ssl))->parameters;
    const std::string_view line(text);
    const bool is_of_client = line.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
    if (!is_of_client && !line.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
    Bytes& secret =
        is_of_client == parameters.is_client ? parameters.write_secret : parameters.read_secret;
    const std::string_view digits = line.substr(line.rfind(' ') + 1);
    secret.resize(digits.size() / 2);
    boost::algorithm::unhex(digits, secret.data());
  });
}

TcpStream::TcpStream() = default;
TcpStream::TcpStream(TcpStream&& other) noexcept = default;
TcpStream& TcpStream::operator=(TcpStream&& other) noexcept = default;
TcpStream::~TcpStream() = default;

TcpStream::TcpStream(Descriptor socket, SSL_CTX* tls_context, const char* server_host)
    : socket_(std::move(socket)) {
  if (tls_context == nullptr) return;
  openssl_session_ = std::make_unique<OpenSslSession>(tls_context);
  openssl_session_->parameters.is_client = server_host != nullptr;
  SSL* ssl = openssl_session_->ssl;
  CIDREL_ASSERT(ssl != nullptr && SSL_set_fd(ssl, socket_.get()) == 1 &&
                    SSL_set_app_data(ssl, openssl_session_.get()) == 1 &&
                    (server_host == nullptr || SSL_set1_host(ssl, server_host) == 1),
                "{}", take_tls_error());
  server_host != nullptr ? SSL_set_connect_state(ssl) : SSL_set_accept_state(ssl);
}

Result<bool> TcpStream::continue_handshake() {
  const Transfer transfer = advance_handshake();
  if (transfer.state == StreamState::kEnded) return make_error("connection closed");
  if (transfer.state == StreamState::kFailed) return transfer.error;
  return transfer.state == StreamState::kOpen;
}

Transfer TcpStream::advance_handshake() {
  if (!openssl_session_ || SSL_is_init_finished(openssl_session_->ssl) == 1) return {};
  SSL* ssl = openssl_session_->ssl;
  // SSL_get_error() would take a stale entry, left by any user of OpenSSL, for this call's failure.
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl);
  // The first data may have arrived together with the end of the handshake.
  is_socket_readable_ = result == 1;
  if (result != 1) return convert_openssl_result(result);
  TlsRecordLayer::Parameters& parameters = openssl_session_->parameters;
  parameters.cipher_suite = SSL_CIPHER_get_protocol_id(SSL_get_current_cipher(ssl));
  if (TlsRecordLayer::supports_cipher_suite(parameters.cipher_suite) &&
      SSL_SESSION_get_max_fragment_length(SSL_get_session(ssl)) ==
          TLSEXT_max_fragment_length_DISABLED) {
    // Without read-ahead, OpenSSL has read nothing beyond the handshake.
    record_session_ = std::make_unique<RecordSession>(parameters);
    openssl_session_.reset();
  } else {
    SSL_set_read_ahead(ssl, 1);
  }
  return {};
}

void TcpStream::record_events(uint32_t events) {
  has_peer_closed_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  // A read by OpenSSL may also wait for the socket to become writable.
  is_socket_readable_ |= (events & EPOLLIN) != 0 || has_peer_closed_ || openssl_session_;
  if (record_session_) {
    prefetch_line(record_session_.get());
    record_session_->records.prefetch_keys();
  }
}

size_t TcpStream::get_buffered_input_bytes() const {
  if (record_session_) {
    return record_session_->unread_plaintext.size() +
           record_session_->records.get_partial_record_bytes();
  }
  if (!openssl_session_) return 0;
  // OpenSSL keeps a buffer for the largest record. "RB" means that it awaits a record's body.
  const SSL* ssl = openssl_session_->ssl;
  return SSL_has_pending(ssl) == 1 || std::string_view(SSL_rstate_string(ssl)) == "RB"
             ? SSL3_RT_MAX_PACKET_SIZE
             : 0;
}

Transfer TcpStream::read(std::span<char> buffer) {
  if (Transfer transfer = advance_handshake(); transfer.state != StreamState::kOpen)
    return transfer;
  if (record_session_) return read_records(buffer);
  if (!openssl_session_) return read_socket(buffer);
  ERR_clear_error();
  const int result =
      SSL_read(openssl_session_->ssl, buffer.data(), static_cast<int>(buffer.size()));
  is_socket_readable_ = result > 0;
  return convert_openssl_result(result);
}

Transfer TcpStream::write(ByteView bytes) {
  if (Transfer transfer = advance_handshake(); transfer.state != StreamState::kOpen)
    return transfer;
  if (record_session_) return write_records(bytes);
  if (!openssl_session_) return write_socket(bytes);
  ERR_clear_error();
  return convert_openssl_result(
      SSL_write(openssl_session_->ssl, bytes.data(), static_cast<int>(bytes.size())));
}

Transfer TcpStream::read_socket(std::span<char> buffer) {
  Transfer transfer = convert_socket_result(::recv(socket_.get(), buffer.data(), buffer.size(), 0));
  // An end of input that arrived with the last data produces no further event.
  is_socket_readable_ = transfer.size == buffer.size() || (has_peer_closed_ && transfer.size > 0);
  return transfer;
}

Transfer TcpStream::write_socket(ByteView bytes) {
  return convert_socket_result(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

Transfer TcpStream::read_records(std::span<char> buffer) {
  RecordSession& session = *record_session_;
  ByteView plaintext = session.unread_plaintext;
  if (plaintext.empty() && !session.records.has_input_ended()) {
    Transfer transfer = read_socket(buffer);
    if (transfer.state != StreamState::kOpen) return transfer;
    Bytes& scratch = get_scratch_buffer();
    const Status status = session.records.decrypt_input({buffer.data(), transfer.size}, scratch);
    if (!status) {
      send_final_alert();
      return {StreamState::kFailed, 0, status.get_error()};
    }
    plaintext = scratch;
  }
  const size_t size = plaintext.copy(buffer.data(), buffer.size());
  const bool has_ended = session.records.has_input_ended();
  has_buffered_input_ = size < plaintext.size() || (has_ended && size > 0);
  if (size < plaintext.size() || !session.unread_plaintext.empty()) {
    Bytes(plaintext.substr(size)).swap(session.unread_plaintext);
  }
  if (size > 0) return {StreamState::kOpen, size};
  is_socket_readable_ &= !has_ended;
  return {has_ended ? StreamState::kEnded : StreamState::kBlocked};
}

Transfer TcpStream::write_records(ByteView bytes) {
  RecordSession& session = *record_session_;
  const bool is_resumed = !session.unsent_ciphertext.empty();
  const size_t size =
      is_resumed ? session.blocked_write_size : std::min(bytes.size(), kMaxEncryptedWriteBytes);
  ByteView ciphertext = session.unsent_ciphertext;
  if (!is_resumed) {
    Bytes& scratch = get_scratch_buffer();
    session.records.encrypt_output(bytes.substr(0, size), scratch);
    ciphertext = scratch;
  }
  Transfer transfer;
  while (!ciphertext.empty() && transfer.state == StreamState::kOpen) {
    transfer = write_socket(ciphertext);
    ciphertext.remove_prefix(transfer.size);
  }
  if (is_resumed || !ciphertext.empty()) {
    Bytes(ciphertext).swap(session.unsent_ciphertext);
    session.blocked_write_size = size;
  }
  return ciphertext.empty() ? Transfer{StreamState::kOpen, size} : transfer;
}

void TcpStream::send_final_alert() {
  // The peer could not parse an alert inside an incomplete record.
  if (!record_session_->unsent_ciphertext.empty()) return;
  Bytes& record = get_scratch_buffer();
  record_session_->records.append_final_alert(record);
  write_socket(record);
}

void TcpStream::shut_down() {
  if (record_session_) {
    send_final_alert();
  } else if (openssl_session_) {
    SSL_shutdown(openssl_session_->ssl);
    ERR_clear_error();
  }
  record_session_.reset();
  openssl_session_.reset();
  ::shutdown(socket_.get(), SHUT_WR);
  has_buffered_input_ = false;
  is_socket_readable_ = true;
}

Transfer TcpStream::convert_openssl_result(int result) {
  if (result > 0) return {StreamState::kOpen, static_cast<size_t>(result)};
  const int error_number = errno;
  const int error = SSL_get_error(openssl_session_->ssl, result);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return {StreamState::kBlocked};
  if (error == SSL_ERROR_ZERO_RETURN) return {StreamState::kEnded};
  return {StreamState::kFailed, 0,
          error == SSL_ERROR_SYSCALL && error_number != 0
              ? make_system_error(error_number, "the connection failed")
              : make_error("TLS failed: {}", take_tls_error())};
}

}  // namespace cidrel
