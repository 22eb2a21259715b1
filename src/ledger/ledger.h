#pragma once

#include "state/state_machine.h"

namespace cidrel {

// Accounts, holds and counters: the LEDGER.* commands. ledger/records.h defines their storage.
//
// An application may derive from it to add commands. It executes them in apply_extension_write()
// and apply_extension_read(), and gives its keys more than kMaxAccountNameBytes, so that none is an
// account.
class Ledger : public StateMachine {
 public:
  static constexpr size_t kMaxAccountNameBytes = 128;
  // No release of the ledger uses opcodes from this one on.
  static constexpr Opcode kFirstExtensionOpcode = 128;

  // Returns balance - held, or 0 if that is negative. It includes no overdraft.
  static uint64_t get_available_balance(StateReader& state, ByteView account);
  // Has the effect and the reply of LEDGER.TRANSFER. If the accounts are the same, it declines
  // the whole write with the status `same_account`.
  static void apply_transfer(StateWriter& state, ByteView from, ByteView to, uint64_t amount,
                             ReplyWriter& reply);

  std::string_view get_name() const override { return "ledger/1"; }
  std::vector<CommandSpec> list_commands() const override;
  std::vector<std::string_view> list_statuses() const override;
  std::optional<uint64_t> compute_code_checksum() const override;
  bool is_extension_write(const CommandSpec& spec) const override;
  Status validate_command(const ParsedCommand& command) const override;
  size_t compute_max_reply_bytes(const ParsedCommand& command) const override;
  void prefetch_keys(const ParsedCommand& command, KeyPrefetcher& prefetcher) const override;
  void append_linked_keys(ByteView pinned_value, uint8_t key_offset,
                          std::vector<ByteView>& keys) const override;
  void apply_write(const ParsedCommand& command, StateWriter& state,
                   ReplyWriter& reply) const override;
  void apply_read(const ParsedCommand& command, StateReader& state,
                  ReplyWriter& reply) const override;

 protected:
  // These get the commands from kFirstExtensionOpcode on. `state` keeps their pinned values apart
  // from holds, by a hidden prefix of eight zero bytes that counts toward kMaxValueBytes. An
  // extension with stored pinned values that lack it overrides apply_write() and apply_read().
  virtual void apply_extension_write(const ParsedCommand& command, StateWriter& state,
                                     ReplyWriter& reply) const;
  virtual void apply_extension_read(const ParsedCommand& command, StateReader& state,
                                    ReplyWriter& reply) const;
};

}  // namespace cidrel
