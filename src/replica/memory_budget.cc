#include "replica/memory_budget.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <bit>

#include "base/huge_page_allocator.h"

namespace cidrel {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
constexpr uint64_t kMinLimitBytes = 512 * kMebibyte;
// Code, stacks, I/O buffers, and the memory that is touched ahead of the heap and the state table.
constexpr uint64_t kFixedBytes = 192 * kMebibyte;
// The touched end of the heap. Without it, the next allocation would make the heap grow again.
constexpr uint64_t kKeptHeapTopBytes = 64 * kMebibyte;
constexpr uint64_t kBytesPerRecentRecord = 76;
// The effects and the result of a ledger write take about four times its command's size.
constexpr uint64_t kSpeculativeBytesPerPayloadByte = 4;

struct Buffer {
  uint64_t& bound;
  uint64_t default_bound;
  uint64_t min_bound;
  uint64_t bytes_per_unit;  // The memory that each unit of `bound` can take.
};

MemorySpace measure_remaining_memory(uint64_t limit_bytes) {
  const uint64_t used_bytes = read_process_usage(getpid()).value_or(ProcessUsage()).resident_bytes;
  const MemorySpace space = measure_process_memory_space();
  return {std::min(space.available_bytes, limit_bytes - std::min(limit_bytes, used_bytes)),
          std::min(space.total_bytes, limit_bytes)};
}

}  // namespace

Result<MemoryBudget> apply_memory_budget(uint64_t total_memory_bytes, ReplicaNodeOptions& options) {
  const uint64_t configured_bytes = options.storage.memory_limit_bytes;
  if (configured_bytes != 0 && configured_bytes < kMinLimitBytes) {
    return make_error(
        "storage.memory_limit_bytes is {}, but it limits the whole process, which needs at least "
        "{}",
        configured_bytes, kMinLimitBytes);
  }
  MemoryBudget budget{.limit_bytes = configured_bytes == 0
                                         ? total_memory_bytes
                                         : std::min(configured_bytes, total_memory_bytes),
                      .huge_block_cache_bytes = kDefaultHugeBlockCacheBytes};

  const ReplicaNodeOptions defaults;
  // The upper bound also keeps a run of the first tier below 12 million records.
  const uint64_t checkpoint_bytes = options.storage.checkpoint_memory_bytes =
      std::clamp(4 * options.storage.checkpoint_interval_bytes, 8 * kMebibyte, 1024 * kMebibyte);
  uint64_t table_record_count = options.dedup.table_record_count;
  const uint64_t archive_count = options.history.archive.is_enabled() ? 1 : 0;
  budget.buffer_bytes += archive_count * kArchiveCacheBytes;
  const std::initializer_list<Buffer> buffers = {
      // The log, and the batches that a follower receives while it is behind.
      {options.protocol.log_memory_bytes, defaults.protocol.log_memory_bytes, 8 * kMebibyte, 2},
      // The log, the late buffer, 3 for committed results, and the effects of uncommitted
      // entries.
      {options.protocol.max_uncommitted_bytes, defaults.protocol.max_uncommitted_bytes,
       4 * kMebibyte, 5 + kSpeculativeBytesPerPayloadByte},
      {options.wal.buffer_bytes, defaults.wal.buffer_bytes, 8 * kMebibyte, 1},
      {options.storage.checkpoint_memory_bytes, checkpoint_bytes, 8 * kMebibyte,
       options.storage.max_pending_checkpoints + 1},
      // The cached tables, the current one and the spare one.
      {table_record_count, defaults.dedup.table_record_count, 1 << 15,
       (options.dedup.cached_table_count + 2) * kBytesPerRecentRecord},
      {options.history.archive_object_bytes, defaults.history.archive_object_bytes, kMebibyte,
       archive_count * (kArchiveConnectionCount + kArchiveVerifierCount + 2)},
      {budget.huge_block_cache_bytes, kDefaultHugeBlockCacheBytes, 0, 1}};

  uint64_t default_bytes = 0;
  for (const Buffer& buffer : buffers)
    default_bytes += buffer.default_bound * buffer.bytes_per_unit;
  const uint64_t allowed_bytes = std::min(default_bytes, 128 * kMebibyte + budget.limit_bytes / 4);
  constexpr uint64_t kFullShare = 1024;
  const uint64_t share = allowed_bytes * kFullShare / default_bytes;
  for (const Buffer& buffer : buffers) {
    const uint64_t bound = std::max(buffer.default_bound / kFullShare * share, buffer.min_bound);
    if (buffer.bound == buffer.default_bound) buffer.bound = bound;
    budget.buffer_bytes += std::min(buffer.bound, bound) * buffer.bytes_per_unit;
  }
  options.dedup.table_record_count = static_cast<uint32_t>(std::bit_floor(table_record_count));
  options.storage.speculative_memory_bytes =
      kSpeculativeBytesPerPayloadByte * options.protocol.max_uncommitted_bytes;
  // A start loads the log after the checkpoint into memory, while the buffers are still empty.
  if (options.wal.max_bytes == defaults.wal.max_bytes) {
    options.wal.max_bytes =
        std::min(options.wal.max_bytes, 64 * kMebibyte + budget.limit_bytes / 4);
  }

  // Only a control group can be so small that the eighth applies.
  budget.state_bytes =
      std::max(budget.limit_bytes - std::min(budget.limit_bytes, budget.buffer_bytes + kFixedBytes),
               budget.limit_bytes / 8);
  options.storage.state_memory_bytes = budget.limit_bytes == UINT64_MAX ? 0 : budget.state_bytes;
  return budget;
}

MemorySpace measure_memory_space_under_limit(uint64_t limit_bytes) {
  const MemorySpace space = measure_remaining_memory(limit_bytes);
  // This is twice the reserve of the SpaceMonitor.
  if (space.available_bytes >= std::min(space.total_bytes / 8, 4096 * kMebibyte)) return space;
  // Free blocks of the heap are resident, and would otherwise count as used for good.
  malloc_trim(kKeptHeapTopBytes);
  return measure_remaining_memory(limit_bytes);
}

}  // namespace cidrel
