#include "wal/sealed_segments.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "disk/file_util.h"

namespace cidrel {
namespace {

constexpr std::string_view kDamagedSuffix = ".damaged";

std::string format_sealed_path(const std::string& directory, const SealedSegment& segment) {
  return fmt::format("{}.through-{}{}", get_segment_path(directory, segment.number),
                     segment.last_index, segment.is_damaged ? kDamagedSuffix : "");
}

uint64_t parse_number_after(std::string_view name, size_t separator_offset) {
  uint64_t number = 0;
  name.remove_prefix(separator_offset + 1);
  std::from_chars(name.data(), name.data() + name.size(), number);
  return number;
}

}  // namespace

std::string get_segment_path(const std::string& directory, uint64_t segment) {
  return join_path(directory, fmt::format("segment-{:016}", segment));
}

Status SealedSegments::load(uint64_t end_segment) {
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  for (const std::string& name : names) {
    SealedSegment segment{parse_number_after(name, name.find('-')),
                          {parse_number_after(name, name.rfind('-'))},
                          name.ends_with(kDamagedSuffix),
                          join_path(directory_, name)};
    if (segment.path == get_segment_path(directory_, segment.number)) {
      // The renaming was interrupted, so assume the worst.
      segment.last_index = {UINT64_MAX - 1};
      segment.is_damaged = true;
    } else if (segment.path != format_sealed_path(directory_, segment)) {
      continue;
    }
    if (segment.number > 0 && segment.number < end_segment) add_segment(std::move(segment));
  }
  return {};
}

void SealedSegments::add_segment(SealedSegment segment) {
  const std::lock_guard lock(mutex_);
  // The bound of a later segment holds for the earlier ones. It is lower after a discarded log.
  for (SealedSegment& earlier : segments_ | std::views::reverse) {
    if (earlier.last_index <= segment.last_index) break;
    earlier.last_index = segment.last_index;
  }
  segments_.push_back(std::move(segment));
}

void SealedSegments::seal_segments(uint64_t first_segment, uint64_t end_segment,
                                   LogIndex last_index, uint64_t first_intact_segment) {
  for (uint64_t number = first_segment; number < end_segment; ++number) {
    SealedSegment segment{number, last_index, number < first_intact_segment, {}};
    segment.path = format_sealed_path(directory_, segment);
    // A reader that misses the old name must find the new one.
    add_segment(segment);
    const std::string old_path = get_segment_path(directory_, number);
    if (file_system_.rename_file(old_path, segment.path)) continue;
    // The file has vanished, or the directory cannot grow.
    const std::lock_guard lock(mutex_);
    segments_.back().path = old_path;
  }
}

SealedSegment SealedSegments::take_oldest() {
  const std::lock_guard lock(mutex_);
  SealedSegment segment = std::move(segments_.front());
  segments_.pop_front();
  return segment;
}

std::vector<SealedSegment> SealedSegments::take_segments_after(uint64_t segment,
                                                               uint64_t kept_count) {
  const std::lock_guard lock(mutex_);
  const auto begin = std::ranges::upper_bound(segments_, segment, {}, &SealedSegment::number);
  const auto end =
      segments_.end() - std::min(static_cast<ptrdiff_t>(kept_count), segments_.end() - begin);
  std::vector<SealedSegment> taken(begin, end);
  segments_.erase(begin, end);
  return taken;
}

std::optional<uint64_t> SealedSegments::find_number_from(uint64_t segment) const {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::lower_bound(segments_, segment, {}, &SealedSegment::number);
  return found == segments_.end() ? std::nullopt : std::optional(found->number);
}

std::optional<SealedSegment> SealedSegments::get_oldest() const {
  const std::lock_guard lock(mutex_);
  return segments_.empty() ? std::nullopt : std::optional(segments_.front());
}

std::vector<uint64_t> SealedSegments::list_numbers() const {
  const std::lock_guard lock(mutex_);
  std::vector<uint64_t> numbers(segments_.size());
  std::ranges::transform(segments_, numbers.begin(), &SealedSegment::number);
  return numbers;
}

uint64_t SealedSegments::count_needed_from(LogIndex index) const {
  const std::lock_guard lock(mutex_);
  return segments_.end() -
         std::ranges::lower_bound(segments_, index, {}, &SealedSegment::last_index);
}

bool SealedSegments::is_intact(uint64_t segment, uint64_t expected_bytes) const {
  {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::lower_bound(segments_, segment, {}, &SealedSegment::number);
    if (found == segments_.end() || found->number != segment || found->is_damaged) return false;
  }
  const auto file = open_segment(segment);
  const Result<uint64_t> size = file ? (*file)->get_size() : file.get_error();
  return size && *size == expected_bytes;
}

Result<std::unique_ptr<File>> SealedSegments::open_segment(uint64_t segment) const {
  auto file = file_system_.open_file(get_segment_path(directory_, segment), OpenMode::kRead,
                                     Caching::kDirect);
  if (file || file.get_error().error_number != ENOENT) return file;
  std::unique_lock lock(mutex_);
  const auto found = std::ranges::lower_bound(segments_, segment, {}, &SealedSegment::number);
  if (found == segments_.end() || found->number != segment) return file;
  const std::string path = found->path;
  lock.unlock();
  return file_system_.open_file(path, OpenMode::kRead, Caching::kDirect);
}

}  // namespace cidrel
