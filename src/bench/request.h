#pragma once

#include <array>

#include "base/hash.h"
#include "check/command.h"

namespace cidrel::bench {

using check::CommandKind;

// The classes for which latency is reported separately.
enum class RequestClass : uint8_t { kWrite, kRead, kRetry, kOldestRetry, kAgedRetry };
inline constexpr std::array<std::string_view, 5> kRequestClassNames = {
    "write", "read", "retry", "oldest_retry", "aged_retry"};

inline constexpr uint32_t kNoAccount = UINT32_MAX;

// A command in fixed size. Its text, memo included, is a function of these fields, so a recorded
// history need not store it.
struct Request {
  Hash128 id;
  Hash128 hold_id;
  uint32_t account = kNoAccount;
  uint32_t destination = kNoAccount;
  uint32_t amount = 0;
  uint32_t padded_size = 0;  // A memo pads a write to this size.
  uint32_t run_tag = 0;      // Part of each account name, so that runs share no account.
  // If not 0: a transaction is an authorization that expires then, and a debit is forced.
  uint32_t tick = 0;
  CommandKind kind = CommandKind::kOther;
  RequestClass request_class = RequestClass::kWrite;
  bool has_binary_padding = false;
};

using UuidText = std::array<char, 36>;
UuidText format_uuid(Hash128 id);

class RequestEncoder {
 public:
  void append_request(Bytes& output, const Request& request);
  // Returns `size` random bytes that depend on `request.id`. Unless `request.has_binary_padding`,
  // they are printable, and carry 6 bits each. The view is valid until the next call.
  ByteView generate_padding(const Request& request, size_t size);

 private:
  Bytes padding_;
};

}  // namespace cidrel::bench
