#pragma once

#include "protocol/log/log_page_source.h"

namespace cidrel {

// For a replica without a disk. No read ever completes.
class SilentPageSource final : public LogPageSource {
 public:
  void read_page(ReplicaIndex, const LogPageRequest&,
                 std::function<void(Result<LogPage>)>) override {}
  size_t count_pending_reads(ReplicaIndex) const override { return 0; }
};

}  // namespace cidrel
