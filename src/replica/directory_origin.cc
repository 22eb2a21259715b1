#include "replica/directory_origin.h"

#include <algorithm>
#include <atomic>

#include "base/coverage.h"
#include "base/hash.h"
#include "base/logging.h"
#include "disk/block_file.h"
#include "replica/data_directory.h"
#include "storage/state_file.h"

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
  WalSequence judged_sequence;  // `trust` applies while the log does not go beyond it.
  CIDREL_FIELDS(mark_id, anchor_checksum, trust, judged_sequence)
};

uint64_t compute_anchor_checksum(const FileOrigin& anchor) {
  return compute_checksum(
      encode_values(anchor.volume_id, anchor.inode_number, anchor.birth_time, anchor.change_time));
}

Result<bool> is_directory_copied(FileSystem& file_system, const std::string& directory,
                                 const OriginRecord& record) {
  const auto anchor = file_system.get_file_origin(join_path(directory, kAnchorFileName));
  if (!anchor && anchor.get_error().error_number == ENOENT) return true;
  CIDREL_RETURN_IF_ERROR(anchor);
  if (compute_anchor_checksum(*anchor) != record.anchor_checksum) return true;

  // `rsync -a` replaces only the files that differ, and dates each back to before its birth. A
  // write after a backward step of the wall clock does that too, but also to the change time.
  const std::string wal_directory = join_path(directory, kWalDirectoryName);
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system.list_directory(wal_directory));
  return std::ranges::any_of(names, [&](const std::string& name) {
    const auto file = file_system.get_file_origin(join_path(wal_directory, name));
    return file && file->change_time >= file->birth_time &&
           file->birth_time > std::max(file->modification_time, anchor->change_time);
  });
}

// Until `record` is durable, the earlier one does not match the new anchor.
Status write_origin(FileSystem& file_system, const std::string& directory, OriginRecord record) {
  const std::string path = join_path(directory, kAnchorFileName);
  CIDREL_RETURN_IF_ERROR(replace_file_atomically(file_system, path, {}));
  CIDREL_ASSIGN_OR_RETURN(const FileOrigin anchor, file_system.get_file_origin(path));
  record.anchor_checksum = compute_anchor_checksum(anchor);
  return write_metadata_file(file_system, join_path(directory, kOriginFileName), kOriginFormat,
                             encode_values(record));
}

std::atomic_ref<uint64_t> get_mark_value(SharedMemory& memory) {
  return std::atomic_ref(*reinterpret_cast<uint64_t*>(memory.get_bytes().data()));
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

Result<DirectoryOrigin> DirectoryOrigin::open(FileSystem& file_system, const std::string& directory,
                                              WalSequence last_sequence, uint64_t boot_nonce) {
  const Result<Bytes> encoded =
      read_metadata_file(file_system, join_path(directory, kOriginFileName), kOriginFormat);
  if (!encoded && !indicates_damage(encoded.get_error())) return encoded.get_error();
  const bool is_first_start = !encoded && encoded.get_error().error_number == ENOENT;
  // A damaged record matches no anchor.
  const OriginRecord record = (encoded ? decode_value<OriginRecord>(*encoded) : std::nullopt)
                                  .value_or(OriginRecord{.mark_id = boot_nonce});
  // With the path in the name, a copy of a whole cluster can run beside the original.
  DirectoryOrigin origin;
  origin.mark_ = map_mark(
      file_system, fmt::format("cidrel-mark-{:016x}", compute_checksum(directory, record.mark_id)));
  const WalSequence mark{origin.mark_ ? get_mark_value(*origin.mark_).load() : 0};

  DiskTrust found_trust = DiskTrust::kOriginal;
  CIDREL_ASSIGN_OR_RETURN(const bool is_copied,
                          is_directory_copied(file_system, directory, record));
  if (mark > last_sequence) {
    CIDREL_PROBE("replica.high_water_mark_ahead");
    log_event(LogLevel::kError, "directory_rolled_back",
              "the write-ahead log in {} ends at record {}, but had reached record {}", directory,
              last_sequence, mark);
    found_trust = DiskTrust::kRolledBack;
  } else if (is_copied && !is_first_start) {
    CIDREL_PROBE("replica.copied_directory");
    log_event(LogLevel::kWarning, "directory_copied",
              "{} was copied, restored or changed by another program, and may lack writes",
              directory);
    found_trust = DiskTrust::kCopied;
  }

  origin.trust_ = std::max(
      found_trust, last_sequence <= record.judged_sequence ? record.trust : DiskTrust::kOriginal);
  if (is_first_start || found_trust != DiskTrust::kOriginal) {
    CIDREL_RETURN_IF_ERROR(write_origin(
        file_system, directory,
        {.mark_id = record.mark_id, .trust = origin.trust_, .judged_sequence = last_sequence}));
  }
  origin.set_high_water_mark(last_sequence);
  return origin;
}

void DirectoryOrigin::set_high_water_mark(WalSequence durable_sequence) {
  if (mark_) get_mark_value(*mark_).store(durable_sequence.value, std::memory_order_release);
}

}  // namespace cidrel
