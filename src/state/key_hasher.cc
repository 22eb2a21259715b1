#include "state/key_hasher.h"

#include <sodium.h>

#include <algorithm>

namespace cidrel {
namespace {

SipHashKey derive_subkey(ByteView key, ByteView purpose) {
  const Bytes input = encode_values(purpose, key);
  std::array<unsigned char, crypto_hash_sha256_BYTES> digest{};
  crypto_hash_sha256(digest.data(), reinterpret_cast<const unsigned char*>(input.data()),
                     input.size());
  SipHashKey subkey{};
  std::copy_n(digest.begin(), subkey.size(), subkey.begin());
  return subkey;
}

}  // namespace

KeyHasher::KeyHasher(ByteView request_id_key)
    : request_id_subkey_(derive_subkey(request_id_key, "request ID")),
      command_subkey_(derive_subkey(request_id_key, "command")),
      table_subkey_(derive_subkey(request_id_key, "table key")),
      key_fingerprint_(compute_siphash64("key", derive_subkey(request_id_key, "fingerprint"))) {}

void KeyHasher::hash_request_ids(std::span<const ByteView> request_ids,
                                 std::vector<DedupKey>& keys) const {
  keys.resize(request_ids.size());
  compute_siphashes(request_ids, request_id_subkey_, keys.data());
}

void KeyHasher::hash_table_keys(std::span<const ByteView> keys,
                                std::vector<uint64_t>& hashes) const {
  hashes.resize(keys.size());
  compute_siphashes(keys, table_subkey_, hashes.data());
}

void KeyHasher::fingerprint_commands(std::span<const ByteView> commands,
                                     std::vector<uint64_t>& fingerprints) const {
  fingerprints.resize(commands.size());
  compute_siphashes(commands, command_subkey_, fingerprints.data());
  for (uint64_t& fingerprint : fingerprints) fingerprint = std::max<uint64_t>(1, fingerprint);
}

}  // namespace cidrel
