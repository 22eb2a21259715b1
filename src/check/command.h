#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"

namespace cidrel::check {

enum class CommandKind : uint8_t {
  // Writes.
  kAppend,
  kCredit,
  kDebit,
  kTransfer,
  kHold,
  kCapture,
  kRelease,
  kAdjustHold,
  kTransaction,
  kCancel,
  // Reads.
  kBalance,
  kGetHold,
  kGetRequest,
  kTail,
  kReadLog,
  // Any other name.
  kOther,
};
inline constexpr size_t kCommandKindCount = static_cast<size_t>(CommandKind::kOther);

inline bool is_write(CommandKind kind) { return kind <= CommandKind::kCancel; }
std::string_view get_command_name(CommandKind kind);

// A parsed command. The views point into its encoding.
struct Command {
  CommandKind kind = CommandKind::kOther;
  bool is_valid = false;         // False if the interface requires an ERR.
  ByteView key;                  // The first argument: a request ID, account, hold ID or position.
  ByteView source;               // The account or hold that a ledger write acts on.
  ByteView destination;          // The account that a transfer or capture credits, if any.
  int64_t amount = 0;            // For LOG.READ, `from`.
  int64_t count = 0;             // LOG.READ only.
  std::optional<ByteView> data;  // The payload or memo.
  bool keeps_hold = false;
  std::vector<Command> operations;  // Of a transaction. They have no key and no memo.
};

Command parse_command(ByteView encoding);

// Returns a hash of everything that a retry must repeat, apart from the request ID.
uint64_t compute_fingerprint(const Command& command);

// Appends the canonical encoding, which is the one that LOG.READ returns for a write.
void append_canonical_command(Bytes& output, const Command& command);

}  // namespace cidrel::check
