#pragma once

#include "replica/replica_node.h"

namespace cidrel {

// The division of a replica's memory limit. See docs/storage.md.
struct MemoryBudget {
  uint64_t limit_bytes = 0;
  uint64_t buffer_bytes = 0;            // The sum of the bounds of all caches and buffers.
  uint64_t state_bytes = 0;             // Writes are refused when the state exceeds this.
  uint64_t huge_block_cache_bytes = 0;  // Part of `buffer_bytes`. The process must apply it.
};

// Divides the lesser of `total_memory_bytes` and `storage.memory_limit_bytes`, and reduces the
// bounds in `options` to fit. A bound that differs from its default is the operator's, and stays.
Result<MemoryBudget> apply_memory_budget(uint64_t total_memory_bytes, ReplicaNodeOptions& options);

// Returns the memory that this process could still use under `limit_bytes`, its control groups and
// the machine. When little is left, it first returns the heap's free pages to the system. Blocks.
MemorySpace measure_memory_space_under_limit(uint64_t limit_bytes);

}  // namespace cidrel
