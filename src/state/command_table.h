#pragma once

#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "state/command.h"
#include "state/state_machine.h"

namespace cidrel {

// The replicated commands: LOG.APPEND, REQUEST.CANCEL, REQUEST.GET, LOG.TAIL, LOG.INFO and those of
// a state machine. Immutable and thread-safe.
//
// The canonical form of a command is its opcode, its request ID if it has one, and its arguments in
// declaration order: bytes with a varint length, an integer as a varint, and a presence byte before
// an optional argument. Operations are bytes, which hold the canonical form of each with a varint
// length, and a list holds its strings likewise. If any trailing option is present, a byte with one
// bit for each argument follows, and then the values of those options. So adding one to a
// command changes no earlier form. Two commands are equal exactly if their canonical forms are,
// after strip_extension_marker().
class CommandTable {
 public:
  // `state_machine` must outlive the table. Aborts unless check_declarations() succeeds.
  explicit CommandTable(const StateMachine& state_machine);
  CommandTable(const CommandTable&) = delete;
  CommandTable& operator=(const CommandTable&) = delete;

  const StateMachine& get_state_machine() const { return state_machine_; }
  const std::vector<CommandSpec>& get_commands() const { return commands_; }
  std::span<const std::string_view> get_status_names() const { return status_names_; }
  // The highest `min_execution_version` that is declared.
  uint32_t get_max_execution_version() const { return max_execution_version_; }

  // Ignores case. Returns null for an unknown name.
  const CommandSpec* find_command(std::string_view name) const;

  // Validates the client's `words`, which follow the command's name, and appends the canonical form
  // to `output`. An error leaves `output` unchanged; its message lacks the "ERR " prefix, is
  // printable ASCII and has a bounded length.
  Status encode_command(const CommandSpec& spec, std::span<const ByteView> words,
                        Bytes& output) const;

  // Returns false unless `canonical` is a valid command. `command` may be reused.
  bool decode_command(ByteView canonical, ParsedCommand& command) const;

 private:
  const StateMachine& state_machine_;
  std::vector<CommandSpec> commands_;
  std::array<const CommandSpec*, 256> commands_by_opcode_{};
  std::vector<std::string_view> status_names_;
  uint32_t max_execution_version_ = 1;
};

}  // namespace cidrel
