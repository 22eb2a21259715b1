#pragma once

#include <optional>
#include <vector>

#include "storage/transfer/checkpoint_download.h"

namespace cidrel {

struct TransferRequest {
  LogIndex minimum_index;
  std::vector<ReplicaIndex> sources;  // In order of preference.
  // Whether a source without a newer checkpoint should take one ahead of its schedule.
  bool requests_checkpoint = true;
  std::set<std::string> damaged_names;         // Local files that must not be reused.
  Position max_gap_position = kMaxPosition;    // See Application::limit_history_gap().
  bool is_log_empty = false;                   // Likewise.
  Position last_held_position = kMaxPosition;  // Likewise.
  // The checkpoint is of another log. Its files are downloaded, but not installed.
  bool only_stages_files = false;
  // Of the state that those files replace. An entry of a later epoch follows all that the new log
  // has kept of that state, so a checkpoint with one suffices whatever its index.
  uint64_t replaced_epoch = 0;
  // Installs the checkpoint that such a request has staged, without the source's answer.
  bool installs_staged_files = false;
};

// Chooses the checkpoint for each round of a transfer. It stays with one source while that keeps
// up, because another source's files may all differ. All calls block.
class SourceSelector {
 public:
  struct Choice {
    ReplicaIndex source = 0;
    Manifest manifest;
  };

  explicit SourceSelector(const DownloadEnvironment& environment) : environment_(environment) {}

  // Pins a checkpoint at or after `request.minimum_index`. Failing that, it pins one after
  // `downloaded_index`, which has most of the files of a later one.
  Result<Choice> pin_checkpoint(const TransferRequest& request, LogIndex downloaded_index);
  // Makes the current source the last choice.
  void record_failure();
  // Ends the lease. The next pin_checkpoint() still prefers the source, unless it is forgotten.
  void release_source();
  void forget_source() { current_source_.reset(); }

 private:
  Choice record_choice(ReplicaIndex source, Manifest manifest);

  const DownloadEnvironment& environment_;
  std::optional<ReplicaIndex> current_source_;
  uint32_t lagging_round_count_ = 0;
  uint32_t unanswered_call_count_ = 0;
  std::vector<ReplicaIndex> failed_sources_;  // The most recent failure is last.
};

}  // namespace cidrel
