// The syntax of the ledger's commands.

#include "ledger/ledger.h"
#include "ledger/opcodes.h"
#include "ledger/records.h"
#include "state/client_words.h"

namespace cidrel {
namespace ledger {
namespace {

constexpr uint64_t kMaxOperations = 64;
constexpr uint32_t kMaxExpiredHolds = 64;
constexpr uint32_t kMaxListedValues = 1000;

constexpr ArgumentSpec declare_name(std::string_view name, std::string_view keyword = {}) {
  return {name, ArgumentType::kBytes, 1, Ledger::kMaxAccountNameBytes, keyword};
}

constexpr ArgumentSpec declare_integer(std::string_view name, std::string_view keyword = {}) {
  return {name, ArgumentType::kInteger, 0, kMaxInteger, keyword};
}

constexpr ArgumentSpec declare_list(ArgumentSpec element, uint32_t max_count) {
  element.type = ArgumentType::kList;
  element.max_count = max_count;
  return element;
}

constexpr ArgumentSpec kAccount = declare_name("account");
constexpr ArgumentSpec kCounter = declare_name("counter");
constexpr ArgumentSpec kTick = declare_integer("tick");
constexpr ArgumentSpec kAmount{"amount", ArgumentType::kInteger, 1, kMaxInteger};
constexpr ArgumentSpec kHoldId{"hold_id", ArgumentType::kBytes, 1, kMaxRequestIdBytes};
constexpr ArgumentSpec kPayee{.name = "account",
                              .minimum = 1,
                              .maximum = Ledger::kMaxAccountNameBytes,
                              .keyword = "TO",
                              .may_grow_state = true};
constexpr ArgumentSpec kForce{.name = "force",
                              .type = ArgumentType::kFlag,
                              .keyword = "FORCE",
                              .min_execution_version = 2,
                              .allows_transfer_role = false};
constexpr ArgumentSpec kExpiresAt{.name = "tick",
                                  .type = ArgumentType::kInteger,
                                  .maximum = kMaxInteger,
                                  .keyword = "EXPIRESAT",
                                  .min_execution_version = 2};

CommandSpec declare_command(Opcode opcode, std::string_view name,
                            std::vector<ArgumentSpec> arguments) {
  return {.opcode = opcode,
          .name = name,
          .arguments = std::move(arguments),
          .allows_transfer_role =
              opcode != kCredit && opcode != kSetAccount && opcode != kDeleteCounter,
          .min_execution_version = opcode < kSetAccount ? 1U : 2U};
}

CommandSpec declare_write(Opcode opcode, std::string_view name, std::string_view summary,
                          std::vector<ArgumentSpec> arguments) {
  if (arguments.back().type != ArgumentType::kList) {
    arguments.push_back({"memo", ArgumentType::kBytes, 0, kMaxOpaqueBytes, "MEMO"});
  }
  CommandSpec spec = declare_command(opcode, name, std::move(arguments));
  spec.kind = CommandKind::kWrite;
  spec.frees_memory = opcode == kCapture || opcode == kRelease || opcode == kExpire;
  spec.summary = summary;
  return spec;
}

// For a reply with `element_count` elements, and `string_bytes` in their strings.
constexpr size_t compute_reply_bytes(size_t element_count, size_t string_bytes = 0) {
  return element_count * kMaxEncodedIntegerBytes + string_bytes;
}

constexpr size_t compute_balances_reply_bytes(size_t account_count) {
  return compute_reply_bytes(3 + 3 * account_count);
}

constexpr size_t compute_due_holds_reply_bytes(size_t hold_count) {
  return compute_reply_bytes(3 + hold_count, hold_count * kMaxRequestIdBytes);
}

CommandSpec declare_read(Opcode opcode, std::string_view name, std::string_view summary,
                         std::vector<ArgumentSpec> arguments, size_t max_reply_bytes) {
  CommandSpec spec = declare_command(opcode, name, std::move(arguments));
  spec.summary = summary;
  spec.max_reply_bytes = max_reply_bytes;
  return spec;
}

// Its operations are the writes in `commands` without their memos, and those of counters.
CommandSpec declare_transaction(const std::vector<CommandSpec>& commands) {
  CommandSpec transaction =
      declare_write(kTransaction, "LEDGER.TRANSACTION", "Applies several operations, all or none.",
                    {{"operation", ArgumentType::kOperations, 1, kMaxOperations}});
  std::vector<CommandSpec>& operations = transaction.operations;
  for (const CommandSpec& command : commands) {
    if (!command.is_write() || command.opcode == kExpire) continue;
    operations.push_back(declare_command(command.opcode,
                                         command.name.substr(command.name.find('.') + 1),
                                         {command.arguments.begin(), command.arguments.end() - 1}));
    if (command.opcode == kHold) operations.back().min_execution_version = 2;
  }
  operations.push_back(
      declare_command(kIncrement, "INCREMENT",
                      {kCounter, declare_integer("window"), kAmount, declare_integer("limit")}));
  operations.push_back(declare_command(kDeleteCounter, "DELETECOUNTER", {kCounter}));
  return transaction;
}

}  // namespace
}  // namespace ledger

std::vector<CommandSpec> Ledger::list_commands() const {
  using namespace ledger;
  std::vector<CommandSpec> commands = {
      declare_write(kCredit, "LEDGER.CREDIT", "Adds an amount of minor units to a balance.",
                    {kAccount, kAmount}),
      declare_write(kDebit, "LEDGER.DEBIT", "Subtracts an amount from the available balance.",
                    {kAccount, kAmount, kForce}),
      declare_write(kTransfer, "LEDGER.TRANSFER", "Moves an amount between two accounts.",
                    {declare_name("from"), declare_name("to"), kAmount, kForce}),
      declare_write(kHold, "LEDGER.HOLD", "Reserves an amount. The request ID names the hold.",
                    {kAccount, kAmount, kExpiresAt}),
      declare_write(kCapture, "LEDGER.CAPTURE",
                    "Debits all or part of a hold, and closes it unless KEEP is given.",
                    {kHoldId,
                     kAmount,
                     kPayee,
                     {.name = "keep", .type = ArgumentType::kFlag, .keyword = "KEEP"}}),
      declare_write(kAdjustHold, "LEDGER.ADJUSTHOLD", "Sets the amount of an open hold.",
                    {kHoldId, kAmount, kExpiresAt}),
      declare_write(kRelease, "LEDGER.RELEASE", "Closes a hold without a debit.", {kHoldId}),
      declare_write(kSetAccount, "LEDGER.SETACCOUNT",
                    "Sets an account's currency or overdraft limit, or freezes it.",
                    {kAccount,
                     {"code", ArgumentType::kBytes, 1, Account::kMaxCurrencyBytes, "CURRENCY"},
                     declare_integer("limit", "OVERDRAFT"),
                     {"frozen", ArgumentType::kInteger, 0, 1, "FROZEN"}}),
      declare_write(kExpire, "LEDGER.EXPIRE", "Releases each listed hold that is due at a tick.",
                    {kTick, declare_list(kHoldId, kMaxExpiredHolds)}),
      declare_read(kBalance, "LEDGER.BALANCE", "Returns an account's balance and held amount.",
                   {kAccount}, compute_reply_bytes(4)),
      declare_read(kGetHold, "LEDGER.GETHOLD",
                   "Returns the account and the amount of an open hold.", {kHoldId},
                   compute_reply_bytes(4, kMaxAccountNameBytes)),
      declare_read(kGetAccount, "LEDGER.GETACCOUNT", "Returns an account's amounts and attributes.",
                   {kAccount}, compute_reply_bytes(7, Account::kMaxCurrencyBytes)),
      declare_read(kBalances, "LEDGER.BALANCES",
                   "Returns the balances and held amounts of several accounts at one position.",
                   {declare_list(kAccount, kMaxListedValues)},
                   compute_balances_reply_bytes(kMaxListedValues)),
      declare_read(kGetCounter, "LEDGER.GETCOUNTER", "Returns a counter's window and total.",
                   {kCounter}, compute_reply_bytes(4)),
      declare_read(kDueHolds, "LEDGER.DUEHOLDS",
                   "Returns the IDs of the first holds that are due at a tick.",
                   {kTick, {"count", ArgumentType::kInteger, 1, kMaxListedValues}},
                   compute_due_holds_reply_bytes(kMaxListedValues)),
  };
  commands.push_back(declare_transaction(commands));
  return commands;
}

size_t Ledger::compute_max_reply_bytes(const ParsedCommand& command) const {
  switch (command.spec->opcode) {
    case ledger::kBalances:
      return ledger::compute_balances_reply_bytes(command.arguments[0].integer);
    case ledger::kDueHolds:
      return ledger::compute_due_holds_reply_bytes(command.arguments[1].integer);
    default:
      return command.spec->max_reply_bytes;
  }
}

Status Ledger::validate_command(const ParsedCommand& command) const {
  const Opcode opcode = command.spec->opcode;
  const auto& arguments = command.arguments;
  if (opcode == ledger::kTransfer && arguments[0].bytes == arguments[1].bytes) {
    return make_error("from and to must be different accounts, but both are {} (in {})",
                      quote_client_text(arguments[0].bytes), command.spec->name);
  }
  if (opcode == ledger::kSetAccount && !arguments[1].is_present && !arguments[2].is_present &&
      !arguments[3].is_present) {
    return make_error("{} needs at least one of CURRENCY, OVERDRAFT and FROZEN for the account {}",
                      command.spec->name, quote_client_text(arguments[0].bytes));
  }
  if (opcode != ledger::kTransaction) return {};
  int operation_number = 0;
  bool has_hold = false;
  for (OperationReader reader(command); const auto* operation = reader.read_operation();) {
    ++operation_number;
    if (const Status status = Ledger::validate_command(*operation); !status) {
      return make_error("operation {}: {}", operation_number, status.get_error().message);
    }
    if (operation->spec->opcode == ledger::kHold && std::exchange(has_hold, true)) {
      return make_error(
          "operation {}: a second HOLD, on {}, but the request ID can name only one hold",
          operation_number, quote_client_text(operation->arguments[0].bytes));
    }
  }
  return {};
}

}  // namespace cidrel
