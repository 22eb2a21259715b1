#include "storage/checkpoint/checkpointer.h"

#include <algorithm>

#include "base/background_task.h"
#include "base/coverage.h"

namespace cidrel {

Checkpointer::Checkpointer(const Dependencies& dependencies)
    : options_(dependencies.options),
      store_(dependencies.store),
      state_files_(dependencies.state_files),
      dedup_index_(dependencies.dedup_index),
      history_(dependencies.history),
      stored_log_(dependencies.stored_log),
      backlog_(store_.get_file_system().get_io_scheduler(), TaskPriority::kCheckpoint),
      runner_(dependencies.runner_factory.create_runner("checkpoint", TaskPriority::kCheckpoint)) {}

void Checkpointer::reset(const Manifest& manifest) {
  ++generation_;
  pending_.clear();
  buffer_->clear();
  checkpoint_ = manifest.get_checkpoint();
  last_started_ = manifest.summary;
}

bool Checkpointer::exceeds_memory_bound(const StateSummary& summary) const {
  constexpr uint64_t kPayloadCopyCount = 2;    // In the protocol's log and in the history.
  constexpr uint64_t kBytesPerRequestId = 96;  // In the recent tables, and to sort it.
  return kPayloadCopyCount * (summary.log_bytes - last_started_.log_bytes) +
             kBytesPerRequestId * (summary.position - last_started_.position) +
             buffer_->get_size() >
         options_.checkpoint_memory_bytes;
}

void Checkpointer::start_checkpoint(Manifest manifest) {
  last_started_ = manifest.summary;
  auto checkpoint = std::make_shared<PendingCheckpoint>(std::move(manifest), std::move(buffer_));
  buffer_ = spare_buffer_ ? std::move(spare_buffer_) : std::make_shared<MutationBuffer>();
  pending_.push_back(checkpoint);
  history_.request_sync();
  dedup_index_.seal(
      checkpoint->manifest.summary.position,
      [this, checkpoint](std::vector<DedupFile> files) {
        checkpoint->dedup_part = store_.pin_manifest({.dedup_files = std::move(files)});
        // Any sooner, an earlier checkpoint could lack IDs that its replay needs.
        const StateSummary& summary = checkpoint->manifest.summary;
        dedup_index_.expire_through(summary.dedup_floor, summary.dedup_window_commands);
        dedup_index_.drop_retired_filters(checkpoint->manifest.id_periods);
      },
      checkpoint->manifest.summary.dedup_floor);
}

Result<MonotonicTime> Checkpointer::poll(MonotonicTime now) {
  CIDREL_RETURN_IF_ERROR(fatal_status_);
  // The pauses end well before execution would stop.
  backlog_.set_amount(std::max<size_t>(pending_.size(), 1) - 1,
                      options_.max_pending_checkpoints / 2);
  if (pending_.empty() || is_writing_) return kNever;
  if (std::exchange(was_disk_full_, false)) retry_time_ = now + options_.maintenance_interval;
  if (now < retry_time_) return retry_time_;

  const PendingCheckpoint& oldest = *pending_.front();
  // Otherwise a crash would leave a hole in the log that lagging replicas read.
  const bool awaits_log =
      stored_log_ != nullptr && stored_log_->get_durable_index() < oldest.manifest.get_index();
  if (oldest.state_part && oldest.dedup_part && !is_suspended_ && !awaits_log &&
      history_.get_durable_position() >= oldest.manifest.summary.position) {
    publish_oldest();
  } else if (const auto next = std::ranges::find(pending_, nullptr, &PendingCheckpoint::state_part);
             next != pending_.end()) {
    write_state_part(*next);
  }
  return awaits_log ? now + 2ms : kNever;
}

void Checkpointer::write_state_part(const std::shared_ptr<PendingCheckpoint>& checkpoint) {
  using OptionalFile = std::optional<CheckpointFile>;
  is_writing_ = true;
  submit_with_result(
      *runner_,
      [buffer = checkpoint->buffer,
       expected_bytes = std::min(last_file_bytes_, checkpoint->buffer->get_size()),
       target = StateFileTarget{store_, options_.state_block_bytes}]() -> Result<OptionalFile> {
        if (buffer->get_size() == 0) return OptionalFile();
        CIDREL_ASSIGN_OR_RETURN(CheckpointFile file,
                                write_state_file(*buffer, target, expected_bytes));
        buffer->clear();
        return OptionalFile(std::move(file));
      },
      [this, checkpoint, generation = generation_](const Result<OptionalFile>& file) {
        is_writing_ = false;
        if (!file) return handle_write_error(file.get_error());
        if (generation != generation_) {
          if (*file) store_.retire_files({**file});
          return;
        }
        ++written_count_;
        if (*file) {
          last_file_bytes_ = (*file)->digest.size;
          state_files_.add_file(**file);
        }
        checkpoint->state_part = store_.pin_manifest({.state_files = state_files_.get_files()});
        spare_buffer_ = std::move(checkpoint->buffer);
      });
}

void Checkpointer::publish_oldest() {
  const PendingCheckpoint& checkpoint = *pending_.front();
  Manifest manifest = checkpoint.manifest;
  manifest.state_files = checkpoint.state_part->state_files;
  manifest.dedup_files = checkpoint.dedup_part->dedup_files;
  is_writing_ = true;
  submit_with_result(
      *runner_,
      [&store = store_, pin = store_.pin_manifest(std::move(manifest)),
       generation = store_.get_generation()] { return store.publish(pin, generation); },
      [this, generation = generation_](const Status& status) {
        is_writing_ = false;
        if (!status) return handle_write_error(status.get_error());
        if (generation != generation_) return;
        CIDREL_PROBE("storage.checkpoint_published");
        ++published_count_;
        checkpoint_ = pending_.front()->manifest.get_checkpoint();
        pending_.pop_front();
      });
}

void Checkpointer::publish_transferred(const CheckpointPin& manifest,
                                       std::function<void(Status)> completion) {
  submit_with_result(
      *runner_,
      [&store = store_, manifest, generation = store_.get_generation()] {
        Status status = store.publish(manifest, generation);
        // Any other error is fatal, and leaves the same files as a crash.
        if (!status && is_resource_exhaustion(status.get_error())) store.abandon_publication();
        return status;
      },
      std::move(completion));
}

void Checkpointer::handle_write_error(const Error& error) {
  // The retry writes a new file, so it relies on nothing that the failed attempt wrote.
  if (is_resource_exhaustion(error)) {
    CIDREL_PROBE("storage.checkpoint_disk_full");
    was_disk_full_ = true;
  } else {
    fatal_status_ = error;
  }
}

void Checkpointer::report_metrics(MetricSink& sink) const {
  sink.add_counter({"checkpoints_total", "Checkpoints published."}, published_count_);
  sink.add_gauge({"checkpoints_pending", "Checkpoints started but not yet published."},
                 static_cast<double>(pending_.size()));
  sink.add_gauge({"checkpoint_index", "Log index of the newest durable checkpoint."},
                 static_cast<double>(checkpoint_.point.index.value));
}

}  // namespace cidrel
