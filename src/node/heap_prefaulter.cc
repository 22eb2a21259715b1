#include "node/heap_prefaulter.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

#include "base/huge_page_allocator.h"

namespace cidrel {
namespace {

// The size of a heap of another thread's arena. With this much padding, glibc makes each one
// accessible at once and keeps it, instead of calling mprotect for every few pages that it grows.
constexpr int kGrowthBytes = 64 << 20;
constexpr int kMaxFreeTopBytes = 512 << 20;
constexpr int kMaxHeapAllocationBytes = 32 << 20;  // The most that glibc allows.
// A page fault of the loop waits for the chunk that the background thread is touching.
constexpr uintptr_t kChunkBytes = 256 << 10;
constexpr uint64_t kMinUnrestrictedLimitBytes = uint64_t{16} << 30;
// A replica has up to about 64 busy threads, whose free memory is then an eighth of the limit.
constexpr uint64_t kLimitBytesPerKeptByte = 512;

}  // namespace

void configure_malloc() {
  mallopt(M_TOP_PAD, kGrowthBytes);
  mallopt(M_TRIM_THRESHOLD, kMaxFreeTopBytes);
  mallopt(M_MMAP_THRESHOLD, kMaxHeapAllocationBytes);
}

void fit_malloc_to_limit(uint64_t limit_bytes) {
  if (limit_bytes >= kMinUnrestrictedLimitBytes) return;
  const auto kept_bytes = static_cast<int>(limit_bytes / kLimitBytesPerKeptByte);
  mallopt(M_TOP_PAD, kept_bytes);
  mallopt(M_TRIM_THRESHOLD, 2 * kept_bytes);
  mallopt(M_MMAP_THRESHOLD, std::min(kept_bytes, kMaxHeapAllocationBytes));
}

HeapPrefaulter::HeapPrefaulter(TaskRunnerFactory& runner_factory)
    : runner_(runner_factory.create_runner("prefault", TaskPriority::kLatencySensitive)),
      heap_end_(static_cast<char*>(sbrk(0)) - mallinfo2().keepcost) {}

void HeapPrefaulter::poll() {
  const uintptr_t start = (reinterpret_cast<uintptr_t>(heap_end_) / kChunkBytes + 1) * kChunkBytes;
  heap_end_ = static_cast<char*>(sbrk(0));
  const auto end = reinterpret_cast<uintptr_t>(heap_end_);
  if (end <= start) return;
  runner_->submit(
      [start, end] { populate_pages(reinterpret_cast<void*>(start), end - start, kChunkBytes); },
      {});
}

}  // namespace cidrel
