#include "net/tls_record_layer.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>
#include <sodium.h>

#include <algorithm>
#include <memory>

#include "base/prefetch.h"
#include "net/tls_error.h"

namespace cidrel {
namespace {

constexpr size_t kHeaderBytes = 5;
constexpr size_t kTagBytes = 16;
constexpr size_t kMaxContentBytes = size_t{1} << 14;
constexpr size_t kMaxCiphertextBytes = kMaxContentBytes + 256;
constexpr ByteView kHeaderPrefix = "\x17\x03\x03";

constexpr size_t kHandshakeHeaderBytes = 4;
constexpr size_t kMaxSessionTicketBytes = size_t{1} << 17;
// Each costs several key derivations, and a peer needs one in millions of records.
constexpr uint8_t kMaxKeyUpdatesPerInput = 8;
constexpr ByteView kKeyUpdate{"\x18\0\0\x01\0", 5};
constexpr ByteView kKeyUpdateWithRequest{"\x18\0\0\x01\x01", 5};

constexpr uint16_t kAes256Suite = 0x1302;
constexpr size_t kMaxSodiumBytes = 512;

struct CipherSuite {
  uint16_t number;
  const char* cipher_name;
  const char* digest_name;
  size_t key_bytes;
};

constexpr std::array<CipherSuite, 3> kCipherSuites{{{0x1301, "AES-128-GCM", "SHA256", 16},
                                                    {kAes256Suite, "AES-256-GCM", "SHA384", 32},
                                                    {0x1303, "ChaCha20-Poly1305", "SHA256", 32}}};

size_t find_suite_index(uint16_t number) {
  return std::ranges::find(kCipherSuites, number, &CipherSuite::number) - kCipherSuites.begin();
}

EVP_CIPHER_CTX* get_thread_cipher_context(size_t suite_index) {
  using ContextPointer =
      std::unique_ptr<EVP_CIPHER_CTX,
                      decltype([](auto* context) { EVP_CIPHER_CTX_free(context); })>;
  thread_local std::array<ContextPointer, kCipherSuites.size()> contexts;
  ContextPointer& context = contexts[suite_index];
  if (!context) {
    context.reset(EVP_CIPHER_CTX_new());
    const EVP_CIPHER* cipher = EVP_get_cipherbyname(kCipherSuites[suite_index].cipher_name);
    CIDREL_ASSERT(EVP_CipherInit_ex(context.get(), cipher, nullptr, nullptr, nullptr, 1) == 1, "{}",
                  take_tls_error());
  }
  return context.get();
}

// For a short record libsodium takes half of OpenSSL's time, most of which is parameter lookups by
// name. It has only AES-256, and needs AES-NI.
bool prefers_sodium(const CipherSuite& suite, size_t content_size) {
  static const bool is_available = sodium_init() >= 0 && crypto_aead_aes256gcm_is_available() == 1;
  return suite.number == kAes256Suite && content_size <= kMaxSodiumBytes && is_available;
}

uint8_t* cast_to_octets(char* bytes) { return reinterpret_cast<uint8_t*>(bytes); }
const uint8_t* cast_to_octets(ByteView bytes) {
  return reinterpret_cast<const uint8_t*>(bytes.data());
}

// HKDF-Expand-Label with an empty context (RFC 8446, section 7.1).
void expand_label(const CipherSuite& suite, ByteView secret, ByteView label, void* output,
                  size_t size) {
  const auto make_octet_parameter = [](const char* name, ByteView value) {
    return OSSL_PARAM_construct_octet_string(name, const_cast<char*>(value.data()), value.size());
  };
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>(suite.digest_name),
                                       0),
      make_octet_parameter(OSSL_KDF_PARAM_KEY, secret),
      make_octet_parameter(OSSL_KDF_PARAM_PREFIX, "tls13 "),
      make_octet_parameter(OSSL_KDF_PARAM_LABEL, label),
      OSSL_PARAM_construct_end()};
  EVP_KDF* function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  EVP_KDF_CTX* context = EVP_KDF_CTX_new(function);
  CIDREL_ASSERT(
      EVP_KDF_derive(context, static_cast<uint8_t*>(output), size, parameters.data()) == 1, "{}",
      take_tls_error());
  EVP_KDF_CTX_free(context);
  EVP_KDF_free(function);
}

