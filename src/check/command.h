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
  kSetAccount,
  kExpire,
  kCancel,
  // Reads.
  kBalance,
  kGetHold,
  kGetRequest,
  kTail,
  kReadLog,
  kGetAccount,
  kBalances,
  kGetCounter,
  kDueHolds,
  kLogInfo,
  // Any other name.
  kOther,
  // Only in a transaction.
  kIncrement,
  kDeleteCounter,
};
inline constexpr size_t kCommandKindCount = static_cast<size_t>(CommandKind::kOther);

inline bool is_write(CommandKind kind) { return kind <= CommandKind::kCancel; }
std::string_view get_command_name(CommandKind kind);

inline constexpr int64_t kAbsentInteger = -1;

// A parsed command. The views point into its encoding.
struct Command {
  CommandKind kind = CommandKind::kOther;
  bool is_valid = false;         // False if the interface requires an ERR.
  ByteView key;                  // The first argument: a request ID, account, hold ID or position.
  ByteView source;               // The account, hold or counter that a ledger write acts on.
  ByteView destination;          // The account that a transfer or capture credits, if any.
  int64_t amount = 0;            // For LOG.READ, `from`.
  int64_t count = 0;             // For LOG.READ and LEDGER.DUEHOLDS.
  std::optional<ByteView> data;  // The payload or memo.
  bool keeps_hold = false;
  bool is_forced = false;
  int8_t frozen = kAbsentInteger;
  int64_t tick = kAbsentInteger;   // Or a counter's window, or the position after SINCE.
  int64_t limit = kAbsentInteger;  // Of an overdraft or a counter.
  ByteView currency;
  // Of a transaction, without key and memo. For a list of holds or accounts, each has only
  // `source`.
  std::vector<Command> operations;
};

Command parse_command(ByteView encoding);

// Returns a hash of everything that a retry must repeat, apart from the request ID.
uint64_t compute_fingerprint(const Command& command);

// Appends the canonical encoding, which is the one that LOG.READ returns for a write.
void append_canonical_command(Bytes& output, const Command& command);

}  // namespace cidrel::check
