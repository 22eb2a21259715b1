#include "check/ledger_model.h"

#include <algorithm>
#include <limits>

#include "check/resp.h"

namespace cidrel::check {
namespace {

__extension__ using WideInteger = __int128;
constexpr int64_t kMaxAmount = std::numeric_limits<int64_t>::max();

bool acts_on_hold(const Command& command) {
  return command.kind == CommandKind::kCapture || command.kind == CommandKind::kRelease ||
         command.kind == CommandKind::kAdjustHold;
}

}  // namespace

template <typename Value>
const Value& LedgerModel::Table<Value>::get_value(Hash128 key) const {
  const auto entry = values_.find(key);
  return entry == values_.end() ? default_value_ : entry->second;
}

template <typename Value>
Value& LedgerModel::Table<Value>::change_value(Hash128 key) {
  Value& value = values_[key];
  undo_log_.emplace_back(key, value);
  return value;
}

template <typename Value>
void LedgerModel::Table<Value>::finish_changes(bool is_kept) {
  for (; !undo_log_.empty(); undo_log_.pop_back()) {
    if (!is_kept) values_[undo_log_.back().first] = undo_log_.back().second;
  }
}

ByteView LedgerModel::apply_write(Position position, const Command& command) {
  if (command.kind == CommandKind::kAppend || command.kind == CommandKind::kCancel) {
    start_reply(2, position, command.kind == CommandKind::kAppend ? "ok" : "cancelled");
  } else if (command.kind == CommandKind::kExpire) {
    Bytes flags;
    for (const Command& element : command.operations) {
      const Hold* hold = find_hold(element.source);
      const bool is_due =
          hold != nullptr && hold->tick != kAbsentInteger && hold->tick <= command.tick;
      const Command release{.kind = CommandKind::kRelease, .source = element.source};
      if (is_due) apply_operations(position, command.key, {&release, 1});
      flags += is_due ? '1' : '0';
    }
    start_reply(3, position, "ok");
    append_bulk_string(reply_, flags);
  } else if (command.kind == CommandKind::kTransaction) {
    const auto [status, number] = apply_operations(position, command.key, command.operations);
    start_reply(3, position, status);
    append_integer(reply_, number);
  } else {
    ByteView account = command.source;
    if (acts_on_hold(command)) {
      const Hold* hold = find_hold(command.source);
      account = hold != nullptr ? ByteView(hold->account) : ByteView();
    }
    const Hash128 key = compute_hash128(account);
    start_reply(4, position, apply_operations(position, command.key, {&command, 1}).first);
    append_funds(funds_.get_value(key));
  }
  return reply_;
}

std::pair<std::string_view, int64_t> LedgerModel::apply_operations(
    Position position, ByteView request_id, std::span<const Command> operations) {
  std::string_view status = "ok";
  int64_t count = 0;
  while (status == "ok" && count < std::ssize(operations))
    status = apply_operation(operations[count++]);
  const bool is_ok = status == "ok";
  funds_.finish_changes(is_ok);
  attributes_.finish_changes(is_ok);
  counters_.finish_changes(is_ok);
  for (auto& [id, hold] : changed_holds_) {
    if (is_ok) store_hold(id, std::move(hold));
  }
  changed_holds_.clear();
  if (!is_ok) return {status, count};
  const auto opening = std::ranges::find(operations, CommandKind::kHold, &Command::kind);
  if (opening != operations.end()) {
    store_hold(request_id, {Bytes(opening->source), opening->amount, opening->tick, position});
  }
  return {status, 0};
}

std::string_view LedgerModel::apply_operation(const Command& operation) {
  using enum CommandKind;
  if (acts_on_hold(operation)) return apply_hold_operation(operation);
  if (operation.kind == kSetAccount) return set_attributes(operation);
  if (operation.kind == kIncrement) return increment_counter(operation);
  const Hash128 key = compute_hash128(operation.source);
  if (operation.kind == kDeleteCounter) {
    counters_.change_value(key) = {};
    return "ok";
  }
  if (operation.kind == kCredit) return add_funds(key, operation.amount, 0);
  if (has_other_currency(key, operation.destination)) return "currency_mismatch";
  const std::string_view status =
      operation.is_forced ? "ok" : check_spending(key, operation.amount);
  if (status != "ok") return status;
  return operation.kind == kHold ? add_funds(key, 0, operation.amount)
                                 : move_funds(key, operation.destination, operation.amount);
}

std::string_view LedgerModel::apply_hold_operation(const Command& operation) {
  const Hold* found = find_hold(operation.source);
  if (found == nullptr) return "hold_not_found";
  Hold& hold = changed_holds_.emplace_back(operation.source, Hold(*found)).second;
  const Hash128 key = compute_hash128(hold.account);
  const int64_t old_amount = hold.amount;
  std::string_view status = "ok";
  if (operation.kind == CommandKind::kAdjustHold) {
    hold.amount = operation.amount;
    if (operation.tick != kAbsentInteger) hold.tick = operation.tick;
    if (hold.amount > old_amount) status = check_spending(key, hold.amount - old_amount);
  } else {
    if (has_other_currency(key, operation.destination)) return "currency_mismatch";
    if (operation.amount > old_amount) return "exceeds_hold";
    hold.amount = operation.keeps_hold ? old_amount - operation.amount : 0;
    if (operation.destination != hold.account)
      status = move_funds(key, operation.destination, operation.amount);
  }
  return status == "ok" ? add_funds(key, 0, hold.amount - old_amount) : status;
}

std::string_view LedgerModel::set_attributes(const Command& operation) {
  Attributes& attributes = attributes_.change_value(compute_hash128(operation.source));
  if (attributes.currency.empty()) attributes.currency = operation.currency;
  if (operation.limit != kAbsentInteger) attributes.overdraft = operation.limit;
  if (operation.frozen != kAbsentInteger) attributes.is_frozen = operation.frozen == 1;
  return operation.currency.empty() || operation.currency == attributes.currency
             ? "ok"
             : "currency_mismatch";
}

std::string_view LedgerModel::increment_counter(const Command& operation) {
  Counter& counter = counters_.change_value(compute_hash128(operation.source));
  if (operation.tick > counter.window) counter = {.window = operation.tick};
  if (operation.amount > operation.limit - counter.total) return "limit_exceeded";
  counter.total += operation.amount;
  return "ok";
}

std::string_view LedgerModel::check_spending(Hash128 key, int64_t amount) const {
  const Attributes& attributes = attributes_.get_value(key);
  const Funds& funds = funds_.get_value(key);
  if (attributes.is_frozen) return "account_frozen";
  return WideInteger{funds.balance} + attributes.overdraft - funds.held >= amount
             ? "ok"
             : "insufficient_funds";
}

std::string_view LedgerModel::move_funds(Hash128 key, ByteView payee, int64_t amount) {
  const std::string_view status = add_funds(key, -amount, 0);
  return status != "ok" || payee.empty() ? status : add_funds(compute_hash128(payee), amount, 0);
}

std::string_view LedgerModel::add_funds(Hash128 key, int64_t balance_change, int64_t held_change) {
  Funds& funds = funds_.change_value(key);
  const WideInteger balance = WideInteger{funds.balance} + balance_change;
  const WideInteger held = WideInteger{funds.held} + held_change;
  if (balance > kMaxAmount || balance < -kMaxAmount || held > kMaxAmount) return "overflow";
  funds = {static_cast<int64_t>(balance), static_cast<int64_t>(held)};
  return "ok";
}

bool LedgerModel::has_other_currency(Hash128 key, ByteView payee) const {
  return !payee.empty() && attributes_.get_value(key).currency !=
                               attributes_.get_value(compute_hash128(payee)).currency;
}

const LedgerModel::Hold* LedgerModel::find_hold(ByteView id) const {
  for (auto changed = changed_holds_.rbegin(); changed != changed_holds_.rend(); ++changed) {
    if (changed->first == id) return changed->second.amount > 0 ? &changed->second : nullptr;
  }
  const auto stored = holds_.find(compute_hash128(id));
  return stored == holds_.end() ? nullptr : &stored->second;
}

void LedgerModel::store_hold(ByteView id, Hold hold) {
  const auto entry = holds_.try_emplace(compute_hash128(id)).first;
  if (const Hold& old = entry->second; old.tick != kAbsentInteger)
    hold_ids_by_tick_.erase({old.tick, old.position});
  if (hold.amount == 0) return holds_.erase(entry);
  if (hold.tick != kAbsentInteger) hold_ids_by_tick_[{hold.tick, hold.position}] = id;
  entry->second = std::move(hold);
}

void LedgerModel::prefetch_write(const Command& command) const {
  if (command.kind == CommandKind::kIncrement)
    return counters_.prefetch_key(compute_hash128(command.source));
  for (const ByteView name : {command.source, command.destination}) {
    if (!name.empty()) prefetch_account(compute_hash128(name));
  }
  if (command.kind != CommandKind::kTransaction) return;
  for (const Command& operation : command.operations) prefetch_write(operation);
}

void LedgerModel::prefetch_account(Hash128 key) const { funds_.prefetch_key(key); }

ByteView LedgerModel::evaluate_read(Position position, CommandKind kind, Hash128 key) {
  if (kind == CommandKind::kBalance) {
    start_reply(4, position, "ok");
    append_funds(funds_.get_value(key));
  } else if (kind == CommandKind::kGetAccount) {
    const Attributes& attributes = attributes_.get_value(key);
    start_reply(7, position, "ok");
    append_funds(funds_.get_value(key));
    append_integer(reply_, attributes.overdraft);
    append_integer(reply_, attributes.is_frozen ? 1 : 0);
    append_bulk_string(reply_, attributes.currency);
  } else if (kind == CommandKind::kGetCounter) {
    start_reply(4, position, "ok");
    append_integer(reply_, counters_.get_value(key).window);
    append_integer(reply_, counters_.get_value(key).total);
  } else if (kind != CommandKind::kGetHold) {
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

ByteView LedgerModel::evaluate_list_read(Position position, const Command& command) {
  start_reply(3, position, "ok");
  if (command.kind == CommandKind::kDueHolds) {
    append_command(reply_, list_due_holds(command));
    return reply_;
  }
  append_array_header(reply_, command.operations.size());
  for (const Command& element : command.operations) {
    append_array_header(reply_, 2);
    append_funds(funds_.get_value(compute_hash128(element.source)));
  }
  return reply_;
}

std::vector<ByteView> LedgerModel::list_due_holds(const Command& command) const {
  std::vector<ByteView> ids;
  for (const auto& [key, id] : hold_ids_by_tick_) {
    if (key.first > command.tick || std::ssize(ids) == command.count) break;
    ids.emplace_back(id);
  }
  return ids;
}

void LedgerModel::start_reply(size_t element_count, Position position, std::string_view status) {
  reply_.clear();
  append_array_header(reply_, element_count);
  append_integer(reply_, static_cast<int64_t>(position.value));
  append_bulk_string(reply_, status);
}

void LedgerModel::append_funds(const Funds& funds) {
  append_integer(reply_, funds.balance);
  append_integer(reply_, funds.held);
}

}  // namespace cidrel::check
