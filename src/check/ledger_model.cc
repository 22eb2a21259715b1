#include "check/ledger_model.h"

#include <limits>

#include "check/resp.h"

namespace cidrel::check {
namespace {

bool would_overflow(int64_t balance, int64_t amount) {
  return balance > std::numeric_limits<int64_t>::max() - amount;
}

bool acts_on_hold(const Command& command) {
  return command.kind == CommandKind::kCapture || command.kind == CommandKind::kRelease ||
         command.kind == CommandKind::kAdjustHold;
}

}  // namespace

ByteView LedgerModel::apply_write(Position position, const Command& command) {
  if (command.kind == CommandKind::kAppend || command.kind == CommandKind::kCancel) {
    start_reply(2, position, command.kind == CommandKind::kAppend ? "ok" : "cancelled");
    return reply_;
  }
  if (command.kind == CommandKind::kTransaction) return apply_transaction(position, command);
  const Outcome outcome = apply_operation(command);
  return encode_account_reply(position, outcome.status, outcome.account);
}

ByteView LedgerModel::apply_transaction(Position position, const Command& command) {
  // No operation opens a hold, so these are all the records that the transaction can change.
  std::vector<std::pair<Hash128, Account>> saved_accounts;
  std::vector<std::pair<Hash128, Hold>> saved_holds;
  const auto save_account = [&](ByteView name) {
    const Hash128 key = compute_hash128(name);
    saved_accounts.emplace_back(key, get_account(key));
  };
  for (const Command& operation : command.operations) {
    if (!operation.destination.empty()) save_account(operation.destination);
    if (!acts_on_hold(operation)) {
      save_account(operation.source);
    } else if (const auto hold = holds_.find(compute_hash128(operation.source));
               hold != holds_.end()) {
      saved_holds.emplace_back(*hold);
      save_account(hold->second.account);
    }
  }
  std::string_view status = "ok";
  size_t count = 0;
  while (status == "ok" && count < command.operations.size()) {
    status = apply_operation(command.operations[count++]).status;
  }
  if (status != "ok") {
    for (const auto& [key, account] : saved_accounts) accounts_[key] = account;
    for (const auto& [key, hold] : saved_holds) holds_[key] = hold;
  }
  start_reply(3, position, status);
  append_integer(reply_, status == "ok" ? 0 : static_cast<int64_t>(count));
  return reply_;
}

LedgerModel::Outcome LedgerModel::apply_operation(const Command& command) {
  ByteView source_name = command.source;
  auto hold = holds_.end();
  const bool has_hold = acts_on_hold(command);
  if (has_hold) {
    hold = holds_.find(compute_hash128(command.source));
    if (hold == holds_.end()) return {"hold_not_found", {}};
    source_name = hold->second.account;
  }
  const Hash128 source_key = compute_hash128(source_name);
  Account source = get_account(source_key);
  int64_t no_hold_amount = 0;
  const std::string_view status =
      execute(command, source_name, source, has_hold ? hold->second.amount : no_hold_amount);
  if (status == "ok") {
    accounts_[source_key] = source;
    if (has_hold && hold->second.amount == 0) holds_.erase(hold);
  }
  return {status, source};
}

std::string_view LedgerModel::execute(const Command& command, ByteView source_name, Account& source,
                                      int64_t& hold_amount) {
  const int64_t amount = command.amount;
  if (command.kind == CommandKind::kCredit) {
    if (would_overflow(source.balance, amount)) return "overflow";
    source.balance += amount;
    return "ok";
  }
  if (command.kind == CommandKind::kAdjustHold) {
    if (amount - hold_amount > source.balance - source.held) return "insufficient_funds";
    source.held += amount - hold_amount;
    hold_amount = amount;
    return "ok";
  }
  if (hold_amount > 0 && amount > hold_amount) return "exceeds_hold";
  if (hold_amount == 0 && amount > source.balance - source.held) return "insufficient_funds";
  if (command.kind == CommandKind::kHold) {
    source.held += amount;
    holds_[compute_hash128(command.key)] = {Bytes(source_name), amount};
    return "ok";
  }
  // A capture to the hold's own account leaves its balance unchanged.
  if (command.destination != source_name) {
    if (!command.destination.empty()) {
      Account& destination = accounts_[compute_hash128(command.destination)];
      if (would_overflow(destination.balance, amount)) return "overflow";
      destination.balance += amount;
    }
    source.balance -= amount;
  }
  const int64_t freed_amount = command.keeps_hold ? amount : hold_amount;
  source.held -= freed_amount;
  hold_amount -= freed_amount;
  return "ok";
}

void LedgerModel::prefetch_write(const Command& command) const {
  for (const ByteView name : {command.source, command.destination}) {
    if (!name.empty()) prefetch_account(compute_hash128(name));
  }
}

void LedgerModel::prefetch_account(Hash128 key) const { accounts_.prefetch(key); }

ByteView LedgerModel::evaluate_read(Position position, CommandKind kind, Hash128 key) {
  if (kind == CommandKind::kBalance) return encode_account_reply(position, "ok", get_account(key));
  if (kind == CommandKind::kTail) {
    reply_.clear();
    append_integer(reply_, static_cast<int64_t>(position.value));
  } else if (const auto hold = holds_.find(key); hold == holds_.end()) {
    start_reply(2, position, "hold_not_found");
  } else {
    start_reply(4, position, "ok");
    append_bulk_string(reply_, hold->second.account);
    append_integer(reply_, hold->second.amount);
  }
  return reply_;
}

LedgerModel::Account LedgerModel::get_account(Hash128 key) const {
  const auto account = accounts_.find(key);
  return account == accounts_.end() ? Account{} : account->second;
}

void LedgerModel::start_reply(size_t element_count, Position position, std::string_view status) {
  reply_.clear();
  append_array_header(reply_, element_count);
  append_integer(reply_, static_cast<int64_t>(position.value));
  append_bulk_string(reply_, status);
}

ByteView LedgerModel::encode_account_reply(Position position, std::string_view status,
                                           Account account) {
  start_reply(4, position, status);
  append_integer(reply_, account.balance);
  append_integer(reply_, account.held);
  return reply_;
}

}  // namespace cidrel::check
