#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace cidrel {

using DerivedKey = std::array<uint8_t, 32>;

// Selects one of a key's two secrets. The proxy secret is a one-way function of the cluster secret,
// and protects all traffic to and from proxies.
enum class KeyScope : uint8_t { kCluster, kProxy };

// One key of the ring, bound to the cluster ID.
struct ClusterKey {
  uint32_t id = 0;                           // A one-way fingerprint, which is public.
  std::optional<DerivedKey> cluster_secret;  // Absent on a proxy.
  DerivedKey proxy_secret{};

  // Returns HMAC-SHA-256 of `purpose` and `context`. The secret of `scope` must be present.
  DerivedKey derive_key(KeyScope scope, std::string_view purpose, ByteView context = {}) const;
};

// The keys that a node accepts. It sends with the first. Immutable.
class KeyRing {
 public:
  // The key's ID, then its proxy secret.
  static constexpr size_t kProxyKeyBytes = sizeof(uint32_t) + sizeof(DerivedKey);

  // `keys` must not be empty. With KeyScope::kProxy, they come from export_proxy_keys().
  KeyRing(std::string_view cluster_id, const std::vector<Bytes>& keys,
          KeyScope scope = KeyScope::kCluster);

  KeyScope get_scope() const {
    return keys_.front().cluster_secret ? KeyScope::kCluster : KeyScope::kProxy;
  }
  // Returns a copy without the cluster secrets.
  KeyRing derive_proxy_ring() const;
  std::vector<Bytes> export_proxy_keys() const;

  // A public hash of the cluster ID, which tells another cluster from a wrong key.
  uint32_t get_cluster_tag() const { return cluster_tag_; }
  const ClusterKey& get_sending_key() const { return keys_.front(); }
  // Returns null if the ring has no such key.
  const ClusterKey* find_key(uint32_t id) const;
  // Returns each key's ID as 8 hexadecimal digits, the sending key first.
  std::vector<std::string> list_fingerprints() const;

 private:
  uint32_t cluster_tag_;
  std::vector<ClusterKey> keys_;
};

}  // namespace cidrel
