// What the storage engine does about damaged checkpoint files (journal/salvage.md).

#include <algorithm>

#include "base/background_task.h"
#include "base/logging.h"
#include "storage/storage_engine.h"

namespace cidrel {

void StorageEngine::handle_merge_error(const Error& error) {
  // EIO may have come from a sync, which is fatal.
  if (!indicates_damage(error) || error.error_number == EIO) {
    fatal_status_ = error;
    return;
  }
  for (const CheckpointFile& file : state_files_.get_files()) {
    exchange_.get_scrubber().report_live_damage(file);
  }
}

void StorageEngine::report_damaged_dedup_files() {
  for (const DedupFile& file : dedup_index_.take_damaged_files()) {
    // A first report may be older than the file's repair.
    const bool is_repeated = exchange_.get_scrubber().list_damaged_names().contains(file.name);
    exchange_.get_scrubber().report_live_damage(file);
    const CheckpointPin published = store_->pin_published();
    if (!is_repeated || !has_table() || exchange_.has_peers() ||
        (published && std::ranges::count(published->dedup_files, file) > 0))
      continue;
    fatal_status_ = make_system_error(EBADMSG, "cannot read {}, which a restart will write again",
                                      store_->get_path(file.name));
  }
}

void StorageEngine::advance_repair(MonotonicTime now) {
  if (lifecycle_ == StorageLifecycle::kRewriting) return rewrite_state_files();
  // No transfer starts while the log is unverified, which lasts for good on a cluster's last disk.
  log_unverified_since_ = is_log_verified_() ? kNever : std::min(log_unverified_since_, now);
  const bool has_exhausted_peers = exchange_.has_exhausted_peers() ||
                                   (log_unverified_since_ <= now - rebuilder_.get_retry_delay() &&
                                    exchange_.get_scrubber().has_unrepairable_file());
  std::set<std::string> damaged_names = exchange_.get_scrubber().list_damaged_names();
  const auto is_damaged = [&](const CheckpointFile& file) {
    return damaged_names.contains(file.name);
  };
  if (lifecycle_ == StorageLifecycle::kServing &&
      std::ranges::any_of(state_files_.get_files(), is_damaged)) {
    // The table in memory may be the last copy.
    if (transferred_ || !exchange_.has_exhausted_peers() || now < next_rewrite_time_) return;
    next_rewrite_time_ = now + rebuilder_.get_retry_delay();
    lifecycle_ = StorageLifecycle::kRewriting;
  } else if (damaged_names.empty()) {
    rebuilder_.cancel();
    // A published replacement has no damaged file either, but is loaded only by its adoption.
    if (lifecycle_ == StorageLifecycle::kRepairing && !transferred_)
      start_table_load(store_->pin_published());
  } else if (!transferred_ && has_exhausted_peers && now >= next_rewrite_time_) {
    rebuilder_.start_due_attempt(now, std::move(damaged_names),
                                 lifecycle_ != StorageLifecycle::kRepairing,
                                 std::bind_front(&StorageEngine::handle_rebuild, this));
  }
}

void StorageEngine::rewrite_state_files() {
  if (is_writing_table_ || checkpointer_.get_pending_count() > 0 ||
      executor_.get_executed().point.index > executor_.get_committed().point.index) {
    return;
  }
  is_writing_table_ = true;
  // A replaced table is changed or freed only by a later task of the same runner.
  submit_with_result(
      *long_task_runner_,
      [&table = executor_.get_table(), file_bytes = options_.checkpoint_interval_bytes,
       target = StateFileTarget{*store_, options_.state_block_bytes}] {
        return write_whole_table(table, target, file_bytes);
      },
      [this, generation = generation_](const Result<std::vector<CheckpointFile>>& files) {
        is_writing_table_ = false;
        if (generation != generation_) return files ? store_->retire_files(*files) : void();
        lifecycle_ = StorageLifecycle::kServing;
        if (!files) {
          return log_event(LogLevel::kError, "checkpoint_rebuild_failed", "{}",
                           files.get_error().message);
        }
        log_event(LogLevel::kWarning, "checkpoint_rebuilt",
                  "wrote the state files again from memory");
        state_files_.reset(*files);
        exchange_.get_scrubber().drop_unpublished_files();
        start_checkpoint();
      });
}

void StorageEngine::handle_rebuild(const std::optional<FetchedCheckpoint>& replacement) {
  if (!replacement) return exchange_.get_scrubber().recheck_damaged_files();
  offer_transferred_checkpoint(*replacement);
}

void StorageEngine::require_id_loss_count(uint32_t count,
                                          const std::vector<ReplicaIndex>& sources) {
  required_id_loss_count_ = count;
  id_loss_sources_ = sources;
}

std::string StorageEngine::describe_damage() const {
  if (keeps_discarded_ids())
    return "execution waits for the checkpoint of a replica that has given up request IDs";
  if (const auto& failure = rebuilder_.get_failure()) {
    return fmt::format("no reachable replica can repair the checkpoint: {}", failure->description);
  }
  return lifecycle_ == StorageLifecycle::kRepairing
             ? "the checkpoint is damaged, and is being repaired from the peers or from the history"
             : "";
}

}  // namespace cidrel
