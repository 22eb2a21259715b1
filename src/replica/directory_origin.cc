#include "replica/directory_origin.h"

#include <algorithm>
#include <atomic>

#include "base/coverage.h"
#include "base/hash.h"
#include "base/logging.h"
#include "disk/block_file.h"
#include "disk/data_layout.h"
#include "replica/bootstrap_record.h"
#include "replica/data_directory.h"
#include "replica/stop_marker.h"
#include "storage/checkpoint/state_file.h"
#include "storage/storage_engine.h"
#include "wal/segment_store.h"

namespace cidrel {
namespace {

constexpr BlockFormat kOriginFormat{"origin", 1};
constexpr std::string_view kOriginFileName = "identity.origin";
// Nothing changes this empty file, so its change time shows a copy into the existing files.
constexpr std::string_view kAnchorFileName = "identity.anchor";

struct OriginRecord {
  uint64_t mark_id = 0;  // Random. A directory that is formatted or restored gets another.
  uint64_t anchor_checksum = 0;
  DiskTrust trust = DiskTrust::kOriginal;
  WalSequence classified_sequence;  // `trust` applies while the log does not go beyond it.
  // Release 0.2.0 stored only the fields above.
  uint64_t generation = 0;  // Raised by each rollback.
  std::string path;         // The directory's canonical path, which names the mark.
  // Of the last complete log that `trust` applied to, which may return after a start without it.
  uint64_t classified_log_checksum = 0;
  uint64_t anchor_inode_checksum = 0;  // 0 if unknown, as up to release 0.3.0.
  uint64_t boot_id =
      0;  // Random. It is drawn at each start without a valid mark, which repeats it.
  CIDREL_FIELDS(mark_id, anchor_checksum, trust, classified_sequence, generation, path,
                classified_log_checksum, anchor_inode_checksum, boot_id)
};

// The generation and the sequence.
using HighWaterMark = std::pair<uint64_t, WalSequence>;
// The offsets of a mark's words in shared memory.
constexpr size_t kSequenceWord = 0;
constexpr size_t kGenerationWord = 1;
constexpr size_t kBootIdWord = 2;
constexpr size_t kMountInstanceWord = 3;  // 0 if unknown, as up to release 0.4.0.
constexpr size_t kFirstTokenWord = 8;     // In the mark that names the owner of a path.

uint64_t compute_anchor_checksum(const FileOrigin& anchor) {
  return compute_checksum(
      encode_values(anchor.volume_id, anchor.inode_number, anchor.birth_time, anchor.change_time));
}

// A log that replaces a lost one has another incarnation or log_id once it is complete.
uint64_t compute_log_checksum(WalSequence last_sequence, const RestoredReplica& restored) {
  return compute_checksum(
      encode_values(last_sequence, restored.metadata.incarnations, restored.lineage->id));
}

Result<bool> is_anchor_changed(FileSystem& file_system, const std::string& directory,
                               const OriginRecord& record) {
  const auto anchor = file_system.get_file_origin(join_path(directory, kAnchorFileName));
  if (!anchor && anchor.get_error().error_number == ENOENT) return true;
  CIDREL_RETURN_IF_ERROR(anchor);
  return compute_anchor_checksum(*anchor) != record.anchor_checksum;
}

// Accepts an anchor that differs from `record` only in its change time. Returns whether it did.
bool refresh_anchor_checksums(FileSystem& file_system, const std::string& directory,
                              bool is_log_newest, OriginRecord& record) {
  const auto anchor = file_system.get_file_origin(join_path(directory, kAnchorFileName));
  if (!anchor) return false;
  const uint64_t inode_checksum = compute_inode_checksum(*anchor);
  if (compute_anchor_checksum(*anchor) == record.anchor_checksum) {
    record.anchor_inode_checksum = inode_checksum;
    return false;
  }
  if (!is_log_newest || inode_checksum == 0 || inode_checksum != record.anchor_inode_checksum)
    return false;
  record.anchor_checksum = compute_anchor_checksum(*anchor);
  return true;
}

// For logs of earlier releases, which recorded no inodes. `cp -a`, `rsync -a` and `tar` date a file
// back to before its birth. A write after a backward step of the wall clock does that too, but also
// to the change time. Files born until `classified_time` have been classified before.
Result<bool> has_backdated_wal_file(FileSystem& file_system, const std::string& directory,
                                    Duration classified_time) {
  const std::string wal_directory = join_path(directory, kWalDirectoryName);
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system.list_directory(wal_directory));
  return std::ranges::any_of(names, [&](const std::string& name) {
    const auto file = file_system.get_file_origin(join_path(wal_directory, name));
    return file && file->change_time >= file->birth_time &&
           file->birth_time > std::max(file->modification_time, classified_time);
  });
}

// For directories of release 0.1.0, whose keys have wall-clock deadlines. It wrote one file only at
// the first start, so in an original that file predates the entries. A copy that keeps no times
// dates it after all of them. So does a recovery or a restore that no entry has followed.
bool is_newer_than_log(FileSystem& file_system, const std::string& directory,
                       const RestoredLog& log) {
  const auto file = file_system.get_file_origin(join_path(directory, kStateMachineFileName));
  const OrderKey& last_key = log.synced.empty() ? log.base.key : log.synced.back().key;
  return file && file->modification_time > last_key.deadline.time_since_epoch();
}

// A file or directory that cannot be opened is reported by the component that needs it.
Status sync_files(FileSystem& file_system, const std::string& directory) {
  const auto names = file_system.list_directory(directory);
  if (!names) return {};
  for (const std::string& name : *names) {
    const std::string path = join_path(directory, name);
    // Only a regular file has an origin. Opening a FIFO would block, and syncing a device fails.
    if (!file_system.get_file_origin(path)) continue;
    const auto file = file_system.open_file(path, OpenMode::kRead, Caching::kBuffered);
    if (file) CIDREL_RETURN_IF_ERROR((*file)->sync());
  }
  return file_system.sync_directory(directory);
}

// The program that has written a copy may have left it in the page cache.
Status sync_copied_directory(FileSystem& file_system, const std::string& directory) {
  for (const auto name : {kWalDirectoryName, kCheckpointDirectoryName, kHistoryDirectoryName})
    CIDREL_RETURN_IF_ERROR(sync_files(file_system, join_path(directory, name)));
  return sync_files(file_system, directory);
}

Status write_record(FileSystem& file_system, const std::string& directory,
                    const OriginRecord& record) {
  return write_metadata_file(file_system, join_path(directory, kOriginFileName), kOriginFormat,
                             encode_values(record));
}

// Until `record` is durable, the earlier one does not match the new anchor.
Status write_origin(FileSystem& file_system, const std::string& directory, OriginRecord& record) {
  const std::string path = join_path(directory, kAnchorFileName);
  CIDREL_RETURN_IF_ERROR(replace_file_atomically(file_system, path, {}));
  CIDREL_ASSIGN_OR_RETURN(const FileOrigin anchor, file_system.get_file_origin(path));
  record.anchor_checksum = compute_anchor_checksum(anchor);
  record.anchor_inode_checksum = compute_inode_checksum(anchor);
  return write_record(file_system, directory, record);
}

std::string get_mark_name(const std::string& directory, const OriginRecord& record) {
  return fmt::format("cidrel-mark-{:016x}", compute_checksum(directory, record.mark_id));
}

// Names a mark that holds a `mark_id` in place of its sequence.
std::string get_owner_name(const std::string& directory, std::string_view instance_name) {
  return fmt::format("cidrel-mark-{:016x}",
                     compute_checksum(encode_values(directory, instance_name)));
}

std::atomic_ref<uint64_t> get_mark_word(SharedMemory& memory, size_t word) {
  return std::atomic_ref(reinterpret_cast<uint64_t*>(memory.get_bytes().data())[word]);
}

HighWaterMark load_mark(SharedMemory& memory) {
  return {get_mark_word(memory, kGenerationWord).load(),
          {get_mark_word(memory, kSequenceWord).load()}};
}

// A crash between the two stores leaves a mark that is higher than before.
void raise_mark(SharedMemory& memory, HighWaterMark mark) {
  if (mark <= load_mark(memory)) return;
  get_mark_word(memory, kGenerationWord).store(mark.first, std::memory_order_release);
  get_mark_word(memory, kSequenceWord).store(mark.second.value, std::memory_order_release);
}

// A missing mark is 0.
HighWaterMark read_mark(FileSystem& file_system, const std::string& name) {
  const auto memory = file_system.map_shared_memory(name, std::nullopt);
  return memory && (*memory)->get_bytes().size() == kIoAlignment ? load_mark(**memory)
                                                                 : HighWaterMark();
}

// Whether the mark has covered the directory since its last start. A file system that has been
// unmounted may have run on another machine, and been rolled back to its earlier `boot_id`.
bool is_mark_valid(FileSystem& file_system, const std::string& path, const OriginRecord& record,
                   uint64_t mount_instance) {
  const auto memory = file_system.map_shared_memory(get_mark_name(path, record), std::nullopt);
  if (!memory || (*memory)->get_bytes().size() != kIoAlignment) return false;
  const uint64_t marked_instance = get_mark_word(**memory, kMountInstanceWord).load();
  return load_mark(**memory) != HighWaterMark() &&
         get_mark_word(**memory, kBootIdWord).load() == record.boot_id &&
         (marked_instance == mount_instance || marked_instance == 0 || mount_instance == 0);
}

// Returns null if the machine has no usable shared memory. A new mark is 0.
std::unique_ptr<SharedMemory> map_mark(FileSystem& file_system, const std::string& name) {
  auto memory = file_system.map_shared_memory(name, std::nullopt);
  if (!memory || (*memory)->get_bytes().size() != kIoAlignment) {
    memory = file_system.map_shared_memory(name, kIoAlignment);
  }
  if (memory) return *std::move(memory);
  log_event(LogLevel::kWarning, "high_water_mark_unavailable", "{}", memory.get_error().message);
  return nullptr;
}

}  // namespace

