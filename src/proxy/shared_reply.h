#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "base/bytes.h"

namespace cidrel {

// A large reply that consists of immutable buffers. Connections and threads share it without a
// copy.
class SharedReply {
 public:
  // `owner` keeps `bytes` valid.
  void append_slice(std::shared_ptr<const void> owner, ByteView bytes) {
    size_ += bytes.size();
    slices_.push_back({std::move(owner), bytes, size_});
  }
  void append_copy(ByteView bytes) {
    const auto copy = std::make_shared<const Bytes>(bytes);
    append_slice(copy, *copy);
  }

  size_t get_size() const { return size_; }
  // Returns the contiguous bytes from `offset`. They are empty only at the end of the reply.
  ByteView get_bytes_at(size_t offset) const {
    const auto slice = std::ranges::upper_bound(slices_, offset, {}, &Slice::end_offset);
    if (slice == slices_.end()) return {};
    return slice->bytes.substr(slice->bytes.size() - (slice->end_offset - offset));
  }
  void copy_to(Bytes& destination) const {
    for (const Slice& slice : slices_) destination.append(slice.bytes);
  }

 private:
  struct Slice {
    std::shared_ptr<const void> owner;
    ByteView bytes;
    size_t end_offset = 0;
  };

  std::vector<Slice> slices_;
  size_t size_ = 0;
};

using SharedReplyPointer = std::shared_ptr<const SharedReply>;

// The part of `reply` from `offset` on.
struct SharedOutput {
  SharedReplyPointer reply;
  size_t offset = 0;
};

}  // namespace cidrel
