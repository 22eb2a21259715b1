#include "storage/checkpoint/state_hash_log.h"

#include <algorithm>

#include "base/background_task.h"
#include "base/logging.h"
#include "disk/file_util.h"

namespace cidrel {
namespace {

constexpr Duration kWriteInterval = 2ms;
constexpr Duration kSyncInterval = 1s;
// While the disk stalls, further records are dropped.
constexpr size_t kMaxUnwrittenBytes = size_t{4} << 20;
constexpr uint64_t kKeptRecordBytes = uint64_t{2} << 20;

std::string get_file_path(const std::string& directory, size_t file_index) {
  return join_path(directory, fmt::format("{}{}", kStateHashFilePrefix, file_index));
}

uint64_t hash_words(std::initializer_list<uint64_t> words) {
  return compute_checksum(
      {reinterpret_cast<const char*>(words.begin()), words.size() * sizeof(uint64_t)});
}

uint32_t hash_state(const StateSummary& summary) {
  return static_cast<uint32_t>(
      hash_words({summary.position.value, summary.table_hash.low, summary.request_hash.low}));
}

}  // namespace

uint32_t StateHashLog::HashRecord::compute_own_checksum() const {
  return static_cast<uint32_t>(hash_words({index.value, log_checksum, state_hash}));
}

bool StateHashLog::HashRecord::is_damaged_at(uint64_t offset) const {
  if (checksum == compute_own_checksum()) return false;
  const Bytes zero_record = encode_values(HashRecord());
  // A power loss keeps or drops each sector independently.
  const bool spans_sectors = offset % kSectorBytes + zero_record.size() > kSectorBytes;
  return !spans_sectors && encode_values(*this) != zero_record;
}

StateHashLog::StateHashLog(FileSystem& file_system, const std::string& directory,
                           uint64_t key_fingerprint, LogIndex checkpoint_index,
                           TaskRunnerFactory& runner_factory)
    : file_system_(file_system),
      directory_(directory),
      key_fingerprint_(key_fingerprint),
      runner_(runner_factory.create_runner("state-hashes", TaskPriority::kBackground)) {
  LogIndex newest_index;
  for (size_t file_index = 0; file_index < files_.size(); ++file_index) {
    RecordFile& file = files_[file_index];
    file.path = get_file_path(directory, file_index);
    const Result<Bytes> content = read_whole_file(file_system, file.path);
    if (!content) {
      if (content.get_error().error_number != ENOENT) report_status(content.get_error());
      continue;
    }
    ByteReader reader(*content);
    uint64_t end_offset = 0;
    for (HashRecord record; reader.read(record);) {
      const uint64_t offset =
          std::exchange(end_offset, content->size() - reader.get_remainder().size());
      if (record.is_damaged_at(offset)) file.damaged_offsets.push_back(offset);
      if (record.checksum != record.compute_own_checksum()) continue;
      if (record.index > checkpoint_index) stored_records_.push_back(record);
      file.last_index = std::max(file.last_index, record.index);
      // The end of a file may have records from before it was overwritten.
      const bool is_outdated = record.index < newest_index && record.index <= checkpoint_index;
      if (file.last_index < newest_index || is_outdated) continue;
      newest_index = file.last_index;
      file_index_ = file_index;
      file_offset_ = end_offset;
    }
    if (const size_t count = file.damaged_offsets.size(); count > 0)
      report_status(make_error("{} has {} damaged records", file.path, count));
  }
  std::ranges::sort(stored_records_, {}, &HashRecord::index);
}

Status StateHashLog::verify_files(FileSystem& file_system, const std::string& directory) {
  const size_t record_bytes = encode_values(HashRecord()).size();
  for (const size_t file_index : {0U, 1U}) {
    const std::string path = get_file_path(directory, file_index);
    const Result<Bytes> content = read_whole_file(file_system, path);
    if (!content && content.get_error().error_number == ENOENT) continue;
    CIDREL_RETURN_IF_ERROR(content);
    ByteReader reader(*content);
    HashRecord record;
    for (size_t offset = 0; reader.read(record); offset += record_bytes) {
      if (!record.is_damaged_at(offset)) continue;
      return make_system_error(EBADMSG, "{} has a damaged record at offset {}", path, offset);
    }
  }
  return {};
}

bool StateHashLog::has_recorded_state(const StateSummary& summary) const {
  return std::ranges::count(
             std::ranges::equal_range(stored_records_, summary.point.index, {}, &HashRecord::index),
             hash_state(summary), &HashRecord::state_hash) > 0;
}

StateHashLog::HashRecord StateHashLog::create_record(const StateSummary& summary,
                                                     uint64_t key_fingerprint) {
  const LogPoint& point = summary.point;
  return {point.index,
          hash_words({point.hash.low, point.hash.high, summary.log_bytes, key_fingerprint}),
          hash_state(summary)};
}

std::vector<StateHashLog::HashRecord> StateHashLog::read_records(FileSystem& file_system,
                                                                 const std::string& directory) {
  std::vector<HashRecord> records;
  for (const size_t file_index : {0U, 1U}) {
    const Result<Bytes> content =
        read_whole_file(file_system, get_file_path(directory, file_index));
    if (!content) continue;
    ByteReader reader(*content);
    for (HashRecord record; reader.read(record);) {
      if (record.checksum == record.compute_own_checksum()) records.push_back(record);
    }
  }
  return records;
}

bool StateHashLog::has_stored_record(const StateSummary& summary) const {
  return std::ranges::count(
             std::ranges::equal_range(stored_records_, summary.point.index, {}, &HashRecord::index),
             create_record(summary, key_fingerprint_).log_checksum, &HashRecord::log_checksum) > 0;
}

Status StateHashLog::check_and_record(const StateSummary& summary) {
  const LogPoint& point = summary.point;
  // A replay of the history has no keys, and compares the replies themselves.
  if (point.key == OrderKey()) return {};
  HashRecord record = create_record(summary, key_fingerprint_);
  for (const HashRecord& stored :
       std::ranges::equal_range(stored_records_, point.index, {}, &HashRecord::index)) {
    if (stored.log_checksum != record.log_checksum) continue;
    if (stored.state_hash == record.state_hash) return {};
    return make_error(
        "the log entry at index {} gets other replies or effects than before the restart: the "
        "state machine has changed or is not deterministic, or the checkpoint has lost "
        "a request ID that the entry retries; start the program that wrote the log, restore a "
        "backup, or delete {}* to accept the different replies",
        point.index, join_path(directory_, kStateHashFilePrefix));
  }
  record.checksum = record.compute_own_checksum();
  if (unwritten_records_.size() < kMaxUnwrittenBytes) ByteWriter(unwritten_records_).write(record);
  return {};
}

MonotonicTime StateHashLog::poll(MonotonicTime now, LogIndex checkpoint_index,
                                 bool keeps_covered_records) {
  while (!stored_records_.empty() && stored_records_.front().index <= checkpoint_index)
    stored_records_.pop_front();
  if (unwritten_records_.empty() || is_writing_ || !runner_) return kNever;
  if (now < next_write_time_) return next_write_time_;
  next_write_time_ = now + kWriteInterval;
  const bool is_sync_due = now >= next_sync_time_;
  if (is_sync_due) next_sync_time_ = now + kSyncInterval;
  if (files_[1 - file_index_].last_index <= checkpoint_index &&
      (!keeps_covered_records || file_offset_ >= kKeptRecordBytes)) {
    file_index_ = 1 - file_index_;
    file_offset_ = 0;
  }
  RecordFile& file = files_[file_index_];
  ByteReader reader(unwritten_records_);
  for (HashRecord record; reader.read(record);)
    file.last_index = std::max(file.last_index, record.index);

  is_writing_ = true;
  submit_with_result(
      *runner_,
      [this, &file, offset = file_offset_, records = unwritten_records_, is_sync_due] {
        return write_records(file, offset, records, is_sync_due);
      },
      [this, size = unwritten_records_.size(), generation = generation_](const Status& status) {
        is_writing_ = false;
        report_status(status);
        if (!status) next_write_time_ = next_sync_time_;
        if (!status || generation != generation_) return;
        unwritten_records_.erase(0, size);
        file_offset_ += size;
      });
  return kNever;
}

void StateHashLog::clear_records() {
  ++generation_;
  stored_records_.clear();
  unwritten_records_.clear();
  file_offset_ = 0;
  for (RecordFile& file : files_) file.last_index = {};
  if (!runner_) return;
  submit_with_result(
      *runner_, [this] { return remove_files(); },
      std::bind_front(&StateHashLog::report_status, this));
}

void StateHashLog::close_files() {
  runner_.reset();
  report_status(write_records(files_[file_index_], file_offset_, unwritten_records_, true));
}

Status StateHashLog::write_bytes(RecordFile& target, uint64_t offset, ByteView bytes) {
  if (!target.file) {
    auto file = file_system_.open_file(target.path, OpenMode::kUpdate, Caching::kBuffered);
    if (!file && file.get_error().error_number == ENOENT) {
      file = file_system_.open_file(target.path, OpenMode::kCreate, Caching::kBuffered);
      if (file) CIDREL_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
    }
    CIDREL_ASSIGN_OR_RETURN(target.file, std::move(file));
  }
  target.needs_sync = true;
  return target.file->write_at(offset, bytes);
}

Status StateHashLog::write_records(RecordFile& target, uint64_t offset, ByteView records,
                                   bool is_sync_due) {
  // This is tried once, before any new record can take one of these offsets.
  for (RecordFile& file : files_) {
    for (const uint64_t damaged_offset : std::exchange(file.damaged_offsets, {}))
      std::ignore = write_bytes(file, damaged_offset, encode_values(HashRecord()));
  }
  if (!records.empty()) CIDREL_RETURN_IF_ERROR(write_bytes(target, offset, records));
  for (RecordFile& file : files_) {
    if (is_sync_due && std::exchange(file.needs_sync, false))
      CIDREL_RETURN_IF_ERROR(file.file->sync());
  }
  return {};
}

Status StateHashLog::remove_files() {
  for (RecordFile& file : files_) {
    file.file.reset();
    file.needs_sync = false;
    file.damaged_offsets.clear();
    CIDREL_RETURN_IF_ERROR(file_system_.remove_file(file.path));
  }
  return file_system_.sync_directory(directory_);
}

// A replica with a full disk must still serve.
void StateHashLog::report_status(const Status& status) {
  if (!std::exchange(has_failed_, !status) && !status)
    log_event(LogLevel::kWarning, "state_hashes_unavailable", "{}", status.get_error().message);
}

Status copy_state_hash_log(FileSystem& file_system, const std::string& from_directory,
                           const std::string& to_directory) {
  for (const size_t file_index : {0U, 1U}) {
    const auto content = read_whole_file(file_system, get_file_path(from_directory, file_index));
    if (!content) continue;
    CIDREL_RETURN_IF_ERROR(file_system.create_directories(to_directory));
    CIDREL_RETURN_IF_ERROR(
        replace_file_atomically(file_system, get_file_path(to_directory, file_index), *content));
  }
  return {};
}

}  // namespace cidrel
