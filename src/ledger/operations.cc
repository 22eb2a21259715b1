#include "ledger/operations.h"

#include "ledger/opcodes.h"
#include "ledger/staged_state.h"

namespace cidrel {
namespace ledger {
namespace {

struct Outcome {
  Outcome(LedgerStatus outcome_status, const Account& account)
      : status(outcome_status), balance(account.get_balance()), held(account.get_held()) {}

  LedgerStatus status;
  int64_t balance;
  int64_t held;
};

void write_status(LedgerStatus status, ReplyWriter& reply) {
  if (status < kCurrencyMismatch) return reply.add_status(status);
  reply.add_bytes(kStatusNames[status - kFirstApplicationStatus]);
}

void write_outcome(const Outcome& outcome, ReplyWriter& reply) {
  write_status(outcome.status, reply);
  reply.add_integer(outcome.balance);
  reply.add_integer(outcome.held);
}

Outcome store_account(StateWriter& state, ByteView name, const Account& account) {
  const std::optional<ByteView> value = account.encode_record();
  value ? state.put(name, *value) : state.erase(name);
  return {kOk, account};
}

Outcome set_account(StateWriter& state, ByteView name, const Argument& currency,
                    const Argument& overdraft, const Argument& frozen) {
  Account account = load_account(state, name);
  if (currency.is_present && currency.bytes != account.get_currency()) {
    if (account.currency_size != 0) return {kCurrencyMismatch, account};
    account.currency_size =
        static_cast<uint8_t>(currency.bytes.copy(account.currency.data(), account.currency.size()));
  }
  if (overdraft.is_present) account.overdraft = overdraft.integer;
  if (frozen.is_present) account.frozen = static_cast<uint8_t>(frozen.integer);
  account.is_signed = true;
  return store_account(state, name, account);
}

Outcome credit_account(StateWriter& state, ByteView name, Account account, uint64_t amount) {
  if (!account.can_receive(amount)) return {kOverflow, account};
  account.balance += amount;
  return store_account(state, name, account);
}

LedgerStatus check_spending(const Account& account, uint64_t amount) {
  if (account.frozen != 0) return kAccountFrozen;
  return account.can_spend(amount) ? kOk : kInsufficientFunds;
}

LedgerStatus check_holding(const Account& account, uint64_t amount) {
  const LedgerStatus status = check_spending(account, amount);
  return status != kOk || account.can_hold(amount) ? status : kOverflow;
}

// Debits `source`, and credits `destination` if that is present.
Outcome debit_account(StateWriter& state, ByteView source, const Argument& destination,
                      uint64_t amount, bool is_forced) {
  Account account = load_account(state, source);
  const Account payee = destination.is_present ? load_account(state, destination.bytes) : Account();
  if (destination.is_present && payee.get_currency() != account.get_currency())
    return {kCurrencyMismatch, account};
  if (is_forced) {
    account.is_signed = true;
  } else if (const LedgerStatus status = check_spending(account, amount); status != kOk) {
    return {status, account};
  }
  if (!account.can_subtract(amount) ||
      (destination.is_present &&
       credit_account(state, destination.bytes, payee, amount).status != kOk)) {
    return {kOverflow, account};
  }
  account.balance -= amount;
  return store_account(state, source, account);
}

Outcome open_hold(StateWriter& state, ByteView hold_id, ByteView name, uint64_t amount,
                  const Argument& tick) {
  Account account = load_account(state, name);
  if (const LedgerStatus status = check_holding(account, amount); status != kOk)
    return {status, account};
  account.held += amount;
  Hold hold(amount, name);
  if (tick.is_present) {
    hold.due_key = {tick.integer, state.get_position()};
    state.set_ordered(*hold.due_key, hold_id);
  }
  Hold::Buffer buffer;
  state.pin_base(hold.encode_record(buffer));
  return store_account(state, name, account);
}

// Stores `hold` and its account, with `amount` on hold. An amount of 0 closes it.
Outcome resize_hold(StateWriter& state, ByteView hold_id, Hold& hold, Account& account,
                    uint64_t amount) {
  account.held += amount - std::exchange(hold.amount, amount);
  if (amount == 0) {
    state.unpin(hold_id);
    if (hold.due_key) state.set_ordered(*hold.due_key, std::nullopt);
  } else {
    Hold::Buffer buffer;
    state.update_pinned(hold_id, hold.encode_record(buffer));
  }
  return store_account(state, hold.get_account_name(), account);
}

Outcome adjust_hold(StateWriter& state, ByteView hold_id, uint64_t amount, const Argument& tick) {
  Account account;
  std::optional<Hold> hold = find_hold(state, hold_id, account);
  if (!hold) return {kHoldNotFound, {}};
  const LedgerStatus status =
      amount > hold->amount ? check_holding(account, amount - hold->amount) : kOk;
  if (status != kOk) return {status, account};
  if (tick.is_present) {
    if (hold->due_key) state.set_ordered(*hold->due_key, std::nullopt);
    const OrderedKey due_key{tick.integer, state.get_pin_position(hold_id)};
    state.set_ordered(due_key, hold_id);
    hold->due_key = due_key;
  }
  return resize_hold(state, hold_id, *hold, account, amount);
}

// A release is a capture of 0.
Outcome capture_hold(StateWriter& state, ByteView hold_id, uint64_t amount,
                     const Argument& destination, bool keeps_remainder) {
  Account account;
  std::optional<Hold> hold = find_hold(state, hold_id, account);
  if (!hold) return {kHoldNotFound, {}};
  const bool has_payee = destination.is_present && destination.bytes != hold->get_account_name();
  const Account payee = has_payee ? load_account(state, destination.bytes) : Account();
  if (has_payee && payee.get_currency() != account.get_currency())
    return {kCurrencyMismatch, account};
  if (amount > hold->amount) return {kExceedsHold, account};
  // A capture to the hold's own account leaves its balance unchanged.
  if (has_payee || !destination.is_present) {
    if (!account.can_subtract(amount) ||
        (has_payee && credit_account(state, destination.bytes, payee, amount).status != kOk)) {
      return {kOverflow, account};
    }
    account.balance -= amount;
  }
  return resize_hold(state, hold_id, *hold, account, keeps_remainder ? hold->amount - amount : 0);
}

LedgerStatus increment_counter(StateWriter& state, ByteView name, uint64_t window, uint64_t amount,
                               uint64_t limit) {
  Counter counter = load_counter(state, name);
  if (window > counter.window) counter = {window, 0};
  counter.total += amount;  // Both are below 2^63.
  if (counter.total > limit) return kLimitExceeded;
  state.set_auxiliary(name, counter.encode_record());
  return kOk;
}

// `operation` is a write, or a part of the transaction `request_id`.
Outcome apply_operation(const ParsedCommand& operation, ByteView request_id, StateWriter& state) {
  const auto& arguments = operation.arguments;
  const ByteView name = arguments[0].bytes;
  switch (operation.spec->opcode) {
    case kCredit:
      return credit_account(state, name, load_account(state, name), arguments[1].integer);
    case kDebit:
      return debit_account(state, name, {}, arguments[1].integer, arguments[2].is_present);
    case kTransfer:
      return debit_account(state, name, arguments[1], arguments[2].integer,
                           arguments[3].is_present);
    case kHold:
      return open_hold(state, request_id, name, arguments[1].integer, arguments[2]);
    case kCapture:
      return capture_hold(state, name, arguments[1].integer, arguments[2], arguments[3].is_present);
    case kAdjustHold:
      return adjust_hold(state, name, arguments[1].integer, arguments[2]);
    case kSetAccount:
      return set_account(state, name, arguments[1], arguments[2], arguments[3]);
    case kIncrement:
      return {increment_counter(state, name, arguments[1].integer, arguments[2].integer,
                                arguments[3].integer),
              {}};
    case kDeleteCounter:
      state.set_auxiliary(name, std::nullopt);
      return {kOk, {}};
    default:
      return capture_hold(state, name, 0, {}, false);
  }
}

void apply_transaction(const ParsedCommand& command, StateWriter& state, ReplyWriter& reply) {
  StagedState staged_state(state);
  LedgerStatus status = kOk;
  int64_t operation_number = 0;
  for (OperationReader reader(command); const auto* operation = reader.read_operation();) {
    ++operation_number;
    status = apply_operation(*operation, command.request_id, staged_state).status;
    if (status != kOk) break;
  }
  if (status == kOk) staged_state.apply_mutations();
  write_status(status, reply);
  reply.add_integer(status == kOk ? 0 : operation_number);
}

void expire_holds(StateWriter& state, uint64_t tick, ByteView hold_ids, ReplyWriter& reply) {
  Bytes flags;
  while (!hold_ids.empty()) {
    const ByteView hold_id = take_list_element(hold_ids);
    Account account;
    std::optional<Hold> hold = find_hold(state, hold_id, account);
    const bool is_due = hold && hold->due_key && hold->due_key->rank <= tick;
    if (is_due) resize_hold(state, hold_id, *hold, account, 0);
    flags.push_back(is_due ? '1' : '0');
  }
  reply.add_status(kOk);
  reply.add_bytes(flags);
}

}  // namespace

std::optional<Hold> find_hold(StateReader& state, ByteView hold_id, Account& account) {
  std::optional<Hold> hold = Hold::decode_record(
      state.find_base_pinned(hold_id).value_or(""),
      [&](const OrderedKey& key) { return state.find_ordered(key) == hold_id; });
  if (!hold) return hold;
  account = load_account(state, hold->get_account_name());
  if (!hold->is_covered_by(account) && !state.is_legacy_command()) hold.reset();
  return hold;
}

void execute_write(const ParsedCommand& command, StateWriter& state, ReplyWriter& reply) {
  if (command.spec->opcode == kTransaction) return apply_transaction(command, state, reply);
  if (command.spec->opcode == kExpire) {
    return expire_holds(state, command.arguments[0].integer, command.arguments[1].bytes, reply);
  }
  write_outcome(apply_operation(command, command.request_id, state), reply);
}

}  // namespace ledger

uint64_t Ledger::get_available_balance(StateReader& state, ByteView account) {
  return static_cast<uint64_t>(
      std::max<ledger::Int128>(ledger::load_account(state, account).get_unheld_balance(), 0));
}

void Ledger::apply_transfer(StateWriter& state, ByteView from, ByteView to, uint64_t amount,
                            ReplyWriter& reply) {
  if (from == to) throw DeclinedWrite{"same_account"};
  write_outcome(
      ledger::debit_account(state, from, {.bytes = to, .is_present = true}, amount, false), reply);
}

}  // namespace cidrel
