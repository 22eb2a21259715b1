#include "disk/aligned_buffer.h"

#include <bit>
#include <map>
#include <mutex>
#include <new>
#include <vector>

#include "base/huge_page_allocator.h"

namespace cidrel {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;
constexpr size_t kMinPooledBytes = size_t{192} << 10;
constexpr size_t kMaxFreeBytesPerSize = size_t{8} << 20;

// Divides huge pages into slices whose size is a power of two. Each slice shares the ownership of
// its page. Thread-safe.
class SlicePool {
 public:
  std::shared_ptr<char> take_slice(size_t slice_bytes) {
    std::unique_lock lock(mutex_);
    std::vector<std::shared_ptr<char>>& slices = free_slices_[slice_bytes];
    if (slices.empty()) {
      lock.unlock();
      const std::shared_ptr<void> page(allocate_huge_block(kHugePageBytes),
                                       [](void* data) { free_huge_block(data, kHugePageBytes); });
      lock.lock();
      for (size_t offset = 0; offset < kHugePageBytes; offset += slice_bytes)
        slices.emplace_back(page, static_cast<char*>(page.get()) + offset);
    }
    std::shared_ptr<char> slice = std::move(slices.back());
    slices.pop_back();
    return slice;
  }

  void return_slice(const std::shared_ptr<char>& slice, size_t slice_bytes) {
    const std::scoped_lock lock(mutex_);
    std::vector<std::shared_ptr<char>>& slices = free_slices_[slice_bytes];
    if (slices.size() * slice_bytes < kMaxFreeBytesPerSize) slices.push_back(slice);
  }

 private:
  std::mutex mutex_;
  std::map<size_t, std::vector<std::shared_ptr<char>>> free_slices_;  // By size.
};

std::shared_ptr<char> allocate_aligned_bytes(size_t size) {
  if (size < kMinPooledBytes || size > kHugePageBytes) {
    return {static_cast<char*>(::operator new(size, std::align_val_t{kIoAlignment})),
            [](char* data) { ::operator delete(data, std::align_val_t{kIoAlignment}); }};
  }
  static auto& pool = *new SlicePool;  // Static objects may free buffers at exit.
  const std::shared_ptr<char> slice = pool.take_slice(std::bit_ceil(size));
  return {slice.get(), [slice, size](char*) { pool.return_slice(slice, std::bit_ceil(size)); }};
}

}  // namespace

AlignedBuffer::AlignedBuffer(size_t size)
    : size_(round_up(size, kIoAlignment)), data_(allocate_aligned_bytes(size_)) {}

}  // namespace cidrel
