#include "node/heap_prefaulter.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <unistd.h>

#include <string>
#include <thread>
#include <vector>

namespace cidrel {
namespace {

// Exits with 0 if the heaps have returned most of the 40 MiB that a thread has freed.
[[noreturn]] void measure_freed_heap() {
  configure_malloc();
  fit_malloc_to_limit(uint64_t{512} << 20);
  const size_t first_bytes = mallinfo2().arena;
  std::thread([] {
    const std::vector<std::string> pages(160, std::string(256 << 10, 'x'));
  }).join();
  _exit(mallinfo2().arena < first_bytes + (size_t{8} << 20) ? 0 : 1);
}

// The settings of malloc belong to the process, so the test runs in a new one.
TEST(HeapTest, ThreadReturnsFreedMemoryUnderASmallLimit) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(measure_freed_heap(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace cidrel