Status DirectoryOrigin::check_wal_files(FileSystem& file_system, const std::string& directory) {
  const std::string anchor_path = join_path(directory, kAnchorFileName);
  const auto anchor = file_system.get_file_origin(anchor_path);
  auto store = SegmentStore::load(file_system, join_path(directory, kWalDirectoryName),
                                  WalOptions().segment_bytes);
  // Opening the log reports any error.
  if (!anchor || !store) return {};
  std::optional<bool> is_copied = store->has_replaced_segment();
  if (!is_copied) {
    CIDREL_ASSIGN_OR_RETURN(is_copied,
                            has_backdated_wal_file(file_system, directory, anchor->change_time));
  }
  if (!*is_copied) return {};
  CIDREL_RETURN_IF_ERROR(file_system.remove_file(anchor_path));
  return file_system.sync_directory(directory);
}

std::optional<std::string> DirectoryOrigin::find_previous_wal_path(FileSystem& file_system,
                                                                   const std::string& directory) {
  const Result<Bytes> encoded =
      read_metadata_file(file_system, join_path(directory, kOriginFileName), kOriginFormat);
  OriginRecord record;
  if (encoded) ByteReader(*encoded).read(record);
  const Result<bool> is_copied = is_anchor_changed(file_system, directory, record);
  const Result<std::string> path = file_system.get_canonical_path(directory);
  if (!is_copied || *is_copied || !path) return std::nullopt;
  // A clone of the device keeps the anchor, and its original may still run.
  const Result<std::string> previous_path = file_system.get_canonical_path(record.path);
  if (!record.path.empty() && previous_path && *previous_path != *path &&
      file_system.get_file_origin(join_path(record.path, kAnchorFileName))) {
    return std::nullopt;
  }
  return join_path(record.path.empty() ? *path : record.path, kWalDirectoryName);
}

