#include "ledger/ledger.h"

#include <algorithm>
#include <cstring>
#include <typeinfo>

#include "ledger/extension_state.h"
#include "ledger/staged_state.h"

namespace cidrel {
namespace {

constexpr size_t kMaxAccountNameBytes = Ledger::kMaxAccountNameBytes;
constexpr uint64_t kMaxOperations = 64;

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
};

enum LedgerStatus : StatusCode {
  kInsufficientFunds = kFirstApplicationStatus,
  kOverflow,
  kHoldNotFound,
  kExceedsHold,
};

// Stored as its object representation.
struct Account {
  uint64_t balance = 0;
  uint64_t held = 0;

  bool can_spend(uint64_t amount) const { return balance - held >= amount; }
  bool can_receive(uint64_t amount) const { return kMaxInteger - balance >= amount; }
};

Account load_account(StateReader& state, ByteView name) {
  Account account;
  if (const auto value = state.find(name)) std::memcpy(&account, value->data(), sizeof(account));
  return account;
}

void store_account(StateWriter& state, ByteView name, const Account& account) {
  // An empty account equals one that was never credited, so it needs no memory.
  if (account.balance == 0) {
    state.erase(name);
  } else {
    state.put(name, {reinterpret_cast<const char*>(&account), sizeof(account)});
  }
}

// Stored as the amount, then the account's name. It owns its bytes, so it survives mutations.
class Hold {
 public:
  static constexpr uint8_t kAccountNameOffset = sizeof(uint64_t);

  Hold(uint64_t amount, ByteView account_name) : size_(sizeof(amount) + account_name.size()) {
    std::memcpy(bytes_.data(), &amount, sizeof(amount));
    std::ranges::copy(account_name, bytes_.data() + sizeof(amount));
  }
  explicit Hold(ByteView value) : size_(value.size()) { std::ranges::copy(value, bytes_.data()); }

  ByteView get_value() const { return {bytes_.data(), size_}; }
  ByteView get_account_name() const { return get_value().substr(kAccountNameOffset); }
  uint64_t get_amount() const {
    uint64_t amount = 0;
    std::memcpy(&amount, bytes_.data(), sizeof(amount));
    return amount;
  }

