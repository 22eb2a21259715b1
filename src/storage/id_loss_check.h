#pragma once

#include "protocol/stored_log.h"
#include "storage/run_salvage.h"

namespace cidrel {

// The operator's request to give up request IDs, with the replica's log at that time.
struct IdLossRequest {
  std::string data_directory;             // Has the files of the StateHashLog.
  const StoredLog* stored_log = nullptr;  // Has the entries through `base_index`.
  LogIndex base_index;
  std::vector<std::pair<LogPoint, SharedBytes>> entries;  // All after `base_index`.
  bool accepts_unverified_entries = false;
};

// Fails if an entry after `manifest` may get another effect than in its first execution, because
// the runs of `manifest` lack `lost_keys`. An entry that names a lost key needs an execution hash,
// at its own index or a later one, that a trial execution reproduces. It blocks, and writes no
// file. It ends early once `should_continue` returns false.
Status check_log_without_keys(const RunSalvageEnvironment& environment, const Manifest& manifest,
                              const LostKeys& lost_keys, const IdLossRequest& request,
                              const std::function<bool()>& should_continue);

}  // namespace cidrel
