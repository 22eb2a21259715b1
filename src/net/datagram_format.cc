#include "net/datagram_format.h"

#include <openssl/evp.h>
#include <sodium.h>

#include <algorithm>
#include <cstring>

#include "base/assert.h"
#include "base/codec.h"
#include "base/hash.h"
#include "os/entropy.h"

namespace cidrel {

NodeId compute_proxy_node_id(std::string_view name) {
  return static_cast<uint32_t>(compute_checksum(name)) | kProxyBit;
}

SessionId generate_session_id() {
  return std::bit_cast<SessionId>(std::array{generate_random_integer(), generate_random_integer()});
}

std::array<uint8_t, 3> get_short_cluster_tag(const KeyRing& key_ring) {
  const auto bytes = std::bit_cast<std::array<uint8_t, 4>>(key_ring.get_cluster_tag());
  return {bytes[0], bytes[1], bytes[2]};
}

DerivedKey derive_session_key(const ClusterKey& cluster_key, const DatagramHeader& header) {
  return cluster_key.derive_key(
      header.get_key_scope(), "datagram",
      encode_values(header.session, header.sender, header.get_rekey_count()));
}

DatagramCipher::DatagramCipher(const DerivedKey& key)
    : key_(key), context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  CIDREL_ASSERT(
      EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr, 1) == 1);
}

void DatagramCipher::transform_frames(const DatagramHeader& header, std::span<char> frames,
                                      bool is_encrypting) {
  auto* bytes = reinterpret_cast<uint8_t*>(frames.data());
  std::array<uint8_t, sizeof(uint32_t) + kDatagramSaltBytes> nonce{};
  std::memcpy(nonce.data(), &header.sequence, sizeof(header.sequence));
  // The salt replaces the upper bits of the sequence, which select the key.
  if (header.version != 1) {
    std::memcpy(&nonce[sizeof(uint32_t)], bytes + frames.size(), kDatagramSaltBytes);
  }
  EVP_CIPHER_CTX* context = context_.get();
  int size = 0;
  CIDREL_ASSERT(
      EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), is_encrypting) == 1 &&
      EVP_CipherUpdate(context, nullptr, &size, reinterpret_cast<const uint8_t*>(&header),
                       sizeof(header)) == 1 &&
      EVP_CipherUpdate(context, bytes, &size, bytes, static_cast<int>(frames.size())) == 1);
}

void DatagramCipher::encrypt_datagram(const DatagramHeader& header, ByteView frames, char* output) {
  std::memcpy(output, &header, sizeof(header));
  std::ranges::copy(frames, output + sizeof(header));
  auto* datagram = reinterpret_cast<uint8_t*>(output);
  const size_t salt_offset = sizeof(header) + frames.size();
  // AES-128 takes the first half of `key_`, and SipHash the second.
  static_assert(crypto_shorthash_BYTES == kDatagramSaltBytes &&
                2 * size_t{crypto_shorthash_KEYBYTES} == sizeof(DerivedKey));
  crypto_shorthash(datagram + salt_offset, datagram, salt_offset, &key_[crypto_shorthash_KEYBYTES]);
  transform_frames(header, {output + sizeof(header), frames.size()}, true);
  uint8_t* tag = datagram + frames.size() + get_overhead_bytes(header) - kDatagramTagBytes;
  int size = 0;
  CIDREL_ASSERT(EVP_CipherFinal_ex(context_.get(), tag, &size) == 1 &&
                EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, kDatagramTagBytes, tag) ==
                    1);
}

bool DatagramCipher::decrypt_datagram(const DatagramHeader& header, std::span<char> datagram) {
  transform_frames(header,
                   datagram.subspan(sizeof(header), datagram.size() - get_overhead_bytes(header)),
                   false);
  auto* tag = reinterpret_cast<uint8_t*>(datagram.last(kDatagramTagBytes).data());
  int size = 0;
  return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, kDatagramTagBytes, tag) == 1 &&
         EVP_CipherFinal_ex(context_.get(), tag, &size) == 1;
}

}  // namespace cidrel