 private:
  size_t size_;
  std::array<char, sizeof(uint64_t) + kMaxAccountNameBytes> bytes_;
};

// An extension that overrides apply_write() pins values without kExtensionPinPrefix. So a value
// counts as a hold only if it keeps the account's invariant, which every real hold does.
std::optional<std::pair<Hold, Account>> find_hold(StateReader& state, ByteView hold_id) {
  const auto value = state.find_pinned(hold_id);
  if (!value || value->size() < Hold::kAccountNameOffset ||
      value->size() > Hold::kAccountNameOffset + kMaxAccountNameBytes) {
    return std::nullopt;
  }
  const Hold hold(*value);
  const Account account = load_account(state, hold.get_account_name());
  if ((hold.get_amount() == 0 || hold.get_amount() > account.held) && !state.is_legacy_command()) {
    return std::nullopt;
  }
  return std::pair(hold, account);
}

struct Outcome {
  StatusCode status = kStatusOk;
  Account account;
};

void write_outcome(const Outcome& outcome, ReplyWriter& reply) {
  reply.add_status(outcome.status);
  reply.add_integer(static_cast<int64_t>(outcome.account.balance));
  reply.add_integer(static_cast<int64_t>(outcome.account.held));
}

Outcome credit_account(StateWriter& state, ByteView name, uint64_t amount) {
  Account account = load_account(state, name);
  if (!account.can_receive(amount)) return {kOverflow, account};
  account.balance += amount;
  store_account(state, name, account);
  return {kStatusOk, account};
}

// Debits `source`, and credits `destination` if that is present.
Outcome debit_account(StateWriter& state, ByteView source, const Argument& destination,
                      uint64_t amount) {
  Account account = load_account(state, source);
  if (!account.can_spend(amount)) return {kInsufficientFunds, account};
  if (destination.is_present &&
      credit_account(state, destination.bytes, amount).status != kStatusOk) {
    return {kOverflow, account};
  }
  account.balance -= amount;
  store_account(state, source, account);
  return {kStatusOk, account};
}

Outcome open_hold(StateWriter& state, ByteView name, uint64_t amount) {
  Account account = load_account(state, name);
  if (!account.can_spend(amount)) return {kInsufficientFunds, account};
  account.held += amount;
  store_account(state, name, account);
  state.pin(Hold(amount, name).get_value());
  return {kStatusOk, account};
}

Outcome adjust_hold(StateWriter& state, ByteView hold_id, uint64_t amount) {
  auto found = find_hold(state, hold_id);
  if (!found) return {kHoldNotFound, {}};
  auto& [hold, account] = *found;
  if (amount > hold.get_amount() && !account.can_spend(amount - hold.get_amount())) {
    return {kInsufficientFunds, account};
  }
  account.held = account.held - hold.get_amount() + amount;
  store_account(state, hold.get_account_name(), account);
  state.update_pinned(hold_id, Hold(amount, hold.get_account_name()).get_value());
  return {kStatusOk, account};
}

// A release is a capture of 0.
Outcome capture_hold(StateWriter& state, ByteView hold_id, uint64_t amount,
                     const Argument& destination, bool keeps_remainder) {
  auto found = find_hold(state, hold_id);
  if (!found) return {kHoldNotFound, {}};
  auto& [hold, account] = *found;
  if (amount > hold.get_amount()) return {kExceedsHold, account};
  // A capture to the hold's own account leaves its balance unchanged.
  if (!destination.is_present || destination.bytes != hold.get_account_name()) {
    if (destination.is_present &&
        credit_account(state, destination.bytes, amount).status != kStatusOk) {
      return {kOverflow, account};
    }
    account.balance -= amount;
  }
  const uint64_t remainder = keeps_remainder ? hold.get_amount() - amount : 0;
  account.held -= hold.get_amount() - remainder;
  store_account(state, hold.get_account_name(), account);
  if (remainder == 0) {
    state.unpin(hold_id);
  } else {
    state.update_pinned(hold_id, Hold(remainder, hold.get_account_name()).get_value());
  }
  return {kStatusOk, account};
}

Outcome dispatch_write(const ParsedCommand& command, StateWriter& state) {
  const auto& arguments = command.arguments;
  switch (command.spec->opcode) {
    case kCredit:
      return credit_account(state, arguments[0].bytes, arguments[1].integer);
    case kDebit:
      return debit_account(state, arguments[0].bytes, {}, arguments[1].integer);
    case kTransfer:
      return debit_account(state, arguments[0].bytes, arguments[1], arguments[2].integer);
    case kHold:
      return open_hold(state, arguments[0].bytes, arguments[1].integer);
    case kCapture:
      return capture_hold(state, arguments[0].bytes, arguments[1].integer, arguments[2],
                          arguments[3].is_present);
    case kAdjustHold:
      return adjust_hold(state, arguments[0].bytes, arguments[1].integer);
    default:
      return capture_hold(state, arguments[0].bytes, 0, {}, false);
  }
}

void apply_transaction(const ParsedCommand& command, StateWriter& state, ReplyWriter& reply) {
  StagedState staged_state(state);
  StatusCode status = kStatusOk;
  int64_t operation_number = 0;
  for (OperationReader reader(command); const auto* operation = reader.read_operation();) {
    ++operation_number;
    status = dispatch_write(*operation, staged_state).status;
    if (status != kStatusOk) break;
  }
  if (status == kStatusOk) staged_state.apply_mutations();
  reply.add_status(status);
  reply.add_integer(status == kStatusOk ? 0 : operation_number);
}

constexpr ArgumentSpec declare_account(std::string_view name, std::string_view keyword = {}) {
  return {name, ArgumentType::kBytes, 1, kMaxAccountNameBytes, keyword};
}

CommandSpec declare_write(Opcode opcode, std::string_view name, std::string_view summary,
                          std::vector<ArgumentSpec> arguments) {
  arguments.push_back({"memo", ArgumentType::kBytes, 0, kMaxOpaqueBytes, "MEMO"});
  CommandSpec spec{opcode, name, CommandKind::kWrite, summary, std::move(arguments)};
  spec.allows_transfer_role = opcode != kCredit;
  return spec;
}

}  // namespace

