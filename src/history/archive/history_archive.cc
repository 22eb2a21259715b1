#include "history/archive/history_archive.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <sstream>

#include "clock/software_clock.h"
#include "disk/memory_file.h"

namespace cidrel {
namespace {

constexpr uint64_t kPositionsPerDirectory = 1'000'000'000;
constexpr uint64_t kMaxPageBytes = 2560 << 10;  // One read of the log still covers it.
constexpr size_t kHashedTrailerBytes = 128;
constexpr size_t kListCount = 100;
constexpr size_t kMaxForkCount = 100'000;
// One day, less an hour for the errors of the proxies' and this host's clocks.
constexpr Duration kMinExpiryAge = 23h;
// A store deletes a day's objects in any order, and may take another day for that.
constexpr Duration kMaxExpiryReordering = 48h;
constexpr Duration kTimeMarkInterval = 1h;

std::string format_key(std::string_view directory, PositionRange range) {
  return fmt::format("{}/{:011}/{}", directory, range.last.value / kPositionsPerDirectory,
                     format_segment_name(range));
}

// Each read of referenced commands also reads some 500 KiB around them. So pages are as large as
// the size of an object, which follows the memory limit, allows.
uint32_t choose_page_bytes(uint64_t object_bytes) {
  return std::clamp<uint64_t>(object_bytes / 2, HistoryReadRequest().max_bytes, kMaxPageBytes);
}

Hash128 compute_trailer_hash(ByteView content, uint64_t object_bytes) {
  return compute_hash128(
      content.substr(content.size() - std::min(content.size(), kHashedTrailerBytes)), object_bytes);
}

// Computes ObjectComparison::request_hash from consecutive pages.
void add_page_hashes(const HistoryPage& page, bool is_first, std::optional<Hash128>& hash) {
  const std::vector<Hash128>& hashes = page.request_hashes;
  if (hashes.empty()) return hash.reset();
  if (is_first) hash = hashes.front();
  if (hash) hash = *hash + hashes.back() - hashes.front();
}

// Returns the age of an entry below which the store's lifecycle rule has not deleted its object.
Result<Duration> find_min_expiry_age(const HistoryArchive& archive, const ArchiveForks& forks,
                                     TaskRunner* runner) {
  CIDREL_ASSIGN_OR_RETURN(const auto objects, archive.list_objects(forks, Position{1}, runner));
  if (objects.empty()) return kMinExpiryAge;
  const Result<ObjectPart> part =
      archive.get_store().get_object(objects.back().key, {.size = 1}, runner);
  if (!part && !indicates_unreadable_entry(part.get_error())) return part.get_error();
  if (!part || !part->lifetime) return kMinExpiryAge;
  // The store rounds the rule's days up to the next midnight.
  const auto rule_age = std::chrono::floor<std::chrono::days>(*part->lifetime - 1s);
  return kMinExpiryAge + std::max<Duration>(rule_age - 24h, {});
}

// Compresses entries from the start of `range` into `content`, and returns what its download must
// show.
Result<ObjectComparison> encode_segment(const HistorySource& source, PositionRange range,
                                        uint64_t block_bytes, uint64_t max_raw_bytes,
                                        const std::string& directory, Bytes& content) {
  std::optional<Hash128> request_hash;
  content.reserve(max_raw_bytes * 9 / 8);
  SegmentWriter writer = SegmentWriter::create_in_memory(content, range.first, directory);
  while (range.get_count() > 0 && writer.get_raw_bytes() < max_raw_bytes) {
    const auto page = read_next_entries(source, range, choose_page_bytes(max_raw_bytes));
    // The entries before a damaged block are archived nevertheless.
    if (!page && writer.get_raw_bytes() > 0) break;
    CIDREL_RETURN_IF_ERROR(page);
    add_page_hashes(*page, /*is_first=*/writer.get_raw_bytes() == 0, request_hash);
    for (const CopiedBlock& block : split_into_blocks(*page, block_bytes)) {
      CIDREL_RETURN_IF_ERROR(writer.append_copied_block(block));
    }
    range.first = range.first + page->entry_count;
  }
  CIDREL_RETURN_IF_ERROR(writer.finish());
  return ObjectComparison{range.first - 1, compute_trailer_hash(content, content.size()),
                          request_hash};
}

// Returns the number of entries at the start of two pages that are equal.
uint32_t count_equal_entries(const HistoryPage& first, const HistoryPage& second,
                             bool ignores_times) {
  if (first.entries == second.entries) return first.entry_count;
  ByteReader first_reader(first.entries);
  ByteReader second_reader(second.entries);
  uint32_t count = 0;
  for (HistoryEntry left, right; first_reader.read(left) && second_reader.read(right); ++count) {
    if (left.command != right.command || left.reply != right.reply ||
        (!ignores_times && left.wall_time_us != right.wall_time_us)) {
      break;
    }
  }
  return count;
}

}  // namespace

std::optional<Position> get_first_position(const std::vector<ArchiveObject>& objects) {
  std::optional<Position> first;
  for (const ArchiveObject& object : objects)
    first = std::min(first.value_or(kMaxPosition), object.range.first);
  return first;
}

std::vector<ArchiveObject> select_consecutive_objects(const std::vector<ArchiveObject>& objects,
                                                      PositionRange range) {
  std::vector<ArchiveObject> selected;
  for (const ArchiveObject& object : objects) {
    if (range.get_count() == 0) break;
    if (!object.range.contains(range.first)) continue;
    selected.emplace_back(object).range = {range.first, std::min(object.range.last, range.last)};
    range.first = object.range.last + 1;
  }
  return selected;
}

std::string format_declaration_command(const ArchiveFork& declaration) {
  const auto [first, last] = declaration.get_inherited_range();
  return fmt::format("`cidrel declare-archive --config FILE --log-id {:016x} --{} {}-{}`",
                     declaration.log_id, declaration.kind == ForkKind::kOwnRange ? "own" : "absent",
                     first, last);
}

bool may_have_expired(const HistoryPage& page) {
  HistoryEntry entry;
  return !ByteReader(page.entries).read(entry) ||
         entry.wall_time_us <= (read_wall_time() - kMinExpiryAge) / 1us;
}

bool expires_before(const HistoryPage& earlier, const HistoryPage& later) {
  HistoryEntry earlier_entry;
  HistoryEntry later_entry;
  if (!ByteReader(earlier.entries).read(earlier_entry) ||
      !ByteReader(later.entries).read(later_entry)) {
    return false;
  }
  // A proxy's clock may have given any time.
  return later_entry.wall_time_us > 0 &&
         earlier_entry.wall_time_us < later_entry.wall_time_us - kMaxExpiryReordering / 1us;
}

std::string HistoryArchive::get_log_directory(uint64_t log_id) const {
  return log_id == 0 ? cluster_id_ : fmt::format("{}/log-{:016x}", cluster_id_, log_id);
}

Result<ArchiveForks> HistoryArchive::list_forks(TaskRunner* runner) const {
  const std::string directory = join_path(cluster_id_, "forks");
  CIDREL_ASSIGN_OR_RETURN(const auto keys,
                          store_->list_keys(directory, directory + "/0", kMaxForkCount, runner));
  ArchiveForks forks;
  for (const std::string& key : keys) {
    const std::string name = key.substr(key.rfind('/') + 1);
    const std::optional<ArchiveFork> fork = ArchiveFork::parse_name(name);
    if (fork && key == join_path(directory, name)) forks.push_back(*fork);
  }
  return forks;
}

Result<ArchiveForks> HistoryArchive::find_forks(uint64_t log_id, TaskRunner* runner,
                                                std::optional<ArchiveFork> unwritten_fork) const {
  CIDREL_ASSIGN_OR_RETURN(ArchiveForks stored_forks, list_forks(runner));
  if (unwritten_fork) stored_forks.push_back(*unwritten_fork);
  ArchiveForks forks;
  std::vector<uint64_t> ids{log_id};
  for (size_t index = 0; index < ids.size(); ++index) {
    for (const ArchiveFork& fork : stored_forks | std::views::reverse) {
      if (fork.log_id != ids[index]) continue;
      forks.push_back(fork);
      if (std::ranges::count(ids, fork.parent_id) == 0) ids.push_back(fork.parent_id);
    }
  }
  std::ranges::reverse(forks);
  if (std::ranges::all_of(forks, &ArchiveFork::is_declaration) && log_id != 0)
    forks.push_back({.log_id = log_id, .first_position = {1}, .kind = ForkKind::kPlaceholder});
  return forks;
}

Result<std::vector<uint64_t>> HistoryArchive::list_log_ids(TaskRunner* runner) const {
  const std::string prefix = cluster_id_ + "/log-";
  std::set<uint64_t> ids;
  for (uint64_t id = 0; ids.insert(id).second;) {
    // A directory's subdirectories have decimal names.
    CIDREL_ASSIGN_OR_RETURN(
        const auto keys,
        store_->list_keys(cluster_id_, fmt::format("{}{:016x}/z", prefix, id), 1, runner));
    if (!keys.empty() && keys.front().starts_with(prefix)) {
      std::istringstream(keys.front().substr(prefix.size())) >> std::hex >> id;
    }
  }
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, list_forks(runner));
  for (const ArchiveFork& fork : forks) ids.insert(fork.log_id);
  return std::vector(ids.begin(), ids.end());
}