bool DirectoryOrigin::is_rolled_back(FileSystem& file_system, const std::string& directory,
                                     WalSequence last_sequence) {
  const Result<Bytes> encoded =
      read_metadata_file(file_system, join_path(directory, kOriginFileName), kOriginFormat);
  const Result<std::string> path = file_system.get_canonical_path(directory);
  if (!encoded || !path) return false;
  OriginRecord record;
  ByteReader(*encoded).read(record);
  if (record.trust == DiskTrust::kRolledBack && last_sequence <= record.classified_sequence)
    return true;
  const std::string& previous_path =
      find_previous_wal_path(file_system, directory) ? record.path : *path;
  return std::max(read_mark(file_system, get_mark_name(*path, record)),
                  read_mark(file_system, get_mark_name(previous_path, record))) >
         HighWaterMark(record.generation, last_sequence);
}

Result<DirectoryOrigin> DirectoryOrigin::open(FileSystem& file_system, const std::string& directory,
                                              std::string_view instance_name,
                                              WalSequence last_sequence,
                                              const RestoredReplica& restored,
                                              uint64_t boot_nonce) {
  const Result<Bytes> encoded =
      read_metadata_file(file_system, join_path(directory, kOriginFileName), kOriginFormat);
  if (!encoded && !indicates_damage(encoded.get_error())) return encoded.get_error();
  // A missing or damaged record matches no anchor.
  OriginRecord record{.mark_id = boot_nonce};
  if (encoded) ByteReader(*encoded).read(record);
  CIDREL_ASSIGN_OR_RETURN(bool is_copied, is_anchor_changed(file_system, directory, record));
  const bool has_no_record = !encoded && encoded.get_error().error_number == ENOENT;
  if (has_no_record && restored.lineage->is_derived) {
    CIDREL_ASSIGN_OR_RETURN(is_copied, has_backdated_wal_file(file_system, directory, {}));
    is_copied |= is_newer_than_log(file_system, directory, restored.log);
  } else if (has_no_record && restored.lineage->id == LogId{}) {
    is_copied = false;  // This is its first start.
  }

  // With the path in the name, a copy of a whole cluster can run beside the original. Release 0.2.0
  // used the configured path, and a directory that is no copy may have been renamed or remounted.
  CIDREL_ASSIGN_OR_RETURN(const std::string path, file_system.get_canonical_path(directory));
  const std::string& previous_path = record.path.empty() || is_copied ? directory : record.path;
  const HighWaterMark mark = std::max(read_mark(file_system, get_mark_name(path, record)),
                                      read_mark(file_system, get_mark_name(previous_path, record)));
  // If the device has since run on another machine, this one's mark cannot expose a rollback.
  const uint64_t mount_instance = file_system.get_mount_instance(directory);
  const bool has_valid_mark = is_mark_valid(file_system, path, record, mount_instance) ||
                              is_mark_valid(file_system, previous_path, record, mount_instance);
  // A remount only makes the disk unconfirmed, which covers a copy into the existing files too.
  const bool has_mark_of_boot = is_mark_valid(file_system, path, record, /*mount_instance=*/0) ||
                                is_mark_valid(file_system, previous_path, record, 0);
  DirectoryOrigin origin;
  origin.mark_ = map_mark(file_system, get_mark_name(path, record));
  if (origin.mark_) raise_mark(*origin.mark_, mark);

  // Another directory has a mark of its own. If it has taken part at this one's path since, as
  // after an accepted loss, this one may lack writes like a copy.
  const uint64_t owner_id =
      read_mark(file_system,
                get_owner_name(record.path.empty() ? path : record.path, instance_name))
          .second.value;
  const Bytes previous_record = encode_values(record);
  // A mark that is ahead of the log is handled below.
  const bool is_log_newest = (has_mark_of_boot && owner_id == record.mark_id) ||
                             has_valid_stop_marker(file_system, directory, last_sequence);
  const bool is_relabeled = refresh_anchor_checksums(file_system, directory, is_log_newest, record);
  if (is_relabeled) is_copied = false;
  is_copied |= owner_id != 0 && owner_id != record.mark_id && restored.metadata.is_complete() &&
               !restored.metadata.is_newly_formatted();
  // A start that ended before the peers had classified the disk has left a mark, but no owner.
  origin.was_mark_missing_ = !has_valid_mark || owner_id == 0;
  origin.mark_id_ = record.mark_id;
  origin.path_owner_ = map_mark(file_system, get_owner_name(path, instance_name));
  // A renamed directory takes its ownership along.
  if (owner_id == record.mark_id) origin.claim_path();
  // A new mark must not hide the loss of the previous one from the next start.
  if (owner_id == record.mark_id && origin.was_mark_missing_ && origin.path_owner_)
    get_mark_word(*origin.path_owner_, kSequenceWord).store(0, std::memory_order_release);

  DiskTrust found_trust = DiskTrust::kOriginal;
  if (mark > HighWaterMark(record.generation, last_sequence)) {
    CIDREL_PROBE("replica.high_water_mark_ahead");
    log_event(
        LogLevel::kError, "directory_rolled_back",
        "the write-ahead log in {} ends at record {} of generation {}, but had reached record "
        "{} of generation {}",
        directory, last_sequence, record.generation, mark.second, mark.first);
    found_trust = DiskTrust::kRolledBack;
    record.generation = mark.first + 1;
  } else if (is_copied) {
    CIDREL_PROBE("replica.copied_directory");
    log_event(LogLevel::kWarning, "directory_copied",
              "{} was copied, restored or changed by another program, and may lack writes",
              directory);
    found_trust = DiskTrust::kCopied;
  }

  if (found_trust != DiskTrust::kOriginal || is_relabeled)
    CIDREL_RETURN_IF_ERROR(sync_copied_directory(file_system, directory));

  const uint64_t log_checksum = compute_log_checksum(last_sequence, restored);
  const bool is_classified =
      last_sequence <= record.classified_sequence || log_checksum == record.classified_log_checksum;
  origin.trust_ = std::max(found_trust, is_classified ? record.trust : DiskTrust::kOriginal);
  origin.generation_ = record.generation;
  record.path = path;
  const uint64_t previous_boot_id = record.boot_id;
  if (!has_valid_mark) record.boot_id = boot_nonce;
  if (origin.trust_ != DiskTrust::kOriginal) {
    record.trust = origin.trust_;
    // A longer log that was classified earlier may yet return.
    record.classified_sequence = std::max(record.classified_sequence, last_sequence);
    if (restored.metadata.is_complete()) record.classified_log_checksum = log_checksum;
  }
  if (has_no_record || found_trust != DiskTrust::kOriginal) {
    CIDREL_RETURN_IF_ERROR(write_origin(file_system, directory, record));
  } else if (encode_values(record) != previous_record) {
    // A replica with a full disk must still serve. Its next start tries again.
    if (const Status status = write_record(file_system, directory, record); !status) {
      log_event(LogLevel::kWarning, "settings_not_recorded", "{}", status.get_error().message);
      record.boot_id = previous_boot_id;
    }
  }
  if (origin.mark_) {
    get_mark_word(*origin.mark_, kBootIdWord).store(record.boot_id);
    get_mark_word(*origin.mark_, kMountInstanceWord).store(mount_instance);
  }
  if (record.anchor_inode_checksum != 0) {
    CIDREL_RETURN_IF_ERROR(remove_stop_marker(file_system, directory));
    origin.file_system_ = &file_system;
    origin.directory_ = directory;
  }
  // The next records of a lost or truncated log reuse sequences below `classified_sequence`.
  if (origin.trust_ != DiskTrust::kOriginal && last_sequence < record.classified_sequence) {
    record.classified_sequence = last_sequence;
    origin.pending_record_ = {&file_system, join_path(directory, kOriginFileName),
                              encode_values(record), last_sequence};
  }
  origin.set_high_water_mark(last_sequence, /*is_participating=*/false);
  return origin;
}

