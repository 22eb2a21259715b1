#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "dedup/run.h"

namespace cidrel {

// Merges runs, and passes each record to every output. It works in steps, so that several merges
// can share a runner. All calls block, the destructor too. After an error it is unusable.
class RunMerger {
 public:
  RunMerger(const std::vector<std::shared_ptr<const Run>>& inputs, std::vector<RunWriter> outputs,
            uint32_t output_tier, size_t read_chunk_bytes);

  // Writes about `byte_count` bytes. Returns whether the merge is complete.
  Result<bool> merge_step(uint64_t byte_count);
  // The complete files, also after an error. An output without records has none, unless it is the
  // only one.
  std::vector<std::shared_ptr<const Run>> take_runs() { return std::move(runs_); }
  // The input that could not be read, if that was the cause of the error.
  const std::optional<DedupFile>& get_damaged_input() const { return damaged_input_; }

 private:
  struct Node {
    uint64_t leading_word = UINT64_MAX;  // Of the cursor's key.
    RecordCursor* cursor = nullptr;      // Null once it is exhausted.
  };

  // Also updates the nodes from the cursor's leaf to the root.
  Status advance_input(RecordCursor& cursor);
  uint64_t count_output_bytes() const;

  std::vector<RecordCursor> cursors_;
  // A tournament tree with the root at 1, and a leaf for each cursor in its second half.
  std::vector<Node> nodes_;
  bool is_started_ = false;
  std::vector<RunWriter> outputs_;
  std::vector<std::shared_ptr<const Run>> runs_;
  uint32_t output_tier_;
  std::optional<DedupFile> damaged_input_;
};

}  // namespace cidrel
