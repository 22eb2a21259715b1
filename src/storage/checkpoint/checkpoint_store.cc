#include "storage/checkpoint/checkpoint_store.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/coverage.h"
#include "base/logging.h"
#include "storage/checkpoint/history_origin.h"
#include "storage/checkpoint/state_file.h"

namespace cidrel {
namespace {

// With this many bytes to remove, removals no longer pause.
constexpr uint64_t kMaxRemovalBacklogBytes = uint64_t{64} << 30;
constexpr std::string_view kReplacedManifestName = "manifest-replaced";

}  // namespace

CheckpointStore::CheckpointStore(FileSystem& file_system, std::string directory,
                                 uint64_t unique_seed, std::string copy_directory)
    : file_system_(file_system),
      directory_(std::move(directory)),
      copy_directory_(std::move(copy_directory)),
      unique_seed_(unique_seed),
      spare_files_(file_system, directory_) {}

std::string CheckpointStore::generate_file_name(std::string_view prefix) {
  const std::lock_guard lock(mutex_);
  return fmt::format("{}-{:016x}-{}", prefix, unique_seed_, ++name_count_);
}

CheckpointPin CheckpointStore::pin_published() const {
  const std::lock_guard lock(mutex_);
  return published_;
}

CheckpointPin CheckpointStore::pin_manifest(Manifest manifest) {
  auto pin = std::make_shared<const Manifest>(std::move(manifest));
  const std::lock_guard lock(mutex_);
  std::erase_if(pins_, [](const auto& weak_pin) { return weak_pin.expired(); });
  pins_.push_back(pin);
  return pin;
}

Status CheckpointStore::publish(const CheckpointPin& manifest, uint64_t generation) {
  const std::lock_guard publication_lock(publication_mutex_);
  if (const CheckpointPin current = pin_published();
      generation != generation_ || (current && current->get_index() > manifest->get_index())) {
    return {};
  }
  CIDREL_RETURN_IF_ERROR(write_manifests(*manifest));
  const std::lock_guard lock(mutex_);
  published_ = manifest;
  retire_unlisted_files();
  return {};
}

void CheckpointStore::retire_unlisted_files() {
  replaced_.reset();
  for (const std::string& name : std::exchange(unlisted_names_, {})) retired_sizes_[name] = 0;
}

CheckpointPin CheckpointStore::pin_replaced() const {
  const std::lock_guard lock(mutex_);
  return replaced_;
}

void CheckpointStore::release_replaced() {
  const std::lock_guard lock(mutex_);
  if (replaced_) retire_unlisted_files();
}

Status CheckpointStore::write_manifests(const Manifest& manifest) {
  if (copy_directory_.empty()) return write_manifest(file_system_, directory_, manifest);
  CIDREL_RETURN_IF_ERROR(remove_outdated_history_origin(file_system_, copy_directory_, manifest));
  // The copy goes first, so that a full disk leaves the published manifest unchanged.
  CIDREL_RETURN_IF_ERROR(
      write_manifest(file_system_, copy_directory_, manifest, kManifestCopyName));
  is_copy_ahead_ = true;
  CIDREL_RETURN_IF_ERROR(write_manifest(file_system_, directory_, manifest));
  is_copy_ahead_ = false;
  return record_history_origin(file_system_, copy_directory_, manifest);
}

void CheckpointStore::abandon_publication() {
  const std::lock_guard publication_lock(publication_mutex_);
  if (!std::exchange(is_copy_ahead_, false)) return;
  // The removal frees the space for a copy of the stored manifest.
  std::ignore = file_system_.remove_file(join_path(copy_directory_, kManifestCopyName));
  if (const Result<Manifest> stored = read_manifest(file_system_, directory_)) {
    std::ignore = write_manifest(file_system_, copy_directory_, *stored, kManifestCopyName);
  }
}

Result<Manifest> CheckpointStore::read_stored_manifest() const {
  Result<Manifest> manifest = read_manifest(file_system_, directory_);
  if (copy_directory_.empty() || (!manifest && !indicates_damage(manifest.get_error())))
    return manifest;
  Result<Manifest> copy = read_manifest(file_system_, copy_directory_, kManifestCopyName);
  // The copy is written first, so a manifest that is ahead of it was not written here.
  if (manifest && copy && manifest->get_index() >= copy->get_index() &&
      manifest->summary.point != copy->summary.point) {
    return make_error(
        "{} comes from another data directory or a backup; put the original back, or move the "
        "whole data directory away",
        directory_);
  }
  if (manifest) return manifest;
  if (!copy) return indicates_damage(copy.get_error()) ? manifest : copy;
  CIDREL_PROBE("storage.manifest_copy_used");
  log_event(LogLevel::kWarning, "manifest_damaged", "using its copy: {}",
            manifest.get_error().message);
  return copy;
}

Status CheckpointStore::unpublish() {
  const std::lock_guard publication_lock(publication_mutex_);
  ++generation_;
  if (!copy_directory_.empty()) {
    CIDREL_RETURN_IF_ERROR(file_system_.remove_file(join_path(copy_directory_, kManifestCopyName)));
    CIDREL_RETURN_IF_ERROR(file_system_.sync_directory(copy_directory_));
  }
  if (!pin_published() ||
      !file_system_.rename_file(get_path(kManifestFileName), get_path(kReplacedManifestName))) {
    CIDREL_RETURN_IF_ERROR(file_system_.remove_file(get_path(kManifestFileName)));
  }
  CIDREL_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  const std::lock_guard lock(mutex_);
  if (!published_) return {};
  replaced_ = std::exchange(published_, nullptr);
  retired_sizes_.erase(unlisted_names_.emplace_back(kReplacedManifestName));
  return {};
}

Status CheckpointStore::remove_all_except(const CheckpointPin& manifest) {
  std::set<std::string> kept_names;
  if (manifest) {
    // After a process crash, the manifest's rename may not be durable yet.
    CIDREL_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
    const auto is_stored = [&](const std::string& directory, std::string_view name) {
      const Result<Manifest> stored = read_manifest(file_system_, directory, name);
      return stored && encode_manifest(*stored) == encode_manifest(*manifest);
    };
    for (const auto& [directory, name] : {std::pair(directory_, kManifestFileName),
                                          std::pair(copy_directory_, kManifestCopyName)}) {
      if (directory.empty() || is_stored(directory, name)) continue;
      const Status status = write_manifest(file_system_, directory, *manifest, name);
      if (!status && status.get_error().error_number != ENOSPC) return status;
    }
    kept_names.emplace(kManifestFileName);
    for (const CheckpointFile& file : manifest->list_files()) kept_names.insert(file.name);
  }
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  for (const std::string& name : names) {
    if (!manifest && !name.ends_with(kTemporarySuffix)) {
      if (name != kManifestFileName) unlisted_names_.push_back(name);
    } else if (!kept_names.contains(name) && !(manifest && spare_files_.adopt_file(name))) {
      CIDREL_RETURN_IF_ERROR(file_system_.remove_file(get_path(name)));
    }
  }
  Result<Manifest> replaced = read_manifest(file_system_, directory_, kReplacedManifestName);
  const CheckpointPin replaced_pin = replaced ? pin_manifest(*std::move(replaced)) : nullptr;
  const std::lock_guard lock(mutex_);
  published_ = manifest;
  replaced_ = replaced_pin;
  return {};
}

void CheckpointStore::retire_files(const std::vector<CheckpointFile>& files) {
  const std::lock_guard lock(mutex_);
  for (const CheckpointFile& file : files) retired_sizes_[file.name] = file.digest.size;
}

void CheckpointStore::reinstate_files(const std::vector<CheckpointFile>& files) {
  const std::lock_guard lock(mutex_);
  for (const CheckpointFile& file : files) retired_sizes_.erase(file.name);
}

void CheckpointStore::limit_spare_files(uint64_t max_bytes) {
  const CheckpointPin published = pin_published();
  const uint64_t published_bytes =
      published ? sum_file_sizes(published->state_files) + sum_file_sizes(published->dedup_files)
                : 0;
  spare_files_.set_capacity(std::min(max_bytes, published_bytes));
}

uint64_t CheckpointStore::count_obsolete_published_bytes() const {
  const std::lock_guard lock(mutex_);
  if (!published_ || retired_sizes_.empty()) return 0;
  uint64_t byte_count = 0;
  for (const CheckpointFile& file : published_->list_files()) {
    if (const auto retired = retired_sizes_.find(file.name); retired != retired_sizes_.end())
      byte_count += retired->second;
  }
  return byte_count;
}

bool CheckpointStore::has_retired_files() const {
  const std::lock_guard lock(mutex_);
  return !retired_sizes_.empty() || spare_files_.has_surplus();
}

uint64_t CheckpointStore::count_retired_bytes() const {
  const std::lock_guard lock(mutex_);
  uint64_t byte_count = 0;
  for (const auto& [name, size] : retired_sizes_) byte_count += size;
  return byte_count;
}

std::string CheckpointStore::take_removable_name() {
  const std::lock_guard lock(mutex_);
  const auto is_protected = [this](const std::string& name) {
    return std::ranges::any_of(pins_, [&name](const auto& weak_pin) {
      const CheckpointPin pin = weak_pin.lock();
      return pin && (std::ranges::count(pin->state_files, name, &CheckpointFile::name) > 0 ||
                     std::ranges::count(pin->dedup_files, name, &CheckpointFile::name) > 0);
    });
  };
  const auto names = std::views::keys(retired_sizes_);
  const auto name = std::ranges::find_if_not(names, is_protected);
  return name == names.end() ? std::string() : retired_sizes_.extract(name.base()).key();
}

Status CheckpointStore::remove_retired_files() {
  IoBacklog backlog(file_system_.get_io_scheduler(), TaskPriority::kMerge);
  while (true) {
    backlog.set_amount(count_retired_bytes(), kMaxRemovalBacklogBytes);
    CIDREL_RETURN_IF_ERROR(spare_files_.remove_surplus());
    const std::string name = take_removable_name();
    if (name.empty()) return {};
    CIDREL_PROBE("storage.retired_file_removed");
    CIDREL_RETURN_IF_ERROR(spare_files_.recycle_file(get_path(name)));
  }
}

}  // namespace cidrel
