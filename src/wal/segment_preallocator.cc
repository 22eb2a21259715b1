#include "wal/segment_preallocator.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"

namespace cidrel {
namespace {

constexpr uint64_t kMinSpareSegments = 2;
constexpr uint64_t kMaxSpareSegments = 16;
// With less spare space than this, a busy log does not wait for prefilled segments.
constexpr uint64_t kMaxUrgentSegments = 4;
constexpr uint64_t kMinRingSegments = 4;
// One checkpoint releases up to 32 segments, which the log needs again before the next.
constexpr uint64_t kMaxRecycledSegments = 48;
constexpr Duration kRetryDelay = 100ms;
// The free space, which bounds the segments kept for peers, is checked this often.
constexpr Duration kTrimInterval = 250ms;
// Freeing a segment can stall the disk, so surplus ones are removed slowly while there is room.
constexpr Duration kRemovalInterval = 2s;
constexpr uint64_t kUrgentRemovalCount = 4;

}  // namespace

struct SegmentPreallocator::TaskResult {
  Status status;
  uint64_t first_segment = 0;
  std::vector<OpenSegment> files;
  bool has_ample_space = false;
};

SegmentPreallocator::SegmentPreallocator(SegmentStore store, const WalScan& scan,
                                         SpaceLimits limits, SegmentedLog& log,
                                         TaskRunnerFactory& runner_factory)
    : store_(std::move(store)),
      blocks_per_segment_(store_.get_blocks_per_segment()),
      max_segment_count_(std::max(limits.max_bytes / store_.get_segment_bytes(), kMinRingSegments)),
      limits_(limits),
      log_(log),
      first_reusable_segment_(scan.has_invalid_sectors ? scan.end_block / blocks_per_segment_ + 1
                                                       : 0),
      first_segment_(store_.get_manifest().first_segment),
      segment_starts_(scan.segment_starts),
      prefiller_(std::in_place, store_, limits.min_free_bytes, runner_factory),
      runner_(runner_factory.create_runner("wal-segments", TaskPriority::kLatencySensitive)) {
  log_.set_min_free_bytes(limits_.min_free_bytes);
}

Result<std::unique_ptr<SegmentPreallocator>> SegmentPreallocator::open(
    SegmentStore store, const WalScan& scan, BlockNumber end_block, SpaceLimits limits,
    SegmentedLog& log, TaskRunnerFactory& runner_factory) {
  std::unique_ptr<SegmentPreallocator> supply(
      new SegmentPreallocator(std::move(store), scan, limits, log, runner_factory));
  const WalManifest& manifest = supply->store_.get_manifest();
  supply->first_open_segment_ = end_block / supply->blocks_per_segment_;
  while (manifest.end_segment - supply->first_open_segment_ < kMinSpareSegments &&
         manifest.end_segment - manifest.first_segment < supply->max_segment_count_) {
    const Status added = supply->store_.add_prefilled_segment();
    if (!added && is_resource_exhaustion(added.get_error())) break;
    CIDREL_RETURN_IF_ERROR(added);
  }
  TaskResult result = supply->open_new_segments(supply->first_open_segment_, /*is_prefilled=*/true);
  supply->adopt_result(result);
  CIDREL_RETURN_IF_ERROR(supply->status_);
  return supply;
}

File* SegmentPreallocator::find_file(BlockNumber block) const {
  const uint64_t index = block / blocks_per_segment_ - first_open_segment_;
  return index < files_.size() ? files_[index].file.get() : nullptr;
}

bool SegmentPreallocator::is_prefilled(BlockNumber block) const {
  return files_[block / blocks_per_segment_ - first_open_segment_].is_prefilled;
}

bool SegmentPreallocator::has_capacity(BlockNumber append_block) const {
  return !is_at_size_limit(append_block) && append_block + blocks_per_segment_ < get_end_block();
}

void SegmentPreallocator::extend_size_limit(bool is_needed, BlockNumber append_block) {
  const bool was_extended = std::exchange(extra_segment_count_, 0) > 0;
  if (has_ample_space_ && (is_needed || (was_extended && is_at_size_limit(append_block)))) {
    extra_segment_count_ =
        std::max(limits_.max_extended_bytes / (blocks_per_segment_ * kWalBlockBytes),
                 max_segment_count_) -
        max_segment_count_;
  }
}

bool SegmentPreallocator::is_at_size_limit(BlockNumber append_block) const {
  const BlockNumber reserve_end = append_block + blocks_per_segment_;
  return reserve_end >= (first_segment_ + get_segment_limit()) * blocks_per_segment_;
}

uint64_t SegmentPreallocator::get_retained_bytes(BlockNumber append_block) const {
  const uint64_t segment =
      segment_starts_.empty() ? first_segment_ : segment_starts_.front().segment;
  return (append_block - segment * blocks_per_segment_) * kWalBlockBytes;
}

uint64_t SegmentPreallocator::get_allocated_bytes() const {
  return (first_open_segment_ + files_.size() - first_segment_) * blocks_per_segment_ *
             kWalBlockBytes +
         log_.count_sealed_bytes_from({});
}

void SegmentPreallocator::add_segment_start(SegmentStart start) {
  if (segment_starts_.empty() || segment_starts_.back().segment < start.segment) {
    segment_starts_.push_back(start);
  }
}

void SegmentPreallocator::poll(MonotonicTime now, const LogProgress& progress) {
  const BlockNumber append_block = progress.append_block;
  const WalSequence released_sequence = progress.released_sequence;
  for (; (first_open_segment_ + 1) * blocks_per_segment_ <= progress.flushed_end;
       ++first_open_segment_) {
    files_.pop_front();
  }
  // The comparison is strict, so that a gap stays until a record after it has been released.
  while (segment_starts_.size() > 1 && segment_starts_[1].first_sequence < released_sequence) {
    segment_starts_.pop_front();
  }
  if (status_ && !prefiller_->get_status()) status_ = prefiller_->get_status();
  if (is_task_running_ || !status_) return;

  if (!segment_starts_.empty() && segment_starts_.front().segment > first_segment_ &&
      segment_starts_.front().first_sequence < released_sequence) {
    next_trim_time_ = now;
    return start_task([this, first_segment = segment_starts_.front().segment, progress] {
      return seal_segments(first_segment, progress.last_chunk_index);
    });
  }
  // A trim recycles nothing beyond `max_segment_count_`, even while the limit is extended.
  const bool needs_segment =
      append_block + kMinSpareSegments * blocks_per_segment_ > get_end_block() &&
      get_end_block() < (first_segment_ + max_segment_count_) * blocks_per_segment_;
  const bool is_oldest_released =
      oldest_sealed_index_ && *oldest_sealed_index_ < log_.get_retained_index();
  if ((oldest_sealed_index_ && now >= next_trim_time_) ||
      (is_oldest_released && needs_segment && *oldest_sealed_index_ < progress.first_peer_index)) {
    next_trim_time_ = now + kTrimInterval;
    const bool is_removal_due = now >= next_removal_time_;
    if (is_removal_due) next_removal_time_ = now + kRemovalInterval;
    return start_task(
        [this, progress, is_removal_due] { return trim_segments(progress, is_removal_due); });
  }
  supply_segments(now, progress);
}

void SegmentPreallocator::supply_segments(MonotonicTime now, const LogProgress& progress) {
  if (prefiller_->take_spare_segment()) {
    ++created_count_;
    return start_task([this, runner = runner_.get()] {
      return handle_full_disk(store_.add_spare_segment(), *runner);
    });
  }
  // The spare space grows with the log, so an idle log stays small and a busy one keeps ahead.
  const BlockNumber append_block = progress.append_block;
  const BlockNumber end_block = get_end_block();
  const uint64_t spare_blocks =
      std::clamp((sealed_block_count_ + append_block - first_segment_ * blocks_per_segment_) / 2,
                 kMinSpareSegments * blocks_per_segment_, kMaxSpareSegments * blocks_per_segment_);
  const uint64_t urgent_blocks =
      std::min(progress.allows_prefill ? spare_blocks * 5 / 8 : spare_blocks,
               kMaxUrgentSegments * blocks_per_segment_);
  const uint64_t segment_count =
      end_block / blocks_per_segment_ - first_segment_ + (prefiller_->is_running() ? 1 : 0);
  const uint64_t allowed_count = get_segment_limit() - std::min(segment_count, get_segment_limit());
  const uint64_t missing_blocks =
      progress.allows_prefill ? std::max(append_block + spare_blocks, end_block) - end_block : 0;
  prefiller_->set_backlog(missing_blocks, spare_blocks - urgent_blocks);
  // The limit stops payloads, through has_capacity(). It must not stop the records that a release
  // may depend on.
  const bool is_exhausted = append_block >= end_block;
  if (append_block + urgent_blocks <= end_block || (allowed_count == 0 && !is_exhausted)) {
    if (missing_blocks > 0 && allowed_count > 0) prefiller_->request_spare_segment(now);
    return;
  }
  const bool is_essential = segment_count < kMinRingSegments || is_exhausted;
  const uint64_t count =
      is_essential ? 1
                   : std::min((append_block + urgent_blocks - end_block) / blocks_per_segment_ + 1,
                              allowed_count);
  created_count_ += count;
  start_task(
      [this, runner = runner_.get(), count, is_essential] {
        return handle_full_disk(
            store_.allocate_segments(count, is_essential ? 0 : limits_.min_free_bytes), *runner);
      },
      /*adds_prefilled_segments=*/false);
}

Status SegmentPreallocator::handle_full_disk(Status status, TaskRunner& runner) {
  const bool was_out_of_space =
      std::exchange(is_out_of_space_, !status && is_resource_exhaustion(status.get_error()));
  if (!is_out_of_space_) return status;
  CIDREL_PROBE("wal.no_space_for_segment");
  if (!was_out_of_space)
    log_event(LogLevel::kWarning, "wal_full", "{}", status.get_error().message);
  runner.pause_for(kRetryDelay);
  return {};
}

Status SegmentPreallocator::seal_segments(uint64_t first_segment, LogIndex last_index) {
  const uint64_t first_released = store_.get_manifest().first_segment;
  CIDREL_RETURN_IF_ERROR(store_.set_first_segment(first_segment));
  log_.get_sealed_segments().seal_segments(first_released, first_segment, last_index,
                                           first_reusable_segment_);
  log_.set_first_unsealed_segment(first_segment);
  return {};
}

Status SegmentPreallocator::trim_segments(const LogProgress& progress, bool is_removal_due) {
  // Segments that only peers need, and spare ones, give way as the disk nears its reserve, which is
  // twice `min_free_bytes`.
  CIDREL_ASSIGN_OR_RETURN(const uint64_t available_bytes, store_.get_available_bytes());
  const uint64_t segment_bytes = store_.get_segment_bytes();
  const uint64_t affordable_count =
      (std::max(available_bytes / 2, limits_.min_free_bytes) - limits_.min_free_bytes) /
      segment_bytes;
  SealedSegments& sealed = log_.get_sealed_segments();
  const uint64_t history_count = sealed.count_needed_from(log_.get_retained_index());
  const uint64_t peer_count = std::min({sealed.count_needed_from(progress.first_peer_index),
                                        affordable_count, limits_.catch_up_bytes / segment_bytes});
  const uint64_t kept_count = std::max(history_count, peer_count);

  const WalManifest& manifest = store_.get_manifest();
  const uint64_t max_count =
      std::min(progress.append_block / blocks_per_segment_ - manifest.first_segment +
                   std::clamp(affordable_count, kMinRingSegments, kMaxRecycledSegments),
               max_segment_count_);
  const uint64_t listed_count = manifest.end_segment - manifest.first_segment;
  const uint64_t reused_count = max_count - std::min(listed_count, max_count);
  const uint64_t optional_count = sealed.count_needed_from({}) - history_count;
  const uint64_t removed_count =
      optional_count > affordable_count ? kUrgentRemovalCount : (is_removal_due ? 1 : 0);
  std::vector<SealedSegment> trimmed;
  while (sealed.count_needed_from({}) > kept_count &&
         trimmed.size() < reused_count + removed_count) {
    trimmed.push_back(sealed.take_oldest());
  }
  // A trim follows each sealing, before any creation. So reads and padding, which the history does
  // not refer to, take no more space than the unsealed segments.
  if (const LogIndex last_index = log_.get_last_retained_index(); last_index != LogIndex()) {
    if (const std::optional<uint64_t> last_segment = log_.find_last_segment_through(last_index)) {
      std::ranges::move(sealed.take_segments_after(*last_segment, peer_count),
                        std::back_inserter(trimmed));
    }
  }
  return trimmed.empty() ? Status() : store_.recycle_segments(trimmed, listed_count + reused_count);
}

void SegmentPreallocator::start_task(std::function<Status()> change_store,
                                     bool adds_prefilled_segments) {
  is_task_running_ = true;
  auto result = std::make_shared<TaskResult>();
  runner_->submit(
      [this, result, adds_prefilled_segments, change_store = std::move(change_store)] {
        const uint64_t old_end_segment = store_.get_manifest().end_segment;
        result->status = change_store();
        if (result->status) *result = open_new_segments(old_end_segment, adds_prefilled_segments);
      },
      [this, result] { adopt_result(*result); });
}

SegmentPreallocator::TaskResult SegmentPreallocator::open_new_segments(uint64_t first_segment,
                                                                       bool is_prefilled) const {
  TaskResult result{.first_segment = store_.get_manifest().first_segment};
  for (uint64_t segment = first_segment; segment < store_.get_manifest().end_segment; ++segment) {
    auto file = store_.open_segment(segment, OpenMode::kUpdate);
    if (!file) return {file.get_error()};
    result.files.push_back({*std::move(file), is_prefilled});
  }
  const Result<uint64_t> available_bytes = store_.get_available_bytes();
  // The allowance for retained segments shrinks with the free space, and ends at two reserves.
  const uint64_t retained_bytes = log_.count_sealed_bytes_from(log_.get_retained_index());
  log_.set_space_low(available_bytes &&
                     *available_bytes < 4 * limits_.min_free_bytes + retained_bytes);
  result.has_ample_space =
      available_bytes && *available_bytes > 2 * limits_.min_free_bytes +
                                                kMaxSpareSegments * store_.get_segment_bytes();
  return result;
}

void SegmentPreallocator::adopt_result(TaskResult& result) {
  is_task_running_ = false;
  status_ = result.status;
  if (!status_) return;
  first_segment_ = result.first_segment;
  has_ample_space_ = result.has_ample_space;
  const std::optional<SealedSegment> oldest = log_.get_sealed_segments().get_oldest();
  oldest_sealed_index_ = oldest ? std::optional(oldest->last_index) : std::nullopt;
  sealed_block_count_ = log_.is_space_low() ? 0 : log_.count_sealed_bytes_from({}) / kWalBlockBytes;
  std::ranges::move(result.files, std::back_inserter(files_));
}

SegmentStore& SegmentPreallocator::stop() {
  runner_.reset();
  prefiller_.reset();
  return store_;
}

}  // namespace cidrel
