#include "net/key_ring.h"

#include <openssl/hmac.h>

#include <algorithm>
#include <cstring>

#include "base/assert.h"
#include "base/codec.h"
#include "base/hash.h"

namespace cidrel {
namespace {

DerivedKey compute_hmac(const void* key, size_t key_size, std::string_view purpose,
                        ByteView context) {
  const Bytes input = encode_values(purpose, context);
  DerivedKey output{};
  CIDREL_ASSERT(HMAC(EVP_sha256(), key, static_cast<int>(key_size),
                     reinterpret_cast<const uint8_t*>(input.data()), input.size(), output.data(),
                     nullptr) != nullptr);
  return output;
}

}  // namespace

DerivedKey ClusterKey::derive_key(KeyScope scope, std::string_view purpose,
                                  ByteView context) const {
  const std::optional<DerivedKey> secret =
      scope == KeyScope::kProxy ? proxy_secret : cluster_secret;
  CIDREL_ASSERT(secret.has_value(), "key {:08x} has no cluster secret", id);
  return compute_hmac(secret->data(), secret->size(), purpose, context);
}

KeyRing::KeyRing(std::string_view cluster_id, const std::vector<Bytes>& keys, KeyScope scope)
    : cluster_tag_(static_cast<uint32_t>(compute_checksum(cluster_id))) {
  CIDREL_ASSERT(!keys.empty());
  for (const Bytes& bytes : keys) {
    ClusterKey& key = keys_.emplace_back();
    if (scope == KeyScope::kProxy) {
      CIDREL_ASSERT(bytes.size() == kProxyKeyBytes);
      std::memcpy(&key.id, bytes.data(), sizeof(key.id));
      std::memcpy(key.proxy_secret.data(), &bytes[sizeof(key.id)], key.proxy_secret.size());
    } else {
      key.cluster_secret =
          compute_hmac(bytes.data(), bytes.size(), "cidrel cluster key", cluster_id);
      key.proxy_secret = key.derive_key(scope, "proxy secret");
      std::memcpy(&key.id, key.derive_key(scope, "fingerprint").data(), sizeof(key.id));
    }
  }
}

KeyRing KeyRing::derive_proxy_ring() const {
  KeyRing ring = *this;
  for (ClusterKey& key : ring.keys_) key.cluster_secret.reset();
  return ring;
}

std::vector<Bytes> KeyRing::export_proxy_keys() const {
  std::vector<Bytes> keys;
  for (const ClusterKey& key : keys_) {
    Bytes& bytes = keys.emplace_back(reinterpret_cast<const char*>(&key.id), sizeof(key.id));
    bytes.append(reinterpret_cast<const char*>(key.proxy_secret.data()), key.proxy_secret.size());
  }
  return keys;
}

const ClusterKey* KeyRing::find_key(uint32_t id) const {
  const auto iterator = std::ranges::find(keys_, id, &ClusterKey::id);
  return iterator == keys_.end() ? nullptr : &*iterator;
}

std::vector<std::string> KeyRing::list_fingerprints() const {
  std::vector<std::string> fingerprints;
  fingerprints.reserve(keys_.size());
  for (const ClusterKey& key : keys_) fingerprints.push_back(fmt::format("{:08x}", key.id));
  return fingerprints;
}

}  // namespace cidrel
