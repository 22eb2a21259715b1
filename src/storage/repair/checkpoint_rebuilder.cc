#include "storage/repair/checkpoint_rebuilder.h"

#include <algorithm>

#include "base/background_task.h"
#include "base/coverage.h"
#include "base/logging.h"
#include "storage/checkpoint/checkpoint_loader.h"
#include "storage/transfer/transfer_messages.h"

namespace cidrel {

Result<std::vector<CheckpointFile>> write_whole_table(const StateTable& table,
                                                      const StateFileTarget& target,
                                                      uint64_t file_bytes) {
  std::vector<CheckpointFile> files;
  MutationBuffer buffer;
  const auto write_buffer = [&]() -> Status {
    CIDREL_ASSIGN_OR_RETURN(CheckpointFile file, write_state_file(buffer, target));
    files.push_back(std::move(file));
    buffer.clear();
    return {};
  };
  Status status;
  table.visit_segments([&](ByteView mutations) {
    buffer.append(mutations);
    if (buffer.get_size() >= file_bytes) status = write_buffer();
    return status.is_ok();
  });
  if (status && buffer.get_size() > 0) status = write_buffer();
  if (status) return files;
  target.store.retire_files(files);
  return status.get_error();
}

CheckpointRebuilder::CheckpointRebuilder(RunRepairEnvironment environment, History& history,
                                         ReplayFunction replay, Duration retry_delay,
                                         TaskRunnerFactory& runner_factory)
    : environment_(std::move(environment)),
      history_(history),
      replay_(std::move(replay)),
      retry_delay_(retry_delay),
      runner_(runner_factory.create_runner("rebuild", TaskPriority::kCatchUp)) {}

void CheckpointRebuilder::start_due_attempt(MonotonicTime now, std::set<std::string> damaged_names,
                                            bool must_keep_manifest, Completion completion) {
  if (is_running_) return;
  if (const auto start_time = std::exchange(start_time_, std::nullopt)) {
    // Failing attempts take at most a fifth of the time.
    next_attempt_time_ = now + std::max(retry_delay_, 4 * (now - *start_time));
  }
  CheckpointPin manifest = environment_.store.pin_published();
  if (!manifest || now < next_attempt_time_) return;

  is_running_ = true;
  start_time_ = now;
  submit_with_result(
      *runner_,
      [this, attempt = Attempt{std::move(manifest), std::move(damaged_names), must_keep_manifest,
                               generation_}] { return run_attempt(attempt); },
      [this, generation = generation_.load(),
       completion = std::move(completion)](const Outcome& outcome) {
        is_running_ = false;
        if (outcome.replacement && (outcome.failure || generation != generation_)) {
          environment_.store.retire_files(outcome.replacement->new_files);
        }
        if (generation != generation_) return;
        if (outcome.failure && !failure_) {
          log_event(LogLevel::kError, "checkpoint_rebuild_failed", "{}",
                    outcome.failure->description);
        }
        failure_ = outcome.failure;
        if (failure_) return;
        log_event(LogLevel::kWarning, "checkpoint_rebuilt",
                  "rebuilt the damaged checkpoint files from the history");
        completion(outcome.replacement);
      });
}

void CheckpointRebuilder::cancel() {
  ++generation_;
  failure_.reset();
  start_time_.reset();
}

bool CheckpointRebuilder::is_damaged(const Attempt& attempt, const CheckpointFile& file) const {
  const CheckpointStore& store = environment_.store;
  return attempt.damaged_names.contains(file.name) &&
         !verify_checkpoint_file(store.get_file_system(), store.get_directory(), file);
}

CheckpointRebuilder::Outcome CheckpointRebuilder::run_attempt(const Attempt& attempt) const {
  const auto should_continue = [&] {
    return attempt.generation == generation_ && runner_->pause_for({});
  };
  const HistorySource history = [&](const HistoryReadRequest& request) -> Result<HistoryPage> {
    if (should_continue()) return history_.read(request);
    return make_system_error(ECANCELED, "the rebuild has ended");
  };
  const HistorySource unproven_history = [&](const HistoryReadRequest& request) {
    return should_continue() ? history_.read_unproven(request) : history(request);
  };
  const auto& state_files = attempt.manifest->state_files;
  const auto state_file = std::ranges::find_if(
      state_files, [&](const CheckpointFile& file) { return is_damaged(attempt, file); });
  Outcome outcome =
      state_file == state_files.end()
          ? repair_runs(attempt, history, unproven_history)
          : Outcome{
                .failure = {{false, fmt::format("{} is damaged or missing", state_file->name)}}};
  if (attempt.must_keep_manifest && outcome.replacement && !outcome.failure) {
    outcome.failure = {false, "a deduplication run can be rebuilt only after a restart"};
  }
  if (!outcome.failure || attempt.must_keep_manifest) return outcome;
  if (must_keep_runs(*attempt.manifest) && state_file == state_files.end()) return outcome;

  // A replay must end with the manifest's hashes, which proves its entries.
  Result<Manifest> replayed = replay_(unproven_history, *attempt.manifest);
  if (!replayed) {
    outcome.failure->description +=
        fmt::format(", and a replay of the history failed: {}", replayed.get_error().message);
    return outcome;
  }
  CIDREL_PROBE("storage.checkpoint_rebuilt");
  if (outcome.replacement) environment_.store.retire_files(outcome.replacement->new_files);
  return {{{environment_.store.pin_manifest(*replayed),
            must_keep_runs(*replayed) ? replayed->state_files : replayed->list_files(), true}}};
}

CheckpointRebuilder::Outcome CheckpointRebuilder::repair_runs(
    const Attempt& attempt, const HistorySource& history,
    const HistorySource& unproven_history) const {
  CheckpointStore& store = environment_.store;
  Manifest manifest = *attempt.manifest;
  Outcome outcome;
  std::vector<CheckpointFile> new_files;
  LostKeys lost_keys;
  const auto replace_run = [&](CheckpointFile& file) -> Status {
    CIDREL_ASSIGN_OR_RETURN(
        RepairedRun run, repair_run(environment_, history, store.get_directory(), manifest, file));
    const auto try_unproven_source = [&](const HistorySource& entries,
                                         std::optional<ReplicaIndex> member) {
      Result<RepairedRun> other =
          repair_run(environment_, entries, store.get_directory(), manifest, file, member);
      if (other && other->file.digest == file.digest) std::swap(run, *other);
      if (other) store.retire_files({other->file});
    };
    // Only the damaged file's digest can prove entries of releases 0.1.0 and 0.2.0.
    if (!run.lost_keys.is_empty() &&
        manifest.branches.find_branch(run.lost_keys.positions.first).log_tag == 0) {
      try_unproven_source(unproven_history, std::nullopt);
    }
    // The same holds for the records of a learner, or of a state that an accepted loss has
    // replaced.
    for (const ReplicaIndex member : environment_.peers.list_all_members()) {
      if (run.lost_keys.is_empty()) break;
      const ReadUnprovenRecordsRequest probe{{.positions = run.lost_keys.positions}};
      if (call_checkpoint_source(environment_.client, member, probe))
        try_unproven_source(history, member);
    }
    CIDREL_PROBE("storage.run_salvaged");
    if (run.file.digest == file.digest) {
      CIDREL_RETURN_IF_ERROR(store.get_file_system().rename_file(store.get_path(run.file.name),
                                                                 store.get_path(file.name)));
      return store.get_file_system().sync_directory(store.get_directory());
    }
    file = new_files.emplace_back(run.file);
    lost_keys.add_keys(run.lost_keys);
    return {};
  };
  Status status;
  for (CheckpointFile& file : manifest.dedup_files) {
    if (status && is_damaged(attempt, file)) status = replace_run(file);
  }

  if (!new_files.empty()) outcome.replacement = {store.pin_manifest(manifest), new_files, true};
  if (!status) {
    outcome.failure = {false, status.get_error().message};
  } else if (!lost_keys.is_empty()) {
    outcome.failure = {true, lost_keys.describe_loss()};
  }
  return outcome;
}

}  // namespace cidrel
