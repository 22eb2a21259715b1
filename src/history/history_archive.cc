#include "history/history_archive.h"

#include <algorithm>
#include <sstream>

#include "disk/memory_file.h"

namespace cidrel {
namespace {

constexpr uint64_t kPositionsPerDirectory = 1'000'000'000;
constexpr uint64_t kMaxPageBytes = 2560 << 10;  // One read of the log still covers it.
constexpr size_t kListCount = 100;
constexpr size_t kMaxForkCount = 100'000;

std::string format_key(std::string_view directory, PositionRange range) {
  return fmt::format("{}/{:011}/{}", directory, range.last.value / kPositionsPerDirectory,
                     format_segment_name(range));
}

// Each read of referenced commands also reads some 500 KiB around them. So pages are as large as
// the size of an object, which follows the memory limit, allows.
uint32_t choose_page_bytes(uint64_t object_bytes) {
  return std::clamp<uint64_t>(object_bytes / 2, HistoryReadRequest().max_bytes, kMaxPageBytes);
}

// Compresses entries from the start of `range` into `content`, and returns their range.
Result<PositionRange> encode_segment(const HistorySource& source, PositionRange range,
                                     uint64_t block_bytes, uint64_t max_raw_bytes,
                                     const std::string& directory, Bytes& content) {
  content.reserve(max_raw_bytes * 9 / 8);
  SegmentWriter writer = SegmentWriter::create_in_memory(content, range.first, directory);
  while (range.get_count() > 0 && writer.get_raw_bytes() < max_raw_bytes) {
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage page,
                            read_next_entries(source, range, choose_page_bytes(max_raw_bytes)));
    for (const CopiedBlock& block : split_into_blocks(page, block_bytes)) {
      CIDREL_RETURN_IF_ERROR(writer.append_copied_block(block));
    }
    range.first = range.first + page.entry_count;
  }
  CIDREL_RETURN_IF_ERROR(writer.finish());
  return writer.get_range();
}

// Returns the number of entries at the start of two pages that are equal.
uint32_t count_equal_entries(const HistoryPage& first, const HistoryPage& second) {
  if (first.entries == second.entries) return first.entry_count;
  const auto difference = std::ranges::mismatch(first.entries, second.entries).in1;
  ByteReader reader(ByteView(first.entries.begin(), difference));
  uint32_t count = 0;
  for (HistoryEntry entry; reader.read(entry);) ++count;
  return count;
}

}  // namespace

std::string HistoryArchive::get_log_directory(uint64_t log_id) const {
  return fmt::format("{}/log-{:016x}", cluster_id_, log_id);
}

std::string HistoryArchive::get_fork_key(const ArchiveFork& fork) const {
  return fmt::format("{}/forks/{:016x}-{:020}-{:016x}.fork", cluster_id_, fork.log_id,
                     fork.first_position.value, fork.parent_id);
}

Result<std::map<uint64_t, ArchiveFork>> HistoryArchive::list_forks(TaskRunner* runner) const {
  const std::string directory = join_path(cluster_id_, "forks");
  CIDREL_ASSIGN_OR_RETURN(const auto keys,
                          store_->list_keys(directory, directory + "/0", kMaxForkCount, runner));
  std::map<uint64_t, ArchiveFork> forks;
  for (const std::string& key : keys) {
    ArchiveFork fork;
    char separator = 0;
    std::istringstream(key.substr(key.rfind('/') + 1)) >> std::hex >> fork.log_id >> separator >>
        std::dec >> fork.first_position.value >> separator >> std::hex >> fork.parent_id;
    // Replicas may add a fork at once. Each has compared all before its position, so the last
    // holds.
    if (get_fork_key(fork) == key) forks[fork.log_id] = fork;
  }
  return forks;
}

Result<ArchiveForks> HistoryArchive::find_forks(const LogIdentity& log, TaskRunner* runner) const {
  CIDREL_ASSIGN_OR_RETURN(auto stored_forks, list_forks(runner));
  ArchiveForks forks;
  auto replaced_id = log.replaced_ids.begin();
  for (uint64_t id = log.id; id != 0;) {
    if (const auto stored = stored_forks.extract(id)) {
      id = forks.emplace_back(stored.mapped()).parent_id;
      continue;
    }
    // A lifecycle rule expires the fork's object before the log's segments.
    CIDREL_ASSIGN_OR_RETURN(const auto objects,
                            list_objects({{id, Position{1}}}, Position{1}, runner));
    if (!objects.empty())
      forks.push_back({id, objects.front().range.first, /*parent_id=*/0, /*is_inferred=*/true});
    id = forks.empty() && replaced_id != log.replaced_ids.end() ? *replaced_id++ : 0;
  }
  std::ranges::reverse(forks);
  return forks;
}

