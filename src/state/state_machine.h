#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "state/command.h"
#include "state/ordered_key.h"
#include "state/reply.h"

namespace cidrel {

inline constexpr size_t kMaxKeyBytes = 1023;
inline constexpr size_t kMaxValueBytes = size_t{128} << 10;

// The status of a write that exceeds a limit on keys, values or replies.
inline constexpr std::string_view kSizeLimitStatus = "size_limit_exceeded";

// The library throws it through StateMachine::apply_write(), which must not catch it. The write's
// mutations are then undone, and it commits with the reply [position, status].
struct DeclinedWrite {
  std::string_view status;
};

// The replicated byte-key to byte-value table, as a command sees it. A returned view is valid until
// the next mutation.
//
// Besides keyed values, the table holds pinned values. A pinned value belongs to the write that
// created it, is named by that write's request ID, and keeps the ID deduplicated for as long as it
// exists, whatever `dedup.retention_commands` is. The ledger's holds are pinned values.
//
// Two further key spaces are separate from those. Auxiliary values are keyed values with their own
// names, such as the ledger's counters. Ordered values can be listed by key, such as its due holds.
class StateReader {
 public:
  virtual ~StateReader() = default;
  virtual std::optional<ByteView> find(ByteView key) = 0;
  virtual std::optional<ByteView> find_pinned(ByteView request_id) = 0;
  // Like find_pinned(), but skips what an extension's write has passed to pin().
  virtual std::optional<ByteView> find_base_pinned(ByteView request_id) {
    return find_pinned(request_id);
  }
  // The position of the write `request_id`, or 0 if it has no pinned value.
  virtual Position get_pin_position(ByteView request_id) = 0;
  virtual std::optional<ByteView> find_auxiliary(ByteView key) = 0;
  virtual std::optional<ByteView> find_ordered(const OrderedKey& key) = 0;
  // The first `max_count` ordered values whose rank is at most `max_rank`.
  virtual std::vector<ByteView> list_ordered(uint64_t max_rank, size_t max_count) = 0;
  // Whether release 0.1.0 or 0.2.0 has logged the command, which must keep its effect and reply.
  virtual bool is_legacy_command() const { return false; }
};

// Storing a key above kMaxKeyBytes or a value above kMaxValueBytes throws DeclinedWrite. Such a key
// is absent for every other function.
class StateWriter : public StateReader {
 public:
  virtual void put(ByteView key, ByteView value) = 0;
  virtual void erase(ByteView key) = 0;
  // Pins `value` to the current write. It becomes visible when the write ends.
  virtual void pin(ByteView value) = 0;
  // The same for the base class, whose code an extension's write may call. See find_base_pinned().
  virtual void pin_base(ByteView value) { pin(value); }
  // Replaces a pinned value. Like unpin(), it does nothing if there is none.
  virtual void update_pinned(ByteView request_id, ByteView value) = 0;
  virtual void unpin(ByteView request_id) = 0;
  // These two erase `key` if there is no `value`.
  virtual void set_auxiliary(ByteView key, std::optional<ByteView> value) = 0;
  virtual void set_ordered(const OrderedKey& key, std::optional<ByteView> value) = 0;
  // Of the current write.
  virtual Position get_position() const = 0;
};

class KeyPrefetcher {
 public:
  virtual ~KeyPrefetcher() = default;
  // The argument must be a view of one of the command's arguments.
  virtual void prefetch_key(ByteView key) = 0;
  virtual void prefetch_pinned(ByteView request_id) = 0;
  // The same, and then the keys that StateMachine::append_linked_keys() finds in the pinned value.
  virtual void prefetch_pinned_and_key(ByteView request_id, uint8_t key_offset) = 0;
};

// An application. The library supplies ordering, deduplication, speculation, rollback, checkpoints,
// state hashes and state transfer, so all state must live in the table: an implementation has no
// mutable members, and every function is deterministic and may be called from any thread.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Identifies the application and the version of its state. A checkpoint of another is refused.
  virtual std::string_view get_name() const = 0;
  // Opcodes start at kFirstApplicationOpcode.
  virtual std::vector<CommandSpec> list_commands() const = 0;
  // The names of the status codes from kFirstApplicationStatus on. Never reorder them.
  virtual std::vector<std::string_view> list_statuses() const = 0;
  // Changes whenever a command may get another reply or effect; see docs/state-machine.md. The
  // default covers the executable, and the shared library that defines the class, if any. Override
  // it to add logic or parameters from elsewhere. Only the built-in ledger returns nothing.
  virtual std::optional<uint64_t> compute_code_checksum() const;

  // Whether a derived class has added the write `spec` to a state machine that pins values itself.
  virtual bool is_extension_write(const CommandSpec& /*spec*/) const { return false; }

  // Checks what a CommandSpec cannot express, at the proxy. The error reaches the client as ERR.
  // A replica repeats the check, so the functions below see only commands that passed it.
  virtual Status validate_command(const ParsedCommand& /*command*/) const { return {}; }
  // A bound on the reply to a read, if its arguments imply a lower one than the declaration. The
  // proxy reserves that much memory, so it limits the length of pipelines. It affects no reply.
  virtual size_t compute_max_reply_bytes(const ParsedCommand& command) const {
    return command.spec->max_reply_bytes;
  }
  // Names the keys that `command` will probably use. It affects speed only.
  virtual void prefetch_keys(const ParsedCommand& /*command*/,
                             KeyPrefetcher& /*prefetcher*/) const {}
  // For KeyPrefetcher::prefetch_pinned_and_key(). Appends parts of `pinned_value` to `keys`.
  virtual void append_linked_keys(ByteView pinned_value, uint8_t key_offset,
                                  std::vector<ByteView>& keys) const {
    keys.push_back(pinned_value.substr(std::min<size_t>(key_offset, pinned_value.size())));
  }

  // The reply is [position, elements added to `reply`...]. Beyond kMaxWriteReplyBytes, a write is
  // declined with kSizeLimitStatus. Beyond the spec's max_reply_bytes, a read gets ERR.
  // apply_write() runs at most once for a request ID; retries get the stored reply.
  virtual void apply_write(const ParsedCommand& command, StateWriter& state,
                           ReplyWriter& reply) const = 0;
  virtual void apply_read(const ParsedCommand& command, StateReader& state,
                          ReplyWriter& reply) const = 0;
};

}  // namespace cidrel
