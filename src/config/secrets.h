#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "config/config.h"

// Secret files hold one hexadecimal key a line. A file is refused if its mode gives its group more
// than read access, or other users any. No error message contains key material.

namespace cidrel {

inline constexpr size_t kClusterKeyBytes = 32;
inline constexpr size_t kRequestIdKeyBytes = 16;
inline constexpr size_t kMaxKeyRingSize = 4;

// Returns 1 to kMaxKeyRingSize keys of kClusterKeyBytes. A node sends with the first and accepts
// all of them.
Result<std::vector<Bytes>> load_key_ring(const Config& config);
// Replaces the key ring file and then the proxy key ring file, each atomically, with mode 0600.
Status save_key_ring(const Config& config, const std::vector<Bytes>& keys);

// Returns the keys of a KeyRing with KeyScope::kProxy.
Result<std::vector<Bytes>> load_proxy_key_ring(const Config& config);
// Fails unless the proxy key ring file holds the keys that derive from the key ring file.
Status check_proxy_key_ring(const Config& config);
// Derives the proxy key ring file from the key ring file, unless it is current.
Status update_proxy_key_ring(const Config& config);

// Returns the kRequestIdKeyBytes key under which request IDs are hashed. It never changes, and a
// restored cluster needs its source's.
Result<Bytes> load_request_id_key(const Config& config);

// Fails if users other than the owner can change the file, or others than its group can read it.
Status check_secret_mode(const std::string& path);
// Applies check_secret_mode() to the credentials of an S3 archive, if there is one.
Status check_archive_credentials(const Config& config);

// Creates each secret file of `config` that does not exist, with a random key and mode 0600, and
// updates the proxy key ring file.
Status create_missing_secrets(const Config& config);

// Returns 32 random hexadecimal digits.
std::string generate_cluster_id();

}  // namespace cidrel
