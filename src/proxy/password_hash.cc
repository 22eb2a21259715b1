#include "proxy/password_hash.h"

#include <sodium.h>

#include <array>

namespace cidrel {
namespace {

void initialize_sodium() { CIDREL_ASSERT(sodium_init() >= 0); }

}  // namespace

Result<std::string> hash_password(ByteView password) {
  if (password.empty() || password.size() > kMaxPasswordBytes) {
    return make_error("the password has {} bytes; expected 1 to {}", password.size(),
                      kMaxPasswordBytes);
  }
  initialize_sodium();
  std::array<char, crypto_pwhash_STRBYTES> hash{};
  if (crypto_pwhash_str(hash.data(), password.data(), password.size(),
                        crypto_pwhash_OPSLIMIT_INTERACTIVE,
                        crypto_pwhash_MEMLIMIT_INTERACTIVE) != 0) {
    return make_system_error(errno, "cannot hash the password");
  }
  return std::string(hash.data());
}

bool verify_password(const std::string& hash, ByteView password) {
  initialize_sodium();
  return crypto_pwhash_str_verify(hash.c_str(), password.data(), password.size()) == 0;
}

bool is_password_hash(const std::string& hash) {
  initialize_sodium();
  const int result = crypto_pwhash_str_needs_rehash(
      hash.c_str(), crypto_pwhash_OPSLIMIT_INTERACTIVE, crypto_pwhash_MEMLIMIT_INTERACTIVE);
  if (result != 0) return result > 0;
  // The format allows any digest of 16 bytes or more, so a truncated hash may parse. With the cost
  // parameters of hash_password(), the digest has 32 bytes.
  constexpr size_t kDigestBase64Length = 43;
  return hash.size() - hash.rfind('$') - 1 >= kDigestBase64Length;
}

}  // namespace cidrel
