#pragma once

#include "base/types.h"
#include "check/command.h"
#include "check/hash_map.h"

namespace cidrel::check {

// The ledger as the client interface specifies it, without deduplication. A returned view is the
// RESP encoding of the expected reply, and is valid until the next call.
class LedgerModel {
 public:
  // `command` is a valid write.
  ByteView apply_write(Position position, const Command& command);
  // `kind` is kBalance, kGetHold or kTail, and `key` is the hash of the argument.
  ByteView evaluate_read(Position position, CommandKind kind, Hash128 key);

  // Starts loading the accounts that `command` names.
  void prefetch_write(const Command& command) const;
  void prefetch_account(Hash128 key) const;

  bool has_open_hold(Hash128 id) const { return holds_.contains(id); }

 private:
  struct Account {
    int64_t balance = 0;
    int64_t held = 0;
  };
  struct Hold {
    Bytes account;
    int64_t amount = 0;
  };

  struct Outcome {
    std::string_view status;
    Account account;
  };

  Outcome apply_operation(const Command& command);
  ByteView apply_transaction(Position position, const Command& command);
  Account get_account(Hash128 key) const;
  // Returns the status, and changes nothing unless it is "ok". `source` is a copy that the caller
  // stores afterwards. `hold_amount` is 0 without a hold, and becomes 0 if the hold closes.
  std::string_view execute(const Command& command, ByteView source_name, Account& source,
                           int64_t& hold_amount);
  void start_reply(size_t element_count, Position position, std::string_view status);
  ByteView encode_account_reply(Position position, std::string_view status, Account account);

  HashMap<Account> accounts_;
  HashMap<Hold> holds_;
  Bytes reply_;
};

}  // namespace cidrel::check
