#include "storage/checkpoint/state_file_set.h"

#include <algorithm>

#include "base/background_task.h"
#include "base/coverage.h"

namespace cidrel {
namespace {

constexpr size_t kMaxMergeInputs = 64;

}  // namespace

MergePlan plan_merge(std::span<const CheckpointFile> files, size_t fan_in) {
  uint64_t newer_bytes = sum_file_sizes(files);
  for (size_t index = 0; index + fan_in / 2 <= files.size(); ++index) {
    newer_bytes -= files[index].digest.size;
    if (newer_bytes < files[index].digest.size * (index == 0 ? 1 : fan_in - 1)) continue;
    if (files.size() - index <= kMaxMergeInputs) return {index, files.size()};
    // After a long merge, the backlog of small files is reduced first.
    return {files.size() - kMaxMergeInputs, files.size()};
  }
  return {};
}

StateFileSet::StateFileSet(const StorageOptions& options, CheckpointStore& store,
                           TaskRunnerFactory& runner_factory,
                           std::function<void(const Error&)> handle_error)
    : options_(options),
      store_(store),
      handle_error_(std::move(handle_error)),
      backlog_(store.get_file_system().get_io_scheduler(), TaskPriority::kMerge),
      runner_(runner_factory.create_runner("state-merge", TaskPriority::kMerge)) {}

void StateFileSet::reset(std::vector<CheckpointFile> files) {
  store_.retire_files(files_);
  files_ = std::move(files);
  has_damaged_file_ = false;
  ++generation_;
}

void StateFileSet::add_file(CheckpointFile file) { files_.push_back(std::move(file)); }

void StateFileSet::start_due_merge(uint64_t usable_disk_bytes) {
  // Merges that keep up leave about this many files.
  const uint64_t usual_count = 2 * options_.merge_fan_in;
  backlog_.set_amount(is_merging_ ? std::max(files_.size(), usual_count) - usual_count : 0,
                      4 * usual_count);
  if (is_merging_ || has_damaged_file_) return;
  const MergePlan plan = plan_merge(files_, options_.merge_fan_in);
  const auto inputs = std::span(files_).subspan(plan.begin, plan.end - plan.begin);
  if (inputs.empty() || sum_file_sizes(inputs) > usable_disk_bytes) return;
  is_merging_ = true;
  submit_with_result(
      *runner_,
      [pin = store_.pin_manifest({.state_files = {inputs.begin(), inputs.end()}}),
       is_base = plan.begin == 0, target = StateFileTarget{store_, options_.state_block_bytes}] {
        return merge_state_files(pin->state_files, is_base, target);
      },
      [this, plan, generation = generation_](const Result<CheckpointFile>& output) {
        is_merging_ = false;
        if (generation == generation_) {
          finish_merge(plan, output);
        } else if (output) {
          store_.retire_files({*output});
        }
      });
}

void StateFileSet::finish_merge(MergePlan plan, const Result<CheckpointFile>& output) {
  if (!output) {
    if (is_resource_exhaustion(output.get_error())) return;
    has_damaged_file_ = true;
    handle_error_(output.get_error());
    return;
  }
  CIDREL_PROBE("storage.state_files_merged");
  merged_bytes_ += output->digest.size;
  const auto begin = files_.begin() + static_cast<ptrdiff_t>(plan.begin);
  const auto end = files_.begin() + static_cast<ptrdiff_t>(plan.end);
  store_.retire_files({begin, end});
  files_.insert(files_.erase(begin, end), *output);
}

void StateFileSet::report_metrics(MetricSink& sink) const {
  sink.add_gauge({"state_files", "State files of the live state."},
                 static_cast<double>(files_.size()));
  sink.add_gauge({"state_disk_bytes", "Size of the state files of the live state."},
                 static_cast<double>(sum_file_sizes(files_)));
  sink.add_counter({"state_merge_bytes_total", "Bytes written by merges of state files."},
                   merged_bytes_);
}

}  // namespace cidrel
