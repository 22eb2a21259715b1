#pragma once

#include <span>
#include <vector>

#include "dedup/record.h"
#include "state/record.h"
#include "state/siphash.h"

namespace cidrel {

// Hashes what clients choose, with SipHash under subkeys of the cluster's request ID key, so that
// they can neither make two IDs collide nor overload one part of a table.
class KeyHasher {
 public:
  explicit KeyHasher(ByteView request_id_key);

  DedupKey hash_request_id(ByteView request_id) const {
    return compute_siphash128(request_id, request_id_subkey_);
  }
  KeyHash hash_table_key(ByteView key) const {
    return static_cast<KeyHash>(compute_siphash64(key, table_subkey_));
  }

  // Each replaces its second argument by one hash for each element of the first.
  void hash_request_ids(std::span<const ByteView> request_ids, std::vector<DedupKey>& keys) const;
  // A KeyHash is the low half of an element of `hashes`.
  void hash_table_keys(std::span<const ByteView> keys, std::vector<uint64_t>& hashes) const;
  // No fingerprint is 0.
  void fingerprint_commands(std::span<const ByteView> commands,
                            std::vector<uint64_t>& fingerprints) const;

  // Identifies the key without revealing it.
  uint64_t get_key_fingerprint() const { return key_fingerprint_; }

 private:
  SipHashKey request_id_subkey_;
  SipHashKey command_subkey_;
  SipHashKey table_subkey_;
  uint64_t key_fingerprint_;
};

// The key of the pinned value of a request. It points into `key`.
inline TableKey make_pinned_key(const DedupKey& key) {
  return {static_cast<KeyHash>(key.high),
          KeySpace::kPinned,
          {reinterpret_cast<const char*>(&key), sizeof(key)}};
}

}  // namespace cidrel
