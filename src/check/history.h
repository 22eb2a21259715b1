#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"
#include "base/types.h"

namespace cidrel::check {

// One transmission of one command, as its client saw it. A retry is another attempt.
struct Attempt {
  uint64_t connection = 0;     // Unique in the history: a reconnection takes a new number.
  MonotonicTime send_time;     // At or before the first byte left. All clients share one clock.
  MonotonicTime receive_time;  // At or after the last byte arrived. Unused without a reply.
  ByteView command;            // A RESP array of bulk strings, as sent.
  ByteView reply;              // One RESP2 or RESP3 value, errors included. Empty if none came.
};

struct CheckOptions {
  // The tail of the log before the first attempt. The history must then use only accounts and
  // request IDs that no earlier entry used.
  Position start_position;
  // Skips log entries that no attempt accounts for. Their senders must use other accounts and IDs.
  bool allows_other_clients = false;
  // The cluster's `dedup.retention_commands`. 0: the cluster forgets no request ID.
  uint64_t dedup_retention_commands = 0;
  // Bounds memory: the checker remembers the first this many IDs and at least the last this many.
  // 0: it remembers all.
  uint64_t id_window = 0;
};

struct CheckReport {
  uint64_t attempt_count = 0;
  uint64_t log_entry_count = 0;
  // Replies about IDs before `start_position` or outside `id_window`.
  uint64_t unverified_count = 0;
  uint64_t violation_count = 0;
  std::vector<std::string> violations;  // The first few. Each names its kind and the commands.
  // An Error if the check ended early. The other fields then cover the part that was checked.
  Status completion_status;
};

}  // namespace cidrel::check
