#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "base/bytes.h"

namespace cidrel {

// Stores payloads back to back, and releases them in the order stored. Releasing touches none of
// their memory, which has left the caches by then.
class PayloadArena {
 public:
  explicit PayloadArena(size_t chunk_bytes) : chunk_bytes_(chunk_bytes) {}

  // The copy is valid until it is released.
  ByteView store(ByteView payload) {
    if (chunks_.empty() ||
        chunks_.back().bytes.size() + payload.size() > chunks_.back().bytes.capacity()) {
      chunks_.emplace_back().bytes.reserve(std::max(chunk_bytes_, payload.size()));
    }
    Chunk& chunk = chunks_.back();
    ++chunk.payload_count;
    chunk.bytes.insert(chunk.bytes.end(), payload.begin(), payload.end());
    return {chunk.bytes.data() + chunk.bytes.size() - payload.size(), payload.size()};
  }

  void release_oldest() {
    if (--chunks_.front().payload_count == 0) chunks_.pop_front();
  }
  void clear() { chunks_.clear(); }

 private:
  struct Chunk {
    std::vector<char> bytes;
    size_t payload_count = 0;
  };

  size_t chunk_bytes_;
  std::deque<Chunk> chunks_;
};

}  // namespace cidrel