uint64_t Ledger::get_available_balance(StateReader& state, ByteView account) {
  const auto [balance, held] = load_account(state, account);
  return balance - held;
}

void Ledger::apply_transfer(StateWriter& state, ByteView from, ByteView to, uint64_t amount,
                            ReplyWriter& reply) {
  CIDREL_ASSERT(from != to, "a state machine transferred {} from an account to itself", amount);
  write_outcome(debit_account(state, from, {.bytes = to, .is_present = true}, amount), reply);
}

std::vector<CommandSpec> Ledger::list_commands() const {
  constexpr ArgumentSpec kAccount = declare_account("account");
  constexpr ArgumentSpec kAmount{"amount", ArgumentType::kInteger, 1, kMaxInteger};
  constexpr ArgumentSpec kHoldId{"hold_id", ArgumentType::kBytes, 1, kMaxRequestIdBytes};
  constexpr size_t kFourElementBytes = 4 * kMaxEncodedIntegerBytes;
  std::vector<CommandSpec> commands = {
      declare_write(kCredit, "LEDGER.CREDIT", "Adds an amount of minor units to a balance.",
                    {kAccount, kAmount}),
      declare_write(kDebit, "LEDGER.DEBIT", "Subtracts an amount from the available balance.",
                    {kAccount, kAmount}),
      declare_write(kTransfer, "LEDGER.TRANSFER", "Moves an amount between two accounts.",
                    {declare_account("from"), declare_account("to"), kAmount}),
      declare_write(kHold, "LEDGER.HOLD", "Reserves an amount. The request ID names the hold.",
                    {kAccount, kAmount}),
      declare_write(kCapture, "LEDGER.CAPTURE",
                    "Debits all or part of a hold, and closes it unless KEEP is given.",
                    {kHoldId,
                     kAmount,
                     declare_account("account", "TO"),
                     {.name = "keep", .type = ArgumentType::kFlag, .keyword = "KEEP"}}),
      declare_write(kAdjustHold, "LEDGER.ADJUSTHOLD", "Sets the amount of an open hold.",
                    {kHoldId, kAmount}),
      declare_write(kRelease, "LEDGER.RELEASE", "Closes a hold without a debit.", {kHoldId}),
      {.opcode = kBalance,
       .name = "LEDGER.BALANCE",
       .summary = "Returns an account's balance and held amount.",
       .arguments = {kAccount},
       .max_reply_bytes = kFourElementBytes},
      {.opcode = kGetHold,
       .name = "LEDGER.GETHOLD",
       .summary = "Returns the account and the amount of an open hold.",
       .arguments = {kHoldId},
       .max_reply_bytes = kFourElementBytes + kMaxAccountNameBytes},
  };
  CommandSpec transaction =
      declare_write(kTransaction, "LEDGER.TRANSACTION", "Applies several operations, all or none.",
                    {{"operation", ArgumentType::kOperations, 1, kMaxOperations}});
  for (const CommandSpec& command : commands) {
    // A hold is named by its request ID, which an operation lacks.
    if (!command.is_write() || command.opcode == kHold) continue;
    transaction.operations.push_back(
        {.opcode = command.opcode,
         .name = command.name.substr(command.name.find('.') + 1),
         .arguments = {command.arguments.begin(), command.arguments.end() - 1},
         .allows_transfer_role = command.allows_transfer_role});
  }
  commands.push_back(std::move(transaction));
  return commands;
}

