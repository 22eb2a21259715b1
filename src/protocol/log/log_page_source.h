#pragma once

#include <functional>

#include "base/result.h"
#include "protocol/log/log_page.h"

namespace cidrel {

// The arguments of StoredLog::read_page().
struct LogPageRequest {
  LogIndex first_index;
  LogIndex last_index;
  uint64_t max_bytes = 0;
  CIDREL_FIELDS(first_index, last_index, max_bytes)
};

// With one more entry, a page must still fit in a record of the write-ahead log.
inline constexpr uint64_t kMaxLogPageBytes = 1664 << 10;
inline constexpr size_t kMaxPageReadsPerReplica = 4;

// Reads the StoredLog of any replica, the caller's included, in the background.
class LogPageSource {
 public:
  virtual ~LogPageSource() = default;

  // `completion` runs on the caller's thread, which polls its replica afterwards. A page has been
  // verified, and starts at `request.first_index`.
  virtual void read_page(ReplicaIndex replica, const LogPageRequest& request,
                         std::function<void(Result<LogPage>)> completion) = 0;
  // The reads that have not completed.
  virtual size_t count_pending_reads(ReplicaIndex replica) const = 0;
};

}  // namespace cidrel