void DirectoryOrigin::record_clean_stop(WalSequence last_sequence) {
  if (file_system_ == nullptr) return;
  if (const Status status = write_stop_marker(*file_system_, directory_, last_sequence); !status)
    log_event(LogLevel::kWarning, "settings_not_recorded", "{}", status.get_error().message);
}

std::span<uint64_t> DirectoryOrigin::get_shared_tokens() const {
  if (!path_owner_) return {};
  return {reinterpret_cast<uint64_t*>(path_owner_->get_bytes().data()) + kFirstTokenWord,
          kMaxReplicas};
}

void DirectoryOrigin::claim_path() {
  if (path_owner_)
    get_mark_word(*path_owner_, kSequenceWord).store(mark_id_, std::memory_order_release);
}

void DirectoryOrigin::set_high_water_mark(WalSequence durable_sequence, bool is_participating) {
  if (is_participating) claim_path();
  if (mark_ && (is_participating || load_mark(*mark_).first == generation_)) {
    raise_mark(*mark_, {generation_, durable_sequence});
  }
  if (pending_record_ && is_participating &&
      durable_sequence > pending_record_->classified_sequence) [[unlikely]] {
    const Status status = write_metadata_file(*pending_record_->file_system, pending_record_->path,
                                              kOriginFormat, pending_record_->content);
    pending_record_.reset();
    // A replica with a full disk must still serve. The trust then also applies to its next start.
    if (!status)
      log_event(LogLevel::kWarning, "settings_not_recorded", "{}", status.get_error().message);
  }
}

}  // namespace cidrel
