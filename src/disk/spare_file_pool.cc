#include "disk/spare_file_pool.h"

#include <charconv>

#include "base/coverage.h"

namespace cidrel {
namespace {

std::string format_spare_name(uint64_t number) {
  return fmt::format("spare-{}{}", number, kTemporarySuffix);
}

// Returns nothing if `path` cannot or must not be overwritten.
std::optional<uint64_t> get_reusable_size(FileSystem& file_system, const std::string& path) {
  const auto file = file_system.open_file(path, OpenMode::kUpdate, Caching::kBuffered);
  if (!file || (*file)->has_more_links_than(1)) return std::nullopt;
  const Result<uint64_t> size = (*file)->get_size();
  return size ? std::optional(*size) : std::nullopt;
}

}  // namespace

void SpareFilePool::set_capacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }

uint64_t SpareFilePool::get_byte_count() const {
  const std::lock_guard lock(mutex_);
  return byte_count_;
}

bool SpareFilePool::has_surplus() const {
  const std::lock_guard lock(mutex_);
  return exceeds_limits();
}

bool SpareFilePool::exceeds_limits() const {
  return byte_count_ > capacity_bytes_ || files_.size() > kMaxFileCount;
}

Status SpareFilePool::recycle_file(const std::string& path) {
  std::string spare_path = join_path(directory_, format_spare_name(++name_count_));
  if (!file_system_.rename_file(path, spare_path)) {
    return remove_file_gradually(file_system_, path);
  }
  // After the rename, no further link to `path` can appear.
  const std::optional<uint64_t> size = get_reusable_size(file_system_, spare_path);
  if (!size || *size > capacity_bytes_) return remove_file_gradually(file_system_, spare_path);
  // Otherwise a power loss could bring back the name with other content.
  CIDREL_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  const std::lock_guard lock(mutex_);
  files_.push_back({std::move(spare_path), *size});
  byte_count_ += *size;
  return {};
}

bool SpareFilePool::adopt_file(const std::string& name) {
  uint64_t number = 0;
  const std::string_view digits = std::string_view(name).substr(name.find('-') + 1);
  std::from_chars(digits.begin(), digits.end(), number);
  if (name != format_spare_name(number)) return false;
  std::string path = join_path(directory_, name);
  const std::optional<uint64_t> size = get_reusable_size(file_system_, path);
  if (!size) return false;
  const std::lock_guard lock(mutex_);
  name_count_ = std::max(name_count_.load(), number);
  files_.push_back({std::move(path), *size});
  byte_count_ += *size;
  return true;
}

Status SpareFilePool::remove_surplus() {
  for (std::string path; !(path = take_surplus_path()).empty();) {
    CIDREL_RETURN_IF_ERROR(remove_file_gradually(file_system_, path));
  }
  return {};
}

std::string SpareFilePool::take_surplus_path() {
  const std::lock_guard lock(mutex_);
  return exceeds_limits() ? extract_path(files_.begin()) : std::string();
}

std::string SpareFilePool::take_path(uint64_t expected_bytes) {
  const std::lock_guard lock(mutex_);
  auto largest = files_.end();
  for (auto file = files_.begin(); file != files_.end(); ++file) {
    if (file->size > expected_bytes + expected_bytes / 8) continue;
    if (largest == files_.end() || file->size > largest->size) largest = file;
  }
  if (largest == files_.end()) return {};
  CIDREL_PROBE("disk.spare_file_reused");
  return extract_path(largest);
}

std::string SpareFilePool::extract_path(const std::deque<SpareFile>::iterator& file) {
  std::string path = std::move(file->path);
  byte_count_ -= file->size;
  files_.erase(file);
  return path;
}

}  // namespace cidrel
