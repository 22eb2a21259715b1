#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "base/result.h"

namespace cidrel {

// The TLS 1.3 record layer (RFC 8446, section 5) of one connection, after its handshake. It does no
// I/O.
//
// OpenSSL keeps about 18 KB for a connection, and with thousands of them each record costs
// microseconds of cache misses. Here a record needs one cache line of keys, and the cipher context
// belongs to the thread (journal/client-tls.md).
class TlsRecordLayer {
 public:
  struct Parameters {
    uint16_t cipher_suite = 0;  // The IANA number.
    bool is_client = false;
    // The first application traffic secrets. No record may have used them.
    Bytes read_secret;
    Bytes write_secret;
    // The default is within the limit of AES-GCM, which is 2^24.5.
    uint64_t max_records_per_key = uint64_t{1} << 24;
  };

  static bool supports_cipher_suite(uint16_t cipher_suite);

  explicit TlsRecordLayer(const Parameters& parameters);
  TlsRecordLayer(const TlsRecordLayer&) = delete;
  TlsRecordLayer& operator=(const TlsRecordLayer&) = delete;
  ~TlsRecordLayer();

  // Appends to `plaintext` the application data of the records that `input` completes, and keeps an
  // incomplete record. After an error the connection must be closed.
  Status decrypt_input(ByteView input, Bytes& plaintext);
  // True after the peer's close_notify. Later input is ignored.
  bool has_input_ended() const { return has_input_ended_; }
  size_t get_partial_record_bytes() const { return partial_record_.size(); }

  // Appends records to `output`.
  void encrypt_output(ByteView plaintext, Bytes& output);
  // Appends the connection's last record: the fatal alert for an error of decrypt_input(), or else
  // close_notify. Appends nothing after a fatal alert of the peer, or when it is called again.
  void append_final_alert(Bytes& output);

  // Starts loading what decrypt_input() and encrypt_output() will read.
  void prefetch_keys() const;

 private:
  enum class ContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

  struct TrafficKeys {
    std::array<uint8_t, 32> key{};
    std::array<uint8_t, 12> iv{};
    uint64_t sequence = 0;
  };

  TrafficKeys derive_keys(ByteView secret) const;
  void update_keys(Bytes& secret, TrafficKeys& keys) const;
  // Encrypts or decrypts `content` of the record with `header` into `output`, which may be the same
  // memory, and writes or verifies `tag`. Returns false if the verification fails.
  bool transform_record(bool is_encrypting, ByteView header, ByteView content, char* output,
                        char* tag);
  void append_record(ContentType type, ByteView content, Bytes& output);
  // Makes `alert` the final alert, and returns `error`.
  Error reject_input(uint8_t alert, Error error);
  Status decrypt_record(ByteView record, Bytes& plaintext);
  Status handle_alert(ByteView alert);
  Status handle_handshake_input(ByteView input);

  alignas(kCacheLineBytes) TrafficKeys read_keys_;
  TrafficKeys write_keys_;
  const uint64_t max_records_per_key_;
  const uint8_t suite_index_;
  const bool is_client_;
  bool has_input_ended_ = false;
  bool is_key_update_requested_ = false;
  uint8_t key_update_count_ = 0;  // In this call of decrypt_input().
  std::optional<uint8_t> final_alert_;
  Bytes partial_record_;
  Bytes partial_handshake_message_;
  Bytes read_secret_;
  Bytes write_secret_;
};

}  // namespace cidrel
