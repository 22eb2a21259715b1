#include "protocol/execution_pipeline.h"

#include <algorithm>
#include <utility>

namespace cidrel {
namespace {

constexpr size_t kSlotCount = 1024;
constexpr uint64_t kMaxSliceBytes = 64 << 10;
constexpr uint64_t kMaxCommitSliceEntries = 256;
// A proxy waits for results, so they go first, and little is committed between two of them.
constexpr uint64_t kMaxUrgentCommitSliceEntries = 8;
// The entries that are prefetched ahead of the next one must stay in the CPU's cache.
constexpr uint64_t kMaxPrefetchEntries = 12;
constexpr uint64_t kMaxPrefetchBytes = 16 << 10;
constexpr size_t kMaxKeptResultBytes = 16 << 10;
constexpr size_t kMaxDigestCount = 64;

}  // namespace

ExecutionPipeline::ExecutionPipeline(Application& application, HandoffMutex& application_mutex)
    : application_(application), application_mutex_(application_mutex), slots_(kSlotCount) {
  restart_at(application.get_checkpoint().point.index);
}

bool ExecutionPipeline::execute_slice(const std::function<void()>& announce_results) {
  const LogIndex submitted_index = get_submitted_index();
  const LogIndex first_index = get_executed_index();
  LogIndex index = first_index;
  bool is_blocked = false;
  for (uint64_t bytes = 0; index < submitted_index && bytes < kMaxSliceBytes;) {
    prefetch_entries(index, submitted_index, kMaxPrefetchBytes);
    Slot& slot = get_slot(index + 1);
    is_blocked = !application_.execute(slot.point, slot.payload,
                                       slot.needs_results ? &slot.results : nullptr);
    if (is_blocked) break;
    bytes += slot.payload->size() + sizeof(Slot);
    is_urgent_ = slot.needs_results;
    executed_index_.store(++index, std::memory_order_release);
    if (is_urgent_ && announce_results) announce_results();
  }
  if (is_blocked) {
    // The disk reads of later entries can overlap this one's.
    prefetch_entries(index, submitted_index, UINT64_MAX);
    wait_progress_ = application_.get_wait_progress();
  }
  is_blocked_.store(is_blocked, std::memory_order_relaxed);

  const LogIndex final_index = get_final_index();
  const uint64_t commit_limit =
      2 * (index - first_index) +
      (is_urgent_ ? kMaxUrgentCommitSliceEntries : kMaxCommitSliceEntries);
  const LogIndex target =
      std::min({commit_point_.load(std::memory_order_acquire), index, final_index + commit_limit});
  if (final_index < target) application_.commit(target, commit_view_);
  publish_state();
  if (final_index < target) final_index_.store(target, std::memory_order_release);
  return first_index < index || final_index < target;
}

void ExecutionPipeline::prefetch_entries(LogIndex executed_index, LogIndex submitted_index,
                                         uint64_t max_bytes) {
  const LogIndex last_index = std::min(submitted_index, executed_index + kMaxPrefetchEntries);
  uint64_t bytes = 0;
  for (LogIndex index = executed_index + 1; index <= last_index && bytes < max_bytes; ++index) {
    const SharedBytes& payload = get_slot(index).payload;
    if (index > prefetched_index_) application_.prefetch(payload);
    prefetched_index_ = std::max(prefetched_index_, index);
    if (index > executed_index + 1) bytes += payload->size();
  }
}

void ExecutionPipeline::publish_state() {
  commit_position_.store(application_.get_commit_position(), std::memory_order_relaxed);
  has_space_.store(application_.has_space(), std::memory_order_relaxed);
  const CheckpointPoint checkpoint = application_.get_checkpoint();
  const StateDigest digest = application_.get_newest_digest();
  std::deque<StateDigest>& digests = summary_.digests;
  const bool has_new_digest = digests.empty() || digests.back() != digest;
  if (!has_new_digest && checkpoint.point == summary_.checkpoint.point) return;

  const std::lock_guard lock(summary_mutex_);
  summary_.checkpoint = checkpoint;
  if (has_new_digest) digests.push_back(digest);
  if (digests.size() > kMaxDigestCount) digests.pop_front();
  is_summary_changed_ = true;
}

bool ExecutionPipeline::has_work() const {
  const LogIndex executed_index = get_executed_index();
  return (executed_index < get_submitted_index() && !is_blocked()) ||
         get_final_index() <
             std::min(executed_index, commit_point_.load(std::memory_order_relaxed));
}

void ExecutionPipeline::submit(const LogPoint& point, const SharedBytes& payload,
                               bool needs_results) {
  Slot& slot = get_slot(point.index);
  slot.point = point;
  slot.payload = payload;
  slot.needs_results = needs_results;
  submitted_index_.store(point.index, std::memory_order_release);
}

void ExecutionPipeline::set_commit_point(LogIndex index, View view) {
  if (index <= commit_point_.load(std::memory_order_relaxed)) return;
  commit_view_.store(view, std::memory_order_relaxed);
  commit_point_.store(index, std::memory_order_release);
}

Bytes ExecutionPipeline::collect_results() {
  Slot& slot = get_slot(++collected_index_);
  slot.payload.reset();
  if (slot.results.capacity() > kMaxKeptResultBytes) return std::exchange(slot.results, {});
  // Freeing the execution side's buffer here would take the lock of its malloc arena.
  Bytes results = slot.results;
  slot.results.clear();
  return results;
}

const ExecutionPipeline::Summary& ExecutionPipeline::get_summary() {
  if (is_summary_changed_) {
    const std::lock_guard lock(summary_mutex_);
    is_summary_changed_ = false;
    ordering_summary_ = summary_;
  }
  return ordering_summary_;
}

std::optional<CheckpointPoint> ExecutionPipeline::try_take_transferred_checkpoint() {
  std::optional<CheckpointPoint> checkpoint;
  try_call([&](Application& application) {
    checkpoint = application.take_transferred_checkpoint();
    if (checkpoint) restart_at(checkpoint->point.index);
  });
  return checkpoint;
}

uint64_t ExecutionPipeline::roll_back(LogIndex index) {
  const std::lock_guard lock(application_mutex_);
  const uint64_t count = std::max(get_executed_index(), index) - index;
  if (count > 0) application_.roll_back(index);
  drop_entries_after(index);
  return count;
}

void ExecutionPipeline::discard_state() {
  const std::lock_guard lock(application_mutex_);
  application_.discard_state();
  restart_at({});
}

void ExecutionPipeline::drop_entries_after(LogIndex index) {
  for (LogIndex dropped = get_submitted_index(); dropped > std::max(index, collected_index_);
       dropped = dropped - 1) {
    get_slot(dropped) = {};
  }
  submitted_index_ = std::min(get_submitted_index(), index);
  executed_index_ = std::min(get_executed_index(), index);
  prefetched_index_ = std::min(prefetched_index_, index);
  collected_index_ = std::min(collected_index_, index);
  is_blocked_ = false;
}

void ExecutionPipeline::restart_at(LogIndex index) {
  drop_entries_after({});
  submitted_index_ = commit_point_ = executed_index_ = final_index_ = index;
  prefetched_index_ = collected_index_ = index;
  {
    const std::lock_guard lock(summary_mutex_);
    summary_.digests.clear();
  }
  publish_state();
}

}  // namespace cidrel
