#pragma once

#include <cstdint>
#include <string>

#include "base/option_visitor.h"
#include "state/dedup_window.h"
#include "storage/checkpoint/transfer_options.h"

namespace cidrel {

struct StorageOptions {
  uint64_t checkpoint_interval_bytes = uint64_t{64} << 20;
  uint64_t disk_reserve_bytes = 0;  // 0: see SpaceMonitor.
  // Shrinks all caches and buffers to fit. It is 0 because the machine and the control group set a
  // limit already. Set it where other processes share that memory. See journal/memory-budget.md.
  uint64_t memory_limit_bytes = 0;
  // What this replica proposes while it leads. The default age is 10 s at 2 million commands/s.
  // A window bounds the disk space and memory of request IDs. It is off because a retry of an
  // expired ID executes again. Set it if every client stops retrying within that many writes. See
  // journal/dedup-window.md.
  DedupRetention dedup_retention{.window_commands = 0, .max_batch_age_commands = 20'000'000};
  DedupWindow source_dedup_window;  // Only a rebuild sets it: see Executor::set_source_window().
  // Only a rebuild sets them, so that its records have the same times as those of the peers.
  IdPeriods source_id_periods;
  // Lets this program execute the writes that the listed ones have logged. It is empty because a
  // program with other logic would change acknowledged replies. List a build once it is known to
  // execute the common commands identically. See journal/program-identity.md.
  std::string compatible_programs;

  // Set by apply_memory_budget().
  uint64_t state_memory_bytes = 0;  // For the state table and the dedup runs. 0: unlimited.
  uint64_t checkpoint_memory_bytes = uint64_t{256} << 20;  // That one checkpoint releases.
  // Execution pauses while the undo logs and the results of uncommitted entries exceed this.
  uint64_t speculative_memory_bytes = uint64_t{512} << 20;

  // Only tests change the rest.
  uint64_t state_block_bytes = uint64_t{64} << 10;
  uint64_t merge_fan_in = 16;  // See plan_merge().
  uint64_t max_pending_checkpoints = 8;
  // Of space measurements, of retries on a full disk, and of requested checkpoints.
  Duration maintenance_interval = 100ms;

  TransferOptions transfer;

  void visit_options(OptionVisitor& visitor);
};

}  // namespace cidrel
