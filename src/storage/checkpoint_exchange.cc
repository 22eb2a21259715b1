#include "storage/checkpoint_exchange.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/replica_names.h"
#include "protocol/types/quorum.h"

namespace cidrel {
namespace {

// In units of TransferOptions::retry_delay.
constexpr int kMaxPauseLength = 40;
constexpr int kPausePeriod = 400;
constexpr Duration kStagedSourceTimeout = 2s;

DownloadEnvironment select_subdirectory(DownloadEnvironment environment, std::string_view name) {
  environment.staging_directory = join_path(environment.staging_directory, name);
  return environment;
}

}  // namespace

CheckpointExchange::CheckpointExchange(const DownloadEnvironment& environment, PeerList peers,
                                       History& history, TaskRunnerFactory& runner_factory)
    : options_(environment.options),
      peers_(std::move(peers)),
      source_(options_, environment.store),
      transfer_(select_subdirectory(environment, "transfer"), history, runner_factory),
      scrubber_(select_subdirectory(environment, "repair"), peers_, runner_factory) {}

void CheckpointExchange::request_transfer(LogIndex minimum_index, std::vector<ReplicaIndex> sources,
                                          const LocalState& state) {
  if (staging_index_) cancel_transfer();
  requested_index_ = minimum_index;
  requested_sources_ = std::move(sources);
  update_transfer(state);
}

void CheckpointExchange::stage_replacement(LogIndex minimum_index,
                                           std::vector<ReplicaIndex> sources, View commit_view,
                                           const LocalState& state) {
  if (!staging_index_ || minimum_index == LogIndex()) {
    cancel_transfer();
    transfer_.forget_staged_checkpoint();
  }
  if (minimum_index == LogIndex()) return;
  staging_index_ = state.committed_index;
  staging_source_count_ = sources.size();
  cleanup_time_ = kNever;
  transfer_.request({.minimum_index = minimum_index,
                     .sources = std::move(sources),
                     .damaged_names = scrubber_.list_damaged_names(),
                     .only_stages_files = true,
                     .replaced_epoch = get_epoch(commit_view)});
}

void CheckpointExchange::cancel_transfer() {
  staging_index_.reset();
  requested_index_ = {};
  is_replacing_ = is_pausing_ = asks_other_members_ = false;
  transfer_.cancel();
}

void CheckpointExchange::update_transfer(const LocalState& state) {
  if (staging_index_ == state.committed_index) return;
  if (state.is_installing || staging_index_) return cancel_transfer();
  if (state.committed_index != LogIndex()) transfer_.forget_staged_checkpoint();
  // The discard has left the staged files as the only copy of the state beside the source's.
  if (const auto source = transfer_.find_staged_source(); source && is_staged_install_due_) {
    return transfer_.request({.minimum_index = {1},
                              .sources = {*source},
                              .is_log_empty = true,
                              .installs_staged_files = true});
  }
  // After a rebuild, execution of the local log may supply what the peers have lost.
  const Position max_gap_position =
      !state.is_repairing || state.has_rebuild_failed ? kMaxPosition : Position();
  if (!state.required_sources.empty() && state.is_log_verified &&
      state.committed_index >= requested_index_) {
    is_replacing_ = is_repairing_ = true;
    transfer_.request(
        {state.executed_index, state.required_sources, true, scrubber_.list_damaged_names()});
  } else if (state.committed_index < requested_index_) {
    is_replacing_ = is_pausing_ = false;
    transfer_.request({requested_index_, requested_sources_, true, scrubber_.list_damaged_names(),
                       std::min(max_gap_position, requested_max_gap_position_), is_log_empty_,
                       max_gap_position == kMaxPosition ? last_held_position_ : kMaxPosition});
  } else if (scrubber_.has_unrepairable_file() && state.is_log_verified &&
             (has_peers() || !peers_.list_other_members().empty())) {
    // While execution goes on, every checkpoint is out of date by the time that it has arrived.
    const bool is_first_round =
        !transfer_.is_active() || transfer_.get_progress().finished_round_count == 0;
    is_replacing_ = needs_execution_pause_ = true;
    is_repairing_ = state.is_repairing;
    is_pausing_ |= is_repairing_;
    // The timeouts of unreachable learners must not delay a transfer from a peer.
    asks_other_members_ |=
        !has_peers() || (transfer_.is_active() && !transfer_.get_progress().last_error.empty());
    std::vector<ReplicaIndex> sources =
        asks_other_members_ ? peers_.list_all_members() : peers_.list_peers();
    transfer_.request({is_pausing_ ? state.executed_index : LogIndex{UINT64_MAX},
                       std::move(sources), is_pausing_ || is_first_round,
                       scrubber_.list_damaged_names(), max_gap_position});
  } else {
    return cancel_transfer();
  }
  cleanup_time_ = kNever;
}

void CheckpointExchange::run_maintenance(MonotonicTime now, const LocalState& state) {
  source_.expire_leases(now);
  for (const CheckpointFile& file : source_.take_reported_files())
    scrubber_.report_suspected_damage(file);
  scrubber_.start_due_work(now);
  if (needs_execution_pause_) needs_execution_pause_ = !scrubber_.list_damaged_names().empty();
  if (is_replacing_ && transfer_.get_progress().finished_round_count > 0 &&
      now >= next_pause_time_) {
    CIDREL_PROBE("scrubber.execution_paused");
    is_pausing_ = true;
    pause_end_time_ = now + kMaxPauseLength * options_.retry_delay;
    next_pause_time_ = now + kPausePeriod * options_.retry_delay;
  }
  if (now >= pause_end_time_) is_pausing_ = false;
  const bool awaits_source =
      transfer_.find_staged_source() && !staging_index_ && !state.is_installing;
  staged_install_time_ =
      awaits_source ? std::min(staged_install_time_, now + kStagedSourceTimeout) : kNever;
  is_staged_install_due_ = now >= staged_install_time_;
  update_transfer(state);
  if (needs_staging_space_.exchange(false) && staging_index_ && staging_source_count_ > 1)
    transfer_.remove_staged_files();

  // After a restart the request for a transfer may take a while, so staged files are kept until
  // the replica has evidently gone on without them.
  if (!cleanup_time_ || transfer_.is_active()) return;
  if (*cleanup_time_ == kNever) cleanup_time_ = now + options_.lease_timeout;
  if (now < *cleanup_time_) {
    idle_committed_index_ = state.committed_index;
  } else if (state.committed_index > idle_committed_index_ && transfer_.remove_staged_files()) {
    cleanup_time_.reset();
  }
}

bool CheckpointExchange::has_exhausted_peers() const {
  const TransferProgress& progress = transfer_.get_progress();
  // During a pause, the source is expected to lack a recent checkpoint for a while.
  const bool has_failed = transfer_.is_active() && !progress.last_error.empty() &&
                          (progress.finished_round_count == 0 || !is_pausing_ || is_repairing_);
  return scrubber_.has_unrepairable_file() && (!has_peers() || has_failed);
}

std::optional<FetchedCheckpoint> CheckpointExchange::take_fetched() {
  std::optional<FetchedCheckpoint> fetched = transfer_.take_fetched();
  if (fetched) {
    fetched->replaces_damage = is_replacing_;
    cancel_transfer();
  }
  return fetched;
}

std::string CheckpointExchange::describe_transfer() const {
  if (!transfer_.is_active()) return {};
  const TransferProgress& progress = transfer_.get_progress();
  std::string description = "waiting for a peer's checkpoint";
  if (progress.source) {
    description = fmt::format("fetching checkpoint {} from {}: {} of {} bytes",
                              progress.checkpoint_index, describe_replica(*progress.source),
                              progress.total_bytes - progress.missing_bytes, progress.total_bytes);
    description += progress.is_fetching_history
                       ? ", and the log before it"
                       : format_remaining_time(progress.estimator.estimate_remaining_time());
  }
  if (!progress.last_error.empty()) description += fmt::format(" ({})", progress.last_error);
  return description;
}

void CheckpointExchange::report_metrics(MetricSink& sink) const {
  source_.report_metrics(sink);
  transfer_.report_metrics(sink);
  scrubber_.report_metrics(sink);
}

}  // namespace cidrel
