#pragma once

#include "state/command.h"

namespace cidrel::ledger {

enum LedgerOpcode : Opcode {
  kCredit = kFirstApplicationOpcode,
  kDebit,
  kTransfer,
  kHold,
  kCapture,
  kRelease,
  kBalance,
  kGetHold,
  kAdjustHold,
  kTransaction,
  // Execution version 2.
  kSetAccount,
  kExpire,
  kIncrement,
  kDeleteCounter,
  kGetAccount,
  kBalances,
  kGetCounter,
  kDueHolds,
  kEndOpcode,
};

}  // namespace cidrel::ledger
