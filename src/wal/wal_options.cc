#include "wal/wal_options.h"

namespace cidrel {

void WalOptions::visit_options(OptionVisitor& visitor) {
  visitor.visit_integer(
      {"wal.max_bytes", "Limit on the disk space of the log after the newest checkpoint."},
      max_bytes, uint64_t{64} << 20, uint64_t{64} << 30);
  visitor.visit_integer(
      {"wal.catch_up_bytes",
       "Limit on the older log that is kept for a replica that is behind or down. "
       "It takes at most a third of the free space above the reserve."},
      catch_up_bytes, 0, uint64_t{16} << 40);
  visitor.visit_integer({"wal.flushes_in_flight",
                         "Concurrent flushes of the write-ahead log. Raise it on network disks."},
                        flushes_in_flight, 1, kMaxFlushesInFlight);
  visitor.visit_integer({"wal.buffer_bytes",
                         "Limit on unflushed records. With durability \"memory\", each replica "
                         "allocates this much in /dev/shm."},
                        buffer_bytes, uint64_t{1} << 20, uint64_t{4} << 30);
  visitor.visit_boolean(
      {"wal.prefill",
       "Write new segments in advance while the disk has spare bandwidth. Without "
       "it, a growing log writes half as much, but flushes take longer."},
      prefills_segments);
}

}  // namespace cidrel
