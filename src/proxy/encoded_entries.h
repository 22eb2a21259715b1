#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "base/types.h"
#include "proxy/shared_reply.h"

namespace cidrel {

// Consecutive log entries in RESP. They are kept in blocks, which replies share.
class EncodedEntries {
 public:
  explicit EncodedEntries(Position first_position) : next_position_(first_position) {}

  Position get_first_position() const {
    return blocks_.empty() ? next_position_ : blocks_.front()->first_position;
  }
  Position get_next_position() const { return next_position_; }

  // Not allowed after build_reply(), because it may change the last block.
  void append_entry(ByteView entry, size_t expected_remaining_bytes);
  // `later` begins at get_next_position().
  void append_entries(const EncodedEntries& later);
  // Drops the oldest blocks, until the others have allocated at most `max_bytes`.
  void trim_to(size_t max_bytes);

  struct Reply {
    SharedReplyPointer bytes;
    uint32_t entry_count = 0;
  };
  // Returns an array of 1 to `max_count` entries from position `from`, which must be present. It
  // ends with the entry that reaches `max_bytes`. The blocks that it keeps allocated hold at most
  // twice its size.
  Reply build_reply(Position from, uint32_t max_count, size_t max_bytes) const;

 private:
  struct Block {
    Position first_position;
    Bytes bytes;
    std::vector<uint32_t> offsets{0};  // Of each entry, and of the end.
  };

  std::deque<std::shared_ptr<Block>> blocks_;
  Position next_position_;
  size_t allocated_bytes_ = 0;
};

}  // namespace cidrel
