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

bool StateFileSet::needs_checkpoint(const MergeConditions& conditions) const {
  return !conditions.are_files_current && !is_merging_ && conditions.max_obsolete_bytes == 0 &&
         conditions.state_bytes <= conditions.usable_disk_bytes &&
         sum_file_sizes(files_) > conditions.state_bytes * 5 / 4;
}

void StateFileSet::start_due_merge(const MergeConditions& conditions) {
  const uint64_t usable_disk_bytes = conditions.usable_disk_bytes;
  // Merges that keep up leave about this many files.
  const uint64_t usual_count = 2 * options_.merge_fan_in;
  backlog_.set_amount(is_merging_ ? std::max(files_.size(), usual_count) - usual_count : 0,
                      4 * usual_count);
  if (is_merging_ || has_damaged_file_) return;
  if (files_.empty()) return;
  const uint64_t state_bytes = std::max<uint64_t>(conditions.state_bytes, 1);
  // The oldest file is usually the output of the previous merge of all files.
  uint64_t full_bytes =
      file_bytes_per_state_byte_
          ? static_cast<uint64_t>(static_cast<double>(state_bytes) * *file_bytes_per_state_byte_)
          : files_.front().digest.size;
  // A record takes less space in a file than in memory.
  if (conditions.are_files_current) full_bytes = std::min(full_bytes, state_bytes);
  const auto estimate_output = [&](MergePlan plan) {
    const auto inputs = std::span(files_).subspan(plan.begin, plan.end - plan.begin);
    return std::min(sum_file_sizes(inputs), full_bytes);
  };
  const uint64_t file_bytes = sum_file_sizes(files_);
  const bool is_due_early = files_.size() > 1 && file_bytes > full_bytes * 5 / 4 &&
                            (usable_disk_bytes < full_bytes * 3 / 2 ||
                             file_bytes - full_bytes > conditions.max_obsolete_bytes);
  MergePlan plan = is_due_early ? MergePlan{0, std::min(files_.size(), kMaxMergeInputs)}
                                : plan_merge(files_, options_.merge_fan_in);
  lacks_space_ = estimate_output(plan) > usable_disk_bytes;
  // A smaller merge would take the space that the removal of obsolete files is about to free.
  if (lacks_space_ && estimate_output(plan) <= usable_disk_bytes + store_.count_retired_bytes())
    return;
  // A merge of the newer files frees space too, and limits their count.
  while (estimate_output(plan) > usable_disk_bytes) {
    const size_t begin = plan.begin + 1;
    plan = plan_merge(std::span(files_).subspan(begin), options_.merge_fan_in);
    plan = {begin + plan.begin, begin + plan.end};
  }
  if (plan.begin == plan.end) return;
  expected_output_bytes_ = estimate_output(plan);
  start_merge(plan, usable_disk_bytes, state_bytes);
}

uint64_t StateFileSet::get_pending_output_bytes() const {
  return is_merging_
             ? expected_output_bytes_ - std::min(expected_output_bytes_, output_bytes_.load())
             : 0;
}

void StateFileSet::start_merge(MergePlan plan, uint64_t max_bytes, uint64_t state_bytes) {
  const auto inputs = std::span(files_).subspan(plan.begin, plan.end - plan.begin);
  is_merging_ = true;
  output_bytes_ = 0;
  const auto check_size = [this, max_bytes](uint64_t byte_count) -> Status {
    output_bytes_ = byte_count;
    if (byte_count <= max_bytes) return {};
    return make_system_error(ENOSPC, "a merge of state files exceeds {} bytes", max_bytes);
  };
  submit_with_result(
      *runner_,
      [pin = store_.pin_manifest({.state_files = {inputs.begin(), inputs.end()}}),
       is_base = plan.begin == 0, target = StateFileTarget{store_, options_.state_block_bytes},
       check_size] { return merge_state_files(pin->state_files, is_base, target, check_size); },
      [this, plan, max_bytes, divisor = static_cast<double>(state_bytes),
       is_full = inputs.size() == files_.size(),
       generation = generation_](const Result<CheckpointFile>& output) {
        is_merging_ = false;
        if (output && is_full) {
          file_bytes_per_state_byte_ = static_cast<double>(output->digest.size) / divisor;
        } else if (output_bytes_ > max_bytes) {
          // The same merge must not be repeated without more space.
          file_bytes_per_state_byte_ = 1.25 * static_cast<double>(output_bytes_) / divisor;
        }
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