Result<std::map<uint64_t, Position>> HistoryArchive::find_last_positions() const {
  CIDREL_ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, list_log_ids());
  std::map<uint64_t, Position> last_positions;
  for (const uint64_t id : ids) {
    CIDREL_ASSIGN_OR_RETURN(const Position position, find_last_position({.id = id}));
    if (position != Position()) last_positions[id] = position;
  }
  return last_positions;
}

Result<LogIdentity> HistoryArchive::choose_log(std::optional<uint64_t> log_id) const {
  if (log_id) {
    CIDREL_ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, list_log_ids());
    if (std::ranges::count(ids, *log_id) > 0) return LogIdentity{.id = *log_id};
  }
  CIDREL_ASSIGN_OR_RETURN(auto last_positions, find_last_positions());
  // A log whose entries are all part of a later one is no alternative to that.
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, list_forks(nullptr));
  for (const ArchiveFork& fork : forks) {
    if (fork.parent_id == fork.log_id) continue;
    const auto parent = last_positions.find(fork.parent_id);
    if (parent != last_positions.end() && fork.get_inherited_range().contains(parent->second))
      last_positions.erase(parent);
  }
  if (!log_id && last_positions.size() <= 1)
    return LogIdentity{.id = last_positions.empty() ? 0 : last_positions.begin()->first};
  std::string choices;
  for (const auto& [id, position] : last_positions) {
    choices +=
        fmt::format("{}{:016x} through position {}", choices.empty() ? "" : ", ", id, position);
  }
  return make_error("the archive {} {}; choose one with --log-id: {}", get_location(),
                    log_id ? "lacks that log" : "holds several logs", choices);
}

