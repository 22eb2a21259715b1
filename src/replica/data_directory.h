#pragma once

#include <string>

#include "base/codec.h"
#include "disk/file_system.h"
#include "wal/wal_options.h"

// A replica's data directory holds an identity file and the directories "wal", "checkpoint" and
// "history". The functions block.

namespace cidrel {

struct DirectoryIdentity {
  std::string cluster_id;
  ReplicaIndex replica_index = 0;  // The MemberSlot.
  uint32_t replica_count = 1;      // Of the voters at the last start.
  CIDREL_FIELDS(cluster_id, replica_index, replica_count)
  bool operator==(const DirectoryIdentity&) const = default;

  // Stable across restarts, and unique on a machine.
  std::string get_instance_name() const { return fmt::format("{}-{}", cluster_id, replica_index); }
};

Result<DirectoryIdentity> read_directory_identity(FileSystem& file_system,
                                                  const std::string& directory);

// Creates `directory` if it is missing. Fails with ENOTEMPTY if it has any content other than
// `ignored_name`.
Status create_empty_directory(FileSystem& file_system, const std::string& directory,
                              std::string_view ignored_name = {});

// Replaces any identity that the directory has.
Status write_directory_identity(FileSystem& file_system, const std::string& directory,
                                const DirectoryIdentity& identity);

// Durably. The next claim gives the directory another.
Status remove_directory_identity(FileSystem& file_system, const std::string& directory);

// Refuses a directory of another cluster, replica or format version, and one with foreign content.
// An empty or missing one gets the identity, and nothing that would let it found a cluster.
Status claim_data_directory(FileSystem& file_system, const std::string& directory,
                            const DirectoryIdentity& identity, uint32_t generation = 0);
// The comparison of that function. The count of voters is fixed only in generation 0.
Status check_directory_identity(const std::string& directory, DirectoryIdentity stored,
                                const DirectoryIdentity& identity, uint32_t generation);

// Makes a claimed directory without a write-ahead log a founding member of its cluster. It waits
// for no task. `boot_nonce` is random.
Status write_bootstrap_log(FileSystem& file_system, const std::string& directory,
                           const DirectoryIdentity& identity, const WalOptions& wal_options,
                           uint64_t boot_nonce);

// All three steps, for a new cluster.
Status format_replica_directory(FileSystem& file_system, const std::string& directory,
                                const DirectoryIdentity& identity, const WalOptions& wal_options,
                                uint64_t boot_nonce);

}  // namespace cidrel
