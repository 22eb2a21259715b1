#pragma once

#include <optional>

#include "base/hash.h"
#include "base/types.h"
#include "check/command.h"
#include "check/resp.h"

namespace cidrel::check {

// One element of a LOG.READ reply. The views point into that reply.
struct LogEntry {
  Position position;
  ByteView command;
  ByteView reply;
};
std::optional<LogEntry> read_log_entry(RespReader& reader);

// An entry with everything that its check needs and that depends on no other entry.
struct ParsedEntry : LogEntry {
  Command parsed_command;
  bool is_valid_write = false;
  bool is_canonical = false;
  Hash128 id;
  uint32_t fingerprint = 0;
  uint32_t reply_checksum = 0;
};

// Returns 31 bits.
inline uint32_t compute_reply_checksum(ByteView reply) { return compute_checksum(reply) >> 33; }

// Does the part of the check that other threads can do ahead of a HistoryChecker.
class EntryParser {
 public:
  // Returns nothing if the next value of `reader` is not an entry.
  std::optional<ParsedEntry> parse_entry(RespReader& reader);

 private:
  Bytes canonical_command_;
};

}  // namespace cidrel::check