Status HistoryArchive::add_fork(const ArchiveFork& fork, TaskRunner* runner) {
  return store_->put_object(fmt::format("{}/forks/{}", cluster_id_, fork.format_name()), "\n",
                            runner);
}

Result<std::vector<ArchiveObject>> HistoryArchive::list_objects(const ArchiveForks& forks,
                                                                Position position,
                                                                TaskRunner* runner) const {
  std::vector<ArchiveObject> earliest_objects;
  Position end = kMaxPosition + 1;  // The first position of `earliest_objects`.
  for (const DirectoryRange& branch : list_directory_ranges(forks)) {
    const PositionRange range{std::max(position, branch.range.first),
                              std::min(branch.range.last, end - 1)};
    if (range.get_count() == 0) continue;
    const std::string directory = get_log_directory(branch.log_id);
    CIDREL_ASSIGN_OR_RETURN(const auto keys,
                            store_->list_keys(directory, format_key(directory, {{0}, range.first}),
                                              kListCount, runner));
    std::vector<ArchiveObject> objects;
    for (const std::string& key : keys) {
      const auto stored = parse_segment_name(key.substr(key.rfind('/') + 1));
      if (!stored || format_key(directory, *stored) != key || stored->last < range.first ||
          stored->first > range.last) {
        continue;
      }
      const Position first = std::max(stored->first, branch.range.first);
      objects.push_back({key,
                         *stored,
                         {first, std::min(stored->last, range.last)},
                         branch.log_id,
                         branch.is_unproven});
      end = std::min(end, first);
    }
    if (!objects.empty()) earliest_objects = std::move(objects);
  }
  return earliest_objects;
}

Result<std::optional<Position>> HistoryArchive::find_missing_position(const ArchiveForks& forks,
                                                                      PositionRange range,
                                                                      TaskRunner* runner) const {
  while (range.get_count() > 0) {
    const Position first = range.first;
    CIDREL_ASSIGN_OR_RETURN(const auto objects, list_objects(forks, first, runner));
    for (const ArchiveObject& object : objects) {
      if (object.range.contains(range.first)) range.first = object.range.last + 1;
    }
    if (range.first == first) return std::optional(first);
  }
  return std::optional<Position>();
}