size_t decode_big_endian(ByteView bytes) {
  size_t value = 0;
  for (const char byte : bytes) value = (value << 8) | static_cast<uint8_t>(byte);
  return value;
}

}  // namespace

bool TlsRecordLayer::supports_cipher_suite(uint16_t cipher_suite) {
  return find_suite_index(cipher_suite) < kCipherSuites.size();
}

TlsRecordLayer::TlsRecordLayer(const Parameters& parameters)
    : max_records_per_key_(parameters.max_records_per_key),
      suite_index_(static_cast<uint8_t>(find_suite_index(parameters.cipher_suite))),
      is_client_(parameters.is_client),
      final_alert_(SSL_AD_CLOSE_NOTIFY),
      read_secret_(parameters.read_secret),
      write_secret_(parameters.write_secret) {
  CIDREL_ASSERT(supports_cipher_suite(parameters.cipher_suite) && !read_secret_.empty() &&
                !write_secret_.empty());
  read_keys_ = derive_keys(read_secret_);
  write_keys_ = derive_keys(write_secret_);
}

TlsRecordLayer::~TlsRecordLayer() {
  for (TrafficKeys* keys : {&read_keys_, &write_keys_}) OPENSSL_cleanse(keys, sizeof(*keys));
  for (Bytes* secret : {&read_secret_, &write_secret_}) {
    OPENSSL_cleanse(secret->data(), secret->size());
  }
}

void TlsRecordLayer::prefetch_keys() const {
  prefetch_line(&read_keys_);
  prefetch_line(&suite_index_);
  prefetch_line(&partial_handshake_message_);
}

TlsRecordLayer::TrafficKeys TlsRecordLayer::derive_keys(ByteView secret) const {
  const CipherSuite& suite = kCipherSuites[suite_index_];
  TrafficKeys keys;
  expand_label(suite, secret, "key", keys.key.data(), suite.key_bytes);
  expand_label(suite, secret, "iv", keys.iv.data(), keys.iv.size());
  return keys;
}

void TlsRecordLayer::update_keys(Bytes& secret, TrafficKeys& keys) const {
  // The derivation copies its input first.
  expand_label(kCipherSuites[suite_index_], secret, "traffic upd", secret.data(), secret.size());
  keys = derive_keys(secret);
}

