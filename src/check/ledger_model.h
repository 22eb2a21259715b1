#pragma once

#include <absl/container/btree_map.h>

#include <span>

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
  // For a read with at most one argument, whose hash is `key`. LOG.INFO counts as LOG.TAIL.
  ByteView evaluate_read(Position position, CommandKind kind, Hash128 key);
  // For kBalances and kDueHolds.
  ByteView evaluate_list_read(Position position, const Command& command);
  std::vector<ByteView> list_due_holds(const Command& command) const;

  // Starts loading the accounts that `command` names.
  void prefetch_write(const Command& command) const;
  void prefetch_account(Hash128 key) const;

  bool has_open_hold(Hash128 id) const { return holds_.contains(id); }

 private:
  struct Funds {
    int64_t balance = 0;
    int64_t held = 0;
  };
  struct Attributes {
    int64_t overdraft = 0;
    bool is_frozen = false;
    Bytes currency;
  };
  struct Hold {
    Bytes account;
    int64_t amount = 0;
    int64_t tick = kAbsentInteger;
    Position position;
  };
  struct Counter {
    int64_t window = 0;
    int64_t total = 0;
  };

  // A map in which every absent key has the default value, and whose changes can be undone.
  template <typename Value>
  class Table {
   public:
    const Value& get_value(Hash128 key) const;
    Value& change_value(Hash128 key);
    void finish_changes(bool is_kept);
    void prefetch_key(Hash128 key) const { values_.prefetch(key); }

   private:
    HashMap<Value> values_;
    std::vector<std::pair<Hash128, Value>> undo_log_;
    Value default_value_{};
  };

  // Applies all or none. Returns the status, and the number of the declined operation or 0.
  std::pair<std::string_view, int64_t> apply_operations(Position position, ByteView request_id,
                                                        std::span<const Command> operations);
  // These return the status. After a decline, the caller undoes their changes.
  std::string_view apply_operation(const Command& operation);
  std::string_view apply_hold_operation(const Command& operation);
  std::string_view set_attributes(const Command& operation);
  std::string_view increment_counter(const Command& operation);
  // Declines a payment of `amount` from the account `key`, or a hold of it, or returns "ok".
  std::string_view check_spending(Hash128 key, int64_t amount) const;
  // Subtracts from the balance of `key`, and adds to that of `payee` unless that is empty.
  std::string_view move_funds(Hash128 key, ByteView payee, int64_t amount);
  std::string_view add_funds(Hash128 key, int64_t balance_change, int64_t held_change);

  bool has_other_currency(Hash128 key, ByteView payee) const;
  // Includes `changed_holds_`. Returns null for a closed hold.
  const Hold* find_hold(ByteView id) const;
  // An amount of 0 closes the hold.
  void store_hold(ByteView id, Hold hold);
  void start_reply(size_t element_count, Position position, std::string_view status);
  void append_funds(const Funds& funds);

  Table<Funds> funds_;
  Table<Attributes> attributes_;
  Table<Counter> counters_;
  HashMap<Hold> holds_;
  absl::btree_map<std::pair<int64_t, Position>, Bytes> hold_ids_by_tick_;
  std::vector<std::pair<ByteView, Hold>> changed_holds_;  // By the current write, in order.
  Bytes reply_;
};

}  // namespace cidrel::check
