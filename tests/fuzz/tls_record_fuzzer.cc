// Compares TlsRecordLayer with an OpenSSL connection that has the same secrets. Both receive the
// same records, which have valid tags and arbitrary content. A second OpenSSL connection, the peer,
// decrypts what the record layer sends.

#include <openssl/err.h>
#include <openssl/hmac.h>

#include <boost/algorithm/hex.hpp>

#include "base/codec.h"
#include "net/tls_record_layer.h"
#include "support/tls_certificate.h"

namespace cidrel {
namespace {

constexpr std::array kSuiteNames{"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                                 "TLS_CHACHA20_POLY1305_SHA256"};
constexpr size_t kTagBytes = 16;
constexpr size_t kMaxContentBytes = size_t{1} << 14;
constexpr size_t kMaxStepCount = 64;
// Beyond the largest valid record, and within the 16 bits of a record's length.
constexpr size_t kMaxFillerBytes = 17'000;
constexpr size_t kMaxStepContentBytes = 4096;

uint8_t* cast_to_octets(Bytes& bytes) { return reinterpret_cast<uint8_t*>(bytes.data()); }

// An OpenSSL connection on memory buffers.
struct Endpoint {
  static SSL_CTX* create_context() {
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    install_self_signed_certificate(context);
    SSL_CTX_set1_groups_list(context, "X25519");
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_keylog_callback(context, [](const SSL* ssl, const char* text) {
      const std::string_view line(text);
      if (!line.starts_with(SSL_is_server(ssl) ? "SERVER_TRAFFIC_SECRET_0 "
                                               : "CLIENT_TRAFFIC_SECRET_0 ")) {
        return;
      }
      static_cast<Endpoint*>(SSL_get_app_data(ssl))->write_secret =
          boost::algorithm::unhex(Bytes(line.substr(line.rfind(' ') + 1)));
    });
    SSL_CTX_set_msg_callback(context, [](int is_sent, int, int content_type, const void* data,
                                         size_t size, SSL* ssl, void*) {
      const ByteView message(static_cast<const char*>(data), size);
      if (is_sent || content_type != SSL3_RT_HANDSHAKE || message[0] != SSL3_MT_KEY_UPDATE) return;
      Endpoint& endpoint = *static_cast<Endpoint*>(SSL_get_app_data(ssl));
      endpoint.has_received_update = true;
      endpoint.has_received_update_request |= message.back() == SSL_KEY_UPDATE_REQUESTED;
    });
    return context;
  }

  Endpoint(const char* suite_name, bool is_client) {
    static SSL_CTX* const context = create_context();
    ssl.reset(SSL_new(context), SSL_free);
    SSL_set_app_data(ssl.get(), this);
    SSL_set_ciphersuites(ssl.get(), suite_name);
    SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    is_client ? SSL_set_connect_state(ssl.get()) : SSL_set_accept_state(ssl.get());
  }

  Bytes take_output() const {
    Bytes output(BIO_ctrl_pending(SSL_get_wbio(ssl.get())), '\0');
    BIO_read(SSL_get_wbio(ssl.get()), output.data(), static_cast<int>(output.size()));
    return output;
  }

  // Continues the handshake, or appends to `plaintext`.
  void receive_input(ByteView input) {
    if (!is_open()) return;
    BIO_write(SSL_get_rbio(ssl.get()), input.data(), static_cast<int>(input.size()));
    ERR_clear_error();
    std::array<char, kMaxContentBytes> buffer;
    int size = 0;
    while ((size = SSL_read(ssl.get(), buffer.data(), buffer.size())) > 0) {
      plaintext.append(buffer.data(), size);
    }
    read_result = SSL_get_error(ssl.get(), size);
    failure_reason = ERR_GET_REASON(ERR_peek_error());
    // OpenSSL's result for a close_notify that follows user_canceled, if its level is not warning.
    if (read_result == SSL_ERROR_SYSCALL && SSL_get_shutdown(ssl.get()) == SSL_RECEIVED_SHUTDOWN) {
      read_result = SSL_ERROR_ZERO_RETURN;
    }
  }

  bool is_open() const { return read_result == SSL_ERROR_WANT_READ; }

  std::shared_ptr<SSL> ssl;
  Bytes write_secret;
  Bytes plaintext;
  int read_result = SSL_ERROR_WANT_READ;
  int failure_reason = 0;
  bool has_received_update = false;
  bool has_received_update_request = false;
};

// Protects any inner plaintext, which SSL_write() cannot. It shares no code with TlsRecordLayer.
class RecordEncryptor {
 public:
  RecordEncryptor(const SSL_CIPHER* suite, Bytes secret)
      : cipher_(EVP_get_cipherbynid(SSL_CIPHER_get_cipher_nid(suite))),
        digest_(SSL_CIPHER_get_handshake_digest(suite)),
        secret_(std::move(secret)) {}

  void update_key() {
    secret_ = expand_label("traffic upd", secret_.size());
    sequence_ = 0;
  }

  Bytes encrypt_record(Bytes body) {
    static_assert(2 * kMaxStepCount + 2 < 256, "the sequence number has one byte");
    Bytes key = expand_label("key", EVP_CIPHER_get_key_length(cipher_));
    Bytes nonce = expand_label("iv", 12);
    cast_to_octets(nonce)[11] ^= sequence_++;
    const size_t record_size = body.size() + kTagBytes;
    Bytes header{23, 3, 3, static_cast<char>(record_size >> 8), static_cast<char>(record_size)};
    Bytes tag(kTagBytes, '\0');
    const std::shared_ptr<EVP_CIPHER_CTX> owner(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    EVP_CIPHER_CTX* context = owner.get();
    int size = 0;
    CIDREL_ASSERT(EVP_EncryptInit(context, cipher_, cast_to_octets(key), cast_to_octets(nonce)) &&
                  EVP_EncryptUpdate(context, nullptr, &size, cast_to_octets(header), 5) &&
                  EVP_EncryptUpdate(context, cast_to_octets(body), &size, cast_to_octets(body),
                                    static_cast<int>(body.size())) &&
                  EVP_EncryptFinal(context, cast_to_octets(tag), &size) &&
                  EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag.data()));
    return header + body + tag;
  }

 private:
  // HKDF-Expand-Label, for a `size` of at most one digest.
  Bytes expand_label(const Bytes& label, size_t size) {
    Bytes input = Bytes{0, static_cast<char>(size), static_cast<char>(6 + label.size())} +
                  "tls13 " + label + Bytes{0, 1};
    Bytes output(EVP_MAX_MD_SIZE, '\0');
    HMAC(digest_, secret_.data(), static_cast<int>(secret_.size()), cast_to_octets(input),
         input.size(), cast_to_octets(output), nullptr);
    return output.substr(0, size);
  }

  const EVP_CIPHER* cipher_;
  const EVP_MD* digest_;
  Bytes secret_;
  uint8_t sequence_ = 0;
};

struct Scenario {
  uint8_t suite_index = 0;
  bool is_client = false;
  uint8_t max_records_per_key = 0;  // 0 means no limit.
  CIDREL_FIELDS(suite_index, is_client, max_records_per_key)
};

enum class Action : uint8_t {
  kQueueRecord,
  kQueuePaddedRecord,
  kQueueLongRecord,
  kQueueKeyUpdate,
  kQueueSessionTicket,
  kQueuePreviousRecord,
  kUpdateKeyWithoutMessage,
  kFlipQueuedBit,
  kDeliverBytes,
  kWriteData,
  kCount
};

struct Step {
  uint8_t action = 0;
  uint16_t number = 0;  // A size or an offset, depending on the action.
  ByteView content;     // A record's content ends with its type.
  CIDREL_FIELDS(action, number, content)
};

class Comparison {
 public:
  // `reference` has completed its handshake with `peer`.
  Comparison(const Scenario& scenario, Endpoint& reference, Endpoint& peer)
      : reference_(reference),
        peer_(peer),
        encryptor_(SSL_get_current_cipher(peer.ssl.get()), peer.write_secret),
        layer_({.cipher_suite = SSL_CIPHER_get_protocol_id(SSL_get_current_cipher(peer.ssl.get())),
                .is_client = scenario.is_client,
                .read_secret = peer.write_secret,
                .write_secret = reference.write_secret,
                .max_records_per_key = scenario.max_records_per_key == 0
                                           ? UINT64_MAX
                                           : scenario.max_records_per_key}) {}

  void run_step(const Step& step) {
    const Bytes content(step.content.substr(0, kMaxStepContentBytes));
    const size_t filler_size = step.number % kMaxFillerBytes;
    switch (static_cast<Action>(step.action % static_cast<uint8_t>(Action::kCount))) {
      case Action::kQueueRecord:
        return queue_record(content);
      case Action::kQueuePaddedRecord:
        return queue_record(content + Bytes(filler_size, '\0'));
      case Action::kQueueLongRecord:
        return queue_record(Bytes(filler_size, 'x') + content);
      case Action::kQueueKeyUpdate:
        queue_handshake_message({SSL3_MT_KEY_UPDATE, 0, 0, 1, content.empty()}, step.number);
        return encryptor_.update_key();
      case Action::kQueueSessionTicket:
        return queue_handshake_message(
            {SSL3_MT_NEWSESSION_TICKET, 0, 0, 14, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 1, 't', 0, 0},
            step.number);
      case Action::kQueuePreviousRecord:
        queued_bytes_ += previous_record_;
        return;
      case Action::kUpdateKeyWithoutMessage:
        return encryptor_.update_key();
      case Action::kFlipQueuedBit:
        if (queued_bytes_.empty()) return;
        cast_to_octets(queued_bytes_)[step.number / 8 % queued_bytes_.size()] ^= 1
                                                                                 << step.number % 8;
        return;
      case Action::kDeliverBytes:
        return deliver_bytes(step.number);
      default:
        return write_data(Bytes(step.number, 'w') + content);
    }
  }

  // One side may reject a record at its header, while the other waits for the rest. So the results
  // are compared after enough valid data to complete any record or message.
  void compare_results() {
    queue_record(Bytes(kMaxContentBytes, 'e') + char{SSL3_RT_APPLICATION_DATA});
    queue_record(Bytes(kMaxContentBytes, 'e') + char{SSL3_RT_APPLICATION_DATA});
    deliver_bytes(queued_bytes_.size());
    CIDREL_ASSERT(!has_oversized_record_ || !status_ || layer_.has_input_ended());
    if (has_layer_applied_extra_check()) {
      CIDREL_ASSERT(reference_.plaintext.starts_with(plaintext_));
    } else if (has_reference_applied_extra_check()) {
      CIDREL_ASSERT(plaintext_.starts_with(reference_.plaintext));
    } else {
      const int read_result = !status_                   ? SSL_ERROR_SSL
                              : layer_.has_input_ended() ? SSL_ERROR_ZERO_RETURN
                                                         : SSL_ERROR_WANT_READ;
      CIDREL_ASSERT(read_result == reference_.read_result && plaintext_ == reference_.plaintext,
                    "result {} after {} bytes ({}); OpenSSL has {} after {} bytes (reason {})",
                    read_result, plaintext_.size(), status_ ? "" : status_.get_error().message,
                    reference_.read_result, reference_.plaintext.size(), reference_.failure_reason);
      compare_final_alerts();
    }
  }

 private:
  void queue_record(Bytes inner_plaintext) {
    has_oversized_record_ |= inner_plaintext.size() > kMaxContentBytes + 1;
    previous_record_ = encryptor_.encrypt_record(std::move(inner_plaintext));
    queued_bytes_ += previous_record_;
  }

  void queue_handshake_message(const Bytes& message, size_t split_offset) {
    split_offset %= message.size();
    if (split_offset > 0) queue_record(message.substr(0, split_offset) + char{SSL3_RT_HANDSHAKE});
    queue_record(message.substr(split_offset) + char{SSL3_RT_HANDSHAKE});
  }

  void deliver_bytes(size_t size) {
    const Bytes input = queued_bytes_.substr(0, size);
    queued_bytes_.erase(0, size);
    reference_.receive_input(input);
    if (status_) status_ = layer_.decrypt_input(input, plaintext_);
  }

  void write_data(ByteView data) {
    if (data.empty() || !status_) return;
    Bytes records;
    layer_.encrypt_output(data, records);
    peer_.receive_input(records);
    CIDREL_ASSERT(peer_.is_open() && std::exchange(peer_.plaintext, {}) == data);
    const bool is_update_due = std::exchange(reference_.has_received_update_request, false);
    CIDREL_ASSERT(std::exchange(peer_.has_received_update, false) || !is_update_due ||
                  !reference_.is_open());
  }

  // OpenSSL has no limit on key updates, and does not count padding toward a record's size as RFC
  // 8446, section 5.4, requires.
  bool has_layer_applied_extra_check() const {
    if (status_) return false;
    const std::string& message = status_.get_error().message;
    return message.ends_with("key updates in one read") ||
           (has_oversized_record_ && message.ends_with("has invalid content"));
  }

  // TlsRecordLayer discards session tickets, empty records and user_canceled alerts, whereas
  // OpenSSL parses the first and counts the others.
  bool has_reference_applied_extra_check() const {
    const int reason = reference_.failure_reason;
    return reason == SSL_R_RECORD_TOO_SMALL || reason == SSL_R_TOO_MANY_WARN_ALERTS ||
           (SSL_get_state(reference_.ssl.get()) == TLS_ST_CR_SESSION_TICKET &&
            (reason == SSL_R_LENGTH_MISMATCH || reason == SSL_R_BAD_EXTENSION ||
             reason == SSL_R_EXCESSIVE_MESSAGE_SIZE));
  }

  void compare_final_alerts() {
    Bytes alert;
    layer_.append_final_alert(alert);
    peer_.receive_input(alert);
    const bool has_peer_sent_alert = SSL_get_shutdown(reference_.ssl.get()) & SSL_RECEIVED_SHUTDOWN;
    const int expected_result = status_               ? SSL_ERROR_ZERO_RETURN
                                : has_peer_sent_alert ? SSL_ERROR_WANT_READ
                                                      : SSL_ERROR_SSL;
    CIDREL_ASSERT(
        peer_.read_result == expected_result &&
            (expected_result != SSL_ERROR_SSL || peer_.failure_reason > SSL_AD_REASON_OFFSET),
        "the peer has result {} (reason {}); expected {}, after {}", peer_.read_result,
        peer_.failure_reason, expected_result, status_ ? "" : status_.get_error().message);
  }

  Endpoint& reference_;
  Endpoint& peer_;
  RecordEncryptor encryptor_;
  TlsRecordLayer layer_;
  Status status_;
  bool has_oversized_record_ = false;
  Bytes plaintext_;
  Bytes queued_bytes_;
  Bytes previous_record_;
};

// `input` is a Scenario and a sequence of Steps.
void compare_record_layers(ByteView input) {
  ByteReader reader(input);
  Scenario scenario;
  if (!reader.read(scenario)) return;
  const char* suite_name = kSuiteNames[scenario.suite_index % kSuiteNames.size()];
  Endpoint reference(suite_name, scenario.is_client);
  Endpoint peer(suite_name, !scenario.is_client);
  while (!SSL_is_init_finished(reference.ssl.get()) || !SSL_is_init_finished(peer.ssl.get())) {
    reference.receive_input(peer.take_output());
    peer.receive_input(reference.take_output());
    CIDREL_ASSERT(reference.is_open() && peer.is_open());
  }
  Comparison comparison(scenario, reference, peer);
  Step step;
  for (size_t count = 0; count < kMaxStepCount && reader.read(step); ++count) {
    comparison.run_step(step);
  }
  comparison.compare_results();
}

}  // namespace
}  // namespace cidrel

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  cidrel::compare_record_layers({reinterpret_cast<const char*>(data), size});
  return 0;
}