Result<std::optional<PositionRange>> HistoryArchive::find_undeclared_gap(const ArchiveForks& forks,
                                                                         PositionRange range,
                                                                         TaskRunner* runner) const {
  for (const PositionRange& part : subtract_absent_ranges(forks, range)) {
    CIDREL_ASSIGN_OR_RETURN(const auto missing, find_missing_position(forks, part, runner));
    if (!missing) continue;
    CIDREL_ASSIGN_OR_RETURN(const auto objects, list_objects(forks, *missing + 1, runner));
    const Position end = get_first_position(objects).value_or(kMaxPosition);
    return std::optional(PositionRange{*missing, std::clamp(end - 1, *missing, part.last)});
  }
  return std::optional<PositionRange>();
}

Status HistoryArchive::check_gap(const ArchiveForks& forks, PositionRange gap,
                                 Position dropped_position) const {
  const std::vector<PositionRange> parts =
      subtract_absent_ranges(forks, {std::max(gap.first, dropped_position + 1), gap.last});
  return parts.empty() ? Status() : make_gap_error(get_log_id(forks), parts.front());
}

Error HistoryArchive::make_gap_error(uint64_t log_id, PositionRange gap) const {
  return {fmt::format("position {} is missing from the archive {}; mount or restore its objects, "
                      "or if the positions {} to {} are absent intentionally, run {}",
                      gap.first, get_location(), gap.first, gap.last,
                      format_declaration_command(
                          ArchiveFork::create_declaration(ForkKind::kAbsentRange, log_id, gap))),
          kUnavailableObjectError};
}

Error HistoryArchive::make_unproven_error(const ArchiveForks& forks) {
  const PositionRange range = find_unaudited_range(forks);
  return {fmt::format("the archived positions through {} may be another log's, since a fork of "
                      "release 0.2.0 leads to them and no replica has proved them; if they are "
                      "this log's, run {}, and otherwise the same with --absent",
                      range.last,
                      format_declaration_command(ArchiveFork::create_declaration(
                          ForkKind::kOwnRange, get_log_id(forks), range))),
          EBADMSG};
}

Error HistoryArchive::make_loss_error(Position position) const {
  return {fmt::format("position {} was archived, but is missing from the archive {}; mount or "
                      "restore its objects, or see log.archive_expires and log.abandoned_archive",
                      position, get_location()),
          kUnavailableObjectError};
}

Result<std::optional<Position>> HistoryArchive::find_first_position(const ArchiveForks& forks,
                                                                    TaskRunner* runner) const {
  CIDREL_ASSIGN_OR_RETURN(const auto objects, list_objects(forks, Position{1}, runner));
  return get_first_position(objects);
}

std::string HistoryArchive::format_time_mark_key(const TimeMark& mark) const {
  return fmt::format("{}/times/{:012}-{:016x}-{:020}.time", cluster_id_, mark.time_s, mark.log_id,
                     mark.position.value);
}

Status HistoryArchive::add_time_mark(uint64_t log_id, Position position, const HistoryPage& page,
                                     TaskRunner* runner) {
  HistoryEntry entry;
  if (may_have_expired(page) || !ByteReader(page.entries).read(entry)) return {};
  // A proxy's clock that is far ahead must not exclude the expiry of all later entries.
  const TimeMark mark{std::min<int64_t>(entry.wall_time_us / 1'000'000, read_wall_time() / 1s),
                      log_id, position};
  std::unique_lock lock(time_mark_mutex_);
  if (last_time_mark_.log_id == log_id && last_time_mark_.position <= position &&
      mark.time_s < last_time_mark_.time_s + kTimeMarkInterval / 1s) {
    return {};
  }
  lock.unlock();
  CIDREL_RETURN_IF_ERROR(store_->put_object(format_time_mark_key(mark), "\n", runner));
  lock.lock();
  last_time_mark_ = mark;
  return {};
}

