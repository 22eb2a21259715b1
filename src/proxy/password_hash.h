#pragma once

#include <string>

#include "base/bytes.h"
#include "base/result.h"

// Argon2id password hashes in the PHC string format. Hashing and verification each take tens of
// milliseconds and 64 MiB.

namespace cidrel {

inline constexpr size_t kMaxPasswordBytes = 1024;

// Fails unless `password` has 1 to kMaxPasswordBytes bytes.
Result<std::string> hash_password(ByteView password);
bool verify_password(const std::string& hash, ByteView password);
// Checks only the syntax and the length, which is fast.
bool is_password_hash(const std::string& hash);

}  // namespace cidrel
