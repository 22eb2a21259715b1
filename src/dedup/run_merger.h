#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "dedup/run.h"

namespace cidrel {

// Merges runs into one that holds the newest record of each key. It works in steps, so that several
// merges can share a runner. All calls block, the destructor too. After an error it is unusable.
class RunMerger {
 public:
  RunMerger(const std::vector<std::shared_ptr<const Run>>& inputs, RunWriter output,
            uint32_t output_tier, size_t read_chunk_bytes);

  // Writes about `byte_count` bytes. Returns the merged run, or null if more steps are needed.
  RunResult merge_step(uint64_t byte_count);
  // The input that could not be read, if that was the cause of the error.
  const std::optional<DedupFile>& get_damaged_input() const { return damaged_input_; }

 private:
  struct Node {
    uint64_t leading_word = UINT64_MAX;  // Of the cursor's key.
    RecordCursor* cursor = nullptr;      // Null once it is exhausted.
  };

  // Also updates the nodes from the cursor's leaf to the root.
  Status advance_input(RecordCursor& cursor);

  std::vector<RecordCursor> cursors_;
  // A tournament tree with the root at 1, and a leaf for each cursor in its second half.
  std::vector<Node> nodes_;
  bool is_started_ = false;
  RunWriter output_;
  uint32_t output_tier_;
  std::optional<DedupFile> damaged_input_;
};

}  // namespace cidrel
