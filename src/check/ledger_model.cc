#include "check/ledger_model.h"

#include <limits>

#include "check/resp.h"

namespace cidrel::check {
namespace {

bool would_overflow(int64_t balance, int64_t amount) {
  return balance > std::numeric_limits<int64_t>::max() - amount;
}

}  // namespace

ByteView LedgerModel::apply_write(Position position, const Command& command) {
  if (command.kind == CommandKind::kAppend || command.kind == CommandKind::kCancel) {
    start_reply(2, position, command.kind == CommandKind::kAppend ? "ok" : "cancelled");
    return reply_;
  }
  ByteView source_name = command.source;
  auto hold = holds_.end();
  const bool closes_hold =
      command.kind == CommandKind::kCapture || command.kind == CommandKind::kRelease;
  if (closes_hold) {
    hold = holds_.find(compute_hash128(command.source));
    if (hold == holds_.end()) return encode_account_reply(position, "hold_not_found", {});
    source_name = hold->second.account;
  }
  const Hash128 source_key = compute_hash128(source_name);
  Account source = get_account(source_key);
  const std::string_view status =
      execute(command, source_name, source, closes_hold ? hold->second.amount : 0);
  if (status == "ok") {
    accounts_[source_key] = source;
    if (closes_hold) holds_.erase(hold);
  }
  return encode_account_reply(position, status, source);
}

std::string_view LedgerModel::execute(const Command& command, ByteView source_name, Account& source,
                                      int64_t hold_amount) {
  const int64_t amount = command.amount;
  if (command.kind == CommandKind::kCredit) {
    if (would_overflow(source.balance, amount)) return "overflow";
    source.balance += amount;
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
  source.held -= hold_amount;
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
