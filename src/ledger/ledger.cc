#include "ledger/ledger.h"

#include <typeinfo>

#include "ledger/extension_state.h"
#include "ledger/opcodes.h"
#include "ledger/operations.h"

namespace cidrel {
namespace ledger {
namespace {

void write_amounts(const Account& account, ReplyWriter& reply) {
  reply.add_integer(account.get_balance());
  reply.add_integer(account.get_held());
}

void write_hold(StateReader& state, ByteView hold_id, ReplyWriter& reply) {
  Account account;
  const std::optional<Hold> hold = find_hold(state, hold_id, account);
  reply.add_status(hold ? kOk : kHoldNotFound);
  if (!hold) return;
  reply.add_bytes(hold->get_account_name());
  reply.add_integer(static_cast<int64_t>(hold->amount));
}

void execute_read(const ParsedCommand& command, StateReader& state, ReplyWriter& reply) {
  const Opcode opcode = command.spec->opcode;
  const Argument& first = command.arguments[0];
  if (opcode == kGetHold) return write_hold(state, first.bytes, reply);
  reply.add_status(kOk);
  if (opcode == kBalance) {
    write_amounts(load_account(state, first.bytes), reply);
  } else if (opcode == kGetAccount) {
    const Account account = load_account(state, first.bytes);
    write_amounts(account, reply);
    reply.add_integer(static_cast<int64_t>(account.overdraft));
    reply.add_integer(account.frozen);
    reply.add_bytes(account.get_currency());
  } else if (opcode == kBalances) {
    reply.add_array(first.integer);
    for (ByteView names = first.bytes; !names.empty();) {
      reply.add_array(2);
      write_amounts(load_account(state, take_list_element(names)), reply);
    }
  } else if (opcode == kGetCounter) {
    const Counter counter = load_counter(state, first.bytes);
    reply.add_integer(static_cast<int64_t>(counter.window));
    reply.add_integer(static_cast<int64_t>(counter.total));
  } else {
    const auto hold_ids = state.list_ordered(first.integer, command.arguments[1].integer);
    reply.add_array(hold_ids.size());
    for (const ByteView hold_id : hold_ids) reply.add_bytes(hold_id);
  }
}

// `command` may be an operation of the transaction `request_id`.
void prefetch_command(const ParsedCommand& command, ByteView request_id,
                      KeyPrefetcher& prefetcher) {
  const auto& arguments = command.arguments;
  switch (command.spec->opcode) {
    case kTransaction:
      for (OperationReader reader(command); const auto* operation = reader.read_operation();) {
        prefetch_command(*operation, request_id, prefetcher);
      }
      return;
    case kExpire:
      for (ByteView hold_ids = arguments[1].bytes; !hold_ids.empty();) {
        prefetcher.prefetch_pinned_and_key(take_list_element(hold_ids), Hold::kAccountNameOffset);
      }
      return;
    case kBalances:
      for (ByteView names = arguments[0].bytes; !names.empty();)
        prefetcher.prefetch_key(take_list_element(names));
      return;
    case kCapture:
      if (arguments[2].is_present) prefetcher.prefetch_key(arguments[2].bytes);
      [[fallthrough]];
    case kRelease:
    case kAdjustHold:
    case kGetHold:
      return prefetcher.prefetch_pinned_and_key(arguments[0].bytes, Hold::kAccountNameOffset);
    case kHold:
      prefetcher.prefetch_key(arguments[0].bytes);
      return prefetcher.prefetch_pinned(request_id);
    case kTransfer:
      prefetcher.prefetch_key(arguments[0].bytes);
      return prefetcher.prefetch_key(arguments[1].bytes);
    case kDueHolds:
      return;
    default:
      // For an extension command without arguments, `arguments[0]` is left from an earlier payload.
      if (!command.spec->arguments.empty()) prefetcher.prefetch_key(arguments[0].bytes);
  }
}

}  // namespace
}  // namespace ledger

std::vector<std::string_view> Ledger::list_statuses() const {
  return {ledger::kStatusNames.begin(), ledger::kStatusNames.begin() + ledger::kCodedStatusCount};
}

// Every release replays the batches of earlier ones identically, but a derived class may not.
std::optional<uint64_t> Ledger::compute_code_checksum() const {
  if (typeid(*this) == typeid(Ledger)) return std::nullopt;
  return StateMachine::compute_code_checksum();
}

bool Ledger::is_extension_write(const CommandSpec& spec) const {
  return spec.is_write() && spec.opcode >= ledger::kEndOpcode;
}

void Ledger::prefetch_keys(const ParsedCommand& command, KeyPrefetcher& prefetcher) const {
  ledger::prefetch_command(command, command.request_id, prefetcher);
}

void Ledger::append_linked_keys(ByteView pinned_value, uint8_t key_offset,
                                std::vector<ByteView>& keys) const {
  if (ledger::Hold::has_tick_bit(pinned_value)) {
    keys.push_back(pinned_value.substr(ledger::Hold::kAccountNameOffset, sizeof(OrderedKey)));
    pinned_value.remove_prefix(sizeof(OrderedKey));
  }
  StateMachine::append_linked_keys(pinned_value, key_offset, keys);
}

void Ledger::apply_write(const ParsedCommand& command, StateWriter& state,
                         ReplyWriter& reply) const {
  if (command.spec->opcode < ledger::kEndOpcode)
    return ledger::execute_write(command, state, reply);
  ExtensionWriter extension_state(state);
  apply_extension_write(command, extension_state, reply);
}

void Ledger::apply_read(const ParsedCommand& command, StateReader& state,
                        ReplyWriter& reply) const {
  if (command.spec->opcode < ledger::kEndOpcode) return ledger::execute_read(command, state, reply);
  ExtensionReader<StateReader> extension_state(state);
  apply_extension_read(command, extension_state, reply);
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
