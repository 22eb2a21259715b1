#include "history/history_writer.h"

#include "base/coverage.h"
#include "base/task_context.h"
#include "history/segment/log_references.h"

namespace cidrel {
namespace {

// Paused execution resumes after each step, so this bounds the commit gap under overload.
constexpr uint64_t kMaxWriteStepBytes = uint64_t{2} << 20;
constexpr uint64_t kDensitySamplesPerSegment = 4;
constexpr uint64_t kSmoothedSampleCount = 16;

}  // namespace

HistoryWriter::HistoryWriter(RecentEntries& recent, SegmentCatalog& catalog, const StoredLog* log,
                             TaskRunnerFactory& runner_factory, const HistoryOptions& options,
                             uint64_t max_unwritten_bytes)
    : recent_(recent),
      catalog_(catalog),
      log_(options.allows_references() ? log : nullptr),
      options_(options),
      max_unwritten_bytes_(max_unwritten_bytes),
      // Execution waits for this thread, so it needs the same CPU priority. See start_step().
      job_(runner_factory, "history-write", "history_write_failed", {}, options.retry_interval,
           TaskPriority::kCatchUp) {}

Result<MonotonicTime> HistoryWriter::poll(MonotonicTime now) {
  CIDREL_RETURN_IF_ERROR(status_);
  if (!has_unwritten_chunk()) return kNever;
  if (log_ != nullptr) measure_density();
  if (const MonotonicTime due_time = job_.get_due_time(now); due_time > now) return due_time;
  std::optional<ReferencedLog> referenced_log;
  // References take a fraction of the time of a copy, which the retention job can make later.
  const bool is_behind = log_ != nullptr && get_unwritten_bytes() > max_unwritten_bytes_ / 3;
  if ((is_log_dense_ || is_behind) && written_chunk_count_ == 0 &&
      recent_.get_chunks().front()->get_first_position() > unreferable_position_) {
    referenced_log = find_referenced_log();
    if (!referenced_log) return kNever;
    if (log_->get_durable_index() < referenced_log->last_index) {
      // Execution must not pause because the log is full or stalled.
      log_wait_deadline_ = std::min(log_wait_deadline_, now + options_.retry_interval);
      if (now < log_wait_deadline_) return now + options_.retry_interval / 50;
      CIDREL_PROBE("history.log_wait_expired");
      referenced_log.reset();
    }
  }
  log_wait_deadline_ = kNever;
  start_step(referenced_log);
  return kNever;
}

bool HistoryWriter::has_unwritten_chunk() const {
  const RecentEntries::Chunks& chunks = recent_.get_chunks();
  return written_chunk_count_ < chunks.size() &&
         (written_chunk_count_ + 1 < chunks.size() || chunks.back()->ends_segment);
}

void HistoryWriter::measure_density() {
  const uint64_t entry_bytes = recent_.get_total_byte_count() - measured_entry_bytes_;
  if (entry_bytes < options_.segment_bytes / kDensitySamplesPerSegment &&
      !recent_.has_finished_segment())
    return;
  const uint64_t log_bytes = log_->get_flushed_bytes() - measured_log_bytes_;
  if (std::max(entry_bytes, log_bytes) < options_.segment_bytes / kDensitySamplesPerSegment) return;
  measured_entry_bytes_ += entry_bytes;
  measured_log_bytes_ += log_bytes;
  // Execution trails the log by a varying amount, so one sample says little.
  smoothed_entry_bytes_ += entry_bytes - smoothed_entry_bytes_ / kSmoothedSampleCount;
  smoothed_log_bytes_ += log_bytes - smoothed_log_bytes_ / kSmoothedSampleCount;
  // The margin keeps a log near the limit from being referenced and then converted.
  is_log_dense_ = smoothed_log_bytes_ + smoothed_log_bytes_ / 8 <=
                  options_.max_log_amplification * smoothed_entry_bytes_;
}

std::optional<ReferencedLog> HistoryWriter::find_referenced_log() const {
  if (!recent_.has_finished_segment()) return std::nullopt;
  ReferencedLog referenced_log{recent_.get_chunks().front()->locations.front().index};
  for (const auto& chunk : recent_.get_chunks()) {
    referenced_log.last_index = chunk->locations.back().index;
    referenced_log.entry_bytes += chunk->get_entries().size();
    if (chunk->ends_segment) break;
  }
  return referenced_log;
}

void HistoryWriter::start_step(const std::optional<ReferencedLog>& referenced_log) {
  Chunks chunks;
  uint64_t step_bytes = 0;
  while (has_unwritten_chunk() && step_bytes < kMaxWriteStepBytes &&
         (chunks.empty() || !chunks.back()->ends_segment)) {
    chunks.push_back(recent_.get_chunks()[written_chunk_count_++]);
    step_bytes += chunks.back()->get_entries().size();
  }
  const bool ends_segment = chunks.back()->ends_segment;
  // Execution would pause if the backlog went on growing.
  const bool is_urgent = get_unwritten_bytes() > max_unwritten_bytes_ / 2;
  backlog_.set_amount(
      get_unwritten_bytes() - std::min(get_unwritten_bytes(), options_.segment_bytes),
      options_.segment_bytes);
  job_.start_step(
      [this, is_urgent, referenced_log, chunks = std::move(chunks)](TaskRunner& runner) {
        const TaskContext context(runner, TaskPriority::kCheckpoint);  // For the disk only.
        Result<bool> result = write_chunks(chunks, referenced_log, is_urgent);
        if (!result || chunks.back()->ends_segment) writer_.reset();
        return result;
      },
      [this, ends_segment, step_bytes](const Result<bool>& result) {
        if (!result && !is_resource_exhaustion(result.get_error())) status_ = result.get_error();
        if (written_chunk_count_ == 0) return;  // The chunks were discarded.
        written_bytes_ += step_bytes;
        // The chunks stay in memory until their segment is published, so a segment that ran out
        // of space is simply written again.
        if (result && ends_segment) {
          recent_.drop_oldest_chunks(written_chunk_count_);
          ++segment_count_;
        }
        if (!result || ends_segment) written_chunk_count_ = written_bytes_ = 0;
      });
}

Result<bool> HistoryWriter::write_chunks(const Chunks& chunks,
                                         const std::optional<ReferencedLog>& referenced_log,
                                         bool is_urgent) {
  if (!writer_) {
    FileSystem& file_system = catalog_.get_file_system();
    const Position first_position = chunks.front()->get_first_position();
    // A checkpoint ends a segment early, so whole and partial segments often alternate.
    const std::string spare_path = catalog_.take_spare_path(second_last_file_bytes_);
    CIDREL_ASSIGN_OR_RETURN(
        writer_, referenced_log ? SegmentWriter::create_for_references(
                                      file_system, catalog_.get_directory(), first_position,
                                      *referenced_log, spare_path)
                                : SegmentWriter::create(file_system, catalog_.get_directory(),
                                                        first_position, spare_path));
  }
  for (const auto& chunk : chunks) {
    recent_.get_pool().refill_buffers();
    CIDREL_RETURN_IF_ERROR(writer_->record_request_hash(chunk->get_previous_hash()));
    const Bytes references = writer_->takes_references()
                                 ? encode_references(chunk->get_entries(), chunk->locations)
                                 : Bytes();
    CIDREL_RETURN_IF_ERROR(
        writer_->append_block(references.empty() ? chunk->get_entries() : references,
                              chunk->get_entry_count(), is_urgent));
    CIDREL_RETURN_IF_ERROR(writer_->record_request_hash(chunk->last_hash));
  }
  if (chunks.back()->ends_segment) {
    writer_->append_branches(catalog_.get_branches(writer_->get_range()));
    CIDREL_ASSIGN_OR_RETURN(const SegmentInfo segment,
                            writer_->finish(/*suffix=*/{}, catalog_.get_untagged_handler()));
    if (segment.referenced_log) CIDREL_PROBE("history.references_written");
    second_last_file_bytes_ = std::exchange(last_file_bytes_, segment.file_bytes);
    CIDREL_RETURN_IF_ERROR(catalog_.add_segment(segment));
  }
  return true;
}

void HistoryWriter::begin_discard() {
  written_chunk_count_ = written_bytes_ = 0;
  unreferable_position_ = {};
}

void HistoryWriter::finish_discard(BackgroundJob::Step step,
                                   std::function<void(const Result<bool>&)> handle_result) {
  job_.start_step(
      [this, step = std::move(step)](TaskRunner& runner) {
        const TaskContext context(runner, TaskPriority::kCheckpoint);
        writer_.reset();
        return step(runner);
      },
      std::move(handle_result));
}

}  // namespace cidrel
