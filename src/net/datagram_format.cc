#include "net/datagram_format.h"

#include <sodium.h>

#include <algorithm>
#include <cstring>

#include "base/assert.h"
#include "base/codec.h"
#include "base/hash.h"
#include "os/entropy.h"

namespace cidrel {
namespace {

std::array<uint8_t, AesGcm::kNonceBytes> build_nonce(const DatagramHeader& header,
                                                     const char* salt) {
  std::array<uint8_t, AesGcm::kNonceBytes> nonce{};
  std::memcpy(nonce.data(), &header.sequence, sizeof(header.sequence));
  // The salt replaces the upper bits of the sequence, which select the key.
  if (header.version != 1) std::memcpy(&nonce[sizeof(uint32_t)], salt, kDatagramSaltBytes);
  return nonce;
}

}  // namespace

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
    : key_(key), cipher_(std::span(key).first<AesGcm::kKeyBytes>()) {}

void DatagramCipher::encrypt_datagram(const DatagramHeader& header, ByteView frames, char* output) {
  std::memcpy(output, &header, sizeof(header));
  std::ranges::copy(frames, output + sizeof(header));
  auto* bytes = reinterpret_cast<uint8_t*>(output);
  const size_t salt_offset = sizeof(header) + frames.size();
  // AES-128 takes the first half of `key_`, and SipHash the second.
  static_assert(crypto_shorthash_BYTES == kDatagramSaltBytes &&
                2 * size_t{crypto_shorthash_KEYBYTES} == sizeof(DerivedKey));
  crypto_shorthash(bytes + salt_offset, bytes, salt_offset, &key_[crypto_shorthash_KEYBYTES]);
  const std::span datagram(output, frames.size() + get_overhead_bytes(header));
  cipher_.encrypt_text(build_nonce(header, output + salt_offset), {output, sizeof(header)},
                       datagram.subspan(sizeof(header), frames.size()),
                       datagram.last<kDatagramTagBytes>());
}

bool DatagramCipher::decrypt_datagram(const DatagramHeader& header, std::span<char> datagram) {
  const std::span frames =
      datagram.subspan(sizeof(header), datagram.size() - get_overhead_bytes(header));
  return cipher_.decrypt_text(build_nonce(header, frames.data() + frames.size()),
                              {datagram.data(), sizeof(header)}, frames,
                              datagram.last<kDatagramTagBytes>());
}

}  // namespace cidrel
