#include "wal/segment_prefiller.h"

#include "base/background_task.h"

namespace cidrel {

SegmentPrefiller::SegmentPrefiller(SegmentStore store, uint64_t min_free_bytes,
                                   TaskRunnerFactory& runner_factory)
    : store_(std::move(store)),
      min_free_bytes_(min_free_bytes),
      backlog_(store_.get_file_system().get_io_scheduler(), TaskPriority::kPrefill),
      runner_(runner_factory.create_runner("wal-prefill", TaskPriority::kPrefill)) {}

void SegmentPrefiller::set_backlog(uint64_t missing_blocks, uint64_t max_missing_blocks) {
  // Two thirds of the limit give a quarter of the disk's time. Beyond that, prefilling would delay
  // flushes more than their second step does.
  backlog_.set_amount(2 * std::min(missing_blocks, max_missing_blocks), 3 * max_missing_blocks + 1);
}

void SegmentPrefiller::request_spare_segment(MonotonicTime now) {
  if (is_running_ || has_spare_segment_ || now < retry_time_) return;
  is_running_ = true;
  submit_with_result(
      *runner_, [this] { return store_.prefill_spare_segment(min_free_bytes_); },
      [this, retry_time = now + 100ms](const Status& status) {
        is_running_ = false;
        has_spare_segment_ = status.is_ok();
        if (status) return;
        retry_time_ = retry_time;
        if (!is_resource_exhaustion(status.get_error())) status_ = status;
      });
}

}  // namespace cidrel
