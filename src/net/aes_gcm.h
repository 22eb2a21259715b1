#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "base/bytes.h"

namespace cidrel {

// AES-128-GCM under one key, in place. It calls OpenSSL's provider directly, because the parameter
// lookups of the EVP layer cost more than a small message does (journal/zone-relays.md). Not
// thread-safe.
class AesGcm {
 public:
  static constexpr size_t kKeyBytes = 16;
  static constexpr size_t kNonceBytes = 12;
  static constexpr size_t kTagBytes = 16;
  using Nonce = std::span<const uint8_t, kNonceBytes>;
  using Tag = std::span<char, kTagBytes>;

  explicit AesGcm(std::span<const uint8_t, kKeyBytes> key);

  void encrypt_text(Nonce nonce, ByteView associated_data, std::span<char> text, Tag tag);
  // Returns false if the message is not authentic.
  bool decrypt_text(Nonce nonce, ByteView associated_data, std::span<char> text, Tag tag);

 private:
  // Returns false if an expected tag does not match.
  bool transform_text(ByteView associated_data, std::span<char> text);

  std::unique_ptr<void, void (*)(void*)> context_;
};

}  // namespace cidrel