Result<std::vector<uint64_t>> HistoryArchive::list_log_ids() const {
  for (std::vector<uint64_t> ids{0};;) {
    // A directory's subdirectories have decimal names.
    CIDREL_ASSIGN_OR_RETURN(
        const auto keys,
        store_->list_keys(cluster_id_, get_log_directory(ids.back()) + "/z", 1, nullptr));
    const std::string prefix = cluster_id_ + "/log-";
    uint64_t id = 0;
    if (!keys.empty() && keys.front().starts_with(prefix)) {
      std::istringstream(keys.front().substr(prefix.size())) >> std::hex >> id;
    }
    if (id <= ids.back()) return ids;
    ids.push_back(id);
  }
}

Result<LogIdentity> HistoryArchive::choose_log(std::optional<uint64_t> log_id) const {
  CIDREL_ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, list_log_ids());
  if (log_id && std::ranges::count(ids, *log_id) > 0) return LogIdentity{.id = *log_id};
  std::map<uint64_t, Position> last_positions;
  for (const uint64_t id : ids) {
    CIDREL_ASSIGN_OR_RETURN(last_positions[id], find_last_position({.id = id}));
  }
  // A log whose entries are all part of a later one is no alternative to that.
  for (const uint64_t id : ids) {
    CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, find_forks({.id = id}, nullptr));
    for (const ArchiveFork& fork : forks) {
      const auto parent = last_positions.find(fork.parent_id);
      if (parent != last_positions.end() && parent->second < fork.first_position) {
        last_positions.erase(parent);
      }
    }
  }
  if (!log_id && last_positions.size() == 1)
    return LogIdentity{.id = last_positions.begin()->first};
  std::string choices;
  for (const auto& [id, position] : last_positions) {
    choices +=
        fmt::format("{}{:016x} through position {}", choices.empty() ? "" : ", ", id, position);
  }
  return make_error("the archive {} {}; choose one with --log-id: {}", get_location(),
                    log_id ? "lacks that log" : "holds several logs", choices);
}

Status HistoryArchive::add_fork(const ArchiveFork& fork, TaskRunner* runner) {
  return store_->put_object(get_fork_key(fork), "\n", runner);
}

HistoryArchive::Branch HistoryArchive::find_branch(const ArchiveForks& forks,
                                                   Position position) const {
  Branch branch{cluster_id_, {{1}, kMaxPosition}};
  for (const ArchiveFork& fork : forks) {
    if (fork.first_position <= position) {
      branch = {get_log_directory(fork.log_id), {fork.first_position, kMaxPosition}};
    } else {
      branch.range.last = std::min(branch.range.last, fork.first_position - 1);
    }
  }
  return branch;
}

Result<std::vector<ArchiveObject>> HistoryArchive::list_objects(const ArchiveForks& forks,
                                                                Position position,
                                                                TaskRunner* runner) const {
  std::vector<ArchiveObject> objects;
  while (objects.empty() && position <= kMaxPosition) {
    const Branch branch = find_branch(forks, position);
    CIDREL_ASSIGN_OR_RETURN(
        const auto keys,
        store_->list_keys(branch.directory, format_key(branch.directory, {{0}, position}),
                          kListCount, runner));
    for (const std::string& key : keys) {
      const auto range = parse_segment_name(key.substr(key.rfind('/') + 1));
      if (!range || format_key(branch.directory, *range) != key || range->last < position ||
          range->first > branch.range.last) {
        continue;
      }
      objects.push_back(
          {key,
           *range,
           {std::max(range->first, branch.range.first), std::min(range->last, branch.range.last)}});
    }
    position = branch.range.last + 1;
  }
  return objects;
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

Error HistoryArchive::make_loss_error(Position position) const {
  return {fmt::format("position {} was archived, but is missing from the archive {}; mount or "
                      "restore its objects, or see log.archive_expires and log.abandoned_archive",
                      position, get_location()),
          kUnavailableObjectError};
}

Status HistoryArchive::check_position(Position position) const {
  CIDREL_ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, list_log_ids());
  for (const uint64_t id : ids) {
    CIDREL_ASSIGN_OR_RETURN(const Position last_position, find_last_position({.id = id}));
    if (last_position >= position) return {};
  }
  return make_error("{} does not reach position {}", get_location(), position);
}

