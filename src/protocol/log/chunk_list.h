#pragma once

#include <algorithm>
#include <deque>

#include "base/types.h"

namespace cidrel {

// The entries of one IndexRecord or PageRecord, or those that an adopted checkpoint skips.
struct ChunkExtent {
  LogIndex last_index;
  WalSequence first_sequence;  // Of the records that the entries need.
  WalSequence last_sequence;
};

// Tracks the chunks that follow the checkpoint or are not flushed yet.
class ChunkList {
 public:
  ChunkList(LogIndex base_index, std::deque<ChunkExtent> chunks)
      : base_index_(base_index), chunks_(std::move(chunks)) {}

  void add_chunk(const ChunkExtent& chunk) { chunks_.push_back(chunk); }
  LogIndex get_last_index() const {
    return chunks_.empty() ? base_index_ : chunks_.back().last_index;
  }
  LogIndex get_flushed_index(WalSequence flushed_sequence) const {
    const auto found = std::find_if(chunks_.rbegin(), chunks_.rend(), [&](const auto& chunk) {
      return chunk.last_sequence <= flushed_sequence;
    });
    return found == chunks_.rend() ? base_index_ : found->last_index;
  }
  // Returns the oldest record that the entries after `index` need, or `floor` if that is older.
  WalSequence find_floor(LogIndex index, WalSequence floor) const {
    for (const ChunkExtent& chunk : chunks_) {
      if (chunk.last_index > index) floor = std::min(floor, chunk.first_sequence);
    }
    return floor;
  }
  // `index` is at most the flushed index.
  void drop_through(LogIndex index) {
    for (; !chunks_.empty() && chunks_.front().last_index <= index; chunks_.pop_front()) {
      base_index_ = chunks_.front().last_index;
    }
  }

 private:
  LogIndex base_index_;
  std::deque<ChunkExtent> chunks_;
};

}  // namespace cidrel
