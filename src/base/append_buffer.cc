#include "base/append_buffer.h"

namespace cidrel {

void AppendBuffer::grow_storage(size_t min_capacity) {
  capacity_ = std::bit_ceil(min_capacity);
  auto storage = std::make_unique_for_overwrite<char[]>(capacity_);
  std::ranges::copy(get_view(), storage.get());
  storage_ = std::move(storage);
}

}  // namespace cidrel