Result<Position> HistoryArchive::find_first_recent_position(const ArchiveForks& forks,
                                                            TaskRunner* runner) const {
  CIDREL_ASSIGN_OR_RETURN(const Duration min_age, find_min_expiry_age(*this, forks, runner));
  const std::string start_key =
      format_time_mark_key({.time_s = std::max<int64_t>((read_wall_time() - min_age) / 1s + 1, 0)});
  CIDREL_ASSIGN_OR_RETURN(const auto keys, store_->list_keys(join_path(cluster_id_, "times"),
                                                             start_key, kListCount, runner));
  const std::vector<DirectoryRange> branches = list_directory_ranges(forks);
  Position first = kMaxPosition;
  for (const std::string& key : keys) {
    TimeMark mark;
    char separator = 0;
    std::istringstream(key.substr(key.rfind('/') + 1)) >> mark.time_s >> separator >> std::hex >>
        mark.log_id >> separator >> std::dec >> mark.position.value;
    const auto contains_mark = [&](const DirectoryRange& branch) {
      return branch.log_id == mark.log_id && branch.range.contains(mark.position);
    };
    if (format_time_mark_key(mark) == key && std::ranges::any_of(branches, contains_mark))
      first = std::min(first, mark.position);
  }
  return first;
}

Result<Position> HistoryArchive::find_expiry_end(const ArchiveForks& forks,
                                                 TaskRunner* runner) const {
  CIDREL_ASSIGN_OR_RETURN(const auto oldest, find_first_position(forks, runner));
  CIDREL_ASSIGN_OR_RETURN(const Position recent, find_first_recent_position(forks, runner));
  return std::min(oldest.value_or(kMaxPosition), recent);
}

Result<Position> HistoryArchive::find_last_position(const LogIdentity& log) const {
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, find_forks(log.id, nullptr));
  return find_last_position_before(forks, kMaxPosition + 1, nullptr);
}

// An exponential search, since a day at peak adds more than half a million objects.
Result<Position> HistoryArchive::find_last_position_before(const ArchiveForks& forks, Position end,
                                                           TaskRunner* runner) const {
  const auto list_from = [&](Position position) {
    auto objects = list_objects(forks, position, runner);
    if (objects) std::erase_if(*objects, [&](const auto& one) { return one.range.first >= end; });
    return objects;
  };
  Position last_position;
  for (Position absent_position = end; last_position + 1 < absent_position;) {
    const Position probe =
        last_position + std::min(last_position.value + 1, (absent_position - last_position) / 2);
    CIDREL_ASSIGN_OR_RETURN(auto objects, list_from(probe));
    if (objects.empty()) {
      absent_position = probe;
      CIDREL_ASSIGN_OR_RETURN(objects, list_from(last_position + 1));
    }
    if (objects.empty()) break;
    last_position = objects.back().range.last;
  }
  return std::min(last_position, end - 1);
}

Result<ObjectComparison> HistoryArchive::upload_object(const ArchiveForks& forks,
                                                       const HistorySource& source,
                                                       PositionRange range, uint64_t block_bytes,
                                                       uint64_t max_raw_bytes, TaskRunner* runner) {
  const std::string directory = get_log_directory(get_log_id(forks));
  Bytes content;
  CIDREL_ASSIGN_OR_RETURN(
      const ObjectComparison expected,
      encode_segment(source, range, block_bytes, max_raw_bytes, directory, content));
  range.last = expected.last_position;
  const std::string key = format_key(directory, range);
  CIDREL_RETURN_IF_ERROR(store_->put_object(key, content, runner));
  uploaded_bytes_ += content.size();
  const Hash128 hash = compute_hash128(content);
  Bytes().swap(content);
  CIDREL_ASSIGN_OR_RETURN(content, download_object(key, runner));
  if (compute_hash128(content) == hash) return expected;
  // Another replica may have replaced the object, with the same entries in other blocks.
  Result<ObjectComparison> actual =
      compare_content({key, range, range}, std::move(content), source, /*ignores_times=*/false);
  if (!actual || actual->last_position == range.last) return actual;
  return make_error("the upload of position {} to {} cannot be read back intact",
                    actual->last_position + 1, get_location());
}

Status HistoryArchive::upload_range(
    const ArchiveForks& forks, const HistorySource& source, PositionRange range,
    uint64_t block_bytes, uint64_t max_raw_bytes, TaskRunner* runner,
    const std::function<void(PositionRange, const ObjectComparison&)>& handle_object) {
  while (range.get_count() > 0) {
    CIDREL_ASSIGN_OR_RETURN(
        const ObjectComparison comparison,
        upload_object(forks, source, range, block_bytes, max_raw_bytes, runner));
    if (handle_object) handle_object({range.first, comparison.last_position}, comparison);
    range.first = comparison.last_position + 1;
  }
  return {};
}

