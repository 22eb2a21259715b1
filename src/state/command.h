#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace cidrel {

inline constexpr size_t kMaxRequestIdBytes = 255;
// The limit of a LOG.APPEND payload, and of a memo.
inline constexpr size_t kMaxOpaqueBytes = 65536;
// Arguments of one command, without its request ID.
inline constexpr size_t kMaxArguments = 8;
inline constexpr uint64_t kMaxInteger = std::numeric_limits<int64_t>::max();
// The bound on a write's encoded reply, which the deduplication index stores.
inline constexpr size_t kMaxWriteReplyBytes = 160;

// Identifies a command in the log and in archives, so its meaning must never change.
using Opcode = uint8_t;
inline constexpr Opcode kLogAppendOpcode = 1;
inline constexpr Opcode kRequestCancelOpcode = 2;
inline constexpr Opcode kRequestGetOpcode = 3;
inline constexpr Opcode kLogTailOpcode = 4;
inline constexpr Opcode kLogInfoOpcode = 5;
// From cluster version 3 on, it precedes the opcode of each write for which
// StateMachine::is_extension_write() is true. The history keeps it, so that a replay knows which
// writes had it. It is no part of the command's fingerprint.
inline constexpr char kExtensionMarker = 15;
inline constexpr Opcode kFirstApplicationOpcode = 16;

inline ByteView strip_extension_marker(ByteView canonical) {
  if (canonical.starts_with(kExtensionMarker)) canonical.remove_prefix(sizeof(kExtensionMarker));
  return canonical;
}

enum class CommandKind : uint8_t { kRead, kWrite };

enum class ArgumentType : uint8_t {
  kBytes,    // `minimum` and `maximum` bound the length.
  kInteger,  // Decimal digits. `minimum` and `maximum` bound the value.
  kFlag,     // A keyword without a value.
  // From `minimum` to `maximum` of CommandSpec::operations, each its name and its arguments. It
  // must be the last required argument, and an operation cannot have one.
  kOperations,
  // From 1 to `max_count` strings, whose lengths `minimum` and `maximum` bound. It takes all
  // remaining words, so it must be the last argument. In an operation, it ends the command.
  kList,
};

struct ArgumentSpec {
  std::string_view name;
  ArgumentType type = ArgumentType::kBytes;
  uint64_t minimum = 0;
  uint64_t maximum = 0;
  // Upper-case. If set, the argument is optional and is given as `keyword value`. Such arguments
  // follow the required ones.
  std::string_view keyword = {};
  uint32_t max_count = 0;  // For ArgumentType::kList.
  // Above 1 for an option that was added to an existing command in that execution version.
  uint32_t min_execution_version = 1;
  // If false, a write with this option needs the role `write`.
  bool allows_transfer_role = true;
  // With this option a write may grow the state, so its CommandSpec::frees_memory does not apply.
  bool may_grow_state = false;

  bool is_optional() const { return !keyword.empty(); }
  // Whether the canonical form has no byte for it unless it is present.
  bool is_trailing() const { return type == ArgumentType::kFlag || min_execution_version > 1; }
};

// Declares a command. Validation, the canonical form and COMMAND DOCS all derive from it.
struct CommandSpec {
  Opcode opcode = 0;
  std::string_view name;  // Upper-case.
  CommandKind kind = CommandKind::kRead;
  std::string_view summary;
  // A write's first argument is its request ID, which is not listed here.
  std::vector<ArgumentSpec> arguments;
  // A bound on the encoded reply: see kMaxEncodedIntegerBytes in reply.h. For a write it is at
  // most kMaxWriteReplyBytes.
  size_t max_reply_bytes = kMaxWriteReplyBytes;
  // For an argument of ArgumentType::kOperations. Their reply bounds are unused. Leave their kinds
  // at kRead, since kWrite gives an operation a request ID as its first argument.
  std::vector<CommandSpec> operations = {};
  // Lets users with the role `transfer` run this write or operation. It must create no money.
  bool allows_transfer_role = false;
  // A proxy refuses the command or operation while the cluster has a lower execution version.
  uint32_t min_execution_version = 1;
  // This write never grows the state, so it is still accepted while only memory is exhausted.
  bool frees_memory = false;

  bool is_write() const { return kind == CommandKind::kWrite; }
  bool has_request_id() const { return is_write() || opcode == kRequestGetOpcode; }
};

struct Argument {
  ByteView bytes;        // For ArgumentType::kBytes.
  uint64_t integer = 0;  // For ArgumentType::kInteger, and the count for kOperations and kList.
  bool is_present = false;
};

// A valid command. The views point into the bytes that it was parsed or decoded from.
struct ParsedCommand {
  const CommandSpec* spec = nullptr;
  ByteView request_id;
  std::array<Argument, kMaxArguments> arguments;  // In the order of `spec->arguments`.

  // The argument of ArgumentType::kOperations, which the command must have.
  const Argument& get_operations() const;
};

// The highest `min_execution_version` of the command, its present options and its operations.
uint32_t get_min_execution_version(const ParsedCommand& command);

// Removes the first string from `list`, the `bytes` of a valid argument of ArgumentType::kList.
ByteView take_list_element(ByteView& list);

// Decodes the operations of a command, in order.
class OperationReader {
 public:
  explicit OperationReader(const ParsedCommand& command)
      : specs_(command.spec->operations), remainder_(command.get_operations().bytes) {}

  // Returns null at the end, or before a malformed one. The result is valid until the next call.
  const ParsedCommand* read_operation();
  bool is_at_end() const { return remainder_.empty(); }

 private:
  const std::vector<CommandSpec>& specs_;
  ByteView remainder_;
  ParsedCommand operation_;
};

}  // namespace cidrel
