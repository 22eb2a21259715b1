#pragma once

#include "ledger/records.h"

// The rules of the ledger's writes.

namespace cidrel::ledger {

enum LedgerStatus : StatusCode {
  kOk = kStatusOk,
  kInsufficientFunds = kFirstApplicationStatus,
  kOverflow,
  kHoldNotFound,
  kExceedsHold,
  // In a reply, the codes from here on belong to extensions. So these statuses are stored by name.
  kCurrencyMismatch,
  kAccountFrozen,
  kLimitExceeded,
};
inline constexpr size_t kCodedStatusCount = kCurrencyMismatch - kFirstApplicationStatus;
// From kFirstApplicationStatus on.
inline constexpr std::array<std::string_view, 7> kStatusNames = {
    "insufficient_funds", "overflow",       "hold_not_found", "exceeds_hold",
    "currency_mismatch",  "account_frozen", "limit_exceeded"};

// Returns the open hold `hold_id`, and loads its account into `account`.
std::optional<Hold> find_hold(StateReader& state, ByteView hold_id, Account& account);

// Executes one of the ledger's own writes.
void execute_write(const ParsedCommand& command, StateWriter& state, ReplyWriter& reply);

}  // namespace cidrel::ledger
