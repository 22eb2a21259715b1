#include "storage/checkpoint/storage_options.h"

#include "state/program_identity.h"

namespace cidrel {

void StorageOptions::visit_options(OptionVisitor& visitor) {
  constexpr uint64_t kMaximum = uint64_t{1} << 60;
  visitor.visit_integer({"storage.checkpoint_interval_bytes", "Log bytes between checkpoints."},
                        checkpoint_interval_bytes, 1 << 16, 1 << 29);
  visitor.visit_integer({"storage.disk_reserve_bytes",
                         "Free disk space below which writes get NOSPACE. 0 is a tenth of the file "
                         "system, up to 4 GiB."},
                        disk_reserve_bytes, 0, kMaximum);
  visitor.visit_integer(
      {"storage.memory_limit_bytes",
       "Limit on a replica's memory: 0, or at least 512 MiB. The least of this, the "
       "control group's limit and the machine's memory sizes all caches and buffers."},
      memory_limit_bytes, 0, kMaximum);
  visitor.visit_integer({"dedup.retention_commands",
                         "A request ID may be forgotten after this many later writes. 0 never "
                         "forgets. A value applies once the leader and a majority have it."},
                        dedup_retention.window_commands, 0, kMaximum);
  visitor.visit_integer({"dedup.max_batch_age_commands",
                         "With a retention limit, a batch that more writes than this have "
                         "overtaken gets TIMEOUT. The index keeps this many further IDs."},
                        dedup_retention.max_batch_age_commands, 1, kMaximum);
  visitor.visit_string(
      {kCompatibleProgramsKey,
       "Fingerprints from `--version`, between spaces, of programs that execute "
       "their common commands identically. `builtin` is the ledger of `cidrel`. See "
       "[Changing the program](state-machine.md#changing-the-program)."},
      compatible_programs);
  transfer.visit_options(visitor);
}

}  // namespace cidrel
