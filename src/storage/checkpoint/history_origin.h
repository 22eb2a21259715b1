#pragma once

#include <string>

#include "storage/checkpoint/manifest.h"

// The file history/log-id names the log of the checkpoint next to that history. A replica reads its
// history only through the checkpoint's position, so equal IDs imply equal entries.
//
// `directory` is a data directory or a backup. The functions block.

namespace cidrel {

struct StorageEnvironment;

// Fails if the history names another log than `manifest`. A missing or damaged file names none.
Status check_history_origin(FileSystem& file_system, const std::string& directory,
                            const Manifest& manifest);
// Fails if the file exists and is unreadable or damaged.
Status verify_history_origin_file(FileSystem& file_system, const std::string& directory);
// Precedes the publication of `manifest`, so that no crash leaves two different IDs.
Status remove_outdated_history_origin(FileSystem& file_system, const std::string& directory,
                                      const Manifest& manifest);
// Follows the publication of `manifest`. On a full disk it succeeds without writing the file.
Status record_history_origin(FileSystem& file_system, const std::string& directory,
                             const Manifest& manifest);

// The file identity.segments lists the segments that the history had at the upgrade or the restore,
// and those with entries of releases 0.1.0 and 0.2.0 that the replica has written since. This
// returns nothing if it is missing or damaged.
Result<SegmentChecksums> read_untagged_segments(FileSystem& file_system,
                                                const std::string& directory);
// The same, but it first writes such a file if `manifest` covers entries of those releases. Before
// that, or once for the file of an earlier release, it compares the readable entries with the
// checkpoint, and fails if they differ.
Result<SegmentChecksums> record_untagged_segments(const StorageEnvironment& environment,
                                                  const Manifest& manifest);
Status write_untagged_segments(FileSystem& file_system, const std::string& directory,
                               const std::vector<uint64_t>& checksums);

}  // namespace cidrel
