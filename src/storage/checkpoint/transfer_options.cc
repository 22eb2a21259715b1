#include "storage/checkpoint/transfer_options.h"

namespace cidrel {

void TransferOptions::visit_options(OptionVisitor& visitor) {
  constexpr uint64_t kMaxRate = uint64_t{1} << 40;
  visitor.visit_integer({"transfer.bytes_per_second",
                         "Rate limit of a replica that downloads a peer's checkpoint. It must "
                         "exceed the rate at which checkpoint files are written."},
                        bytes_per_second, 1 << 18, kMaxRate);
  visitor.visit_duration(
      {"scrub.interval_ms", "Least time between two verifications of one checkpoint file."},
      scrub_interval, 1ms, 8760h);
}

TransferOptions TransferOptions::make_tiny() {
  return {.scrub_interval = 50ms,
          .chunk_bytes = 4096,
          .sync_interval_bytes = 8192,
          .retry_delay = 2ms,
          .max_last_round_time = 20ms,
          .lease_timeout = 2s};
}

}  // namespace cidrel