std::vector<std::string_view> Ledger::list_statuses() const {
  return {"insufficient_funds", "overflow", "hold_not_found", "exceeds_hold"};
}

// Every release replays the batches of earlier ones identically, but a derived class may not.
std::optional<uint64_t> Ledger::compute_code_checksum() const {
  if (typeid(*this) == typeid(Ledger)) return std::nullopt;
  return StateMachine::compute_code_checksum();
}

Status Ledger::validate_command(const ParsedCommand& command) const {
  if (command.spec->opcode == kTransfer &&
      command.arguments[0].bytes == command.arguments[1].bytes) {
    return make_error("from and to must be different accounts");
  }
  if (command.spec->opcode != kTransaction) return {};
  int operation_number = 0;
  for (OperationReader reader(command); const auto* operation = reader.read_operation();) {
    ++operation_number;
    if (const Status status = Ledger::validate_command(*operation); !status) {
      return make_error("operation {}: {}", operation_number, status.get_error().message);
    }
  }
  return {};
}

void Ledger::prefetch_keys(const ParsedCommand& command, KeyPrefetcher& prefetcher) const {
  const Opcode opcode = command.spec->opcode;
  const auto& arguments = command.arguments;
  if (opcode == kTransaction) {
    for (OperationReader reader(command); const auto* operation = reader.read_operation();) {
      Ledger::prefetch_keys(*operation, prefetcher);
    }
  } else if (opcode == kCapture || opcode == kRelease || opcode == kAdjustHold ||
             opcode == kGetHold) {
    prefetcher.prefetch_pinned_and_key(arguments[0].bytes, Hold::kAccountNameOffset);
  } else if (!command.spec->arguments.empty()) {
    // For an extension command without arguments, `arguments[0]` is left from an earlier payload.
    prefetcher.prefetch_key(arguments[0].bytes);
  }
  if (opcode == kHold) prefetcher.prefetch_pinned(command.request_id);
  if (opcode == kTransfer) prefetcher.prefetch_key(arguments[1].bytes);
  if (opcode == kCapture && arguments[2].is_present) prefetcher.prefetch_key(arguments[2].bytes);
}

void Ledger::apply_write(const ParsedCommand& command, StateWriter& state,
                         ReplyWriter& reply) const {
  if (command.spec->opcode < kTransaction)
    return write_outcome(dispatch_write(command, state), reply);
  if (command.spec->opcode == kTransaction) return apply_transaction(command, state, reply);
  ExtensionWriter extension_state(state);
  apply_extension_write(command, extension_state, reply);
}

void Ledger::apply_read(const ParsedCommand& command, StateReader& state,
                        ReplyWriter& reply) const {
  if (command.spec->opcode >= kFirstExtensionOpcode) {
    ExtensionReader<StateReader> extension_state(state);
    return apply_extension_read(command, extension_state, reply);
  }
  const ByteView name = command.arguments[0].bytes;
  if (command.spec->opcode == kBalance) {
    write_outcome({kStatusOk, load_account(state, name)}, reply);
  } else if (const auto found = find_hold(state, name)) {
    const Hold& hold = found->first;
    reply.add_status(kStatusOk);
    reply.add_bytes(hold.get_account_name());
    reply.add_integer(static_cast<int64_t>(hold.get_amount()));
  } else {
    reply.add_status(kHoldNotFound);
  }
}

void Ledger::apply_extension_write(const ParsedCommand& command, StateWriter& /*state*/,
                                   ReplyWriter& /*reply*/) const {
  CIDREL_ASSERT(false, "{} needs an override of apply_extension_write()", command.spec->name);
}

void Ledger::apply_extension_read(const ParsedCommand& command, StateReader& /*state*/,
                                  ReplyWriter& /*reply*/) const {
  CIDREL_ASSERT(false, "{} needs an override of apply_extension_read()", command.spec->name);
}

}  // namespace cidrel
