#include "storage/repair/scrubber.h"

#include <algorithm>

#include "base/background_task.h"
#include "base/coverage.h"
#include "base/logging.h"
#include "storage/checkpoint/checkpoint_loader.h"

namespace cidrel {
namespace {

constexpr int kRetryDelaysPerRepair = 100;

// Stages the bitwise majority of the local copy and two peers' copies, which is the file unless two
// of them are damaged in the same bit. The download verifies the result.
Status combine_damaged_copies(const DownloadEnvironment& environment, const CheckpointFile& file,
                              std::span<const ReplicaIndex> peers) {
  CIDREL_ASSIGN_OR_RETURN(const auto local, environment.store.get_file_system().open_file(
                                                environment.store.get_path(file.name),
                                                OpenMode::kRead, Caching::kDirect));
  CIDREL_RETURN_IF_ERROR(remove_staged_files(environment));
  const StagedFile staged = make_staged_file(environment, file.digest);
  FileDownload download(environment, peers[0], staged);
  for (bool is_complete = false; !is_complete;) {
    const uint64_t offset = download.get_offset();
    CIDREL_ASSIGN_OR_RETURN(const Bytes first, download.fetch_chunk(offset));
    CIDREL_ASSIGN_OR_RETURN(const Bytes second,
                            FileDownload(environment, peers[1], staged).fetch_chunk(offset));
    CIDREL_ASSIGN_OR_RETURN(Bytes chunk, read_file_range(*local, offset, first.size()));
    chunk.resize(first.size());
    for (size_t index = 0; index < chunk.size(); ++index) {
      chunk[index] = static_cast<char>((first[index] & second[index]) |
                                       (chunk[index] & (first[index] | second[index])));
    }
    CIDREL_ASSIGN_OR_RETURN(is_complete, download.download_step(std::move(chunk)));
  }
  return {};
}

}  // namespace

Scrubber::Scrubber(DownloadEnvironment environment, PeerList peers,
                   TaskRunnerFactory& runner_factory)
    : environment_(std::move(environment)),
      peers_(std::move(peers)),
      verification_runner_(runner_factory.create_runner("scrub", TaskPriority::kScrub)),
      repair_runner_(runner_factory.create_runner("repair", TaskPriority::kCatchUp)) {
  repair_runner_->submit([this] { std::ignore = remove_staged_files(environment_); }, {});
}

void Scrubber::track_published_files() {
  const CheckpointPin published = environment_.store.pin_published();
  if (!published)
    std::erase_if(files_, [](const auto& entry) { return entry.second.is_published; });
  if (!published || published == tracked_manifest_.lock()) return;
  tracked_manifest_ = published;
  // Most files are merged before their first verification is due, which saves the reads.
  const MonotonicTime due_time = now_ + environment_.options.scrub_interval;
  manifest_due_time_ = due_time;
  std::map<std::string, FileRecord> files;
  for (const CheckpointFile& file : published->list_files()) {
    const auto known = files_.find(file.name);
    files
        .emplace(file.name, known != files_.end() ? known->second
                                                  : FileRecord{file, Condition::kIntact, due_time})
        .first->second.is_published = true;
  }
  files_ = std::move(files);
}

void Scrubber::report_suspected_damage(const CheckpointFile& file) {
  track_published_files();
  const auto entry = files_.find(file.name);
  if (entry == files_.end() || entry->second.condition != Condition::kIntact) return;
  entry->second.condition = Condition::kSuspected;
  entry->second.due_time = now_;
}

void Scrubber::report_live_damage(const CheckpointFile& file) {
  report_suspected_damage(file);
  // Execution may be waiting for this file, so no checkpoint will ever name it.
  files_.try_emplace(file.name, FileRecord{file, Condition::kSuspected, now_, false});
}

void Scrubber::drop_unpublished_files() {
  std::erase_if(files_, [](const auto& entry) { return !entry.second.is_published; });
}

void Scrubber::recheck_damaged_files() {
  is_repair_outdated_ = is_repairing_;
  for (auto& [name, record] : files_) {
    if (record.condition != Condition::kUnrepairable) continue;
    record.condition = Condition::kSuspected;
    record.due_time = now_;
  }
}

void Scrubber::start_due_work(MonotonicTime now) {
  now_ = now;
  track_published_files();
  const FileRecord* oldest_intact = nullptr;
  for (const auto& [name, record] : files_) {
    if (record.due_time > now) continue;
    if (record.condition != Condition::kIntact) {
      if (!is_repairing_) start_repair(record);
    } else if (oldest_intact == nullptr || record.due_time < oldest_intact->due_time) {
      oldest_intact = &record;
    }
  }
  if (is_verifying_) return;
  if (now >= manifest_due_time_) {
    start_manifest_verification();
  } else if (oldest_intact != nullptr) {
    start_verification(*oldest_intact);
  }
}

Status Scrubber::verify_file(const CheckpointFile& file) const {
  const CheckpointStore& store = environment_.store;
  return verify_checkpoint_file(store.get_file_system(), store.get_directory(), file);
}

void Scrubber::start_verification(const FileRecord& record) {
  is_verifying_ = true;
  submit_with_result(
      *verification_runner_,
      // Without a pin the file may be removed meanwhile. The failure is then ignored, since the
      // published checkpoint no longer names the file.
      [this, file = record.file] { return verify_file(file); },
      [this, file = record.file](const Status& status) {
        is_verifying_ = false;
        if (!status) return report_suspected_damage(file);
        verified_bytes_ += file.digest.size;
        const auto entry = files_.find(file.name);
        if (entry != files_.end() && entry->second.condition == Condition::kIntact) {
          entry->second.due_time = now_ + environment_.options.scrub_interval;
        }
      });
}

void Scrubber::start_manifest_verification() {
  manifest_due_time_ = now_ + environment_.options.scrub_interval;
  is_verifying_ = true;
  verification_runner_->submit(
      [&store = environment_.store] {
        const uint64_t generation = store.get_generation();
        const CheckpointPin published = store.pin_published();
        if (!published) return;
        const Result<Manifest> manifest =
            read_manifest(store.get_file_system(), store.get_directory());
        if (manifest || !indicates_damage(manifest.get_error())) return;
        CIDREL_PROBE("scrubber.manifest_rewritten");
        const Status status = store.publish(published, generation);
        log_event(LogLevel::kError, "manifest_damaged", "{}; {}", manifest.get_error().message,
                  status ? "rewrote it" : status.get_error().message);
      },
      [this] { is_verifying_ = false; });
}

Scrubber::RepairOutcome Scrubber::repair_file(const CheckpointFile& file,
                                              bool is_damage_confirmed) const {
  if (!is_damage_confirmed) {
    const Status status = verify_file(file);
    if (status || status.get_error().error_number == ECANCELED) return RepairOutcome::kIntact;
    log_event(LogLevel::kError, "checkpoint_file_damaged", "{}", status.get_error().message);
  }
  const StagedFile staged = make_staged_file(environment_, file.digest);
  const DownloadPlan plan{.renames = {{staged.path, environment_.store.get_path(file.name)}}};
  std::vector<ReplicaIndex> damaged_peers;
  // The timeouts of unreachable learners must not delay the other repairs, which the first failure
  // starts.
  const std::vector<ReplicaIndex> sources =
      is_damage_confirmed ? peers_.list_all_members() : peers_.list_peers();
  const bool has_intact_copy = std::ranges::any_of(sources, [&](ReplicaIndex peer) {
    if (!repair_runner_->pause_for({})) return false;
    const Status status = FileDownload(environment_, peer, staged).download_all();
    if (!status && status.get_error().error_number == EBADMSG) damaged_peers.push_back(peer);
    return status.is_ok();
  });
  const bool is_repaired =
      (has_intact_copy ||
       (damaged_peers.size() >= 2 && combine_damaged_copies(environment_, file, damaged_peers))) &&
      install_download(environment_, plan);
  std::ignore = remove_staged_files(environment_);
  if (!is_repaired) return RepairOutcome::kFailed;
  log_event(LogLevel::kInfo, "checkpoint_file_repaired", "replaced {} by a peer's copy", file.name);
  return RepairOutcome::kRepaired;
}

void Scrubber::start_repair(const FileRecord& record) {
  // The pin keeps a retired file from being removed before the copy takes its name, which would
  // leak the copy.
  CheckpointStore& store = environment_.store;
  const CheckpointPin pin = store.pin_manifest({.state_files = {record.file}});
  if (store.pin_published() != tracked_manifest_.lock()) return;
  is_repairing_ = true;
  submit_with_result(
      *repair_runner_,
      [this, pin, is_damage_confirmed = record.condition == Condition::kUnrepairable] {
        return repair_file(pin->state_files.front(), is_damage_confirmed);
      },
      [this, name = record.file.name](RepairOutcome outcome) {
        is_repairing_ = false;
        // The file may be intact by now. It remains suspected, and is verified again.
        if (std::exchange(is_repair_outdated_, false) && outcome == RepairOutcome::kFailed) return;
        if (outcome == RepairOutcome::kRepaired) {
          CIDREL_PROBE("scrubber.file_repaired");
          ++repaired_count_;
        }
        const auto entry = files_.find(name);
        if (entry == files_.end()) return;
        const TransferOptions& options = environment_.options;
        const bool has_failed = outcome == RepairOutcome::kFailed;
        if (!has_failed && !entry->second.is_published) {
          files_.erase(entry);
          return;
        }
        entry->second.condition = has_failed ? Condition::kUnrepairable : Condition::kIntact;
        entry->second.due_time = now_ + (has_failed ? kRetryDelaysPerRepair * options.retry_delay
                                                    : options.scrub_interval);
      });
}

std::set<std::string> Scrubber::list_damaged_names() const {
  std::set<std::string> names;
  for (const auto& [name, record] : files_) {
    if (record.condition != Condition::kIntact) names.insert(name);
  }
  return names;
}

bool Scrubber::has_unrepairable_file() const {
  return std::ranges::any_of(
      files_, [](const auto& entry) { return entry.second.condition == Condition::kUnrepairable; });
}

void Scrubber::report_metrics(MetricSink& sink) const {
  sink.add_counter({"scrub_verified_bytes_total", "Checkpoint bytes that the scrubber verified."},
                   verified_bytes_);
  sink.add_counter({"scrub_repaired_files_total", "Checkpoint files replaced by a peer's copy."},
                   repaired_count_);
  sink.add_gauge({"scrub_damaged_files", "Checkpoint files that await a repair."},
                 static_cast<double>(list_damaged_names().size()));
}

}  // namespace cidrel