bool TlsRecordLayer::transform_record(bool is_encrypting, ByteView header, ByteView content,
                                      char* output, char* tag) {
  TrafficKeys& keys = is_encrypting ? write_keys_ : read_keys_;
  std::array nonce = keys.iv;
  for (size_t index = 0; index < sizeof(keys.sequence); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(keys.sequence >> (8 * index));
  }
  ++keys.sequence;
  if (prefers_sodium(kCipherSuites[suite_index_], content.size())) {
    return (is_encrypting ? crypto_aead_aes256gcm_encrypt_detached(
                                cast_to_octets(output), cast_to_octets(tag), nullptr,
                                cast_to_octets(content), content.size(), cast_to_octets(header),
                                header.size(), nullptr, nonce.data(), keys.key.data())
                          : crypto_aead_aes256gcm_decrypt_detached(
                                cast_to_octets(output), nullptr, cast_to_octets(content),
                                content.size(), cast_to_octets(tag), cast_to_octets(header),
                                header.size(), nonce.data(), keys.key.data())) == 0;
  }
  EVP_CIPHER_CTX* context = get_thread_cipher_context(suite_index_);
  int size = 0;
  const auto update_cipher = [&](char* destination, ByteView input) {
    return EVP_CipherUpdate(context, cast_to_octets(destination), &size, cast_to_octets(input),
                            static_cast<int>(input.size())) == 1;
  };
  CIDREL_ASSERT(EVP_CipherInit_ex(context, nullptr, nullptr, keys.key.data(), nonce.data(),
                                  is_encrypting) == 1 &&
                    update_cipher(nullptr, header) && update_cipher(output, content),
                "{}", take_tls_error());
  // These ciphers have no final block to write.
  return (is_encrypting ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherFinal_ex(context, cast_to_octets(tag), &size) == 1 &&
         (!is_encrypting ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

void TlsRecordLayer::append_record(ContentType type, ByteView content, Bytes& output) {
  const size_t ciphertext_size = content.size() + 1 + kTagBytes;
  const size_t offset = output.size();
  output.append(kHeaderPrefix);
  output += static_cast<char>(ciphertext_size >> 8);
  output += static_cast<char>(ciphertext_size);
  output.append(content).append(1, static_cast<char>(type)).append(kTagBytes, '\0');
  char* body = &output[offset + kHeaderBytes];
  CIDREL_ASSERT(transform_record(true, {&output[offset], kHeaderBytes}, {body, content.size() + 1},
                                 body, body + content.size() + 1));
}

void TlsRecordLayer::encrypt_output(ByteView plaintext, Bytes& output) {
  for (size_t offset = 0; offset < plaintext.size(); offset += kMaxContentBytes) {
    if (std::exchange(is_key_update_requested_, false) ||
        write_keys_.sequence >= max_records_per_key_) {
      append_record(ContentType::kHandshake, kKeyUpdate, output);
      update_keys(write_secret_, write_keys_);
    }
    append_record(ContentType::kApplicationData, plaintext.substr(offset, kMaxContentBytes),
                  output);
  }
}

void TlsRecordLayer::append_final_alert(Bytes& output) {
  if (!final_alert_) return;
  const char level = *final_alert_ == SSL_AD_CLOSE_NOTIFY ? SSL3_AL_WARNING : SSL3_AL_FATAL;
  append_record(ContentType::kAlert, Bytes{level, static_cast<char>(*final_alert_)}, output);
  final_alert_.reset();
}

Error TlsRecordLayer::reject_input(uint8_t alert, Error error) {
  final_alert_ = alert;
  return error;
}

Status TlsRecordLayer::decrypt_input(ByteView input, Bytes& plaintext) {
  key_update_count_ = 0;
  if (!partial_record_.empty()) input = partial_record_.append(input);
  while (input.size() >= kHeaderBytes && !has_input_ended_) {
    const size_t size = decode_big_endian(input.substr(kHeaderPrefix.size(), 2));
    if (input[0] != kHeaderPrefix[0] || size <= kTagBytes || size > kMaxCiphertextBytes) {
      return reject_input(input[0] != kHeaderPrefix[0] ? SSL_AD_UNEXPECTED_MESSAGE
                          : size <= kTagBytes          ? SSL_AD_BAD_RECORD_MAC
                                                       : SSL_AD_RECORD_OVERFLOW,
                          make_error("invalid TLS record of type {} and {} bytes",
                                     static_cast<uint8_t>(input[0]), size));
    }
    if (input.size() < kHeaderBytes + size) break;
    CIDREL_RETURN_IF_ERROR(decrypt_record(input.substr(0, kHeaderBytes + size), plaintext));
    input.remove_prefix(kHeaderBytes + size);
  }
  if (has_input_ended_) input = {};
  // A new buffer, so that an idle connection keeps no capacity.
  if (input.size() != partial_record_.size()) Bytes(input).swap(partial_record_);
  return {};
}

Status TlsRecordLayer::decrypt_record(ByteView record, Bytes& plaintext) {
  const ByteView ciphertext = record.substr(kHeaderBytes, record.size() - kHeaderBytes - kTagBytes);
  std::array<char, kTagBytes> tag{};
  record.copy(tag.data(), kTagBytes, record.size() - kTagBytes);
  const size_t offset = plaintext.size();
  plaintext.resize(offset + ciphertext.size());
  const bool is_authentic = transform_record(false, record.substr(0, kHeaderBytes), ciphertext,
                                             &plaintext[offset], tag.data());
  // The content is followed by its type, and then by padding of zeros.
  const size_t content_size = ByteView(plaintext).substr(offset).find_last_not_of('\0');
  if (!is_authentic || content_size == ByteView::npos || ciphertext.size() > kMaxContentBytes + 1) {
    plaintext.resize(offset);
    return reject_input(!is_authentic                    ? SSL_AD_BAD_RECORD_MAC
                        : content_size == ByteView::npos ? SSL_AD_UNEXPECTED_MESSAGE
                                                         : SSL_AD_RECORD_OVERFLOW,
                        make_error("a TLS record of {} bytes {}", record.size(),
                                   is_authentic ? "has invalid content" : "failed authentication"));
  }
  const auto type = static_cast<ContentType>(plaintext[offset + content_size]);
  const bool is_expected = partial_handshake_message_.empty() || type == ContentType::kHandshake;
  if (is_expected && type == ContentType::kApplicationData) {
    plaintext.resize(offset + content_size);
    return {};
  }
  const Bytes content = plaintext.substr(offset, content_size);
  plaintext.resize(offset);
  if (!content.empty() && is_expected && type == ContentType::kAlert) return handle_alert(content);
  if (!content.empty() && type == ContentType::kHandshake) return handle_handshake_input(content);
  return reject_input(SSL_AD_UNEXPECTED_MESSAGE,
                      make_error("unexpected TLS record of type {}", static_cast<int>(type)));
}

Status TlsRecordLayer::handle_alert(ByteView alert) {
  if (alert.size() != 2) {
    return reject_input(SSL_AD_DECODE_ERROR,
                        make_error("a TLS alert has {} bytes; expected 2", alert.size()));
  }
  const auto description = static_cast<uint8_t>(alert[1]);
  has_input_ended_ = description == SSL_AD_CLOSE_NOTIFY;
  // Some clients send user_canceled before close_notify.
  if (has_input_ended_ || description == SSL_AD_USER_CANCELLED) return {};
  final_alert_.reset();
  return make_error("the peer sent TLS alert {} ({})", description,
                    description == SSL_AD_CERTIFICATE_REQUIRED
                        ? "certificate required"
                        : SSL_alert_desc_string_long(description));
}

Status TlsRecordLayer::handle_handshake_input(ByteView input) {
  Bytes& buffer = partial_handshake_message_.append(input);
  while (buffer.size() >= kHandshakeHeaderBytes) {
    const auto type = static_cast<uint8_t>(buffer[0]);
    const size_t size = kHandshakeHeaderBytes + decode_big_endian(ByteView(buffer).substr(1, 3));
    if (buffer == kKeyUpdate || buffer == kKeyUpdateWithRequest) {
      if (++key_update_count_ > kMaxKeyUpdatesPerInput) {
        return reject_input(
            SSL_AD_UNEXPECTED_MESSAGE,
            make_error("more than {} TLS key updates in one read", kMaxKeyUpdatesPerInput));
      }
      is_key_update_requested_ |= buffer == kKeyUpdateWithRequest;
      update_keys(read_secret_, read_keys_);
    } else if (kKeyUpdate.starts_with(buffer)) {
      break;
    } else if (!is_client_ || type != SSL3_MT_NEWSESSION_TICKET || size > kMaxSessionTicketBytes) {
      // This includes a KeyUpdate that does not end its record.
      const bool has_invalid_request =
          buffer.size() == kKeyUpdate.size() &&
          buffer.starts_with(kKeyUpdate.substr(0, kHandshakeHeaderBytes));
      return reject_input(
          has_invalid_request ? SSL_AD_ILLEGAL_PARAMETER : SSL_AD_UNEXPECTED_MESSAGE,
          make_error("unexpected TLS handshake message of type {} and {} bytes", type, size));
    }
    if (buffer.size() < size) break;
    buffer.erase(0, size);
  }
  return {};
}

}  // namespace cidrel
