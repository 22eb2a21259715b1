#include "dedup/run_merger.h"

#include <utility>

namespace cidrel {

RunMerger::RunMerger(const std::vector<std::shared_ptr<const Run>>& inputs,
                     std::vector<RunWriter> outputs, uint32_t output_tier, size_t read_chunk_bytes)
    : nodes_(2 * inputs.size()), outputs_(std::move(outputs)), output_tier_(output_tier) {
  for (const auto& run : inputs) cursors_.emplace_back(run, read_chunk_bytes);
}

Status RunMerger::advance_input(RecordCursor& cursor) {
  const Result<bool> has_record = cursor.advance();
  if (!has_record) {
    damaged_input_ = cursor.get_run().get_file();
    return has_record.get_error();
  }
  size_t index = cursors_.size() + (&cursor - cursors_.data());
  nodes_[index] = *has_record ? Node{cursor.get_entry().key.low, &cursor} : Node{};
  for (index /= 2; index > 0; index /= 2) {
    const Node& left = nodes_[2 * index];
    const Node& right = nodes_[2 * index + 1];
    // Keys are random, so a branch on their order would be mispredicted at each level.
    bool is_right_first = right.leading_word < left.leading_word;
    if (right.leading_word == left.leading_word && right.cursor != nullptr) [[unlikely]] {
      is_right_first = left.cursor == nullptr ||
                       precedes_in_run(right.cursor->get_entry(), left.cursor->get_entry());
    }
    nodes_[index] = nodes_[2 * index + size_t{is_right_first}];
  }
  return {};
}

uint64_t RunMerger::count_output_bytes() const {
  uint64_t byte_count = 0;
  for (const RunWriter& output : outputs_) byte_count += output.get_size();
  return byte_count;
}

Result<bool> RunMerger::merge_step(uint64_t byte_count) {
  if (!std::exchange(is_started_, true)) {
    for (RecordCursor& cursor : cursors_) CIDREL_RETURN_IF_ERROR(advance_input(cursor));
  }
  const uint64_t end_size = count_output_bytes() + byte_count;
  while (RecordCursor* cursor = nodes_[1].cursor) {
    if (count_output_bytes() >= end_size) return false;
    for (RunWriter& output : outputs_) CIDREL_RETURN_IF_ERROR(output.append(cursor->get_entry()));
    CIDREL_RETURN_IF_ERROR(advance_input(*cursor));
  }
  for (RunWriter& output : outputs_) {
    if (output.get_record_count() == 0 && (!runs_.empty() || &output != &outputs_.back())) continue;
    CIDREL_ASSIGN_OR_RETURN(auto run, output.finish(output_tier_));
    runs_.push_back(std::move(run));
  }
  return true;
}

}  // namespace cidrel
