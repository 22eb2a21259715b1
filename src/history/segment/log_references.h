#pragma once

#include <span>

#include "history/types/history_read.h"
#include "protocol/log/stored_log.h"

// A block of references describes entries whose commands are in the write-ahead log's segments. It
// has the checksum and the size of the entries, and then for each entry as varints: the differences
// of its log index, of its command's offset and of its time from the previous entry's, the
// command's size, and the reply with its length.

namespace cidrel {

// `locations` has an element for each of the encoded `entries`.
Bytes encode_references(ByteView entries, std::span<const CommandLocation> locations);

// Restores the entries of blocks of references. Consecutive blocks share the pages that it reads.
class ReferenceResolver {
 public:
  // It reads no entry after `last_index`. The caller expects to resolve about `expected_bytes`.
  ReferenceResolver(const StoredLog& log, LogIndex last_index, uint64_t expected_bytes)
      : log_(log), last_index_(last_index), expected_bytes_(expected_bytes) {}
  ReferenceResolver(const ReferenceResolver&) = delete;
  ReferenceResolver& operator=(const ReferenceResolver&) = delete;

  // Blocks. Fails with EBADMSG unless the log yields exactly the entries that were encoded.
  Result<Bytes> resolve_block(ByteView references);

 private:
  Status load_page(LogIndex index, uint64_t min_bytes);

  const StoredLog& log_;
  const LogIndex last_index_;
  uint64_t expected_bytes_;
  LogPage page_;
  std::vector<LogPageEntry> page_entries_;
};

}  // namespace cidrel
