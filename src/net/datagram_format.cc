#include "net/datagram_format.h"

#include <openssl/evp.h>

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

void DatagramCipher::transform_frames(const DatagramHeader& header, ByteView input, char* output,
                                      bool is_encrypting) {
  std::array<uint8_t, 12> nonce{};
  std::memcpy(nonce.data(), &header.sequence, sizeof(header.sequence));
  EVP_CIPHER_CTX* context = context_.get();
  int size = 0;
  CIDREL_ASSERT(
      EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), is_encrypting) == 1 &&
      EVP_CipherUpdate(context, nullptr, &size, reinterpret_cast<const uint8_t*>(&header),
                       sizeof(header)) == 1 &&
      EVP_CipherUpdate(context, reinterpret_cast<uint8_t*>(output), &size,
                       reinterpret_cast<const uint8_t*>(input.data()),
                       static_cast<int>(input.size())) == 1);
}

void DatagramCipher::encrypt_datagram(const DatagramHeader& header, ByteView frames, char* output) {
  std::memcpy(output, &header, sizeof(header));
  transform_frames(header, frames, output + sizeof(header), true);
  auto* tag = reinterpret_cast<uint8_t*>(output + sizeof(header) + frames.size());
  int size = 0;
  CIDREL_ASSERT(EVP_CipherFinal_ex(context_.get(), tag, &size) == 1 &&
                EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, kDatagramTagBytes, tag) ==
                    1);
}

bool DatagramCipher::decrypt_datagram(const DatagramHeader& header, std::span<char> datagram) {
  char* frames = datagram.data() + sizeof(header);
  const size_t frame_bytes = datagram.size() - kDatagramOverheadBytes;
  transform_frames(header, ByteView(frames, frame_bytes), frames, false);
  auto* tag = reinterpret_cast<uint8_t*>(frames + frame_bytes);
  int size = 0;
  return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, kDatagramTagBytes, tag) == 1 &&
         EVP_CipherFinal_ex(context_.get(), tag, &size) == 1;
}

}  // namespace cidrel
