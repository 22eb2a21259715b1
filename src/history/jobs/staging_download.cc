#include "history/jobs/staging_download.h"

#include <algorithm>

#include "base/background_task.h"
#include "base/coverage.h"

namespace cidrel {

StagingDownload::StagingDownload(HistoryStaging& staging, HistoryRepair& repair,
                                 TaskRunnerFactory& runner_factory, const HistoryOptions& options)
    : staging_(staging), repair_(repair), rate_limiter_(options.backfill_bytes_per_second) {
  for (Stream& stream : streams_) {
    // A state transfer waits for the streams, and the rate limit bounds their CPU time.
    stream.runner = runner_factory.create_runner("history-fetch", TaskPriority::kCatchUp);
  }
}

void StagingDownload::start(PositionRange range, uint64_t epoch, ReplicaIndex source) {
  attempt_ = std::make_shared<Attempt>(
      Attempt{.range = range, .epoch = epoch, .is_planned = range.get_count() == 0});
  repair_.prefer_peer(source);
}

void StagingDownload::start_backfill(PositionRange range, uint64_t epoch) {
  CIDREL_PROBE("history.parallel_backfill");
  attempt_ =
      std::make_shared<Attempt>(Attempt{.range = range, .epoch = epoch, .is_backfill = true});
}

Position StagingDownload::get_backfill_end() const {
  if (!attempt_ || !attempt_->is_backfill) return {};
  const Result<bool> is_finished = get_outcome();
  return is_finished && !*is_finished ? attempt_->range.last : Position();
}

bool StagingDownload::has_attempt(Position last_position, uint64_t epoch) const {
  return has_transfer_attempt() && attempt_->range.last == last_position &&
         attempt_->epoch == epoch;
}

Result<bool> StagingDownload::get_outcome() const {
  CIDREL_RETURN_IF_ERROR(attempt_->status);
  return attempt_->is_planned && attempt_->unassigned_ranges.empty() && is_idle();
}

bool StagingDownload::is_idle() const {
  return std::ranges::none_of(streams_,
                              [](const Stream& stream) { return stream.is_busy || stream.range; });
}

MonotonicTime StagingDownload::poll(MonotonicTime now, Position durable_position) {
  const bool is_active = attempt_ && attempt_->status;
  if (attempt_ && attempt_->is_backfill) durable_position = {};
  // The plan must see every segment of the previous attempt.
  if (is_active && !attempt_->is_planned && is_idle()) start_planning(durable_position);
  if (is_active && attempt_->is_planned) assign_ranges();
  for (Stream& stream : streams_) {
    if (stream.is_busy || !stream.range) continue;
    if (!is_active || stream.attempt != attempt_) {
      stream.range = PositionRange{};
    } else if (!rate_limiter_.admit_step(now)) {
      return rate_limiter_.get_due_time();
    }
    stream.range->first = std::max(stream.range->first, durable_position + 1);
    start_step(stream);
  }
  return kNever;
}

void StagingDownload::start_planning(Position durable_position) {
  Stream& stream = streams_.front();
  stream.is_busy = true;
  submit_with_result(
      *stream.runner,
      [this, range = attempt_->range, epoch = attempt_->epoch, durable_position] {
        return staging_.list_missing_ranges(range, epoch, durable_position);
      },
      [&stream, attempt = attempt_](const Result<std::vector<PositionRange>>& ranges) {
        stream.is_busy = false;
        attempt->is_planned = true;
        if (ranges) {
          attempt->unassigned_ranges.assign(ranges->begin(), ranges->end());
        } else {
          attempt->status = ranges.get_error();
        }
      });
}

// An idle stream takes an unassigned range, or else the second half of the longest range that is
// between two steps. So all streams are busy until the end, whatever the sizes of the entries.
void StagingDownload::assign_ranges() {
  const auto count_divisible_entries = [this](const Stream& stream) {
    return stream.range && !stream.is_busy && stream.attempt == attempt_ ? stream.range->get_count()
                                                                         : 0;
  };
  for (Stream& stream : streams_) {
    if (stream.range || stream.is_busy) continue;
    stream.attempt = attempt_;
    if (!attempt_->unassigned_ranges.empty()) {
      stream.range = attempt_->unassigned_ranges.front();
      attempt_->unassigned_ranges.pop_front();
      continue;
    }
    Stream& longest = *std::ranges::max_element(streams_, {}, count_divisible_entries);
    const uint64_t moved_count = count_divisible_entries(longest) / 2;
    if (moved_count == 0) return;
    CIDREL_PROBE("history.staging_range_divided");
    stream.range = {longest.range->last - (moved_count - 1), longest.range->last};
    longest.range->last = stream.range->first - 1;
  }
}

void StagingDownload::start_step(Stream& stream) {
  stream.is_busy = true;
  submit_with_result(
      *stream.runner,
      [this, &stream, range = *stream.range] {
        return staging_.fetch_blocks(range, stream.writer);
      },
      [this, &stream](const Result<FetchedBlocks>& fetched) {
        stream.is_busy = false;
        if (fetched) {
          stream.range->first = fetched->next_position;
          Position& last_lost = stream.attempt->last_lost_position;
          if (fetched->is_lost) last_lost = std::max(last_lost, fetched->next_position - 1);
          rate_limiter_.add_bytes(fetched->raw_bytes);
          fetched_bytes_ += fetched->raw_bytes;
        } else {
          stream.attempt->status = fetched.get_error();
        }
        if (!fetched || stream.range->get_count() == 0) stream.range.reset();
      });
}

}  // namespace cidrel
