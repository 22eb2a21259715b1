#include "storage/transfer/state_transfer.h"

#include <algorithm>

#include "base/background_task.h"
#include "base/coverage.h"
#include "base/logging.h"
#include "base/peer_order.h"
#include "base/replica_names.h"
#include "protocol/types/quorum.h"
#include "storage/transfer/prefix_comparison.h"
#include "storage/transfer/state_comparison.h"

namespace cidrel {
namespace {

// The local segments through `local_position` remain, and the source's ranges could refuse them.
void keep_local_inherited_ranges(const History& history, Position local_position,
                                 Manifest& manifest) {
  const PositionRange local{{1}, std::min(local_position, manifest.summary.position)};
  InheritedRanges ranges = select_inherited_ranges(history.get_inherited_ranges(), local);
  std::ranges::copy(
      select_inherited_ranges(manifest.inherited_ranges, {local.last + 1, kMaxPosition}),
      std::back_inserter(ranges));
  manifest.inherited_ranges = std::move(ranges);
  manifest.branches.append_branches({.commit_epoch = history.get_branches(local).commit_epoch});
}

Status check_disk_space(CheckpointStore& store, uint64_t missing_bytes, uint64_t min_free_bytes) {
  const Result<DiskSpace> space = store.get_file_system().get_space(store.get_directory());
  if (!space || space->available_bytes >= std::min(missing_bytes, min_free_bytes)) return {};
  return Error{
      fmt::format("the checkpoint needs {} more bytes beside the previous one, but the disk "
                  "has {}; add space, or empty this replica's data directory",
                  missing_bytes, space->available_bytes),
      ENOSPC};
}

// Unlike a transfer that cannot be given up, it takes no space unless all of its files fit.
Status check_staging_space(CheckpointStore& store, const DownloadPlan& plan) {
  uint64_t missing_bytes = 0;
  for (const StagedFile& file : plan.missing_files) missing_bytes += file.digest.size;
  return check_disk_space(store, missing_bytes, /*min_free_bytes=*/UINT64_MAX);
}

}  // namespace

StateTransfer::StateTransfer(DownloadEnvironment environment, History& history,
                             TaskRunnerFactory& runner_factory)
    : client_(environment.peers),
      environment_{environment.options, environment.store, client_,
                   std::move(environment.staging_directory), environment.lease_id},
      history_(history),
      selector_(environment_),
      rate_limiter_(environment_.options.bytes_per_second) {
  for (Worker& worker : workers_) {
    // The replica is of no use until the transfer ends, and the rate limit bounds the CPU time.
    worker.runner = runner_factory.create_runner("transfer", TaskPriority::kCatchUp);
  }
}

void StateTransfer::request(TransferRequest request) {
  if (fetched_) return;
  if (!request_) {
    log_event(LogLevel::kInfo, "transfer_started", "fetching a checkpoint at or after index {}",
              request.minimum_index);
    // A replica that has not got beyond the previous transfer holds that source's files. Another
    // source's may all differ, and then no transfer would be shorter than the first.
    const CheckpointPin published = environment_.store.pin_published();
    if (published && published->get_index() == std::exchange(fetched_index_, std::nullopt)) {
      CIDREL_PROBE("transfer.source_kept");
    } else {
      workers_.front().runner->submit([this] { selector_.forget_source(); }, {});
    }
    client_.clear_sources();
    downloaded_index_ = {};
    is_prefix_compared_ = false;
    last_round_time_ = Duration::max();
    progress_ = {};
  }
  // The plan may reuse a file that has turned out to be damaged.
  if (plan_ && !std::ranges::includes(request_->damaged_names, request.damaged_names)) {
    abandon_round();
  }
  request_ = std::move(request);
}

void StateTransfer::cancel() {
  if (fetched_) environment_.store.retire_files(take_fetched()->new_files);
  if (!request_) return;
  request_.reset();
  abandon_round();
  workers_.front().runner->submit([this] { selector_.release_source(); }, {});
}

bool StateTransfer::remove_staged_files() {
  if ((is_active() && !progress_.has_staging_ended) || has_busy_worker()) return false;
  workers_.front().runner->submit(
      [this] { std::ignore = cidrel::remove_staged_files(environment_); }, {});
  return true;
}

void StateTransfer::abandon_round() {
  ++round_number_;
  plan_.reset();
  history_.cancel_staging();
  for (Worker& worker : workers_) {
    worker.download.reset();
    worker.prefetched_chunks.clear();
  }
}

bool StateTransfer::is_history_deferred() const {
  if (request_->only_stages_files) return true;
  return request_->max_gap_position == kMaxPosition &&
         (request_->is_log_empty || request_->minimum_index == LogIndex{1}) &&
         history_.get_last_position() == Position();
}

bool StateTransfer::has_busy_worker() const {
  return std::ranges::any_of(workers_, &Worker::is_busy);
}

template <typename Work, typename Completion>
void StateTransfer::submit(Worker& worker, Work work, Completion completion) {
  worker.is_busy = true;
  submit_with_result(*worker.runner, std::move(work),
                     [this, &worker, round_number = round_number_, completion](auto result) {
                       worker.is_busy = false;
                       if (round_number != round_number_) return;
                       if (result) {
                         progress_.last_error.clear();
                         completion(*std::move(result));
                         return;
                       }
                       handle_round_error(result.get_error());
                     });
}

void StateTransfer::handle_round_error(const Error& error) {
  if (progress_.last_error.empty() && error.error_number != EAGAIN) {
    log_event(LogLevel::kWarning, "transfer_interrupted", "{}", error.message);
  }
  progress_.last_error = error.message;
  if (error.error_number == kForeignPrefixError) fatal_status_ = error;
  // Beside a single source, the state that the discard gives up is the only other copy.
  if (error.error_number == ENOSPC && request_->only_stages_files && request_->sources.size() > 1)
    progress_.has_staging_ended = true;
  // A full local disk is no reason to change the source, which would discard the staged files.
  if (plan_ && error.error_number != ENOSPC) {
    workers_.front().runner->submit([this] { selector_.record_failure(); }, {});
  }
  has_failed_ = true;
  abandon_round();
}

MonotonicTime StateTransfer::poll(MonotonicTime now) {
  if (!request_ || progress_.has_staging_ended) return kNever;
  client_.update_sources(now, request_->sources);
  if (plan_) return start_download_steps(now);
  // A step of an abandoned round may still be writing a staged file.
  if (has_busy_worker()) return kNever;
  if (std::exchange(has_failed_, false)) next_round_time_ = now + environment_.options.retry_delay;
  if (now < next_round_time_) return next_round_time_;
  round_start_time_ = now;
  start_round();
  return kNever;
}

void StateTransfer::start_round() {
  const auto staged = request_->installs_staged_files ? staged_checkpoint_ : std::nullopt;
  submit(
      workers_.front(),
      [this, staged, request = *request_, downloaded_index = downloaded_index_,
       local_position = history_.get_last_position(),
       unverified_position = is_prefix_compared_
                                 ? Position{}
                                 : history_.get_last_position()]() -> Result<DownloadPlan> {
        CIDREL_ASSIGN_OR_RETURN(auto choice,
                                staged ? Result<SourceSelector::Choice>(*staged)
                                       : selector_.pin_checkpoint(request, downloaded_index));
        if (request.only_stages_files) {
          CIDREL_ASSIGN_OR_RETURN(DownloadPlan plan,
                                  plan_download(environment_, choice.source,
                                                std::move(choice.manifest), request.damaged_names));
          CIDREL_RETURN_IF_ERROR(check_staging_space(environment_.store, plan));
          return plan;
        }
        if (choice.source >= kFirstSlotIndex) {
          const Status status = compare_member_state(environment_, choice.source, choice.manifest);
          if (!status) selector_.record_failure();
          CIDREL_RETURN_IF_ERROR(status);
        }
        // A difference is fatal, so a member whose state is unproven has no say.
        std::vector<ReplicaIndex> sources{choice.source};
        std::ranges::copy_if(request.sources, std::back_inserter(sources),
                             [&](ReplicaIndex source) {
                               return source != choice.source && source < kFirstSlotIndex;
                             });
        CIDREL_RETURN_IF_ERROR(compare_history_prefix(
            history_, std::min(unverified_position, choice.manifest.summary.position),
            choice.manifest.branches, environment_.peers, sources));
        if (local_position == Position())
          CIDREL_RETURN_IF_ERROR(history_.record_source_trim(choice.source));
        keep_local_inherited_ranges(history_, local_position, choice.manifest);
        return plan_download(environment_, choice.source, std::move(choice.manifest),
                             request.damaged_names);
      },
      [this, is_staged = staged.has_value()](DownloadPlan plan) {
        if (!is_staged || !plan.missing_files.empty()) forget_staged_checkpoint();
        is_prefix_compared_ = plan.manifest->summary.position >= history_.get_last_position();
        progress_.source = plan.source;
        progress_.checkpoint_index = plan.manifest->get_index();
        progress_.total_bytes = progress_.missing_bytes = 0;
        for (const auto& file : plan.manifest->list_files()) {
          progress_.total_bytes += file.digest.size;
        }
        for (const auto& file : plan.missing_files) progress_.missing_bytes += file.digest.size;
        // The largest files start first, so that the workers finish together.
        std::ranges::stable_sort(plan.missing_files, {},
                                 [](const StagedFile& file) { return file.digest.size; });
        plan_ = std::move(plan);
        checked_position_ = history_.get_last_position();
      });
}

MonotonicTime StateTransfer::start_download_steps(MonotonicTime now) {
  history_.set_live_peers(request_->sources);
  // The history reports only its last gap, so the positions under the limit are staged first.
  const Position end = plan_->manifest->summary.position;
  const bool is_limited = checked_position_ < request_->last_held_position;
  const Position target = is_limited ? std::min(end, request_->last_held_position) : end;
  Result<bool> has_history =
      is_history_deferred()
          ? true
          : history_.stage_through(target, get_epoch(plan_->manifest->view), plan_->source);
  if (is_limited && history_.get_staging_gap_end() > request_->max_gap_position) {
    has_history = make_error("the peers lack entries that this replica's own log may hold");
  } else if (has_history && *has_history && target < end) {
    checked_position_ = target;
    return now;
  }
  if (!has_history) {
    // Every peer was asked, so this is no reason to give up the source either.
    plan_.reset();
    handle_round_error(has_history.get_error());
    return now;
  }
  progress_.is_fetching_history = !*has_history;
  progress_.estimator.record_amount(now, progress_.missing_bytes);
  MonotonicTime wake_time = kNever;
  for (Worker& worker : workers_) {
    if (!worker.is_busy && worker.download == nullptr && !plan_->missing_files.empty()) {
      worker.download =
          std::make_shared<FileDownload>(environment_, plan_->source, plan_->missing_files.back());
      worker.offset = 0;
      worker.size = plan_->missing_files.back().digest.size;
      plan_->missing_files.pop_back();
    }
  }
  const auto has_file = [](const Worker& worker) { return worker.download != nullptr; };
  for (Worker& worker : workers_) {
    if (worker.is_busy || std::ranges::none_of(workers_, has_file)) continue;
    if (!rate_limiter_.admit_step(now) && !worker.prefetched_chunks.contains(worker.offset)) {
      wake_time = rate_limiter_.get_due_time();
    } else if (has_file(worker)) {
      start_file_step(worker);
    } else {
      start_prefetch(worker);
    }
  }
  if (*has_history && !has_busy_worker() && std::ranges::none_of(workers_, has_file)) {
    finish_round(now);
  }
  return plan_ ? wake_time : now;
}

void StateTransfer::start_file_step(Worker& worker) {
  const uint64_t chunk_bytes =
      std::min<uint64_t>(environment_.options.chunk_bytes, worker.size - worker.offset);
  const auto chunk = std::make_shared<std::optional<Bytes>>();
  if (const auto entry = worker.prefetched_chunks.find(worker.offset);
      entry != worker.prefetched_chunks.end()) {
    if (!entry->second) return;
    *chunk = std::move(worker.prefetched_chunks.extract(entry).mapped());
  } else {
    rate_limiter_.add_bytes(chunk_bytes);
  }
  // The first step finds out how much of the file an earlier round has copied.
  const uint64_t min_free_bytes = worker.offset > 0 ? min_free_bytes_ : 0;
  submit(
      worker,
      [&store = environment_.store, download = worker.download, chunk, min_free_bytes,
       missing_bytes = progress_.missing_bytes]() -> Result<bool> {
        CIDREL_RETURN_IF_ERROR(check_disk_space(store, missing_bytes, min_free_bytes));
        return download->download_step(std::move(*chunk));
      },
      [this, &worker, chunk_bytes](bool is_complete) {
        const uint64_t offset = worker.download->get_offset();
        const uint64_t byte_count = std::min(chunk_bytes, offset - worker.offset);
        received_bytes_ += byte_count;
        if (!progress_.is_fetching_history) bytes_without_history_ += byte_count;
        progress_.missing_bytes -= offset - std::exchange(worker.offset, offset);
        if (is_complete) worker.download.reset();
      });
}

// Without this, the largest file would arrive at the rate of one call and one write at a time.
void StateTransfer::start_prefetch(Worker& idle_worker) {
  // The offset of a resumed file is known only after its first step.
  const auto count_open_bytes = [](const Worker& worker) {
    const bool accepts_chunk =
        worker.download && worker.offset > 0 && worker.prefetched_chunks.size() < kWorkerCount;
    return accepts_chunk ? worker.size - worker.offset : 0;
  };
  Worker& owner = *std::ranges::max_element(workers_, {}, count_open_bytes);
  const uint64_t chunk_bytes = environment_.options.chunk_bytes;
  uint64_t offset = owner.offset + chunk_bytes;
  while (owner.prefetched_chunks.contains(offset)) offset += chunk_bytes;
  if (offset >= owner.offset + count_open_bytes(owner)) return;
  CIDREL_PROBE("transfer.chunk_prefetched");
  owner.prefetched_chunks.emplace(offset, std::nullopt);
  rate_limiter_.add_bytes(std::min(chunk_bytes, owner.size - offset));
  submit(
      idle_worker,
      [download = owner.download, offset]() -> Result<std::optional<Bytes>> {
        Result<Bytes> chunk = download->fetch_chunk(offset);
        return chunk ? std::optional(*std::move(chunk)) : std::nullopt;
      },
      [&owner, offset](std::optional<Bytes> chunk) {
        // After a failure, the owner makes the call itself and handles its error.
        if (chunk) {
          owner.prefetched_chunks[offset] = std::move(chunk);
        } else {
          owner.prefetched_chunks.erase(offset);
        }
      });
}

void StateTransfer::finish_round(MonotonicTime now) {
  ++progress_.finished_round_count;
  downloaded_index_ = plan_->manifest->get_index();
  // A round covers the log of its predecessor's duration several times faster than a replay would.
  const Duration round_time = now - round_start_time_;
  const bool is_shrinking = round_time < std::exchange(last_round_time_, round_time) / 2;
  // Under load, the minimum index of a staging request rises before any checkpoint reaches it.
  const bool has_later_epoch =
      request_->only_stages_files &&
      get_epoch(plan_->manifest->summary.point.key.view) > request_->replaced_epoch;
  if ((downloaded_index_ < request_->minimum_index && !has_later_epoch) ||
      (is_shrinking && round_time > environment_.options.max_last_round_time)) {
    CIDREL_PROBE("transfer.round_repeated");
    abandon_round();
    return;
  }
  if (request_->only_stages_files) {
    progress_.has_staging_ended = true;
    staged_checkpoint_ = {plan_->source, *plan_->manifest};
    return abandon_round();
  }
  Worker& worker = workers_.front();
  worker.is_busy = true;
  submit_with_result(
      *worker.runner, [this, plan = *plan_] { return install_download(environment_, plan); },
      [this, &worker,
       fetched = FetchedCheckpoint{.manifest = plan_->manifest,
                                   .new_files = plan_->new_files,
                                   .has_history_gap =
                                       is_history_deferred() || history_.has_skipped_entries()},
       round_number = round_number_](const Status& status) {
        worker.is_busy = false;
        const bool is_current = round_number == round_number_;
        if (!status || !is_current) {
          environment_.store.retire_files(fetched.new_files);
          if (!status) progress_.last_error = status.get_error().message;
          has_failed_ = true;
          if (is_current) abandon_round();
          return;
        }
        log_event(LogLevel::kInfo, "transfer_finished",
                  "fetched the checkpoint at index {} ({} bytes) from {}", downloaded_index_,
                  progress_.total_bytes, describe_replica(plan_->source));
        ++finished_count_;
        forget_staged_checkpoint();
        fetched_index_ = downloaded_index_;
        cancel();
        fetched_ = fetched;
      });
}

void StateTransfer::report_metrics(MetricSink& sink) const {
  sink.add_counter({"transfers_total", "Checkpoints fetched from peers."}, finished_count_);
  sink.add_counter({"transfer_received_bytes_total", "Checkpoint bytes received from peers."},
                   received_bytes_);
  sink.add_gauge({"transfer_missing_bytes", "Bytes that the current state transfer still needs."},
                 is_active() ? static_cast<double>(progress_.missing_bytes) : 0);
}

}  // namespace cidrel
