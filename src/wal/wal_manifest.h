#pragma once

#include <optional>
#include <string>

#include "base/codec.h"
#include "disk/file_system.h"

// The manifest names the segments, so that a missing one is noticed. It is one block that holds a
// copy in each sector, and is overwritten in place: an update needs no free space and no metadata
// write, a torn update leaves an old or a new copy, and a damaged copy is skipped.

namespace cidrel {

// Covers the manifest, the blocks and the kinds of records. An older log is continued in place.
inline constexpr uint32_t kWalFormatVersion = 4;
// Matches no memory tail, because their tokens are odd.
inline constexpr uint64_t kLostManifestToken = 2;

struct WalManifest {
  uint32_t version = kWalFormatVersion;
  uint64_t generation = 0;
  uint64_t blocks_per_segment = 0;
  uint64_t first_segment = 1;
  uint64_t end_segment = 1;
  // Non-zero while records may exist only in the memory tail with this token. Zero is the
  // clean-shutdown mark of Durability::kMemory.
  uint64_t tail_token = 0;
  // Of the inode numbers and birth times of the listed segments, which a copy does not preserve.
  // It is 0 if one was missing, and before version 3.
  uint64_t inode_checksum = 0;
  CIDREL_FIELDS(version, generation, blocks_per_segment, first_segment, end_segment, tail_token,
                inode_checksum)
};

// Returns nothing if the file is missing or has no valid copy.
Result<std::optional<WalManifest>> read_wal_manifest(FileSystem& file_system,
                                                     const std::string& path);
// Fails with EBADMSG if any copy is damaged.
Status verify_wal_manifest(FileSystem& file_system, const std::string& path);
// Durably overwrites or creates the file.
Status write_wal_manifest(FileSystem& file_system, const std::string& path,
                          const WalManifest& manifest);

}  // namespace cidrel
