#include "dedup/background_context.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/logging.h"

namespace cidrel {

BackgroundContext::BackgroundContext(const DedupOptions& options, FileSystem& file_system,
                                     std::string directory, TaskRunnerFactory& runner_factory,
                                     uint64_t unique_seed, SpareFilePool* spare_files)
    : options_(options),
      file_system_(file_system),
      directory_(std::move(directory)),
      unique_seed_(unique_seed),
      spare_files_(spare_files),
      // Its tasks are short, and a late spare table slows down the owner.
      memory_runner_(
          runner_factory.create_runner("dedup-memory", TaskPriority::kLatencySensitive)) {
  for (std::unique_ptr<TaskRunner>& runner : read_runners_) {
    runner = runner_factory.create_runner("dedup-read", TaskPriority::kLookup);
  }
}

std::string BackgroundContext::generate_file_name() {
  return fmt::format("dedup-{:016x}-r{}", unique_seed_, ++file_count_);
}

std::string BackgroundContext::take_spare_path(uint64_t expected_bytes) const {
  return spare_files_ != nullptr ? spare_files_->take_path(expected_bytes) : std::string();
}

void BackgroundContext::retire_run(std::shared_ptr<const Run> run) {
  retired_files_.push_back({run->get_file(), run});
  destroy_in_background(std::move(run));
}

void BackgroundContext::retire_unused_run(const RunResult& run) {
  if (run && *run != nullptr) retire_run(*run);
}

void BackgroundContext::retire_file(const DedupFile& file) { retired_files_.push_back({file, {}}); }

void BackgroundContext::cancel_retirement(const std::vector<DedupFile>& files) {
  std::erase_if(retired_files_, [&](const RetiredFile& retired) {
    return std::ranges::find(files, retired.file) != files.end();
  });
}

std::vector<DedupFile> BackgroundContext::take_obsolete_files() {
  std::vector<DedupFile> files;
  std::erase_if(retired_files_, [&](const RetiredFile& retired) {
    const bool is_unused = retired.run.expired();
    if (is_unused) files.push_back(retired.file);
    return is_unused;
  });
  return files;
}

void BackgroundContext::report_read_failure(const ReadFailure& failure) {
  CIDREL_PROBE("dedup.read_failure");
  ++read_failure_count_;
  if (failure.error.error_number == EPROTO) fatal_status_ = failure.error;
  // A file that could not be opened for lack of a descriptor is intact.
  if (!is_resource_exhaustion(failure.error) &&
      std::ranges::find(damaged_files_, failure.file) == damaged_files_.end()) {
    damaged_files_.push_back(failure.file);
  }
  if (std::exchange(last_logged_failure_, failure.file.name) != failure.file.name) {
    log_event(LogLevel::kError, "dedup_read_failed", "{}", failure.error.message);
  }
}

bool BackgroundContext::report_write_failure(const Error& error) {
  if (is_resource_exhaustion(error)) {
    CIDREL_PROBE("dedup.disk_full");
    return true;
  }
  fatal_status_ = error;
  return false;
}

}  // namespace cidrel
