#include "replica/data_directory.h"

#include <algorithm>

#include "base/logging.h"
#include "disk/block_file.h"
#include "disk/data_layout.h"
#include "node/membership_file.h"
#include "protocol/log/wal_replay.h"
#include "replica/bootstrap_record.h"
#include "storage/repair/queued_task_runner.h"
#include "storage/storage_engine.h"
#include "wal/segmented_wal.h"

namespace cidrel {
namespace {

// This version covers the whole directory. Raise it with kOldestBatchFormatVersion: a replay would
// treat the acknowledged batches of an older write-ahead log as malformed, and skip them.
// Releases 0.1.0 and 0.2.0 read only version 2, and 0.3.0 none above 3.
constexpr BlockFormat kIdentityFormat{"identity", 4, 2};
constexpr std::string_view kIdentityFileName = "identity";
// The root of a freshly made ext4 file system has it.
constexpr std::string_view kLostAndFoundName = "lost+found";

std::string describe_identity(const DirectoryIdentity& identity) {
  return fmt::format("replica {} of {} in cluster {:?}", identity.replica_index,
                     identity.replica_count, identity.cluster_id);
}

bool is_expected_name(std::string_view name) {
  return name.starts_with(kIdentityFileName) || name.starts_with(kStateMachineFileName) ||
         name.starts_with(kManifestCopyName) || name.starts_with(kBootstrapRecordFileName) ||
         name == kWalDirectoryName || name == kCheckpointDirectoryName ||
         name == kHistoryDirectoryName || name == kStagingDirectoryName ||
         name == kFilterDirectoryName || name == kAbandonedDirectoryName ||
         name == kLostAndFoundName || name.starts_with(kMembershipFileName) ||
         name.starts_with(kStateHashFilePrefix);
}

}  // namespace

Result<DirectoryIdentity> read_directory_identity(FileSystem& file_system,
                                                  const std::string& directory) {
  const std::string path = join_path(directory, kIdentityFileName);
  CIDREL_ASSIGN_OR_RETURN(const Bytes encoded,
                          read_metadata_file(file_system, path, kIdentityFormat));
  std::optional<DirectoryIdentity> identity = decode_value<DirectoryIdentity>(encoded);
  if (!identity) return make_system_error(EBADMSG, "{} is malformed", path);
  return *std::move(identity);
}

Status create_empty_directory(FileSystem& file_system, const std::string& directory,
                              std::string_view ignored_name) {
  CIDREL_RETURN_IF_ERROR(file_system.create_directories(directory));
  CIDREL_ASSIGN_OR_RETURN(auto names, file_system.list_directory(directory));
  std::erase(names, kLostAndFoundName);
  std::erase(names, ignored_name);
  if (names.empty()) return {};
  return Error{fmt::format("{} is not empty: it contains {:?}", directory, names.front()),
               ENOTEMPTY};
}

Status write_directory_identity(FileSystem& file_system, const std::string& directory,
                                const DirectoryIdentity& identity) {
  return write_metadata_file(file_system, join_path(directory, kIdentityFileName), kIdentityFormat,
                             encode_values(identity));
}

Status remove_directory_identity(FileSystem& file_system, const std::string& directory) {
  CIDREL_RETURN_IF_ERROR(file_system.remove_file(join_path(directory, kIdentityFileName)));
  return file_system.sync_directory(directory);
}

Status check_directory_identity(const std::string& directory, DirectoryIdentity stored,
                                const DirectoryIdentity& identity, uint32_t generation) {
  if (generation > 0) stored.replica_count = identity.replica_count;
  if (stored == identity) return {};
  return make_error("{} belongs to {}, but the configuration describes {}", directory,
                    describe_identity(stored), describe_identity(identity));
}

Status claim_data_directory(FileSystem& file_system, const std::string& directory,
                            const DirectoryIdentity& identity, uint32_t generation) {
  CIDREL_RETURN_IF_ERROR(file_system.create_directories(directory));
  const Result<DirectoryIdentity> stored = read_directory_identity(file_system, directory);
  if (stored) {
    CIDREL_RETURN_IF_ERROR(check_directory_identity(directory, *stored, identity, generation));
    const std::string path = join_path(directory, kIdentityFileName);
    // This is an upgrade's first write. An earlier release would leave the later ones outdated.
    if (*stored == identity &&
        read_metadata_file(file_system, path, {kIdentityFormat.kind, kIdentityFormat.version}))
      return {};
    return write_directory_identity(file_system, directory, identity);
  }
  if (!indicates_damage(stored.get_error())) return stored.get_error();

  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  if (const auto name = std::ranges::find_if_not(names, is_expected_name); name != names.end()) {
    return make_error("{} is not a data directory: it has no identity file, and contains {:?}",
                      directory, *name);
  }
  if (std::ranges::count(names, kWalDirectoryName) > 0) {
    log_event(LogLevel::kWarning, "identity_rewritten", "{}", stored.get_error().message);
  }
  return write_directory_identity(file_system, directory, identity);
}

Status write_bootstrap_log(FileSystem& file_system, const std::string& directory,
                           const DirectoryIdentity& identity, const WalOptions& wal_options,
                           uint64_t boot_nonce) {
  QueuedTaskRunnerFactory runner_factory;
  WalReplay replay({});
  CIDREL_ASSIGN_OR_RETURN(const std::unique_ptr<SegmentedWal> wal,
                          SegmentedWal::open({.file_system = file_system,
                                              .runner_factory = runner_factory,
                                              .directory = join_path(directory, kWalDirectoryName),
                                              .instance_name = identity.get_instance_name(),
                                              .boot_nonce = boot_nonce},
                                             wal_options, replay));
  format_replica_log(*wal);
  return wal->close();
}

Status format_replica_directory(FileSystem& file_system, const std::string& directory,
                                const DirectoryIdentity& identity, const WalOptions& wal_options,
                                uint64_t boot_nonce) {
  CIDREL_RETURN_IF_ERROR(create_empty_directory(file_system, directory));
  CIDREL_RETURN_IF_ERROR(claim_data_directory(file_system, directory, identity));
  return write_bootstrap_log(file_system, directory, identity, wal_options, boot_nonce);
}

}  // namespace cidrel