// An exponential search, since a day at peak adds more than half a million objects.
Result<Position> HistoryArchive::find_last_position(const LogIdentity& log) const {
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, find_forks(log, nullptr));
  Position last_position;
  for (Position absent_position = kMaxPosition + 1; last_position + 1 < absent_position;) {
    const Position probe =
        last_position + std::min(last_position.value + 1, (absent_position - last_position) / 2);
    CIDREL_ASSIGN_OR_RETURN(auto objects, list_objects(forks, probe, nullptr));
    if (objects.empty()) {
      absent_position = probe;
      CIDREL_ASSIGN_OR_RETURN(objects, list_objects(forks, last_position + 1, nullptr));
    }
    if (objects.empty()) break;
    last_position = objects.back().range.last;
  }
  return last_position;
}

Status HistoryArchive::upload_range(const ArchiveForks& forks, const HistorySource& source,
                                    PositionRange range, uint64_t block_bytes,
                                    uint64_t max_raw_bytes, TaskRunner* runner) {
  while (range.get_count() > 0) {
    const Branch branch = find_branch(forks, range.first);
    Bytes content;
    CIDREL_ASSIGN_OR_RETURN(
        const PositionRange object_range,
        encode_segment(source, {range.first, std::min(range.last, branch.range.last)}, block_bytes,
                       max_raw_bytes, branch.directory, content));
    const std::string key = format_key(branch.directory, object_range);
    CIDREL_RETURN_IF_ERROR(store_->put_object(key, content, runner));
    uploaded_bytes_ += content.size();
    const Hash128 hash = compute_hash128(content);
    Bytes().swap(content);
    CIDREL_ASSIGN_OR_RETURN(
        const Position equal_position,
        compare_object({key, object_range, object_range}, source, runner, hash));
    if (equal_position != object_range.last) {
      return make_error("the upload of position {} to {} cannot be read back intact",
                        equal_position + 1, get_location());
    }
    range.first = object_range.last + 1;
  }
  return {};
}

Result<SegmentReader> HistoryArchive::open_object(std::shared_ptr<const File> file,
                                                  const ArchiveObject& object) const {
  const std::string name = join_path(store_->get_location(), object.key);
  CIDREL_ASSIGN_OR_RETURN(SegmentReader reader,
                          SegmentReader::open(std::move(file), name, object.stored_range));
  const std::string& directory = reader.get_owner().empty() ? cluster_id_ : reader.get_owner();
  if (format_key(directory, object.stored_range) == object.key) return reader;
  return Error{fmt::format("{} belongs to another log: it was written for {:?}", name, directory),
               EBADMSG};
}

Result<Position> HistoryArchive::compare_object(const ArchiveObject& object,
                                                const HistorySource& source, TaskRunner* runner,
                                                std::optional<Hash128> uploaded_hash) const {
  CIDREL_ASSIGN_OR_RETURN(ObjectPart part, store_->get_object(object.key, {}, runner));
  // Another replica may have replaced the object, with the same entries in other blocks.
  if (uploaded_hash && *uploaded_hash == compute_hash128(part.content)) return object.range.last;
  const uint32_t page_bytes = choose_page_bytes(part.content.size());
  const auto reader = open_object(std::make_shared<MemoryFile>(std::move(part.content)), object);
  if (const Status status = reader ? reader->verify() : reader.get_error(); !status) {
    const Error& error = status.get_error();
    return Error{error.message, error.error_number == EBADMSG ? kUnavailableObjectError : 0};
  }
  PositionRange range = object.range;
  while (range.get_count() > 0) {
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage local, read_next_entries(source, range, page_bytes));
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage remote,
                            reader->read({range.first, local.entry_count, kMaxHistoryPageBytes}));
    const uint32_t equal_count = count_equal_entries(local, remote);
    const PositionRange equal_range{range.first, range.first + equal_count - 1};
    // A batch that a proxy resends to the next log yields the same entries.
    if (const auto conflict = local.branches.find_conflict(remote.branches, equal_range))
      return *conflict - 1;
    range.first = range.first + equal_count;
    if (equal_count < local.entry_count) break;
  }
  return range.first - 1;
}

}  // namespace cidrel