Result<Bytes> HistoryArchive::download_object(const std::string& key, TaskRunner* runner) const {
  CIDREL_ASSIGN_OR_RETURN(ObjectPart part, store_->get_object(key, {}, runner));
  compared_bytes_ += part.content.size();
  return std::move(part.content);
}

Result<Hash128> HistoryArchive::read_trailer_hash(const std::string& key,
                                                  TaskRunner* runner) const {
  CIDREL_ASSIGN_OR_RETURN(const ObjectPart part,
                          store_->get_object(key, {std::nullopt, kHashedTrailerBytes}, runner));
  return compute_trailer_hash(part.content, part.object_bytes);
}

Result<SegmentReader> HistoryArchive::open_object(std::shared_ptr<const File> file,
                                                  const ArchiveObject& object) const {
  const std::string name = join_path(store_->get_location(), object.key);
  CIDREL_ASSIGN_OR_RETURN(SegmentReader reader,
                          SegmentReader::open(std::move(file), name, object.stored_range));
  const std::string& directory = reader.get_owner();
  // Releases 0.1.0 and 0.2.0 named no directory.
  if (directory.empty() || format_key(directory, object.stored_range) == object.key) return reader;
  return Error{fmt::format("{} belongs to another log: it was written for {:?}", name, directory),
               EBADMSG};
}

Result<ObjectComparison> HistoryArchive::compare_object(const ArchiveObject& object,
                                                        const HistorySource& source,
                                                        TaskRunner* runner,
                                                        bool ignores_times) const {
  CIDREL_ASSIGN_OR_RETURN(Bytes content, download_object(object.key, runner));
  return compare_content(object, std::move(content), source, ignores_times);
}

Status HistoryArchive::verify_object(const ArchiveObject& object, TaskRunner* runner) const {
  CIDREL_ASSIGN_OR_RETURN(Bytes content, download_object(object.key, runner));
  CIDREL_ASSIGN_OR_RETURN(const SegmentReader reader,
                          open_object(std::make_shared<MemoryFile>(std::move(content)), object));
  return reader.verify();
}

Result<ObjectComparison> HistoryArchive::compare_content(const ArchiveObject& object, Bytes content,
                                                         const HistorySource& source,
                                                         bool ignores_times) const {
  ObjectComparison comparison{.trailer_hash = compute_trailer_hash(content, content.size())};
  std::optional<Hash128> request_hash;
  const uint32_t page_bytes = choose_page_bytes(content.size());
  const auto reader = open_object(std::make_shared<MemoryFile>(std::move(content)), object);
  if (const Status status = reader ? reader->verify() : reader.get_error(); !status) {
    const Error& error = status.get_error();
    return Error{error.message, error.error_number == EBADMSG ? kUnavailableObjectError : 0};
  }
  PositionRange range = object.range;
  while (range.get_count() > 0) {
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage local, read_next_entries(source, range, page_bytes));
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage remote,
                            reader->read({range.first, local.entry_count, kMaxHistoryPageBytes}));
    if (range.first == object.range.first && !local.request_hashes.empty()) {
      CIDREL_ASSIGN_OR_RETURN(
          const HistoryPage hashed,
          read_with_hashes(std::bind_front(&SegmentReader::read, &*reader),
                           {.from = range.first, .max_count = 1, .needs_hashes = true}, hasher_));
      if (!hashed.request_hashes.empty() && hashed.request_hashes[0] != local.request_hashes[0])
        break;
    }
    const uint32_t equal_count =
        count_equal_entries(local, remote, ignores_times && !local.request_hashes.empty());
    const PositionRange equal_range{range.first, range.first + equal_count - 1};
    // A batch that a proxy resends to the next log yields the same entries.
    if (const auto conflict = local.branches.find_conflict(remote.branches, equal_range)) {
      range.first = *conflict;
      break;
    }
    add_page_hashes(local, /*is_first=*/range.first == object.range.first, request_hash);
    range.first = range.first + equal_count;
    if (equal_count < local.entry_count) break;
  }
  comparison.last_position = range.first - 1;
  if (range.get_count() == 0) comparison.request_hash = request_hash;
  return comparison;
}

}  // namespace cidrel
