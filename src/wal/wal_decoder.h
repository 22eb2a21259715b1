#pragma once

#include <optional>

#include "protocol/log/write_ahead_log.h"
#include "wal/wal_block.h"

namespace cidrel {

// Turns the log's blocks, in order, into calls of a handler. Adjacent gaps are reported as one.
class WalDecoder {
 public:
  explicit WalDecoder(WalReplayHandler& handler) : handler_(handler) {}

  // Takes the payload of a complete block. Returns the `first_sequence` of its header, or nothing
  // if the block is malformed, which is a gap.
  std::optional<WalSequence> decode_block(ByteView payload);
  // Delivers the record after get_last_sequence() from another source than a block.
  void deliver_record(ByteView record);
  // Continues after the sequences and the bookmark of a block, without delivering its records.
  void skip_block(const WalBlockHeader& header);
  void report_gap();

  WalSequence get_last_sequence() const { return last_sequence_; }
  Bookmark get_bookmark() const { return bookmark_; }

 private:
  WalReplayHandler& handler_;
  WalSequence last_sequence_;
  Bookmark bookmark_;
  bool is_sequence_known_ = false;  // False at the start of the log and after a gap.
  bool is_in_gap_ = false;
  Bytes partial_record_;
  size_t missing_bytes_ = 0;  // Of `partial_record_`.
};

}  // namespace cidrel
