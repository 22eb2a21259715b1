#pragma once

#include <array>
#include <boost/container/small_vector.hpp>

#include "base/hash.h"
#include "base/huge_page_allocator.h"
#include "check/command.h"
#include "check/history.h"

namespace cidrel::check {

// Identifies an attempt in messages, in fixed size.
struct Origin {
  uint64_t connection = 0;
  MonotonicTime send_time = MonotonicTime::min();
  MonotonicTime receive_time = kNever;
  CommandKind kind = CommandKind::kOther;
  uint8_t key_size = 0;
  std::array<char, 46> key_prefix;
};
std::string describe_origin(const Origin& origin);

// What an attempt asserts about the log.
enum class Claim : uint8_t {
  // With a position.
  kWriteResult,  // The ID has this position and reply. The attempt may have caused the entry.
  kLookup,       // The same, from REQUEST.GET.
  kLogEntry,     // The same and its command, from LOG.READ.
  kStateRead,    // The read took effect directly after this position.
  // Without a position.
  kUnknown,    // The write may take effect at any later time.
  kRefused,    // The write has no effect.
  kForgotten,  // Likewise, because request IDs may have expired.
  kConflict,   // The ID belongs to another command.
  kAbsent,     // The ID had not committed.
  kPastTail,   // The log ended before `position`.
  kInvalid,    // No correct server sends this reply.
};

struct Observation {
  Claim claim = Claim::kInvalid;
  Origin origin;
  Position position;  // For kAbsent: IDs after this one cannot have expired.
  // The attempt takes effect after this position, which earlier replies revealed.
  Position lower_bound;
  Hash128 key;                // Of the request ID, or of a read's argument.
  uint32_t fingerprint = 0;   // Of the command, for writes and kLogEntry.
  uint32_t command_size = 0;  // Only a read that `key` does not describe keeps its command.
  // The command, then the reply. That of a ledger write fits inline.
  boost::container::small_vector<char, 56> bytes;

  ByteView get_command() const { return {bytes.data(), command_size}; }
  ByteView get_reply() const { return {bytes.data() + command_size, bytes.size() - command_size}; }
};

// The part of the check of consecutive attempts that another thread can do ahead of a
// HistoryChecker.
struct ParsedAttempts {
  uint64_t attempt_count = 0;
  HugePageVector<Observation> observations;

  // Appends one observation for each entry of a LOG.READ, and otherwise at most one.
  void add_attempt(const Attempt& attempt);
};

}  // namespace cidrel::check
